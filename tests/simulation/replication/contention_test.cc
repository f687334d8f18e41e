// A fence that loses its race must not cost the group its running owner.

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class ContendedHandoffTest : public AttachedGroupTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK(prepare_handoff(first, second));
    simulation.run_for(100ms);
  }
};

TEST_F(ContendedHandoffTest, DestinationSupersedesFailedTakeoverThatBlocksItsResume) {
  fence_replica(0, second.group->get_epoch() + 3);
  storage.get_node(1).kill();

  ASSERT_OK(second.run(second.group->record_resumed(), 6s));
  EXPECT_TRUE(second.can_serve());
  EXPECT_EQ(second.read_block(0).value(), 1);
  EXPECT_EQ(first.node.run(first.group->resolve_in_doubt()), InDoubtOutcome::kDestinationResumed);
  EXPECT_OK(second.write_block(0, 2));
}

TEST_F(ContendedHandoffTest, ResumedDestinationSurvivesTheFenceOfAFailedAbort) {
  // A source in doubt has found the lease expired, and the destination resumes before the fence arrives.
  ASSERT_OK(second.run(second.group->record_resumed()));
  EXPECT_ERROR(first.run(first.group->abort_release()), ErrorCode::kNotOwner);
  simulation.run_for(wire::kLeaseDuration);

  ASSERT_OK(second.run(second.group->wait_until_serving(), 3s));
  EXPECT_OK(second.write_block(0, 2));
}

TEST_F(ContendedHandoffTest, SourceInDoubtReacquiresAfterUncommittedResume) {
  partition_servers(second, {1, 2});
  EXPECT_ERROR(second.run(second.group->record_resumed(), 10ms), ErrorCode::kTimeout);
  crash_host(second);
  // The replica with the RESUMED record is in the first quorum that answers.
  simulation.get_topology().set_link_options(storage.get_node(2), first.node, sim::LinkOptions{.delay = 5ms});

  EXPECT_EQ(first.node.run(first.group->resolve_in_doubt(), {.timeout = 4s}), InDoubtOutcome::kReacquired);
  EXPECT_OK(first.write_block(0, 2));
  expect_identical_replicas();
}

TEST_F(ContendedHandoffTest, SourceInDoubtGivesUpIfTheResumeMayHaveCommitted) {
  partition_servers(second, {2});
  ASSERT_OK(second.run(second.group->record_resumed()));
  crash_host(second);
  storage.get_node(1).kill();

  const auto outcome = first.start(first.group->resolve_in_doubt());
  EXPECT_FALSE(simulation.run_until([&] { return outcome.is_ready() || first.can_serve(); }, 29s));
  EXPECT_EQ(first.node.run(outcome.wait(), {.timeout = 2s}), InDoubtOutcome::kLost);
  EXPECT_ERROR(first.run(first.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST(ContendedAttachTest, DelayedFenceDoesNotDisplaceTheWinner) {
  for (Duration start_delay = 60ms; start_delay < 700ms; start_delay += 20ms) {
    ReplicationCluster cluster;
    for (sim::Node* server : cluster.storage.get_nodes()) {
      cluster.simulation.get_topology().set_link_options(cluster.first.node, *server,
                                                         sim::LinkOptions{.delay = 50ms});
    }
    // Only the first host sees this promise, so it fences at epoch 6, and the second at epoch 3.
    cluster.fence_replica(0, 3);
    cluster.partition_servers(cluster.second, {0});
    cluster.simulation.get_topology().set_link_options(cluster.storage.get_node(2), cluster.first.node,
                                                       sim::LinkOptions{.delay = 5ms});
    const Future<Result<>> first_result;
    cluster.first.open_group(cluster.layout);
    cluster.first.node.spawn([&](Runtime&) -> Task<> {
      first_result.set_value(co_await cluster.first.group->acquire(wire::OPEN_MODE_ACQUIRE));
    });
    cluster.simulation.run_for(start_delay);

    const bool is_second_owner = cluster.acquire_group(cluster.second).has_value();
    EXPECT_NE(cluster.first.run(first_result.wait()).has_value(), is_second_owner)
        << "start_delay_ms=" << to_milliseconds(start_delay);
  }
}

}  // namespace
}  // namespace handoff::replication
