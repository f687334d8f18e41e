#include "tools/checker/boot_trace.h"

#include <fmt/core.h>

#include "tools/checker/format/codec.h"

namespace handoff::checker {
namespace {

constexpr uint32_t kMaxSectorCount = 65536;
constexpr uint64_t kMaxSector = uint64_t{1} << 48;

bool has_served_request(const RecordedCopy& copy) {
  Event event;
  for (Decoder decoder(copy.encoded_events); decoder.has_input() && event.kind != EventKind::kComplete;) {
    decoder(event);
  }
  return event.kind == EventKind::kComplete;
}

class TraceBuilder {
 public:
  TraceBuilder(const CopyInfo& boot, BootTrace& trace) : boot_(boot), trace_(trace) {}

  void append_copy(const RecordedCopy& copy) {
    copy_ = &copy.info;
    if (copy_->first_counter > trace_.requests.size()) {
      return set_defect(
          ViolationKind::kIncompleteHistory,
          fmt::format("requests {} to {} are missing", trace_.requests.size(), copy_->first_counter - 1));
    }
    if (copy_->first_counter == trace_.requests.size() || resolve_fork(copy)) {
      append_events(copy);
    }
  }

 private:
  void set_defect(ViolationKind kind, std::string_view cause) {
    trace_.defect = {
        .kind = kind,
        .vm_name = boot_.vm_name,
        .detail = fmt::format("{}: boot_id={:016x} host={}", cause, boot_.boot_id, copy_->host_name)};
  }

  // Two copies continued from one state, which is legal if at most one was served.
  // Returns whether the trace continues with `copy`.
  bool resolve_fork(const RecordedCopy& copy) {
    if (!has_served_request(copy)) {
      return false;
    }
    const uint64_t fork_counter = copy.info.first_counter;
    for (const TracedRequest& request : std::span(trace_.requests).subspan(fork_counter)) {
      if (request.outcome == Outcome::kSucceeded) {
        set_defect(ViolationKind::kTwoCopiesServed, fmt::format("{} also served requests from counter {}",
                                                                request.copy->host_name, fork_counter));
        return false;
      }
    }
    trace_.requests.resize(fork_counter);
    std::erase_if(trace_.completion_order, [&](uint64_t counter) { return counter >= fork_counter; });
    return true;
  }

  void append_events(const RecordedCopy& copy) {
    time_ = copy.info.start_time;
    has_exited_ = false;
    Event event;
    for (Decoder decoder(copy.encoded_events); decoder.has_input();) {
      decoder(event);
      if (decoder.has_failed() || !append_event(event)) {
        return set_defect(ViolationKind::kIncompleteHistory, "malformed event");
      }
    }
    if (copy.is_truncated && !has_exited_) {
      set_defect(ViolationKind::kIncompleteHistory, "the log ends early");
    }
  }

  // This and the following functions return false if the event is malformed.
  bool append_event(const Event& event) {
    if (!is_time_valid(event.elapsed_ns) || !is_time_valid(time_ + event.elapsed_ns)) {
      return false;
    }
    time_ += event.elapsed_ns;
    trace_.last_event_time = time_;
    switch (event.kind) {
      case EventKind::kSubmit:
        return append_submission(event.request);
      case EventKind::kComplete:
      case EventKind::kFail:
        return append_completion(event);
      case EventKind::kDrop:
        trace_.drops.push_back({time_, event.dropped_count});
        return true;
      case EventKind::kStop:
        return start_pause(event.stall_ns);
      case EventKind::kPauseEnd:
        return end_pause();
      case EventKind::kExit:
        has_exited_ = true;
        end_pause_on_source();
        return true;
    }
    return false;
  }

  bool append_submission(const Request& request) {
    if (request.operation > Operation::kFlush || request.disk_index >= boot_.disks.size() ||
        request.sector_count > kMaxSectorCount || request.first_sector > kMaxSector ||
        !is_time_valid(request.queue_delay_ns)) {
      return false;
    }
    TracedRequest& traced = trace_.requests.emplace_back(TracedRequest{request});
    traced.copy = copy_;
    traced.submit_time = time_;
    return true;
  }

  bool append_completion(const Event& event) {
    if (event.counter < copy_->first_counter || event.counter >= trace_.requests.size()) {
      return false;
    }
    TracedRequest& request = trace_.requests[event.counter];
    const bool has_succeeded = event.kind == EventKind::kComplete;
    if (request.outcome != Outcome::kUnanswered ||
        (has_succeeded && request.operation == Operation::kRead && !append_runs(request, event.runs))) {
      return false;
    }
    request.outcome = has_succeeded ? Outcome::kSucceeded : Outcome::kFailed;
    request.completion_time = time_;
    request.completion_counter = trace_.requests.size();
    trace_.completion_order.push_back(event.counter);
    return true;
  }

  bool append_runs(TracedRequest& read, const std::vector<SectorRun>& runs) {
    read.first_run_index = trace_.runs.size();
    read.run_count = runs.size();
    uint64_t sector_count = 0;
    for (SectorRun run : runs) {
      if (run.kind > ContentKind::kUnrecognized) {
        return false;
      }
      toggle_run_encoding(run, boot_.disks[read.disk_index].volume_id, boot_.boot_id);
      trace_.runs.push_back(run);
      sector_count += run.sector_count;
    }
    return sector_count == read.sector_count;
  }

  bool is_paused() const { return !trace_.pauses.empty() && !trace_.pauses.back().end_time; }

  // A stop before the end of the previous pause continues that pause.
  bool start_pause(int64_t stall_ns) {
    if (!is_time_valid(stall_ns)) {
      return false;
    }
    if (!is_paused()) {
      trace_.pauses.push_back({.source = copy_, .stop_time = time_, .stall_ns = stall_ns});
    }
    return true;
  }

  bool end_pause() {
    if (!is_paused()) {
      return false;
    }
    TracedPause& pause = trace_.pauses.back();
    pause.end_time = time_;
    pause.is_aborted = pause.source == copy_;
    end_pause_on_source();
    return true;
  }

  void end_pause_on_source() {
    if (!trace_.pauses.empty() && trace_.pauses.back().source == copy_ &&
        !trace_.pauses.back().source_end_time) {
      trace_.pauses.back().source_end_time = time_;
    }
  }

  const CopyInfo& boot_;
  BootTrace& trace_;
  // Of the copy that is being appended.
  const CopyInfo* copy_ = nullptr;
  int64_t time_ = 0;
  bool has_exited_ = false;
};

}  // namespace

BootTrace decode_boot(const RecordedBoot& boot) {
  BootTrace trace;
  TraceBuilder builder(boot.front().info, trace);
  for (auto copy = boot.begin(); copy != boot.end() && !trace.defect; ++copy) {
    builder.append_copy(*copy);
  }
  return trace;
}

}  // namespace handoff::checker
