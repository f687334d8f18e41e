#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/runtime.h"
#include "protocol/storage.pb.h"
#include "replication/pool_counters.h"
#include "replication/volume_store.h"

namespace handoff::replication {

class ReplicatedVolume;
struct PoolContext;

// How long bulk traffic waits for a slow replica after a quorum has granted credit. A lower value, such as
// 500 ms, shortens a drain on slow, unequal devices. It is not the default, because replicas of a healthy
// pool then lag and copy from their peers. journal/slow-replicas.md has the measurements.
inline constexpr Duration kDefaultMaxReplicaWait = 2s;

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

  const PoolCounters& get_counters() const;
  // The wire::Holder::incarnation of its epochs and leases.
  uint64_t get_incarnation() const;

  // The highest counter that the pool has received from each storage shard.
  std::vector<wire::ServerWitness> list_witnesses() const;
  // Adds those of an earlier process. Precondition: the pool has not been used.
  void add_witnesses(const std::vector<wire::ServerWitness>& witnesses);

 private:
  friend class OwnershipGroup;

  std::shared_ptr<ReplicatedVolume> share_image(const wire::VolumeLayout& layout);

  std::unique_ptr<PoolContext> context_;
  // By volume ID and log count. All users of an image share the memberships that any of them learns.
  std::map<std::pair<uint64_t, int>, std::weak_ptr<ReplicatedVolume>> images_;
};

}  // namespace handoff::replication
