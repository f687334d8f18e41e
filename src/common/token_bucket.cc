#include "common/token_bucket.h"

#include <algorithm>

#include "common/log.h"

namespace handoff {
namespace {

// Keeps the result of reserve_tokens representable at any rate.
constexpr double kMaxDelaySeconds = 1e9;

}  // namespace

TokenBucket::TokenBucket(double tokens_per_second, double capacity)
    : capacity_(capacity), balance_(capacity) {
  set_rate(tokens_per_second, TimePoint());
}

TimePoint TokenBucket::reserve_tokens(double count, TimePoint now) {
  refill_tokens(now);
  balance_ -= count;
  const std::chrono::duration<double> delay(
      std::clamp(-balance_ / tokens_per_second_, 0.0, kMaxDelaySeconds));
  return now + std::chrono::round<Duration>(delay);
}

bool TokenBucket::try_take_tokens(double count, TimePoint now) {
  refill_tokens(now);
  if (balance_ < count) {
    return false;
  }
  balance_ -= count;
  return true;
}

double TokenBucket::get_balance(TimePoint now) const {
  return std::min(capacity_, balance_ + std::max(0.0, to_seconds(now - refill_time_)) * tokens_per_second_);
}

void TokenBucket::set_rate(double tokens_per_second, TimePoint now) {
  HANDOFF_CHECK(tokens_per_second > 0, "tokens_per_second={}", tokens_per_second);
  refill_tokens(now);
  tokens_per_second_ = tokens_per_second;
}

void TokenBucket::refill_tokens(TimePoint now) {
  balance_ = get_balance(now);
  refill_time_ = now;
}

}  // namespace handoff
