#include "tools/bench/run/final_checks.h"

#include <fmt/format.h>

#include <fstream>

#include "protocol/enum_names.h"
#include "tools/bench/run/guest_status.h"

namespace handoff::bench {
namespace {

// Lets a VM that is checked after the common deadline answer one request.
constexpr Duration kMinVmTimeout = 5s;

// `previous` has the status at the previous call for this VM.
Result<> check_vm_progress(RunContext& context, const std::string& name,
                           std::optional<GuestStatus>& previous) {
  ASSIGN_OR_RETURN(const v1::Vm vm, context.client.call(client::kGetVm, client::make_name_request(name)));
  if (vm.state() != v1::VM_STATE_RUNNING) {
    return make_error(ErrorCode::kUnavailable, "state={} host={} reason={}", wire::get_enum_name(vm.state()),
                      vm.host(), vm.reason());
  }
  ASSIGN_OR_RETURN(const GuestStatus status, read_guest_status(context, name));
  const bool has_new_answer =
      previous && status.get_answered_request_count() > previous->get_answered_request_count();
  previous = status;
  if (!status.is_running || (status.in_flight_request_count > 0 && !has_new_answer)) {
    return make_error(ErrorCode::kUnavailable, "the guest makes no progress: {}", status.line);
  }
  const auto record = context.record.lock();
  record->set_vm_restart_count(record->vm_restart_count() + vm.restart_count());
  if (vm.restart_count() > 0) {
    record->add_restarted_vms(name);
  }
  return {};
}

// Only for a cordoned host does the controller report whether the host itself lists no disk.
Result<> find_duplicate_vms(RunContext& context, const std::string& host_name) {
  const v1::NameRequest request = client::make_name_request(host_name);
  RETURN_IF_ERROR(context.call_api(client::kCordonHost, request));
  v1::Host host;
  Result<> result = context.wait_until([&]() -> Result<> {
    ASSIGN_OR_RETURN(host, context.client.call(client::kGetHost, request));
    return host.is_safe_to_reboot() ? Result<>()
                                    : make_error(ErrorCode::kUnavailable, "{} does not answer", host_name);
  });
  if (!result && (result.error().code != ErrorCode::kTimeout || !host.is_fresh())) {
    return result;
  }
  if (!result) {
    context.record.lock()->add_hosts_with_duplicate_vms(host_name);
  }
  return add_error_context(context.call_api(client::kUncordonHost, request), "uncordon " + host_name);
}

// On a shared cluster, other users' logs are being written and cannot be compared.
std::vector<v1::VerifyStorageRequest> make_verification_requests(const RunContext& context) {
  if (context.testbed.is_exclusive()) {
    return {v1::VerifyStorageRequest()};
  }
  std::vector<v1::VerifyStorageRequest> requests;
  for (const PlannedImage& image : context.plan.images) {
    requests.emplace_back().set_image(image.name);
  }
  for (const PlannedVm& vm : context.plan.vms) {
    for (const std::string& disk_name : vm.disk_names) {
      requests.emplace_back().set_disk(disk_name);
    }
  }
  return requests;
}

Result<> verify_logs(RunContext& context, const v1::VerifyStorageRequest& request) {
  ASSIGN_OR_RETURN(const v1::StorageVerification result,
                   context.client.call(client::kVerifyStorage, request));
  // The run's own cluster has restarted all of its servers.
  const uint64_t partly_compared_count =
      context.testbed.is_exclusive() ? 0 : result.partly_compared_log_count();
  const uint64_t uncompared_count = result.unverified_log_count() - partly_compared_count;
  if (uncompared_count > 0 && result.mismatched_log_count() == 0) {
    return make_error(ErrorCode::kUnavailable, "{} logs cannot be compared: {}", uncompared_count,
                      fmt::join(result.problems(), "; "));
  }
  const auto record = context.record.lock();
  v1::StorageVerification& total = *record->mutable_replicas();
  total.set_log_count(total.log_count() + result.log_count() - uncompared_count);
  total.set_partly_compared_log_count(total.partly_compared_log_count() + partly_compared_count);
  total.set_mismatched_log_count(total.mismatched_log_count() + result.mismatched_log_count());
  if (result.mismatched_log_count() > 0) {
    total.mutable_problems()->MergeFrom(result.problems());
  }
  return {};
}

bool is_daemon_crash(const Fault& fault) { return fault.kind == FaultKind::kDaemonCrash; }

// Returns the log fields of the first restart of a host's daemon that no fault has caused. The API has only
// the latest cause, which an injected crash would replace.
std::optional<std::string> find_unexpected_crash(const Scenario& scenario, const cluster::Node& node) {
  constexpr std::string_view kRestartMessage = "restarting the daemon: ";
  if (node.role != cluster::NodeRole::kHost) {
    return std::nullopt;
  }
  const bool expects_sigkill = std::ranges::any_of(scenario.faults, is_daemon_crash);
  std::ifstream log(node.log_path);
  for (std::string line; std::getline(log, line);) {
    const size_t offset = line.find(kRestartMessage);
    // A fault can stall an event loop, which the launcher treats as a hang.
    const bool is_expected = (expects_sigkill && line.find("(SIGKILL)") != std::string::npos) ||
                             (!scenario.faults.empty() && line.find("did not respond") != std::string::npos);
    if (offset != std::string::npos && !is_expected) {
      return line.substr(offset + kRestartMessage.size());
    }
  }
  return std::nullopt;
}

}  // namespace

Result<> restart_crashed_nodes(RunContext& context) {
  if (!context.testbed.is_exclusive()) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::vector<cluster::Node> nodes, context.testbed.get_local_cluster()->list_nodes());
  for (const cluster::Node& node : nodes) {
    if (!node.pid) {
      context.record.lock()->add_errors(fmt::format("{} exited by itself; --dir keeps its log", node.name));
      RETURN_IF_ERROR(context.testbed.start_nodes({node.name}));
    } else if (const std::optional<std::string> cause = find_unexpected_crash(context.scenario, node)) {
      context.record.lock()->add_errors(fmt::format("{} crashed by itself: {}", node.name, *cause));
    }
  }
  return {};
}

Result<> find_unresponsive_vms(RunContext& context) {
  const TimePoint deadline = TimePoint::clock::now() + context.scenario.step_timeout;
  RETURN_IF_ERROR(run_concurrently(context.plan.vms.size(), kApiThreadCount, [&](size_t index) {
    const std::string& name = context.plan.vms[index].name;
    std::optional<GuestStatus> previous;
    const Duration timeout = std::max(deadline - TimePoint::clock::now(), kMinVmTimeout);
    Result<> result =
        context.cancellation.wait_until(timeout, [&] { return check_vm_progress(context, name, previous); });
    if (!result && result.error().code == ErrorCode::kTimeout) {
      (*context.record.lock()->mutable_unresponsive_vms())[name] = result.error().message;
      return Result<>();
    }
    return result;
  }));
  if (const auto record = context.record.lock();
      record->vm_restart_count() > 0 && std::ranges::all_of(context.scenario.faults, is_daemon_crash) &&
      context.scenario.external_fault_duration == 0s) {
    record->add_errors(fmt::format(
        "VMs were restarted although the scenario has no fault that ends a guest: restart_count={}",
        record->vm_restart_count()));
  }
  return {};
}

Result<> stop_vms(RunContext& context) {
  context.report_progress("stopping {} VMs", context.plan.vms.size());
  RETURN_IF_ERROR(run_concurrently(context.plan.vms.size(), kApiThreadCount, [&](size_t index) {
    const std::string& name = context.plan.vms[index].name;
    v1::StopVmRequest request;
    request.set_name(name);
    return add_error_context(context.call_api(client::kStopVm, request), "stop vm " + name);
  }));
  if (context.testbed.is_exclusive()) {
    RETURN_IF_ERROR(run_concurrently(context.host_names.size(), kApiThreadCount, [&](size_t index) {
      return find_duplicate_vms(context, context.host_names[index]);
    }));
  }
  context.record.lock()->set_are_vms_stopped(true);
  return {};
}

Result<> verify_replicas(RunContext& context) {
  context.report_progress("comparing the replicas");
  const std::vector<v1::VerifyStorageRequest> requests = make_verification_requests(context);
  return run_concurrently(requests.size(), kApiThreadCount, [&](size_t index) {
    return context.wait_until([&] { return verify_logs(context, requests[index]); });
  });
}

Result<> check_replica_health(const RunContext& context) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus status, context.client.call(client::kGetClusterStatus));
  const v1::ReplicaHealth& health = status.replica_health();
  if (health.degraded_log_count() + health.unavailable_log_count() + health.repairing_log_count() > 0) {
    return make_error(ErrorCode::kUnavailable, "replicas are not healthy: {}", health.ShortDebugString());
  }
  return {};
}

}  // namespace handoff::bench
