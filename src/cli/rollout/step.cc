#include "cli/rollout/step.h"

#include "cli/client/wall_time.h"
#include "protocol/bridges.h"
#include "protocol/enum_names.h"

namespace handoff::rollout {

Result<v1::ClusterStatus> fetch_status_for_step(const client::ApiClient& client) {
  Result<v1::ClusterStatus> status = client.call(client::kGetClusterStatus);
  if (!status) {
    status.error().code = ErrorCode::kUnavailable;
  }
  return status;
}

Result<const v1::ClusterStatus*> RolloutStep::fetch_cluster_status() {
  if (!cluster_status) {
    ASSIGN_OR_RETURN(cluster_status, fetch_status_for_step(client));
  }
  return &*cluster_status;
}

Result<const VmSummary*> RolloutStep::fetch_vm_summary() {
  constexpr int kVmCountPerSecond = 1000;
  if (!observations.vm_summary) {
    ASSIGN_OR_RETURN(const v1::VmList list, client.list_all(client::kListVms));
    VmSummary& summary = observations.vm_summary.emplace();
    summary.remaining_lifetime = list.vms_size() / kVmCountPerSecond * 1s;
    for (const v1::Vm& vm : list.vms()) {
      summary.has_running_vm |= is_running(vm) && !vm.spec().has_external_management();
      for (const wire::BridgeRequirement& requirement : wire::list_bridge_requirements(vm.spec().qemu())) {
        VmSummary::BridgeUse& use = summary.bridge_uses[requirement.SerializeAsString()];
        use.requirement = requirement;
        use.vm_names.insert(vm.name());
      }
    }
  }
  return &*observations.vm_summary;
}

Result<const v1::VmList*> RolloutStep::fetch_host_vms(const std::string& host_name) {
  if (!host_vms.contains(host_name)) {
    v1::ListRequest request;
    request.set_host(host_name);
    ASSIGN_OR_RETURN(v1::VmList list, client.list_all(client::kListVms, request));
    host_vms[host_name] = std::move(list);
  }
  return &host_vms.at(host_name);
}

Result<const v1::StorageServerList*> RolloutStep::fetch_storage_servers() {
  if (!storage_servers) {
    ASSIGN_OR_RETURN(storage_servers, client.list_all(client::kListStorageServers));
  }
  return &*storage_servers;
}

Result<v1::Host> RolloutStep::fetch_host(const v1::RolloutHost& host) {
  if (is_daemon(host)) {
    return reported_hosts[host.name()];
  }
  ASSIGN_OR_RETURN(v1::Host status, client.call(client::kGetHost, client::make_name_request(host.name())));
  RETURN_IF_ERROR(client::check_host_was_asked(status));
  return status;
}

void end_attempt(v1::RolloutHost& host, v1::RolloutHostState state, const std::string& reason) {
  host.set_state(state);
  host.set_reason(reason);
  host.set_end_time_ns(client::get_wall_time_ns());
}

void fail_host(v1::RolloutHost& host, const std::string& reason) {
  end_attempt(host, v1::ROLLOUT_HOST_STATE_FAILED, reason);
}

void fail_retry(v1::RolloutHost& host, const std::string& reason) {
  fail_host(host, "the retry did not run the command: " + reason);
}

void abandon_attempt(v1::RolloutHost& host, v1::RolloutHostState state, const std::string& reason) {
  if (host.is_retry()) {
    return fail_retry(host, reason);
  }
  end_attempt(host, state, reason);
}

std::string format_node(const v1::Node& node) { return node.role() + "/" + node.name(); }

std::map<std::string, v1::Host> list_daemons(const v1::ClusterStatus& status) {
  std::map<std::string, v1::Host> daemons;
  for (const v1::Node& node : status.nodes()) {
    if (node.role() != kHostRole) {
      v1::Host& daemon = daemons[format_node(node)];
      daemon.set_name(node.name());
      daemon.set_address(node.address());
      daemon.set_state(node.state());
      daemon.set_reason(node.reason());
      daemon.set_zone(node.zone());
      daemon.set_incarnation(node.incarnation());
      daemon.set_boot_id(node.boot_id());
      *daemon.mutable_machine_addresses() = node.machine_addresses();
      daemon.set_is_fresh(node.state() == v1::NODE_STATE_UP);
    }
  }
  return daemons;
}

std::string get_program_name(const v1::RolloutHost& host) {
  return get_role(host) == "etcd" ? "etcd" : fmt::format("handoff-{}", get_role(host));
}

std::string describe_unhealthy_host(const v1::RolloutHost& host, const v1::Host& status) {
  if (status.state() == v1::NODE_STATE_UP) {
    return "";
  }
  return fmt::format("{} is {}{}{}", get_program_name(host), wire::get_enum_name(status.state()),
                     status.reason().empty() ? "" : ": ", status.reason());
}

bool is_running(const v1::Vm& vm) {
  return vm.state() == v1::VM_STATE_RUNNING || vm.state() == v1::VM_STATE_MIGRATING;
}

}  // namespace handoff::rollout
