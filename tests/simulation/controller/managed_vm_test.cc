// Only libvirt starts an externally managed VM, and only its manager moves it.

#include "host/hook/hook_client.h"
#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::HasSubstr;

class ManagedVmTest : public OwnershipTest {
 protected:
  ManagedVmTest() : OwnershipTest({.has_hook_sockets = true}) {
    call("CreateDisk", "name: 'data' size: 1048576");
    domain.disk_names = {"data"};
    domain.is_unmanaged = false;
    get_value(adopt_on("host-0"));
    EXPECT_OK(start_on("host-0"));
  }

  static std::string format_adoption(const std::string& host_name) {
    return fmt::format("name: 'linux' host: '{}' external_management {{}}", host_name);
  }

  Result<v1::Vm> adopt_on(const std::string& host_name) {
    domain.host_name = host_name;
    return try_call<v1::Vm>("AdoptVm", format_adoption(host_name));
  }

  template <typename Function>
  Result<> call_hook(const std::string& host_name, Function function) {
    return topology.find_node(host_name)->run([&](Runtime& runtime) -> Task<Result<>> {
      host::HookClient hook(runtime, "/" + host_name + "/hook.sock");
      co_return co_await function(hook);
    });
  }

  wire::DomainStartRequest make_start_request(const std::string& uuid = "linux") const {
    wire::DomainStartRequest request;
    request.set_vm_name("linux");
    request.set_uuid(uuid);
    request.set_attachment_id(domain.attachment_id.value_or(AttachmentId()));
    return request;
  }

  Result<> admit_on(const std::string& host_name, const std::string& uuid = "linux") {
    return call_hook(host_name,
                     [&](host::HookClient& hook) { return hook.admit_start(make_start_request(uuid)); });
  }

  Result<> complete_on(const std::string& host_name) {
    return call_hook(host_name,
                     [&](host::HookClient& hook) { return hook.complete_start(make_start_request()); });
  }

  Result<> start_on(const std::string& host_name) {
    RETURN_IF_ERROR(admit_on(host_name));
    RETURN_IF_ERROR(complete_on(host_name));
    EXPECT_TRUE(wait_until([this] { return is_running_as_recorded("linux"); }));
    return {};
  }

  void evacuate_to(const std::string& host_name) {
    ASSERT_TRUE(wait_until([&] { return adopt_on(host_name).has_value(); }));
    ASSERT_OK(start_on(host_name));
  }

  void end_guest(bool is_guest_shutdown) {
    guests.running_guests.find("linux")->second.exit.set_value({is_guest_shutdown, "the test ended it"});
  }

  void wait_until_stopped() {
    ASSERT_TRUE(wait_until([this] { return get_vm("linux").state() == v1::VM_STATE_STOPPED; }));
  }

  void isolate_host(size_t index) {
    disconnect_from_controllers({&hosts[index].get_node()});
    topology.partition_nodes({&hosts[index].get_node()}, storage.get_nodes());
  }

  // The idle hypervisor needs no libvirt for it.
  void start_slow_migration() {
    call("MigrateVm",
         "name: 'linux' destination_host: 'host-1' options { is_external: true "
         "hold_phase: MIGRATION_PHASE_ADMIT hold_duration_ns: 3000000000 }");
  }

  GuestTable::Domain& domain = guests.domains["linux"];
  const std::string sector = std::string(kSectorSize, 'x');
};

TEST_F(ManagedVmTest, CrashedGuestStaysStoppedUntilLibvirtStartsIt) {
  ASSERT_OK(write_without_flush(get_owner("data"), sector));
  end_guest(/*is_guest_shutdown=*/false);
  simulation.run_for(1min);
  expect_stopped("linux", 1);
  EXPECT_THAT(get_vm("linux").last_crash(), HasSubstr("the test ended it"));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, sector}}));
  ASSERT_OK(start_on("host-0"));
  expect_running("linux", 2);
}

TEST_F(ManagedVmTest, StartDirectlyAfterTheEndOfTheGuestKeepsItsUnflushedWrites) {
  ASSERT_OK(write_without_flush(get_owner("data"), sector));
  end_guest(/*is_guest_shutdown=*/true);
  ASSERT_OK(start_on("host-0"));
  simulation.run_for(10s);
  expect_running("linux", 2);
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, sector}}));
}

TEST_F(ManagedVmTest, VmOfACrashedHostIsNeitherRestartedNorMoved) {
  hosts[0].get_node().kill();
  simulation.run_for(2min);
  EXPECT_EQ(get_vm("linux").state(), v1::VM_STATE_UNKNOWN);
  EXPECT_THAT(get_vm("linux").reason(), HasSubstr("only the VM's manager"));
  hosts[0].get_node().restart();
  wait_until_stopped();
  simulation.run_for(30s);
  expect_stopped("linux", 1);
  ASSERT_OK(start_on("host-0"));
}

TEST_F(ManagedVmTest, GuestContinuesAfterAPartitionWithoutAnEvacuation) {
  ASSERT_OK(write_without_flush(get_owner("data"), sector));
  isolate_host(0);
  simulation.run_for(2min);
  topology.heal_partitions();
  ASSERT_TRUE(wait_until([this] { return get_vm("linux").state() == v1::VM_STATE_RUNNING; }));
  expect_running("linux", 1);
  call("StopVm", "name: 'linux' expected_host: 'host-0'");
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, sector}}));
}

TEST_F(ManagedVmTest, EvacuationIsRefusedWhileTheHostReachesAControllerOrStorage) {
  domain.host_name = "host-1";
  EXPECT_TRUE(is_refused("AdoptVm", format_adoption("host-1"), kFailedPrecondition, "runs on host host-0"));
  disconnect_from_controllers({&hosts[0].get_node()});
  wait_until_down("host-0");
  EXPECT_TRUE(is_refused("AdoptVm", format_adoption("host-1"), kFailedPrecondition, "lease is live"));
  EXPECT_THAT(admit_on("host-1").error().message, HasSubstr("is on host host-0"));
  topology.heal_partitions();
  simulation.run_for(10s);
  expect_running("linux", 1);
}

TEST_F(ManagedVmTest, EvacuationFencesAPartitionedHost) {
  const v1::Attachment old_owner = get_owner("data");
  ASSERT_OK(write_disk(old_owner, 0, sector));
  isolate_host(0);
  // GuestTable fails the test if both guests are within their run deadlines.
  ASSERT_TRUE(wait_until([&] { return adopt_on("host-1").has_value(); }));
  ASSERT_OK(admit_on("host-1"));
  ASSERT_OK(complete_on("host-1"));
  topology.heal_partitions();
  EXPECT_FALSE(write_disk(old_owner, 0, std::string(kSectorSize, 'y')));
  simulation.run_for(10s);
  expect_running("linux", 2);
  EXPECT_EQ(get_vm("linux").host(), "host-1");
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, sector}}));
}

TEST_F(ManagedVmTest, ReturningHostCanNeitherStartNorDeleteAnEvacuatedVm) {
  hosts[0].get_node().kill();
  ASSERT_TRUE(wait_until([&] { return adopt_on("host-1").has_value(); }));
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  for (const bool is_started : {false, true}) {
    if (is_started) {
      ASSERT_OK(start_on("host-1"));
    }
    EXPECT_THAT(admit_on("host-0").error().message, HasSubstr("is on host host-1"));
    EXPECT_ERROR(try_call("StopVm", "name: 'linux' expected_host: 'host-0'"), kStaleEpoch);
    EXPECT_ERROR(try_call("DeleteVm", "name: 'linux' expected_host: 'host-0'"), kStaleEpoch);
    EXPECT_ERROR(try_call("DetachVmDisk", "name: 'linux' disk: 'data' expected_host: 'host-0'"), kStaleEpoch);
    EXPECT_ERROR(try_call("AttachVmDisk", "name: 'linux' disk: 'data' expected_host: 'host-0'"), kStaleEpoch);
  }
  expect_running("linux", 2);
  call("DeleteVm", "name: 'linux' expected_host: 'host-1'");
  call("DeleteDisk", "name: 'data'");
}

TEST_F(ManagedVmTest, EvacuationHasItsOutcomeWheneverTheLeaderCrashes) {
  size_t host_index = 0;
  for (Duration delay = 0ms; delay < 40ms; delay += 4ms) {
    SCOPED_TRACE(fmt::format("delay_ns={}", delay.count()));
    Node& failed_node = hosts[host_index].get_node();
    failed_node.kill();
    simulation.run_for(15s);
    host_index = 1 - host_index;
    domain.host_name = fmt::format("host-{}", host_index);
    start_call("AdoptVm", format_adoption(domain.host_name));
    simulation.run_for(delay);
    restart_leader();
    ASSERT_NO_FATAL_FAILURE(evacuate_to(domain.host_name));
    failed_node.restart();
    simulation.run_for(3s);
    EXPECT_EQ(get_vm("linux").host(), domain.host_name);
  }
  expect_running("linux", 11);
}

TEST_F(ManagedVmTest, AdmittedStartCompletesWithoutItsLeader) {
  call("StopVm", "name: 'linux'");
  ASSERT_OK(admit_on("host-0"));
  restart_leader();
  ASSERT_OK(complete_on("host-0"));
  simulation.run_for(30s);
  expect_running("linux", 2);
}

TEST_F(ManagedVmTest, StartThatLibvirtGivesUpLeavesTheVmStopped) {
  call("StopVm", "name: 'linux'");
  for (const bool has_failover : {false, true}) {
    ASSERT_OK(admit_on("host-0"));
    if (has_failover) {
      restart_leader();
    }
    ASSERT_OK(call_hook("host-0", [&](host::HookClient& hook) -> Task<Result<>> {
      co_await hook.abandon_start(make_start_request());
      co_return {};
    }));
    wait_until_stopped();
    EXPECT_FALSE(complete_on("host-0"));
    expect_stopped("linux", 1);
  }
  ASSERT_OK(start_on("host-0"));
}

TEST_F(ManagedVmTest, StartIsRefusedForAnotherDomainAndOnACordonedHost) {
  EXPECT_THAT(admit_on("host-0", "clone").error().message, HasSubstr("is another domain"));
  expect_running("linux", 1);
  call("StopVm", "name: 'linux'");
  call("CordonHost", "name: 'host-0'");
  EXPECT_THAT(admit_on("host-0").error().message, HasSubstr("cordoned"));
  expect_stopped("linux", 1);
}

TEST_F(ManagedVmTest, RepeatedAdoptionKeepsARunningGuestAndReplacesItsOptions) {
  const auto vm =
      call<v1::Vm>("AdoptVm", "name: 'linux' host: 'host-0' external_management { pause_deadline_ns: 7 }");
  EXPECT_EQ(vm.spec().external_management().pause_deadline_ns(), 7);
  EXPECT_ERROR(try_call("AdoptVm", "name: 'linux' host: 'host-0'"), kAlreadyExists);
  expect_running("linux", 1);
}

TEST_F(ManagedVmTest, StoppedVmCanExchangeItsDisks) {
  call("CreateDisk", "name: 'other' size: 4096");
  end_guest(/*is_guest_shutdown=*/true);
  domain.disk_names = {"other"};
  ASSERT_OK(adopt_on("host-0"));
  call("AttachVmDisk", "name: 'linux' disk: 'other' expected_host: 'host-0'");
  call("DetachVmDisk", "name: 'linux' disk: 'data' expected_host: 'host-0'");
  ASSERT_OK(start_on("host-0"));
  EXPECT_THAT(get_vm("linux").disks(), ElementsAre("other"));
}

TEST_F(ManagedVmTest, HandoffNeitherStartsNorMovesIt) {
  EXPECT_TRUE(is_refused("StartVm", "name: 'linux'", kFailedPrecondition, "externally managed"));
  EXPECT_TRUE(is_refused("MigrateVm", "name: 'linux'", kFailedPrecondition, "externally managed"));
  call("MarkRunningVms");
  EXPECT_FALSE(get_vm("linux").is_marked_for_start());
  create_vm("native", "host-0");
  EXPECT_FALSE(call<v1::DrainPlan>("PlanDrain", "hosts: 'host-0'").is_feasible());
  const v1::Drain drain = run_drain("hosts: 'host-0'");
  EXPECT_EQ(drain.migrations().completed(), 1);
  EXPECT_FALSE(drain.hosts(0).is_safe_to_reboot());
  ASSERT_EQ(drain.hosts(0).blockers_size(), 1);
  EXPECT_THAT(drain.hosts(0).blockers(0).reason(), HasSubstr("vm linux is externally managed"));
  EXPECT_EQ(get_vm("linux").host(), "host-0");
  expect_running("linux", 1);
}

TEST_F(ManagedVmTest, ExpectedHostAppliesToTheOutcomeOfAMigration) {
  for (const bool is_cancelled : {true, false}) {
    SCOPED_TRACE(fmt::format("is_cancelled={}", is_cancelled));
    start_slow_migration();
    const uint64_t migration_id = get_vm("linux").migration_id();
    if (is_cancelled) {
      start_call("CancelMigration", fmt::format("id: {}", migration_id));
    }
    EXPECT_ERROR(
        try_call("DeleteVm", fmt::format("name: 'linux' expected_host: 'host-{}'", is_cancelled ? 1 : 0)),
        kStaleEpoch);
    EXPECT_EQ(get_vm("linux").host(), is_cancelled ? "host-0" : "host-1");
    expect_running("linux", 1);
  }
}

}  // namespace
}  // namespace handoff::sim
