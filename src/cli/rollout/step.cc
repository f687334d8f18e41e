#include "cli/rollout/step.h"

#include "cli/client/wall_time.h"
#include "protocol/enum_names.h"

namespace handoff::rollout {

Result<const v1::ClusterStatus*> RolloutStep::fetch_cluster_status() {
  if (!cluster_status) {
    Result<v1::ClusterStatus> status = client.call(client::kGetClusterStatus);
    if (!status) {
      // A failure of etcd must delay the step, and not fail a host.
      return make_error(ErrorCode::kUnavailable, "{}", status.error().message);
    }
    cluster_status = std::move(*status);
  }
  return &*cluster_status;
}

Result<const v1::VmList*> RolloutStep::fetch_vms() {
  if (!vms) {
    ASSIGN_OR_RETURN(vms, client.list_all(client::kListVms));
  }
  return &*vms;
}

Result<const v1::StorageServerList*> RolloutStep::fetch_storage_servers() {
  if (!storage_servers) {
    ASSIGN_OR_RETURN(storage_servers, client.list_all(client::kListStorageServers));
  }
  return &*storage_servers;
}

Result<v1::Host> RolloutStep::fetch_host(const v1::RolloutHost& host) const {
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

std::string describe_unhealthy_host(const v1::Host& host) {
  if (host.state() == v1::NODE_STATE_UP) {
    return "";
  }
  return fmt::format("handoff-host is {}{}{}", wire::get_enum_name(host.state()),
                     host.reason().empty() ? "" : ": ", host.reason());
}

}  // namespace handoff::rollout
