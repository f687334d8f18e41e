#include "host/migration/queue_estimator.h"

#include "host/cache/write/writeback_meter.h"

namespace handoff::migration {
namespace {

constexpr Duration kSampleInterval = 50ms;
// A guest with many queues needs many commands, which may occupy its hypervisor for 1/this of the time.
constexpr int kLoadDivisor = 10;
constexpr Duration kMaxSampleInterval = 500ms;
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

DiskCounters QueueEstimator::read_counters(size_t disk_index) const {
  const attachment::AccessControl& access = attachment_.get_access();
  return {.served_count = access.get_served_request_count(disk_index),
          .large_count = access.get_large_request_count(disk_index),
          .small_reads = access.get_small_read_totals(disk_index),
          .limited_writes = attachment_.get_disks().get_caches()[disk_index]->get_limited_write_totals()};
}

Task<> QueueEstimator::sample_queue() {
  const auto& caches = attachment_.get_disks().get_caches();
  std::vector<DiskLoad> loads(caches.size());
  std::vector<std::optional<DiskCounters>> previous_counters(caches.size());
  // The first sample has no rate yet, and assumes one request for each interval.
  for (TimePoint sample_time = get_time() - kSampleInterval;;) {
    co_await measure_link_if_requested();
    const TimePoint query_time = get_time();
    hypervisor::RequestQueue queue = co_await attachment_.get_vm()->query_request_queue();
    const TimePoint previous_time = std::exchange(sample_time, get_time());
    for (size_t index = 0; index < loads.size(); ++index) {
      const DiskCounters counters = read_counters(index);
      const DiskCounters previous = std::exchange(previous_counters[index], counters).value_or(counters);
      loads[index] = add_sample(
          loads[index],
          {.interval = sample_time - previous_time,
           .queue_length = queue.request_counts[index],
           .increase = subtract_counters(counters, previous),
           .flush_bytes_per_second = caches[index]->get_writeback_status().flush_bytes_per_second,
           .can_be_saved = queue.can_be_saved,
           .rate_limited_cost = attachment_.get_limiter(index).find_cost_if_limited_since(previous_time),
           .delayed_reply_count = attachment_.get_access().count_delayed_replies(index)});
    }
    const QueueLoad load = combine_loads(loads);
    // The link may be slower than assumed. The measurement sends no more than the pause would.
    if (queue.can_be_saved && measurement_count_ == 0 &&
        count_saved_requests(load, saved_request_duration_) >= kMeasuredRequestCount) {
      co_await measure_link();
    }
    estimate_ = {static_cast<uint64_t>(load.request_count),
                 queue.can_be_saved ? estimate_pause_with_saving(load, saved_request_duration_)
                                    : estimate_pause_without_saving(load),
                 queue.can_be_saved};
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
