#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace handoff {

// Follows a counter of another process, which starts at 0 again when that process restarts.
class ReportedCounter {
 public:
  // Returns the increase since the previous call, and 0 at the first. `incarnation` identifies the process.
  // Without one, it is 0, and only a decrease shows a restart.
  uint64_t record_value(uint64_t value, uint64_t incarnation) {
    if (!incarnation_) {
      value_ = value;
    } else if (incarnation != incarnation_ || (incarnation == 0 && value < value_)) {
      value_ = 0;
    }
    incarnation_ = incarnation;
    // A lower value of the same process is from an older report.
    const uint64_t increase = value - std::min(value, value_);
    value_ += increase;
    return increase;
  }

 private:
  std::optional<uint64_t> incarnation_;
  uint64_t value_ = 0;
};

}  // namespace handoff
