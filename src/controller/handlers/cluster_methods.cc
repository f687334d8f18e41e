#include "controller/handlers/alert_metrics.h"
#include "controller/handlers/cluster_summary.h"
#include "controller/handlers/handler_support.h"

namespace handoff::controller {
namespace {

// After a failover or the return of a server, the status waits this long for a scan of the replicas.
constexpr Duration kScanTimeout = 2s;
// The scan of a larger pool takes longer than an operator should wait for a status.
constexpr size_t kMaxAwaitedScanLogCount = 20'000;

void add_members(v1::ClusterStatus& status, const char* role, const std::vector<StoreMember>& members) {
  for (const StoreMember& member : members) {
    v1::Node& node = *status.add_nodes();
    if (!node.ParseFromString(member.description.value_or(""))) {
      node.Clear();
    }
    node.set_name(member.name);
    node.set_role(role);
    node.set_state(member.is_up ? v1::NODE_STATE_UP : v1::NODE_STATE_DOWN);
    node.set_address(member.address);
    node.set_is_leader(member.is_leader);
    node.set_is_learner(member.is_learner);
    node.mutable_other_addresses()->Assign(member.other_addresses.begin(), member.other_addresses.end());
  }
}

Task<Result<v1::ClusterStatus>> get_cluster_status(LeadershipTerm& term, const wire::Empty& /*request*/) {
  CO_ASSIGN_OR_RETURN(const auto etcd_members, co_await term.store.list_members());
  CO_ASSIGN_OR_RETURN(const auto controllers, co_await term.election.list_controllers());
  v1::ClusterStatus status;
  add_members(status, "etcd", etcd_members);
  add_members(status, "controller", controllers);
  for (v1::Node& node : *status.mutable_nodes()) {
    if (node.role() == "controller" && node.is_leader()) {
      node.set_certificate_expiry_time_ns(term.context.options.get_certificate_expiry_time_ns());
    }
  }
  if (term.inventory.logs.size() <= kMaxAwaitedScanLogCount) {
    co_await term.scanner.wait_for_invalidated_listings(get_time() + kScanTimeout);
  }
  status.MergeFrom(summarize_cluster(term));
  add_vm_counts(term, status);
  add_rollout_warnings(term, status);
  co_return status;
}

// It precedes every call of a client. Its answer shows no record, so it waits for no commit.
Task<Result<>> check_leader(LeadershipTerm& term, ApiStream& stream) {
  wire::Empty request;
  CO_RETURN_IF_ERROR(co_await stream.read_message(request));
  v1::Leader leader;
  leader.set_command_id(term.commands.issue_id());
  const std::vector<std::string>& addresses = term.directory.get_api_addresses();
  leader.mutable_controller_addresses()->Assign(addresses.begin(), addresses.end());
  co_return co_await stream.write_message(leader);
}

}  // namespace

void add_cluster_methods(ApiRouter& router) {
  router.add_streaming_method("CheckLeader", check_leader);
  router.add_method("GetClusterStatus", get_cluster_status);
}

}  // namespace handoff::controller
