// Faults of the links between nodes.

#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {
namespace {

struct NodePair {
  std::string describe(std::string_view fault_name) const {
    return fmt::format("{} from {} to {}", fault_name, source.get_name(), destination.get_name());
  }

  Node& source;
  Node& destination;
};

// Half of the ends are hosts, because their links carry the handoff.
NodePair select_link(FaultContext& context) {
  const auto select_end = [&]() -> Node& {
    return context.random.generate_bool(0.5) ? context.select_host()
                                             : context.select_node(context.fleet.get_all_nodes());
  };
  while (true) {
    if (const NodePair link{select_end(), select_end()}; &link.source != &link.destination) {
      return link;
    }
  }
}

Task<> block_one_direction(FaultContext& context) {
  const NodePair link = select_link(context);
  const auto exposure = context.exposure.expose_nodes({&link.source, &link.destination});
  context.topology.block_link(link.source, link.destination);
  co_await context.hold_fault(link.describe("blocked link"));
  // The held data is either lost or delivered late.
  if (context.random.generate_bool(0.5)) {
    context.topology.reset_connections(link.source, link.destination);
  }
  context.topology.unblock_link(link.source, link.destination);
}

Task<> isolate_node(FaultContext& context) {
  Node& node = select_link(context).source;
  const auto exposure = context.exposure.expose_nodes({&node});
  context.topology.isolate_node(node);
  co_await context.hold_fault("isolation of " + node.get_name());
  context.topology.reconnect_node(node);
}

Task<> separate_nodes(FaultContext& context, std::vector<Node*> nodes) {
  std::vector<Node*> other_nodes = context.fleet.get_all_nodes();
  std::string description = "partition of";
  for (Node* node : nodes) {
    std::erase(other_nodes, node);
    description += " " + node->get_name();
  }
  // The other hosts are affected only if they lose a controller.
  const bool has_controller =
      std::ranges::find_first_of(nodes, context.fleet.controllers.get_nodes()) != nodes.end();
  const auto exposure = context.exposure.expose_nodes(has_controller ? context.fleet.get_all_nodes() : nodes);
  context.topology.partition_nodes(nodes, other_nodes);
  co_await context.hold_fault(description);
  for (Node* node : nodes) {
    for (Node* other_node : other_nodes) {
      context.topology.unblock_link(*node, *other_node);
      context.topology.unblock_link(*other_node, *node);
    }
  }
}

Task<> separate_random_nodes(FaultContext& context) {
  std::vector<Node*> nodes = context.fleet.get_all_nodes();
  std::erase_if(nodes, [&](const Node*) { return context.random.generate_bool(0.5); });
  return separate_nodes(context, std::move(nodes));
}

Task<> separate_host_with_one_server(FaultContext& context) {
  return separate_nodes(context,
                        {&context.select_host(), &context.select_node(context.fleet.storage.get_nodes())});
}

Task<> degrade_link(FaultContext& context, LinkOptions options, std::string_view fault_name) {
  const NodePair link = select_link(context);
  // The other degradations delay packets, but lose none for good.
  const bool drops_packets = options.max_delivered_size != LinkOptions().max_delivered_size;
  const auto exposure = context.exposure.expose_nodes(
      drops_packets ? std::vector{&link.source, &link.destination} : std::vector<Node*>());
  context.topology.set_link_options(link.source, link.destination, options);
  const ScopeExit restore(
      [&] { context.topology.set_link_options(link.source, link.destination, std::nullopt); });
  co_await context.hold_fault(link.describe(fault_name));
}

Task<> delay_segments(FaultContext& context) {
  return degrade_link(context, {.jitter = context.generate_fault_duration() / 4}, "delay");
}

Task<> lose_segments(FaultContext& context) {
  return degrade_link(context, {.loss_probability = 0.1}, "loss");
}

Task<> drop_large_packets(FaultContext& context) {
  return degrade_link(context, {.max_delivered_size = 1400}, "loss of large packets");
}

Task<> reset_connections(FaultContext& context) {
  return degrade_link(context, {.reset_probability = 0.1}, "resets");
}

// Delivers the requests of `client` to one node a second time.
Task<> replay_connections(FaultContext& context, Node& client) {
  const NodePair link{client, select_link(context).destination};
  if (&link.source != &link.destination) {
    context.topology.record_connections(link.source, link.destination);
    context.topology.reset_connections(link.source, link.destination);
    co_await context.hold_fault(link.describe("recording"));
    // A repeated command can end a guest.
    const bool is_controller = std::ranges::count(context.fleet.controllers.get_nodes(), &client) > 0;
    const auto exposure =
        context.exposure.expose_nodes(is_controller ? std::vector{&link.destination} : std::vector<Node*>());
    context.topology.replay_connections(link.source, link.destination);
  }
}

Task<> replay_host_requests(FaultContext& context) {
  return replay_connections(context, context.select_host());
}

Task<> replay_controller_commands(FaultContext& context) {
  return replay_connections(context, context.select_node(context.fleet.controllers.get_nodes()));
}

}  // namespace

std::vector<FaultKind> list_network_faults() {
  return {
      {.name = "one_way_partition", .inject = block_one_direction, .may_restart_vms = true},
      {.name = "isolation", .inject = isolate_node, .may_restart_vms = true},
      {.name = "partition", .inject = separate_random_nodes, .may_restart_vms = true},
      {.name = "minority_partition", .inject = separate_host_with_one_server, .may_restart_vms = true},
      {.name = "delay", .inject = delay_segments},
      {.name = "loss", .inject = lose_segments},
      {.name = "mtu_black_hole", .inject = drop_large_packets, .may_restart_vms = true},
      {.name = "connection_reset", .inject = reset_connections},
      {.name = "request_duplication", .inject = replay_host_requests},
      {.name = "command_duplication", .inject = replay_controller_commands, .may_restart_vms = true},
  };
}

}  // namespace handoff::sim
