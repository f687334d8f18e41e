// The removal of a replica that has the last intact copy of a block or of a write.

#include "base/io/file_util.h"
#include "protocol/min_epoch.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/storage/copy_verification_test.h"

namespace handoff::storage {
namespace {

class RetirementTest : public CopyVerificationTest {
 protected:
  RetirementTest() { write_committed_records({0, 1, 2}, 2); }

  // Leaves the only intact copy of the first block on server 0, and replaces that server with server 3.
  void replace_last_intact_member() {
    storage.get_node(0).kill();
    corrupt_block(1, get_write(1));
    corrupt_block(2, get_write(1));
    ASSERT_OK(admin.run(replace_server(0, 3)));
    ASSERT_FALSE(first_host.check_data(3, get_write(1), last));
    simulation.run_for(5s);
  }

  bool has_former_replica() { return storage.probe_replica(0, LogId(log.log_id())).value().has_state(); }
};

TEST_F(RetirementTest, LostExtentThatVersion020StoredIsSalvaged) {
  replace_last_intact_member();
  for (const size_t index : {0, 1, 2, 3}) {
    restart_with_damage(index, {.should_remove_later_attributes = true});
  }
  ASSERT_OK(admin.run(repair::retire_replica(pool, log, storage.get_server(0))));
  EXPECT_FALSE(has_former_replica());
  EXPECT_TRUE(first_host.check_data(3, get_write(1), last));
}

// Server 0 is to replace its successor, which therefore cannot copy the block.
TEST_F(RetirementTest, OtherMembersSalvageFromAQuarantinedReplicaThatBlocksARebuild) {
  replace_last_intact_member();
  storage.get_node(3).kill();
  restart_server(0);
  wire::ProbeRequest rollback_proof;
  rollback_proof.mutable_witness()->set_durable_counter(1000);
  const repair::ReplicaCaller caller(pool, log);
  std::ignore = admin.run(caller.call(storage.get_server(0), wire::kProbe, rollback_proof));
  simulation.run_for(10s);
  ASSERT_EQ(storage.probe_replica(0, LogId(log.log_id())).value().status(), wire::LOG_STATUS_QUARANTINED);

  ASSERT_OK(admin.run(
      repair::retire_replica(pool, log, storage.get_server(0), ServerId(storage.get_server(3).server_id()))));
  EXPECT_FALSE(has_former_replica());
  EXPECT_TRUE(first_host.check_data(1, get_write(1), last));
}

TEST_F(RetirementTest, ReplicaThatMissedAForcedRecoverySavesItsLaterWrites) {
  storage.get_node(0).kill();
  ASSERT_OK(admin.run(replace_server(0, 3)));
  restart_server(0);
  const TestWrite lost{last, Epoch(3), 50, {5 * kMiB, kBlockSize}, last.sequence + 1};
  first_host.log.mutable_membership()->set_number(1);
  first_host.replicate_record({0}, lost);
  log.mutable_membership()->set_number(wire::kMinEpochStride);
  (*log.mutable_recovered_positions())[storage.get_server(0).server_id()] = wire::encode_position(last);

  ASSERT_OK(admin.run(repair::retire_replica(pool, log, storage.get_server(0))));
  EXPECT_FALSE(has_former_replica());
  sim::Node& node = storage.get_node(0);
  const std::string path =
      fmt::format("/storage/{:016x}/shard-{}/lost-writes-{}-3-3.data", storage.get_server(0).server_id(),
                  log.log_id() % storage.get_server(0).shard_count(), log.log_id());
  ASSERT_OK_AND_ASSIGN(const Buffer data, node.run(read_file(node.get_runtime().get_file_system(), path)));
  EXPECT_TRUE(data.as_string_view() == lost.get_data().as_string_view());
}

}  // namespace
}  // namespace handoff::storage
