#pragma once

// Pause, latency and throughput as the guests saw them. Times are nanoseconds since the Unix epoch
// (std::chrono::system_clock).

#include <optional>

#include "base/metrics/histogram.h"
#include "tools/checker/history.h"

namespace handoff::checker {

struct TimeWindow {
  int64_t start_time = 0;
  int64_t end_time = INT64_MAX;

  bool contains(int64_t time) const { return start_time <= time && time < end_time; }
};

// The VMs to measure, by name, each with its window.
using Selection = std::map<std::string, TimeWindow>;

Selection select_vms(const std::set<std::string>& vm_names, TimeWindow window = {});

struct Pause {
  std::string vm_name;
  // The stop, or the start of the I/O stall that ran into it.
  int64_t start_time = 0;
  // Until the read and the write issued at resume had completed. It compares the clocks of two hosts.
  Duration duration{};
  // On the source's clock alone: until the source discarded its copy. Use it across machines.
  // Empty if the source crashed first.
  std::optional<Duration> source_duration;
  // The guest resumed on the source.
  bool is_aborted = false;
};

struct Measurements {
  // The pauses whose stop is in the window, aborted attempts included, by ascending duration.
  std::vector<Pause> pauses;
  // Stops after which the guest never completed a resume.
  uint64_t unfinished_pause_count = 0;

  // From the scheduled time, of the workload requests that were scheduled in the window and succeeded.
  Histogram read_latency;
  Histogram write_latency;
  Histogram flush_latency;
  // The subset of read_latency that was scheduled within post_resume_duration of arriving on a new host.
  Histogram post_resume_read_latency;
  // The longest I/O stall (format/stall_tracker.h) that overlaps the window.
  Duration longest_stall{};

  // Workload requests that were scheduled in the window, including those dropped from a full backlog.
  uint64_t offered_request_count = 0;
  // Workload requests that succeeded in the window, and the bytes that they read and wrote.
  uint64_t completed_request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

// Uses every core.
Measurements measure_guests(const History& history, const Selection& selection,
                            Duration post_resume_duration = 10s);

}  // namespace handoff::checker
