#pragma once

#include <list>

#include "tests/simulation/random_faults/checked_snapshot.h"
#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// An operator with two VMs, who keeps reverting their disks, replacing them by clones of either VM's
// snapshots, and resizing and flattening them. It repeats a command whose outcome is unknown until that
// succeeds, so the oracle always knows which contents and size a disk must have.
class DiskOperator {
 public:
  // Runs the simulation to create the VMs. Adds to `counts`.
  DiskOperator(FaultContext& context, GuestOptions vm_options, std::map<std::string, uint64_t>& counts);

  // Must be called on the operator's node.
  void start_commands(Duration max_interval) { tasks_.spawn(run_commands(max_interval)); }
  // The operation in progress continues.
  void stop_commands() { is_stopping_ = true; }
  // After the faults: waits for that operation, and checks every size and snapshot once more.
  Task<Result<>> check_disks();

 private:
  using Command = std::function<Task<Result<wire::Empty>>()>;

  struct Disk {
    std::string get_name() const { return Fleet::get_disk_name(vm, index); }

    VmOracle& vm;
    size_t index = 0;
    // The snapshots to which it can be reverted.
    std::vector<const CheckedSnapshot*> snapshots{};
    // The one of them from which it was cloned.
    const CheckedSnapshot* origin = nullptr;
  };

  Task<> run_commands(Duration max_interval);
  Task<> take_snapshot(VmOracle& vm);
  Task<> delete_snapshot(const CheckedSnapshot& snapshot);
  Task<> resize_disk(Disk& disk);
  Task<> flatten_disk(Disk& disk);
  Task<> revert_disk(Disk& disk);
  Task<> replace_by_clone(Disk& disk);
  Task<> start_vm(VmOracle& vm);
  Task<Result<>> check_contents(CheckedSnapshot& snapshot);

  // Returns false if the first attempt is rejected. Otherwise it repeats `command` until that succeeds.
  Task<bool> try_command(Command command);
  // Repeats `command` until it succeeds or fails with kNotFound.
  Task<> run_deletion(Command command);
  Task<> wait_for_retry(Error error);

  FaultContext& context_;
  Fleet& fleet_ = context_.fleet;
  std::map<std::string, uint64_t>& counts_;
  std::vector<Disk> disks_;
  // Each has been exported, except while take_snapshot runs.
  std::list<CheckedSnapshot> snapshots_;
  uint64_t created_snapshot_count_ = 0;
  bool is_stopping_ = false;
  std::string last_error_;
  TaskScope tasks_;
};

}  // namespace handoff::sim
