#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

TEST(StalledDeviceTest, ServersWhoseShardsWereAllOfflineRejoinWithTheirReplicas) {
  TestFleet fleet({.storage = {.shard_count = 1}});
  const VmOracle& vm = fleet.create_vm(0, {.max_request_interval = 200ms, .flush_share = 0.5});
  fleet.simulation.run_for(2s);
  for (Node* node : fleet.storage.get_nodes()) {
    node->get_disk().set_stalled(true);
  }
  fleet.simulation.run_for(40s);
  EXPECT_EQ(fleet.storage.get_status(0).offline_shards_size(), 1);
  fleet.end_faults();
  fleet.simulation.run_for(10s);

  for (size_t index = 0; index < fleet.storage.get_server_count(); ++index) {
    EXPECT_EQ(fleet.storage.get_status(index).untrusted_replica_count(), 0) << index;
  }
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.source));
  EXPECT_OK(check_recovery(fleet));
}

}  // namespace
}  // namespace handoff::sim
