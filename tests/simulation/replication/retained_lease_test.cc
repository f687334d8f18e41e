// A source that serves under the lease of its released epoch while it reacquires.

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The source has released, and has then lost storage.
class RetainedLeaseTest : public HandoffProtocolTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK(start_handoff());
    simulation.get_topology().isolate_node(first_host.node);
  }

  void start_abort() {
    first_host.start(first_host.group->get_source().abort_release());
    simulation.run_for(1ms);
  }

  // After a surrender, the source reacquires while the lease of its released epoch is still valid.
  void expect_source_in_doubt_serves_only_at_new_epoch() {
    ASSERT_OK(second_host.run(abort_destination()));
    const auto outcome = first_host.start(first_host.group->get_source().resolve_in_doubt());
    ASSERT_TRUE(simulation.run_until([&] { return first_host.can_serve(); }, 1s));
    simulation.run_for(1us);
    EXPECT_TRUE(outcome.is_ready());
  }
};

TEST_P(RetainedLeaseTest, EndsBeforeATakeoverServes) {
  start_abort();
  ASSERT_TRUE(first_host.can_serve());
  third_host.open_group(layout);
  third_host.start(third_host.group->acquire_ownership(wire::OPEN_MODE_TAKEOVER));

  ASSERT_TRUE(simulation.run_until([&] { return third_host.can_serve(); }, 5s));
  EXPECT_FALSE(first_host.can_serve());
}

TEST_P(RetainedLeaseTest, EndsByTheMonotonicClock) {
  start_abort();
  first_host.node.get_clock().step_wall_time(-1min);
  ASSERT_TRUE(first_host.can_serve());
  simulation.run_for(3s);
  EXPECT_FALSE(first_host.can_serve());
}

TEST_P(RetainedLeaseTest, DoesNotApplyToASourceInDoubt) {
  first_host.start(first_host.group->get_source().resolve_in_doubt());
  EXPECT_FALSE(simulation.run_until([&] { return first_host.can_serve(); }, 5s));
}

TEST_P(RetainedLeaseTest, DoesNotApplyToTheReacquisitionOfASourceInDoubt) {
  simulation.get_topology().heal_partitions();
  expect_source_in_doubt_serves_only_at_new_epoch();
}

TEST_P(RetainedLeaseTest, DoesNotApplyToTheNextHandoff) {
  simulation.get_topology().heal_partitions();
  ASSERT_OK(first_host.run(first_host.group->get_source().abort_release()));
  ASSERT_OK(start_handoff());
  expect_source_in_doubt_serves_only_at_new_epoch();
}

INSTANTIATE_FOR_HANDOFF_PROTOCOLS(RetainedLeaseTest);

}  // namespace
}  // namespace handoff::replication
