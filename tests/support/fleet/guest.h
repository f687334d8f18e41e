#pragma once

#include <deque>

#include "base/io/runtime.h"
#include "host/hypervisor/hypervisor.h"
#include "tests/support/fleet/guest_disk.h"
#include "tests/support/simulator/scheduler.h"

namespace handoff::sim {

// One copy of a VM, which issues random requests as its VmOracle's options specify.
class Guest {
 public:
  // The copy starts as an incoming one.
  Guest(Scheduler& scheduler, Runtime& runtime, std::string host_name, VmOracle& vm,
        const std::vector<hypervisor::DiskAttachment>& disks);
  ~Guest();
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;

  VmOracle& get_vm() const { return vm_; }
  const std::string& get_host_name() const { return host_name_; }
  bool is_running() const { return state_ == State::kRunning; }
  // Whether it runs and the supervisor has not stopped it. Its requests continue regardless, because the host
  // must refuse them by itself.
  bool is_executing() const { return is_running() && executor_.get_time() < run_deadline_; }
  // Whether the supervisor has ever stopped it while it ran.
  bool was_fenced() const { return was_fenced_ || (is_running() && !is_executing()); }
  void set_run_deadline(TimePoint deadline);
  uint64_t get_boot_epoch() const { return execution_.boot_epoch; }
  GuestDisk& get_disk(size_t disk_index) { return disks_.at(disk_index); }

  void boot(uint64_t epoch);
  // Shortens the intervals of the next requests, so that they race with the steps of a handoff.
  void start_burst();
  // Waits for the requests in flight. It does not return if the guest exits or resumes first.
  Task<ExecutionId> save_state();
  void load_state(ExecutionId saved);
  void resume();
  // Ends the guest's process.
  void exit(bool is_guest_shutdown = false);
  bool has_exited() const { return state_ == State::kExited; }
  Task<hypervisor::VmExit> wait_for_exit() const { return exit_.wait(); }

  // Runs `task` on the guest's shard. The future is set when it has completed.
  Future<bool> spawn(Task<> task);
  // Flushes every disk and reads all of its regions.
  Task<> scan_disks();

  // It has outlived a process of its host.
  bool was_adopted = false;

 private:
  enum class State { kIncoming, kRunning, kStopping, kSaved, kExited };

  Task<> issue_requests();
  Task<> issue_reads_while_stopped();
  Task<> repeat_cache_hit();
  Task<> issue_random_request();
  GuestDisk& select_disk() { return disks_[scheduler_.generate_below(disks_.size())]; }
  ByteRange select_range(const GuestDisk& disk);

  Scheduler& scheduler_;
  Executor& executor_ = Executor::get_current();
  std::string host_name_;
  VmOracle& vm_;
  State state_ = State::kIncoming;
  TimePoint run_deadline_ = TimePoint::min();
  bool was_fenced_ = false;
  ExecutionId execution_;
  std::deque<GuestDisk> disks_;
  size_t in_flight_count_ = 0;
  size_t remaining_burst_count_ = 0;
  // Where the previous request ended, relative to its region.
  uint64_t sequential_offset_ = 0;
  Condition burst_started_;
  Condition request_completed_;
  Future<hypervisor::VmExit> exit_;
  TaskScope tasks_;
};

}  // namespace handoff::sim
