#pragma once

#include "tests/simulation/random_faults/run_config.h"

namespace handoff::sim {

struct RunReport {
  // kCorruption is a violation of P1 to P4, and any other error is a lack of progress.
  Result<> verdict;
  uint64_t trace_hash = 0;
  // "migrations.<outcome>", "faults.<kind>", "disks.<completed operation>", "guests.boots", "guests.requests"
  // and "logs.recovered".
  std::map<std::string, uint64_t> counts;
};

// Migrates every VM repeatedly under random faults for config.duration, then calls check_recovery.
RunReport run_random_faults(const RunConfig& config);

}  // namespace handoff::sim
