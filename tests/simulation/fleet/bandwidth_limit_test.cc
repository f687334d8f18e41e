// Guests that write faster than a migration's bandwidth limit.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class BandwidthLimitTest : public testing::Test, protected TestFleet {
 protected:
  BandwidthLimitTest() : TestFleet({.cache = {.capacity_bytes = 64 * kMiB}}) {
    topology.set_link_options(source.get_node(), destination.get_node(),
                              LinkOptions{.bytes_per_second = 125'000'000});
    options_.set_max_bytes_per_second(2 * kMiB);
  }

  // Its memory copy alone needs the whole limit for 9.4 s.
  VmOracle& create_writer(size_t queue_depth) {
    VmOracle& vm = create_vm(0, {.has_base_image = false,
                                 .region_size = 8 * kMiB,
                                 .queue_depth = queue_depth,
                                 .max_request_size = kBlockSize,
                                 .max_request_interval = 20ms,
                                 .flush_share = 0,
                                 .read_share = 0,
                                 .discard_share = 0,
                                 .fua_share = 0,
                                 .reads_while_stopped = false,
                                 .memory_size = 300 * 64 * kKiB,
                                 .can_repeat_requests = true});
    simulation.run_for(200ms);
    return vm;
  }

  wire::MigrationStatus migrate_with_limit(const VmOracle& vm) {
    return finish_migration(
        MigrationId(get_value(run(start_migration(vm, destination.get_name(), options_))).id()));
  }

  // Runs the source's migration through its phase ADMIT. Returns for how long the admission delayed or paused
  // the copy.
  Duration measure_admission_delay() {
    constexpr Duration kPollInterval = 10ms;
    wait_for_phase(wire::MIGRATION_PHASE_ADMIT);
    Duration delay{};
    for (wire::HostStatus host = fetch_status(source);
         host.migrations_size() == 1 && host.migrations(0).phase() == wire::MIGRATION_PHASE_ADMIT &&
         host.migrations(0).outcome() == wire::MIGRATION_OUTCOME_PENDING;
         host = fetch_status(source)) {
      delay += host.migrations(0).reason().starts_with("waiting for the hypervisor") ? 0s : kPollInterval;
      simulation.run_for(kPollInterval);
    }
    return delay;
  }

  wire::MigrationOptions options_;
};

TEST_F(BandwidthLimitTest, HotSetLeavesMostOfTheLimitToWriteback) {
  create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient client = connect(attach_disk(source));
  const uint64_t block_count = 8 * kMiB / kBlockSize;
  ASSERT_OK(client.write_blocks(0, 'a', block_count));
  ASSERT_OK(client.flush());
  ASSERT_OK(client.write_blocks(block_count, 'b', block_count));
  get_operator_node().spawn([this](Runtime& /*runtime*/) -> Task<> {
    std::ignore = co_await start_transfer(kDiskName, destination.get_name(), options_);
  });
  simulation.run_for(3s);

  // Of the 6 MiB that the limit has allowed.
  const uint64_t written_bytes = 8 * kMiB - fetch_status(source).migrations(0).dirty_bytes();
  EXPECT_GT(written_bytes, 5 * kMiB);
}

TEST_F(BandwidthLimitTest, ThrottledQueueThatIsTooLongToSaveIsServed) {
  const wire::MigrationStatus status = migrate_with_limit(create_writer(/*queue_depth=*/768));
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED)) << status.reason();
  EXPECT_LT(to_milliseconds(Duration(status.pause_ns())), 150);
  EXPECT_OK(get_verdict());
}

// At the limit, the queue would take 250 ms.
TEST_F(BandwidthLimitTest, ThrottledQueueThatPrecedesTheStopReportDelaysNeitherTheCopyNorThePause) {
  VmOracle& vm = create_writer(/*queue_depth=*/256);
  vm.options.reports_stop_late = true;
  const MigrationId migration_id{get_value(run(start_migration(vm, destination.get_name(), options_))).id()};
  const Duration delay = measure_admission_delay();
  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED)) << status.reason();
  EXPECT_LT(to_seconds(delay), 1);
  // The copy gets at least half of the limit, which it shares with writeback.
  EXPECT_LT(to_seconds(Duration(status.phase_durations_ns(wire::MIGRATION_PHASE_ADMIT))), 2 * 9.4);
  EXPECT_LT(to_milliseconds(Duration(status.pause_ns())), 100);
  EXPECT_OK(get_verdict());
}

}  // namespace
}  // namespace handoff::sim
