#include "host/hypervisor/memory/copy_limit.h"

#include <algorithm>

namespace handoff::hypervisor {
namespace {

// The headers of Ethernet, IP and TCP take 6% of a link, and the guests' flushes some more.
constexpr double kFullLinkShare = 0.88;
constexpr double kMinRelativeGain = 0.1;
constexpr double kSampleDecay = 0.96;
// An older measurement is replaced instead of decayed.
constexpr Duration kMaxSampleGap = 3 * kCopyRateWindow;
// A test of fewer copies costs one sample at a lower rate. A probe of more may start a copy that then waits.
constexpr Duration kLowerCountLifetime = 2s;
constexpr Duration kHigherCountLifetime = 10s;

}  // namespace

void CopyLimit::record_sample(const Sample& sample, TimePoint now) {
  const size_t count = sample.copy_count;
  if (count > kMaxCount) {
    return;
  }
  Measurement& current = measurements_.at(count);
  const double previous_rate = now < current.time + kMaxSampleGap ? current.bytes_per_second : 0;
  current = {std::max(sample.bytes_per_second, kSampleDecay * previous_rate),
             sample.last_dirty_bytes_per_second, now};
  // Copies with low dirty rates may exceed the limit.
  if (count > get_count()) {
    return;
  }
  const bool is_link_full =
      sample.link_bytes_per_second > 0 && current.bytes_per_second + sample.other_bytes_per_second >=
                                              kFullLinkShare * sample.link_bytes_per_second;
  const bool may_grow = count < kMaxCount && !is_link_full;
  const bool is_higher_count_known =
      may_grow && now < measurements_.at(count + 1).time + kHigherCountLifetime;
  is_probing_ = false;
  if (is_higher_count_known && has_gain(count + 1)) {
    count_ = count + 1;
  } else if (count > 1 &&
             (now >= measurements_.at(count - 1).time + kLowerCountLifetime || !has_gain(count))) {
    count_ = count - 1;
  } else {
    count_ = count;
    is_probing_ = may_grow && !is_higher_count_known;
  }
}

bool CopyLimit::has_gain(size_t copy_count) const {
  const Measurement& higher = measurements_.at(copy_count);
  const double lower_rate = measurements_.at(copy_count - 1).bytes_per_second;
  return higher.bytes_per_second - lower_rate >=
         std::max(kMinRelativeGain * lower_rate, higher.last_dirty_bytes_per_second);
}

}  // namespace handoff::hypervisor
