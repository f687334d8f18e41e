// A fence that loses its race must not cost the group its running owner.

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class ContendedHandoffTest : public AttachedGroupTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK_AND_ASSIGN(release, release_group(first_host, second_host));
    simulation.run_for(100ms);
  }

  wire::Release release;
};

TEST_F(ContendedHandoffTest, DestinationSupersedesFailedTakeoverThatBlocksItsResume) {
  fence_replica(0, Epoch(release.epoch() + 4));
  storage.get_node(1).kill();

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release), 6s));
  EXPECT_TRUE(second_host.can_serve());
  EXPECT_EQ(second_host.read_block(0).value(), 1);
  EXPECT_EQ(first_host.node.run(first_host.group->get_source().resolve_in_doubt()),
            InDoubtOutcome::kDestinationResumed);
  EXPECT_OK(second_host.write_block(0, 2));
}

TEST_F(ContendedHandoffTest, ResumedDestinationSurvivesTheFenceOfAFailedAbort) {
  // A source in doubt has found no record, and the destination resumes before the fence arrives.
  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release)));
  EXPECT_ERROR(first_host.run(first_host.group->get_source().abort_release()), ErrorCode::kNotOwner);
  simulation.run_for(wire::kLeaseDuration);

  ASSERT_OK(second_host.run(second_host.group->wait_until_serving(), 3s));
  EXPECT_OK(second_host.write_block(0, 2));
}

TEST_F(ContendedHandoffTest, SourceInDoubtReacquiresAfterUncommittedResume) {
  partition_servers(second_host, {1, 2});
  EXPECT_ERROR(second_host.run(second_host.group->get_destination().resume_released(release), 10ms),
               ErrorCode::kTimeout);
  crash_host(second_host);
  // The replica with the RESUMED record is in the first quorum that answers.
  simulation.get_topology().set_link_options(storage.get_node(2), first_host.node,
                                             sim::LinkOptions{.delay = 5ms});

  EXPECT_EQ(first_host.node.run(first_host.group->get_source().resolve_in_doubt(), {.timeout = 4s}),
            InDoubtOutcome::kReacquired);
  EXPECT_OK(first_host.write_block(0, 2));
  expect_identical_replicas();
}

TEST_F(ContendedHandoffTest, SourceInDoubtGivesUpIfTheResumeMayHaveCommitted) {
  partition_servers(second_host, {2});
  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release)));
  crash_host(second_host);
  storage.get_node(1).kill();

  const auto outcome = first_host.start(first_host.group->get_source().resolve_in_doubt());
  EXPECT_FALSE(simulation.run_until([&] { return outcome.is_ready() || first_host.can_serve(); }, 29s));
  EXPECT_EQ(first_host.node.run(outcome.wait(), {.timeout = 2s}), InDoubtOutcome::kLost);
  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST(ContendedAttachTest, DelayedFenceDoesNotDisplaceTheWinner) {
  for (Duration start_delay = 60ms; start_delay < 700ms; start_delay += 20ms) {
    ReplicationCluster cluster;
    for (sim::Node* server : cluster.storage.get_nodes()) {
      cluster.simulation.get_topology().set_link_options(cluster.first_host.node, *server,
                                                         sim::LinkOptions{.delay = 50ms});
    }
    // Only the first host sees this promise, so it fences at epoch 6, and the second at epoch 3.
    cluster.fence_replica(0, Epoch(3));
    cluster.partition_servers(cluster.second_host, {0});
    cluster.simulation.get_topology().set_link_options(cluster.storage.get_node(2), cluster.first_host.node,
                                                       sim::LinkOptions{.delay = 5ms});
    const Future<Result<>> first_result;
    cluster.first_host.open_group(cluster.layout);
    cluster.first_host.node.spawn([&](Runtime&) -> Task<> {
      first_result.set_value(co_await cluster.first_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE));
    });
    cluster.simulation.run_for(start_delay);

    const bool is_second_owner = cluster.acquire_group(cluster.second_host).has_value();
    EXPECT_NE(cluster.first_host.run(first_result.wait()).has_value(), is_second_owner)
        << "start_delay_ms=" << to_milliseconds(start_delay);
  }
}

}  // namespace
}  // namespace handoff::replication
