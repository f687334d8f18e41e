#pragma once

#include <memory>
#include <string>

#include "io/runtime.h"
#include "replication/volume_store.h"

namespace handoff::replication {

struct PoolCounters {
  // Payload bytes, counted once and not per replica.
  uint64_t committed_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t committed_record_count = 0;
  uint64_t hedged_read_count = 0;
  uint64_t catch_up_count = 0;
  uint64_t request_count = 0;
  uint64_t failed_request_count = 0;
};

// One event-loop shard's client of all storage servers. Epochs and leases are granted to a pool. It must
// outlive its groups and images.
class StoragePool {
 public:
  StoragePool(Runtime& runtime, std::string host_name);
  ~StoragePool();

  // Returns a read-only volume whose reads include layout.sealed_positions.
  // Precondition: `layout` is part of a layout that passed wire::validate_layout.
  std::shared_ptr<VolumeStore> open_image(const wire::VolumeLayout& layout);

  const PoolCounters& get_counters() const;
};

}  // namespace handoff::replication
