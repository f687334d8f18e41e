// What migrations leave in caches and in memory.

#include <malloc.h>

#include "tests/simulation/fleet/test_fleet.h"
#include "tests/support/simulator/network/socket_table.h"

namespace handoff::sim {
namespace {

TEST(ResourceTest, MigrationEvictsNeitherBaseBlocksNorBlocksOfOtherVms) {
  TestFleet fleet({.host_shard_count = 1});
  const VmOracle& vm = fleet.create_vm(0);
  const VmOracle* bystanders[] = {&fleet.create_vm(0, kIdleGuest), &fleet.create_vm(1, kIdleGuest)};
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(fleet.is_served_on(*bystanders[index], fleet.hosts[index]));
  }
  fleet.simulation.run_for(1s);
  for (const SimulatedHost* host : {&fleet.destination, &fleet.hosts[2]}) {
    ASSERT_THAT(fleet.migrate_to(vm, *host), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  }

  for (size_t index = 0; index < 2; ++index) {
    const wire::CacheStats initial = fleet.fetch_status(fleet.hosts[index]).cache();
    ASSERT_TRUE(fleet.is_served_on(*bystanders[index], fleet.hosts[index]));
    EXPECT_GT(initial.base_cached_bytes(), 0);
    EXPECT_EQ(fleet.fetch_status(fleet.hosts[index]).cache().read_miss_count(), initial.read_miss_count());
  }
  EXPECT_OK(check_recovery(fleet));
}

TEST(ResourceTest, ABaseImageGetsConnectionsOnlyFromItsReads) {
  TestFleet fleet({.host_shard_count = 1, .storage = {.server_count = 12}});
  const auto count_added_sockets = [&](size_t host_index, bool has_base_image) {
    const std::string name = fmt::format("disk-{}", host_index);
    fleet.create_disk(name, kImageSize, has_base_image);
    SocketTable& sockets = fleet.hosts[host_index].get_node().get_sockets();
    const size_t initial_count = sockets.get_socket_count();
    EXPECT_OK(fleet.run(fleet.start_attach(name, fleet.hosts[host_index].get_name(), v1::AttachMode())));
    fleet.simulation.run_for(1s);
    return sockets.get_socket_count() - initial_count;
  };
  EXPECT_EQ(count_added_sockets(0, true), count_added_sockets(1, false));
}

struct HostResources {
  size_t socket_count = 0;
  // 0 under a sanitizer, whose allocator does not update mallinfo2.
  int64_t heap_bytes = 0;
};

// The heap is shared with the other nodes, so a host's part is the amount that its end frees.
HostResources measure_after_aborts(size_t abort_count) {
  TestFleet fleet({.host_count = 2, .cache = {.capacity_bytes = 128 * kKiB}});
  const VmOracle& vm = fleet.create_vm(0, {.queue_depth = 1, .precopy_duration = 0s});
  for (size_t index = 0; index < abort_count; ++index) {
    const auto phase = static_cast<wire::MigrationPhase>(1 + index % wire::MigrationPhase_MAX);
    const MigrationId migration_id{fleet.hold_migration(vm, phase, 1s)};
    EXPECT_THAT(
        TestFleet::get_value(fleet.run(fleet.call_with_id("CancelMigration", migration_id, 1s))).status(),
        has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));
  }
  fleet.simulation.run_for(5s);
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.source));
  EXPECT_OK(fleet.get_verdict());
  EXPECT_EQ(vm.get_boot_count(), 1);

  const auto get_heap_bytes = [] { return static_cast<int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  HostResources resources{.heap_bytes = get_heap_bytes()};
  for (Node* node : fleet.get_host_nodes()) {
    resources.socket_count += node->get_sockets().get_socket_count();
    node->kill();
  }
  resources.heap_bytes -= get_heap_bytes();
  return resources;
}

TEST(ResourceTest, ThousandAbortsUseNoMoreMemoryOrSockets) {
  // Enough to fill the history of outcomes.
  constexpr size_t kWarmUpCount = 300;
  const HostResources initial = measure_after_aborts(kWarmUpCount);
  const HostResources later = measure_after_aborts(kWarmUpCount + 1000);

  RecordProperty("heap_bytes", fmt::format("{} {}", initial.heap_bytes, later.heap_bytes));
  EXPECT_EQ(later.socket_count, initial.socket_count);
  EXPECT_LT(later.heap_bytes, initial.heap_bytes + 100'000);
}

}  // namespace
}  // namespace handoff::sim
