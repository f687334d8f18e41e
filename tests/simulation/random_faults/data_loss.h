#pragma once

#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// A fault outside the fault model, and the operator who recovers from it: two servers lose the writes that a
// third has missed. The oracle permits a loss only once the operator accepts it, and only in the logs that a
// dry run has named as lossy.
class DataLoss {
 public:
  // Adds to `counts`. The methods must be called in their order here.
  DataLoss(FaultContext& context, std::map<std::string, uint64_t>& counts)
      : context_(context), counts_(counts) {}

  // Precondition: every VM is stopped, and the replicas of every log are identical.
  Task<Result<>> start_vms();
  Task<> damage_two_servers();
  // Returns when every VM runs again.
  Task<Result<>> recover_logs();

 private:
  struct DiskRange {
    DiskOracle* disk = nullptr;
    ByteRange range;
  };

  Task<Result<>> wait_for_merges();
  Task<Result<>> add_log_ranges(VmOracle& vm);
  // Returns the number of logs without a quorum. An empty disk_name selects all logs.
  Task<Result<uint64_t>> accept_losses(std::string disk_name);
  void record_consent(const v1::StorageRecovery& plan);

  FaultContext& context_;
  Fleet& fleet_ = context_.fleet;
  Scheduler& random_ = context_.random;
  std::map<std::string, uint64_t>& counts_;
  // The key is the ID of a log that a guest writes.
  std::map<uint64_t, DiskRange> log_ranges_;
  // The first is destroyed, and the second destroyed or rolled back.
  std::vector<Node*> servers_ = fleet_.storage.get_nodes();
  bool has_rollback_ = random_.generate_bool(0.5);
};

}  // namespace handoff::sim
