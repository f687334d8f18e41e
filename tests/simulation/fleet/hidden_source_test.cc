// A source that has revoked its commit executes the guest under the controller's lease alone. The ownership
// record names the destination, and the restored etcd backup names a third host.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class HiddenSourceTest : public testing::Test, protected TestFleet {
 protected:
  void SetUp() override {
    simulation.run_for(1s);
    backup = controllers.get_store().create_backup();
    ASSERT_THAT(migrate_to(vm, source), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
    hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 20ms);
    topology.partition_nodes({&source.get_node()}, storage.get_nodes());
    for (Node* server : storage.get_nodes()) {
      topology.block_link(*server, destination.get_node());
    }
    simulation.run_for(1s);
    for (Node* server : storage.get_nodes()) {
      topology.unblock_link(*server, destination.get_node());
    }
    simulation.run_for(10s);
    ASSERT_THAT(vm.guests, testing::SizeIs(1));
    ASSERT_EQ(vm.guests.front()->get_host_name(), source.get_name());
    ASSERT_TRUE(vm.guests.front()->is_executing());
  }

  void TearDown() override {
    EXPECT_OK(get_verdict());
    EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed));
  }

  VmOracle& vm = create_vm(2, kIdleGuest);
  MemoryMetadataStore::Backup backup;
};

TEST_F(HiddenSourceTest, VmIsNotRestartedBesideAReportingSource) {
  restore_backup(backup);
  simulation.run_for(90s);

  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_TRUE(vm.guests.front()->is_executing());
}

TEST_F(HiddenSourceTest, RestartWaitsForTheRunLeaseOfASilentSource) {
  topology.isolate_node(source.get_node());
  restore_backup(backup);

  ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 90s));
  EXPECT_FALSE(vm.guests.front()->is_executing());
}

}  // namespace
}  // namespace handoff::sim
