#include <gmock/gmock.h>

#include "base/io/combinators.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

using MetadataTest = LeaderFixture;

TEST_F(MetadataTest, StandbyLeadsOnlyAfterTheLeaderReleasesItsLease) {
  LeaderElection waiting(store, "b", "b:1");
  EXPECT_ERROR(simulation.run(run_with_timeout(waiting.acquire_leadership(true), 60s, "campaign")),
               ErrorCode::kTimeout);
  EXPECT_EQ(simulation.run(election.list_controllers())->size(), 2);
  simulation.run(election.release_lease());
  LeaderElection successor(store, "c", "c:1");
  EXPECT_OK(simulation.run(run_with_timeout(successor.acquire_leadership(false), 100ms, "campaign")));
}

TEST_F(MetadataTest, DeposedLeaderWritesNothing) {
  LeaderElection restarted(store, "a", "a:2");
  ASSERT_OK(simulation.run(restarted.acquire_leadership(true)));
  EXPECT_ERROR(simulation.run(election.commit_as_leader({{"key", "value"}})), ErrorCode::kNotOwner);
  EXPECT_THAT(store.create_backup(), testing::IsEmpty());
}

TEST_F(MetadataTest, LeaseIsInvalidBeforeItExpiresAndIsThenGivenUp) {
  store.is_available = false;
  EXPECT_TRUE(election.is_lease_valid());
  simulation.run_for(kLeaderLeaseDuration - simulation.get_elapsed_time());
  EXPECT_FALSE(election.is_lease_valid());
  simulation.run(election.wait_until_lost());
  EXPECT_LE(simulation.get_elapsed_time(), kMaxLeaseRenewalGap + store.delay);
}

// etcd's clock is slower here, as if it had extended the lease after an election.
TEST_F(MetadataTest, LeaseThatEtcdHasKeptBecomesValidAgain) {
  const Future<Error> loss;
  const int64_t lease_id = simulation.run(store.grant_lease(1min)).value();
  const LeaseKeeper lease(
      [this](LeaseFunction function) -> Task<Result<>> { co_return co_await function(store); }, lease_id,
      get_time(), loss);
  store.is_available = false;
  simulation.run_for(kLeaderLeaseDuration);
  EXPECT_FALSE(lease.is_valid());
  store.is_available = true;
  EXPECT_TRUE(simulation.run_until([&] { return lease.is_valid(); }, 2s));
  EXPECT_FALSE(loss.is_ready());
}

TEST_F(MetadataTest, DelayedDuplicateDoesNotOverwriteALaterTransaction) {
  store.lost_response_count = 2;
  ASSERT_OK(simulation.run(election.commit_as_leader({{"key", "old"}})));
  ASSERT_OK(simulation.run(election.commit_as_leader({{"key", "new"}})));
  store.replay_lost_transactions();
  EXPECT_EQ(store.create_backup().at("key"), "new");
}

TEST_F(MetadataTest, GroupsBatchesIntoFewTransactionsWithoutSplittingOne) {
  for (int batch_index = 0; batch_index < 120; ++batch_index) {
    const auto batch = writer.begin_batch();
    for (int index = 0; index < 10; ++index) {
      writer.write({fmt::format("{}/{}", batch_index, index), "value"});
    }
  }
  for (int transaction_index = 0; transaction_index < 10; ++transaction_index) {
    EXPECT_EQ(writer.take_transaction().size(), 120);
  }
  EXPECT_FALSE(writer.has_mutations());
}

TEST_F(MetadataTest, KeepsTransactionsWithinTheSizeLimit) {
  for (const char* key : {"a", "a", "b", "c"}) {
    writer.write({key, std::string(600 * kKiB, 'x')});
  }
  EXPECT_EQ(writer.take_transaction().size(), 1);
  EXPECT_EQ(writer.take_transaction().size(), 2);
  EXPECT_FALSE(writer.has_mutations());
}

TEST_F(MetadataTest, RefusesToLoadAnotherFormatVersionOrADamagedRecord) {
  stored::Cluster cluster;
  cluster.set_format_version(kFormatVersion + 1);
  stored::Disk disk;
  disk.set_name("d");
  disk.mutable_volume()->add_log_ids(7);
  for (const auto& [key, value, expected_text] :
       {std::tuple(format_key(cluster), cluster.SerializeAsString(), "format_version=3"),
        std::tuple(format_key(disk), disk.SerializeAsString(), "log_id=7"),
        std::tuple(format_key(disk), std::string("\xff"), "malformed")}) {
    const RecordMap records{{key, value}};
    const Result<> result = simulation.run(inventory.load_records(records));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected_text));
  }
}

TEST_F(MetadataTest, AControllerIsListedWheneverItsEarlierRegistrationExpires) {
  store.delay = 200ms;
  for (Duration downtime = kLeaderLeaseDuration - 2s; downtime < kLeaderLeaseDuration; downtime += 100ms) {
    const auto campaign_for = [&](LeaderElection& standby, Duration duration) {
      EXPECT_ERROR(simulation.run(run_with_timeout(standby.acquire_leadership(false), duration, "campaign")),
                   ErrorCode::kTimeout);
    };
    {
      LeaderElection crashed(store, "b", "b:1");
      campaign_for(crashed, 3s);
    }
    simulation.run_for(downtime);
    LeaderElection restarted(store, "b", "b:1");
    campaign_for(restarted, 10s);
    EXPECT_EQ(simulation.run(election.list_controllers())->size(), 2) << "downtime_ms=" << downtime / 1ms;
  }
}

}  // namespace
}  // namespace handoff::controller
