#pragma once

#include "hypervisor/qemu/instance_directory.h"
#include "hypervisor/qemu/qmp_client.h"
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
  void add_condition(wire::GroupStatus& status) const;

  bool has_panicked() const { return has_panicked_; }
  void set_panicked(bool has_panicked) { has_panicked_ = has_panicked; }

 private:
  std::pair<wire::VmCondition, std::string> get_condition() const;

  QmpClient& monitor_;
  InstanceDirectory directory_;
  std::string run_state_;
  bool has_panicked_ = false;
  uint64_t fault_count_ = 0;
  std::string last_io_error_;
  bool has_new_io_error_ = false;
  // The consecutive updates that followed an I/O error. The driver resumes the guest after each error, so
  // the run state alternates.
  int io_error_update_count_ = 0;
};

}  // namespace handoff::qemu
