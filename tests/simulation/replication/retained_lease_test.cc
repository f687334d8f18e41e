// A source that serves under the lease of its released epoch while it reacquires.

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The destination is prepared, and the source has lost storage.
class RetainedLeaseTest : public AttachedGroupTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK(prepare_handoff(first, second));
    simulation.get_topology().isolate_node(first.node);
  }

  void start_abort() {
    first.start(first.group->abort_release());
    simulation.run_for(1ms);
  }
};

TEST_F(RetainedLeaseTest, EndsBeforeATakeoverServes) {
  start_abort();
  ASSERT_TRUE(first.can_serve());
  third.open_group(layout);
  third.start(third.group->acquire(wire::OPEN_MODE_TAKEOVER));

  ASSERT_TRUE(simulation.run_until([&] { return third.can_serve(); }, 5s));
  EXPECT_FALSE(first.can_serve());
}

TEST_F(RetainedLeaseTest, EndsByTheWallClock) {
  start_abort();
  first.node.get_clock().step_wall_time(3s);
  EXPECT_FALSE(first.can_serve());
}

TEST_F(RetainedLeaseTest, IsNotExtendedByAnEarlierStopOfTheMonotonicClock) {
  first.node.get_clock().step_wall_time(2s);
  start_abort();
  simulation.run_for(1s);
  EXPECT_FALSE(first.can_serve());
}

TEST_F(RetainedLeaseTest, DoesNotApplyToASourceInDoubt) {
  first.start(first.group->resolve_in_doubt());
  EXPECT_FALSE(simulation.run_until([&] { return first.can_serve(); }, 5s));
}

}  // namespace
}  // namespace handoff::replication
