// Second daemons, copied directories and directories of other clusters.

#include "base/io/file_util.h"
#include "protocol/witnesses.h"
#include "tests/simulation/controller/storage_pool_test.h"
#include "tests/support/cluster/stray_server.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class StorageIdentityTest : public StoragePoolTest {
 protected:
  std::unique_ptr<StrayServer> start_stray_server(size_t name_index, DiskSnapshot contents = nullptr) {
    return std::make_unique<StrayServer>(simulation, storage.get_node(name_index),
                                         storage.get_options(name_index), std::move(contents));
  }
  DiskSnapshot copy_directory(size_t index) { return storage.get_node(index).get_disk().take_snapshot(); }

  // Leaves only the fields that version 1 wrote.
  DiskSnapshot copy_version_1_directory(size_t index) {
    Disk& disk = simulation.get_default_node().get_disk();
    disk.restore_snapshot(copy_directory(index));
    const std::string text =
        fmt::format("format_version: 1 shard_count: 1 server_id: {}", storage.get_server(index).server_id());
    EXPECT_OK(simulation.run(replace_file(disk, "/storage/identity", Buffer::copy_from(text))));
    return disk.take_snapshot();
  }

  void expect_untouched_server(size_t index) {
    const wire::StorageStatus status = get_server(index).status();
    EXPECT_EQ(status.server().server_id(), original_ids.at(index));
    EXPECT_EQ(status.server().address(), fmt::format("storage-{}:7000", index));
    EXPECT_EQ(wire::get_generation(storage.get_status(index).durable_counters(0)), 0);
  }

  const std::vector<uint64_t> original_ids{storage.get_server(0).server_id(),
                                           storage.get_server(1).server_id(),
                                           storage.get_server(2).server_id()};
};

TEST_F(StorageIdentityTest, RefusesACopyUnderAnotherName) {
  const DiskSnapshot original = copy_directory(2);
  for (const DiskSnapshot& copy : {copy_directory(0), copy_version_1_directory(0)}) {
    restore_server(2, copy);
    simulation.run_for(20s);
    EXPECT_FALSE(storage.is_serving(2));
    EXPECT_THAT(storage.get_start_error(2).value().message, HasSubstr("or a copy of it"));
    write_block('b');
    expect_untouched_server(0);
  }
  restore_server(2, original);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, RefusesACopyUnderTheSameName) {
  for (const DiskSnapshot& copy : {copy_directory(0), copy_version_1_directory(0)}) {
    const auto stray = start_stray_server(0, copy);
    simulation.run_for(20s);
    EXPECT_THAT(stray->get_refusal().value().message, HasSubstr("already running at storage-0:7000"));
    expect_untouched_server(0);
    write_block('b');
  }
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, CopyWaitsWhileTheControllersAreDown) {
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  const auto stray = start_stray_server(0, copy_directory(0));
  simulation.run_for(1min);
  write_block('b');
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(20s);
  EXPECT_TRUE(stray->get_refusal());
  expect_untouched_server(0);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, OlderCopyDoesNotDisplaceAServerThatIsDown) {
  const DiskSnapshot copy = copy_directory(0);
  for (const char value : {'b', 'c', 'd'}) {
    write_block(value);
  }
  simulation.run_for(2s);
  storage.get_node(0).kill();
  const auto stray = start_stray_server(0, copy);
  simulation.run_for(5min);
  storage.restart_server(0);
  simulation.run_for(2s);
  EXPECT_TRUE(stray->get_refusal());
  expect_untouched_server(0);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, DirectoryMovesToAnotherMachine) {
  storage.get_node(0).kill();
  const auto moved = start_stray_server(0, copy_directory(0));
  simulation.run_for(3s);
  EXPECT_EQ(get_server(0).status().server().address(), "stray-0:7000");
  storage.get_node(1).kill();
  write_block('b');
  storage.restart_server(1);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, RefusesEmptyDaemonsUnderLiveNames) {
  const auto first = start_stray_server(0);
  const auto second = start_stray_server(1);
  simulation.run_for(20s);
  EXPECT_THAT(first->get_refusal().value().message, HasSubstr("choose another --name"));
  EXPECT_TRUE(second->get_refusal());

  // A service manager restarts the duplicate while the original reboots.
  storage.get_node(0).kill();
  first->get_node().restart();
  simulation.run_for(5min);
  storage.restart_server(0);
  expect_untouched_server(0);
  expect_untouched_server(1);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, ServersThatReturnTakeTheirNamesBack) {
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  const auto first = start_stray_server(0);
  const auto second = start_stray_server(1);
  simulation.run_for(20s);
  EXPECT_NE(get_server(0).status().server().server_id(), original_ids[0]);
  storage.restart_server(0);
  storage.restart_server(1);
  simulation.run_for(20s);
  expect_untouched_server(0);
  expect_untouched_server(1);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, ReplacementOnAnotherMachineTakesOverAName) {
  storage.get_node(0).kill();
  const auto replacement = start_stray_server(0);
  simulation.run_for(10s);
  expect_intact_disk();
  storage.get_node(0).restart();
  simulation.run_for(10s);
  EXPECT_EQ(get_server(0).status().server().address(), "stray-0:7000");
}

TEST_F(StorageIdentityTest, RefusesTheDirectoryOfAnotherCluster) {
  const DiskSnapshot original = copy_directory(0);
  Node& node = storage.get_node(0);
  node.kill();
  const std::string text = "format_version: 1 shard_count: 1 name: 'storage-0' cluster_id: 7 server_id: 9";
  node.get_disk().wipe();
  ASSERT_OK(simulation.run(create_directories_durably(node.get_disk(), "/storage")));
  ASSERT_OK(simulation.run(replace_file(node.get_disk(), "/storage/identity", Buffer::copy_from(text))));
  node.restart();
  simulation.run_for(20s);
  EXPECT_THAT(storage.get_start_error(0).value().message, HasSubstr("belongs to another cluster"));
  EXPECT_EQ(get_server(0).status().server().server_id(), original_ids[0]);
  restore_server(0, original);
  expect_intact_disk();
}

TEST_F(StorageIdentityTest, ControllerIgnoresAHostOfAnotherCluster) {
  Node& node = hosts[1].get_node();
  node.kill();
  ASSERT_OK(simulation.run(replace_file(node.get_disk(), "/host-1/host-identity",
                                        Buffer::copy_from("name: 'host-1' cluster_id: 7"))));
  node.restart();
  simulation.run_for(20s);
  EXPECT_EQ(get_host("host-1").state(), v1::NODE_STATE_DOWN);
}

TEST_F(StorageIdentityTest, EmptyEtcdLearnsTheClusterIdFromStorage) {
  const ClusterId cluster_id{get_server(0).status().cluster_id()};
  ASSERT_NE(cluster_id, 0);
  restore_backup({});
  simulation.run_for(20s);
  EXPECT_EQ(get_server(0).status().cluster_id(), cluster_id);
  EXPECT_EQ(get_host("host-0").state(), v1::NODE_STATE_UP);
}

}  // namespace
}  // namespace handoff::sim
