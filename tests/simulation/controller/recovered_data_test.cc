// After a lossy recovery of the catalog, nothing deletes data that a record, a label or a host still reaches.

#include "tests/simulation/controller/separate_catalog_test.h"
#include "tests/simulation/controller/snapshot_fixture.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class RecoveredDataTest : public SnapshotFixture<SeparateCatalogTest> {
 protected:
  RecoveredDataTest() : SnapshotFixture(3, 3) {}

  uint64_t get_volume_id(const std::string& disk_name) {
    return describe_disk(disk_name).layout().disks(0).overlay().volume_id();
  }
  std::string export_by_id(uint64_t volume_id) {
    return export_contents(fmt::format("volume_id: {}", volume_id));
  }
  Backup create_settled_backup() {
    simulation.run_for(2s);
    return create_backup();
  }
  void remove_record(const std::string& name) {
    ASSERT_EQ(
        call<v1::RecordConfirmation>("ConfirmRecords", format_name(name) + " force: true").removed_count(),
        1);
  }
  // Returns the volume ID of the detached clone "c", in which the first block is 'c'.
  uint64_t add_written_clone(const std::string& snapshot) {
    add_clone("c", snapshot);
    write_contents("c", "c");
    detach_disk("c");
    return get_volume_id("c");
  }
  // The disk "d" has "ab", and the catalog lacks its flattening and the deletion of its image.
  uint64_t lose_flattening() {
    import_image("base", kMiB, {{0, std::string(2 * kBlockSize, 'a')}});
    add_disk("d", "base_image: 'base'");
    write_contents("d", " b");
    detach_disk("d");
    const Backup backup = create_settled_backup();
    call("FlattenDisk", "name: 'd'");
    EXPECT_TRUE(wait_until([&] { return try_call("DeleteImage", "name: 'base'").has_value(); }));
    simulation.run_for(2s);
    const uint64_t volume_id = get_volume_id("d");
    lose_catalog(backup);
    return volume_id;
  }
  testing::AssertionResult is_deletion_refused(const std::string& request_text, const std::string& reason) {
    return is_refused("DeleteUnrecorded", request_text, ErrorCode::kFailedPrecondition, reason);
  }
};

TEST_F(RecoveredDataTest, LogsOfALostResizeAreNotDeleted) {
  add_disk("d");
  const Backup backup = create_settled_backup();
  call("ResizeDisk", fmt::format("name: 'd' size: {}", kLargeSize));
  write_contents("d", "a         b");
  detach_disk("d");
  const uint64_t log_id = describe_disk("d").layout().disks(0).overlay().logs(1).log_id();
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));

  EXPECT_TRUE(is_deletion_refused("all: true", "catalog confirm"));
  EXPECT_TRUE(is_deletion_refused(fmt::format("id: {}", log_id), "catalog confirm"));

  call("ConfirmRecords", "name: 'd' force: true");
  call("DeleteUnrecorded", "all: true");
  EXPECT_EQ(export_contents("disk: 'd'"), "a.........b");
}

TEST_F(RecoveredDataTest, DiskWhoseFlatteningIsLostIsExportedByItsLabel) {
  EXPECT_EQ(export_by_id(lose_flattening()), "ab");
}

TEST_F(RecoveredDataTest, DiskWhoseFlatteningIsLostIsRefusedAndKeepsItsData) {
  const uint64_t volume_id = lose_flattening();

  EXPECT_THAT(confirm_records(), HasSubstr("storage has flattened the disk"));
  EXPECT_TRUE(is_deletion_refused("all: true", "catalog confirm"));
  remove_record("d");
  remove_record("base");
  simulation.run_for(1min);

  EXPECT_EQ(export_by_id(volume_id), "ab");
  call("DeleteUnrecorded", "all: true");
  expect_empty_pool();
}

TEST_F(RecoveredDataTest, ForcedRemovalKeepsTheParentOfAnUnrecordedClone) {
  add_disk("d");
  write_contents("d", "aaa");
  create_snapshot("s1", "d");
  write_contents("d", " b");
  const Backup backup = create_settled_backup();
  create_snapshot("s2", "d");
  const uint64_t clone_id = add_written_clone("s2");
  detach_disk("d");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));

  EXPECT_THAT(confirm_records(), HasSubstr("a later snapshot"));
  remove_record("d");
  delete_snapshot("s1");
  restart_leader();
  simulation.run_for(2min);

  EXPECT_EQ(export_by_id(clone_id), "cba");
  call("DeleteUnrecorded", "all: true");
  expect_empty_pool();
}

TEST_F(RecoveredDataTest, SnapshotThatIsIncompleteInTheBackupIsNotMergedBelowAnUnrecordedClone) {
  add_disk("d");
  write_contents("d", "aaa");
  start_call("CreateSnapshot", "name: 's' disk: 'd'");
  ASSERT_TRUE(simulation.run_until([&] { return !list_records<stored::Snapshot>().empty(); }));
  const Backup backup = create_backup();
  ASSERT_TRUE(wait_for_layer_count(1));
  write_contents("d", " b", /*force_unit_access=*/true);
  const uint64_t clone_id = add_written_clone("s");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));

  ASSERT_EQ(confirm_records(), "");
  ASSERT_THAT(list_records<stored::Snapshot>(), testing::IsEmpty());
  simulation.run_for(2min);

  EXPECT_EQ(export_by_id(clone_id), "caa");
  EXPECT_EQ(read_contents("d"), "aba");
}

TEST_F(RecoveredDataTest, ImageOfAnUnrecordedDiskIsNotDeleted) {
  import_image("base", kMiB, {{0, std::string(kBlockSize, 'a')}});
  const Backup backup = create_settled_backup();
  call("CreateDisk", "name: 'd' base_image: 'base'");
  const uint64_t volume_id = get_volume_id("d");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  ASSERT_EQ(confirm_records(), "");

  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", ErrorCode::kFailedPrecondition, "unrecorded volume"));

  EXPECT_EQ(export_by_id(volume_id), "a");
  call("DeleteUnrecorded", fmt::format("id: {}", volume_id));
  EXPECT_OK(try_call("DeleteImage", "name: 'base'"));
  EXPECT_TRUE(wait_until([&] { return !list_records<stored::Cluster>().at(0).may_lack_records(); }));
}

TEST_F(RecoveredDataTest, VolumeThatAHostServesIsDeletedOnlyAfterItsFlush) {
  add_disk("d");
  write_contents("d", "aaa");
  const Backup backup = create_settled_backup();
  create_snapshot("s", "d");
  const v1::Disk disk = describe_disk("d");
  const uint64_t volume_id = get_volume_id("d");
  const std::string selection = fmt::format("id: {}", volume_id);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_TRUE(is_deletion_refused(selection, "catalog confirm"));

  remove_record("d");
  simulation.run_for(10s);

  EXPECT_TRUE(is_deletion_refused(selection, "disk d on host host-0 uses that data"));
  hosts[0].get_node().freeze();
  EXPECT_TRUE(is_deletion_refused(selection, "host host-0 may use that data"));
  hosts[0].get_node().thaw();
  simulation.run_for(10s);
  ASSERT_OK(write_disk(disk.owner(), kBlockSize, std::string(kBlockSize, 'b')));
  call("DeleteUnrecorded", fmt::format("id: {}", disk.layout().group_id()));
  EXPECT_EQ(export_by_id(volume_id), "aba");
  EXPECT_OK(try_call("DeleteUnrecorded", selection));
}

}  // namespace
}  // namespace handoff::sim
