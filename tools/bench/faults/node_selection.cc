#include "tools/bench/faults/node_selection.h"

namespace handoff::bench {
namespace {

using cluster::NodeRole;
using Candidates = std::vector<std::string>;

Result<Candidates> find_leader(const RunContext& context, NodeRole role) {
  Candidates leaders;
  RETURN_IF_ERROR(context.wait_until([&]() -> Result<> {
    ASSIGN_OR_RETURN(const v1::ClusterStatus status, context.client.call(client::kGetClusterStatus));
    for (const v1::Node& node : status.nodes()) {
      if (node.is_leader() && node.role() == get_role_name(role)) {
        leaders.push_back(node.name());
      }
    }
    return leaders.empty()
               ? make_error(ErrorCode::kUnavailable, "no {} node is the leader", get_role_name(role))
               : Result<>();
  }));
  return leaders;
}

Result<Candidates> list_ownership_servers(const RunContext& context, const std::string& vm_name) {
  ASSIGN_OR_RETURN(const v1::Vm vm, context.call_api(client::kGetVm, client::make_name_request(vm_name)));
  ASSIGN_OR_RETURN(const v1::Disk disk,
                   context.call_api(client::kGetDisk, client::make_name_request(vm.disks(0))));
  Candidates names;
  for (const wire::StorageServer& server : disk.layout().ownership_log().membership().members()) {
    names.push_back(server.name());
  }
  return names;
}

Result<Candidates> list_nodes_in_leader_zone(const RunContext& context, NodeRole role) {
  ASSIGN_OR_RETURN(const Candidates leaders, find_leader(context, NodeRole::kController));
  const auto zones = context.scenario.fleet.list_node_zones();
  Candidates names = context.scenario.fleet.list_node_names(role);
  std::erase_if(names, [&](const std::string& name) { return zones.at(name) != zones.at(leaders.front()); });
  return names;
}

Result<Candidates> list_candidates(const RunContext& context, const NodeSelector& selector,
                                   const v1::Migration& migration) {
  switch (selector.kind) {
    case NodeSelector::Kind::kNamed:
      return Candidates{selector.name};
    case NodeSelector::Kind::kSource:
      return Candidates{migration.source_host()};
    case NodeSelector::Kind::kDestination:
      return Candidates{migration.destination_host()};
    case NodeSelector::Kind::kLeaderZone:
      return list_nodes_in_leader_zone(context, selector.role);
    case NodeSelector::Kind::kOneOfRole:
      if (selector.role == NodeRole::kController || selector.role == NodeRole::kEtcd) {
        return find_leader(context, selector.role);
      }
      if (selector.role == NodeRole::kStorage && !migration.vm().empty()) {
        return list_ownership_servers(context, migration.vm());
      }
      [[fallthrough]];
    case NodeSelector::Kind::kAllOfRole:
      return context.scenario.fleet.list_node_names(selector.role);
  }
}

}  // namespace

Result<NodeNames> select_nodes(const RunContext& context, const std::vector<NodeSelector>& selectors,
                               const v1::Migration& migration, std::mt19937_64& random) {
  NodeNames names;
  for (const NodeSelector& selector : selectors) {
    ASSIGN_OR_RETURN(const Candidates candidates, list_candidates(context, selector, migration));
    const ptrdiff_t count = selector.kind == NodeSelector::Kind::kOneOfRole ? 1 : std::ssize(candidates);
    std::ranges::sample(candidates, std::inserter(names, names.end()), count, random);
  }
  return names;
}

NodeNames list_etcd_members_without_quorum(const Fleet& fleet, const NodeNames& targets,
                                           const NodeNames& peers) {
  const std::vector<std::string> members = fleet.list_node_names(NodeRole::kEtcd);
  NodeNames names;
  for (const std::string& member : members) {
    const size_t reachable_count = std::ranges::count_if(members, [&](const std::string& other) {
      return !(targets.contains(member) && peers.contains(other)) &&
             !(peers.contains(member) && targets.contains(other));
    });
    if (2 * reachable_count <= members.size()) {
      names.insert(member);
    }
  }
  return names;
}

}  // namespace handoff::bench
