#pragma once

#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// Each seed has its own fleet, workloads and subset of the faults, because a fault that is always present can
// hide the bugs that need its absence.
struct RunConfig {
  bool has_fault(std::string_view name) const;

  FleetConfig fleet;
  LinkOptions link;
  std::vector<GuestOptions> vms;
  std::optional<GuestOptions> standalone_disk;
  // The workload of the VM of a CommandOperator.
  std::optional<GuestOptions> command_operator;
  // Each of `vms` has a SnapshotOperator.
  bool has_snapshots = false;
  // Each of `vms` has a ResizeOperator.
  bool has_resizes = false;
  // The workload of the VMs of a DiskOperator.
  std::optional<GuestOptions> disk_operator;
  // The run ends with a DataLoss.
  bool has_data_loss = false;
  std::vector<FaultKind> fault_kinds;
  size_t max_concurrent_fault_count = 1;
  Duration max_fault_interval{};
  // Between two migrations of one VM.
  Duration max_migration_interval{};
  Duration duration{};
  // It decides which changes of the controller share a transaction.
  Duration etcd_delay{};
  // See base/common/threshold.h.
  uint64_t threshold_seed = 0;
};

std::vector<FaultKind> list_fault_kinds();
RunConfig generate_run_config(uint64_t seed);

}  // namespace handoff::sim
