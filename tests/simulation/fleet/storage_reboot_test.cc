// With one storage server absent, the controller decides whether an owner may use another that has rebooted.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class StorageRebootTest : public testing::Test, protected TestFleet {
 protected:
  void reboot_server(size_t server_index) {
    storage.get_node(server_index).cut_power();
    simulation.run_for(5s);
    storage.restart_server(server_index);
  }
};

// The parameter says whether the third server returns, or else the controllers.
class PowerLossTest : public StorageRebootTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, PowerLossTest, testing::Bool());

TEST_P(PowerLossTest, OwnerOnTwoServersWaitsForAControllerOrTheThirdServer) {
  create_disk(kDiskName, 64 * kMiB, false);
  DiskClient client = connect(attach_disk(source));
  ASSERT_OK(client.write_blocks(0, 'a'));
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  storage.get_node(0).restart();
  storage.restart_server(1);
  simulation.run_for(20s);
  EXPECT_ERROR(client.flush(), ErrorCode::kTimeout);

  if (GetParam()) {
    storage.get_node(2).restart();
  } else {
    std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  }
  EXPECT_TRUE(wait_until([&] { return client.flush().has_value(); }, 10s));
  EXPECT_EQ(client.read_block(0).value(), 'a');
}

TEST_F(StorageRebootTest, OwnerContinuesAfterATakeoverThatNeverReachedItsHost) {
  create_disk(kDiskName, 64 * kMiB, false);
  DiskClient client = connect(attach_disk(source));
  destination.get_node().kill();
  ASSERT_FALSE(run(start_attach(kDiskName, destination.get_name(), v1::ATTACH_MODE_TAKEOVER)));
  simulation.run_for(15s);
  ASSERT_OK(client.write_blocks(0, 'a'));
  storage.get_node(2).kill();
  reboot_server(1);

  EXPECT_TRUE(wait_until([&] { return client.flush().has_value(); }, 10s));
  EXPECT_OK(client.write_blocks(0, 'b'));
  EXPECT_OK(client.flush());
}

TEST_F(StorageRebootTest, VmOfACrashedHostRestartsOnTwoServers) {
  const VmOracle& vm = create_vm(0, {.queue_depth = 0, .reads_while_stopped = false});
  storage.get_node(2).kill();
  reboot_server(1);
  simulation.run_for(8s);
  source.get_node().kill();

  EXPECT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 20s));
  EXPECT_OK(get_verdict());
}

TEST_F(StorageRebootTest, GuestContinuesAfterAnAbortedHandoff) {
  const VmOracle& vm = create_vm(0);
  storage.get_node(2).kill();
  const uint64_t migration_id = hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 20ms);
  reboot_server(1);
  simulation.run_for(5s);

  ASSERT_TRUE(is_served_on(vm, source));
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_OK(get_verdict());
}

TEST_F(StorageRebootTest, GuestContinuesAfterAGracefulRestartOfItsHost) {
  const VmOracle& vm = create_vm(0);
  storage.get_node(2).kill();
  stop_gracefully(source);
  reboot_server(1);
  source.get_node().restart();
  simulation.run_for(5s);

  EXPECT_TRUE(is_served_on(vm, source));
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_OK(get_verdict());
}

}  // namespace
}  // namespace handoff::sim
