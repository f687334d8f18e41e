#pragma once

// Estimates from request counters how long a stopped guest's queued disk requests extend its pause.

#include <span>

#include "host/attachment/access_control.h"
#include "host/attachment/disk_limiter.h"

namespace handoff::migration {

// What the QEMU of a stopped guest needs to complete or to save a request, with any storage and link.
inline constexpr Duration kMinRequestDuration = 120us;

// The cumulative counters of one disk.
struct DiskCounters {
  uint64_t served_count = 0;
  uint64_t large_count = 0;
  attachment::SmallReadTotals small_reads;
  cache::LimitedWriteTotals limited_writes;
};

// One sampling interval of one disk.
struct DiskSample {
  Duration interval{};
  uint64_t queue_length = 0;
  // The increase of the counters in the interval.
  DiskCounters increase;
  // 0 if it is unknown.
  double flush_bytes_per_second = 0;
  // See hypervisor::RequestQueue.
  bool can_be_saved = true;
  // Present if a rate limit of the disk has delayed a reply in the interval.
  std::optional<attachment::RequestCost> rate_limited_cost = std::nullopt;
  // The queued requests that have been executed, and only wait for a rate limit.
  uint64_t delayed_reply_count = 0;
};

// Sums over the samples of one disk, which decay with each sample.
struct DiskLoad {
  double seconds = 0;
  // The integral of the queue length over time.
  double request_seconds = 0;
  double served_count = 0;
  double large_count = 0;
  // The requests whose service is faster once the guest has stopped, and the time that they would then need.
  double accelerated_count = 0;
  double accelerated_seconds = 0;
  // Whether the latest sample had writes under a bandwidth limit that the stop would not save.
  bool has_limited_writes = false;
  // Present if it had a rate limit in effect: what each request would need in a stopped guest.
  std::optional<double> rate_limited_request_seconds = std::nullopt;
};

// The mean queue of all disks of a guest.
struct QueueLoad {
  int64_t request_count = 0;
  // Those that are saved at the stop because of their size.
  int64_t large_count = 0;
  // Of the slowest disk.
  Duration service_time{};
  bool has_limited_writes = false;
};

DiskCounters subtract_counters(const DiskCounters& current, const DiskCounters& previous);
// Precondition: sample.interval > 0.
DiskLoad add_sample(DiskLoad load, const DiskSample& sample);

// Precondition of both: each load has a sample.
Duration estimate_service_time(const DiskLoad& load);
QueueLoad combine_loads(std::span<const DiskLoad> loads);

// For a hypervisor that can save requests, each of which then adds saved_request_duration to the pause.
int64_t count_saved_requests(const QueueLoad& queue, Duration saved_request_duration);
Duration estimate_pause_with_saving(const QueueLoad& queue, Duration saved_request_duration);
// For a hypervisor that waits for all requests.
Duration estimate_pause_without_saving(const QueueLoad& queue);

}  // namespace handoff::migration
