#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "host/attachment/environment.h"
#include "host/cache/cached_disk.h"
#include "ownership/ownership_group.h"

namespace handoff::attachment {

// An ownership group and the caches of its disks.
class DiskSet {
 public:
  DiskSet(const Environment& environment, const wire::GroupLayout& layout);

  ownership::OwnershipGroup& get_ownership() { return ownership_; }
  // In layout order.
  const std::vector<std::unique_ptr<cache::CachedDisk>>& get_caches() const { return caches_; }

  // Returns the sum over all disks, and the duration of their parallel flushes.
  cache::WritebackStatus get_writeback_status() const;
  Task<Result<>> flush();
  // Writes back, and throttles a guest that writes faster, until a short flush would commit the remainder.
  Task<Result<>> converge_writeback();
  Task<Result<>> check_free_space();
  Task<Result<>> write_back_early(BandwidthLimiter& limiter);
  Task<Result<>> flush_for_switchover();

 private:
  Task<Result<>> run_on_caches(const std::function<Task<Result<>>(cache::CachedDisk&)>& operation);

  ownership::OwnershipGroup ownership_;
  std::vector<std::unique_ptr<cache::CachedDisk>> caches_;
};

}  // namespace handoff::attachment
