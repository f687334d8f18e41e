#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/common/link_priority.h"
#include "base/flow/constants.h"
#include "base/io/runtime.h"
#include "protocol/storage.pb.h"
#include "replication/volume_store.h"
#include "storage_client/pool_counters.h"

namespace handoff::replication {

class ReplicatedVolume;
struct PoolContext;

// See storage_client::ShardEnvironment::max_replica_wait.
inline constexpr Duration kDefaultMaxReplicaWait = flow::kSlowReplicaLatency;

// One event-loop shard's client of all storage servers. Epochs and leases are granted to a pool. It must
// outlive its groups and images.
class StoragePool {
 public:
  StoragePool(Runtime& runtime, std::string host_name, Duration max_replica_wait = kDefaultMaxReplicaWait,
              wire::Platform platform = wire::PLATFORM_PHYSICAL);
  ~StoragePool();

  // Returns a read-only volume whose reads include layout.sealed_positions.
  // Precondition: `layout` is part of a layout that passed wire::validate_layout.
  std::shared_ptr<VolumeStore> open_image(const wire::VolumeLayout& layout);

  const storage_client::PoolCounters& get_counters() const;
  // See storage_client::PoolLoad::weight.
  void set_writeback_weight(double weight);
  // Forwarded writeback then waits for final passes. `priority` must outlive the pool's groups.
  void set_link_priority(LinkPriority& priority);
  // Reads then prefer the replicas in `zone`, unless it is empty.
  void set_zone(std::string zone);
  // The wire::Holder::incarnation of its epochs and leases.
  Incarnation get_incarnation() const;

  // The highest counter that the pool has received from each storage shard.
  std::vector<wire::ServerWitness> list_witnesses() const;
  // Adds those of an earlier process. Precondition: the pool has not been used.
  void add_witnesses(const std::vector<wire::ServerWitness>& witnesses);

  // For the layer that leads logs. share_image returns the volume of open_image.
  PoolContext& get_context() { return *context_; }
  std::shared_ptr<ReplicatedVolume> share_image(const wire::VolumeLayout& layout);

 private:
  std::unique_ptr<PoolContext> context_;
  // By volume ID, log count and size. All users of an image share the memberships that any of them learns.
  std::map<std::tuple<VolumeId, int, uint64_t>, std::weak_ptr<ReplicatedVolume>> images_;
};

}  // namespace handoff::replication
