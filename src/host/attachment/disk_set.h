#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "host/attachment/environment.h"
#include "host/attachment/ownership_publisher.h"
#include "host/cache/cached_disk.h"
#include "ownership/ownership_group.h"

namespace handoff::attachment {

// An ownership group and the caches of its disks.
class DiskSet {
 public:
  DiskSet(const Environment& environment, const wire::GroupLayout& layout);
  // Continues the ownership and the caches of an earlier process. No request may run before
  // reacquire_after_crash has succeeded. `recovered` is from claim_recovered_group.
  DiskSet(const Environment& environment, const wire::GroupLayout& layout, cache::RecoveredGroup recovered);

  // Succeeds if no other owner has intervened and storage has every record that had committed. Then it
  // resumes the writeback. It retries through storage failures, and must be called only once.
  Task<Result<>> reacquire_after_crash();
  // See OwnershipPublisher.
  void inherit_state(const DiskSet& previous, Epoch promised_epoch);
  // Erases the region's record of `previous`, and continues its caches of the disks that both sets have.
  // Preconditions: `previous` has no uncommitted data, and this set has served no request.
  void take_clean_blocks(DiskSet& previous);
  // See CachedDisk::load_layer_map. It returns after `timeout` at the latest, and the loads then continue.
  Task<> load_layer_maps(Duration timeout);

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
  void add_cache(const Environment& environment, cache::DiskMemory memory);
  void observe_chains();
  Task<Result<>> run_on_caches(const std::function<Task<Result<>>(cache::CachedDisk&)>& operation);

  ownership::OwnershipGroup ownership_;
  std::vector<std::unique_ptr<cache::CachedDisk>> caches_;
  // Destroyed first, so that no recovery finds the group without its blocks. The caches do not access their
  // records when they are destroyed.
  OwnershipPublisher publisher_;
};

}  // namespace handoff::attachment
