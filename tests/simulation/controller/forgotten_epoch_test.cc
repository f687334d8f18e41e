// A forced recovery from a server that lacks the epochs since an etcd backup, in its replicas of both the
// disk and the catalog.

#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

// The parameter is the number of attaches after the backup. After 1, the forgotten epoch is the one that
// follows the backup's. The spare servers are decommissioned until a recovery needs them.
class ForgottenEpochTest : public RepairTest, public testing::WithParamInterface<int> {
 protected:
  ForgottenEpochTest() : RepairTest(7) {
    for (const size_t index : spares) {
      call_for_server("DecommissionStorageServer", index);
    }
    EXPECT_TRUE(wait_until_healthy());
    detach_disk("data");
  }

  // Returns the last attachment, which has written 'b' to two blocks.
  v1::Attachment write_forgotten_branch() {
    for (int attach_count = 1; attach_count < GetParam(); ++attach_count) {
      fill_disk("data", 4096, 'b');
    }
    v1::Attachment owner = attach_disk("data");
    EXPECT_OK(write_disk(owner, 0, std::string(8192, 'b')));
    return owner;
  }

  // The servers must be in service before the catalog is lost, and stay down so that it does not move to
  // them.
  void prepare_new_servers(const Indexes& indexes) {
    for (const size_t index : indexes) {
      storage.get_node(index).kill();
      call_for_server("RecommissionStorageServer", index);
    }
    simulation.run_for(6s);
  }

  void recover_storage(const Indexes& lost_indexes, const Indexes& new_indexes) {
    declare_servers_lost(lost_indexes);
    lost_server_indexes.insert(lost_indexes.begin(), lost_indexes.end());
    for (const size_t index : new_indexes) {
      storage.restart_server(index);
    }
    simulation.run_for(2s);
    auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
    if (recovery.is_incomplete()) {
      ASSERT_TRUE(wait_until([&] { return controllers.is_catalog_writable(); })) << recovery.DebugString();
      recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
    }
    ASSERT_EQ(recovery.recovered_log_count(), 2) << recovery.DebugString();
    ASSERT_THAT(call<v1::RecordConfirmation>("ConfirmRecords", "all: true").refused(), testing::IsEmpty());
  }

  // Only survivor_index misses the forgotten branch, and only lost_indexes have it.
  void forget_epochs_and_recover(size_t survivor_index, const Indexes& lost_indexes,
                                 const Indexes& new_indexes, const std::function<void()>& stop_owner) {
    prepare_new_servers(new_indexes);
    const auto backup = controllers.get_store().create_backup();
    storage.get_node(survivor_index).kill();
    forgotten_epoch = write_forgotten_branch().epoch();
    stop_owner();
    for (const size_t index : lost_indexes) {
      storage.get_node(index).kill();
    }
    restore_backup(backup);
    storage.restart_server(survivor_index);
    recover_storage(lost_indexes, new_indexes);
  }

  // Writes more records than the forgotten branch has, and none to its second block.
  v1::Attachment write_new_branch() {
    auto owner = call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
    EXPECT_GT(owner.epoch(), forgotten_epoch);
    block.assign(4096, 'c');
    for (int write_count = 0; write_count < 10; ++write_count) {
      EXPECT_OK(write_disk(owner, 0, block));
    }
    return owner;
  }

  void restart_lost_servers() {
    for (const size_t index : lost_server_indexes) {
      storage.restart_server(index);
    }
    simulation.run_for(2min);
  }

  void expect_new_branch() {
    EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, block}}));
    EXPECT_TRUE(wait_until_healthy());
    EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), testing::IsEmpty());
  }

  const Indexes members = list_members("data");
  const Indexes spares = list_spares("data");
  const Indexes lost_members{members[0], members[1]};
  const std::function<void()> detach_owner = [this] { detach_disk("data"); };
  std::set<size_t> lost_server_indexes;
  uint64_t forgotten_epoch = 0;
};

// With one new server, a lost server stays a member.
TEST_P(ForgottenEpochTest, ReturningMemberDoesNotUndoARecovery) {
  ASSERT_NO_FATAL_FAILURE(forget_epochs_and_recover(members[2], lost_members, {spares[0]}, detach_owner));
  write_new_branch();
  detach_disk("data");

  restart_lost_servers();
  expect_new_branch();
}

TEST_P(ForgottenEpochTest, SecondRecoveryDoesNotPreferAFormerMember) {
  const Indexes new_members{spares[0], spares[1]};
  ASSERT_NO_FATAL_FAILURE(forget_epochs_and_recover(members[2], lost_members, new_members, detach_owner));
  write_new_branch();
  detach_disk("data");

  prepare_new_servers({spares[2]});
  for (const size_t index : new_members) {
    storage.get_node(index).kill();
  }
  storage.restart_server(members[0]);
  ASSERT_NO_FATAL_FAILURE(recover_storage(new_members, {spares[2]}));
  restart_lost_servers();
  expect_new_branch();
}

TEST_P(ForgottenEpochTest, FormerOwnerDoesNotDisplaceTheNewOne) {
  ASSERT_NO_FATAL_FAILURE(forget_epochs_and_recover(members[2], lost_members, {spares[0], spares[1]},
                                                    [this] { hosts[0].get_node().freeze(); }));
  const v1::Attachment owner = write_new_branch();

  hosts[0].get_node().thaw();
  simulation.run_for(30s);
  const auto disk = call<v1::Disk>("GetDisk", "name: 'data'");
  EXPECT_EQ(disk.owner().host(), "host-1");
  EXPECT_EQ(disk.owner().epoch(), owner.epoch());
  EXPECT_OK(write_disk(owner, 0, block));
  restart_lost_servers();
  detach_disk("data");
  expect_new_branch();
}

// The first recovery leaves epochs that are a year ahead of the clock of the second.
TEST_P(ForgottenEpochTest, RecoverySkipsEpochsThatAreAheadOfItsClock) {
  const auto step_clocks = [this](Duration step) {
    for (Node* node : controllers.get_nodes()) {
      node->get_clock().step_wall_time(step);
    }
  };
  const Indexes new_members{spares[0], spares[1]};
  prepare_new_servers(new_members);
  step_clocks(365 * 24h);
  ASSERT_NO_FATAL_FAILURE(recover_storage(lost_members, new_members));
  step_clocks(-365 * 24h);
  fill_disk("data", 4096, 'a');
  ASSERT_NO_FATAL_FAILURE(forget_epochs_and_recover(members[2], new_members, {spares[2]}, detach_owner));
  write_new_branch();
  detach_disk("data");

  restart_lost_servers();
  expect_new_branch();
}

// The backup's owner was frozen during the forgotten takeovers, and continues after the recovery.
TEST_P(ForgottenEpochTest, ReturningMemberDoesNotUndoTheWritesOfAContinuingOwner) {
  const auto owner = call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1'");
  simulation.run_for(5s);
  hosts[1].get_node().freeze();
  ASSERT_NO_FATAL_FAILURE(forget_epochs_and_recover(members[2], lost_members, {spares[0]},
                                                    [this] { hosts[0].get_node().cut_power(); }));
  hosts[1].get_node().thaw();
  block.assign(4096, 'c');
  ASSERT_OK(write_disk(owner, 0, block));
  hosts[1].get_node().cut_power();

  restart_lost_servers();
  call("DetachDisk", "name: 'data' allow_takeover: true");
  expect_new_branch();
}

INSTANTIATE_TEST_SUITE_P(, ForgottenEpochTest, testing::Values(1, 4));

}  // namespace
}  // namespace handoff::sim
