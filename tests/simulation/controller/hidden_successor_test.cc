// A deleted log has no tombstone, and its successor is on servers that are down or that the backup lacks.

#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// Only servers 0 to 2 are in service at first.
class HiddenSuccessorTest : public SeparateCatalogTest {
 protected:
  HiddenSuccessorTest() : SeparateCatalogTest(9, 3) {}

  void move_replicas(const Indexes& source_indexes, const Indexes& destination_indexes) {
    call_for_servers("RecommissionStorageServer", destination_indexes);
    evacuate_servers(source_indexes);
  }
};

TEST_F(HiddenSuccessorTest, DeletedImageDoesNotTakeTheNameOfAnImageWhoseReplicasMoved) {
  import_image("base", kMiB, {{0, std::string(4096, 'o')}});
  simulation.run_for(2s);
  kill_servers({0});
  call("DeleteImage", "name: 'base'");
  simulation.run_for(2s);
  kill_servers({1, 2});
  call_for_servers("RecommissionStorageServer", {3, 4, 5});
  simulation.run_for(6s);
  const Chunks chunks{{0, std::string(4096, 'n')}};
  import_image("base", kMiB, chunks);
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  attach_disk("clone");
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  replace_with_empty_server(1);
  replace_with_empty_server(2);
  // The host's report precedes those of all servers.
  simulation.get_topology().partition_nodes(storage.get_nodes(), controllers.get_nodes());
  restore_backup({});
  simulation.run_for(2s);
  simulation.get_topology().heal_partitions();
  simulation.run_for(20s);
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'clone'").base_image(), "base");
  ASSERT_NO_FATAL_FAILURE(move_replicas({3, 4, 5}, {6, 7, 8}));
  storage.restart_server(0);
  simulation.run_for(20s);
  call("RecoverStorage", "accepts_data_loss: true");

  call("CreateDisk", "name: 'second' base_image: 'base'");
  EXPECT_EQ(export_volume("disk: 'second'"), chunks);
  EXPECT_EQ(call<v1::ImageList>("ListImages").images_size(), 1);
  EXPECT_TRUE(wait_until_healthy(2min));
}

// After the backup, the disk "root" joins the running VM "web", whose ownership log is on servers 6 to 8.
// Only servers 3 to 5, which have the data log of "root", stay up.
class HiddenOwnershipLogTest : public HiddenSuccessorTest {
 protected:
  void SetUp() override {
    create_disk("root");
    fill_disk("root", 4096, 'r');
    // Deletes the disk's own ownership log.
    call("CreateVm", "spec { name: 'old' workload {} } disks: 'root'");
    call("DeleteVm", "name: 'old'");
    ASSERT_NO_FATAL_FAILURE(move_replicas({0, 1, 2}, {3, 4, 5}));
    backup = create_backup();
    call_for_servers("RecommissionStorageServer", successor_indexes);
    // A VM's ownership log is placed with its first disk.
    ASSERT_NO_FATAL_FAILURE(create_disk_on("boot", successor_indexes));
    call("CreateVm", "spec { name: 'web' workload {} } disks: ['boot', 'root'] host: 'host-0'");
  }

  void expect_disk_stays_in_vm() {
    restart_servers(successor_indexes);
    simulation.run_for(1min);
    call("RecoverStorage");
    EXPECT_TRUE(
        is_refused("AttachDisk", attach_request, ErrorCode::kFailedPrecondition, "belongs to vm web"));
    EXPECT_OK(try_call("StartVm", "name: 'web'"));
  }

  const std::string attach_request = "name: 'root' host: 'host-1'";
  const Indexes successor_indexes{6, 7, 8};
  Backup backup;
};

TEST_F(HiddenOwnershipLogTest, DiskStaysInItsVmIfTheServersOfTheSuccessorWereDeclaredLost) {
  kill_servers({0, 1, 2, 6, 7, 8});
  ASSERT_OK(restore_and_compare(backup));
  declare_servers_lost({0, 1, 2, 6, 7, 8});
  call("RecoverStorage");
  expect_disk_stays_in_vm();
}

TEST_F(HiddenOwnershipLogTest, DiskStaysInItsStoppedVmIfTheBackupLacksTheServersOfTheSuccessor) {
  call("StopVm", "name: 'web'");
  for (const size_t index : successor_indexes) {
    ASSERT_EQ(backup.erase(fmt::format("/handoff/servers/{}", storage.get_server(index).server_id())), 1);
  }
  kill_servers({0, 1, 2, 6, 7, 8});
  ASSERT_OK(restore_and_compare(backup));
  declare_servers_lost({0, 1, 2});
  call("RecoverStorage");
  expect_disk_stays_in_vm();
}

TEST_F(HiddenOwnershipLogTest, DiskGetsNoSecondOwnerAfterTheCatalogHasLostItsVm) {
  const uint64_t group_id = call<v1::Disk>("GetDisk", "name: 'root'").layout().group_id();
  std::vector<Node*> hidden_nodes{&hosts[0].get_node()};
  for (const size_t index : successor_indexes) {
    hidden_nodes.push_back(&storage.get_node(index));
  }
  simulation.get_topology().partition_nodes(hidden_nodes, controllers.get_nodes());
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  simulation.run_for(2min);
  EXPECT_THAT(confirm_records(), HasSubstr("storage-6"));
  EXPECT_FALSE(try_call("AttachDisk", attach_request));
  EXPECT_FALSE(try_call("DeleteDisk", "name: 'root'"));

  simulation.get_topology().heal_partitions();
  simulation.run_for(40s);
  EXPECT_THAT(confirm_records(), HasSubstr("disk root"));
  EXPECT_FALSE(try_call("AttachDisk", attach_request));
  EXPECT_EQ(guests.running_guests.count("web"), 1);

  call("DeleteUnrecorded", fmt::format("id: {}", group_id));
  EXPECT_THAT(guests.running_guests, testing::IsEmpty());
  EXPECT_EQ(confirm_records(), "");
  EXPECT_OK(try_call("AttachDisk", attach_request));
  EXPECT_EQ(export_volume("disk: 'root'"), (Chunks{{0, std::string(4096, 'r')}}));
}

}  // namespace
}  // namespace handoff::sim
