#pragma once

#include <string>

#include "base/common/result.h"
#include "base/io/executor.h"

namespace handoff::controller {

// The results of the controller's probes of the address that a node reports. A report shows only that the
// node can open connections, not that it accepts them.
class AddressCheck {
 public:
  static constexpr Duration kProbeTimeout = 2s;

  // The address counts as unreachable until a probe succeeds.
  void require_probe(std::string cause);
  // Returns whether the caller must probe the address now, and then call end_probe.
  bool begin_probe();
  void end_probe(const Result<>& result);

  bool is_reachable() const { return failure_count_ < kMinFailureCount; }
  // Precondition: !is_reachable().
  const std::string& get_failure_cause() const { return failure_cause_; }

 private:
  // One failure may belong to an outage that has ended, or to a connection from before a restart.
  static constexpr int kMinFailureCount = 2;

  int failure_count_ = 0;
  std::string failure_cause_;
  // kNoDeadline while a probe is pending.
  TimePoint next_probe_time_ = TimePoint::min();
};

}  // namespace handoff::controller
