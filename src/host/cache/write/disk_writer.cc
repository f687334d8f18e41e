#include "host/cache/write/disk_writer.h"

#include "base/flow/constants.h"

namespace handoff::cache {
namespace {

constexpr size_t kMaxPartBlockCount = 64;
// Other disks and shards free memory and dirty budget without notifying this disk.
constexpr Duration kCapacityPollInterval = 2ms;
constexpr Duration kSpaceProbeInterval = 200ms;

}  // namespace

DiskWriter::DiskWriter(CacheShard& shard, replication::VolumeStore& store, const DirtyBlocks& dirty_blocks,
                       Writeback& writeback)
    : shard_(shard),
      store_(store),
      dirty_blocks_(dirty_blocks),
      writeback_(writeback),
      part_size_(kBlockSize * std::bit_floor(std::clamp<size_t>(shard.get_limits().disk_dirty_block_count / 4,
                                                                1, kMaxPartBlockCount))),
      limiter_(shard, dirty_blocks),
      throttle_(dirty_blocks, limiter_, writeback) {}

Task<Result<>> DiskWriter::write(uint64_t offset, Buffer data, bool force_unit_access) {
  const TimePoint arrival_time = get_time();
  // Held only by a write that has to wait.
  Semaphore::Permit permit;
  if (admission_mutex_.get_available_count() == 0) {
    permit = co_await admission_mutex_.acquire();
  }
  CO_RETURN_IF_ERROR(writeback_.get_status());

  int64_t added_block_count = 0;
  for (ByteRange remaining{offset, data.size()}; remaining.length > 0;) {
    std::optional<ByteRange> part = try_reserve_blocks(remaining);
    if (!part) {
      if (!permit) {
        permit = co_await admission_mutex_.acquire();
      }
      CO_ASSIGN_OR_RETURN(part, co_await wait_for_blocks(remaining));
    }
    remaining = make_range(part->end(), remaining.end());
    const Backlog growth = writeback_.write_range(*part, data.data() + (part->offset - offset));
    added_block_count += growth.block_count;
    dirty_rate_.record(growth.byte_count, get_time());
  }
  permit.reset();
  shard_.get_counters().guest_write_bytes += data.size();
  if (force_unit_access) {
    CO_RETURN_IF_ERROR(co_await writeback_.flush_range({offset, data.size()}));
  }
  if (throttle_.is_active()) {
    const Duration duration = get_time() - arrival_time;
    co_await throttle_.wait_for_reply_time(added_block_count);
    if (writeback_.has_bandwidth_limit()) {
      ++limited_write_totals_.count;
      limited_write_totals_.byte_count += data.size();
      limited_write_totals_.duration += duration;
    }
    co_return writeback_.get_status();
  }
  co_return {};
}

std::optional<ByteRange> DiskWriter::try_reserve_blocks(ByteRange range) {
  const uint64_t available_size = kBlockSize * std::bit_floor(limiter_.get_available_block_count());
  if (available_size == 0) {
    return std::nullopt;
  }
  const ByteRange part = get_aligned_prefix(range, std::min(part_size_, available_size));
  const size_t block_count = count_blocks(part);
  return shard_.reserve_blocks(block_count).size() >= block_count ? std::optional(part) : std::nullopt;
}

Task<Result<ByteRange>> DiskWriter::wait_for_blocks(ByteRange range) {
  TimePoint probe_time = get_time() + kSpaceProbeInterval;
  while (true) {
    if (const std::optional<ByteRange> part = try_reserve_blocks(range)) {
      co_return *part;
    }
    co_await writeback_.get_progress_condition().wait_until(get_time() + kCapacityPollInterval);
    CO_RETURN_IF_ERROR(writeback_.get_status());
    if (get_time() >= probe_time) {
      // Reports a full pool even if the dirty data that blocks this write belongs to other disks or logs.
      const size_t log_index = store_.get_geometry().get_log_index(range.offset);
      CO_RETURN_IF_ERROR(co_await store_.check_free_space(log_index));
      CO_RETURN_IF_ERROR(co_await writeback_.check_free_space());
      probe_time = get_time() + kSpaceProbeInterval;
    }
  }
}

void DiskWriter::start_convergence(std::shared_ptr<BandwidthLimiter> limiter) {
  resume_convergence(limiter);
  queue_entry_.emplace(shard_.get_convergence_queue());
  convergence_task_.cancel_all();
  convergence_task_.spawn(schedule_convergence(std::move(limiter)));
}

void DiskWriter::stop_convergence() {
  convergence_task_.cancel_all();
  queue_entry_.reset();
  suspend_convergence();
}

// Writing back a disk whose guest outruns the throttle only takes bandwidth from the others, so it waits for
// them, once and unthrottled. Other shards do not notify this one.
Task<> DiskWriter::schedule_convergence(std::shared_ptr<BandwidthLimiter> limiter) {
  while (!throttle_.is_converged() && !throttle_.is_outrun()) {
    co_await sleep_for(flow::kMaxReplyInterval);
  }
  if (!throttle_.is_converged() && queue_entry_->try_deactivate()) {
    suspend_convergence();
    while (!throttle_.is_converged() && !queue_entry_->try_activate()) {
      co_await sleep_for(flow::kMaxReplyInterval);
    }
    resume_convergence(std::move(limiter));
  }
  while (!throttle_.is_converged()) {
    co_await sleep_for(flow::kMaxReplyInterval);
  }
  // The next disk would make that of a throttled guest diverge before its handoff. It may be of the same VM,
  // though.
  const TimePoint deadline = get_time() + flow::kStarvationTimeout / 2;
  while (throttle_.has_delayed_recent_reply() && get_time() < deadline) {
    co_await sleep_for(flow::kMaxReplyInterval);
  }
  queue_entry_.reset();
}

void DiskWriter::resume_convergence(std::shared_ptr<BandwidthLimiter> limiter) {
  writeback_.start_draining(std::move(limiter));
  throttle_.start_convergence();
}

void DiskWriter::suspend_convergence() {
  writeback_.stop_draining();
  throttle_.stop_convergence();
}

WritebackStatus DiskWriter::get_writeback_status() const {
  const Backlog backlog = dirty_blocks_.get_backlog();
  const WritebackMeter& meter = writeback_.get_meter();
  const Duration latency = writeback_.estimate_latency();
  Duration transfer_duration{};
  // The latency includes one transfer.
  const int64_t excess_block_count = backlog.block_count - int64_t{flow::kMinTransferSize / kBlockSize};
  if (const double rate = meter.burst.get_blocks_per_second(); rate > 0 && excess_block_count > 0) {
    transfer_duration = compute_duration(excess_block_count, rate);
  }
  return {
      .dirty_bytes = static_cast<uint64_t>(backlog.byte_count),
      .dirty_extent_count = static_cast<uint64_t>(backlog.block_count),
      .dirty_bytes_per_second = dirty_rate_.get_rate(get_time()),
      .committed_bytes = meter.committed_bytes,
      .writeback_bytes_per_second = meter.sustained.get_bytes_per_second(),
      .flush_bytes_per_second = meter.estimate_flush_rate(),
      .has_bandwidth_limit = writeback_.has_bandwidth_limit(),
      .estimated_flush_duration = latency + transfer_duration,
      .queueing_duration = std::max<Duration>(transfer_duration - latency, 0s),
      .held_reply_duration = throttle_.get_held_reply_duration(),
      .throttle_totals = throttle_.get_totals(),
      .is_converged = throttle_.is_converged(),
      .is_queued = queue_entry_ && !queue_entry_->is_active(),
  };
}

}  // namespace handoff::cache
