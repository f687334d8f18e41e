#include "base/common/link_priority.h"

#include <algorithm>

namespace handoff {

LinkPriority::Claim LinkPriority::claim_for_final_pass(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return add_final_pass(now);
}

LinkPriority::Claim LinkPriority::try_claim_for_final_pass(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return has_final_pass(now) ? nullptr : add_final_pass(now);
}

LinkPriority::Claim LinkPriority::add_final_pass(TimePoint now) {
  const auto entry = final_pass_deadlines_.insert(now + kMaxFinalPassDuration);
  final_pass_deadline_ = *final_pass_deadlines_.rbegin();
  return {this, [this, owner = shared_from_this(), entry](void* /*self*/) {
            const std::lock_guard release_lock(mutex_);
            final_pass_deadlines_.erase(entry);
            final_pass_deadline_ =
                final_pass_deadlines_.empty() ? TimePoint::min() : *final_pass_deadlines_.rbegin();
          }};
}

void LinkPriority::reserve_for_flush(Duration duration, TimePoint now) {
  const std::lock_guard lock(mutex_);
  flush_balance_time_ = std::max(flush_balance_time_, now);
  duration = std::min<Duration>(duration, kMaxFinalPassDuration - (flush_balance_time_ - now) / 2);
  flush_balance_time_ += 2 * duration;
  flush_end_time_ = std::max(flush_end_time_.load(), now) + duration;
}

}  // namespace handoff
