#pragma once

#include <sys/types.h>

#include <optional>

#include "base/io/executor.h"

namespace handoff::qemu {

// Gives a process about 9 times its share of contended CPUs, from start() until stop(), destruction or a
// timeout. Without CAP_SYS_NICE or an RLIMIT_NICE of 30 it has no effect.
class PriorityBoost {
 public:
  PriorityBoost() = default;
  ~PriorityBoost() { stop(); }
  PriorityBoost(const PriorityBoost&) = delete;
  PriorityBoost& operator=(const PriorityBoost&) = delete;

  void start(pid_t pid, Duration timeout);
  void stop();

 private:
  void restore_priority();

  pid_t pid_ = 0;
  std::optional<int> original_nice_value_;
  TaskScope timer_;
};

}  // namespace handoff::qemu
