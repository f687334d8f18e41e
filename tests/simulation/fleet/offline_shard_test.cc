#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

TEST(OfflineShardTest, DoesNotMakeHostsUnhealthy) {
  TestFleet fleet;
  fleet.create_vm(0);
  for (const size_t shard_index : {0, 1}) {
    const auto get_path = [&](size_t index) {
      return fmt::format("/storage/{:016x}/shard-{}", fleet.storage.get_server(index).server_id(),
                         shard_index);
    };
    for (const size_t index : {0, 1}) {
      Node& node = fleet.storage.get_node(index);
      node.kill();
      ASSERT_OK(fleet.simulation.run(node.get_disk().rename_path(get_path(index), "/moved")));
      node.restart();
    }
    fleet.simulation.run_for(9s);
    for (const SimulatedHost& host : fleet.hosts) {
      EXPECT_EQ(fleet.run(fleet.call_with_name<v1::Host>("GetHost", host.get_name())).value().state(),
                v1::NODE_STATE_UP);
    }
    for (const size_t index : {0, 1}) {
      ASSERT_OK(fleet.simulation.run(
          fleet.storage.get_node(index).get_disk().rename_path("/moved", get_path(index))));
    }
    fleet.simulation.run_for(20s);
  }
  EXPECT_OK(check_recovery(fleet));
}

}  // namespace
}  // namespace handoff::sim
