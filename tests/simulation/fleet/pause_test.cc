// Guests whose requests, disks or bursts could extend the pause or prevent the migration, and the reported
// pause.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

constexpr uint64_t kStorageBytesPerSecond = 16 * kMiB;
const FleetConfig kSlowDevices{.cache = {.capacity_bytes = 32 * kMiB},
                               .storage = {.device_bytes_per_second = kStorageBytesPerSecond}};

GuestOptions make_deep_queue_options(double read_share, bool can_repeat_requests) {
  return {.has_base_image = false,
          .region_size = 16 * kMiB,
          .queue_depth = 64,
          .max_request_size = kMiB,
          .max_request_interval = 1ms,
          .flush_share = 0,
          .read_share = read_share,
          .discard_share = 0,
          .fua_share = 0,
          .reads_while_stopped = false,
          .can_repeat_requests = can_repeat_requests};
}

void expect_short_pause(const wire::MigrationStatus& status) {
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED)) << status.reason();
  EXPECT_LT(Duration(status.pause_ns()), 150ms);
}

// Each read of a server takes 100 ms or more, and the cache keeps almost nothing.
class SlowReadTest : public testing::Test, protected TestFleet {
 protected:
  SlowReadTest() : TestFleet({.cache = {.capacity_bytes = 256 * kKiB}}) {}

  void slow_down_reads(Duration read_latency = 400ms) {
    for (Node* server : storage.get_nodes()) {
      server->get_disk().get_options().read_latency = read_latency;
    }
  }

  VmOracle& create_reader(bool can_repeat_requests) {
    VmOracle& vm = create_vm(0, {.region_size = 2 * kMiB,
                                 .queue_depth = 32,
                                 .max_request_size = 64 * kKiB,
                                 .max_request_interval = 1ms,
                                 .flush_share = 0,
                                 .read_share = 0,
                                 .discard_share = 0,
                                 .fua_share = 0,
                                 .reads_while_stopped = false,
                                 .can_repeat_requests = can_repeat_requests});
    simulation.run_for(100ms);
    vm.options.read_share = 1;
    simulation.run_for(100ms);
    slow_down_reads();
    simulation.run_for(1s);
    return vm;
  }
};

TEST_F(SlowReadTest, GuestThatCanRepeatItsReadsMigrates) {
  expect_short_pause(migrate_to(create_reader(/*can_repeat_requests=*/true), destination));
  EXPECT_OK(get_verdict());
}

TEST_F(SlowReadTest, GuestThatCannotRepeatItsReadsIsRefusedWithoutAPause) {
  const wire::MigrationStatus status = migrate_to(create_reader(/*can_repeat_requests=*/false), destination);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(status.reason(), HasSubstr("the pause would approach its deadline"));
  EXPECT_EQ(status.pause_ns(), 0);
}

TEST_F(SlowReadTest, TransferDoesNotWaitForARead) {
  create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient client = connect(attach_disk(source));
  ASSERT_OK(client.write_blocks(0, 'a', 256));
  ASSERT_OK(client.flush());
  for (Node* server : storage.get_nodes()) {
    server->get_disk().get_options().read_latency = 3s;
  }
  EXPECT_ERROR(client.read_block(0), ErrorCode::kTimeout);

  expect_short_pause(get_value(run(start_transfer(kDiskName, destination.get_name()))).status());
}

class SmallReadTest : public SlowReadTest {
 protected:
  SmallReadTest() { set_link_speed(/*gigabits_per_second=*/1, /*request_save_duration=*/400us); }

  void set_link_speed(double gigabits_per_second, Duration request_save_duration) {
    topology.set_link_options(
        source.get_node(), destination.get_node(),
        LinkOptions{.bytes_per_second = static_cast<uint64_t>(gigabits_per_second * 125e6)});
    request_save_duration_ = request_save_duration;
  }

  wire::MigrationStatus migrate_reader(size_t queue_depth, Duration read_latency,
                                       uint64_t max_request_size = kBlockSize) {
    GuestOptions options = make_deep_queue_options(/*read_share=*/1, /*can_repeat_requests=*/true);
    options.region_size = 2 * kMiB;
    options.queue_depth = queue_depth;
    options.max_request_size = max_request_size;
    options.request_save_duration = request_save_duration_;
    // Reads of unwritten blocks would not reach storage.
    options.read_share = 0;
    VmOracle& vm = create_vm(0, options);
    simulation.run_for(200ms);
    vm.options.read_share = 1;
    simulation.run_for(200ms);
    slow_down_reads(read_latency);
    vm.options.submission_duration = submission_duration_;
    simulation.run_for(200ms);
    const wire::MigrationStatus status = migrate_to(vm, destination);
    EXPECT_OK(get_verdict());
    return status;
  }

  Duration submission_duration_{};

 private:
  Duration request_save_duration_{};
};

TEST_F(SmallReadTest, DeepQueueIsServedIfThatIsFasterThanSavingIt) {
  expect_short_pause(migrate_reader(/*queue_depth=*/1024, /*read_latency=*/1ms));
}

TEST_F(SmallReadTest, QueueThatIsSlowOnlyWhileTheGuestRunsIsServed) {
  submission_duration_ = 300us;
  expect_short_pause(migrate_reader(/*queue_depth=*/1024, /*read_latency=*/200us));
}

TEST_F(SmallReadTest, EveryReadBelowTheSizeOfItsSavedStateIsServed) {
  expect_short_pause(
      migrate_reader(/*queue_depth=*/1024, /*read_latency=*/1ms, /*max_request_size=*/48 * kKiB));
}

TEST_F(SmallReadTest, DeepQueueIsSavedIfThatIsFasterThanServingIt) {
  expect_short_pause(migrate_reader(/*queue_depth=*/256, /*read_latency=*/40ms));
}

TEST_F(SmallReadTest, QueueThatCanBeNeitherServedNorSavedInTimeIsRefused) {
  const wire::MigrationStatus status = migrate_reader(/*queue_depth=*/1024, /*read_latency=*/40ms);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(status.reason(), HasSubstr("the guest's queued disk requests would need"));
  EXPECT_EQ(status.pause_ns(), 0);
}

TEST_F(SmallReadTest, QueueThatAFastLinkCarriesInTimeIsSaved) {
  set_link_speed(/*gigabits_per_second=*/10, /*request_save_duration=*/100us);
  expect_short_pause(migrate_reader(/*queue_depth=*/1024, /*read_latency=*/40ms));
}

TEST_F(SmallReadTest, QueueThatIsSlowToSaveOnAFastLinkPausesNoLongerThanTheBound) {
  set_link_speed(/*gigabits_per_second=*/10, /*request_save_duration=*/400us);
  const wire::MigrationStatus status = migrate_reader(/*queue_depth=*/1024, /*read_latency=*/40ms);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_GE(Duration(status.pause_ns()), 250ms);
  EXPECT_LT(Duration(status.pause_ns()), 300ms);
}

// At 1 Gbit/s, serving this queue would be faster than saving it.
TEST_F(SmallReadTest, QueueIsNotServedIfAFastLinkCarriesItSooner) {
  set_link_speed(/*gigabits_per_second=*/10, /*request_save_duration=*/100us);
  expect_short_pause(migrate_reader(/*queue_depth=*/1024, /*read_latency=*/5ms));
}

void expect_refusal_for_queue(const wire::MigrationStatus& status) {
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED)) << status.reason();
  EXPECT_THAT(status.reason(), HasSubstr("the guest's queued disk requests would need"));
  EXPECT_EQ(status.pause_ns(), 0);
}

TEST_F(SmallReadTest, QueueThatASlowLinkCannotCarryInTimeIsRefused) {
  set_link_speed(/*gigabits_per_second=*/0.2, /*request_save_duration=*/2ms);
  expect_refusal_for_queue(migrate_reader(/*queue_depth=*/256, /*read_latency=*/40ms));
}

TEST_F(SmallReadTest, QueueThatASlowLinkCannotCarryIsServedIfThatFits) {
  set_link_speed(/*gigabits_per_second=*/0.2, /*request_save_duration=*/2ms);
  expect_short_pause(migrate_reader(/*queue_depth=*/256, /*read_latency=*/1ms));
}

// The cache serves the running guest's reads faster than a link of 1 Gbit/s carries their saved state.
class LargeReadTest : public testing::Test, protected TestFleet {
 protected:
  wire::MigrationStatus migrate_reader(LinkOptions link, Duration request_save_duration, size_t queue_depth) {
    topology.set_link_options(source.get_node(), destination.get_node(), link);
    GuestOptions options = make_deep_queue_options(/*read_share=*/1, /*can_repeat_requests=*/true);
    options.region_size = kMiB;
    options.queue_depth = queue_depth;
    options.min_request_size = options.max_request_size = 64 * kKiB;
    options.submission_duration = 150us;
    options.request_save_duration = request_save_duration;
    // Reaches the stop after the estimate has a rate of service.
    options.precopy_duration = 500ms;
    VmOracle& vm = create_vm(0, options);
    simulation.run_for(200ms);
    wire::MigrationOptions migration_options;
    migration_options.set_converge_timeout_ns(Duration(1s).count());
    const wire::MigrationStatus status = finish_migration(
        MigrationId(get_value(run(start_migration(vm, destination.get_name(), migration_options))).id()));
    EXPECT_OK(get_verdict());
    return status;
  }
};

TEST_F(LargeReadTest, FastQueueThatTheStopCannotSaveInTimeIsRefused) {
  expect_refusal_for_queue(migrate_reader({.bytes_per_second = 125'000'000}, 400us, /*queue_depth=*/1024));
}

TEST_F(LargeReadTest, FastQueueThatAFastLinkCarriesInTimeIsSaved) {
  expect_short_pause(migrate_reader({.bytes_per_second = 1'250'000'000}, 100us, /*queue_depth=*/1024));
}

TEST_F(LargeReadTest, LongRoundTripDoesNotCountAsASlowLink) {
  EXPECT_THAT(migrate_reader({.delay = 6ms, .bytes_per_second = 125'000'000}, 400us, /*queue_depth=*/320),
              has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

// All devices stall for 300 ms, again and again, as saturated ones do.
class RepeatedStallTest : public SlowReadTest {
 protected:
  void run_stall_cycle() {
    for (const bool is_stalled : {true, false}) {
      for (Node* server : storage.get_nodes()) {
        server->get_disk().set_stalled(is_stalled);
      }
      simulation.run_for(is_stalled ? 300ms : 50ms + simulation.get_scheduler().generate_duration(300ms));
    }
  }

  void expect_delay_until_stalls_end(const VmOracle& vm, const std::string& expected_reason) {
    const MigrationId migration_id{get_value(run(start_migration(vm, destination.get_name(), {}))).id()};
    for (int cycle = 0; cycle < 20; ++cycle) {
      run_stall_cycle();
    }
    simulation.run_for(500ms);
    const wire::HostStatus status = fetch_status(source);
    ASSERT_EQ(status.migrations_size(), 1);
    ASSERT_THAT(status.migrations(0), has_outcome(wire::MIGRATION_OUTCOME_PENDING));
    EXPECT_THAT(status.migrations(0).reason(), HasSubstr(expected_reason));

    expect_short_pause(finish_migration(migration_id));
    EXPECT_OK(get_verdict());
  }
};

TEST_F(RepeatedStallTest, GuestThatWaitsForItsReadsIsNotStoppedBetweenStalls) {
  VmOracle& vm =
      create_vm(0, {.region_size = 2 * kMiB, .max_request_interval = 20ms, .reads_while_stopped = false});
  simulation.run_for(1s);
  vm.options.read_share = 1;
  for (int cycle = 0; cycle < 10; ++cycle) {
    run_stall_cycle();
  }
  expect_delay_until_stalls_end(vm, "repeatedly");
}

TEST_F(RepeatedStallTest, MemoryCopyDoesNotEndBetweenStalls) {
  VmOracle& vm = create_vm(0, kIdleGuest);
  vm.options.memory_size = 200 * 64 * kKiB;
  expect_delay_until_stalls_end(vm, "storage has stalled commits repeatedly");
}

// The servers answer no request during a stall. Stalls that are only 50 ms apart count as one.
TEST_F(RepeatedStallTest, ReasonNamesTheStallsAndNoOutage) {
  VmOracle& vm = create_vm(0, kIdleGuest);
  vm.options.memory_size = 2000 * 64 * kKiB;
  get_value(run(start_migration(vm, destination.get_name(), {})));
  for (const auto& [interval, expected_reason] :
       {std::pair(50ms, "storage has stalled"), std::pair(400ms, "storage has stalled commits repeatedly")}) {
    std::string reason;
    for (int cycle = 0; cycle < 5; ++cycle) {
      simulation.run_for(interval);
      for (Node* server : storage.get_nodes()) {
        server->freeze();
      }
      simulation.run_for(400ms);
      reason = fetch_status(source).migrations(0).reason();
      end_faults();
    }
    EXPECT_THAT(reason, HasSubstr(expected_reason));
  }
}

TEST_F(RepeatedStallTest, RefusalNamesAnOutageThatFollowsThem) {
  VmOracle& vm = create_vm(0, kIdleGuest);
  vm.options.memory_size = 2000 * 64 * kKiB;
  const MigrationId migration_id{get_value(run(start_migration(vm, destination.get_name(), {}))).id()};
  for (int cycle = 0; cycle < 5; ++cycle) {
    run_stall_cycle();
  }
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  simulation.run_for(35s);
  end_faults();

  EXPECT_THAT(finish_migration(migration_id).reason(), HasSubstr("quorum of storage servers is unreachable"));
}

// A memory copy of 20 s, whose destination reaches storage only for 1 s at a time.
class FlappingAdmissionTest : public testing::Test, protected TestFleet {
 protected:
  // Returns the migration's ID after 80 s of such outages.
  MigrationId migrate_between_outages(Duration outage_duration) {
    VmOracle& vm = create_vm(0, kIdleGuest);
    vm.options.memory_size = 2000 * 64 * kKiB;
    const MigrationId migration_id{get_value(run(start_migration(vm, destination.get_name(), {}))).id()};
    for (Duration elapsed{}; elapsed < 80s; elapsed += 1s + outage_duration) {
      simulation.run_for(1s);
      topology.partition_nodes({&destination.get_node()}, storage.get_nodes());
      simulation.run_for(outage_duration);
      topology.heal_partitions();
    }
    return migration_id;
  }
};

TEST_F(FlappingAdmissionTest, MemoryCopyThatIsAlmostAlwaysPausedIsRefused) {
  const wire::MigrationStatus status = finish_migration(migrate_between_outages(20s));
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(status.reason(), HasSubstr("the memory copy was paused"));
  EXPECT_EQ(status.pause_ns(), 0);
}

TEST_F(FlappingAdmissionTest, MemoryCopyIsProlongedByAtMostTheConvergeTimeout) {
  const MigrationId migration_id{migrate_between_outages(7s)};
  EXPECT_EQ(fetch_status(source).migrations_size(), 0);
  const wire::MigrationStatus status = finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(status.reason(), HasSubstr("the memory copy was paused for 30s in total"));
  EXPECT_EQ(status.pause_ns(), 0);
  EXPECT_LT(to_seconds(Duration(status.phase_durations_ns(wire::MIGRATION_PHASE_ADMIT))), 20 + 30);
}

TEST_F(FlappingAdmissionTest, MemoryCopyOutlastsOutagesWhoseSumIsBelowTheConvergeTimeout) {
  expect_short_pause(finish_migration(migrate_between_outages(1s)));
}

TEST(PauseTest, DeepWriteQueueAddsNothingToThePause) {
  TestFleet fleet(kSlowDevices);
  VmOracle& vm = fleet.create_vm(0, make_deep_queue_options(0, /*can_repeat_requests=*/true));
  fleet.simulation.run_for(200ms);

  expect_short_pause(fleet.migrate_to(vm, fleet.destination));
  EXPECT_OK(fleet.get_verdict());
}

TEST(PauseTest, SmallWritesAreSavedIfThatIsFasterThanFlushingThem) {
  TestFleet fleet({.cache = {.capacity_bytes = 8 * kMiB}, .storage = {.device_bytes_per_second = 3 * kMiB}});
  GuestOptions options = make_deep_queue_options(0, /*can_repeat_requests=*/true);
  options.queue_depth = 256;
  options.max_request_size = 16 * kKiB;
  VmOracle& vm = fleet.create_vm(0, options);
  fleet.simulation.run_for(1s);

  const wire::MigrationStatus status = fleet.migrate_to(vm, fleet.destination);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED)) << status.reason();
  EXPECT_OK(fleet.get_verdict());
}

// Each request of the guest becomes 64 NBD requests, so serving the queue would take 0.5 s.
wire::MigrationStatus migrate_zeroing_guest(bool reports_stop_late) {
  TestFleet fleet;
  GuestOptions options = make_deep_queue_options(0, /*can_repeat_requests=*/true);
  options.queue_depth = 256;
  options.trailing_size = 2 * kGiB;
  options.zeroing_size = 2 * kGiB - kSectorSize;
  options.reports_stop_late = reports_stop_late;
  options.precopy_duration = 200ms;
  VmOracle& vm = fleet.create_vm(0, options);
  wire::MigrationOptions migration_options;
  migration_options.set_converge_timeout_ns(Duration(200ms).count());
  const wire::MigrationStatus status = fleet.finish_migration(MigrationId(
      fleet.run(fleet.start_migration(vm, fleet.destination.get_name(), migration_options)).value().id()));
  vm.options.zeroing_size = 0;
  vm.options.max_request_interval = 1h;
  EXPECT_OK(fleet.get_verdict());
  return status;
}

TEST(PauseTest, LargeWritesOfZeroesAreSaved) {
  expect_short_pause(migrate_zeroing_guest(/*reports_stop_late=*/false));
}

TEST(PauseTest, LargeWritesOfZeroesThatCannotBeSavedAreRefusedWithoutAPause) {
  expect_refusal_for_queue(migrate_zeroing_guest(/*reports_stop_late=*/true));
}

TEST(PauseTest, GuestThatWritesToManyDisksIsAdmitted) {
  TestFleet fleet({.storage = {.disk = {.sync_latency = 10ms}}});
  VmOracle& vm = fleet.create_vm(0, {.disk_count = 16,
                                     .has_base_image = false,
                                     .queue_depth = 8,
                                     .max_request_size = kBlockSize,
                                     .max_request_interval = 8ms,
                                     .flush_share = 0,
                                     .read_share = 0,
                                     .discard_share = 0,
                                     .fua_share = 0});

  expect_short_pause(fleet.migrate_to(vm, fleet.destination));
}

// The burst takes twice the converge timeout to write back, and is smaller than the initial backlog.
TEST(PauseTest, BurstDuringConvergenceOnlyDelaysATransfer) {
  TestFleet fleet({.cache = {.capacity_bytes = 64 * kMiB}});
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient client = fleet.connect(fleet.attach_disk(fleet.source));
  ASSERT_OK(client.write_blocks(0, 'a', 20 * kMiB / kBlockSize));
  wire::MigrationOptions options;
  options.set_max_bytes_per_second(4 * kMiB);
  options.set_converge_timeout_ns(Duration(2s).count());
  const Future<Result<v1::Migration>> transfer;
  TaskScope scope;
  fleet.get_operator_node().call([&] {
    scope.spawn([&]() -> Task<> {
      transfer.set_value(co_await fleet.start_transfer(kDiskName, fleet.destination.get_name(), options));
    });
  });
  fleet.simulation.run_for(4500ms);
  ASSERT_OK(client.write_blocks(32 * kMiB / kBlockSize, 'b', 16 * kMiB / kBlockSize));

  expect_short_pause(fleet.run(transfer.wait()).value().status());
}

// Storage needs longer than the pause deadline for each write, so only the time between two of them fits.
TEST(PauseTest, TransferIsAdmittedBetweenLargeWrites) {
  constexpr uint64_t kWriteBlockCount = 4 * kMiB / kBlockSize;
  TestFleet fleet(kSlowDevices);
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient client = fleet.connect(fleet.attach_disk(fleet.source));
  uint64_t write_count = 0;
  const auto write_next_range = [&] {
    return client.write_blocks(write_count++ % 128 * kWriteBlockCount, 'a', kWriteBlockCount);
  };
  while (write_count < 8) {
    ASSERT_OK(write_next_range());
  }
  const Future<Result<v1::Migration>> transfer;
  TaskScope scope;
  fleet.get_operator_node().call([&] {
    scope.spawn([&]() -> Task<> {
      transfer.set_value(co_await fleet.start_transfer(kDiskName, fleet.destination.get_name()));
    });
  });
  // A completed transfer closes the connection.
  while (!transfer.is_ready() && write_next_range()) {
  }

  const wire::MigrationStatus status = fleet.run(transfer.wait()).value().status();
  expect_short_pause(status);
  // The throttle holds each reply for 270 ms, which the admission's budget covers after 5.4 s.
  EXPECT_LT(Duration(status.phase_durations_ns(wire::MIGRATION_PHASE_ADMIT)), 10s);
}

TEST(PauseTest, WritebackAndTheHotSetShareTheBandwidthLimit) {
  TestFleet fleet({.cache = {.capacity_bytes = 64 * kMiB}});
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient client = fleet.connect(fleet.attach_disk(fleet.source));
  ASSERT_OK(client.write_blocks(0, 'a', 8 * kMiB / kBlockSize));
  // The hot set consists of the blocks that have been read.
  for (uint64_t index = 0; index < 8 * kMiB / kBlockSize; ++index) {
    ASSERT_OK(client.read_block(index));
  }
  wire::MigrationOptions options;
  options.set_max_bytes_per_second(kMiB);
  const Duration start_time = fleet.simulation.get_elapsed_time();
  const Result<v1::Migration> transfer =
      fleet.run(fleet.start_transfer(kDiskName, fleet.destination.get_name(), options));

  expect_short_pause(transfer.value().status());
  // The data is sent to storage, and again to the destination's cache.
  EXPECT_NEAR(to_seconds(fleet.simulation.get_elapsed_time() - start_time), 16, 0.3);
}

// The source learns from storage that the handoff has completed, long before the guest runs.
TEST(PauseTest, ReportedPauseIncludesASlowResumeAfterTheCommit) {
  TestFleet fleet;
  VmOracle& vm = fleet.create_vm(0, {.incoming_resume_duration = 6s});

  const wire::MigrationStatus status = fleet.migrate_to(vm, fleet.destination);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_NEAR(to_seconds(Duration(status.pause_ns())), 6, 0.1);
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.destination));
}

TEST(PauseTest, ReportedPauseOfAnAbortEndsWhenTheGuestRuns) {
  TestFleet fleet;
  VmOracle& vm = fleet.create_vm(0);
  const MigrationId migration_id{fleet.hold_migration(vm, wire::MIGRATION_PHASE_ACQUIRE, 20ms)};
  fleet.storage.get_node(0).freeze();
  fleet.storage.get_node(1).freeze();
  fleet.simulation.run_for(2s);
  fleet.end_faults();

  const wire::MigrationStatus status = fleet.finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_NEAR(to_milliseconds(Duration(status.pause_ns())), 270, 5);
}

// The servers answer, but commit nothing.
TEST(PauseTest, VmIsStalledWhileItsHostCannotReacquireAfterAnAbort) {
  TestFleet fleet;
  VmOracle& vm = fleet.create_vm(0);
  const MigrationId migration_id{fleet.hold_migration(vm, wire::MIGRATION_PHASE_ACQUIRE, 20ms)};
  const auto set_disks_stalled = [&](bool is_stalled) {
    for (Node* server : fleet.storage.get_nodes()) {
      server->get_disk().set_stalled(is_stalled);
    }
  };
  const auto get_stall_reason = [&] { return fleet.fetch_status(fleet.source).groups(0).io_stall_reason(); };
  set_disks_stalled(true);
  fleet.simulation.run_for(6s);
  EXPECT_FALSE(get_stall_reason().empty());

  set_disks_stalled(false);
  EXPECT_THAT(fleet.finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_EQ(get_stall_reason(), "");
}

}  // namespace
}  // namespace handoff::sim
