#pragma once

#include <map>
#include <set>

#include "replication/credit_account.h"
#include "replication/lease.h"
#include "replication/shard_client.h"

namespace handoff::replication {

// What the logs of one StoragePool share.
struct PoolContext {
  PoolContext(Runtime& shard_runtime, std::string host_name, Duration replica_wait,
              wire::Platform host_platform)
      : runtime(shard_runtime), max_replica_wait(replica_wait), platform(host_platform) {
    holder.set_host_name(std::move(host_name));
    holder.set_incarnation(runtime.generate_random() | 1);
  }

  CreditAccount& get_credit_account(ShardClient& shard) {
    return credit_accounts.try_emplace(shard.get_key(), shard, holder).first->second;
  }

  Runtime& runtime;
  const Duration max_replica_wait;
  const wire::Platform platform;
  wire::Holder holder;
  PoolCounters counters;
  // Moving averages over all servers.
  std::array<Duration, kChannelCount> read_latencies{};
  uint64_t read_count = 0;
  // The bytes that slow reads may request a second time.
  uint64_t hedge_budget_bytes = 2 * kMiB;
  // The groups that are acquiring or owning. Storage cannot distinguish two groups of one holder.
  std::multiset<uint64_t> claimed_group_ids;
  // Entries are never removed, because a witness must outlive the logs that produced it.
  std::map<ShardClient::Key, std::shared_ptr<ShardClient>> shards;
  // From the host's previous process, for the shards that have no client yet.
  std::map<ShardClient::Key, wire::ServerWitness> earlier_witnesses;
  TimePoint next_connection_sweep_time = TimePoint::min();
  std::map<ShardClient::Key, CreditAccount> credit_accounts;
  HeartbeatSender heartbeats{holder};
};

}  // namespace handoff::replication
