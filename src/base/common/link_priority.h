#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "base/common/clock.h"
#include "base/common/ticket_queue.h"

namespace handoff {

// Decides which of a host's bulk transfers may use its network link: final passes of memory copies and large
// flushes, then the others. Thread-safe. A shared_ptr must own it.
class LinkPriority : public std::enable_shared_from_this<LinkPriority> {
 public:
  // Ends on destruction, which may happen on any thread.
  using Claim = std::shared_ptr<void>;

  // Bounds the delay that a final pass to or from a frozen host causes.
  static constexpr Duration kMaxFinalPassDuration = 100ms;

  Claim claim_for_final_pass(TimePoint now);
  // Returns null during another final pass.
  Claim try_claim_for_final_pass(TimePoint now);
  bool has_final_pass(TimePoint now) const { return now < final_pass_deadline_.load(); }

  // Makes background traffic wait for another `duration`. Flushes get at most half of the time that way, and
  // at most twice kMaxFinalPassDuration at once, so that a guest cannot stop a drain.
  void reserve_for_flush(Duration duration, TimePoint now);
  bool has_urgent_transfer(TimePoint now) const {
    return has_final_pass(now) || now < flush_end_time_.load();
  }

  // A guest may stop when it is first in the outgoing queue of its source and then in the incoming queue of
  // its destination. That order excludes a deadlock.
  TicketQueue& get_outgoing_switchovers() { return outgoing_switchovers_; }
  TicketQueue& get_incoming_switchovers() { return incoming_switchovers_; }

 private:
  // Precondition: mutex_ is locked.
  Claim add_final_pass(TimePoint now);

  std::mutex mutex_;
  std::multiset<TimePoint> final_pass_deadlines_;
  std::atomic<TimePoint> final_pass_deadline_ = TimePoint::min();
  std::atomic<TimePoint> flush_end_time_ = TimePoint::min();
  // When background traffic will have had as much time as the flushes so far.
  TimePoint flush_balance_time_ = TimePoint::min();
  TicketQueue outgoing_switchovers_;
  TicketQueue incoming_switchovers_;
};

}  // namespace handoff
