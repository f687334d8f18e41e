#pragma once

#include <memory>
#include <vector>

#include "attachment/environment.h"
#include "cache/cached_disk.h"
#include "replication/ownership_group.h"

namespace handoff::attachment {

// An ownership group and the caches of its disks.
class DiskSet {
 public:
  DiskSet(const Environment& environment, const wire::GroupLayout& layout);

  replication::OwnershipGroup& get_ownership() { return ownership_; }
  // In layout order.
  const std::vector<std::unique_ptr<cache::CachedDisk>>& get_caches() const { return caches_; }

  // Returns the sum over all disks, and the duration of their parallel flushes.
  cache::WritebackStatus get_writeback_status() const;
  Task<Result<>> flush();
  Task<Result<>> check_free_space();
  Task<Result<>> flush_for_switchover();

 private:
  Task<Result<>> run_on_caches(Task<Result<>> (cache::CachedDisk::*operation)());

  replication::OwnershipGroup ownership_;
  std::vector<std::unique_ptr<cache::CachedDisk>> caches_;
};

}  // namespace handoff::attachment
