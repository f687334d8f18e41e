#include "replication/repair/forced_recovery.h"

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The data logs are on servers 0 to 2, and the ownership log is on servers 3 to 5.
class ForcedRecoveryTest : public testing::Test, protected ReplicationCluster {
 protected:
  ForcedRecoveryTest() : ReplicationCluster(1, {.server_count = 8}) {
    *layout.mutable_ownership_log() = storage.create_log({3, 4, 5});
  }

  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
    ASSERT_OK(first_host.write_block(0, 1));
    simulation.run_for(1s);
  }

  // The log loses all members but its last, which is down and returns.
  void recover_from_last_member(wire::LogLayout& log, Epoch promised_epoch) {
    const auto& members = log.membership().members();
    const size_t survivor_index = storage.get_server_index(members[2]);
    partition_servers(second_host, {survivor_index});
    // It serves only once a peer has answered.
    storage.restart_server(survivor_index);
    storage.get_node(storage.get_server_index(members[0])).kill();
    storage.get_node(storage.get_server_index(members[1])).kill();
    heal_and_drop_traffic(second_host);
    const repair::ForcedRecovery recovery{
        .members = {members[2], storage.get_server(6), storage.get_server(7)},
        .promised_epoch = promised_epoch};
    ASSERT_OK(storage.get_admin_node().run(
        repair::force_recovery(storage.get_admin_pool(), log, recovery, create_membership_store(log))));
  }
};

TEST_F(ForcedRecoveryTest, OwnerEndsIfTheSurvivorHasALongerTailOfAnEarlierEpoch) {
  partition_servers(first_host, {0, 1});
  for (int count = 0; count < 20; ++count) {
    first_host.start_write(0, 2);
  }
  simulation.run_for(10ms);
  crash_host(first_host);
  storage.get_node(2).kill();
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  ASSERT_OK(second_host.write_block(0, 3));
  simulation.run_for(2s);
  recover_from_last_member(*list_logs()[1], second_host.group->get_epoch());

  EXPECT_ERROR(second_host.read_block(0, 10s), ErrorCode::kNotOwner);
}

TEST_F(ForcedRecoveryTest, OwnerContinuesIfOnlyItsOwnershipRecordWasLost) {
  storage.get_node(5).kill();
  ASSERT_OK(complete_handoff(first_host, second_host));
  ASSERT_OK(second_host.write_block(0, 2));
  simulation.run_for(2s);
  recover_from_last_member(*layout.mutable_ownership_log(), second_host.group->get_epoch());
  simulation.run_for(5s);

  ASSERT_TRUE(second_host.can_serve());
  EXPECT_EQ(second_host.read_block(0).value(), 2);
  ASSERT_OK(complete_handoff(second_host, third_host));
  EXPECT_OK(third_host.write_block(0, 3));
}

TEST_F(ForcedRecoveryTest, DeposedOwnerDoesNotReacquireIfTheTakeoverRecordWasLost) {
  first_host.node.freeze();
  storage.get_node(5).kill();
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  ASSERT_OK(second_host.write_block(0, 2));
  crash_host(second_host);
  recover_from_last_member(*layout.mutable_ownership_log(), first_host.group->get_epoch() + 3);
  first_host.node.thaw();

  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving(), 10s), ErrorCode::kNotOwner);
  ASSERT_OK(acquire_group(third_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(third_host.read_block(0).value(), 2);
}

TEST_F(ForcedRecoveryTest, SourceInDoubtDoesNotReacquireIfTheResumedRecordWasLost) {
  storage.get_node(5).kill();
  ASSERT_OK(complete_handoff(first_host, second_host));
  ASSERT_OK(second_host.write_block(0, 2));
  crash_host(second_host);
  recover_from_last_member(*layout.mutable_ownership_log(), first_host.group->get_epoch());

  EXPECT_EQ(first_host.node.run(first_host.group->get_source().resolve_in_doubt(), {.timeout = 10s}),
            InDoubtOutcome::kLost);
}

}  // namespace
}  // namespace handoff::replication
