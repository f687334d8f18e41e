#pragma once

#include <map>
#include <set>

#include "base/common/link_priority.h"
#include "storage_client/lease.h"
#include "storage_client/read_queue.h"
#include "storage_client/shard_client.h"

namespace handoff::replication {

using storage_client::Channel;
using storage_client::get_channel;
using storage_client::Health;
using storage_client::ReplicaLease;
using storage_client::ShardClient;
using enum storage_client::Channel;

// What the logs of one StoragePool share.
<<<<<<< released
struct PoolContext {
  PoolContext(Runtime& shard_runtime, std::string host_name, Duration replica_wait,
              wire::Platform host_platform)
      : runtime(shard_runtime), max_replica_wait(replica_wait), platform(host_platform) {
||||||| 3101ec1
struct PoolContext {
  PoolContext(Runtime& shard_runtime, std::string host_name, Duration replica_wait)
      : runtime(shard_runtime), max_replica_wait(replica_wait) {
=======
struct PoolContext : storage_client::ShardEnvironment {
  PoolContext(Runtime& shard_runtime, std::string host_name, Duration replica_wait)
      : ShardEnvironment{shard_runtime, replica_wait} {
>>>>>>> f59c5a9
    holder.set_host_name(std::move(host_name));
    holder.set_incarnation(runtime.generate_random() | 1);
  }

<<<<<<< released
  CreditAccount& get_credit_account(ShardClient& shard) {
    return credit_accounts.try_emplace(shard.get_key(), shard, holder).first->second;
  }

  Runtime& runtime;
  const Duration max_replica_wait;
  const wire::Platform platform;
||||||| 3101ec1
  CreditAccount& get_credit_account(ShardClient& shard) {
    return credit_accounts.try_emplace(shard.get_key(), shard, holder).first->second;
  }

  Runtime& runtime;
  const Duration max_replica_wait;
=======
>>>>>>> f59c5a9
  wire::Holder holder;
  // Null outside a host.
  LinkPriority* link_priority = nullptr;
  // Moving averages over all servers.
  std::array<Duration, kChannelCount> read_latencies{};
  uint64_t read_count = 0;
  storage_client::ReadQueue read_queue{load.link};
  // The bytes that slow reads may request a second time.
  uint64_t hedge_budget_bytes = 2 * kMiB;
  // The groups that are acquiring or owning. Storage cannot distinguish two groups of one holder.
  std::multiset<GroupId> claimed_group_ids;
  // Entries are never removed, because a witness must outlive the logs that produced it.
  std::map<ShardClient::Key, std::shared_ptr<ShardClient>> shards;
  // From the host's previous process, for the shards that have no client yet.
  std::map<ShardClient::Key, wire::ServerWitness> earlier_witnesses;
  TimePoint next_connection_sweep_time = TimePoint::min();
  storage_client::HeartbeatSender heartbeats{holder};
};

}  // namespace handoff::replication
