#pragma once

#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// Returns a size above `size` that ends in a region: the one that `size` truncates, or else the next, which
// may add a log. Returns `size` at the end of the last region that a run may use.
uint64_t generate_larger_size(Scheduler& random, const VmOracle& vm, uint64_t size);
Task<Result<wire::Empty>> send_resize(Fleet& fleet, const VmOracle& vm, size_t disk_index, uint64_t size);
// Reports a violation if the controller shows a size below the oracle's, or above max_size.
Task<> check_disk_size(Fleet& fleet, VmOracle& vm, size_t disk_index, uint64_t max_size);

// An operator who keeps growing the disks of one VM. The guest uses the new range as soon as the command has
// succeeded.
class ResizeOperator {
 public:
  // Adds to `counts`.
  ResizeOperator(FaultContext& context, VmOracle& vm, std::map<std::string, uint64_t>& counts)
      : context_(context), vm_(vm), counts_(counts), max_sizes_(vm.used_sizes) {}

  Task<> run_commands(Duration max_interval);
  Task<> check_sizes();

 private:
  FaultContext& context_;
  VmOracle& vm_;
  std::map<std::string, uint64_t>& counts_;
  // For each disk: the largest size of the commands that were not rejected.
  std::vector<uint64_t> max_sizes_;
};

}  // namespace handoff::sim
