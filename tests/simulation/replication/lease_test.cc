#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

using LeaseTest = AttachedGroupTest;

TEST_F(LeaseTest, PartitionedOwnerStopsServingBeforeTakeoverDespiteClockDrift) {
  first_host.node.get_clock().set_drift(-50'000);
  second_host.node.get_clock().set_drift(50'000);
  for (sim::Node* server : storage.get_nodes()) {
    server->get_clock().set_drift(50'000);
  }
  simulation.run_for(2s);
  simulation.get_topology().isolate_node(first_host.node);

  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_TRUE(second_host.can_serve());
  EXPECT_FALSE(first_host.can_serve());
}

TEST_F(LeaseTest, TwoHostsServeWithoutTheLeaseWait) {
  const ScopedGuardRemoval removal("lease_wait");
  simulation.get_topology().isolate_node(first_host.node);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_TRUE(first_host.can_serve() && second_host.can_serve());
}

TEST_F(LeaseTest, FrozenOwnerNeverServesAfterTakeover) {
  // The responses to these heartbeats arrive during the freeze, and must count from when they were sent.
  const uint64_t request_count = first_host.pool->get_counters().request_count;
  ASSERT_TRUE(
      simulation.run_until([&] { return first_host.pool->get_counters().request_count > request_count; }));
  simulation.run_for(30us);
  first_host.node.freeze();
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  first_host.node.thaw();

  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 2s));
  EXPECT_ERROR(first_host.run(first_host.group->wait_until_serving()), ErrorCode::kNotOwner);
}

TEST_F(LeaseTest, WallClockStepsDoNotInterruptTheLease) {
  for (const Duration step : {-24h, 48h}) {
    first_host.node.get_clock().step_wall_time(step);
    EXPECT_FALSE(simulation.run_until([&] { return !first_host.can_serve(); }, 5s));
  }
}

TEST_F(LeaseTest, TakeoverWaitsForLeaseThatRestartedServersForgot) {
  simulation.get_topology().isolate_node(first_host.node);
  for (size_t index = 0; index < 3; ++index) {
    storage.restart_server(index);
  }
  ASSERT_TRUE(first_host.can_serve());
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_FALSE(first_host.can_serve());
}

TEST_F(LeaseTest, IdleOwnerNoticesTakeover) {
  second_host.open_group(layout);
  second_host.node.spawn([&](Runtime&) -> Task<> {
    EXPECT_OK(co_await second_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER));
  });

  ASSERT_TRUE(simulation.run_until([&] { return second_host.can_serve(); }, 3100ms));
  EXPECT_FALSE(first_host.can_serve());
  EXPECT_THAT(first_host.node.run(first_host.group->wait_until_lost(), {.timeout = 600ms}).message,
              testing::HasSubstr("host-2"));
  EXPECT_ERROR(first_host.read_block(0), ErrorCode::kNotOwner);
}

TEST_F(LeaseTest, OwnerServesAgainAfterPartitionWithoutTakeover) {
  simulation.get_topology().isolate_node(first_host.node);
  simulation.run_for(wire::kLeaseDuration - wire::kLeaseDriftMargin);
  EXPECT_FALSE(first_host.can_serve());
  simulation.run_for(30s);
  heal_and_drop_traffic(first_host);

  EXPECT_OK(first_host.run(first_host.group->wait_until_serving(), 1s));
  EXPECT_OK(first_host.write_block(0, 2));
}

TEST_F(LeaseTest, LeaseSurvivesRollingStorageRestart) {
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).restart();
    EXPECT_FALSE(simulation.run_until([&] { return !first_host.can_serve(); }, 4s));
  }
}

TEST_F(LeaseTest, ConditionalTakeoverRequiresExpiredLease) {
  // Another lease keeps the heartbeats to the same shards running.
  create_group();
  const wire::GroupLayout other_layout = create_group();
  ASSERT_EQ(other_layout.ownership_log().log_id() % 2, layout.ownership_log().log_id() % 2);
  auto other_group = first_host.node.call([&] { return OwnershipGroup(*first_host.pool, other_layout); });
  ASSERT_OK(first_host.run(other_group.acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER_IF_EXPIRED),
               ErrorCode::kFailedPrecondition);
  EXPECT_FALSE(simulation.run_until([&] { return !first_host.can_serve(); }, 5s));

  first_host.group.reset();
  simulation.run_for(wire::kLeaseDuration);
  EXPECT_LT(measure_time([&] { EXPECT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER_IF_EXPIRED)); }),
            10ms);
}

TEST_F(LeaseTest, IdleGroupsCostOneHeartbeatPerStorageShard) {
  std::vector<std::unique_ptr<OwnershipGroup>> groups;
  for (int count = 0; count < 200; ++count) {
    groups.push_back(std::move(first_host.group));
    layout = create_group();
    ASSERT_OK(acquire_group(first_host));
  }
  simulation.run_for(2s);
  const uint64_t request_count = first_host.pool->get_counters().request_count;
  simulation.run_for(10 * wire::kHeartbeatInterval);

  constexpr uint64_t kStorageShardCount = 6;
  EXPECT_EQ(first_host.pool->get_counters().request_count - request_count, 10 * kStorageShardCount);
  EXPECT_TRUE(first_host.node.call([&] { return std::ranges::all_of(groups, &OwnershipGroup::can_serve); }));
}

TEST_F(LeaseTest, PoolWithoutLeasesHasNoTimer) {
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  simulation.run_for(3s);
  EXPECT_EQ(first_host.node.get_executor().get_next_deadline(), kNoDeadline);
}

}  // namespace
}  // namespace handoff::replication
