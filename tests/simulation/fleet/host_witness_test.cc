#include "protocol/witnesses.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

// Server 2 is rolled back, and only `fleet.source`, which no longer uses storage, has seen its lost counters.
class HostWitnessTest : public testing::Test {
 protected:
  void SetUp() override {
    fleet.create_disk(kDiskName, kMiB, /*has_base_image=*/false);
    DiskClient client = fleet.connect(fleet.attach_disk(fleet.source));
    std::vector<Node*> other_witnesses = fleet.controllers.get_nodes();
    other_witnesses.insert(other_witnesses.end(), {&fleet.storage.get_node(0), &fleet.storage.get_node(1)});
    fleet.topology.partition_nodes({&server}, other_witnesses);
    const DiskSnapshot snapshot = server.get_disk().take_snapshot();
    for (uint64_t block_index = 0; block_index < kBlockCount; ++block_index) {
      ASSERT_OK(client.write_blocks(block_index, 'x'));
      ASSERT_OK(client.flush());
    }
    ASSERT_OK(fleet.run(fleet.call_with_name("DetachDisk", kDiskName)));
    server.cut_power();
    server.get_disk().restore_snapshot(snapshot);
  }

  bool is_reboot_safe(size_t server_index) {
    v1::CheckStorageRebootRequest request;
    request.add_names(fleet.storage.get_node(server_index).get_name());
    const auto check = fleet.run(fleet.call_api<v1::StorageRebootCheck>("CheckStorageReboot", request));
    return check && check->is_safe();
  }

  void expect_that_the_healthy_pool_survives_a_wipe() {
    fleet.topology.heal_partitions();
    fleet.storage.restart_server(2);
    fleet.simulation.run_for(10s);
    ASSERT_TRUE(fleet.wait_until([&] { return is_reboot_safe(0); }, 1min));
    fleet.storage.get_node(0).kill();
    fleet.storage.get_node(0).get_disk().wipe();

    DiskClient client = fleet.connect(fleet.attach_disk(fleet.source));
    for (uint64_t block_index = 0; block_index < kBlockCount; ++block_index) {
      EXPECT_EQ(TestFleet::get_value(client.read_block(block_index)), 'x');
    }
    // The reinstatement followed a quarantine, so the witness was delivered and not discarded.
    EXPECT_THAT(fleet.storage.get_status(2).durable_counters(),
                testing::Contains(testing::ResultOf(wire::get_generation, 1)));
  }

  static constexpr uint64_t kBlockCount = 20;
  TestFleet fleet;
  Node& server = fleet.storage.get_node(2);
};

TEST_F(HostWitnessTest, IdleHostProvesARollbackWithoutARequest) {
  fleet.simulation.run_for(wire::kWitnessSaveInterval);
  expect_that_the_healthy_pool_survives_a_wipe();
}

TEST_F(HostWitnessTest, RestartedHostProvesARollbackWithoutARequest) {
  fleet.topology.partition_nodes({&fleet.source.get_node()}, fleet.controllers.get_nodes());
  fleet.simulation.run_for(wire::kWitnessSaveInterval + 1s);
  fleet.topology.heal_partitions();
  fleet.source.get_node().kill();
  fleet.source.get_node().restart();
  expect_that_the_healthy_pool_survives_a_wipe();
}

}  // namespace
}  // namespace handoff::sim
