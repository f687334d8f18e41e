#include "migration/queue_estimator.h"

#include <cmath>

#include "cache/writeback_meter.h"

namespace handoff::migration {
namespace {

constexpr Duration kSampleInterval = 50ms;
// A guest with many queues needs many commands, which may occupy its hypervisor for 1/this of the time.
constexpr int kLoadDivisor = 10;
constexpr Duration kMaxSampleInterval = 500ms;
// For each sample.
constexpr double kDecayFactor = 0.75;

}  // namespace

void QueueEstimator::start_sampling() {
  estimate_.reset();
  sampling_.spawn(sample_queue());
}

// By Little's law, serving a disk's queue takes its mean length divided by its rate of service.
Task<> QueueEstimator::sample_queue() {
  // These sums, and `seconds`, decay with each sample.
  struct Disk {
    double request_seconds = 0;
    double served_count = 0;
    std::optional<uint64_t> total_served_count;
  };
  std::vector<Disk> disks(attachment_.get_disks().get_caches().size());
  double seconds = 0;
  // The first sample has no rate yet, and assumes one request for each interval.
  for (TimePoint sample_time = get_time() - kSampleInterval;;) {
    const TimePoint query_time = get_time();
    hypervisor::RequestQueue queue = co_await attachment_.get_vm()->query_request_queue();
    const TimePoint previous_time = std::exchange(sample_time, get_time());
    const double interval = to_seconds(sample_time - previous_time);
    seconds = seconds * kDecayFactor + interval;
    double request_seconds = 0;
    Duration duration{};
    for (size_t index = 0; index < disks.size(); ++index) {
      Disk& disk = disks[index];
      const uint64_t total_count = attachment_.get_access().get_served_request_count(index);
      const uint64_t served_count =
          total_count - std::exchange(disk.total_served_count, total_count).value_or(total_count);
      disk.served_count = disk.served_count * kDecayFactor + std::max<uint64_t>(served_count, 1);
      disk.request_seconds = disk.request_seconds * kDecayFactor + queue.request_counts[index] * interval;
      request_seconds += disk.request_seconds;
      duration = std::max(duration, cache::compute_duration(disk.request_seconds, disk.served_count));
    }
    const int64_t request_count = std::llround(request_seconds / seconds);
    if (queue.can_be_saved) {
      duration = std::min(duration, request_count * attachment::kSavedRequestDuration);
    }
    estimate_ = {static_cast<uint64_t>(request_count), duration, queue.can_be_saved};
    co_await sleep_for(
        std::clamp((get_time() - query_time) * kLoadDivisor, kSampleInterval, kMaxSampleInterval));
  }
}

}  // namespace handoff::migration
