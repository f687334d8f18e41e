// An operator's mistakes with the names and data directories of storage servers.

#include "tests/simulation/random_faults/fault_context.h"
#include "tests/support/cluster/stray_server.h"

namespace handoff::sim {
namespace {

// If the original is down for long enough, the second daemon takes its place, and its end is then the loss of
// one server's data.
Task<> run_second_daemon(FaultContext& context, bool is_copy) {
  Fleet& fleet = context.fleet;
  Damage& damage = *co_await add_damage(context);
  const size_t index = fleet.storage.get_server_index(damage.server);
  Node& node = fleet.storage.get_node(index);
  damage.has_second_daemon = true;
  {
    const StrayServer stray(fleet.simulation, node, fleet.storage.get_options(index),
                            is_copy ? node.get_disk().take_snapshot() : nullptr);
    co_await sleep_for(context.random.generate_duration(2s));
    co_await context.hold_fault(fmt::format("{} of {}", is_copy ? "copy" : "duplicate", node.get_name()));
  }
  damage.has_second_daemon = false;
  damage.is_visible = true;
}

Task<> duplicate_name(FaultContext& context) { return run_second_daemon(context, false); }
Task<> clone_under_same_name(FaultContext& context) { return run_second_daemon(context, true); }

Task<> clone_under_other_name(FaultContext& context) {
  SimulatedStorage& storage = context.fleet.storage;
  const size_t source_index = context.random.generate_below(storage.get_server_count());
  const size_t name_index = (source_index + 1) % storage.get_server_count();
  const StrayServer stray(context.fleet.simulation, storage.get_node(name_index),
                          storage.get_options(name_index),
                          storage.get_node(source_index).get_disk().take_snapshot());
  co_await sleep_for(context.random.generate_duration(2s));
  co_await context.hold_fault(fmt::format("copy of storage-{} as storage-{}", source_index, name_index));
}

Task<> corrupt_identity_files(FaultContext& context) {
  std::vector<Node*> nodes = context.fleet.storage.get_nodes();
  std::erase_if(nodes, [&](Node*) { return context.random.generate_bool(0.4); });
  for (Node* node : nodes) {
    node->kill();
    std::ignore = node->get_disk().corrupt_byte("/storage/identity", 0);
  }
  co_await context.hold_fault(fmt::format("corruption of {} identity files", nodes.size()));
  std::ranges::for_each(nodes, &Node::restart);
}

}  // namespace

std::vector<FaultKind> list_identity_faults() {
  return {
      {.name = "duplicate_name", .inject = duplicate_name},
      {.name = "clone", .inject = clone_under_same_name},
      {.name = "renamed_clone", .inject = clone_under_other_name},
      {.name = "identity_files", .inject = corrupt_identity_files},
  };
}

}  // namespace handoff::sim
