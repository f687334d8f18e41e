// An owner continues only on data logs that have its committed records and no record of a later owner.

#include "replication/repair/forced_recovery.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class LostHistoryTest : public testing::Test, protected ReplicationCluster {
 protected:
  LostHistoryTest() : ReplicationCluster(1, {.server_count = 5}) { EXPECT_OK(acquire_group(first_host)); }

  void write_without_server_2() {
    storage.get_node(2).kill();
    ASSERT_OK(first_host.write_block(0, 2));
  }

  void recover_from_server_2() {
    // A server needs a peer's answer to start. The owner must not bring it up to date meanwhile.
    first_host.node.freeze();
    storage.restart_server(2);
    storage.get_node(0).kill();
    storage.get_node(1).kill();
    heal_and_drop_traffic(first_host);
    first_host.node.thaw();
    reset_connections(storage.get_admin_node());
    const repair::ForcedRecovery recovery{
        .members = {storage.get_server(2), storage.get_server(3), storage.get_server(4)}};
    for (wire::LogLayout* log : list_logs()) {
      ASSERT_OK(storage.get_admin_node().run(
          repair::force_recovery(storage.get_admin_pool(), *log, recovery, create_membership_store(*log))));
    }
    first_host.group->update_layout(layout);
  }

  // Restarts `first`, and returns its reacquisition.
  Task<Result<>> restart_owner() {
    const Epoch epoch = first_host.group->get_epoch();
    wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
    first_host.restart_process();
    first_host.open_group(layout);
    return first_host.group->reacquire_after_restart(epoch, std::move(checkpoints));
  }
};

TEST_F(LostHistoryTest, AbortedReleaseFailsAfterALossyRecovery) {
  write_without_server_2();
  ASSERT_OK(first_host.run(first_host.group->get_source().release_ownership(kMigrationId, "host-2")));
  recover_from_server_2();
  EXPECT_ERROR(first_host.run(first_host.group->get_source().abort_release()), ErrorCode::kNotOwner);
}

TEST_F(LostHistoryTest, RestartDoesNotFenceAnOwnerThatTheOwnershipLogLacks) {
  Task<Result<>> reacquisition = restart_owner();
  *layout.mutable_ownership_log() = storage.create_log({0, 1, 2});
  ASSERT_OK(acquire_group(second_host));
  ASSERT_OK(second_host.write_block(0, 2));

  EXPECT_ERROR(first_host.run(std::move(reacquisition)), ErrorCode::kNotOwner);
  EXPECT_OK(second_host.write_block(0, 3));
}

TEST_F(LostHistoryTest, RestartContinuesAfterAReacquisitionThatWasInterruptedAtAnyStep) {
  ASSERT_OK(first_host.write_block(0, 2));
  for (Duration timeout = 10us; timeout < 10ms; timeout += 50us) {
    std::ignore = first_host.run(restart_owner(), timeout);
  }
  ASSERT_OK(first_host.run(restart_owner()));
  EXPECT_EQ(first_host.read_block(0), 2);
}

}  // namespace
}  // namespace handoff::replication
