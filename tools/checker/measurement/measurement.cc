#include "tools/checker/measurement/measurement.h"

#include <mutex>

#include "tools/checker/boot_trace.h"
#include "tools/checker/format/stall_tracker.h"
#include "tools/checker/parallel.h"

namespace handoff::checker {
namespace {

void measure_pauses(const BootTrace& trace, TimeWindow window, Measurements& result) {
  for (const TracedPause& traced : trace.pauses) {
    if (!window.contains(traced.stop_time)) {
      continue;
    }
    if (!traced.end_time) {
      ++result.unfinished_pause_count;
      continue;
    }
    Pause pause{.vm_name = traced.source->vm_name,
                .start_time = traced.stop_time - traced.stall_ns,
                .is_aborted = traced.is_aborted};
    pause.duration = Duration(*traced.end_time - pause.start_time);
    if (traced.source_end_time) {
      pause.source_duration = Duration(*traced.source_end_time - pause.start_time);
    }
    result.pauses.push_back(std::move(pause));
  }
}

Duration measure_longest_stall(const BootTrace& trace, TimeWindow window) {
  StallTracker tracker;
  uint64_t submitted_count = 0;
  const auto submit_until = [&](uint64_t end_counter) {
    for (; submitted_count < std::min(end_counter, trace.requests.size()); ++submitted_count) {
      const TracedRequest& request = trace.requests[submitted_count];
      tracker.record_submission(request.operation, request.submit_time);
    }
  };
  int64_t longest_duration = 0;
  const auto record_stall = [&](int64_t end_time, int64_t duration) {
    if (end_time > window.start_time && end_time - duration < window.end_time) {
      longest_duration = std::max(longest_duration, duration);
    }
  };
  for (const uint64_t counter : trace.completion_order) {
    const TracedRequest& request = trace.requests[counter];
    submit_until(request.completion_counter);
    record_stall(request.completion_time,
                 tracker.record_completion(request.operation, request.completion_time));
  }
  submit_until(trace.requests.size());
  record_stall(trace.last_event_time, tracker.get_stall_duration(trace.last_event_time));
  return Duration(longest_duration);
}

void measure_latency(const TracedRequest& request, Duration post_resume_duration, Measurements& result) {
  const int64_t scheduled_time = request.submit_time - request.queue_delay_ns;
  const Duration latency(request.completion_time - scheduled_time);
  if (request.operation != Operation::kRead) {
    return (request.is_mutation() ? result.write_latency : result.flush_latency).record(latency);
  }
  result.read_latency.record(latency);
  if (request.copy->first_counter > 0 &&
      Duration(scheduled_time - request.copy->start_time) < post_resume_duration) {
    result.post_resume_read_latency.record(latency);
  }
}

Measurements measure_boot(const BootTrace& trace, TimeWindow window, Duration post_resume_duration) {
  Measurements result{.longest_stall = measure_longest_stall(trace, window)};
  measure_pauses(trace, window, result);
  for (const TracedDrop& drop : trace.drops) {
    result.offered_request_count += window.contains(drop.time) ? drop.request_count : 0;
  }
  for (const TracedRequest& request : trace.requests) {
    if (request.purpose != Purpose::kWorkload) {
      continue;
    }
    const bool is_scheduled_in_window = window.contains(request.submit_time - request.queue_delay_ns);
    const bool has_succeeded = request.outcome == Outcome::kSucceeded;
    if (is_scheduled_in_window && has_succeeded) {
      measure_latency(request, post_resume_duration, result);
    }
    if (request.operation == Operation::kFlush) {
      continue;
    }
    result.offered_request_count += is_scheduled_in_window ? 1 : 0;
    if (has_succeeded && window.contains(request.completion_time)) {
      ++result.completed_request_count;
      result.read_bytes += request.operation == Operation::kRead ? request.sector_count * kSectorBytes : 0;
      result.written_bytes +=
          request.operation == Operation::kWrite ? request.sector_count * kSectorBytes : 0;
    }
  }
  return result;
}

void merge_measurements(Measurements& total, const Measurements& part) {
  std::ranges::copy(part.pauses, std::back_inserter(total.pauses));
  total.unfinished_pause_count += part.unfinished_pause_count;
  total.read_latency.merge(part.read_latency);
  total.write_latency.merge(part.write_latency);
  total.flush_latency.merge(part.flush_latency);
  total.post_resume_read_latency.merge(part.post_resume_read_latency);
  total.longest_stall = std::max(total.longest_stall, part.longest_stall);
  total.offered_request_count += part.offered_request_count;
  total.completed_request_count += part.completed_request_count;
  total.read_bytes += part.read_bytes;
  total.written_bytes += part.written_bytes;
}

}  // namespace

Selection select_vms(const std::set<std::string>& vm_names, TimeWindow window) {
  Selection selection;
  for (const std::string& vm_name : vm_names) {
    selection.emplace(vm_name, window);
  }
  return selection;
}

Measurements measure_guests(const History& history, const Selection& selection,
                            Duration post_resume_duration) {
  std::vector<std::pair<const RecordedBoot*, TimeWindow>> boots;
  for (const auto& [boot_id, boot] : history.get_boots()) {
    if (const auto entry = selection.find(boot.front().info.vm_name); entry != selection.end()) {
      boots.emplace_back(&boot, entry->second);
    }
  }
  Measurements total;
  std::mutex total_mutex;
  run_in_parallel(boots.size(), [&](size_t index) {
    const auto& [boot, window] = boots[index];
    const Measurements part = measure_boot(decode_boot(*boot), window, post_resume_duration);
    const std::lock_guard lock(total_mutex);
    merge_measurements(total, part);
  });
  std::ranges::sort(total.pauses, {}, [](const Pause& pause) {
    return std::tie(pause.duration, pause.start_time, pause.vm_name);
  });
  return total;
}

}  // namespace handoff::checker
