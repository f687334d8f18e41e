#include "host/migration/queue_estimator.h"

#include <cmath>

#include "host/cache/write/writeback_meter.h"

namespace handoff::migration {
namespace {

constexpr Duration kSampleInterval = 50ms;
// A guest with many queues needs many commands, which may occupy its hypervisor for 1/this of the time.
constexpr int kLoadDivisor = 10;
constexpr Duration kMaxSampleInterval = 500ms;
// For each sample.
constexpr double kDecayFactor = 0.75;
// What the QEMU of a stopped guest needs to complete or to save a request, with any storage and link.
constexpr Duration kMinRequestDuration = 120us;
// The throttle ends this long after a stop that the hypervisor has not reported yet.
constexpr Duration kStopDetectionDuration = 25ms;
// For each disk.
constexpr int kMaxInFlightRequestCount = 16;
// A measurement of the link sends as much as this many saved requests.
constexpr int kMeasuredRequestCount = 40;
// Other traffic only lengthens a measurement, so the shortest of several counts.
constexpr int kMaxMeasurementCount = 10;
constexpr Duration kMeasurementInterval = 500ms;
// The source sends each written byte to at most this many servers.
constexpr int kMaxCopyCount = 3;

}  // namespace

void QueueEstimator::start_sampling() {
  estimate_.reset();
  sampling_.spawn(sample_queue());
}

// By Little's law, serving a disk's queue takes its mean length divided by its rate of service. Running
// vCPUs lower that rate by competing for QEMU's global lock, so small reads count with their latency instead
// if that is less. The throttle of a bandwidth limit lowers it too, but ends at the stop, so writes under
// such a limit count with their latency and their time in the final flush if that is less. Large requests are
// saved at the stop, however fast their service is.
Task<> QueueEstimator::sample_queue() {
  // These sums, and `seconds`, decay with each sample.
  struct Disk {
    double request_seconds = 0;
    double served_count = 0;
    double large_count = 0;
    double small_read_count = 0;
    double small_read_seconds = 0;
    double limited_write_count = 0;
    double limited_write_seconds = 0;
    std::optional<cache::LimitedWriteTotals> limited_write_totals;
    std::optional<uint64_t> total_served_count;
    std::optional<uint64_t> total_large_count;
    std::optional<attachment::SmallReadTotals> small_read_totals;
  };
  std::vector<Disk> disks(attachment_.get_disks().get_caches().size());
  double seconds = 0;
  // The first sample has no rate yet, and assumes one request for each interval.
  for (TimePoint sample_time = get_time() - kSampleInterval;;) {
    co_await measure_link_if_requested();
    const TimePoint query_time = get_time();
    hypervisor::RequestQueue queue = co_await attachment_.get_vm()->query_request_queue();
    const TimePoint previous_time = std::exchange(sample_time, get_time());
    const double interval = to_seconds(sample_time - previous_time);
    seconds = seconds * kDecayFactor + interval;
    double request_seconds = 0;
    double large_request_seconds = 0;
    Duration duration{};
    bool has_limited_writes = false;
    for (size_t index = 0; index < disks.size(); ++index) {
      Disk& disk = disks[index];
      const uint64_t total_count = attachment_.get_access().get_served_request_count(index);
      const uint64_t served_count =
          total_count - std::exchange(disk.total_served_count, total_count).value_or(total_count);
      disk.served_count = disk.served_count * kDecayFactor + std::max<uint64_t>(served_count, 1);
      disk.request_seconds = disk.request_seconds * kDecayFactor + queue.request_counts[index] * interval;
      request_seconds += disk.request_seconds;
      const uint64_t large_count = attachment_.get_access().get_large_request_count(index);
      const uint64_t previous_large_count =
          std::exchange(disk.total_large_count, large_count).value_or(large_count);
      disk.large_count = disk.large_count * kDecayFactor + (large_count - previous_large_count);
      large_request_seconds += disk.request_seconds * std::min(disk.large_count / disk.served_count, 1.0);
      const attachment::SmallReadTotals reads = attachment_.get_access().get_small_read_totals(index);
      const auto previous_reads = std::exchange(disk.small_read_totals, reads).value_or(reads);
      disk.small_read_count = disk.small_read_count * kDecayFactor + (reads.count - previous_reads.count);
      disk.small_read_seconds =
          disk.small_read_seconds * kDecayFactor + to_seconds(reads.duration - previous_reads.duration);
      const cache::CachedDisk& cache = *attachment_.get_disks().get_caches()[index];
      const cache::LimitedWriteTotals totals = cache.get_limited_write_totals();
      const auto previous_writes = std::exchange(disk.limited_write_totals, totals).value_or(totals);
      const cache::LimitedWriteTotals writes{totals.count - previous_writes.count,
                                             totals.byte_count - previous_writes.byte_count,
                                             totals.duration - previous_writes.duration};
      disk.limited_write_count *= kDecayFactor;
      disk.limited_write_seconds *= kDecayFactor;
      // Larger writes are saved at the stop if that is possible.
      if (const double flush_rate = cache.get_writeback_status().flush_bytes_per_second;
          flush_rate > 0 &&
          (!queue.can_be_saved || writes.byte_count <= writes.count * attachment::kMaxServedWriteSize)) {
        has_limited_writes |= writes.count > 0;
        disk.limited_write_count += writes.count;
        disk.limited_write_seconds +=
            writes.byte_count / flush_rate + to_seconds(writes.duration) / kMaxInFlightRequestCount;
      }
      // The time that the recent requests would have needed without running vCPUs and without the throttle.
      const double faster_count = disk.small_read_count + disk.limited_write_count;
      const double stopped_seconds = seconds * std::max(1 - faster_count / disk.served_count, 0.0) +
                                     faster_count * to_seconds(kMinRequestDuration) +
                                     disk.small_read_seconds / kMaxInFlightRequestCount +
                                     disk.limited_write_seconds;
      duration = std::max(
          duration, cache::compute_duration(disk.request_seconds * std::min(stopped_seconds / seconds, 1.0),
                                            disk.served_count));
    }
    const int64_t request_count = std::llround(request_seconds / seconds);
    if (queue.can_be_saved) {
      const int64_t large_count = std::llround(large_request_seconds / seconds);
      const bool would_save_all = duration >= request_count * saved_request_duration_;
      // The link may be slower than assumed. The measurement sends no more than the pause would.
      if (measurement_count_ == 0 &&
          (would_save_all ? request_count : large_count) >= kMeasuredRequestCount) {
        co_await measure_link();
      }
      duration = std::min(std::max(duration, large_count * saved_request_duration_),
                          request_count * saved_request_duration_);
    } else if (has_limited_writes) {
      duration += kStopDetectionDuration;
    }
    estimate_ = {static_cast<uint64_t>(request_count), duration, queue.can_be_saved};
    co_await sleep_for(
        std::clamp((sample_time - query_time) * kLoadDivisor, kSampleInterval, kMaxSampleInterval));
  }
}

Task<> QueueEstimator::measure_link_if_requested() {
  if (!std::exchange(is_measurement_requested_, false) || !estimate_ || !estimate_->can_be_saved ||
      saved_request_duration_ == kMinRequestDuration || measurement_count_ == kMaxMeasurementCount ||
      get_time() < next_measurement_time_) {
    co_return;
  }
  co_await measure_link();
}

Task<> QueueEstimator::measure_link() {
  ++measurement_count_;
  if (const Result<Duration> duration = co_await measure_saved_request_duration()) {
    saved_request_duration_ =
        std::exchange(is_link_measured_, true) ? std::min(*duration, saved_request_duration_) : *duration;
  }
  next_measurement_time_ = get_time() + kMeasurementInterval;
}

Task<Result<Duration>> QueueEstimator::measure_saved_request_duration() {
  constexpr uint64_t kSize = kMeasuredRequestCount * attachment::kSavedRequestSize;
  const uint64_t initial_committed_bytes = attachment_.get_disks().get_writeback_status().committed_bytes;
  CO_ASSIGN_OR_RETURN(const Duration duration, co_await destination_.measure_link(kSize));
  if (duration <= kMeasuredRequestCount * attachment::kSavedRequestDuration) {
    co_return std::max(duration / kMeasuredRequestCount, kMinRequestDuration);
  }
  // Neither a long round trip nor the guest's own writeback, which ends at the stop, shows a slow link.
  const uint64_t writeback_bytes =
      attachment_.get_disks().get_writeback_status().committed_bytes - initial_committed_bytes;
  CO_ASSIGN_OR_RETURN(const Duration round_trip_time, co_await destination_.measure_link(0));
  const double bytes_per_second = (kSize + kMaxCopyCount * writeback_bytes) /
                                  to_seconds(std::max(duration - round_trip_time, kMinRequestDuration));
  co_return std::max(cache::compute_duration(attachment::kSavedRequestSize, bytes_per_second),
                     attachment::kSavedRequestDuration);
}

}  // namespace handoff::migration
