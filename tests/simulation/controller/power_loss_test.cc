// Two rebooted members beside one that is silent, empty or damaged.

#include "controller/state/record_keys.h"
#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

enum class Fault { kSilent, kEmpty, kFailedDevice, kHungDevice, kMissingFiles, kCorruptIndex };

class PowerLossTest : public RepairTest {
 protected:
  explicit PowerLossTest(size_t server_count = 3) : RepairTest(server_count) {}

  std::vector<Node*> list_nodes() {
    std::vector<Node*> nodes = storage.get_nodes();
    std::ranges::copy(controllers.get_nodes(), std::back_inserter(nodes));
    nodes.insert(nodes.end(), {&hosts[0].get_node(), &hosts[1].get_node()});
    return nodes;
  }
  void cut_site_power() {
    std::ranges::for_each(list_nodes(), [](Node* node) { node->cut_power(); });
  }
  void boot_site_without(size_t server_index) {
    for (Node* node : list_nodes()) {
      if (node != &storage.get_node(server_index)) {
        node->restart();
      }
    }
    simulation.run_for(20s);
  }

  std::vector<std::string> list_warnings() {
    const auto status = call<v1::ClusterStatus>("GetClusterStatus");
    return {status.warnings().begin(), status.warnings().end()};
  }
  bool can_export(const std::string& request_text) {
    return simulation
        .run(controllers.call_leader("ExportVolume", {encode_request("ExportVolume", request_text)}))
        .has_value();
  }
  void expect_attached_disk_has(const std::string& expected_block) {
    ASSERT_TRUE(wait_until([&] { return get_health().unavailable_log_count() == 0; }));
    attachment = attach_disk("data");
    detach_disk("data");
    EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, expected_block}}));
  }
  std::vector<stored::Log> list_log_records() {
    std::vector<stored::Log> records;
    for (const auto& [key, value] : controllers.get_store().create_backup()) {
      if (key.starts_with(controller::format_key_prefix<stored::Log>())) {
        records.emplace_back().ParseFromString(value);
      }
    }
    return records;
  }
  // Gives each known end the form that version 0.2.0 stored.
  void demote_known_ends() {
    std::vector<controller::Mutation> mutations;
    for (stored::Log& record : list_log_records()) {
      if (record.has_known_end()) {
        *record.mutable_final_position() = record.known_end();
        record.clear_known_end();
        mutations.push_back({controller::format_key(record), record.SerializeAsString()});
      }
    }
    ASSERT_FALSE(mutations.empty());
    controllers.commit_records(mutations);
  }
};

class ThirdServerTest : public PowerLossTest, public testing::WithParamInterface<Fault> {
 protected:
  ThirdServerTest() {
    import_image("base", kMiB, {{0, block}});
    create_disk("unused");
    create_disk("detached");
    fill_disk("detached", kBlockSize, 'd');
    create_vm("stopped", "host-0", "base");
    call("StopVm", "name: 'stopped'");
    create_vm("running", "host-0");
    simulation.run_for(2s);
  }

  void lose_power_and_third_server() {
    Node& server = storage.get_node(2);
    const bool is_running = GetParam() == Fault::kFailedDevice || GetParam() == Fault::kHungDevice;
    if (is_running) {
      server.get_disk().set_failed(GetParam() == Fault::kFailedDevice);
      server.get_disk().set_stalled(GetParam() == Fault::kHungDevice);
      write_block('b');
      simulation.run_for(35s);
    }
    for (Node* node : list_nodes()) {
      if (node != &server || !is_running) {
        node->cut_power();
      }
    }
    if (GetParam() == Fault::kEmpty) {
      server.get_disk().wipe();
    } else if (GetParam() == Fault::kMissingFiles) {
      ASSERT_OK(simulation.run(server.get_disk().rename_path(get_shard_path(2), "/moved")));
    } else if (GetParam() == Fault::kCorruptIndex) {
      ASSERT_OK(server.get_disk().corrupt_byte(get_shard_path(2) + "/index/entries", 0));
    }
    if (!is_running && GetParam() != Fault::kSilent) {
      server.restart();
    }
    boot_site_without(2);
  }
};

TEST_P(ThirdServerTest, LogsWithoutAnOwnerNeedNoCommandAfterSeveralFailovers) {
  for (int failover_count = 0; failover_count < 3; ++failover_count) {
    restart_leader();
    simulation.run_for(100ms);
  }
  lose_power_and_third_server();

  ASSERT_OK(try_call("StartVm", "name: 'stopped'"));
  EXPECT_TRUE(is_running_as_recorded("stopped"));
  EXPECT_OK(try_call("AttachDisk", "name: 'unused' host: 'host-1'"));
  EXPECT_TRUE(export_volume("disk: 'detached'") == (Chunks{{0, std::string(kBlockSize, 'd')}}));
  EXPECT_TRUE(export_volume("image: 'base'") == (Chunks{{0, std::string(kBlockSize, 'a')}}));
}

TEST_P(ThirdServerTest, OwnedLogsWaitOnlyForTheCommandThatTheStatusNames) {
  lose_power_and_third_server();
  simulation.run_for(11min);
  ASSERT_FALSE(is_running_as_recorded("running"));
  EXPECT_EQ(get_health().unavailable_log_count(), 4);
  EXPECT_THAT(
      list_warnings(),
      Contains(testing::AllOf(HasSubstr("4 logs wait"),
                              HasSubstr("'handoff storage declare-lost storage-2 --accept-data-loss'"))));

  accept_loss_of_server(2);

  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("running"); }, 20s));
  expect_attached_disk_has(block);
  EXPECT_THAT(list_warnings(), Not(Contains(HasSubstr("declare-lost"))));
  EXPECT_THAT(list_warnings(), Contains(HasSubstr("4 logs were recovered without storage-2")));
}

TEST_P(ThirdServerTest, DeclarationOutlastsAFailover) {
  lose_power_and_third_server();
  accept_loss_of_server(2);
  restart_leader();

  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("running"); }, 2min));
  expect_attached_disk_has(block);
}

INSTANTIATE_TEST_SUITE_P(, ThirdServerTest,
                         testing::Values(Fault::kSilent, Fault::kEmpty, Fault::kFailedDevice,
                                         Fault::kHungDevice, Fault::kMissingFiles, Fault::kCorruptIndex));

TEST_F(PowerLossTest, EndOfAnEarlierReleaseCountsOnceConfirmedReplicasHaveShownIt) {
  detach_disk("data");
  simulation.run_for(1s);
  storage.get_node(2).cut_power();
  demote_known_ends();
  simulation.run_for(10s);
  cut_site_power();
  boot_site_without(2);

  expect_attached_disk_has(block);
}

TEST_F(PowerLossTest, EndOfAnEarlierReleaseDoesNotCountBeforehand) {
  detach_disk("data");
  simulation.run_for(1s);
  demote_known_ends();
  cut_site_power();
  boot_site_without(2);
  simulation.run_for(1min);

  EXPECT_EQ(get_health().unavailable_log_count(), 2);
  storage.restart_server(2);
  expect_attached_disk_has(block);
}

TEST_F(PowerLossTest, EndIsKnownAgainAfterAFailedBoot) {
  detach_disk("data");
  create_vm("web", "host-0");
  call("StopVm", "name: 'web'");
  guests.broken_host = "host-1";
  ASSERT_FALSE(try_call("StartVm", "name: 'web' host: 'host-1'"));
  simulation.run_for(1s);
  cut_site_power();
  boot_site_without(2);

  EXPECT_OK(try_call("StartVm", "name: 'web' host: 'host-0'"));
}

TEST_F(PowerLossTest, EndIsKnownAfterADiskHasLeftItsVm) {
  detach_disk("data");
  call("CreateVm", "spec { name: 'web' workload {} } disks: 'data'");
  call("DeleteVm", "name: 'web'");
  simulation.run_for(1s);
  cut_site_power();
  boot_site_without(2);

  expect_attached_disk_has(block);
}

TEST_F(PowerLossTest, DeclarationDeletesAnInterruptedImport) {
  detach_disk("data");
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    set_device_bandwidth(index, 4 * kMiB);
  }
  Chunks chunks;
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {
    chunks[offset].assign(kMiB, 'i');
  }
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    std::ignore = co_await controllers.call_leader("ImportImage", encode_import("base", 32 * kMiB, chunks));
  });
  simulation.run_for(2s);
  cut_site_power();
  boot_site_without(2);
  ASSERT_GT(get_health().unavailable_log_count(), 0);

  call_for_server("DeclareStorageServerLost", 2);

  ASSERT_TRUE(wait_until([&] { return get_health().unavailable_log_count() == 0; }));
  EXPECT_THAT(list_warnings(), Not(Contains(HasSubstr("recover"))));
  import_image("base", kMiB, {{0, block}});
  EXPECT_TRUE(export_volume("image: 'base'") == (Chunks{{0, block}}));
}

// A graceful stop detaches the disk, and the next start on the same directory tries to reacquire it.
TEST_F(PowerLossTest, HostThatFirstRestartsOnAnEmptyDirectoryCannotWriteBeyondTheKnownEnd) {
  Node& host = hosts[0].get_node();
  simulation.run(hosts[0].request_stop().wait());
  const DiskSnapshot directory = host.get_disk().take_snapshot();
  host.get_disk().wipe();
  host.restart();
  ASSERT_TRUE(wait_until([&] { return get_data_log("data").has_known_end(); }));
  host.kill();
  host.get_disk().restore_snapshot(directory);
  host.restart();
  simulation.run_for(10s);

  EXPECT_FALSE(call<v1::Disk>("GetDisk", "name: 'data'").has_owner());
  EXPECT_FALSE(write_disk(attachment, 0, std::string(kBlockSize, 'b')));
  cut_site_power();
  boot_site_without(2);
  expect_attached_disk_has(block);
}

// Only storage-0 and storage-2 get the last block. Nobody who has seen storage-0 acknowledge it survives.
class LostWriteTest : public PowerLossTest {
 protected:
  explicit LostWriteTest(size_t server_count = 3) : PowerLossTest(server_count) {}

  void write_block_without_second_member() {
    storage.get_node(members[1]).kill();
    snapshot = storage.get_node(members[0]).get_disk().take_snapshot();
    write_block('b');
  }
  void roll_back_first_member() { storage.get_node(members[0]).get_disk().restore_snapshot(snapshot); }
  void boot_site_and_declare_third_member_lost() {
    boot_site_without(members[2]);
    accept_loss_of_server(members[2]);
    simulation.run_for(1min);
  }
  void expect_recovery_needs_acceptance(const std::string& cause) {
    EXPECT_FALSE(can_export("disk: 'data'"));
    EXPECT_THAT(list_warnings(),
                Contains(testing::AllOf(HasSubstr("'handoff storage recover'"), HasSubstr(cause))));
    EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage").lossy_log_count(), 1);
    call("RecoverStorage", "accepts_data_loss: true");
    expect_attached_disk_has(std::string(kBlockSize, 'a'));
  }

  const Indexes members = list_members("data");
  DiskSnapshot snapshot;
};

TEST_F(LostWriteTest, SuspectMemberPreventsTheAutomaticRecovery) {
  write_block_without_second_member();
  cut_site_power();
  ASSERT_GT(storage.get_node(members[0]).get_disk().corrupt_pattern(block), 0);
  boot_site_and_declare_third_member_lost();

  expect_recovery_needs_acceptance("has dropped a write");
}

TEST_F(LostWriteTest, WitnessOfTheRollbackPreventsTheAutomaticRecovery) {
  snapshot = storage.get_node(members[0]).get_disk().take_snapshot();
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, {&storage.get_node(members[1])});
  write_block('b');
  simulation.run_for(6s);
  cut_site_power();
  simulation.get_topology().heal_partitions();
  roll_back_first_member();
  boot_site_and_declare_third_member_lost();

  EXPECT_FALSE(can_export("disk: 'data'"));
  EXPECT_THAT(list_warnings(), Not(Contains(HasSubstr("were recovered"))));
}

TEST_F(LostWriteTest, LaterPositionInTheCatalogPreventsTheAutomaticRecovery) {
  const std::vector<stored::Log> records = list_log_records();
  stored::Log record = *std::ranges::find(records, "data", &stored::Log::disk);
  *record.mutable_final_position() = wire::encode_position({Epoch(3), Sequence(1000)});
  controllers.commit_records({{controller::format_key(record), record.SerializeAsString()}});
  cut_site_power();
  boot_site_and_declare_third_member_lost();

  expect_recovery_needs_acceptance("record 1000 of epoch 3");
}

TEST_F(LostWriteTest, PartlyCopiedMemberPreventsTheAutomaticRecovery) {
  create_disk("large");
  const v1::Attachment owner = attach_disk("large");
  storage.get_node(members[1]).kill();
  for (uint64_t offset = 0; offset < 96 * kMiB; offset += kMiB) {
    ASSERT_OK(write_disk(owner, offset, std::string(kMiB, 'l')));
  }
  set_device_bandwidth(members[1], 4 * kMiB);
  storage.restart_server(members[1]);
  simulation.run_for(12s);
  cut_site_power();
  set_device_bandwidth(members[1], kGiB);
  boot_site_and_declare_third_member_lost();

  EXPECT_FALSE(can_export("disk: 'large'"));
  EXPECT_THAT(list_warnings(), Contains(testing::ContainsRegex("disk large: .* is partly copied")));
}

TEST_F(LostWriteTest, RecoveryNeedsNoCorrectWallClock) {
  cut_site_power();
  for (Node* node : controllers.get_nodes()) {
    node->get_clock().step_wall_time(-20 * 365 * 24h);
  }
  boot_site_and_declare_third_member_lost();

  expect_attached_disk_has(block);
}

// An attach waits for an intact copy until the lost member is replaced, which needs a fourth server.
class CorruptLastWriteTest : public LostWriteTest {
 protected:
  CorruptLastWriteTest() : LostWriteTest(4) {}
};

TEST_F(CorruptLastWriteTest, OnlyCopyNeedsAcceptanceAndCostsItsSectors) {
  ASSERT_OK(write_disk(attachment, kBlockSize, std::string(kBlockSize, 'k')));
  write_block_without_second_member();
  // No replica learns of the commit. With a later batch of another log, the restart keeps the corrupt record.
  hosts[0].get_node().cut_power();
  simulation.run_for(6s);
  create_disk("other");
  cut_site_power();
  ASSERT_GT(storage.get_node(members[0]).get_disk().corrupt_pattern(block), 0);
  boot_site_and_declare_third_member_lost();

  EXPECT_THAT(list_warnings(),
              Contains(testing::AllOf(HasSubstr("'handoff storage recover'"), HasSubstr("is corrupt"))));
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage").recovered_log_count(), 0);
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").recovered_log_count(), 1);
  attachment = attach_disk("data");
  detach_disk("data");
  EXPECT_FALSE(can_export("disk: 'data'"));
  attachment = attach_disk("data");
  write_block('c');
  detach_disk("data");
  EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, block + std::string(kBlockSize, 'k')}}));
}

// The parameter is the number of servers. With a spare one, the lost member is replaced before it returns.
class ReturningLostServerTest : public LostWriteTest, public testing::WithParamInterface<size_t> {
 protected:
  ReturningLostServerTest() : LostWriteTest(GetParam()) {}

  // Returns the contents of the lost-writes files of the third member, by path.
  std::map<std::string, std::string> read_saved_writes() {
    Disk& disk = storage.get_node(members[2]).get_disk();
    const std::string directory = get_shard_path(members[2]);
    std::map<std::string, std::string> files;
    for (const std::string& name : get_value(simulation.run(disk.list_directory(directory)))) {
      if (name.starts_with("lost-writes-") && name.ends_with(".data")) {
        const std::string path = fmt::format("{}/{}", directory, name);
        files[path] = get_value(simulation.run(read_file(disk, path))).as_string_view();
      }
    }
    return files;
  }
  void return_third_member_to_an_owner() {
    attachment = attach_disk("data");
    storage.restart_server(members[2]);
    for (int index = 0; index < 50; ++index) {
      ASSERT_OK(write_disk(attachment, 0, std::string(kBlockSize, 'c')));
      simulation.run_for(100ms);
    }
    ASSERT_TRUE(wait_until_healthy());
    simulation.run_for(5s);
  }
};

TEST_P(ReturningLostServerTest, AcknowledgedWriteIsSavedAndTheStatusNamesItsDisk) {
  write_block_without_second_member();
  cut_site_power();
  roll_back_first_member();
  boot_site_and_declare_third_member_lost();
  ASSERT_EQ(is_member("data", members[2]), GetParam() == 3);

  return_third_member_to_an_owner();

  const auto files = read_saved_writes();
  ASSERT_EQ(files.size(), 1);
  EXPECT_TRUE(files.begin()->second == block);
  EXPECT_THAT(list_warnings(), Contains(testing::AllOf(HasSubstr("disk data"), HasSubstr("lost-writes"))));
  expect_attached_disk_has(std::string(kBlockSize, 'c'));
  ASSERT_OK(simulation.run(storage.get_node(members[2]).get_disk().remove_file(files.begin()->first)));
  simulation.run_for(3s);
  EXPECT_THAT(list_warnings(), Not(Contains(HasSubstr("lost-writes"))));
}

TEST_P(ReturningLostServerTest, ServerWithoutMoreSavesNothing) {
  write_block('b');
  simulation.run_for(1s);
  cut_site_power();
  boot_site_and_declare_third_member_lost();

  return_third_member_to_an_owner();

  EXPECT_THAT(read_saved_writes(), testing::IsEmpty());
  EXPECT_THAT(list_warnings(), Not(Contains(HasSubstr("lost-writes"))));
}

INSTANTIATE_TEST_SUITE_P(, ReturningLostServerTest, testing::Values(3, 4));

// The VM "web" has a data log on a server that is down and on one that reboots. Its ownership log and the
// catalog keep their quorums.
class OutageTest : public PowerLossTest {
 protected:
  OutageTest() : PowerLossTest(8) {
    detach_disk("data");
    call("CreateDisk", fmt::format("name: 'root' size: {}", 256 * kGiB));
    call("CreateVm", "spec { name: 'web' workload {} } disks: 'root' host: 'host-0'");
  }

  void begin_outage() {
    const std::vector<stored::Log> records = list_log_records();
    for (const stored::Log& data_log : records) {
      const auto has_both = [&](const stored::Log& other) {
        return other.disk() != "root" &&
               controller::contains_value(other.member_ids(), data_log.member_ids(0)) &&
               controller::contains_value(other.member_ids(), data_log.member_ids(1));
      };
      if (data_log.disk() == "root" && std::ranges::none_of(records, has_both)) {
        for (size_t index = 0; index < storage.get_server_count(); ++index) {
          const uint64_t server_id = storage.get_server(index).server_id();
          if (server_id == data_log.member_ids(0) || server_id == data_log.member_ids(1)) {
            storage.get_node(index).cut_power();
            rebooting_index = index;
          }
        }
        simulation.run_for(7s);
        return;
      }
    }
    throw std::runtime_error("no data log has a suitable pair of servers");
  }
  void expect_start_after_reboot() {
    storage.restart_server(rebooting_index);
    ASSERT_TRUE(wait_until([&] { return get_health().unavailable_log_count() == 0; }));
    simulation.run_for(5s);
    ASSERT_OK(try_call("StartVm", "name: 'web'"));
    EXPECT_TRUE(is_running_as_recorded("web"));
  }

  size_t rebooting_index = 0;
};

TEST_F(OutageTest, StartDuringTheOutageKeepsTheEnds) {
  call("StopVm", "name: 'web'");
  begin_outage();
  start_call("StartVm", "name: 'web'");
  simulation.run_for(1min);
  ASSERT_FALSE(is_running_as_recorded("web"));

  expect_start_after_reboot();
}

TEST_F(OutageTest, StopDuringTheOutageRecordsTheEnds) {
  begin_outage();
  ASSERT_OK(try_call("StopVm", "name: 'web'"));

  expect_start_after_reboot();
}

TEST_F(OutageTest, PowerOffByTheGuestRecordsTheEnds) {
  begin_outage();
  guests.running_guests.find("web")->second.exit.set_value({.is_guest_shutdown = true});
  simulation.run_for(20s);
  ASSERT_EQ(get_vm("web").state(), v1::VM_STATE_STOPPED);

  expect_start_after_reboot();
}

TEST_F(OutageTest, DetachedRecordHasTheEndsIfTheAnswerToTheCloseIsLost) {
  begin_outage();
  start_call("StopVm", "name: 'web'");
  ASSERT_TRUE(simulation.run_until([&] { return !guests.running_guests.contains("web"); }));
  restart_leader();
  simulation.run_for(30s);

  expect_start_after_reboot();
}

TEST_F(PowerLossTest, FailoverBetweenAllocationAndCreationBesideADeadMember) {
  detach_disk("data");
  // The server still counts as up, so it becomes a member.
  storage.get_node(2).cut_power();
  start_call("CreateDisk", "name: 'new' size: 1048576");
  const auto is_allocated = [&] {
    return std::ranges::count(list_log_records(), "new", &stored::Log::disk) > 0;
  };
  ASSERT_TRUE(simulation.run_until(is_allocated));
  simulation.run_for(5ms);
  cut_site_power();
  boot_site_without(2);

  EXPECT_OK(try_call("AttachDisk", "name: 'new' host: 'host-1'"));
}

// The parameter tells whether the server was replaced while it was down, so that the deletion skips it.
class DeletedLogTest : public PowerLossTest, public testing::WithParamInterface<bool> {
 protected:
  DeletedLogTest() : PowerLossTest(4) {}
};

TEST_P(DeletedLogTest, ServerThatReturnsWithItsReplicaRemovesIt) {
  detach_disk("data");
  const size_t index = list_members("data").front();
  const DiskSnapshot snapshot = storage.get_node(index).get_disk().take_snapshot();
  if (GetParam()) {
    replace_with_empty_server(index);
  } else {
    storage.get_node(index).cut_power();
  }
  simulation.run_for(1s);
  call("DeleteDisk", "name: 'data'");
  simulation.run_for(1min);
  restore_server(index, snapshot);
  storage.wait_until_serving(index);

  EXPECT_TRUE(wait_until([&] { return count_replicas(index) == 0; }, 2min));
}

INSTANTIATE_TEST_SUITE_P(, DeletedLogTest, testing::Bool());

}  // namespace
}  // namespace handoff::sim
