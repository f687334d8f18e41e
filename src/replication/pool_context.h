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
struct PoolContext : storage_client::ShardEnvironment {
  PoolContext(Runtime& shard_runtime, std::string host_name, Duration replica_wait,
              wire::Platform host_platform)
      : ShardEnvironment{shard_runtime, replica_wait}, platform(host_platform) {
    holder.set_host_name(std::move(host_name));
    holder.set_incarnation(runtime.generate_random() | 1);
  }

  const wire::Platform platform;
  wire::Holder holder;
  // The host's, or empty.
  std::string zone;
  // Null outside a host.
  LinkPriority* link_priority = nullptr;
  // Moving averages over all servers.
  std::array<Duration, kChannelCount> read_latencies{};
  // Of all reads, each counted as at least one block. It selects their replicas.
  uint64_t read_bytes = 0;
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
