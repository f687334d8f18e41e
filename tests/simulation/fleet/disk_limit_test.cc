// The rate limits of disks, and the measurement of their traffic.

#include <google/protobuf/text_format.h>

#include "tests/simulation/fleet/disk_load.h"

namespace handoff::sim {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;

// The tolerance is half of the documented one.
auto is_near_rate(double expected_rate) { return DoubleNear(expected_rate, expected_rate / 20); }

class LimitedFleet : public TestFleet {
 public:
  explicit LimitedFleet(const FleetConfig& config = {}) : TestFleet(config) {}

  // `limits` is a wire::DiskLimits in text format.
  Result<v1::Disk> set_limits(const std::string& limits, const std::string& disk_name = kDiskName,
                              bool replaces_all = false) {
    v1::SetDiskLimitsRequest request;
    request.set_name(disk_name);
    request.set_replaces_all(replaces_all);
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(limits, request.mutable_limits())) << limits;
    return run(call_api<v1::Disk>("SetDiskLimits", request));
  }

  v1::Attachment attach_limited_disk(const std::string& limits) {
    create_disk(kDiskName, kGiB, /*has_base_image=*/false);
    get_value(set_limits(limits));
    return attach_disk(source);
  }

  double measure_iops(const v1::Attachment& attachment, const DiskLoadOptions& options = {}) {
    DiskLoad load(*this, attachment, options);
    simulation.run_for(200ms);
    return load.measure_iops(1s);
  }

  // The guest's own count includes block status requests, and the writes that it skips.
  double measure_guest_iops(const VmOracle& vm) {
    simulation.run_for(1s);
    wire::SampleDiskTrafficRequest request;
    request.set_interval_ns(Duration(2s).count());
    request.set_max_disk_count(1);
    const SimulatedHost& host = vm.last_host_name == source.get_name() ? source : destination;
    const wire::DiskTraffic disk =
        get_value(run(call_host(host, wire::kSampleDiskTraffic, request))).disks().at(0);
    return disk.read().iops() + disk.write().iops();
  }
};

class DiskLimitTest : public testing::Test, protected LimitedFleet {};

TEST_F(DiskLimitTest, EachRateIsEnforcedAtAnyQueueDepth) {
  struct Case {
    std::string limits;
    DiskLoadOptions load;
    double expected_iops;
  };
  const v1::Attachment attachment = attach_limited_disk("");
  for (const auto& [limits, load, expected_iops] : std::vector<Case>{
           {"iops: 100", {}, 100},
           {"iops: 100", {.is_read = true, .queue_depth = 64}, 100},
           {"iops: 100", {.flush_interval = 1}, 100},
           {"read_iops: 200 write_iops: 50", {.is_read = true}, 200},
           {"read_iops: 200 write_iops: 50", {.queue_depth = 8}, 50},
           {"bytes_per_second: 4194304 iops: 1000", {.request_size = 64 * kKiB, .queue_depth = 4}, 64},
           {"bytes_per_second: 4194304 iops: 100", {}, 100},
           {"read_bytes_per_second: 409600 write_bytes_per_second: 819200", {.is_read = true}, 100},
           {"read_bytes_per_second: 409600 write_bytes_per_second: 819200", {}, 200}}) {
    ASSERT_OK(set_limits(limits, kDiskName, /*replaces_all=*/true));
    EXPECT_THAT(measure_iops(attachment, load), is_near_rate(expected_iops)) << limits;
    simulation.run_for(1s);
  }
}

TEST_F(DiskLimitTest, ConnectionsShareTheLimitAndOtherDirectionsAreNotDelayed) {
  const v1::Attachment attachment = attach_limited_disk("write_iops: 100");
  const DiskLoad other(*this, attachment);
  EXPECT_THAT(measure_iops(attachment), is_near_rate(50));
  EXPECT_GT(measure_iops(attachment, {.is_read = true}), 1000);
}

TEST_F(DiskLimitTest, BurstLastsItsDurationAndReturnsAfterAnIdlePeriod) {
  const v1::Attachment attachment =
      attach_limited_disk("iops: 100 burst_iops: 400 burst_duration_ns: 2000000000");
  for (int round = 0; round < 2; ++round) {
    {
      DiskLoad load(*this, attachment);
      simulation.run_for(100ms);
      EXPECT_THAT(load.measure_iops(1700ms), is_near_rate(400));
      simulation.run_for(200ms);
      EXPECT_THAT(load.measure_iops(1s), is_near_rate(100));
    }
    simulation.run_for(6100ms);
  }
}

TEST_F(DiskLimitTest, ChangeAppliesBeforeTheCommandReturns) {
  DiskLoad load(*this, attach_limited_disk("iops: 1"), {.queue_depth = 32});
  simulation.run_for(500ms);
  EXPECT_EQ(load.get_completed_count(), 1);
  ASSERT_OK(set_limits("iops: 1000"));
  simulation.run_for(50ms);
  EXPECT_THAT(load.measure_iops(200ms), is_near_rate(1000));
  const v1::Disk disk = get_value(set_limits("iops: 0"));
  EXPECT_FALSE(disk.has_limits());
  EXPECT_GT(load.measure_iops(10ms), 10'000);
}

TEST_F(DiskLimitTest, ChangesAreMergedAndInvalidOnesHaveNoEffect) {
  attach_limited_disk("iops: 100 burst_iops: 200");
  const std::string expected_limits =
      "iops: 100 bytes_per_second: 8192 burst_iops: 200 burst_duration_ns: 10000000000";
  EXPECT_EQ(get_value(set_limits("bytes_per_second: 8192")).limits().ShortDebugString(), expected_limits);
  for (const auto& [limits, expected_message] : std::map<std::string, std::string>{
           {"iops: 201", "burst_iops must not be below iops"},
           {"burst_read_iops: 5", "burst_read_iops requires a limit for read_iops"},
           {"bytes_per_second: 100", "bytes_per_second must be between 4096"},
           {"write_iops: 18446744073709551615", "write_iops must be between 1"},
           {"burst_duration_ns: 18446744073709551615", "the burst duration must be between"},
           {"burst_iops: 0 burst_duration_ns: 1000000000", "requires a burst rate"}}) {
    const Result<v1::Disk> result = set_limits(limits);
    ASSERT_FALSE(result) << limits;
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(result.error().message, HasSubstr(expected_message));
  }
  EXPECT_ERROR(set_limits("iops: 1", "missing"), ErrorCode::kNotFound);
  EXPECT_EQ(get_value(run(call_with_name<v1::Disk>("GetDisk", kDiskName))).limits().ShortDebugString(),
            expected_limits);
  EXPECT_EQ(get_value(set_limits("iops: 0")).limits().ShortDebugString(), "bytes_per_second: 8192");
}

TEST_F(DiskLimitTest, LimitSurvivesATransferAResizeAndATakeover) {
  attach_limited_disk("");
  ASSERT_OK(set_limits("iops: 100"));
  const v1::Attachment transferred = transfer_disk(destination);
  EXPECT_THAT(measure_iops(transferred), is_near_rate(100));

  v1::ResizeDiskRequest resize;
  resize.set_name(kDiskName);
  resize.set_size(64 * kGiB);
  ASSERT_OK(run(call_api("ResizeDisk", resize)));
  EXPECT_THAT(measure_iops(transferred), is_near_rate(100));

  destination.get_node().kill();
  ASSERT_OK(set_limits("iops: 200"));
  EXPECT_THAT(measure_iops(attach_disk(source, v1::ATTACH_MODE_TAKEOVER)), is_near_rate(200));
}

TEST_F(DiskLimitTest, LimitSurvivesASnapshotAndARevertAndDoesNotDelayThem) {
  {
    DiskLoad load(*this, attach_limited_disk("iops: 10"), {.queue_depth = 32});
    simulation.run_for(1s);
    v1::CreateSnapshotRequest creation;
    creation.set_name("snapshot");
    creation.set_disk(kDiskName);
    const Duration start_time = simulation.get_elapsed_time();
    ASSERT_OK(run(call_api("CreateSnapshot", creation)));
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 500ms);
    ASSERT_OK(set_limits("iops: 100"));
    simulation.run_for(200ms);
    EXPECT_THAT(load.measure_iops(1s), is_near_rate(100));
    EXPECT_OK(load.get_status());
  }
  ASSERT_OK(run(call_with_name("DetachDisk", kDiskName)));
  v1::RevertDiskRequest revert;
  revert.set_name(kDiskName);
  revert.set_snapshot("snapshot");
  ASSERT_OK(run(call_api("RevertDisk", revert)));
  EXPECT_THAT(measure_iops(attach_disk(destination)), is_near_rate(100));
}

TEST_F(DiskLimitTest, TransferGrantsNoNewBurst) {
  attach_limited_disk("iops: 100 burst_iops: 1000");
  EXPECT_LT(measure_iops(transfer_disk(destination)), 110);
}

TEST_F(DiskLimitTest, ChangeReachesAnOwnerThatMissedItAndItsLeader) {
  const v1::Attachment attachment = attach_limited_disk("iops: 100");
  Node& leader = controllers.get_node(controllers.find_leader().value());
  topology.partition_nodes({&source.get_node()}, controllers.get_nodes());
  ASSERT_OK(set_limits("iops: 200"));
  EXPECT_THAT(measure_iops(attachment), is_near_rate(100));
  leader.kill();
  topology.heal_partitions();
  EXPECT_TRUE(wait_until([&] { return measure_iops(attachment) > 190; }, 30s));
}

TEST_F(DiskLimitTest, DelayedReplyNeedsAValidLease) {
  const v1::Attachment attachment = attach_limited_disk("bytes_per_second: 4096");
  const DiskLoad load(*this, attachment, {.request_size = 128 * kKiB});
  simulation.run_for(100ms);
  topology.isolate_node(source.get_node());
  attach_disk(destination, v1::ATTACH_MODE_TAKEOVER);
  simulation.run_for(40s);
  EXPECT_EQ(load.get_completed_count(), 0);
}

constexpr GuestOptions kSaturatingGuest{.has_base_image = false,
                                        .queue_depth = 32,
                                        .max_request_size = 4 * kKiB,
                                        .max_request_interval = 20ms,
                                        .max_cache_hit_interval = 1h,
                                        .flush_share = 0,
                                        .reads_while_stopped = false};

TEST(DiskLimitRestartTest, LimitSurvivesACrashOfTheDaemonWithoutAController) {
  LimitedFleet fleet({.controller_count = 1, .host_count = 2, .has_launchers = true});
  const VmOracle& vm = fleet.create_vm(0, kSaturatingGuest);
  ASSERT_OK(fleet.set_limits("iops: 100", Fleet::get_disk_name(vm, 0)));
  fleet.controllers.get_node(0).kill();

  fleet.source.get_launcher().crash_daemon();
  fleet.source.get_node().restart();
  EXPECT_THAT(fleet.measure_guest_iops(vm), is_near_rate(100));
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_OK(fleet.get_verdict());
}

TEST_F(DiskLimitTest, LimitSurvivesAGracefulRestart) {
  const VmOracle& vm = create_vm(0, kSaturatingGuest);
  ASSERT_OK(set_limits("iops: 100", get_disk_name(vm, 0)));
  stop_gracefully(source);
  source.get_node().restart();
  EXPECT_THAT(measure_guest_iops(vm), is_near_rate(100));
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_OK(get_verdict());
}

TEST_F(DiskLimitTest, ChangeDuringAMigrationAppliesOnBothHosts) {
  const VmOracle& vm = create_vm(0, kSaturatingGuest);
  ASSERT_OK(set_limits("iops: 50", get_disk_name(vm, 0)));
  const uint64_t migration_id = hold_migration(vm, wire::MIGRATION_PHASE_ADMIT, 4s);
  ASSERT_OK(set_limits("iops: 100", get_disk_name(vm, 0)));
  EXPECT_THAT(measure_guest_iops(vm), is_near_rate(100));
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_THAT(measure_guest_iops(vm), is_near_rate(100));
  EXPECT_OK(get_verdict());
}

TEST_F(DiskLimitTest, LimitReturnsAfterAnAbortedPause) {
  const VmOracle& vm = create_vm(0, kSaturatingGuest);
  ASSERT_OK(set_limits("iops: 100", get_disk_name(vm, 0)));
  const uint64_t migration_id = hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 50ms);
  ASSERT_OK(run(call_with_id("CancelMigration", migration_id)));
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));
  EXPECT_THAT(measure_guest_iops(vm), is_near_rate(100));
  EXPECT_OK(get_verdict());
}

TEST_F(DiskLimitTest, AbortedPausesDoNotAddToTheDelayOfLaterRequests) {
  const VmOracle& vm = create_vm(0, kSaturatingGuest);
  ASSERT_OK(set_limits("iops: 20", get_disk_name(vm, 0)));
  for (int attempt = 0; attempt < 5; ++attempt) {
    simulation.run_for(200ms);
    const uint64_t migration_id = hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 50ms);
    ASSERT_OK(run(call_with_id("CancelMigration", migration_id)));
    EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));
  }
  EXPECT_THAT(measure_guest_iops(vm), is_near_rate(20));
}

// The admission multiplies this latency by the length of the guest's queue.
TEST(DiskLimiterTest, LatencyOfAStallExpiresWhileAllRepliesAreDelayed) {
  Simulation simulation(get_seed());
  simulation.add_node("node").run([](Runtime&) -> Task<> {
    wire::VersionedDiskLimits limits;
    limits.set_version(1);
    limits.mutable_limits()->set_bytes_per_second(kBlockSize);
    attachment::DiskLimiter limiter;
    limiter.set_limits(limits);
    const auto get_cost = [&] { return limiter.find_cost_if_limited_since(get_time()).value(); };
    for (int index = 0; index < 16; ++index) {
      limiter.charge_request(attachment::RequestKind::kWrite, kMiB, 300ms);
    }
    EXPECT_GT(get_cost().latency, 200ms);
    co_await sleep_for(10s);
    EXPECT_EQ(get_cost().latency, 0s);
    EXPECT_GT(get_cost().written_bytes, kMiB / 2);
    limiter.charge_request(attachment::RequestKind::kWrite, kMiB, 1ms);
    EXPECT_LE(get_cost().latency, 1ms);
  });
}

struct PauseCase {
  std::string name;
  bool can_repeat_requests = false;
  bool reports_stop_late = false;
  bool is_external = false;

  friend std::ostream& operator<<(std::ostream& stream, const PauseCase& value) {
    return stream << value.name;
  }
};

class LimitedPauseTest : public testing::TestWithParam<PauseCase> {};

// At the limit, the guest's queue would need 3 s.
TEST_P(LimitedPauseTest, QueueThatWaitsForALimitDoesNotExtendThePause) {
  LimitedFleet fleet({.uses_qemu_specs = GetParam().is_external});
  GuestOptions options = kSaturatingGuest;
  options.precopy_duration = 300ms;
  options.can_repeat_requests = GetParam().can_repeat_requests;
  options.reports_stop_late = GetParam().reports_stop_late;
  const VmOracle& vm = fleet.create_vm(0, options);
  ASSERT_OK(fleet.set_limits("iops: 10", Fleet::get_disk_name(vm, 0)));
  fleet.simulation.run_for(1s);

  wire::MigrationOptions migration_options;
  migration_options.set_is_external(GetParam().is_external);
  const wire::MigrationStatus status =
      TestFleet::get_value(fleet.run(fleet.migrate_vm(vm, fleet.destination.get_name(), migration_options)))
          .status();
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED)) << status.reason();
  EXPECT_LT(Duration(status.pause_ns()), 25ms);
  EXPECT_NEAR(fleet.measure_guest_iops(vm), 10, 1);
  EXPECT_OK(fleet.get_verdict());
}

INSTANTIATE_TEST_SUITE_P(Hypervisors, LimitedPauseTest,
                         testing::Values(PauseCase{"WaitsForRequests"}, PauseCase{"SavesRequests", true},
                                         PauseCase{"ReportsStopLate", true, true},
                                         PauseCase{"Libvirt", true, true, true}),
                         testing::PrintToStringParamName());

class DiskTrafficTest : public DiskLimitTest {
 protected:
  Result<v1::DiskTrafficList> get_traffic(const std::string& request_text = "") {
    v1::DiskTrafficRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(request_text, &request));
    return run(call_api<v1::DiskTrafficList>("GetDiskTraffic", request));
  }

  std::vector<std::string> list_busiest_disks(const std::string& request_text) {
    std::vector<std::string> names;
    const v1::DiskTrafficList list = get_value(get_traffic(request_text));
    std::ranges::transform(list.disks(), std::back_inserter(names), &wire::DiskTraffic::disk);
    return names;
  }
};

TEST_F(DiskTrafficTest, ListHasTheFiguresOfTheBusyDisksInOrder) {
  const DiskLoad load(*this, attach_limited_disk("iops: 50"),
                      {.request_size = 64 * kKiB, .flush_interval = 5});
  const VmOracle& vm = create_vm(1, kSaturatingGuest);
  const std::string vm_disk_name = get_disk_name(vm, 0);
  ASSERT_OK(set_limits("iops: 200", vm_disk_name));
  create_disk("idle", kGiB, /*has_base_image=*/false);
  ASSERT_OK(run(start_attach("idle", hosts[2].get_name(), v1::ATTACH_MODE_ACQUIRE)));
  simulation.run_for(1s);

  const v1::DiskTrafficList list = get_value(get_traffic());
  ASSERT_EQ(list.disks_size(), 2);
  const wire::DiskTraffic& first = list.disks(0);
  EXPECT_EQ(std::tuple(first.disk(), first.vm(), first.host()), std::tuple(kDiskName, "", source.get_name()));
  EXPECT_THAT(first.write().iops(), is_near_rate(50));
  EXPECT_THAT(static_cast<double>(first.write().bytes_per_second()), is_near_rate(50 * 64 * kKiB));
  EXPECT_NEAR(to_milliseconds(Duration(first.write().p99_latency_ns())), 20, 2);
  EXPECT_NEAR(first.flush().iops(), 10, 1.5);
  EXPECT_GT(first.flush().mean_latency_ns(), 0);
  EXPECT_EQ(first.read().iops(), 0);
  EXPECT_EQ(first.limited_percentage(), 100);
  EXPECT_EQ(std::pair(list.disks(1).vm(), list.disks(1).host()), std::pair(vm.name, destination.get_name()));

  using testing::ElementsAre;
  EXPECT_THAT(list_busiest_disks("order: DISK_TRAFFIC_ORDER_REQUESTS"), ElementsAre(vm_disk_name, kDiskName));
  EXPECT_THAT(list_busiest_disks("order: DISK_TRAFFIC_ORDER_LATENCY max_disk_count: 1"),
              ElementsAre(vm_disk_name));
  EXPECT_THAT(list_busiest_disks("host: 'host-0'"), ElementsAre(kDiskName));
  EXPECT_THAT(list_busiest_disks(fmt::format("vm: '{}'", vm.name)), ElementsAre(vm_disk_name));

  topology.partition_nodes({&destination.get_node()}, controllers.get_nodes());
  const v1::DiskTrafficList partial = get_value(get_traffic());
  EXPECT_EQ(partial.disks_size(), 1);
  EXPECT_THAT(partial.unanswered_hosts(), ElementsAre(destination.get_name()));
}

TEST_F(DiskTrafficTest, InvalidRequestsAreRefused) {
  EXPECT_ERROR(get_traffic("interval_ns: 1"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(get_traffic("interval_ns: 18446744073709551615"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(get_traffic("max_disk_count: 1001"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(get_traffic("order: 7"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(get_traffic("host: 'missing'"), ErrorCode::kNotFound);
  EXPECT_ERROR(get_traffic("vm: 'missing'"), ErrorCode::kNotFound);
}

TEST(TrafficMeterTest, OnlyTheBusiestDisksHaveSeries) {
  using attachment::TrafficMeter;
  Simulation simulation(get_seed());
  simulation.add_node("node").run([](Runtime&) -> Task<> {
    TrafficMeter meter;
    std::list<TrafficMeter::Disk> disks;
    for (uint64_t index = 1; index <= 100; ++index) {
      disks.emplace_back(meter, GroupId(index), std::to_string(index))
          .record_request({.size = index * 2 * kMiB});
    }
    const auto list_labeled_disks = [&] {
      MetricsSnapshot snapshot;
      meter.add_metrics(snapshot);
      std::set<std::string> names;
      for (const auto& [family_name, family] : snapshot.get_families()) {
        for (const auto& [labels, sample] : family.samples) {
          if (labels.contains("disk")) {
            names.insert(labels.at("disk"));
          }
        }
      }
      return names;
    };
    for (int scrape = 0; scrape < 3; ++scrape) {
      const std::set<std::string> names = list_labeled_disks();
      EXPECT_EQ(names.size(), TrafficMeter::kMaxLabeledDiskCount);
      EXPECT_THAT(names, testing::IsSupersetOf({"69", "100"}));
      co_await sleep_for(15s);
    }
    co_await sleep_for(50min);
    list_labeled_disks();
    disks.front().record_request({.size = kBlockSize});
    EXPECT_THAT(list_labeled_disks(), testing::IsEmpty());
    disks.front().record_request({.size = kBlockSize, .limit_delay = 1ms});
    EXPECT_THAT(list_labeled_disks(), testing::ElementsAre("1"));
    disks.pop_front();
    EXPECT_THAT(list_labeled_disks(), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace handoff::sim
