#include "storage/scrub/scrub_schedule.h"

#include "base/common/log.h"
#include "base/io/file_util.h"
#include "protocol/extents.h"

namespace handoff::storage {
namespace {

// Also paces the scan of an index that has little data.
constexpr uint64_t kMinPageCost = 16 * kKiB;
// The time that reading a page takes, up to this, counts toward the wait for the next one.
constexpr Duration kMaxBurstDuration = 50ms;
// A scrub that is ahead of its period continues after this long without a delayed write.
constexpr Duration kYieldInterval = 250ms;
// Longer than a wave.
constexpr Duration kMaxYieldDuration = 1h;
// A shard reads its data once for itself, and up to once more for its peers.
constexpr double kReadsPerByte = 2;

Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace

Task<> ScrubSchedule::load_cursor() {
  const Result<Buffer> contents = co_await read_file(file_system_, options_.cursor_path, kKiB);
  has_stored_cursor_ = contents && cursor_.ParseFromString(std::string(contents->as_string_view())) &&
                       wire::validate_range({cursor_.offset(), kSectorSize});
  if (!has_stored_cursor_) {
    cursor_.Clear();
  }
}

Task<> ScrubSchedule::advance_cursor(LogId log_id, uint64_t offset, uint64_t byte_count) {
  const bool is_log_finished = offset >= kMaxDiskSize;
  cursor_.set_log_id(log_id + (is_log_finished ? 1 : 0));
  cursor_.set_offset(is_log_finished ? 0 : offset);
  cursor_.set_scrubbed_bytes(cursor_.scrubbed_bytes() + byte_count);
  charge_bytes(byte_count);
  save_time_ = std::min(save_time_, get_time() + kSaveInterval);
  if (get_time() >= save_time_) {
    co_await save_cursor();
  }
  while (get_time() < next_page_time_) {
    co_await sleep_until(next_page_time_);
  }
  co_await yield_to_delayed_writes();
}

// The device's shares apply within one shard, whose write queue the hosts keep short, so they alone would
// leave the scrub its whole rate during a drain.
Task<> ScrubSchedule::yield_to_delayed_writes() {
  while (get_time() < page_deadline_) {
    const uint64_t count = engine_.get_statistics().delayed_batch_count;
    if (std::exchange(delayed_batch_count_, count) == count) {
      break;
    }
    co_await sleep_until(std::min(get_time() + kYieldInterval, page_deadline_));
  }
}

Task<> ScrubSchedule::finish_pass() {
  cursor_.Clear();
  save_time_ = kNoDeadline;
  page_deadline_ = TimePoint::min();
  if (has_stored_cursor_) {
    co_await save_cursor();
  }
}

void ScrubSchedule::charge_bytes(uint64_t byte_count) {
  const auto cost = static_cast<double>(std::max(byte_count, kMinPageCost));
  const TimePoint min_start_time = get_time() - kMaxBurstDuration;
  next_page_time_ =
      std::max(next_page_time_, min_start_time) + convert_seconds(cost / get_bytes_per_second());
  const double lead_seconds = to_seconds(std::max(page_deadline_, min_start_time) - min_start_time) +
                              cost / get_required_bytes_per_second();
  page_deadline_ = min_start_time + convert_seconds(std::min(lead_seconds, to_seconds(kMaxYieldDuration)));
}

ScrubProgress ScrubSchedule::get_progress() const {
  const uint64_t live_bytes = engine_.get_statistics().live_bytes;
  const uint64_t remaining_bytes =
      cursor_.log_id() == 0 ? 0 : live_bytes - std::min(live_bytes, cursor_.scrubbed_bytes());
  return {remaining_bytes,
          convert_seconds(kReadsPerByte * static_cast<double>(remaining_bytes) / get_bytes_per_second())};
}

double ScrubSchedule::get_required_bytes_per_second() const {
  return kReadsPerByte * static_cast<double>(std::max<uint64_t>(engine_.get_statistics().live_bytes, 1)) /
         to_seconds(std::max<Duration>(options_.period, 1s));
}

double ScrubSchedule::get_bytes_per_second() const {
  return std::max(static_cast<double>(options_.min_bytes_per_second), get_required_bytes_per_second());
}

Task<> ScrubSchedule::save_cursor() {
  save_time_ = kNoDeadline;
  has_stored_cursor_ = cursor_.log_id() != 0;
  if (const Result<> saved = co_await replace_file(file_system_, options_.cursor_path,
                                                   Buffer::copy_from(cursor_.SerializeAsString()));
      !saved) {
    log_warning("cannot store the scrub cursor: error={}", saved.error().message);
  }
}

}  // namespace handoff::storage
