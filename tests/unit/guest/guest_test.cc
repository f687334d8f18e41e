#include <gmock/gmock.h>

#include "base/io/combinators.h"
#include "host/hypervisor/workload/workload_driver.h"
#include "host/nbd/server.h"
#include "tests/support/memory_history_sink.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/memory_block_device.h"
#include "tests/support/simulator/simulation.h"
#include "tools/checker/boot_trace.h"
#include "tools/checker/checker.h"
#include "tools/checker/measurement/measurement.h"
#include "tools/guest/guest_service.h"

namespace handoff::guest {
namespace {

using hypervisor::VirtualMachine;
using test::require_success;
using testing::HasSubstr;

class FaultyDevice final : public sim::MemoryBlockDevice {
 public:
  using MemoryBlockDevice::MemoryBlockDevice;

  Task<Result<BufferList>> read(ByteRange range) override {
    co_await sleep_for(generate_jitter());
    Result<BufferList> data = co_await MemoryBlockDevice::read(range);
    co_await sleep_for(generate_jitter());
    co_return data;
  }

  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override {
    co_await sleep_for(write_latency + generate_jitter());
    CO_RETURN_IF_ERROR(write_result);
    if (is_dropping_writes) {
      co_return {};
    }
    co_return co_await MemoryBlockDevice::write(offset, std::move(data), force_unit_access);
  }

  Task<Result<>> flush() override {
    ++flush_count;
    co_return {};
  }

  Duration write_latency = 0s;
  Result<> write_result;
  bool is_dropping_writes = false;
  uint64_t flush_count = 0;

 private:
  Duration generate_jitter() { return Duration(random_.generate_below(300'000)); }

  Random random_{0, 0};
};

// The parts of a host that a guest interacts with.
struct TestHost {
  TestHost(Runtime& runtime, const std::string& name, HistorySink& history)
      : socket_path("/" + name + "-nbd"),
        nbd_server(require_success(runtime.get_network().listen("unix:" + socket_path))),
        service(GuestEnvironment{runtime, name, &history}),
        driver(workload::create_driver(runtime, "unix:/" + name)) {
    require_success(service->listen("unix:/" + name));
  }

  std::string socket_path;
  nbd::Server nbd_server;
  std::optional<GuestService> service;
  std::unique_ptr<hypervisor::Hypervisor> driver;
};

class GuestTest : public testing::Test {
 protected:
  GuestTest() { config_.spec.set_name("vm"); }

  FaultyDevice& add_disk(uint64_t size = 64 * kMiB, uint64_t base_size = 0) {
    const std::string name = fmt::format("disk-{}", devices_.size());
    config_.disks.push_back({name, VolumeId(devices_.size()), size, base_size, "", name});
    devices_.push_back(std::make_shared<FaultyDevice>(size));
    for (TestHost& host : hosts_) {
      require_success(host.nbd_server.add_export(name, devices_.back()));
    }
    return *devices_.back();
  }

  hypervisor::VmConfig make_config(const TestHost& host) {
    ++config_.epoch;
    for (hypervisor::DiskAttachment& disk : config_.disks) {
      disk.socket_path = host.socket_path;
    }
    return config_;
  }

  TestHost& get_host() { return hosts_[migration_count_ % 2]; }
  auto try_boot_vm() { return simulation_.run(get_host().driver->boot_vm(make_config(get_host()))); }
  void boot_vm() { vm_ = require_success(try_boot_vm()); }

  std::unique_ptr<VirtualMachine> create_incoming_vm() {
    return require_success(simulation_.run(get_host().driver->create_incoming_vm(make_config(get_host()))));
  }

  void migrate_vm() {
    ++migration_count_;
    std::unique_ptr<VirtualMachine> incoming = create_incoming_vm();
    const std::string state = require_success(simulation_.run(vm_->stop_for_switchover({})));
    EXPECT_LT(state.size(), 128);
    ASSERT_OK(simulation_.run(incoming->load_state(state)));
    ASSERT_OK(simulation_.run(incoming->check_responsive()));
    ASSERT_OK(simulation_.run(incoming->resume()));
    vm_ = std::move(incoming);
  }

  void run_with_migrations(int migration_count, Duration interval) {
    for (int index = 0; index < migration_count; ++index) {
      simulation_.run_for(interval);
      migrate_vm();
    }
  }

  checker::History get_history() const {
    checker::History history;
    history.add_log(sink_.get_log());
    return history;
  }
  checker::Measurements measure_vm() const {
    return measure_guests(get_history(), checker::select_vms({"vm"}));
  }
  std::string read_status() { return require_success(simulation_.run(vm_->read_console(0))); }

  // Destroys the VM, and checks its history and the contents of its disks.
  checker::CheckReport stop_and_audit(const checker::CheckOptions& options = {}) {
    vm_.reset();
    simulation_.run_for(1s);
    checker::CheckReport report = check_history(get_history(), options);
    for (const checker::DiskAudit& audit : report.audits) {
      for (const auto [offset, length] : audit.get_written_ranges()) {
        const Buffer data = concatenate_buffers(
            require_success(simulation_.run(devices_[audit.get_disk().volume_id]->read({offset, length}))));
        report.violations.merge(audit.check_contents(offset, data.as_span(), checker::AuditMode::kCleanStop));
      }
    }
    return report;
  }
  std::string find_violations(const checker::CheckOptions& options = {}) {
    return format_violations(stop_and_audit(options).violations);
  }

  sim::Simulation simulation_;
  Runtime& runtime_ = simulation_.get_default_node().get_runtime();
  MemoryHistorySink sink_{[this] { return simulation_.get_elapsed_time(); }};
  std::vector<std::shared_ptr<FaultyDevice>> devices_;
  std::array<TestHost, 2> hosts_{{{runtime_, "host-0", sink_}, {runtime_, "host-1", sink_}}};
  hypervisor::VmConfig config_;
  wire::WorkloadSpec& spec_ = *config_.spec.mutable_workload();
  size_t migration_count_ = 0;
  std::unique_ptr<VirtualMachine> vm_;
};

TEST_F(GuestTest, DefaultWorkloadRunsOnDisksOfAnySizeAndContents) {
  for (const uint64_t size : {kSectorSize, 9 * kSectorSize, kMiB + kSectorSize, kMaxDiskSize}) {
    const Buffer previous_contents = Buffer::copy_from(std::string(std::min(size, kMiB), 'x'));
    ASSERT_OK(simulation_.run(add_disk(size).write(0, previous_contents, false)));
  }
  boot_vm();
  run_with_migrations(10, 10s);
  EXPECT_EQ(find_violations(), "");
  EXPECT_NEAR(measure_vm().completed_request_count, 2000, 200);
  EXPECT_EQ(measure_vm().pauses.size(), 10);
  EXPECT_NEAR(devices_.back()->flush_count, 19, 1);
  EXPECT_EQ(hosts_[0].service->get_guest_count() + hosts_[1].service->get_guest_count(), 0);
}

TEST_F(GuestTest, OverlappingRequestsAndRebootsGiveNoFalseViolation) {
  const Buffer image = Buffer::allocate(64 * kKiB);
  checker::fill_base_image(image.as_span(), 9, 0);
  ASSERT_OK(simulation_.run(add_disk(2 * kMiB, image.size()).write(0, image, false)));
  spec_.set_requests_per_second(20000);
  spec_.set_working_set_bytes(128 * kKiB);
  spec_.set_base_share(0.3);
  spec_.set_discard_share(0.3);
  spec_.set_flush_interval_ns(Duration(5ms).count());
  for (int boot_index = 0; boot_index < 10; ++boot_index) {
    boot_vm();
    run_with_migrations(3, 20ms);
    EXPECT_EQ(find_violations({.clock_tolerance = 0s, .fresh_disks = {{"disk-0", 9}}}), "");
  }
  EXPECT_GT(stop_and_audit().checked_read_count, 5000);
}

TEST_F(GuestTest, CheckerDetectsDroppedWritesAndErrors) {
  FaultyDevice& device = add_disk();
  device.is_dropping_writes = true;
  spec_.set_flush_interval_ns(0);
  boot_vm();
  run_with_migrations(1, 10s);
  EXPECT_THAT(format_violations(check_history(get_history()).violations),
              HasSubstr("lost_acknowledged_write"));
  device.write_result = make_error(ErrorCode::kNoSpace, "full");
  run_with_migrations(1, 1s);
  EXPECT_THAT(find_violations(), testing::AllOf(HasSubstr("io_error"), HasSubstr("final audit")));
  EXPECT_EQ(device.flush_count, 0);
}

TEST_F(GuestTest, AbortedPauseCoversStallAndResumeProbe) {
  // The first write ends just after the abort, because the probe waits for it if both have the same block.
  FaultyDevice& device = add_disk();
  device.write_latency = 303ms;
  spec_.set_requests_per_second(0);
  spec_.set_initial_dirty_bytes(kBlockSize);
  boot_vm();
  simulation_.run_for(100ms);
  device.write_latency = 1s;
  const Future<TimePoint> stop_time;
  const TimePoint call_time = get_time();
  EXPECT_ERROR(simulation_.run(run_with_timeout(vm_->stop_for_switchover(stop_time), 200ms, "stop")),
               ErrorCode::kTimeout);
  EXPECT_NEAR(to_milliseconds(call_time - simulation_.run(stop_time.wait())), 100, 5);
  ASSERT_OK(simulation_.run(vm_->resume()));
  ASSERT_OK(simulation_.run(vm_->resume()));

  const std::vector<checker::Pause> pauses = measure_vm().pauses;
  ASSERT_EQ(pauses.size(), 1);
  EXPECT_TRUE(pauses[0].is_aborted);
  EXPECT_NEAR(to_milliseconds(pauses[0].duration), 100 + 200 + 1000, 5);
  EXPECT_EQ(find_violations(), "");
}

TEST_F(GuestTest, WritesScatteredInitialDirtyDataWithoutFlush) {
  FaultyDevice& device = add_disk();
  device.write_latency = 10ms;
  spec_.set_requests_per_second(0);
  spec_.set_initial_dirty_bytes(kMiB);
  spec_.set_scatter_initial_dirty(true);
  boot_vm();
  EXPECT_THAT(read_status(), HasSubstr("initial_dirty=writing"));
  simulation_.run_for(60s);
  EXPECT_THAT(read_status(), HasSubstr("initial_dirty=done"));
  EXPECT_EQ(stop_and_audit().audits.at(0).get_written_ranges().size(), kMiB / kBlockSize);
  EXPECT_EQ(device.flush_count, 0);
}

TEST_F(GuestTest, SequentialInitialDirtyDataContinuesAfterMigration) {
  add_disk().write_latency = 10ms;
  spec_.set_initial_dirty_bytes(9 * kMiB + kBlockSize);
  boot_vm();
  run_with_migrations(3, 100ms);
  const auto ranges = stop_and_audit().audits.at(0).get_written_ranges();
  ASSERT_EQ(ranges.size(), 10);
  EXPECT_EQ(ranges.back(), (checker::AuditRange{9 * kMiB, kBlockSize}));
}

TEST_F(GuestTest, OverloadKeepsOfferedLoadAndBoundsBacklog) {
  add_disk().write_latency = 100ms;
  spec_.set_requests_per_second(4096);
  boot_vm();
  simulation_.run_for(10s);
  EXPECT_EQ(find_violations(), "");
  const checker::Measurements result = measure_vm();
  EXPECT_NEAR(result.offered_request_count, 40960, 400);
  EXPECT_LT(result.completed_request_count, 5000);
  // Arrivals are dropped in batches, so the backlog is between 15/16 s and 1 s.
  EXPECT_NEAR(to_seconds(Duration(result.read_latency.get_max())), 0.97, 0.04);
}

TEST_F(GuestTest, ArrivalTickBatchesRequestsAtSameRate) {
  add_disk();
  spec_.set_requests_per_second(200);
  spec_.set_read_share(1);
  spec_.set_arrival_tick_ns(Duration(20ms).count());
  boot_vm();
  simulation_.run_for(10s);
  const checker::History history = get_history();
  const checker::BootTrace trace = decode_boot(history.get_boots().begin()->second);
  ASSERT_NEAR(trace.requests.size(), 2000, 200);
  for (const checker::TracedRequest& request : trace.requests) {
    ASSERT_EQ(Duration(request.submit_time - trace.requests[0].submit_time) % 20ms, 0s);
  }
}

TEST_F(GuestTest, IdleGuestExitsWhenExportIsRemoved) {
  add_disk();
  spec_.set_requests_per_second(0);
  boot_vm();
  get_host().nbd_server.remove_export("disk-0");
  const hypervisor::VmExit exit = simulation_.run(vm_->wait_for_exit());
  EXPECT_THAT(exit.reason, HasSubstr("NBD connection of disk disk-0 closed"));
  EXPECT_FALSE(exit.is_guest_shutdown);
}

TEST_F(GuestTest, ClosedConnectionIsNotIoError) {
  add_disk().write_latency = 1h;
  boot_vm();
  simulation_.run_for(5s);
  get_host().nbd_server.remove_export("disk-0");
  simulation_.run(vm_->wait_for_exit());
  EXPECT_EQ(find_violations(), "");
}

TEST_F(GuestTest, ReportsExitWhenServiceEnds) {
  add_disk();
  boot_vm();
  simulation_.run_for(1s);
  get_host().service.reset();
  EXPECT_THAT(simulation_.run(vm_->wait_for_exit()).reason, HasSubstr("guest process is lost"));
  EXPECT_ERROR(simulation_.run(vm_->check_responsive()), ErrorCode::kUnavailable);
}

TEST_F(GuestTest, RejectsInvalidConfigurationAndState) {
  EXPECT_ERROR(try_boot_vm(), ErrorCode::kInvalidArgument);
  add_disk();
  vm_ = create_incoming_vm();
  EXPECT_ERROR(simulation_.run(vm_->resume()), ErrorCode::kFailedPrecondition);
  EXPECT_ERROR(simulation_.run(vm_->load_state("\xff")), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(simulation_.run(vm_->load_state("")), ErrorCode::kInvalidArgument);
  config_.disks[0].export_name = "unknown";
  EXPECT_ERROR(try_boot_vm(), ErrorCode::kNotFound);
  spec_.set_read_share(1.5);
  EXPECT_ERROR(try_boot_vm(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_host().service->get_guest_count(), 1);
}

}  // namespace
}  // namespace handoff::guest
