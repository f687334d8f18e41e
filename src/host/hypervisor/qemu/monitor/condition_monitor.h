#pragma once

#include "host/hypervisor/qemu/instance_directory.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/hypervisor/qemu/state.pb.h"
#include "protocol/host.pb.h"

namespace handoff::qemu {

// Derives a VM's wire::VmCondition from QEMU's events and from its run state.
class ConditionMonitor {
 public:
  ConditionMonitor(QmpClient& monitor, InstanceDirectory directory)
      : monitor_(monitor), directory_(std::move(directory)) {}

  void handle_event(const Json& event);
  // Queries and returns the run state. Call it about once a second.
  Task<Result<std::string>> update_run_state();
  // For a run state io-error that another query has returned.
  void record_io_error() { has_new_io_error_ = true; }
  // For an adoption: replays the panics and resets of the restart. It also queries whether the guest has
  // panicked, because an earlier release records no events.
  Task<Result<>> refresh_panic_state();
  void add_condition(wire::GroupStatus& status) const;

  void save_panic_state(GuestState& state) const;
  void load_panic_state(const GuestState& state);

 private:
  Task<> replay_panic_events();
  std::pair<wire::VmCondition, std::string> get_condition() const;

  QmpClient& monitor_;
  InstanceDirectory directory_;
  std::string run_state_;
  bool has_panicked_ = false;
  bool has_started_crash_kernel_ = false;
  uint64_t reset_count_ = 0;
  uint64_t fault_count_ = 0;
  std::string last_io_error_ = "a disk request keeps failing";
  bool has_new_io_error_ = false;
  // The consecutive updates that followed an I/O error. The driver resumes the guest after each error, so
  // the run state alternates.
  int io_error_update_count_ = 0;
};

}  // namespace handoff::qemu
