#include "host/migration/queue_model.h"

#include <cmath>

#include "host/cache/write/writeback_meter.h"

namespace handoff::migration {
namespace {

// For each sample.
constexpr double kDecayFactor = 0.75;
// The throttle ends this long after a stop that the hypervisor has not reported yet.
constexpr Duration kStopDetectionDuration = 25ms;
// For each disk.
constexpr int kMaxInFlightRequestCount = 16;

double estimate_stopped_seconds(uint64_t request_count, Duration total_latency) {
  return request_count * to_seconds(kMinRequestDuration) +
         to_seconds(total_latency) / kMaxInFlightRequestCount;
}

}  // namespace

DiskCounters subtract_counters(const DiskCounters& current, const DiskCounters& previous) {
  return {
      .served_count = current.served_count - previous.served_count,
      .large_count = current.large_count - previous.large_count,
      .small_reads = {current.small_reads.count - previous.small_reads.count,
                      current.small_reads.duration - previous.small_reads.duration},
      .limited_writes = {current.limited_writes.count - previous.limited_writes.count,
                         current.limited_writes.byte_count - previous.limited_writes.byte_count,
                         current.limited_writes.duration - previous.limited_writes.duration},
  };
}

// Running vCPUs slow small reads by competing for QEMU's global lock, and the throttle of a bandwidth limit
// slows writes. Both end at the stop, after which a request needs its latency, and a write also its time in
// the final flush.
DiskLoad add_sample(DiskLoad load, const DiskSample& sample) {
  for (double* sum : {&load.seconds, &load.request_seconds, &load.served_count, &load.large_count,
                      &load.accelerated_count, &load.accelerated_seconds}) {
    *sum *= kDecayFactor;
  }
  const auto& [served_count, large_count, reads, writes] = sample.increase;
  load.seconds += to_seconds(sample.interval);
  load.request_seconds += sample.queue_length * to_seconds(sample.interval);
  // An interval without a completion counts as one, which bounds the estimate.
  load.served_count += std::max<uint64_t>(served_count, 1);
  load.large_count += large_count;
  load.accelerated_count += reads.count;
  load.accelerated_seconds += estimate_stopped_seconds(reads.count, reads.duration);

  const bool would_save_writes =
      sample.can_be_saved && writes.byte_count > writes.count * attachment::kMaxServedWriteSize;
  load.has_limited_writes = writes.count > 0 && sample.flush_bytes_per_second > 0 && !would_save_writes;
  if (load.has_limited_writes) {
    load.accelerated_count += writes.count;
    load.accelerated_seconds += estimate_stopped_seconds(writes.count, writes.duration) +
                                writes.byte_count / sample.flush_bytes_per_second;
  }

  load.rate_limited_request_seconds.reset();
  if (const std::optional<attachment::RequestCost>& cost = sample.rate_limited_cost) {
    const double executed_fraction =
        std::min(sample.delayed_reply_count / std::max<double>(sample.queue_length, 1), 1.0);
    const double execution_seconds =
        estimate_stopped_seconds(0, cost->latency) +
        (sample.flush_bytes_per_second > 0 ? cost->written_bytes / sample.flush_bytes_per_second : 0);
    load.rate_limited_request_seconds =
        to_seconds(kMinRequestDuration) + (1 - executed_fraction) * execution_seconds;
  }
  return load;
}

// By Little's law, serving a queue takes its mean length divided by its rate of service.
Duration estimate_service_time(const DiskLoad& load) {
  // The time that the recent requests would have needed in a stopped guest.
  const double stopped_seconds =
      load.seconds * std::max(1 - load.accelerated_count / load.served_count, 0.0) + load.accelerated_seconds;
  const Duration duration = cache::compute_duration(
      load.request_seconds * std::min(stopped_seconds / load.seconds, 1.0), load.served_count);
  // The rate of service under a rate limit says nothing about that after the stop, which suspends the limit.
  return load.rate_limited_request_seconds
             ? std::min(duration,
                        cache::compute_duration(load.request_seconds * *load.rate_limited_request_seconds,
                                                load.seconds))
             : duration;
}

QueueLoad combine_loads(std::span<const DiskLoad> loads) {
  QueueLoad queue;
  double request_count = 0;
  double large_count = 0;
  for (const DiskLoad& load : loads) {
    const double mean_length = load.request_seconds / load.seconds;
    request_count += mean_length;
    large_count += mean_length * std::min(load.large_count / load.served_count, 1.0);
    queue.service_time = std::max(queue.service_time, estimate_service_time(load));
    queue.has_limited_writes |= load.has_limited_writes || load.rate_limited_request_seconds.has_value();
  }
  queue.request_count = std::llround(request_count);
  queue.large_count = std::llround(large_count);
  return queue;
}

int64_t count_saved_requests(const QueueLoad& queue, Duration saved_request_duration) {
  return queue.service_time >= queue.request_count * saved_request_duration ? queue.request_count
                                                                            : queue.large_count;
}

// Large requests are saved, however fast their service is.
Duration estimate_pause_with_saving(const QueueLoad& queue, Duration saved_request_duration) {
  return std::min(std::max(queue.service_time, queue.large_count * saved_request_duration),
                  queue.request_count * saved_request_duration);
}

Duration estimate_pause_without_saving(const QueueLoad& queue) {
  return queue.service_time + (queue.has_limited_writes ? kStopDetectionDuration : 0s);
}

}  // namespace handoff::migration
