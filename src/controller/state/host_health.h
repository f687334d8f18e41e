#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/state/address_check.h"

namespace handoff::controller {

// The observations that make a reporting host unfit for VMs.
class HostHealth {
 public:
  enum class Cause { kNone, kAddress, kStorage, kVmFailures };

  struct Diagnosis {
    Cause cause = Cause::kNone;
    std::string reason;
  };

  // Called for each report, with the servers that deny the host a quorum although they reach the controller.
  void record_unreachable_servers(std::vector<std::string> server_names);
  // Precondition: the VM ran on another host before the failure, or started on one after it.
  void record_vm_failure(const std::string& vm_name, const std::string& cause);
  void clear_vm_failures() { vm_failure_times_.clear(); }
  AddressCheck& get_address_check() { return address_check_; }
  // Forgets expired failures.
  Diagnosis diagnose_host();

 private:
  AddressCheck address_check_;
  std::vector<std::string> unreachable_server_names_;
  std::optional<TimePoint> storage_failure_time_;
  // The key is the VM's name.
  std::map<std::string, TimePoint> vm_failure_times_;
  std::string last_vm_failure_;
};

}  // namespace handoff::controller
