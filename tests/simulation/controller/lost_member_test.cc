// What is kept, and what is reported, when members are lost for good or return after their replacement.

#include "protocol/methods/repair_methods.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// Adds a forced recovery that fails the test if it waits for a lost member.
template <typename Base>
class TimedRecoveryTest : public Base {
 protected:
  using Base::Base;

  v1::StorageRecovery recover_storage(const std::string& request_text = "") {
    return Base::get_value(this->simulation.run(
        run_with_timeout(this->template call_async<v1::StorageRecovery>(
                             "RecoverStorage", "accepts_data_loss: true " + request_text),
                         60s, "the recovery")));
  }
};

class LostMemberTest : public TimedRecoveryTest<RepairTest> {
 protected:
  LostMemberTest() : TimedRecoveryTest(5) {}

  // Decommissions the third member, and returns once the joint membership is durable in the catalog.
  // The learner gets that membership only after the old members have synced it, 200 ms later.
  void start_joint_membership() {
    for (const size_t index : members) {
      storage.get_node(index).get_disk().get_options().sync_latency = 200ms;
    }
    call_for_server("DecommissionStorageServer", members[2]);
    // A query waits for the catalog, which may be on the same slow servers, so the queries must overlap.
    for (int poll_count = 0; joint_membership.next_members().empty(); ++poll_count) {
      ASSERT_LT(poll_count, 20'000);
      simulation.get_default_node().spawn([this](Runtime&) { return poll_joint_membership(); });
      simulation.run_for(1ms);
    }
  }
  Task<> poll_joint_membership() {
    const auto disk = co_await call_async<v1::Disk>("GetDisk", "name: 'data'");
    if (disk && joint_membership.next_members().empty()) {
      joint_membership = disk->layout().disks(0).overlay().logs(0).membership();
    }
  }

  wire::Membership joint_membership;
  const Indexes members = list_members("data");
};

class LostDataServerTest : public TimedRecoveryTest<SeparateCatalogTest> {
 protected:
  LostDataServerTest() : TimedRecoveryTest(5, 5) {
    create_data_disk();
    members = list_members("data");
  }

  Indexes members;
};

TEST_F(LostDataServerTest, RecoveryWorksAfterAControllerRestart) {
  storage.get_node(members[0]).kill();
  storage.get_node(members[1]).kill();
  restart_leader();
  simulation.run_for(10s);
  call_for_server("DeclareStorageServerLost", members[0]);
  const auto blocked = recover_storage();
  ASSERT_EQ(blocked.blocked_log_count(), 2);
  EXPECT_THAT(blocked.logs(0).reason(), HasSubstr(fmt::format("storage-{}", members[1])));
  call_for_server("DeclareStorageServerLost", members[1]);
  EXPECT_EQ(recover_storage().recovered_log_count(), 2);
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(LostMemberTest, RecoveryEndsWhileRepairsWaitForMachinesWithoutPower) {
  declare_servers_lost({members[0], members[1]});
  simulation.run_for(20s);
  EXPECT_EQ(recover_storage().recovered_log_count(), 2);
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(LostDataServerTest, RecoveryIsRepeatedAfterASurvivorHasRestartedDuringTheCopy) {
  const std::string chunk(kMiB, 'b');
  call("CreateDisk", "name: 'large' size: 16777216");
  const Indexes servers = list_members("large");
  const v1::Attachment owner = attach_disk("large");
  for (uint64_t offset = 0; offset < 16 * kMiB; offset += kMiB) {
    ASSERT_OK(write_disk(owner, offset, chunk));
  }
  simulation.run_for(10s);
  hosts[0].get_node().cut_power();
  for (const size_t index : servers) {
    storage.get_node(index).cut_power();
  }
  restart_servers({servers[0], servers[1]});
  for (const size_t index : list_spare_data_servers("large")) {
    set_device_bandwidth(index, 2 * kMiB);
  }
  simulation.run_for(10s);
  const auto plan = call<v1::StorageRecovery>("RecoverStorage", "disk: 'large' is_dry_run: true");
  ASSERT_GT(plan.logs_size(), 0);
  const size_t other_index = servers[plan.logs(0).source() == fmt::format("storage-{}", servers[0]) ? 1 : 0];

  const auto count_written_bytes = [&, spares = list_spare_data_servers("large")] {
    uint64_t byte_count = 0;
    for (const size_t index : spares) {
      byte_count += storage.get_node(index).get_disk().get_statistics().written_bytes;
    }
    return byte_count;
  };
  const uint64_t initial_byte_count = count_written_bytes();
  // The controller then recovers the logs by itself.
  accept_loss_of_server(servers[2]);
  ASSERT_TRUE(
      simulation.run_until([&] { return count_written_bytes() > initial_byte_count + 4 * kMiB; }, 1min));
  storage.restart_server(other_index);
  simulation.run_for(1min);

  ASSERT_OK(
      try_call<v1::Attachment>("AttachDisk", "name: 'large' host: 'host-1' mode: ATTACH_MODE_TAKEOVER"));
  detach_disk("large");
  EXPECT_TRUE(export_volume("disk: 'large' ranges { offset: 15728640 length: 1048576 }") ==
              (Chunks{{15 * kMiB, chunk}}));
}

TEST_F(LostMemberTest, RecoveryEndsAMoveWhoseOldMembersHaveNoTrustedQuorum) {
  const DiskSnapshot snapshot = storage.get_node(members[2]).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(10s);
  hosts[0].get_node().cut_power();
  ASSERT_NO_FATAL_FAILURE(start_joint_membership());
  storage.get_node(members[1]).cut_power();
  storage.get_node(members[2]).cut_power();
  restore_server(members[2], snapshot);
  storage.restart_server(members[1]);
  simulation.run_for(1min);
  ASSERT_FALSE(get_data_log("data").membership().next_members().empty());

  EXPECT_THAT(recover_storage().logs(),
              testing::Contains(testing::Property(&v1::LogRecovery::subject, "disk data")));
  ASSERT_OK(try_call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER"));
  detach_disk("data");
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(LostMemberTest, RecoveryOfAMoveKeepsTheLearnerInsteadOfAMemberThatLags) {
  const DiskSnapshot snapshot = storage.get_node(members[2]).get_disk().take_snapshot();
  storage.get_node(members[1]).cut_power();
  write_block('b');
  simulation.run_for(10s);
  hosts[0].get_node().cut_power();
  ASSERT_NO_FATAL_FAILURE(start_joint_membership());
  const size_t learner_index = storage.get_server_index(joint_membership.next_members(2));
  storage.get_node(members[2]).cut_power();
  restore_server(members[2], snapshot);
  storage.restart_server(members[1]);
  simulation.run_for(1min);
  ASSERT_FALSE(get_data_log("data").membership().next_members().empty());

  EXPECT_THAT(recover_storage().logs(0).members(),
              testing::Contains(fmt::format("storage-{}", learner_index)));
}

TEST_F(LostDataServerTest, LossBeforeTheRecordedFinalPositionIsCertainAfterAFailover) {
  storage.get_node(members[0]).kill();
  write_block('b');
  detach_disk("data");
  declare_servers_lost({members[1], members[2]});
  restart_leader();
  storage.restart_server(members[0]);
  simulation.run_for(10s);
  EXPECT_EQ(recover_storage().logs(0).data_loss(), v1::DATA_LOSS_CERTAIN);

  // That position is no longer part of the log.
  ASSERT_TRUE(wait_until_healthy());
  const Indexes servers = list_members("data");
  declare_servers_lost({servers[1], servers[2]});
  EXPECT_EQ(recover_storage("is_dry_run: true").logs(0).data_loss(), v1::DATA_LOSS_POSSIBLE);
}

TEST_F(LostMemberTest, PauseOfTheLeaderTakesNoServerDown) {
  controllers.get_options().node_timeout = 3s;
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(15s);
  for (int round = 0; round < 10; ++round) {
    Node& leader = controllers.get_node(*controllers.find_leader());
    leader.freeze();
    simulation.run_for(3s);
    leader.thaw();
    for (Duration delay = 0ms; delay < 2s; delay += 20ms) {
      ASSERT_THAT(call<v1::StorageServerList>("ListStorageServers").servers(),
                  testing::Each(testing::Property(&v1::StorageServer::state, v1::NODE_STATE_UP)));
      simulation.run_for(20ms);
    }
    simulation.run_for(3100ms);
  }
}

TEST_F(LostMemberTest, RecoveryOfADiskIncludesItsBaseImage) {
  const Chunks chunks{{0, std::string(4096, 'i')}};
  import_image("base", kMiB, chunks);
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  const auto base = call<v1::Disk>("GetDisk", "name: 'clone'").layout().disks(0).base().logs(0).membership();
  declare_servers_lost(
      {storage.get_server_index(base.members(0)), storage.get_server_index(base.members(1))});
  EXPECT_THAT(recover_storage("disk: 'clone'").logs(),
              testing::Contains(testing::Property(&v1::LogRecovery::subject, "image base")));
  EXPECT_EQ(export_volume("disk: 'clone'"), chunks);
}

TEST_F(LostMemberTest, FormerMemberRestoresABlockBeforeItsReplicaIsRemoved) {
  storage.get_node(members[2]).kill();
  write_block('b');
  detach_disk("data");
  simulation.run_for(10s);
  storage.get_node(members[0]).kill();
  ASSERT_GT(storage.get_node(members[1]).get_disk().corrupt_pattern(block), 0);
  storage.restart_server(members[2]);
  simulation.run_for(10s);
  call_for_server("DeclareStorageServerLost", members[0]);
  ASSERT_TRUE(wait_until([&] { return !is_member("data", members[0]); }, 5min));
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 1; }, 2min));

  storage.restart_server(members[0]);
  EXPECT_TRUE(wait_until([&] { return count_replicas(members[0]) == 0; }));
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 0; }, 2min));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(LostMemberTest, FormerMemberRestoresABlockThatBecameCorruptAfterItsReplacement) {
  detach_disk("data");
  simulation.run_for(10s);
  declare_servers_lost({members[0]});
  ASSERT_TRUE(wait_until([&] { return !is_member("data", members[0]); }, 5min));
  simulation.run_for(10s);
  for (const size_t index : list_members("data")) {
    ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(block), 0);
  }
  ASSERT_EQ(call<v1::StorageVerification>("VerifyStorage").mismatched_log_count(), 1);
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 1; }));

  storage.restart_server(members[0]);
  EXPECT_TRUE(wait_until([&] { return count_replicas(members[0]) == 0; }));
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 0; }, 2min));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(LostDataServerTest, FormerMemberRestoresABlockWhileItsSuccessorIsDown) {
  const Indexes spares = list_spare_data_servers("data");
  detach_disk("data");
  simulation.run_for(10s);
  storage.get_node(members[0]).kill();
  for (const size_t index : {members[1], members[2]}) {
    ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(block), 0);
  }
  simulation.run_for(10s);
  call_for_server("DeclareStorageServerLost", members[0]);
  ASSERT_TRUE(wait_until([&] { return !is_member("data", members[0]); }, 5min));
  for (const size_t index : spares) {
    storage.get_node(index).kill();
  }
  simulation.run_for(10s);
  ASSERT_EQ(get_health().damaged_log_count(), 1);

  storage.restart_server(members[0]);
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 0; }, 2min));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(LostMemberTest, DataThatVersion01QuarantinedIsKeptWhileALogIsDamaged) {
  detach_disk("data");
  simulation.run_for(10s);
  Node& node = storage.get_node(members[0]);
  node.kill();
  ASSERT_OK(simulation.run(node.get_disk().rename_path(
      "/storage/identity",
      fmt::format("/storage/quarantined-{:016x}", storage.get_server(members[0]).server_id()))));
  for (const size_t index : {members[1], members[2]}) {
    ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(block), 0);
  }
  storage.restart_server(members[0]);
  simulation.run_for(2min);
  ASSERT_EQ(get_health().damaged_log_count(), 1);
  EXPECT_EQ(storage.get_status(members[0]).retained_server_ids_size(), 1);

  attachment = attach_disk("data");
  write_block('b');
  EXPECT_TRUE(wait_until([&] { return storage.get_status(members[0]).retained_server_ids().empty(); }, 2min));
}

// The parameter is whether the former member returns with a replica that is quarantined.
class OnlySpareServerTest : public RepairTest, public testing::WithParamInterface<bool> {
 protected:
  OnlySpareServerTest() : RepairTest(4) {}
};

TEST_P(OnlySpareServerTest, FormerMemberReplacesItsLostSuccessor) {
  const size_t former_index = list_members("data").front();
  const size_t successor_index = list_spares("data").front();
  const DiskSnapshot snapshot = storage.get_node(former_index).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(2s);
  declare_servers_lost({former_index});
  ASSERT_TRUE(wait_until([&] { return is_member("data", successor_index); }));
  ASSERT_TRUE(wait_until_healthy());
  declare_servers_lost({successor_index});
  if (GetParam()) {
    storage.get_node(former_index).get_disk().restore_snapshot(snapshot);
  }
  storage.restart_server(former_index);
  ASSERT_TRUE(wait_until([&] { return is_member("data", former_index); }, 2min));
  storage.restart_server(successor_index);
  expect_intact_disk();
}

INSTANTIATE_TEST_SUITE_P(, OnlySpareServerTest, testing::Bool());

// All members lose power, and the shard of the second is damaged. The third has missed the last write.
class DamagedMemberTest : public LostMemberTest {
 protected:
  void write_on_two_members(const std::function<void()>& write) {
    storage.get_node(members[2]).kill();
    old_snapshot = storage.get_node(members[0]).get_disk().take_snapshot();
    write();
  }
  void cut_power_of_storage() {
    for (Node* node : storage.get_nodes()) {
      node->cut_power();
    }
    std::ranges::for_each(controllers.get_nodes(), &Node::restart);
    EXPECT_OK(storage.get_node(members[1])
                  .get_disk()
                  .corrupt_byte(get_shard_path(members[1]) + "/index/entries", 0));
  }
  void cut_power_after_write() {
    write_on_two_members([this] { write_block('b'); });
    hosts[0].get_node().cut_power();
    cut_power_of_storage();
  }
  void roll_back_first_member() { storage.get_node(members[0]).get_disk().restore_snapshot(old_snapshot); }
  void restart_storage() {
    std::ranges::for_each(storage.get_nodes(), &Node::restart);
    simulation.run_for(1min);
  }
  bool take_over_after_restart() {
    restart_storage();
    return try_call("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER").has_value();
  }
  void expect_no_takeover_until_declaration() {
    ASSERT_FALSE(take_over_after_restart());
    // A dropped batch is no longer visible to this start.
    ASSERT_FALSE(take_over_after_restart());
    accept_loss_of_server(members[1]);
    simulation.run_for(20s);
  }
  // Expects that the takeover waits for a recovery, also after the shard has started with an empty engine.
  void expect_takeover_after_recovery() {
    ASSERT_NO_FATAL_FAILURE(expect_no_takeover_until_declaration());
    ASSERT_FALSE(take_over_after_restart());
    const v1::StorageRecovery recovery = recover_storage();
    ASSERT_EQ(recovery.lossy_log_count(), 1);
    EXPECT_EQ(recovery.logs(0).data_loss(), v1::DATA_LOSS_POSSIBLE);
    EXPECT_TRUE(take_over_after_restart());
  }

  DiskSnapshot old_snapshot;
};

// No server can tell this case from an unwitnessed rollback.
TEST_F(DamagedMemberTest, RecoveryKeepsAnIntactLastBatch) {
  cut_power_after_write();
  ASSERT_NO_FATAL_FAILURE(expect_no_takeover_until_declaration());
  EXPECT_TRUE(take_over_after_restart());
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

TEST_F(DamagedMemberTest, CorruptLastBatchIsNotReadAsOlderData) {
  cut_power_after_write();
  ASSERT_GT(storage.get_node(members[0]).get_disk().corrupt_pattern(block), 0);
  expect_takeover_after_recovery();
}

// The declaration gives up the writes that an undetected rollback has erased elsewhere.
TEST_F(DamagedMemberTest, UnwitnessedRollbackIsNotReadAsOlderDataUntilTheThirdServerIsDeclaredLost) {
  cut_power_after_write();
  roll_back_first_member();
  ASSERT_NO_FATAL_FAILURE(expect_no_takeover_until_declaration());
  EXPECT_TRUE(take_over_after_restart());
}

TEST_F(DamagedMemberTest, FinalPositionOfAnEarlierOwnerDoesNotHideARollback) {
  detach_disk("data");
  write_on_two_members([this] {
    attachment = attach_disk("data");
    write_block('b');
  });
  hosts[0].get_node().cut_power();
  cut_power_of_storage();
  roll_back_first_member();
  EXPECT_FALSE(take_over_after_restart());
}

TEST_F(DamagedMemberTest, RollbackOfADetachedDiskIsNotReadAsOlderData) {
  write_on_two_members([this] {
    write_block('b');
    detach_disk("data");
  });
  hosts[0].get_node().cut_power();
  cut_power_of_storage();
  roll_back_first_member();
  EXPECT_FALSE(take_over_after_restart());
}

TEST_F(DamagedMemberTest, RunningOwnerNeedsNoOperator) {
  write_on_two_members([this] { write_block('b'); });
  cut_power_of_storage();
  restart_storage();
  write_block('c');
  expect_intact_disk();
}

TEST_F(DamagedMemberTest, ImagesAndDisksWithoutAnOwnerNeedNoOperator) {
  const Chunks chunks{{0, std::string(4096, 'i')}};
  // Placement is balanced, so the damaged server gets a replica of each kind.
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    import_image(fmt::format("base-{}", index), kMiB, chunks);
    create_disk(fmt::format("unused-{}", index));
    create_disk(fmt::format("released-{}", index));
    call("CreateVm", fmt::format("spec {{ name: 'vm' workload {{}} }} disks: 'released-{}'", index));
    call("DeleteVm", "name: 'vm'");
  }
  simulation.run_for(5s);
  write_on_two_members([this] {
    write_block('b');
    detach_disk("data");
  });
  hosts[0].get_node().cut_power();
  cut_power_of_storage();
  EXPECT_TRUE(take_over_after_restart());
  expect_intact_disk();
}

// The parameter is whether the survivor has any record.
class PartlyCopiedSurvivorTest : public LostMemberTest, public testing::WithParamInterface<bool> {};

TEST_P(PartlyCopiedSurvivorTest, RecoveryReportsTheMixtureAndLaterWritesWin) {
  constexpr uint64_t kSize = 24 * kMiB;
  create_disk("mixed");
  const Indexes indexes = list_members("mixed");
  if (GetParam()) {
    fill_disk("mixed", kSize, 'a');
  }
  simulation.run_for(2s);
  storage.get_node(indexes[2]).kill();
  // More records than the test appends after the recovery.
  for (int count = 0; count < 2; ++count) {
    fill_disk("mixed", kSize, 'b');
  }
  set_device_bandwidth(indexes[2], 2 * kMiB);
  storage.restart_server(indexes[2]);
  ASSERT_TRUE(wait_until([&] { return storage.get_status(indexes[2]).appended_bytes() > kSize / 2; }));
  declare_servers_lost({indexes[0], indexes[1]});
  set_device_bandwidth(indexes[2], 0);

  const v1::StorageRecovery recovery = recover_storage("disk: 'mixed'");
  ASSERT_EQ(recovery.recovered_log_count(), 2) << recovery.DebugString();
  EXPECT_EQ(recovery.logs(0).data_loss(), v1::DATA_LOSS_CERTAIN);
  EXPECT_THAT(recovery.logs(0).loss_description(), HasSubstr("mixes older and newer sectors"));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage", "disk: 'mixed'").problems(), testing::IsEmpty());

  // One member misses an overwrite of a sector that had a lost version, and must not win with that.
  const size_t absent_index = list_members("mixed").back();
  storage.get_node(absent_index).kill();
  fill_disk("mixed", 4096, 'c');
  storage.restart_server(absent_index);
  simulation.run_for(10s);
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage", "disk: 'mixed'").problems(), testing::IsEmpty());
  EXPECT_EQ(export_volume("disk: 'mixed'").at(0).substr(0, 8192),
            std::string(4096, 'c') + std::string(4096, 'b'));
  for (const size_t index : list_members("mixed")) {
    const wire::LogLayout log = get_data_log("mixed");
    wire::ResolvePartialCopyRequest request;
    request.set_after_sequence(
        storage.probe_replica(index, LogId(log.log_id())).value().state().last().sequence());
    ASSERT_OK_AND_ASSIGN(const auto response,
                         storage.get_admin_node().run(
                             repair::ReplicaCaller(storage.get_admin_pool(), log)
                                 .call(storage.get_server(index), wire::kResolvePartialCopy, request)));
    EXPECT_FALSE(response.has_newer_version()) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(, PartlyCopiedSurvivorTest, testing::Bool());

}  // namespace
}  // namespace handoff::sim
