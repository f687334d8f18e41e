// Resized disks, and images that were created from disks, across recoveries of their logs and of the catalog.

#include "controller/state/record_keys.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

// The disk then has three logs.
constexpr uint64_t kResizedSize = 70 * kGiB;

// Servers 0 to 2 have every log of a volume. The disk "root" has 1 GiB, of which the first block is written.
class ResizedVolumeTest : public SeparateCatalogTest {
 protected:
  ResizedVolumeTest() : SeparateCatalogTest(3, 3) {
    create_disk("root");
    fill_disk("root", kBlockSize, 'a');
  }

  v1::Disk get_disk() { return call<v1::Disk>("GetDisk", "name: 'root'"); }
  std::string format_volume_request() {
    return fmt::format("volume_id: {}", get_disk().layout().disks(0).overlay().volume_id());
  }
  void resize_disk() { call("ResizeDisk", fmt::format("name: 'root' size: {}", kResizedSize)); }
  // Resizes the attached disk, and writes its last block.
  void resize_and_write() {
    const v1::Attachment owner = attach_disk("root");
    resize_disk();
    ASSERT_OK(write_disk(owner, kResizedSize - kBlockSize,
                         expected_chunks[kResizedSize - kBlockSize] = std::string(kBlockSize, 'z')));
  }
  Result<SimulatedControllers::Messages> create_image() {
    return simulation.run(
        controllers.call_leader("CreateImage", {encode_request("CreateImage", "name: 'copy' disk: 'root'")}));
  }
  size_t count_known_ends() {
    simulation.run_for(2s);
    size_t end_count = 0;
    for (const auto& [key, value] : create_backup()) {
      stored::Log log;
      end_count += key.starts_with(controller::format_key_prefix<stored::Log>()) &&
                           log.ParseFromString(value) && log.has_disk() && log.has_known_end()
                       ? 1
                       : 0;
    }
    return end_count;
  }
  // Server 2 stays down.
  void reboot_two_servers() {
    for (const size_t index : {0, 1, 2}) {
      storage.get_node(index).cut_power();
    }
    restart_servers({0, 1});
    simulation.run_for(20s);
  }

  Chunks expected_chunks{{0, std::string(kBlockSize, 'a')}};
};

TEST_F(ResizedVolumeTest, AddedLogsHaveNoKnownEndWhileTheOwnerMayWrite) {
  resize_and_write();
  EXPECT_EQ(count_known_ends(), 0);
  detach_disk("root");
  EXPECT_EQ(count_known_ends(), 3);
}

TEST_F(ResizedVolumeTest, RollbackOfAnAddedLogIsNotTakenForItsEnd) {
  const v1::Attachment owner = attach_disk("root");
  resize_disk();
  storage.get_node(1).cut_power();
  simulation.run_for(1s);
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  ASSERT_OK(write_disk(owner, kResizedSize - kBlockSize,
                       expected_chunks[kResizedSize - kBlockSize] = std::string(kBlockSize, 'z')));
  hosts[0].get_node().cut_power();
  storage.get_node(0).cut_power();
  storage.get_node(2).cut_power();
  restore_server(0, snapshot);
  storage.restart_server(1);
  simulation.run_for(1min);
  EXPECT_EQ(get_health().unavailable_log_count(), 4);

  storage.restart_server(2);
  ASSERT_TRUE(wait_until_healthy());
  call("AttachDisk", "name: 'root' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  EXPECT_TRUE(export_volume("disk: 'root'") == expected_chunks);
}

TEST_F(ResizedVolumeTest, DiskThatWasResizedWhileDetachedContinuesOnTwoRebootedServers) {
  resize_disk();
  EXPECT_EQ(count_known_ends(), 3);
  reboot_two_servers();
  ASSERT_OK(write_disk(attach_disk("root"), kResizedSize - kBlockSize,
                       expected_chunks[kResizedSize - kBlockSize] = std::string(kBlockSize, 'z')));
  EXPECT_TRUE(export_volume("disk: 'root'") == expected_chunks);
}

TEST_F(ResizedVolumeTest, ImageIsCreatedOnTwoRebootedServersAndKeepsTheKnownEnds) {
  resize_and_write();
  detach_disk("root");
  ASSERT_EQ(count_known_ends(), 3);
  reboot_two_servers();
  ASSERT_OK(create_image());
  EXPECT_EQ(count_known_ends(), 3);
  EXPECT_EQ(call<v1::Image>("GetImage", "name: 'copy'").size(), kResizedSize);
  EXPECT_TRUE(export_volume("image: 'copy'") == expected_chunks);
}

TEST_F(ResizedVolumeTest, ImageIsNotCreatedFromALogThatWaitsForItsThirdMember) {
  resize_and_write();
  hosts[0].get_node().cut_power();
  reboot_two_servers();
  EXPECT_FALSE(create_image());
  EXPECT_TRUE(call<v1::ImageList>("ListImages").images().empty());
}

TEST_F(ResizedVolumeTest, ForcedRecoveryKeepsTheSizeTheDataAndTheImage) {
  resize_and_write();
  detach_disk("root");
  ASSERT_OK(create_image());
  ASSERT_TRUE(wait_until_healthy());
  kill_servers({0, 1});
  replace_with_empty_server(0);
  replace_with_empty_server(1);
  simulation.run_for(10s);
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
  EXPECT_GE(recovery.log_count(), 4);
  EXPECT_EQ(recovery.recovered_log_count(), recovery.log_count());
  EXPECT_TRUE(export_volume("image: 'copy'") == expected_chunks);
  EXPECT_TRUE(export_volume("disk: 'root'") == expected_chunks);
  EXPECT_OK(write_disk(attach_disk("root"), kResizedSize - kBlockSize, std::string(kBlockSize, 'y')));
}

TEST_F(ResizedVolumeTest, ForcedRecoveryFromAReplicaThatMissedTheResizeKeepsTheSize) {
  storage.get_node(2).kill();
  resize_disk();
  kill_servers({0, 1});
  replace_with_empty_server(0);
  replace_with_empty_server(1);
  storage.restart_server(2);
  simulation.run_for(10s);
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
  EXPECT_EQ(recovery.recovered_log_count(), recovery.log_count());
  ASSERT_OK(write_disk(attach_disk("root"), kResizedSize - kBlockSize,
                       expected_chunks[kResizedSize - kBlockSize] = std::string(kBlockSize, 'z')));
  EXPECT_TRUE(export_volume("disk: 'root'") == expected_chunks);
}

TEST_F(ResizedVolumeTest, DiskWithoutARecordIsListedAndExportedAtItsLatestSize) {
  call("DeleteDisk", "name: 'root'");
  simulation.run_for(5s);
  const Backup backup = create_backup();
  create_disk("root");
  fill_disk("root", kBlockSize, 'a');
  resize_and_write();
  detach_disk("root");
  const std::string request = format_volume_request();
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));

  EXPECT_EQ(call<v1::StoredVolumeList>("ListUnrecordedVolumes").volumes().at(0).size(), kResizedSize);
  EXPECT_EQ(call<v1::StoredVolume>("GetVolume", request).size(), kResizedSize);
  EXPECT_TRUE(export_volume(request) == expected_chunks);
}

TEST_F(ResizedVolumeTest, RecordThatPredatesTheResizeTruncatesNoExportAndNoImage) {
  simulation.run_for(2s);
  const Backup backup = create_backup();
  resize_and_write();
  detach_disk("root");
  const std::string request = format_volume_request();
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  ASSERT_EQ(call<v1::DiskList>("ListDisks").disks().at(0).size(), kGiB);
  EXPECT_TRUE(export_volume(request) == expected_chunks);

  EXPECT_FALSE(try_call("ExportVolume", "disk: 'root'"));
  EXPECT_FALSE(create_image());

  ASSERT_EQ(confirm_records(), "");
  EXPECT_EQ(get_disk().size(), kResizedSize);
  EXPECT_TRUE(export_volume("disk: 'root'") == expected_chunks);
  ASSERT_OK(write_disk(attach_disk("root"), kResizedSize - kBlockSize,
                       expected_chunks[kResizedSize - kBlockSize] = std::string(kBlockSize, 'z')));
  EXPECT_TRUE(export_volume("disk: 'root'") == expected_chunks);
  EXPECT_EQ(call<v1::StoredVolumeList>("ListUnrecordedVolumes").volumes_size(), 0);
}

}  // namespace
}  // namespace handoff::sim
