#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

// The copy takes 1 s, and its last quarter needs the reservation.
constexpr GuestOptions kGuestWithMemory{.max_request_interval = 100ms, .memory_size = 100 * 64 * kKiB};
constexpr Duration kMinReservedDuration = 200ms;

class SwitchoverOrderTest : public testing::Test, public TestFleet {
 protected:
  struct Route {
    size_t source_index;
    size_t destination_index;
  };

  SwitchoverOrderTest() : TestFleet({.host_count = 4}) {}

  MigrationId start_copy(const VmOracle& vm, size_t destination_index) {
    return MigrationId(get_value(run(start_migration(vm, hosts.at(destination_index).get_name()))).id());
  }

  // Starts two equal migrations at once, and returns the time between their ends.
  Duration measure_gap(Route first_route, Route second_route) {
    const VmOracle& first_vm = create_vm(first_route.source_index, kGuestWithMemory);
    const VmOracle& second_vm = create_vm(second_route.source_index, kGuestWithMemory);
    const MigrationId first_id = start_copy(first_vm, first_route.destination_index);
    const MigrationId second_id = start_copy(second_vm, second_route.destination_index);
    const Duration first_duration = measure_duration(first_id);
    return abs(first_duration - measure_duration(second_id));
  }

  Duration measure_duration(MigrationId migration_id) {
    const wire::MigrationStatus status = finish_migration(migration_id);
    EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
    return Duration(std::reduce(status.phase_durations_ns().begin(), status.phase_durations_ns().end()));
  }

  // The first migration has the reservation when `node` freezes. Returns the duration of the second.
  Duration measure_after_freeze(Route first_route, Route second_route, Node& node) {
    const VmOracle& first_vm = create_vm(first_route.source_index, kGuestWithMemory);
    const VmOracle& second_vm = create_vm(second_route.source_index, kGuestWithMemory);
    start_copy(first_vm, first_route.destination_index);
    simulation.run_for(100ms);
    const MigrationId second_id = start_copy(second_vm, second_route.destination_index);
    simulation.run_for(800ms);
    node.freeze();
    return measure_duration(second_id);
  }
};

TEST_F(SwitchoverOrderTest, SwitchoversOfOneSourceDoNotCoincide) {
  EXPECT_GT(measure_gap({0, 1}, {0, 2}), kMinReservedDuration);
}

TEST_F(SwitchoverOrderTest, SwitchoversToOneDestinationDoNotCoincide) {
  EXPECT_GT(measure_gap({0, 2}, {1, 2}), kMinReservedDuration);
}

TEST_F(SwitchoverOrderTest, OppositeDirectionsDoNotWaitForEachOther) {
  EXPECT_LT(measure_gap({0, 1}, {1, 0}), kMinReservedDuration / 2);
}

TEST_F(SwitchoverOrderTest, FrozenDestinationLosesTheReservationOnTheSource) {
  EXPECT_LT(measure_after_freeze({0, 1}, {0, 2}, hosts.at(1).get_node()), 1600ms);
}

TEST_F(SwitchoverOrderTest, FrozenSourceLosesTheReservationOnTheDestination) {
  EXPECT_LT(measure_after_freeze({0, 2}, {1, 2}, hosts.at(0).get_node()), 4s);
}

}  // namespace
}  // namespace handoff::sim
