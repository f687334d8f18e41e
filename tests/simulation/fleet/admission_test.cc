// What must hold on both hosts before a guest is stopped, and the pause deadline if it ceases to hold.

#include "protocol/limits.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

constexpr Duration kHoldDuration = 20ms;
constexpr LinkOptions kSmallPacketsOnly{.max_delivered_size = 1400};

class AdmissionTest : public testing::Test, protected TestFleet {
 protected:
  explicit AdmissionTest(const FleetConfig& config = {}) : TestFleet(config) {}
  void TearDown() override { EXPECT_OK(check_recovery(*this, vm_restarts)); }

  // Half of the copy remains, which takes 1 s. The converge timeout is 2 s.
  uint64_t start_memory_copy() {
    vm.options.memory_size = 200 * 64 * kKiB;
    const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_ADMIT, 1ms)};
    simulation.run_for(1s);
    return migration_id;
  }

  void freeze_quorum() {
    storage.get_node(0).freeze();
    storage.get_node(1).freeze();
  }

  void expect_no_pause(const wire::MigrationStatus& status, const std::string& expected_reason) {
    EXPECT_NE(status.outcome(), wire::MIGRATION_OUTCOME_COMPLETED);
    EXPECT_THAT(status.reason(), HasSubstr(expected_reason));
    EXPECT_EQ(status.pause_ns(), 0);
  }

  VmOracle& vm = create_vm(0, {.max_request_interval = 100ms});
  VmRestarts vm_restarts = VmRestarts::kForbidden;
};

TEST_F(AdmissionTest, MemoryCopyWaitsForTheEndOfAStorageOutage) {
  const MigrationId migration_id{start_memory_copy()};
  freeze_quorum();
  EXPECT_FALSE(wait_until([&] { return !vm.guests.front()->is_executing(); }, 1800ms, 1ms));
  ASSERT_EQ(fetch_status(source).migrations_size(), 1);
  EXPECT_THAT(fetch_status(source).migrations(0).reason(), HasSubstr("quorum"));
  end_faults();

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(Duration(status.pause_ns()), 100ms);
}

TEST_F(AdmissionTest, MemoryCopyIsRefusedIfTheDestinationLosesStorage) {
  const MigrationId migration_id{start_memory_copy()};
  topology.partition_nodes({&destination.get_node()}, storage.get_nodes());

  expect_no_pause(finish_migration(migration_id), "the memory copy was paused for 2s");
}

TEST_F(AdmissionTest, DestinationWhosePathDropsLargePacketsGetsNoVm) {
  for (const bool is_inbound : {false, true}) {
    const auto set_options = [&](std::optional<LinkOptions> options) {
      for (Node* server : storage.get_nodes()) {
        Node& host = destination.get_node();
        topology.set_link_options(is_inbound ? *server : host, is_inbound ? host : *server, options);
      }
    };
    set_options(kSmallPacketsOnly);
    expect_no_pause(migrate_to(vm, destination), "no quorum of storage servers exchanges full-size packets");
    set_options(std::nullopt);
    simulation.run_for(30s);
  }
}

TEST_F(AdmissionTest, OnePathThatDropsLargePacketsDelaysNoMigration) {
  topology.set_link_options(destination.get_node(), storage.get_node(0), kSmallPacketsOnly);
  const Duration start_time = simulation.get_scheduler().get_elapsed_time();

  EXPECT_THAT(migrate_to(vm, destination), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(simulation.get_scheduler().get_elapsed_time() - start_time, 1s);
  topology.set_link_options(destination.get_node(), storage.get_node(0), std::nullopt);
}

TEST(WarmingTest, SlowWarmingDelaysAMigrationOnlyForTheConvergeTimeout) {
  TestFleet fleet;
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient client = fleet.connect(fleet.attach_disk(fleet.source));
  ASSERT_OK(client.write_blocks(0, 'a', kMiB / kBlockSize));
  ASSERT_OK(client.flush());
  wire::MigrationOptions options;
  options.set_max_bytes_per_second(40 * kKiB);
  options.set_converge_timeout_ns(Duration(2s).count());
  const Duration start_time = fleet.simulation.get_elapsed_time();
  const auto transfer = fleet.run(fleet.start_transfer(kDiskName, fleet.destination.get_name(), options));

  EXPECT_THAT(fleet.finish_migration(MigrationId(transfer.value().id())),
              has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(fleet.simulation.get_elapsed_time() - start_time, 3s);
}

class LargePoolAdmissionTest : public AdmissionTest {
 protected:
  LargePoolAdmissionTest() : AdmissionTest({.storage = {.server_count = 6}}) {}

  // Returns a VM, and the servers without its overlay, which are a quorum of the image. Placement is random.
  std::pair<VmOracle&, std::vector<Node*>> create_vm_apart_from_image() {
    for (int attempt_count = 1;; ++attempt_count) {
      VmOracle& clone = create_vm(0, vm.options);
      const wire::DiskLayout disk =
          get_value(run(call_with_name<v1::Disk>("GetDisk", get_disk_name(clone, 0)))).layout().disks(0);
      const auto is_member = [](const wire::VolumeLayout& volume, const Node* server) {
        return std::ranges::count(volume.logs(0).membership().members(), server->get_name(),
                                  &wire::StorageServer::name) > 0;
      };
      std::vector<Node*> servers = storage.get_nodes();
      std::erase_if(servers, std::bind_front(is_member, disk.overlay()));
      if (std::ranges::count_if(servers, std::bind_front(is_member, disk.base())) >= 2) {
        return {clone, servers};
      }
      HANDOFF_CHECK(attempt_count < 20, "every overlay shares a quorum with the image: attempt_count={}",
                    attempt_count);
    }
  }
};

TEST_F(LargePoolAdmissionTest, DestinationThatCannotReachTheBaseImageGetsNoVm) {
  const auto [clone, other_servers] = create_vm_apart_from_image();
  topology.partition_nodes({&destination.get_node()}, other_servers);

  expect_no_pause(migrate_to(clone, destination), "no quorum of storage servers exchanges full-size packets");
}

TEST_F(LargePoolAdmissionTest, DestinationThatLosesTheBaseImageInALongPauseGetsNoVm) {
  const auto [clone, other_servers] = create_vm_apart_from_image();
  const MigrationId migration_id{hold_migration(clone, wire::MIGRATION_PHASE_COMMIT, 1500ms)};
  topology.partition_nodes({&destination.get_node()}, other_servers);

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_TRUE(is_served_on(clone, source));
}

// The parameter is whether memory remains to be sent in the pause.
class RevocationTest : public AdmissionTest, public testing::WithParamInterface<bool> {
 protected:
  RevocationTest() {
    vm.options.final_memory_duration = GetParam() ? 5ms : 0ms;
    migration_id =
        MigrationId(hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, GetParam() ? kHoldDuration : 5ms));
  }

  void block_replies_to_destination() {
    for (Node* server : storage.get_nodes()) {
      topology.block_link(*server, destination.get_node());
    }
  }

  MigrationId migration_id;
};

INSTANTIATE_TEST_SUITE_P(, RevocationTest, testing::Bool());

TEST_P(RevocationTest, SourceKeepsTheVmAlthoughTheRevokedRecordCommits) {
  block_replies_to_destination();
  simulation.run_for(kHoldDuration + 260ms);
  EXPECT_TRUE(vm.guests.front()->is_executing());

  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_THAT(status.reason(), HasSubstr("storage did not commit"));
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_P(RevocationTest, SourceKeepsTheVmThroughAnOutageAfterTheRevocation) {
  block_replies_to_destination();
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.size() == 1; }));
  topology.reset_connections(source.get_node(), destination.get_node());
  topology.isolate_node(source.get_node());
  topology.isolate_node(destination.get_node());
  simulation.run_for(6s);
  topology.reconnect_node(source.get_node());
  simulation.run_for(8s);
  ASSERT_EQ(vm.guests.size(), 1);
  EXPECT_FALSE(vm.guests.front()->is_running());
  topology.reconnect_node(destination.get_node());
  topology.heal_partitions();
  simulation.run_for(5s);

  ASSERT_EQ(vm.guests.size(), 1);
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_P(RevocationTest, LostReplyToTheRevocationIsRepeated) {
  block_replies_to_destination();
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.size() == 1; }));
  topology.reset_connections(source.get_node(), destination.get_node());
  topology.partition_nodes({&source.get_node()}, {&destination.get_node()});
  simulation.run_for(1s);
  EXPECT_FALSE(vm.guests.front()->is_running());
  topology.heal_partitions();

  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_P(RevocationTest, NetworkOutageAfterTheRevocationKeepsTheVm) {
  block_replies_to_destination();
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.size() == 1; }));
  topology.reset_connections(source.get_node(), destination.get_node());
  for (Node* node : get_all_nodes()) {
    topology.isolate_node(*node);
  }
  simulation.run_for(20s);
  for (Node* server : storage.get_nodes()) {
    topology.reset_connections(destination.get_node(), *server);
  }
  topology.heal_partitions();
  topology.partition_nodes({&source.get_node()}, {&destination.get_node()});
  simulation.run_for(4s);
  topology.heal_partitions();
  simulation.run_for(10s);

  EXPECT_TRUE(is_served_on(vm, source));
  EXPECT_EQ(vm.get_boot_count(), 1);
}

// The source receives the same messages as in the next test, but the guest has run on the destination.
TEST_P(RevocationTest, SourceDoesNotResumeIfThePartitionedDestinationResumedBeforeTheRevocation) {
  block_replies_to_destination();
  simulation.run_for(kHoldDuration + 100ms);
  topology.set_link_options(source.get_node(), destination.get_node(), LinkOptions{.delay = 1s});
  simulation.run_for(300ms);
  ASSERT_THAT(vm.guests, testing::SizeIs(2));
  for (Node* server : storage.get_nodes()) {
    topology.block_link(destination.get_node(), *server);
    topology.unblock_link(*server, destination.get_node());
  }
  topology.partition_nodes({&source.get_node()}, {&destination.get_node()});
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.back()->is_running(); }, 100ms));
  topology.reset_connections(source.get_node(), destination.get_node());
  topology.isolate_node(destination.get_node());
  simulation.run_for(20s);
  topology.heal_partitions();
  topology.set_link_options(source.get_node(), destination.get_node(), std::nullopt);
  simulation.run_for(10s);

  EXPECT_OK(get_verdict());
  EXPECT_EQ(vm.get_boot_count(), 2);
  vm_restarts = VmRestarts::kAllowed;
}

TEST_P(RevocationTest, VmRestartsWithItsFlushedDataIfTheDestinationIsPartitionedAfterTheRevocation) {
  block_replies_to_destination();
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.size() == 1; }));
  topology.reset_connections(source.get_node(), destination.get_node());
  topology.isolate_node(destination.get_node());
  simulation.run_for(20s);
  topology.heal_partitions();
  simulation.run_for(10s);

  EXPECT_OK(get_verdict());
  EXPECT_EQ(vm.get_boot_count(), 2);
  ASSERT_THAT(vm.guests, testing::SizeIs(1));
  EXPECT_TRUE(vm.guests.front()->is_running());
  vm_restarts = VmRestarts::kAllowed;
}

}  // namespace
}  // namespace handoff::sim
