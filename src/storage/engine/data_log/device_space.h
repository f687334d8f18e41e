#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace handoff::engine {

// The space that the engines of one server share. Each sum is over all of them.
struct DeviceSpace {
  using Sum = std::atomic<int64_t>;

  Sum engine_count = 0;
  Sum used_bytes = 0;
  // The engines that have not yet found their garbage after a recovery, and count all of it as used.
  Sum unexamined_count = 0;
  // The garbage in the segments that garbage collection takes when space is low.
  Sum reclaimable_bytes = 0;
  // The files that engines have allocated, less what they need for the segments that they prepare in advance.
  Sum allocated_bytes = 0;
  // allocated_bytes and the file system's free space, as any engine last saw them.
  std::atomic<uint64_t> physical_capacity_bytes = 0;
  // Since the start of the process.
  Sum appended_bytes = 0;

  // The engines that have garbage to collect when space is low.
  Sum reclaiming_count = 0;
  // The running passes of garbage collection, the copies that they have made, and the part of their garbage
  // that appends may use in advance.
  Sum pass_count = 0;
  Sum duplicated_bytes = 0;
  Sum advance_bytes = 0;
  // While a pass runs, throttled appends must leave this much free, apart from advance_bytes.
  std::atomic<int64_t> required_free_bytes = 0;
};

// One engine's term of a sum.
class SumTerm {
 public:
  explicit SumTerm(DeviceSpace::Sum& sum, int64_t value = 0) : sum_(sum) { set_value(value); }
  ~SumTerm() { set_value(0); }
  SumTerm(const SumTerm&) = delete;
  SumTerm& operator=(const SumTerm&) = delete;

  void set_value(int64_t value) {
    if (value != value_) {
      sum_ += value - std::exchange(value_, value);
    }
  }
  int64_t get_value() const { return value_; }
  int64_t get_other_terms() const { return sum_ - value_; }

 private:
  DeviceSpace::Sum& sum_;
  int64_t value_ = 0;
};

}  // namespace handoff::engine
