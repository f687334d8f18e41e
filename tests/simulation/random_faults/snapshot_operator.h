#pragma once

#include <list>

#include "tests/simulation/random_faults/checked_snapshot.h"
#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// An operator who keeps taking, checking and deleting snapshots of one VM, and flattens its disks. The
// deletions make the controller merge layers below the running guest.
class SnapshotOperator {
 public:
  // Adds to `counts`.
  SnapshotOperator(FaultContext& context, VmOracle& vm, std::map<std::string, uint64_t>& counts)
      : context_(context), vm_(vm), counts_(counts) {}

  Task<> run_commands(Duration max_interval);
  // After the faults and after the end of run_commands: checks every snapshot once more.
  Task<Result<>> check_snapshots();

 private:
  Task<> take_snapshot();
  Task<> delete_snapshot();
  Task<Result<>> check_snapshot(CheckedSnapshot& snapshot);

  FaultContext& context_;
  VmOracle& vm_;
  std::map<std::string, uint64_t>& counts_;
  uint64_t created_count_ = 0;
  // Those whose deletion has not been requested.
  std::list<CheckedSnapshot> snapshots_;
};

}  // namespace handoff::sim
