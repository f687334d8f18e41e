// A source that serves under the lease of its released epoch while it reacquires.

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The destination is prepared, and the source has lost storage.
class RetainedLeaseTest : public AttachedGroupTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK(prepare_handoff(first_host, second_host));
    simulation.get_topology().isolate_node(first_host.node);
  }

  void start_abort() {
    first_host.start(first_host.group->abort_release());
    simulation.run_for(1ms);
  }

  // After a surrender, the source reacquires while the lease of its released epoch is still valid.
  void expect_source_in_doubt_serves_only_at_new_epoch() {
    ASSERT_OK(second_host.run(second_host.group->surrender()));
    const auto outcome = first_host.start(first_host.group->resolve_in_doubt());
    ASSERT_TRUE(simulation.run_until([&] { return first_host.can_serve(); }, 1s));
    simulation.run_for(1us);
    EXPECT_TRUE(outcome.is_ready());
  }
};

TEST_F(RetainedLeaseTest, EndsBeforeATakeoverServes) {
  start_abort();
  ASSERT_TRUE(first_host.can_serve());
  third_host.open_group(layout);
  third_host.start(third_host.group->acquire(wire::OPEN_MODE_TAKEOVER));

  ASSERT_TRUE(simulation.run_until([&] { return third_host.can_serve(); }, 5s));
  EXPECT_FALSE(first_host.can_serve());
}

TEST_F(RetainedLeaseTest, EndsByTheMonotonicClock) {
  start_abort();
  first_host.node.get_clock().step_wall_time(-1min);
  ASSERT_TRUE(first_host.can_serve());
  simulation.run_for(3s);
  EXPECT_FALSE(first_host.can_serve());
}

TEST_F(RetainedLeaseTest, DoesNotApplyToASourceInDoubt) {
  first_host.start(first_host.group->resolve_in_doubt());
  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 5s));
}

TEST_F(RetainedLeaseTest, DoesNotApplyToTheReacquisitionOfASourceInDoubt) {
  simulation.get_topology().heal_partitions();
  expect_source_in_doubt_serves_only_at_new_epoch();
}

TEST_F(RetainedLeaseTest, DoesNotApplyToTheNextHandoff) {
  simulation.get_topology().heal_partitions();
  ASSERT_OK(first_host.run(first_host.group->abort_release()));
  ASSERT_OK(prepare_handoff(first_host, second_host));
  expect_source_in_doubt_serves_only_at_new_epoch();
}

}  // namespace
}  // namespace handoff::replication
