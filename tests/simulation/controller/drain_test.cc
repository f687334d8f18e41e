#include "protocol/methods/controller_client.h"
#include "protocol/methods/external_migration_methods.h"
#include "protocol/methods/host_methods.h"
#include "protocol/methods/report_methods.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::HasSubstr;

class DrainTest : public ControllerTest {
 protected:
  DrainTest() : ControllerTest({.host_count = 5, .max_vm_count = 12}) {}

  std::vector<uint32_t> list_vm_counts() {
    std::vector<uint32_t> counts;
    const auto list = call<v1::HostList>("ListHosts");
    std::transform(list.hosts().begin(), list.hosts().end(), std::back_inserter(counts),
                   std::mem_fn(&v1::Host::vm_count));
    return counts;
  }

  // Sends the host's current status as a report, after `edit_status` has changed it.
  void send_report(size_t host_index, const std::function<void(wire::HostStatus&)>& edit_status) {
    SimulatedHost& host = hosts[host_index];
    rpc::Client& client =
        storage.get_admin_pool().get_client({host.get_address(), 0, {Role::kHost, host.get_name()}});
    wire::HostStatus status =
        get_value(storage.get_admin_node().run(client.call(wire::kGetHostStatus, {}, 1s))).message;
    edit_status(status);
    ASSERT_OK(call_controller(host_index, wire::kReportHost, status));
  }
  template <typename Request, typename Response>
  Result<Response> call_controller(size_t host_index, const rpc::Method<Request, Response>& method,
                                   const Request& request) {
    return hosts[host_index].get_node().run([&](Runtime& runtime) -> Task<Result<Response>> {
      wire::ControllerClient client(runtime, controllers.get_addresses());
      co_return co_await client.call(method, request, 5s);
    });
  }
};

TEST_F(DrainTest, DelayedCommandsAddNothingToAHostThatIsSafeToReboot) {
  const auto call_host = [&](const std::string& name, const auto& method, const auto& request) {
    rpc::Client& client = storage.get_admin_pool().get_client({name + ":7100", 0, {Role::kHost}});
    return storage.get_admin_node().run(client.call(method, request, 1min));
  };
  create_vm("vm", "host-0");
  call("CreateDisk", "name: 'disk' size: 4096");
  call("AttachDisk", "name: 'disk' host: 'host-1'");
  call("DetachDisk", "name: 'disk'");
  const auto known_status =
      wire::get_status_id(get_value(call_host("host-1", wire::kGetHostStatus, wire::Empty())).message);
  ASSERT_EQ(run_drain("hosts: 'host-1'").state(), v1::DRAIN_STATE_COMPLETED);

  wire::OpenGroupRequest open;
  *open.mutable_layout() = call<v1::Disk>("GetDisk", "name: 'disk'").layout();
  *open.mutable_known_status() = known_status;
  EXPECT_ERROR(call_host("host-1", wire::kOpenGroup, open), kFailedPrecondition);

  wire::StartMigrationRequest start;
  start.set_migration_id(1);
  *start.mutable_layout() = call<v1::Disk>("GetDisk", "name: 'vm'").layout();
  start.set_destination_host("host-1");
  start.set_destination_address("host-1:7100");
  *start.mutable_known_destination_status() = known_status;
  ASSERT_OK(call_host("host-0", wire::kStartMigration, start));
  simulation.run_for(20s);
  EXPECT_EQ(get_vm("vm").host(), "host-0");
  EXPECT_TRUE(get_host("host-1").is_safe_to_reboot());

  call("UncordonHost", "name: 'host-1'");
  EXPECT_OK(try_call("AttachDisk", "name: 'disk' host: 'host-1'"));
}

TEST_F(DrainTest, SpreadsTheVmsOfSelectedHostsWithoutIdleTime) {
  create_vms("host-0", 12);
  create_vms("host-1", 12);
  const v1::Drain drain = run_drain("selector { key: 'rack' value: '0' } max_per_source: 3");
  ASSERT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED) << drain.DebugString();
  EXPECT_EQ(drain.migrations().completed(), 24);
  EXPECT_EQ(drain.pause().count(), 24);
  EXPECT_GT(Duration(drain.elapsed_ns()), 4 * guests.precopy_duration);
  EXPECT_LT(Duration(drain.elapsed_ns()), 5 * guests.precopy_duration);
  EXPECT_THAT(list_vm_counts(), testing::ElementsAre(0, 0, 8, 8, 8));
  EXPECT_TRUE(get_host("host-0").is_safe_to_reboot());
  call("UncordonHost", "name: 'host-0'");
  EXPECT_FALSE(get_host("host-0").is_safe_to_reboot());

  const MetricsSnapshot metrics = controllers.get_controller(*controllers.find_leader()).collect_metrics();
  EXPECT_EQ(metrics.get_families()
                .at("handoff_controller_migrations_total")
                .samples.at({{"outcome", "completed"}})
                .value,
            24);
}

TEST_F(DrainTest, SharesScarceDestinationSlotsBetweenSources) {
  create_vms("host-0", 6);
  create_vms("host-1", 6);
  call("StartDrain", "hosts: ['host-0', 'host-1'] allowed_destinations: 'host-4' max_per_destination: 2");
  for (int round = 0; round < 5; ++round) {
    simulation.run_for(round == 0 ? 50ms : 105ms);
    const auto drain = call<v1::Drain>("GetDrain", "id: 1");
    EXPECT_EQ(drain.hosts(0).active_migration_count(), 1);
    EXPECT_EQ(drain.hosts(1).active_migration_count(), 1);
  }
  EXPECT_EQ(wait_for_drain(DrainId(1)).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_THAT(list_vm_counts(), testing::ElementsAre(0, 0, 0, 0, 12));
}

TEST_F(DrainTest, StaggersTheStartsOfAWave) {
  create_vms("host-0", 6);
  create_vms("host-1", 6);
  guests.precopy_duration = 1s;
  ASSERT_EQ(run_drain("hosts: ['host-0', 'host-1']").state(), v1::DRAIN_STATE_COMPLETED);
  const auto migrations = call<v1::MigrationList>("ListMigrations").migrations();
  ASSERT_EQ(migrations.size(), 12);
  for (int index = 1; index < migrations.size(); ++index) {
    EXPECT_NEAR(std::abs(migrations[index].start_time_ns() - migrations[index - 1].start_time_ns()), 10e6,
                0.4e6);
  }
}

class DrainConcurrencyTest : public ControllerTest {
 protected:
  DrainConcurrencyTest() : ControllerTest({.host_count = 3}) { guests.precopy_duration = 1min; }

  uint32_t count_concurrent_migrations(uint64_t memory_bytes, const std::string& request_text) {
    for (int index = 0; index < 80; ++index) {
      call("CreateDisk", fmt::format("name: 'vm-{}' size: 4096", index));
      call("CreateVm",
           fmt::format(
               "spec {{ name: 'vm-{0}' memory_bytes: {1} workload {{}} }} disks: 'vm-{0}' host: 'host-{2}'",
               index, memory_bytes, index % 2));
    }
    call("StartDrain", request_text);
    simulation.run_for(5s);
    return call<v1::Drain>("GetDrain", "id: 1").migrations().active();
  }
};

TEST_F(DrainConcurrencyTest, SourceSendsTheRamOfEightVms) {
  EXPECT_EQ(count_concurrent_migrations(kGiB, "hosts: 'host-0'"), 8);
}

TEST_F(DrainConcurrencyTest, DestinationReceivesTheRamOfEightVms) {
  EXPECT_EQ(count_concurrent_migrations(kGiB, "hosts: ['host-0', 'host-1']"), 8);
}

TEST_F(DrainConcurrencyTest, IdleMigrationsCountOnlyTowardsTheSourceTotal) {
  EXPECT_EQ(count_concurrent_migrations(0, "hosts: 'host-0'"), 32);
}

TEST_F(DrainConcurrencyTest, IdleMigrationsCountOnlyTowardsTheDestinationTotal) {
  EXPECT_EQ(count_concurrent_migrations(0, "hosts: ['host-0', 'host-1']"), 32);
}

TEST_F(DrainConcurrencyTest, ExplicitLimitCountsIdleMigrations) {
  EXPECT_EQ(count_concurrent_migrations(0, "hosts: 'host-0' max_per_source: 10"), 10);
}

TEST_F(DrainConcurrencyTest, BandwidthLimitDoesNotLowerTheConcurrency) {
  EXPECT_EQ(count_concurrent_migrations(0, "hosts: 'host-0' max_bytes_per_second: 1000000"), 32);
}

TEST_F(DrainTest, FillsPreferredDestinationsFirstAndSkipsCordonedAndDownHosts) {
  create_vms("host-0", 12);
  create_vms("host-4", 2);
  call("CordonHost", "name: 'host-1'");
  hosts[2].get_node().kill();
  simulation.run_for(6s);
  EXPECT_EQ(run_drain("hosts: 'host-0' preferred_destinations: 'host-4'").state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_THAT(list_vm_counts(), testing::ElementsAre(0, 0, 0, 2, 12));
}

TEST_F(DrainTest, PrefersAHostThatHasTheBaseImage) {
  import_image("base");
  create_vms("host-0", 2, "base");
  create_vms("host-3", 1, "base");
  run_drain("hosts: 'host-0'");
  EXPECT_THAT(list_vm_counts(), testing::ElementsAre(0, 0, 0, 3, 0));
}

TEST_F(DrainTest, RetriesOnAnotherDestination) {
  create_vms("host-0", 8);
  guests.broken_host = "host-1";
  const v1::Drain drain = run_drain("hosts: 'host-0' max_per_source: 8");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(drain.migrations().aborted() + drain.migrations().refused(), 2);
}

TEST_F(DrainTest, StopsSendingVmsToADestinationThatFails) {
  create_vms("host-0", 12);
  guests.broken_host = "host-1";
  const v1::Drain drain = run_drain("hosts: 'host-0' max_per_source: 1");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_LE(drain.migrations().aborted() + drain.migrations().refused(), 2);
}

TEST_F(DrainTest, ReportsWhatItCannotMove) {
  create_vm("vm", "host-0");
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-1'");
  guests.broken_host = "host-4";
  const v1::Drain drain =
      run_drain("hosts: ['host-0', 'host-1', 'host-2'] allowed_destinations: 'host-4' max_attempts: 3");
  ASSERT_EQ(drain.state(), v1::DRAIN_STATE_INCOMPLETE);
  EXPECT_EQ(drain.remaining_vm_count(), 1);
  EXPECT_EQ(drain.migrations().aborted() + drain.migrations().refused(), 3);
  EXPECT_THAT(drain.hosts(0).blockers().at(0).reason(), HasSubstr("injected"));
  EXPECT_EQ(drain.hosts(1).blockers().at(0).name(), "d");
  EXPECT_FALSE(get_host("host-1").is_safe_to_reboot());
  EXPECT_TRUE(drain.hosts(2).is_safe_to_reboot());
}

TEST_F(DrainTest, DryRunPredictsMissingCapacityAndChangesNothing) {
  create_vms("host-0", 8);
  create_vms("host-1", 7);
  const std::string request = "hosts: 'host-0' allowed_destinations: 'host-1'";
  const auto plan = call<v1::DrainPlan>("PlanDrain", request);
  EXPECT_FALSE(plan.is_feasible());
  EXPECT_EQ(plan.free_vm_count(), 5);
  EXPECT_EQ(plan.moves_size(), 5);
  EXPECT_FALSE(get_host("host-0").is_cordoned());
  EXPECT_THAT(list_vm_counts(), testing::ElementsAre(8, 7, 0, 0, 0));

  const v1::Drain drain = run_drain(request);
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_INCOMPLETE);
  EXPECT_EQ(drain.remaining_vm_count(), 3);
  EXPECT_THAT(drain.hosts(0).blockers().at(0).reason(), HasSubstr("capacity"));
}

TEST_F(DrainTest, FrozenHostDelaysNoOtherAndIsNotSafeToReboot) {
  create_vms("host-0", 8);
  create_vms("host-1", 8);
  hosts[0].get_node().freeze();
  const v1::Drain drain = run_drain("hosts: ['host-0', 'host-1'] max_per_source: 8");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_INCOMPLETE);
  EXPECT_FALSE(drain.hosts(0).is_safe_to_reboot());
  EXPECT_TRUE(drain.hosts(1).is_safe_to_reboot());
  EXPECT_LT(Duration(drain.hosts(1).end_time_ns() - drain.start_time_ns()), 200ms);
}

TEST_F(DrainTest, CountsTheVmsOfACrashedSourceAsCrashedAndNotAsMoved) {
  create_vms("host-0", 6);
  call("StartDrain", "hosts: 'host-0' max_per_source: 1");
  simulation.run_for(250ms);
  hosts[0].get_node().cut_power();
  restart_leader();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.remaining_vm_count(), 0);
  EXPECT_EQ(drain.moved_vm_count(), 2);
  EXPECT_EQ(drain.crashed_vm_count(), 4);
}

TEST_F(DrainTest, CountsAVmWhoseGuestHasPanickedAsCrashed) {
  create_vms("host-0", 3);
  guests.precopy_duration = 2s;
  call("StartDrain", "hosts: 'host-0' max_per_source: 1");
  send_report(0, [](wire::HostStatus& status) { status.mutable_groups(2)->set_vm_fault_count(2); });
  simulation.run_for(1s);
  restart_leader();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(get_host("host-0").vm_crash_count(), 2);
  EXPECT_EQ(drain.crashed_vm_count(), 1);
}

TEST_F(DrainTest, SendsNoRamFromAnUpgradedHostToOneOfVersion020) {
  call("CreateDisk", "name: 'vm' size: 1048576");
  call("CreateVm", "spec { name: 'vm' workload {} memory_bytes: 1048576 } disks: 'vm' host: 'host-0'");
  const auto report_version_020 = [&](size_t host_index) {
    send_report(host_index, &wire::HostStatus::clear_link_bytes_per_second);
  };
  const std::string drain_request = "hosts: 'host-0' allowed_destinations: 'host-1'";
  const std::string reason = "host host-1 runs version 0.2.0";

  report_version_020(1);
  EXPECT_TRUE(is_refused("MigrateVm", "name: 'vm' destination_host: 'host-1'", kFailedPrecondition, reason));
  EXPECT_THAT(call<v1::DrainPlan>("PlanDrain", drain_request).hosts(0).blockers().at(0).reason(),
              HasSubstr(reason));
  EXPECT_EQ(call<v1::DrainPlan>("PlanDrain", "hosts: 'host-0'").moves().at(0).destination_host(), "host-2");
  call("StartDrain", drain_request);
  EXPECT_THAT(call<v1::Drain>("GetDrain", "id: 1").hosts(0).blockers().at(0).reason(), HasSubstr(reason));

  report_version_020(0);
  EXPECT_TRUE(call<v1::DrainPlan>("PlanDrain", drain_request).is_feasible());
}

TEST_F(DrainTest, ExternalMigrationDoesNotStartAfterTheTimeoutOfItsRequest) {
  create_vm("vm", "host-0");
  // The stop holds the VM's lock while it waits for storage.
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  start_call("StopVm", "name: 'vm'");
  simulation.run_for(100ms);
  wire::ExternalMigrationRequest request;
  request.set_vm_name("vm");
  request.set_destination_host("host-1");
  const Result<wire::MigrationStatus> status = call_controller(1, wire::kRequestExternalMigration, request);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("still busy"));
}

TEST_F(DrainTest, CountsAStoppedVmAsNeitherMovedNorCrashed) {
  create_vms("host-0", 2);
  create_vm("last", "host-0");
  call("StartDrain", "hosts: 'host-0' max_per_source: 1");
  call("StopVm", "name: 'last'");
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.moved_vm_count(), 2);
  EXPECT_EQ(drain.crashed_vm_count(), 0);
}

TEST_F(DrainTest, AlsoMovesAVmThatWasArrivingAtTheStart) {
  create_vm("vm", "host-1");
  call("MigrateVm", "name: 'vm' destination_host: 'host-0'");
  const v1::Drain drain = run_drain("hosts: 'host-0'");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(drain.migrations().completed(), 1);
}

TEST_F(DrainTest, ContinuesOnTheStandbyAfterTheLeaderDies) {
  create_vms("host-0", 10);
  call("StartDrain", "hosts: 'host-0' max_per_source: 2");
  simulation.run_for(250ms);
  EXPECT_EQ(call<v1::Drain>("StartDrain", "hosts: 'host-0'").id(), 1);
  EXPECT_TRUE(is_refused("StartDrain", "hosts: ['host-0', 'host-1']", kFailedPrecondition, "drain 1"));
  EXPECT_TRUE(is_refused("UncordonHost", "name: 'host-0'", kFailedPrecondition, "drain 1"));
  controllers.get_node(*controllers.find_leader()).cut_power();
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(drain.migrations().completed(), 10);
}

TEST_F(DrainTest, StaysCancelledAfterAFailover) {
  create_vms("host-0", 4);
  guests.precopy_duration = 10s;
  call("StartDrain", "hosts: 'host-0' max_per_source: 2");
  call("CancelDrain", "id: 1");
  restart_leader();
  simulation.run_for(30s);
  const v1::Drain drain = wait_for_drain(DrainId(1));
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_CANCELLED);
  EXPECT_EQ(drain.migrations().cancelled(), 2);
  EXPECT_EQ(get_host("host-0").vm_count(), 4);
  EXPECT_TRUE(get_host("host-0").is_cordoned());
  call("DeleteDrain", "id: 1");
  EXPECT_TRUE(call<v1::DrainList>("ListDrains").drains().empty());
}

TEST_F(DrainTest, EndsAtItsTimeout) {
  create_vms("host-0", 4);
  const v1::Drain drain = run_drain("hosts: 'host-0' max_per_source: 1 timeout_ns: 150000000");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_TIMED_OUT);
  EXPECT_EQ(drain.remaining_vm_count(), 3);
}

TEST_F(DrainTest, RolloutRecordEnforcesRevisionLeaseAndCancellation) {
  const auto format_request = [](const std::string& fields) {
    return "rollout { name: 'r' " + fields + " } lease_duration_ns: 10000000000";
  };
  EXPECT_EQ(call<v1::Rollout>("PutRollout", format_request("runner: 'a'")).revision(), 1);
  restart_leader();
  EXPECT_TRUE(is_refused("PutRollout", format_request("runner: 'a'"), kStaleEpoch, "revision=1"));
  EXPECT_TRUE(
      is_refused("PutRollout", format_request("revision: 1 runner: 'b'"), kFailedPrecondition, "lease"));
  EXPECT_TRUE(is_refused("DeleteRollout", "name: 'r'", kFailedPrecondition, "lease"));
  simulation.run_for(10s);
  call("PutRollout", format_request("revision: 1 runner: 'b' is_cancelled: true"));
  EXPECT_TRUE(
      is_refused("PutRollout", format_request("revision: 2 runner: 'b'"), kFailedPrecondition, "cancelled"));
}

}  // namespace
}  // namespace handoff::sim
