// The catalog has lost its quorum for good.

#include "tests/simulation/controller/catalog_loss_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class CatalogRecoveryTest : public CatalogLossTest {
 protected:
  using CatalogLossTest::CatalogLossTest;

  void lose_two_servers() {
    storage.get_node(1).kill();
    storage.get_node(2).kill();
    simulation.run_for(10s);
  }
  void replace_two_servers() {
    replace_with_empty_server(1);
    replace_with_empty_server(2);
    simulation.run_for(3s);
  }
  // Only etcd and the two servers that are lost afterwards have what `run_commands` does.
  void lose_commands(const std::function<void()>& run_commands) {
    const auto backup = create_backup();
    storage.get_node(0).kill();
    run_commands();
    simulation.run_for(2s);
    lose_two_servers();
    restore_backup(backup);
    storage.restart_server(0);
    replace_two_servers();
  }
};

TEST_F(CatalogRecoveryTest, RecoveryThatLosesTheRecordOfALongRunLeaseStillAssumesIt) {
  const auto get_bound = [&] {
    stored::Host record;
    record.ParseFromString(create_backup().at("/handoff/hosts/host-1"));
    return record.run_lease_bound();
  };
  guests.simulation = &simulation;
  ASSERT_EQ(get_bound(), stored::RUN_LEASE_BOUND_SHORT);
  lose_commands([&] {
    const Future<bool> exited = hosts[1].request_stop();
    ASSERT_TRUE(simulation.run_until([&] { return exited.is_ready(); }));
    ASSERT_EQ(get_bound(), stored::RUN_LEASE_BOUND_LONG);
  });
  recover_catalog_and_logs();
  EXPECT_EQ(get_bound(), stored::RUN_LEASE_BOUND_UNKNOWN);
  EXPECT_TRUE(wait_until(
      [&] {
        confirm();
        return guests.boot_counts["web"] == 2;
      },
      2min));
}

TEST_F(CatalogRecoveryTest, LeaderThatHeldTheLogLosesNothing) {
  lose_two_servers();
  EXPECT_TRUE(
      is_refused("CreateDisk", "name: 'new' size: 1048576", ErrorCode::kFailedPrecondition, "read-only"));
  const v1::ClusterStatus status = call<v1::ClusterStatus>("GetClusterStatus");
  EXPECT_TRUE(status.catalog().is_read_only());
  EXPECT_THAT(status.warnings(), testing::Contains(HasSubstr("the catalog is read-only")));
  EXPECT_THAT(recover().catalog().reason(), HasSubstr("declare-lost"));
  call("DeclareStorageServerLost", "name: 'storage-1'");
  call("DeclareStorageServerLost", "name: 'storage-2'");
  EXPECT_THAT(recover().catalog().reason(), HasSubstr("add a server"));

  replace_with_empty_server(1);
  simulation.run_for(3s);
  const v1::StorageRecovery plan = recover("");
  EXPECT_EQ(plan.catalog().state(), v1::RECOVERY_STATE_PLANNED);
  EXPECT_EQ(plan.catalog().data_loss(), v1::DATA_LOSS_NONE);
  EXPECT_EQ(plan.lossy_log_count(), 2);
  EXPECT_TRUE(get_catalog().is_read_only());

  const v1::StorageRecovery recovery = recover();
  EXPECT_EQ(recovery.catalog().state(), v1::RECOVERY_STATE_RECOVERED);
  EXPECT_EQ(recovery.recovered_log_count(), 4);
  EXPECT_EQ(get_catalog().unconfirmed_count(), 0);
  replace_with_empty_server(2);
  write_block('b');
  expect_intact_disk();
  EXPECT_TRUE(is_running_as_recorded("web"));
  EXPECT_EQ(guests.boot_counts["web"], 1);

  restore_backup({});
  ASSERT_TRUE(wait_until_writable());
  EXPECT_EQ(get_catalog().unconfirmed_count(), 0);
  EXPECT_EQ(get_vm("web").host(), "host-1");
}

TEST_F(CatalogRecoveryTest, RecordsOfANewLeaderHaveNoEffectUntilTheyAreConfirmed) {
  import_image("base");
  lose_two_servers();
  restart_leader();
  replace_two_servers();
  const v1::StorageRecovery plan = recover("");
  EXPECT_EQ(plan.catalog().state(), v1::RECOVERY_STATE_PLANNED);
  EXPECT_EQ(plan.catalog().data_loss(), v1::DATA_LOSS_POSSIBLE);
  ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs());

  restore_backup({});
  ASSERT_TRUE(wait_until_writable());
  EXPECT_EQ(get_catalog().unconfirmed_count(), 4);
  for (const auto& [method_name, request_text] :
       {std::pair("GetVm", "name: 'web'"),
        {"StopVm", "name: 'web'"},
        {"DeleteVm", "name: 'web'"},
        {"MigrateVm", "name: 'web'"},
        {"GetDisk", "name: 'data'"},
        {"DetachDisk", "name: 'data'"},
        {"DeleteDisk", "name: 'data'"},
        {"ExportVolume", "disk: 'data'"},
        {"DeleteImage", "name: 'base'"},
        {"CreateDisk", "name: 'clone' base_image: 'base'"},
        {"CreateVm", "spec { name: 'db' workload {} } disks: 'data'"}}) {
    EXPECT_TRUE(needs_confirmation(method_name, request_text)) << method_name;
  }
  EXPECT_TRUE(call<v1::VmList>("ListVms").vms(0).needs_confirmation());
  call("CreateDisk", "name: 'new' size: 1048576");

  EXPECT_EQ(confirm("name: 'web'").confirmed_count(), 1);
  EXPECT_TRUE(is_running_as_recorded("web"));
  EXPECT_TRUE(needs_confirmation("GetDisk", "name: 'data'"));
  EXPECT_EQ(confirm().confirmed_count(), 2);
  EXPECT_EQ(get_catalog().unconfirmed_count(), 0);
  EXPECT_EQ(guests.boot_counts["web"], 1);
  call("StopVm", "name: 'web'");
  expect_intact_disk();
}

TEST_F(CatalogRecoveryTest, VmOfACrashedHostRestartsOnlyAfterItsConfirmation) {
  lose_two_servers();
  restart_leader();
  replace_two_servers();
  ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs());
  simulation.run_for(10s);
  hosts[1].get_node().kill();
  simulation.run_for(3min);
  EXPECT_EQ(guests.boot_counts["web"], 1);

  EXPECT_EQ(confirm().refused_count(), 0);
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }, 3min));
}

TEST_F(CatalogRecoveryTest, EtcdSuppliesWhatTheRemainingReplicaLacks) {
  storage.get_node(0).kill();
  call("CordonHost", "name: 'host-0'");
  lose_two_servers();
  restart_leader();
  storage.restart_server(0);
  replace_two_servers();
  EXPECT_EQ(recover("is_dry_run: true").catalog().source(), "etcd");
  ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs());
  EXPECT_TRUE(get_host("host-0").is_cordoned());
}

TEST_F(CatalogRecoveryTest, RemainingReplicaSuppliesWhatAnEmptyEtcdLacks) {
  lose_two_servers();
  restore_backup({});
  simulation.run_for(10s);
  call("DeclareStorageServerLost", "name: 'storage-2'");
  replace_with_empty_server(1);
  simulation.run_for(3s);
  EXPECT_EQ(recover("is_dry_run: true").catalog().source(), "storage-0");
  ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs());
  EXPECT_EQ(confirm().confirmed_count(), 2);
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(CatalogRecoveryTest, BackupOfEtcdOutlivesAllThreeReplicas) {
  const auto backup = create_backup();
  lose_two_servers();
  replace_with_empty_server(0);
  replace_two_servers();
  restore_backup({});
  simulation.run_for(10s);
  restore_backup(backup);
  simulation.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs());
  EXPECT_EQ(get_catalog().unconfirmed_count(), 3);
}

TEST_F(CatalogRecoveryTest, FailoverAtAnyTimeDuringARecoveryLeavesNoRecordUnmarked) {
  for (Duration delay = 0ms; delay < 60ms; delay += 4ms) {
    SCOPED_TRACE(delay.count());
    lose_two_servers();
    restart_leader();
    replace_two_servers();
    const size_t leader_index = *controllers.find_leader();
    const LogId log_id{recover("is_dry_run: true").catalog().log_id()};
    start_call("RecoverStorage", "accepts_data_loss: true");
    // The first change is the new replica.
    while (!storage.probe_replica(1, log_id)->has_state()) {
      simulation.run_for(500us);
    }
    simulation.run_for(delay);
    controllers.get_node(leader_index).restart();
    simulation.run_for(10s);
    std::ignore = try_call("RecoverStorage", "accepts_data_loss: true");
    ASSERT_TRUE(wait_until_writable());
    ASSERT_EQ(get_catalog().unconfirmed_count(), 3);
    recover();
    ASSERT_EQ(confirm().confirmed_count(), 2);
    ASSERT_TRUE(wait_until_healthy());
  }
}

TEST_F(CatalogRecoveryTest, TwoRolledBackServersBesideAnAbsentOneNeedARecovery) {
  const DiskSnapshot snapshots[] = {storage.get_node(0).get_disk().take_snapshot(),
                                    storage.get_node(1).get_disk().take_snapshot()};
  call("CordonHost", "name: 'host-0'");
  storage.get_node(2).kill();
  restore_server(0, snapshots[0]);
  restore_server(1, snapshots[1]);
  restart_leader();
  simulation.run_for(1min);
  EXPECT_TRUE(get_catalog().is_read_only());

  call("DeclareStorageServerLost", "name: 'storage-2'");
  ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs());
  EXPECT_TRUE(get_host("host-0").is_cordoned());
}

TEST_F(CatalogRecoveryTest, VmThatWasStartedInALostTransactionIsNotStopped) {
  call("StopVm", "name: 'web'");
  simulation.run_for(2s);
  lose_commands([&] { call("StartVm", "name: 'web' host: 'host-1'"); });
  EXPECT_EQ(recover("is_dry_run: true").catalog().data_loss(), v1::DATA_LOSS_CERTAIN);
  ASSERT_EQ(recover().catalog().state(), v1::RECOVERY_STATE_RECOVERED);
  ASSERT_TRUE(wait_until_writable());
  simulation.run_for(2min);

  const v1::RecordConfirmation confirmation = confirm();
  ASSERT_EQ(confirmation.refused_count(), 1);
  EXPECT_THAT(confirmation.refused(0).reason(), HasSubstr("host host-1 runs it"));
  EXPECT_EQ(guests.running_guests.count("web"), 1);
}

TEST_F(CatalogRecoveryTest, ReplicasOfAVolumeWithoutARecordCanBeExported) {
  import_image("base", kMiB, {{8192, std::string(4096, 'i')}});
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  ASSERT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'clone' host: 'host-0'"), 0, block));
  call("DetachDisk", "name: 'clone'");
  const uint64_t volume_id =
      call<v1::Disk>("GetDisk", "name: 'clone'").layout().disks(0).overlay().volume_id();
  const std::string request_text = fmt::format("volume_id: {}", volume_id);
  const Chunks expected{{0, block}, {8192, std::string(4096, 'i')}};
  EXPECT_EQ(export_volume(request_text), expected);
  EXPECT_TRUE(is_refused("GetVolume", "volume_id: 1", ErrorCode::kNotFound, "0000000000000001"));

  std::vector<controller::Mutation> erasures;
  for (const auto& [key, value] : create_backup()) {
    if (!key.starts_with("/handoff/commands/") &&
        (value.find("clone") != std::string::npos || value.find("base") != std::string::npos)) {
      erasures.push_back({key, std::nullopt});
    }
  }
  controllers.commit_records(erasures);
  ASSERT_TRUE(wait_until_writable());
  simulation.run_for(3s);
  const auto list = call<v1::StoredVolumeList>("ListUnrecordedVolumes");
  ASSERT_EQ(list.volumes_size(), 2);
  EXPECT_EQ(list.volumes(0).original_name(), "clone");
  EXPECT_EQ(list.volumes(0).base_volume_id(), list.volumes(1).volume_id());
  EXPECT_EQ(export_volume(request_text), expected);

  lose_two_servers();
  EXPECT_TRUE(is_refused("ExportVolume", request_text, ErrorCode::kFailedPrecondition, "--accept-data-loss"));
  EXPECT_EQ(export_volume(request_text + " accepts_data_loss: true"), expected);
}

// The catalog's log has a record that no leader can load, and etcd is restored to a backup before it.
class BadRecordTest : public CatalogLossTest {
 protected:
  void lose_commands(const std::function<void()>& run_commands) {
    const auto backup = create_backup();
    run_commands();
    controllers.commit_records({{"/handoff/disks/bad", "\xff"}});
    restore_backup(backup);
    simulation.run_for(10s);
    ASSERT_THAT(get_catalog().reason(), HasSubstr("/handoff/disks/bad"));
    ASSERT_NO_FATAL_FAILURE(recover_catalog_and_logs("takes_catalog_from_etcd: true"));
  }
};

TEST_F(BadRecordTest, OptionIsRefusedWhileTheCatalogIsWritable) {
  EXPECT_TRUE(is_refused("RecoverStorage", "accepts_data_loss: true takes_catalog_from_etcd: true",
                         ErrorCode::kFailedPrecondition, "writable"));
}

TEST_F(BadRecordTest, StoppedVmIsNotStartedAgain) {
  ASSERT_NO_FATAL_FAILURE(lose_commands([&] { call("StopVm", "name: 'web'"); }));
  simulation.run_for(2min);
  const v1::RecordConfirmation confirmation = confirm();
  EXPECT_EQ(confirmation.confirmed_count(), 1);
  ASSERT_EQ(confirmation.refused_count(), 1);
  EXPECT_THAT(confirmation.refused(0).reason(), HasSubstr("its host has stopped it"));
  EXPECT_EQ(guests.boot_counts["web"], 1);

  EXPECT_EQ(confirm("name: 'web' force: true").confirmed_count(), 1);
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
}

TEST_F(BadRecordTest, DeletedObjectsAreNotConfirmedAndTheirRecordsCanBeRemoved) {
  import_image("base");
  ASSERT_NO_FATAL_FAILURE(lose_commands([&] {
    call("DeleteVm", "name: 'web'");
    call("DetachDisk", "name: 'data'");
    call("DeleteDisk", "name: 'data'");
    call("DeleteImage", "name: 'base'");
    call("CreateDisk", "name: 'data' size: 1048576");
    simulation.run_for(2s);
  }));
  simulation.run_for(2min);
  const v1::RecordConfirmation confirmation = confirm();
  EXPECT_EQ(confirmation.confirmed_count(), 0);
  EXPECT_EQ(confirmation.refused_count(), 3);
  EXPECT_EQ(guests.boot_counts["web"], 1);

  for (const char* name : {"web", "data", "base"}) {
    EXPECT_EQ(confirm(fmt::format("name: '{}' force: true", name)).removed_count(), 1) << name;
  }
  EXPECT_EQ(confirm().confirmed_count(), 1);
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'web'").vm(), "");
  EXPECT_TRUE(is_refused("GetDisk", "name: 'data'", ErrorCode::kNotFound, "data"));
  EXPECT_EQ(call<v1::StoredVolumeList>("ListUnrecordedVolumes").volumes(0).original_name(), "data");
  call("AttachDisk", "name: 'web' host: 'host-0'");
}

TEST_F(BadRecordTest, DiskOfAVmWithoutARecordGetsNoSecondOwner) {
  ASSERT_NO_FATAL_FAILURE(lose_commands([&] {
    call("DetachDisk", "name: 'data'");
    call("CreateVm", "spec { name: 'db' workload {} } disks: 'data' host: 'host-0'");
  }));
  simulation.run_for(2min);
  const v1::RecordConfirmation confirmation = confirm("name: 'data' force: true");
  ASSERT_EQ(confirmation.refused_count(), 1);
  EXPECT_THAT(confirmation.refused(0).reason(), HasSubstr("may have another owner"));
  EXPECT_TRUE(needs_confirmation("AttachDisk", "name: 'data' host: 'host-1'"));
  EXPECT_EQ(guests.running_guests.count("db"), 1);
}

}  // namespace
}  // namespace handoff::sim
