#include "controller/state/host_health.h"

#include <fmt/ranges.h>

#include "base/common/units.h"
#include "controller/state/report_history.h"

namespace handoff::controller {
namespace {

// A server that has failed stops counting against hosts before this has passed, and a host notices one that
// has returned.
constexpr Duration kStorageFailureDelay = ReportHistory::kMaxReportGap + wire::kReportInterval;
constexpr size_t kMinFailedVmCount = 3;
constexpr Duration kVmFailureWindow = 5min;

}  // namespace

void HostHealth::record_unreachable_servers(std::vector<std::string> server_names) {
  unreachable_server_names_ = std::move(server_names);
  if (unreachable_server_names_.empty()) {
    storage_failure_time_.reset();
  } else if (!storage_failure_time_) {
    storage_failure_time_ = get_time();
  }
}

void HostHealth::record_vm_failure(const std::string& vm_name, const std::string& cause) {
  vm_failure_times_[vm_name] = get_time();
  last_vm_failure_ = fmt::format("vm {}: {}", vm_name, cause);
}

HostHealth::Diagnosis HostHealth::diagnose_host() {
  std::erase_if(vm_failure_times_,
                [](const auto& entry) { return entry.second + kVmFailureWindow <= get_time(); });
  if (!address_check_.is_reachable()) {
    return {Cause::kAddress, address_check_.get_failure_cause()};
  }
  if (storage_failure_time_ && *storage_failure_time_ + kStorageFailureDelay <= get_time()) {
    return {Cause::kStorage, fmt::format("it cannot reach storage servers that are up: {}",
                                         fmt::join(unreachable_server_names_, ", "))};
  }
  if (vm_failure_times_.size() >= kMinFailedVmCount) {
    return {Cause::kVmFailures,
            fmt::format("{} VMs crashed or failed to start on it within {}; the last was {}",
                        vm_failure_times_.size(), format_duration(kVmFailureWindow), last_vm_failure_)};
  }
  return {};
}

}  // namespace handoff::controller
