#include "tests/simulation/random_faults/outage_faults.h"

namespace handoff::sim {
namespace {

// The nodes return one by one, within half of the takeover grace period.
Task<> isolate_all_nodes(FaultContext& context) {
  const auto outage = context.exposure.record_network_outage();
  std::vector<Node*> nodes = context.fleet.get_all_nodes();
  for (Node* node : nodes) {
    context.topology.isolate_node(*node);
  }
  co_await context.hold_fault("network outage");
  const Duration max_interval = Duration(5s) / nodes.size();
  while (!nodes.empty()) {
    Node& node = context.select_node(nodes);
    context.topology.reconnect_node(node);
    std::erase(nodes, &node);
    co_await sleep_for(context.random.generate_duration(max_interval));
  }
}

Task<> separate_host_from_storage(FaultContext& context) {
  Node& host = context.select_host();
  const std::vector<Node*> servers = context.fleet.storage.get_nodes();
  context.topology.partition_nodes({&host}, servers);
  co_await context.hold_fault("partition of " + host.get_name() + " from storage");
  for (Node* server : servers) {
    context.topology.unblock_link(host, *server);
    context.topology.unblock_link(*server, host);
  }
}

}  // namespace

std::vector<FaultKind> list_outage_faults() {
  return {
      {.name = "network_outage", .inject = isolate_all_nodes, .is_exclusive = true},
      {.name = "host_without_storage", .inject = separate_host_from_storage},
  };
}

}  // namespace handoff::sim
