#include "cache/cached_disk.h"

#include "cache/disk_reader.h"
#include "cache/disk_writer.h"
#include "cache/update_receiver.h"
#include "cache/update_sender.h"
#include "common/guards.h"

namespace handoff::cache {

struct CachedDisk::Components {
  Components(CacheShard& shard, replication::VolumeStore& overlay_store,
             std::shared_ptr<replication::VolumeStore> base_store)
      : cache_shard(shard),
        store(overlay_store),
        overlay(shard, store),
        base(shard, std::move(base_store)),
        dirty_blocks(shard.get_dirty_blocks_factory()(shard, store.get_geometry(), overlay)),
        writeback(shard, store, *dirty_blocks),
        reader(shard, store, overlay, base),
        writer(shard, store, *dirty_blocks, writeback),
        receiver(shard, store, overlay, base) {}

  CacheShard& cache_shard;
  replication::VolumeStore& store;
  OverlayCache overlay;
  BaseImage base;
  std::unique_ptr<DirtyBlocks> dirty_blocks;
  Writeback writeback;
  DiskReader reader;
  DiskWriter writer;
  UpdateReceiver receiver;
  std::unique_ptr<UpdateSender> sender;
  uint64_t attempt_count = 0;
  bool has_accepted_write = false;
  const bool is_caching = is_guard_enabled("host_cache");
};

CachedDisk::CachedDisk(CacheShard& shard, replication::VolumeStore& overlay,
                       std::shared_ptr<replication::VolumeStore> base)
    : components_(std::make_unique<Components>(shard, overlay, std::move(base))) {}

CachedDisk::~CachedDisk() = default;

uint64_t CachedDisk::get_size() const { return components_->store.get_geometry().size; }

Task<Result<BufferList>> CachedDisk::read(ByteRange range) {
  if (!components_->is_caching) {
    evict_shard_cache();
  }
  return components_->reader.read(range);
}

void CachedDisk::evict_shard_cache() { components_->cache_shard.evict_clean_blocks(); }

Task<Result<>> CachedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
  components_->has_accepted_write = true;
  return components_->writer.write(offset, std::move(data), force_unit_access || !components_->is_caching);
}

Task<Result<>> CachedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
  components_->has_accepted_write = true;
  return components_->writeback.write_zeroes(range, force_unit_access);
}

Task<Result<>> CachedDisk::flush() { return components_->writeback.flush_all(wire::TRAFFIC_CLASS_GUEST); }

Task<Result<std::vector<Extent>>> CachedDisk::get_block_status(ByteRange range) {
  return components_->reader.get_block_status(range);
}

Task<Result<>> CachedDisk::check_free_space() { return components_->writeback.check_free_space(); }

void CachedDisk::start_convergence(std::shared_ptr<TokenBucket> rate_limit) {
  if (is_guard_enabled("convergence")) {
    components_->writer.start_convergence(std::move(rate_limit));
  }
}

void CachedDisk::stop_convergence() { components_->writer.stop_convergence(); }

void CachedDisk::set_throttle_suspended(bool is_suspended) {
  components_->writer.set_throttle_suspended(is_suspended);
}

const LimitedWriteTotals& CachedDisk::get_limited_write_totals() const {
  return components_->writer.get_limited_write_totals();
}

WritebackStatus CachedDisk::get_writeback_status() const {
  WritebackStatus status = components_->writer.get_writeback_status();
  status.obstacle = components_->writeback.get_obstacle();
  return status;
}

Task<Result<>> CachedDisk::flush_for_switchover() {
  return components_->writeback.flush_all(wire::TRAFFIC_CLASS_SWITCHOVER);
}

OutgoingUpdate CachedDisk::take_update(uint64_t max_warm_bytes) {
  Components& disk = *components_;
  if (!disk.sender) {
    const uint16_t attempt = 1 + disk.attempt_count++ % UINT16_MAX;
    disk.sender =
        std::make_unique<UpdateSender>(disk.store, disk.overlay, disk.base, disk.writeback, attempt);
  }
  return disk.sender->take_update(max_warm_bytes);
}

Result<> CachedDisk::acknowledge_update(const wire::CacheUpdateResult& result) {
  return components_->sender ? components_->sender->acknowledge_update(result) : Result<>{};
}

void CachedDisk::end_handoff() {
  stop_convergence();
  components_->sender.reset();
  components_->store.stop_change_tracking();
}

Result<wire::CacheUpdateResult> CachedDisk::apply_update(const wire::CacheUpdate& update,
                                                         const Buffer& payload) {
  if (components_->has_accepted_write) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cache update for a disk that has accepted a write: volume_id={}",
                      components_->store.get_geometry().volume_id);
  }
  return components_->receiver.apply_update(update, payload);
}

}  // namespace handoff::cache
