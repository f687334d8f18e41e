#include "host/cache/cached_disk.h"

#include "host/cache/handoff/update_receiver.h"
#include "host/cache/handoff/update_sender.h"
#include "host/cache/read/disk_reader.h"
#include "host/cache/write/disk_writer.h"

namespace handoff::cache {

struct CachedDisk::Components {
  Components(CacheShard& shard, replication::VolumeStore& overlay_store, VolumeChain chain,
             DiskMemory& memory)
      : cache_shard(shard),
        store(overlay_store),
        overlay(shard, store, memory),
        base(shard, std::move(chain)),
        dirty_blocks(shard.get_dirty_blocks_factory()(shard, store.get_geometry(), overlay)),
        writeback(shard, store, *dirty_blocks),
        reader(shard, store, overlay, base),
        writer(shard, store, *dirty_blocks, writeback),
        receiver(shard, store, overlay, base) {}

  CacheShard& cache_shard;
  replication::VolumeStore& store;
  OverlayCache overlay;
  LayerChain base;
  std::unique_ptr<DirtyBlocks> dirty_blocks;
  Writeback writeback;
  DiskReader reader;
  DiskWriter writer;
  UpdateReceiver receiver;
  RecentWrites recent_writes;
  std::unique_ptr<UpdateSender> sender;
  // Until resume_writeback.
  std::vector<ZeroHandle> recovered_zero_ranges;
  uint64_t attempt_count = 0;
  bool has_accepted_write = false;
};

CachedDisk::CachedDisk(CacheShard& shard, replication::VolumeStore& overlay, VolumeChain chain,
                       DiskMemory memory)
    : components_(std::make_unique<Components>(shard, overlay, std::move(chain), memory)) {
  if (memory.dirty_queues.empty()) {
    components_->writeback.start_writeback({});
    return;
  }
  components_->has_accepted_write = true;
  components_->dirty_blocks->add_recovered_blocks(std::move(memory.dirty_queues));
  components_->recovered_zero_ranges = std::move(memory.zero_ranges);
}

void CachedDisk::resume_writeback() {
  components_->writeback.start_writeback(std::move(components_->recovered_zero_ranges));
}

CachedDisk::~CachedDisk() = default;

void CachedDisk::take_clean_blocks(CachedDisk& previous) {
  components_->overlay.take_clean_blocks(previous.components_->overlay);
  components_->base.take_used_ranges(previous.components_->base);
  components_->recent_writes = previous.components_->recent_writes;
  // The blocks name the attempts that have sent them.
  components_->attempt_count = previous.components_->attempt_count;
}

void CachedDisk::replace_chain(VolumeChain chain) { components_->base.replace_volumes(std::move(chain)); }

Task<> CachedDisk::load_layer_map() { return components_->base.load_map(); }

uint64_t CachedDisk::get_size() const { return components_->store.get_geometry().size; }

Task<Result<BufferList>> CachedDisk::read(ByteRange range) { return components_->reader.read(range); }

Task<Result<>> CachedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
  components_->has_accepted_write = true;
  components_->recent_writes.record_write({offset, data.size()});
  return components_->writer.write(offset, std::move(data), force_unit_access);
}

Task<Result<>> CachedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
  components_->has_accepted_write = true;
  return components_->writeback.write_zeroes(range, force_unit_access);
}

Task<Result<>> CachedDisk::flush() { return components_->writeback.flush_all(wire::TRAFFIC_CLASS_GUEST); }

Task<Result<std::vector<Extent>>> CachedDisk::get_block_status(ByteRange range, StatusScope scope) {
  return components_->reader.get_block_status(range, scope);
}

Task<Result<>> CachedDisk::check_free_space() { return components_->writeback.check_free_space(); }

Task<Result<>> CachedDisk::write_back_early(BandwidthLimiter& limiter) {
  return components_->writeback.flush_all(wire::TRAFFIC_CLASS_WRITEBACK, &limiter);
}

void CachedDisk::start_convergence(std::shared_ptr<BandwidthLimiter> limiter) {
  components_->writer.start_convergence(std::move(limiter));
}

void CachedDisk::stop_convergence() { components_->writer.stop_convergence(); }

void CachedDisk::release_held_replies() { components_->writer.release_held_replies(); }

const LimitedWriteTotals& CachedDisk::get_limited_write_totals() const {
  return components_->writer.get_limited_write_totals();
}

WritebackStatus CachedDisk::get_writeback_status() const {
  WritebackStatus status = components_->writer.get_writeback_status();
  status.blocking_reason = components_->writeback.get_blocking_reason();
  return status;
}

uint64_t CachedDisk::estimate_warm_bytes() const {
  return UpdateSender::estimate_warm_bytes(components_->overlay, get_size());
}

Task<Result<>> CachedDisk::flush_for_switchover() {
  return components_->writeback.flush_all(wire::TRAFFIC_CLASS_SWITCHOVER);
}

OutgoingUpdate CachedDisk::take_update(uint64_t max_warm_bytes) {
  Components& disk = *components_;
  if (!disk.sender) {
    const uint16_t attempt = 1 + disk.attempt_count++ % UINT16_MAX;
    disk.sender = std::make_unique<UpdateSender>(disk.store, disk.overlay, disk.base, disk.writeback,
                                                 disk.recent_writes, attempt);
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
