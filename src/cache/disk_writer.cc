#include "cache/disk_writer.h"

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
      limiter_(shard, dirty_blocks, writeback.get_meter()),
      throttle_(dirty_blocks, writeback.get_meter()) {}

Task<Result<>> DiskWriter::write(uint64_t offset, Buffer data, bool force_unit_access) {
  TimePoint now = get_time();
  const TimePoint arrival_time = now;
  // Held only by a write that has to wait.
  Semaphore::Permit permit;
  if (admission_mutex_.get_available_count() == 0 || limiter_.get_admission_time() > now) {
    permit = co_await admission_mutex_.acquire();
    CO_RETURN_IF_ERROR(co_await wait_for_admission(offset));
    now = get_time();
  }
  CO_RETURN_IF_ERROR(writeback_.get_status());
  limiter_.admit_write(now);

  int64_t added_block_count = 0;
  for (ByteRange remaining{offset, data.size()}; remaining.length > 0;) {
    std::optional<ByteRange> part = try_reserve_blocks(remaining);
    if (!part) {
      if (!permit) {
        permit = co_await admission_mutex_.acquire();
      }
      CO_ASSIGN_OR_RETURN(part, co_await wait_for_blocks(remaining));
      now = get_time();
    }
    remaining = make_range(part->end(), remaining.end());
    const Backlog growth = writeback_.write_range(*part, data.data() + (part->offset - offset));
    limiter_.charge_blocks(growth.block_count);
    added_block_count += growth.block_count;
    dirty_rate_.record(growth.byte_count, now);
  }
  permit.reset();
  shard_.get_counters().guest_write_bytes += data.size();
  if (force_unit_access) {
    CO_RETURN_IF_ERROR(co_await writeback_.flush_range({offset, data.size()}));
  }
  if (throttle_.is_active()) {
    const Duration duration = get_time() - arrival_time;
    permit = co_await reply_mutex_.acquire();
    co_await wait_until([&] { return throttle_.get_reply_time(arrival_time); });
    throttle_.record_reply(added_block_count);
    if (writeback_.has_rate_limit()) {
      ++limited_write_totals_.count;
      limited_write_totals_.byte_count += data.size();
      limited_write_totals_.duration += duration;
    }
    co_return writeback_.get_status();
  }
  co_return {};
}

// Calls get_deadline again after each commit. Also returns once writeback has failed.
Task<> DiskWriter::wait_until(std::function<TimePoint()> get_deadline) {
  while (writeback_.get_status() && get_deadline() > get_time()) {
    co_await writeback_.get_progress_condition().wait_until(get_deadline());
  }
}

// The pacing follows the measured rate, which is almost 0 after a stall, and only a commit corrects it.
Task<Result<>> DiskWriter::wait_for_admission(uint64_t offset) {
  while (true) {
    const TimePoint probe_time = get_time() + kSpaceProbeInterval;
    co_await wait_until([&] { return std::min(limiter_.get_admission_time(), probe_time); });
    if (!writeback_.get_status() || limiter_.get_admission_time() <= get_time()) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await probe_free_space(offset));
  }
}

// Reports a full pool even if the dirty data that blocks a write belongs to other disks or logs.
Task<Result<>> DiskWriter::probe_free_space(uint64_t offset) {
  const size_t log_index = store_.get_geometry().get_log_index(offset);
  CO_RETURN_IF_ERROR(co_await store_.acquire_credit(log_index, kSectorSize, 1, wire::TRAFFIC_CLASS_GUEST));
  co_return co_await writeback_.check_free_space();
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
      CO_RETURN_IF_ERROR(co_await probe_free_space(range.offset));
      probe_time = get_time() + kSpaceProbeInterval;
    }
  }
}

void DiskWriter::start_convergence(std::shared_ptr<TokenBucket> rate_limit) {
  writeback_.start_draining(std::move(rate_limit));
  throttle_.start_convergence();
}

void DiskWriter::stop_convergence() {
  writeback_.stop_draining();
  throttle_.stop_convergence();
  writeback_.get_progress_condition().notify_all();
}

void DiskWriter::set_throttle_suspended(bool is_suspended) {
  throttle_.set_suspended(is_suspended);
  writeback_.get_progress_condition().notify_all();
}

WritebackStatus DiskWriter::get_writeback_status() const {
  const Backlog backlog = dirty_blocks_.get_backlog();
  const WritebackMeter& meter = writeback_.get_meter();
  const Duration latency = writeback_.estimate_latency();
  Duration transfer_duration{};
  const int64_t excess_block_count = backlog.block_count - ConvergenceThrottle::kMinTargetBlockCount;
  if (const double rate = meter.burst.get_blocks_per_second(); rate > 0 && excess_block_count > 0) {
    transfer_duration = compute_duration(excess_block_count, rate);
  }
  return {
      .dirty_bytes = static_cast<uint64_t>(backlog.byte_count),
      .dirty_extent_count = static_cast<uint64_t>(backlog.block_count),
      .dirty_bytes_per_second = dirty_rate_.get_rate(get_time()),
      .committed_bytes = meter.committed_bytes,
      .writeback_bytes_per_second = meter.sustained.get_bytes_per_second(),
      .flush_bytes_per_second = writeback_.estimate_flush_rate(),
      .estimated_flush_duration = latency + transfer_duration,
      .queueing_duration = std::max<Duration>(transfer_duration - latency, 0s),
      .is_converged = throttle_.is_converged(),
  };
}

}  // namespace handoff::cache
