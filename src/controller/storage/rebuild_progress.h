#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// Follows the replacement of the replicas on servers that are lost or decommissioned.
class RebuildProgress {
 public:
  // Call periodically. The rate is measured since the last server was added to those that are replaced.
  void take_sample(const Inventory& inventory);

  uint64_t get_total_bytes() const { return initial_bytes_; }
  uint64_t get_remaining_bytes() const { return remaining_bytes_; }
  // Returns nullopt until 1 MiB has moved.
  std::optional<Duration> estimate_remaining_time(Duration scan_interval) const;

 private:
  std::set<ServerId> server_ids_;
  TimePoint start_time_;
  TimePoint change_time_;
  uint64_t initial_bytes_ = 0;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace handoff::controller
