// Layers across the loss of storage servers and of the catalog.

#include "tests/simulation/controller/separate_catalog_test.h"
#include "tests/simulation/controller/snapshot_fixture.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// Servers 0 to 2 have every log of a volume. The attached disk "d" has "aaa" in the snapshot "s1", and "ab.".
class SnapshotRecoveryTest : public SnapshotFixture<SeparateCatalogTest> {
 protected:
  explicit SnapshotRecoveryTest(size_t data_server_count = 3) : SnapshotFixture(data_server_count, 3) {
    add_disk("d");
    write_contents("d", "aaa");
    create_snapshot("s1", "d");
    write_contents("d", " b.", /*force_unit_access=*/true);
  }

  std::string format_volume_request(const std::string& disk_name) {
    return fmt::format("volume_id: {}", describe_disk(disk_name).layout().disks(0).overlay().volume_id());
  }
  Backup create_settled_backup() {
    simulation.run_for(2s);
    return create_backup();
  }
};

class SpareServerSnapshotTest : public SnapshotRecoveryTest {
 protected:
  SpareServerSnapshotTest() : SnapshotRecoveryTest(6) {}
};

TEST_F(SpareServerSnapshotTest, HostFollowsLayersToOtherServers) {
  add_clone("c", "s1", 1);
  call_for_servers("RecommissionStorageServer", {3, 4, 5});
  declare_servers_lost({0});
  ASSERT_TRUE(wait_until_healthy());
  evacuate_servers({1, 2});
  kill_servers({1, 2});
  EXPECT_EQ(read_contents("c"), "aaa");
  EXPECT_EQ(export_snapshot("s1"), "aaa");
}

TEST_F(SnapshotRecoveryTest, LayersContinueOnTwoRebootedServers) {
  create_snapshot("s2", "d");
  delete_snapshot("s1");
  ASSERT_TRUE(wait_for_layer_count(1));
  detach_disk("d");
  simulation.run_for(2s);
  for (const size_t index : {0, 1, 2}) {
    storage.get_node(index).cut_power();
  }
  restart_servers({0, 1});
  simulation.run_for(20s);
  EXPECT_EQ(get_health().unavailable_log_count(), 0);
  EXPECT_EQ(export_snapshot("s2"), "ab");
  attach_to_host("d", 1);
  EXPECT_EQ(read_contents("d"), "ab");
}

TEST_F(SnapshotRecoveryTest, ForcedRecoveryKeepsACompleteLayer) {
  detach_disk("d");
  ASSERT_TRUE(wait_until_healthy());
  kill_servers({0, 1});
  replace_with_empty_server(0);
  replace_with_empty_server(1);
  simulation.run_for(10s);
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "disk: 'd' accepts_data_loss: true");
  EXPECT_EQ(recovery.recovered_log_count(), recovery.log_count());
  EXPECT_EQ(export_snapshot("s1"), "aaa");
  attach_disk("d");
  EXPECT_EQ(read_contents("d"), "ab");
}

TEST_F(SnapshotRecoveryTest, ForcedRecoveryOfAnIncompleteLayerNeedsConsentAndLeavesItReadable) {
  ASSERT_TRUE(wait_until_healthy());
  storage.get_node(2).kill();
  write_contents("d", "   c");
  create_snapshot("s2", "d");
  detach_disk("d");
  kill_servers({0, 1});
  replace_with_empty_server(0);
  replace_with_empty_server(1);
  storage.restart_server(2);
  simulation.run_for(10s);
  const auto plan = call<v1::StorageRecovery>("RecoverStorage");
  EXPECT_EQ(plan.recovered_log_count(), 0);
  const auto layer = std::ranges::find(plan.logs(), "a layer of snapshot s2", &v1::LogRecovery::subject);
  ASSERT_NE(layer, plan.logs().end()) << plan.DebugString();
  EXPECT_EQ(layer->data_loss(), v1::DATA_LOSS_CERTAIN);
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
  EXPECT_EQ(recovery.recovered_log_count(), recovery.log_count()) << recovery.DebugString();
  EXPECT_EQ(export_snapshot("s2"), "ab");
  attach_disk("d");
  EXPECT_EQ(read_contents("d"), "ab");
}

TEST_F(SnapshotRecoveryTest, CurrentRecordsAreConfirmed) {
  create_snapshot("s2", "d");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(create_settled_backup()));
  EXPECT_TRUE(
      is_refused("DeleteSnapshot", "name: 's1'", ErrorCode::kFailedPrecondition, "catalog confirm s1"));
  ASSERT_EQ(confirm_records(), "");
  EXPECT_EQ(export_snapshot("s1"), "aaa");
  delete_snapshot("s1");
  ASSERT_TRUE(wait_for_layer_count(1));
  EXPECT_EQ(read_contents("d"), "ab");
}

TEST_F(SnapshotRecoveryTest, RecordFromBeforeASnapshotIsRefusedAndTheDiskIsExportedByItsLabels) {
  const Backup backup = create_settled_backup();
  call("ResizeDisk", fmt::format("name: 'd' size: {}", kLargeSize));
  write_contents("d", "   c      c");
  create_snapshot("s2", "d");
  write_contents("d", "    d");
  create_snapshot("s3", "d");
  write_contents("d", "     e");
  detach_disk("d");
  const std::string request = format_volume_request("d");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_THAT(confirm_records(), HasSubstr("a later snapshot or revert has given disk d another volume"));
  EXPECT_EQ(export_contents(request), "ab.cde....c");
  EXPECT_EQ(call<v1::RecordConfirmation>("ConfirmRecords", "name: 'd' force: true").removed_count(), 1);
  simulation.run_for(1min);
  EXPECT_EQ(export_contents(request), "ab.cde....c");
  EXPECT_EQ(export_snapshot("s1"), "aaa");
}

TEST_F(SnapshotRecoveryTest, OnlyTheCurrentVolumeOfARevertedDiskIsListedAsADisk) {
  const Backup backup = create_settled_backup();
  create_snapshot("s2", "d");
  write_contents("d", "  c");
  create_snapshot("s3", "d");
  detach_disk("d");
  call("RevertDisk", "name: 'd' snapshot: 's1'");
  attach_disk("d");
  write_contents("d", "d");
  detach_disk("d");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  call("ConfirmRecords", "name: 'd' force: true");

  std::map<std::string, std::multiset<std::string>> contents_by_kind;
  const auto list = call<v1::StoredVolumeList>("ListUnrecordedVolumes");
  for (const v1::StoredVolume& volume : list.volumes()) {
    contents_by_kind[volume.kind()].insert(export_contents(fmt::format("volume_id: {}", volume.volume_id())));
  }
  EXPECT_THAT(contents_by_kind["disk"], testing::ElementsAre("daa"));
  EXPECT_THAT(contents_by_kind["layer"], testing::ElementsAre("ab", "abc"));
}

TEST_F(SnapshotRecoveryTest, StatusNamesTheOwnershipLogOfARemovedRecordAtOnce) {
  const Backup backup = create_settled_backup();
  create_snapshot("s2", "d");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  ASSERT_EQ(call<v1::RecordConfirmation>("ConfirmRecords", "name: 'd' force: true").removed_count(), 1);
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(),
              testing::Contains(HasSubstr("the ownership of disks d")));
}

TEST_F(SnapshotRecoveryTest, SnapshotThatALostMergeHasChangedIsNotConfirmed) {
  create_snapshot("s2", "d");
  write_contents("d", "   c");
  detach_disk("d");
  const Backup backup = create_settled_backup();
  const std::string request = format_volume_request("d");
  delete_snapshot("s1");
  ASSERT_TRUE(wait_for_layer_count(1));
  simulation.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_EQ(call<v1::RecordConfirmation>("ConfirmRecords", "all: true").refused_count(), 3);
  EXPECT_EQ(export_contents(request), "ab.c");
  for (const char* name : {"s1", "s2", "d"}) {
    EXPECT_EQ(
        call<v1::RecordConfirmation>("ConfirmRecords", format_name(name) + " force: true").removed_count(),
        1);
  }
  EXPECT_TRUE(wait_for_layer_count(0));
  EXPECT_EQ(export_contents(request), "ab.c");
}

TEST_F(SnapshotRecoveryTest, UnrecordedCloneKeepsTheLayerOfItsDeletedSnapshot) {
  const Backup backup = create_settled_backup();
  add_clone("c", "s1");
  write_contents("c", "c");
  detach_disk("c");
  const std::string request = format_volume_request("c");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_EQ(confirm_records(), "");
  create_snapshot("s2", "d");
  delete_snapshot("s1");
  simulation.run_for(1min);
  EXPECT_EQ(export_contents(request), "caa");
  call("DeleteUnrecorded", "all: true");
  EXPECT_TRUE(wait_for_layer_count(1));
  EXPECT_EQ(read_contents("d"), "ab");
}

TEST_F(SnapshotRecoveryTest, FlattenedCloneIsExportedByItsLabelsWithoutItsOrigin) {
  add_clone("c", "s1");
  write_contents("c", "c");
  detach_disk("c");
  const Backup backup = create_settled_backup();
  const std::string request = format_volume_request("c");
  call("FlattenDisk", "name: 'c'");
  create_snapshot("s2", "d");
  delete_snapshot("s1");
  ASSERT_TRUE(wait_for_layer_count(2));
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_EQ(call<v1::RecordConfirmation>("ConfirmRecords", "name: 'c'").refused_count(), 1);
  EXPECT_EQ(export_contents(request), "caa");
}

}  // namespace
}  // namespace handoff::sim
