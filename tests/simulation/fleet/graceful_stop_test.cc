// A graceful stop takes the disks from the guests only once nothing else can delay or fail it.

#include "protocol/limits.h"
#include "protocol/membership.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

constexpr Duration kRestartDelay = 25s;
// How long a stop without dirty data waits for storage, and a margin for its reports.
constexpr Duration kMaxStopDuration = 6s;

class GracefulStopTest : public testing::Test, protected TestFleet {
 protected:
  explicit GracefulStopTest(const GuestOptions& options = {.max_request_interval = 200ms},
                            const FleetConfig& config = {})
      : TestFleet(config), vm(create_vm(0, options)) {
    simulation.run_for(2 * wire::kReportInterval);
  }

  bool wait_for_exit(Duration timeout) {
    const Future<bool> exited = source.request_stop();
    return simulation.run_until([&] { return exited.is_ready(); }, timeout);
  }

  void expect_uninterrupted_guest_after(Duration restart_delay) {
    simulation.run_for(restart_delay);
    end_faults();
    simulation.run_for(5s);
    ASSERT_EQ(vm.get_boot_count(), 1);
    ASSERT_TRUE(is_served_on(vm, source));
    EXPECT_FALSE(vm.guests.front()->was_fenced());
    EXPECT_OK(check_recovery(*this, VmRestarts::kForbidden));
  }

  v1::VmState get_vm_state() { return get_value(run(call_with_name<v1::Vm>("GetVm", vm.name))).state(); }

  VmOracle& vm;
};

TEST_F(GracefulStopTest, WaitsForTheRunLeaseOfTheNextLeader) {
  controllers.get_node(*controllers.find_leader()).kill();
  stop_gracefully(source);
  expect_uninterrupted_guest_after(kRestartDelay);
}

TEST_F(GracefulStopTest, WaitsForTheRunLeaseOfASlowLeader) {
  for (Node* controller : controllers.get_nodes()) {
    topology.set_link_options(*controller, source.get_node(), LinkOptions{.delay = 1200ms});
  }
  stop_gracefully(source);
  expect_uninterrupted_guest_after(kRestartDelay);
}

TEST_F(GracefulStopTest, WaitsForTheRunLeaseOfAWritableCatalog) {
  topology.partition_nodes(controllers.get_nodes(), storage.get_nodes());
  const Future<bool> exited = source.request_stop();
  simulation.run_for(6s);
  topology.heal_partitions();
  run(exited.wait());
  expect_uninterrupted_guest_after(kRestartDelay);
}

TEST_F(GracefulStopTest, ServesTheGuestForAsLongAsTheCatalogIsReadOnly) {
  topology.partition_nodes(controllers.get_nodes(), storage.get_nodes());
  EXPECT_FALSE(wait_for_exit(2min));
  EXPECT_TRUE(is_served_on(vm, source));
  topology.heal_partitions();
  ASSERT_TRUE(wait_for_exit(30s));
  expect_uninterrupted_guest_after(kRestartDelay);
}

TEST_F(GracefulStopTest, StopDuringTheReacquisitionGetsTheRunLease) {
  stop_gracefully(source);
  for (Duration delay = 100us; delay < 4ms; delay += 200us) {
    source.get_node().restart();
    simulation.run_for(delay);
    stop_gracefully(source);
    simulation.run_for(8s);
    ASSERT_EQ(vm.guests.size(), 1);
    ASSERT_FALSE(vm.guests.front()->was_fenced()) << "delay_ns=" << delay.count();
  }
  expect_uninterrupted_guest_after(0s);
}

TEST_F(GracefulStopTest, ServesTheGuestUntilTheFileSystemHasSpace) {
  Disk& disk = source.get_node().get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_FALSE(wait_for_exit(2min));
  EXPECT_TRUE(is_served_on(vm, source));
  disk.get_options().capacity_bytes = kGiB;
  ASSERT_TRUE(wait_for_exit(kMaxStopDuration));
  expect_uninterrupted_guest_after(kRestartDelay);
}

TEST_F(GracefulStopTest, HostWithAFailedFileSystemExitsOnceItIsDrained) {
  source.get_node().get_disk().set_failed(true);
  EXPECT_FALSE(wait_for_exit(10s));
  EXPECT_THAT(migrate_to(vm, destination), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_TRUE(wait_for_exit(kMaxStopDuration));
}

TEST_F(GracefulStopTest, FileSystemThatFillsAfterTheReservationDoesNotDelayTheExit) {
  std::ranges::for_each(controllers.get_nodes(), &Node::freeze);
  ASSERT_FALSE(wait_for_exit(500ms));
  source.get_node().get_disk().get_options().capacity_bytes = 0;
  std::ranges::for_each(controllers.get_nodes(), &Node::thaw);
  ASSERT_TRUE(wait_for_exit(kMaxStopDuration));
  source.get_node().get_disk().get_options().capacity_bytes = kGiB;
  expect_uninterrupted_guest_after(kRestartDelay);
}

TEST_F(GracefulStopTest, AttachInAStorageOutageDoesNotDelayTheExit) {
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  create_disk(kDiskName, kMiB, /*has_base_image=*/false);
  attach_disk(destination);
  get_operator_node().spawn([&](Runtime&) -> Task<> {
    std::ignore = co_await start_attach(kDiskName, source.get_name(), v1::ATTACH_MODE_TAKEOVER);
  });
  // The takeover has fenced the owner, and waits for its lease.
  simulation.run_for(1s);
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  ASSERT_EQ(fetch_status(source).groups_size(), 1);
  EXPECT_TRUE(wait_for_exit(kMaxStopDuration));
}

TEST_F(GracefulStopTest, BootsNoGuestThatItWouldEndAtOnce) {
  // The takeover waits for the owner's lease.
  get_operator_node().spawn(
      [&](Runtime&) -> Task<> { std::ignore = co_await take_over_vm(vm, destination); });
  simulation.run_for(1s);
  ASSERT_EQ(fetch_status(destination).groups_size(), 1);
  stop_gracefully(destination);
  EXPECT_EQ(vm.get_boot_count(), 1);
}

TEST_F(GracefulStopTest, DetachmentOfADiskThatItWillReopenIsPendingUntilTheRestart) {
  create_disk(kDiskName, kMiB, /*has_base_image=*/false);
  const v1::Attachment attachment = attach_disk(source);
  DiskClient client = connect(attachment);
  ASSERT_OK(client.write_blocks(0, 'a'));
  ASSERT_OK(client.flush());
  // The host removes the export, and cannot exit while its local file system is stalled.
  std::ranges::for_each(controllers.get_nodes(), &Node::freeze);
  ASSERT_FALSE(wait_for_exit(500ms));
  source.get_node().get_disk().set_stalled(true);
  std::ranges::for_each(controllers.get_nodes(), &Node::thaw);
  ASSERT_TRUE(wait_until([&] { return !try_connect(attachment); }, 10s));
  const auto detached = run(call_with_name("DetachDisk", kDiskName));
  ASSERT_FALSE(detached);
  EXPECT_EQ(detached.error().code, ErrorCode::kPending);
  EXPECT_THAT(detached.error().message, testing::HasSubstr("the host is stopping"));

  source.get_node().get_disk().set_stalled(false);
  ASSERT_TRUE(wait_for_exit(kMaxStopDuration));
  source.get_node().restart();
  EXPECT_EQ(controllers.wait_for_command("DetachDisk").state(), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_FALSE(try_connect(attachment));
  EXPECT_EQ(connect(attach_disk(destination)).read_block(0), 'a');
}

TEST_F(GracefulStopTest, IncomingExportKeepsItsName) {
  create_disk(kDiskName, kMiB, /*has_base_image=*/false);
  ASSERT_OK(connect(attach_disk(source)).write_blocks(0, 'a'));
  const v1::Attachment incoming = attach_disk(destination, v1::ATTACH_MODE_INCOMING);
  stop_gracefully(destination);
  destination.get_node().restart();
  simulation.run_for(2 * wire::kReportInterval);
  EXPECT_EQ(transfer_disk(destination).nbd_uri(), incoming.nbd_uri());
  EXPECT_EQ(connect(incoming).read_block(0), 'a');
}

// Calls `check` for each delay of a sweep, with a new fleet in which host-0 runs an idle VM.
void sweep_stop_delays(const std::function<void(TestFleet&, VmOracle&, Duration)>& check) {
  for (Duration delay = 0s; delay < 20ms && !testing::Test::HasFailure(); delay += 50us + delay / 30) {
    SCOPED_TRACE(fmt::format("delay_ns={}", delay.count()));
    TestFleet fleet({.host_count = 2});
    VmOracle& vm = fleet.create_vm(0, kIdleGuest);
    fleet.simulation.run_for(wire::kReportInterval);
    check(fleet, vm, delay);
    EXPECT_OK(fleet.get_verdict());
  }
}

TEST(GracefulStopSweepTest, StartEitherFailsWithoutAGuestOrLeavesARunningOne) {
  sweep_stop_delays([](TestFleet& fleet, VmOracle& vm, Duration delay) {
    ASSERT_OK(fleet.run(fleet.call_with_name("StopVm", vm.name)));
    v1::StartVmRequest request;
    request.set_name(vm.name);
    request.set_host(fleet.source.get_name());
    std::optional<Result<wire::Empty>> started;
    fleet.get_operator_node().spawn(
        [&](Runtime&) -> Task<> { started = co_await fleet.call_api("StartVm", request); });
    fleet.simulation.run_for(delay);
    fleet.stop_gracefully(fleet.source);
    ASSERT_TRUE(fleet.simulation.run_until([&] { return started.has_value(); }, 2min));
    fleet.simulation.run_for(2 * wire::kLeaseDuration);
    ASSERT_EQ(vm.guests.size(), *started ? 1 : 0);
    EXPECT_TRUE(vm.guests.empty() || !vm.guests.front()->was_fenced());
  });
}

TEST(GracefulStopSweepTest, GuestThatArrivesDuringTheStopGetsTheRunLease) {
  sweep_stop_delays([](TestFleet& fleet, VmOracle& vm, Duration delay) {
    fleet.hold_migration(vm, wire::MIGRATION_PHASE_RELEASE, 5ms);
    fleet.simulation.run_for(delay);
    fleet.stop_gracefully(fleet.destination);
    fleet.simulation.run_for(3 * wire::kLeaseDuration);
    ASSERT_EQ(vm.guests.size(), 1);
    EXPECT_TRUE(vm.guests.front()->is_executing());
  });
}

// The catalog is read-only too.
TEST_F(GracefulStopTest, RestartBesideTwoDeadServersStallsTheVmAndARejectedStopHasNoEffect) {
  stop_gracefully(source);
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  source.get_node().restart();
  simulation.run_for(5s);
  EXPECT_EQ(get_vm_state(), v1::VM_STATE_STALLED);
  EXPECT_ERROR(run(call_with_name("StopVm", vm.name)), ErrorCode::kFailedPrecondition);
  end_faults();
  simulation.run_for(30s);
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_EQ(get_vm_state(), v1::VM_STATE_RUNNING);
}

// The host has restarted while storage is unreachable, and has not reacquired the disks.
class RestartInOutageTest : public GracefulStopTest {
 protected:
  RestartInOutageTest() : GracefulStopTest(kIdleGuest) {
    stop_gracefully(source);
    topology.partition_nodes({&source.get_node()}, {&storage.get_node(0), &storage.get_node(1)});
    source.get_node().restart();
    simulation.run_for(5s);
  }
};

TEST_F(RestartInOutageTest, VmIsReportedAsStalled) { EXPECT_EQ(get_vm_state(), v1::VM_STATE_STALLED); }

TEST_F(RestartInOutageTest, StopEndsTheGuestAtOnceAndCompletesWhenStorageReturns) {
  EXPECT_ERROR(run(call_with_name("StopVm", vm.name)), ErrorCode::kPending);
  EXPECT_THAT(vm.guests, testing::IsEmpty());
  end_faults();
  simulation.run_for(30s);
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_EQ(get_vm_state(), v1::VM_STATE_STOPPED);
}

TEST_F(RestartInOutageTest, PendingStopDoesNotDelayTheExit) {
  get_operator_node().spawn(
      [&](Runtime&) -> Task<> { std::ignore = co_await call_with_name("StopVm", vm.name); });
  simulation.run_for(5s);
  EXPECT_TRUE(wait_for_exit(kMaxStopDuration));
}

// A standalone disk on the servers that the VM does not use.
class BlockedFlushTest : public GracefulStopTest {
 protected:
  BlockedFlushTest()
      : GracefulStopTest({.has_base_image = false, .max_request_interval = 200ms},
                         {.storage = {.server_count = 12}}) {
    create_disk(kDiskName, kMiB, /*has_base_image=*/false);
    client.emplace(connect(attach_disk(source)));
  }

  // Freezes two servers of the standalone disk's data log.
  void block_disk() {
    std::vector<wire::StorageServer> disk_servers;
    std::vector<wire::Membership> vm_memberships;
    for (const wire::HostStatus status = fetch_status(source); const auto& group : status.groups()) {
      wire::DescribeGroupRequest request;
      request.set_group_id(group.group_id());
      const auto definition = get_value(run(call_host(source, wire::kDescribeGroup, request)));
      const wire::Membership& data = definition.layout().disks(0).overlay().logs(0).membership();
      if (definition.has_vm()) {
        vm_memberships = {data, definition.layout().ownership_log().membership()};
      } else {
        disk_servers = wire::list_servers(data);
      }
    }
    for (const wire::Membership& membership : vm_memberships) {
      for (const wire::StorageServer& used : membership.members()) {
        std::erase_if(disk_servers,
                      [&](const auto& server) { return server.server_id() == used.server_id(); });
      }
    }
    ASSERT_GE(disk_servers.size(), 2);
    for (const size_t index : {0, 1}) {
      storage.get_node(storage.get_server_index(disk_servers[index])).freeze();
    }
  }

  // Starts a stop, and makes the blocked disk dirty while the host announces its restart.
  void block_second_flush() {
    block_disk();
    std::ranges::for_each(controllers.get_nodes(), &Node::freeze);
    ASSERT_FALSE(wait_for_exit(500ms));
    ASSERT_OK(client->write_blocks(0, 'a'));
    std::ranges::for_each(controllers.get_nodes(), &Node::thaw);
  }

  void expect_served_guest_until_the_disk_is_flushed() {
    EXPECT_FALSE(wait_for_exit(90s));
    EXPECT_TRUE(is_served_on(vm, source));
    std::ranges::for_each(storage.get_nodes(), &Node::thaw);
    ASSERT_TRUE(wait_for_exit(30s));
    expect_uninterrupted_guest_after(kRestartDelay);
  }

  std::optional<DiskClient> client;
};

TEST_F(BlockedFlushTest, StopsNoOtherGuest) {
  block_disk();
  ASSERT_OK(client->write_blocks(0, 'a'));
  expect_served_guest_until_the_disk_is_flushed();
}

TEST_F(BlockedFlushTest, WriteAfterTheFirstFlushStopsNoOtherGuest) {
  ASSERT_NO_FATAL_FAILURE(block_second_flush());
  expect_served_guest_until_the_disk_is_flushed();
}

TEST_F(BlockedFlushTest, RepeatedAttemptAcceptsCommands) {
  ASSERT_NO_FATAL_FAILURE(block_second_flush());
  ASSERT_FALSE(wait_for_exit(20s));
  EXPECT_THAT(migrate_to(vm, destination), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_THAT(migrate_to(vm, source), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_OK(run(call_with_name("StopVm", vm.name)));
  std::ranges::for_each(storage.get_nodes(), &Node::thaw);
  EXPECT_TRUE(wait_for_exit(30s));
}

}  // namespace
}  // namespace handoff::sim
