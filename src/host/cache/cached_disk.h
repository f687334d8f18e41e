#pragma once

#include <memory>

#include "base/common/bandwidth_limiter.h"
#include "base/io/block_device.h"
#include "host/cache/cache_shard.h"
#include "host/cache/handoff/handoff_types.h"
#include "replication/volume_store.h"

namespace handoff::cache {

// The writeback cache of one disk. It knows nothing of leases: the caller checks ownership around each call.
// Once an append has failed, which means that ownership is lost, every write and flush fails.
class CachedDisk final : public BlockDevice {
 public:
  // `shard` and `overlay` must outlive the disk. `chain` has the sealed volumes below the overlay, which only
  // requests, updates and load_layer_map read.
  CachedDisk(CacheShard& shard, replication::VolumeStore& overlay, VolumeChain chain, DiskMemory memory = {});
  // Discards the overlay state, dirty or not, in O(1). Precondition: no call is in progress.
  ~CachedDisk() override;

  // Must be called once for a recovered disk, when the overlay accepts appends or never will. Until then, a
  // flush waits, and no other request is allowed.
  void resume_writeback();

  // Continues the cache of `previous`, whose contents this disk has. Preconditions: this disk has served no
  // request; `previous` has no uncommitted data, serves no further request, and no recovery would find it.
  void take_clean_blocks(CachedDisk& previous);
  // Precondition: `chain` has the same contents as the current one. Reads in flight are repeated on it.
  void replace_chain(VolumeChain chain);
  // Learns which layer has each extent, which a read would otherwise ask first.
  Task<> load_layer_map();

  uint64_t get_size() const override;
  Task<Result<BufferList>> read(ByteRange range) override;
  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override;
  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access) override;
  Task<Result<>> flush() override;
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope) override;
  // Fails with kNoSpace if a full server would refuse some of the dirty data. It does not wait for storage.
  Task<Result<>> check_free_space();

  // Source of a handoff.

  // Writes back what is dirty now as background traffic, and does not slow the guest.
  Task<Result<>> write_back_early(BandwidthLimiter& limiter);
  // Writes back continuously within `limiter`, which may be null, and slows a guest that outruns
  // writeback until the remainder fits a short final flush.
  void start_convergence(std::shared_ptr<BandwidthLimiter> limiter);
  // Also releases the writes that convergence delays. Call it as soon as the guest is paused.
  void stop_convergence();
  // Acknowledges the writes that the throttle is holding, without ending the convergence.
  void release_held_replies();
  WritebackStatus get_writeback_status() const;
  const LimitedWriteTotals& get_limited_write_totals() const;
  Task<Result<>> flush_for_switchover();
  // Of the hot set, without base blocks, which the destination may have.
  uint64_t estimate_warm_bytes() const;
  // Takes the delta and up to max_warm_bytes of the unsent hot set. take_update(0) costs O(delta).
  OutgoingUpdate take_update(uint64_t max_warm_bytes);
  // Accepts the result of the destination's apply_update, which selects the base blocks to send.
  Result<> acknowledge_update(const wire::CacheUpdateResult& result);
  // Stops convergence and change tracking, and resets the record of sent blocks.
  void end_handoff();

  // Destination of a handoff.

  // Drops what the delta changed and installs the warm blocks. Fails without any effect if the update is
  // malformed or older than the previous one, or if this disk has accepted a write.
  Result<wire::CacheUpdateResult> apply_update(const wire::CacheUpdate& update, const Buffer& payload);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace handoff::cache
