#pragma once

#include "base/io/executor.h"
#include "protocol/limits.h"

namespace handoff::controller {

// When the reports of one node arrived during this term.
class ReportHistory {
 public:
  // A longer interval between two reports is an interruption.
  static constexpr Duration kMaxReportGap = 2 * wire::kReportInterval + 500ms;

  // Returns whether the report ends an interruption.
  bool record_report() {
    const bool was_interrupted = is_interrupted();
    if (was_interrupted) {
      interruption_start_time_ = last_report_time_;
      resumption_time_ = get_time();
    }
    last_report_time_ = get_time();
    return was_interrupted;
  }

  // The start of the term, before the first report.
  TimePoint get_last_report_time() const { return last_report_time_; }
  bool is_interrupted() const { return get_time() > last_report_time_ + kMaxReportGap; }
  bool is_uninterrupted_for(Duration duration) const {
    return !is_interrupted() && resumption_time_ + duration <= get_time();
  }
  // Both describe the current or else the latest interruption. They return TimePoint::min() without one, and
  // the second also while it lasts.
  TimePoint get_interruption_start_time() const {
    return is_interrupted() ? last_report_time_ : interruption_start_time_;
  }
  TimePoint get_resumption_time() const { return is_interrupted() ? TimePoint::min() : resumption_time_; }

 private:
  TimePoint last_report_time_ = get_time();
  TimePoint interruption_start_time_ = TimePoint::min();
  TimePoint resumption_time_ = TimePoint::min();
};

// Sleeps for `interval`. After a stall of this process, and for up to kMaxPostponement while the run queue of
// the reports is long, sleeps until every node has had time to report again: their reports are unread or have
// timed out. Precondition: the task has the normal priority.
inline Task<> wait_for_timeout_check(Duration interval) {
  constexpr Duration kMaxQueueDelay = 250ms;
  constexpr Duration kMaxPostponement = 60s;
  set_task_priority(TaskPriority::kHeartbeat);
  const TimePoint start_time = get_time();
  co_await sleep_for(interval);
  const TimePoint postponement_deadline = get_time() + kMaxPostponement;
  for (bool is_delayed = get_time() > start_time + wire::kReportInterval; is_delayed;) {
    const TimePoint wakeup_time = get_time() + ReportHistory::kMaxReportGap;
    co_await sleep_until(wakeup_time);
    is_delayed = get_time() > wakeup_time + kMaxQueueDelay && get_time() < postponement_deadline;
  }
  set_task_priority(TaskPriority::kNormal);
}

}  // namespace handoff::controller
