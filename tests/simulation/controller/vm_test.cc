#include "protocol/catalog_ids.h"
#include "protocol/membership.h"
#include "protocol/methods/host_methods.h"
#include "protocol/methods/report_methods.h"
#include "protocol/methods/storage_methods.h"
#include "replication/repair/repair.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using VmTest = ControllerTest;

TEST_F(VmTest, RoutesEveryMethodOfTheService) {
  const auto* service = v1::NameRequest::descriptor()->file()->service(0);
  for (int index = 0; index < service->method_count(); ++index) {
    const std::string& name = service->method(index)->name();
    EXPECT_FALSE(is_refused(name, "", kInvalidArgument, "unknown method")) << name;
  }
  EXPECT_ERROR(simulation.run(controllers.call_leader("Missing", {""})), kInvalidArgument);
  EXPECT_ERROR(simulation.run(controllers.call_controller(1 - *controllers.find_leader(), "ListVms", {""})),
               kUnavailable);
}

TEST_F(VmTest, RejectsReportsUnderAnotherName) {
  const Endpoint leader{controllers.get_addresses()[*controllers.find_leader()], 0, {Role::kController}};
  wire::HostStatus host_status;
  host_status.set_name("host-1");
  hosts[0].get_node().run([&](Runtime& runtime) -> Task<> {
    rpc::Client client(runtime, leader);
    EXPECT_ERROR(co_await client.call(wire::kReportHost, host_status, 1s), kPermissionDenied);
  });
  const wire::StorageStatus storage_status = storage.get_status(1);
  storage.get_node(0).run([&](Runtime& runtime) -> Task<> {
    rpc::Client client(runtime, leader);
    EXPECT_ERROR(co_await client.call(wire::kReportStorage, storage_status, 1s), kPermissionDenied);
  });
}

TEST_F(VmTest, StorageDeniesAHostTheCatalog) {
  call("CreateDisk", "name: 'a' size: 4096");
  const wire::StorageServer server = storage.get_server(0);
  const auto replicas =
      get_value(storage.get_admin_node().run(repair::list_logs(storage.get_admin_pool(), server)));
  const auto catalog =
      std::ranges::find_if(replicas, wire::is_catalog_log_id, &repair::ReplicaSummary::log_id);
  ASSERT_NE(catalog, replicas.end());
  const LogId log_id = catalog->log_id;
  const uint64_t promised_epoch = get_value(storage.probe_replica(0, log_id)).state().promised_epoch();
  ASSERT_GT(promised_epoch, 0);
  hosts[0].get_node().run([&](Runtime& runtime) -> Task<> {
    rpc::Client client(runtime, wire::get_log_endpoint(server, log_id));
    const auto address_request = [&](auto request) {
      request.mutable_witness()->set_server_id(server.server_id());
      request.set_log_id(log_id);
      return request;
    };
    wire::FenceRequest fence = address_request(wire::FenceRequest());
    fence.set_epoch(promised_epoch + 3);
    fence.mutable_holder()->set_host_name("host-0");
    EXPECT_ERROR(co_await client.call(wire::kFence, fence, 1s), kPermissionDenied);
    wire::AppendRequest append = address_request(wire::AppendRequest());
    *append.mutable_holder() = fence.holder();
    EXPECT_ERROR(co_await client.call(wire::kAppend, append, 1s), kPermissionDenied);
    EXPECT_ERROR(co_await client.call(wire::kRead, address_request(wire::ReadRequest()), 1s),
                 kPermissionDenied);
  });
}

TEST_F(VmTest, KeepsDataAndRaisesEpochsAsDisksChangeGroups) {
  call("CreateDisk", "name: 'a' size: 4096");
  call("CreateDisk", "name: 'b' size: 4096");
  const auto first = call<v1::Attachment>("AttachDisk", "name: 'b' host: 'host-1'");
  ASSERT_OK(write_disk(first, 0, std::string(512, 'x')));
  const std::string request = "spec { name: 'vm' workload {} } disks: ['a', 'b']";
  EXPECT_TRUE(is_refused("CreateVm", request, kFailedPrecondition, "host-1"));
  call("DetachDisk", "name: 'b'");

  EXPECT_GT(call<v1::Vm>("CreateVm", request).epoch(), first.epoch());
  EXPECT_TRUE(is_refused("AttachDisk", "name: 'b' host: 'host-1'", kFailedPrecondition, "vm vm"));
  EXPECT_TRUE(is_refused("DeleteDisk", "name: 'a'", kFailedPrecondition, "vm vm"));
  EXPECT_EQ(call<wire::ReadConsoleResponse>("ReadConsole", "name: 'vm' offset: 8").output(), "of vm");
  EXPECT_EQ(call<v1::Vm>("StopVm", "name: 'vm'").state(), v1::VM_STATE_STOPPED);
  EXPECT_TRUE(guests.running_guests.empty());
  const auto started = call<v1::Vm>("StartVm", "name: 'vm' host: 'host-3'");
  EXPECT_EQ(started.host(), "host-3");
  EXPECT_TRUE(is_running_as_recorded("vm"));

  call("DeleteVm", "name: 'vm'");
  EXPECT_GT(call<v1::Attachment>("AttachDisk", "name: 'b' host: 'host-1'").epoch(), started.epoch());
  EXPECT_EQ(export_volume("disk: 'b'"), (Chunks{{0, std::string(512, 'x')}}));
}

TEST_F(VmTest, DelayedCommandCannotAcquireThePreviousGroupOfADisk) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-1'");
  wire::OpenGroupRequest delayed;
  *delayed.mutable_layout() = call<v1::Disk>("GetDisk", "name: 'd'").layout();
  delayed.set_mode(wire::OPEN_MODE_TAKEOVER);
  call("DetachDisk", "name: 'd'");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd' host: 'host-0'");

  rpc::Client& client = storage.get_admin_pool().get_client({"host-1:7100", 0, {Role::kHost}});
  EXPECT_FALSE(storage.get_admin_node().run(client.call(wire::kOpenGroup, delayed, 2min)));
  EXPECT_OK(write_disk(call<v1::Disk>("GetDisk", "name: 'd'").owner(), 0, std::string(512, 'x')));
}

TEST_F(VmTest, ListsInPages) {
  for (const char* name : {"a", "b", "c"}) {
    call("PutRollout",
         fmt::format("rollout {{ name: '{}' command: '{}' }}", name, std::string(75 * kKiB, 'x')));
  }
  EXPECT_EQ(call<v1::RolloutList>("ListRollouts").next_page_token(), "b");
  const auto last_page = call<v1::RolloutList>("ListRollouts", "page_token: 'b'");
  EXPECT_EQ(last_page.rollouts_size(), 1);
  EXPECT_EQ(last_page.next_page_token(), "");
}

TEST_F(VmTest, RefusedCreationLeavesNoVm) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("CordonHost", "name: 'host-0'");
  guests.broken_host = "host-1";
  const std::string request = "spec { name: 'vm' workload {} } disks: 'd' ";
  EXPECT_TRUE(is_refused("CreateVm", request + "host: 'host-0'", kFailedPrecondition, "cordoned"));
  EXPECT_TRUE(is_refused("CreateVm", request + "host: 'host-1'", kInternal, "injected"));
  EXPECT_TRUE(is_refused("CreateVm", request + "host: 'host-9'", kNotFound, "host-9"));
  EXPECT_TRUE(is_refused("CreateVm", request + "disks: 'd'", kInvalidArgument, "distinct"));
  EXPECT_TRUE(is_refused("CreateVm", "spec { name: 'vm' } disks: 'd'", kInvalidArgument, "driver"));
  EXPECT_TRUE(is_refused("CreateVm", "spec { name: 'vm' vcpu_count: 1025 } disks: 'd'", kLimitExceeded,
                         "vcpu_count"));
  std::string disks;
  for (int index = 0; index < 17; ++index) {
    disks += fmt::format("disks: 'd{}' ", index);
  }
  EXPECT_TRUE(is_refused("CreateVm", "spec { name: 'vm' } " + disks, kLimitExceeded, "disk_count=17"));
  EXPECT_TRUE(call<v1::VmList>("ListVms").vms().empty());
  EXPECT_EQ(call<v1::Vm>("CreateVm", request + "host: 'host-2'").state(), v1::VM_STATE_RUNNING);
}

TEST_F(VmTest, RepeatedCreationWaitsForTheFirstOne) {
  call("CreateDisk", "name: 'd' size: 4096");
  const std::string request = "spec { name: 'vm' workload {} } disks: 'd' ";
  guests.broken_host = "host-0";
  for (Node* server : storage.get_nodes()) {
    simulation.get_topology().set_link_options(hosts[0].get_node(), *server, LinkOptions{.delay = 300ms});
  }
  start_call("CreateVm", request + "host: 'host-0'");
  simulation.run_for(1s);
  ASSERT_EQ(get_vm("vm").state(), v1::VM_STATE_STARTING);
  EXPECT_OK(try_call("CreateVm", request + "host: 'host-1'"));
  simulation.run_for(1min);
  EXPECT_TRUE(is_running_as_recorded("vm"));

  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  start_call("CreateDisk", "name: 'e' size: 4096");
  simulation.run_for(1s);
  EXPECT_NE(try_call("CreateDisk", "name: 'e' size: 4096").error().code, kAlreadyExists);
}

TEST_F(VmTest, RestartsTheVmsOfADeadHostElsewhere) {
  create_vm("vm", "host-0");
  EXPECT_TRUE(is_refused("DeleteHost", "name: 'host-0'", kFailedPrecondition, "not down"));
  hosts[0].get_node().cut_power();
  ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }, 7s));
  EXPECT_EQ(get_vm("vm").restart_count(), 1);
  call("DeleteHost", "name: 'host-0'");
  EXPECT_EQ(call<v1::HostList>("ListHosts").hosts_size(), 3);
}

TEST_F(VmTest, RestartsTheVmsOfACrashedHostOnItsNextIncarnation) {
  create_vm("vm", "host-2");
  hosts[2].get_node().restart();
  ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }, 5s));
  EXPECT_EQ(get_vm("vm").host(), "host-2");
}

TEST_F(VmTest, KeepsAVmWhoseHostIsPartitionedOnlyFromTheControllers) {
  const Epoch epoch{create_vm("vm", "host-0").epoch()};
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, controllers.get_nodes());
  simulation.run_for(30s);
  EXPECT_EQ(get_vm("vm").state(), v1::VM_STATE_UNKNOWN);
  EXPECT_THAT(get_vm("vm").reason(), testing::HasSubstr("lease is live"));
  simulation.get_topology().heal_partitions();
  ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }));
  EXPECT_EQ(get_vm("vm").epoch(), epoch);
}

TEST_F(VmTest, WaitsForAHostThatRestartsGracefully) {
  create_vm("vm", "host-0");
  simulation.run(hosts[0].request_stop().wait());
  simulation.run_for(10s);
  restart_leader();
  simulation.run_for(20s);
  hosts[0].get_node().restart();
  ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }));
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

TEST_F(VmTest, RestartsACrashedGuestButNotOneThatPoweredOff) {
  for (const std::string name : {"crashed", "halted"}) {
    create_vm(name, "host-0");
    guests.running_guests.find(name)->second.exit.set_value({.is_guest_shutdown = name == "halted"});
  }
  simulation.run_for(10s);
  restart_leader();
  simulation.run_for(10s);
  EXPECT_TRUE(is_running_as_recorded("crashed"));
  EXPECT_EQ(guests.boot_counts["crashed"], 2);
  EXPECT_EQ(get_vm("halted").state(), v1::VM_STATE_STOPPED);
  EXPECT_EQ(guests.boot_counts["halted"], 1);
}

TEST_F(VmTest, IgnoresAReportThatIsOlderThanACommand) {
  const Endpoint leader{controllers.get_addresses()[*controllers.find_leader()], 0, {Role::kController}};
  rpc::Client& host_client = storage.get_admin_pool().get_client({"host-0:7100", 0, {Role::kHost}});
  const auto old_status =
      get_value(storage.get_admin_node().run(host_client.call(wire::kGetHostStatus, {}, 1s)));
  const Epoch epoch{create_vm("vm", "host-0").epoch()};
  hosts[0].get_node().run([&](Runtime& runtime) -> Task<> {
    rpc::Client client(runtime, leader);
    EXPECT_OK(co_await client.call(wire::kReportHost, old_status.message, 1s));
  });
  EXPECT_TRUE(is_running_as_recorded("vm"));
  simulation.run_for(10s);
  EXPECT_EQ(get_vm("vm").epoch(), epoch);
}

TEST_F(VmTest, RecordsTheOwnerWheneverTheControllerCrashesDuringAMigration) {
  create_vm("vm", "host-0");
  guests.precopy_duration = 1ms;
  std::set<wire::MigrationOutcome> outcomes;
  for (Duration delay = 0ms; delay < 12ms; delay += 250us) {
    start_call("MigrateVm", "name: 'vm'");
    simulation.run_for(delay);
    restart_leader();
    ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }, 5s)) << to_milliseconds(delay);
  }
  const auto history = call<v1::MigrationList>("ListMigrations");
  for (const v1::Migration& migration : history.migrations()) {
    outcomes.insert(migration.status().outcome());
  }
  EXPECT_THAT(outcomes,
              testing::ElementsAre(wire::MIGRATION_OUTCOME_COMPLETED, wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

TEST_F(VmTest, ReportsAMigrationAsFailedIfItsSourceRestarts) {
  create_vm("vm", "host-0");
  const uint64_t id = call<v1::Migration>("MigrateVm", "name: 'vm'").id();
  simulation.run_for(50ms);
  hosts[0].get_node().restart();
  const auto migration = call<v1::Migration>("GetMigration", fmt::format("id: {} wait_ns: 9000000000", id));
  EXPECT_EQ(migration.status().outcome(), wire::MIGRATION_OUTCOME_FAILED);
  EXPECT_THAT(migration.status().reason(), testing::HasSubstr("restarted"));
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }));
}

TEST_F(VmTest, CancelsAMigration) {
  create_vm("vm", "host-0");
  guests.precopy_duration = 20s;
  const std::string id = fmt::format("id: {} ", call<v1::Migration>("MigrateVm", "name: 'vm'").id());
  EXPECT_EQ(call<v1::Migration>("GetMigration", id + "wait_ns: 100000000").status().phase(),
            wire::MIGRATION_PHASE_CONVERGE);
  EXPECT_TRUE(is_refused("MigrateVm", "name: 'vm'", kFailedPrecondition, "migrating"));
  EXPECT_TRUE(is_refused("DeleteMigration", id, kFailedPrecondition, "not ended"));
  EXPECT_EQ(call<v1::Migration>("CancelMigration", id + "wait_ns: 100000000").status().outcome(),
            wire::MIGRATION_OUTCOME_CANCELLED);
  EXPECT_EQ(get_vm("vm").host(), "host-0");
  call("DeleteMigration", id);
  EXPECT_TRUE(call<v1::MigrationList>("ListMigrations").migrations().empty());
}

TEST_F(VmTest, GuestsKeepRunningWhileEtcdIsUnavailable) {
  create_vm("vm", "host-0");
  controllers.get_store().is_available = false;
  simulation.run_for(60s);
  EXPECT_FALSE(controllers.find_leader());
  controllers.get_store().is_available = true;
  simulation.run_for(20s);
  EXPECT_TRUE(is_running_as_recorded("vm"));
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

}  // namespace
}  // namespace handoff::sim
