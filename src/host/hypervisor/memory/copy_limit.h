#pragma once

#include <array>
#include <cstddef>

#include "base/common/clock.h"

namespace handoff::hypervisor {

// The time over which a copy measures wire::CopyDemand.sent_bytes_per_second.
inline constexpr Duration kCopyRateWindow = 100ms;

// Finds the lowest number of concurrent memory copies that fills a link. One is too few if CPU time or the
// other host limits it. It compares the total rates of adjacent numbers, so it needs no configured rate, and
// follows compression.
class CopyLimit {
 public:
  static constexpr size_t kMaxCount = 8;

  // Of an unchanged set of copies.
  struct Sample {
    size_t copy_count = 0;
    double bytes_per_second = 0;
    // Cache warming and writeback, which use the same link.
    double other_bytes_per_second = 0;
    // Of the guest whose copy a lower limit would hold.
    double last_dirty_bytes_per_second = 0;
    // An upper bound of the link's rate, or 0. It saves the probe of a link that is full.
    double link_bytes_per_second = 0;
  };

  // Expects a sample in each kCopyRateWindow. Precondition: sample.copy_count is positive.
  void record_sample(const Sample& sample, TimePoint now);
  // Called when a copy ends, because the probe's baseline was that of this copy.
  void cancel_probe() { is_probing_ = false; }

  size_t get_count() const { return count_ + (is_probing_ ? 1 : 0); }
  // Whether get_count includes one copy whose gain is unknown.
  bool is_probing() const { return is_probing_; }

 private:
  struct Measurement {
    // A maximum that decays, so that a short stall starts no copy.
    double bytes_per_second = 0;
    double last_dirty_bytes_per_second = 0;
    TimePoint time = TimePoint::min();
  };

  // Whether copy_count copies send more than one copy less, after what the last guest dirties meanwhile.
  bool has_gain(size_t copy_count) const;

  // Indexed by the number of copies.
  std::array<Measurement, kMaxCount + 1> measurements_{};
  size_t count_ = 1;
  bool is_probing_ = false;
};

}  // namespace handoff::hypervisor
