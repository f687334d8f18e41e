#include "tools/checker/boot_replay.h"

#include <fmt/core.h>

#include <deque>

namespace handoff::checker {
namespace {

class Replayer : private BootReplay {
 public:
  explicit Replayer(const BootReplay& replay) : BootReplay(replay) {}

  // A read is checked at its submission, where the model holds the oldest version that it may return.
  void replay_requests() {
    auto completion = trace.completion_order.begin();
    for (uint64_t counter = 0; counter < trace.requests.size(); ++counter) {
      replay_submission(counter);
      for (; completion != trace.completion_order.end() &&
             trace.requests[*completion].completion_counter <= counter + 1;
           ++completion) {
        replay_completion(*completion);
      }
    }
  }

 private:
  void replay_submission(uint64_t counter) {
    const TracedRequest& request = trace.requests[counter];
    if (request.disk_index != disk_index) {
      return;
    }
    if (request.is_mutation()) {
      model.mark_submitted(boot_index, counter, request);
    } else if (request.operation == Operation::kRead && request.outcome == Outcome::kSucceeded) {
      check_read(counter);
    }
  }

  void replay_completion(uint64_t counter) {
    const TracedRequest& request = trace.requests[counter];
    if (request.disk_index != disk_index) {
      return;
    }
    if (request.outcome == Outcome::kFailed) {
      report_io_error(counter);
    } else if (request.operation == Operation::kFlush) {
      complete_flush(counter);
    } else if (request.is_mutation()) {
      model.mark_acknowledged(boot_index, counter, request);
      if (request.is_fua) {
        model.mark_durable(boot_index, counter, request);
      } else {
        unflushed_counters_.push_back(counter);
      }
    }
  }

  // A flush covers the writes that had completed when it was submitted.
  void complete_flush(uint64_t flush_counter) {
    for (; !unflushed_counters_.empty(); unflushed_counters_.pop_front()) {
      const uint64_t counter = unflushed_counters_.front();
      if (trace.requests[counter].completion_counter > flush_counter) {
        break;
      }
      model.mark_durable(boot_index, counter, trace.requests[counter]);
    }
  }

  void report_io_error(uint64_t counter) {
    if (options.allow_io_errors) {
      return;
    }
    constexpr std::string_view kOperationNames[] = {"read", "write", "discard", "flush"};
    const TracedRequest& request = trace.requests[counter];
    report.violations.add_violation(
        {.kind = ViolationKind::kIoError,
         .vm_name = request.copy->vm_name,
         .disk_name = model.get_disk().name,
         .sector = request.sector_count > 0 ? std::optional(request.first_sector) : std::nullopt,
         .detail = fmt::format("{} {} failed on {}", kOperationNames[static_cast<size_t>(request.operation)],
                               counter, request.copy->host_name)});
  }

  void check_read(uint64_t counter) {
    ++report.checked_read_count;
    const TracedRequest& read = trace.requests[counter];
    const Observer observer{boot_index, read.copy->first_counter, read.completion_counter, counter,
                            read.copy->host_name};
    uint64_t sector = read.first_sector;
    for (const SectorRun& run : std::span(trace.runs).subspan(read.first_run_index, read.run_count)) {
      check_run({sector, sector + run.sector_count}, run, observer, counter + 1);
      sector += run.sector_count;
    }
  }

  // Skips the zeros that a discard explains which was submitted during the read, at first_counter or later.
  void check_run(SectorRange range, const SectorRun& run, const Observer& observer, uint64_t first_counter) {
    const uint64_t end_counter = run.kind == ContentKind::kZero ? observer.submitted_count : 0;
    for (uint64_t counter = first_counter; counter < end_counter && range.first < range.end; ++counter) {
      const TracedRequest& request = trace.requests[counter];
      if (request.operation == Operation::kDiscard && request.disk_index == disk_index &&
          request.first_sector < range.end && range.first < request.get_end_sector()) {
        check_run({range.first, request.first_sector}, run, observer, counter + 1);
        range.first = request.get_end_sector();
      }
    }
    if (range.first < range.end) {
      model.check_contents(range, run, observer, report.violations);
      model.record_recovered_contents(range, run, observer);
    }
  }

  // In completion order.
  std::deque<uint64_t> unflushed_counters_;
};

}  // namespace

void replay_boot(const BootReplay& replay) { Replayer(replay).replay_requests(); }

}  // namespace handoff::checker
