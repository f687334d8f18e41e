#pragma once

#include "tests/simulation/random_faults/command_oracle.h"
#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// An operator who keeps creating and deleting a disk, an image and a VM under the same names, starts and
// stops that VM, and cordons a host. An oracle judges each answer, and no other name may appear or vanish.
class CommandOperator {
 public:
  // Runs the simulation to create the VM. Without has_cordons, the cordons are left to other commands.
  CommandOperator(FaultContext& context, GuestOptions vm_options, bool has_cordons);

  // Starts one task for each name. They end after stop_commands().
  void start_commands(Duration max_interval);
  void stop_commands() { is_stopping_ = true; }
  // After the faults: waits for the last answers, and judges every name once more. Deletes the image.
  Task<Result<>> check_names();
  Result<> get_verdict() const;
  // By outcome.
  const std::map<std::string, uint64_t>& get_counts() const { return counts_; }

 private:
  enum class Subject { kDisk, kImage, kVm, kCordon };

  Task<> run_commands(Subject subject, Duration max_interval);
  NameCommand generate_command(Subject subject);
  Task<Result<>> send_command(Subject subject, NameCommand command);
  Task<Result<>> send_vm_command(NameCommand command);
  Task<Result<>> import_image(uint64_t version);
  // Fails with kNotFound for an unused name.
  Task<Result<NameState>> query_state(Subject subject);
  Task<Result<>> judge_query(Subject subject);
  Task<Result<>> judge_lists();
  void judge_names(std::string_view kind, std::set<std::string> names, const std::set<std::string>& required,
                   const std::set<std::string>& allowed);

  FaultContext& context_;
  Fleet& fleet_ = context_.fleet;
  VmOracle& vm_;
  std::map<Subject, CommandOracle> oracles_;
  std::set<std::string> other_disk_names_;
  uint64_t last_version_ = 1;
  bool is_stopping_ = false;
  std::map<std::string, uint64_t> counts_;
  Result<> list_verdict_;
  TaskScope tasks_;
};

}  // namespace handoff::sim
