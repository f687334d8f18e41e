#include "cli/rollout/transitions.h"

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include <thread>

#include "api/controller.grpc.pb.h"
#include "api/status.h"
#include "cli/rollout/record.h"
#include "protocol/enum_names.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::rollout {
namespace {

using grpc::ServerContext;
using grpc::Status;
using test::require_success;
using testing::ElementsAre;
using testing::HasSubstr;

// The test changes the members only between its blocking calls.
class FakeController : public v1::Controller::Service {
 public:
  Status CheckLeader(ServerContext*, const wire::Empty*, v1::Leader*) override { return Status::OK; }

  Status GetClusterStatus(ServerContext*, const wire::Empty*, v1::ClusterStatus*) override {
    return Status::OK;
  }

  Status ListStorageServers(ServerContext*, const v1::ListRequest*, v1::StorageServerList*) override {
    return Status::OK;
  }

  Status ListHosts(ServerContext*, const v1::ListRequest*, v1::HostList* list) override {
    for (auto& [name, host] : hosts) {
      host.set_vm_count(std::ranges::count(vms, name, &v1::Vm::host));
      *list->add_hosts() = host;
    }
    return Status::OK;
  }

  Status GetHost(ServerContext*, const v1::NameRequest* request, v1::Host* host) override {
    *host = hosts.at(request->name());
    return Status::OK;
  }

  Status ListVms(ServerContext*, const v1::ListRequest* request, v1::VmList* list) override {
    for (const v1::Vm& vm : vms) {
      if (request->host().empty() || request->host() == vm.host()) {
        *list->add_vms() = vm;
      }
    }
    return Status::OK;
  }

  Status MigrateVm(ServerContext*, const v1::MigrateRequest* request, v1::Migration* migration) override {
    v1::Vm& vm = *std::ranges::find(vms, request->name(), &v1::Vm::name);
    vm.set_host(request->destination_host());
    vm.set_state(state_after_migration);
    migration->set_id(1);
    return Status::OK;
  }

  Status GetMigration(ServerContext*, const v1::OperationRequest*, v1::Migration* migration) override {
    migration->mutable_status()->set_outcome(wire::MIGRATION_OUTCOME_COMPLETED);
    return Status::OK;
  }

  Status ListMigrations(ServerContext*, const v1::ListMigrationsRequest*, v1::MigrationList* list) override {
    *list = drain_migrations;
    return Status::OK;
  }

  Status PlanDrain(ServerContext*, const v1::DrainRequest*, v1::DrainPlan* plan) override {
    if (lacks_capacity) {
      plan->add_hosts()->add_blockers()->set_kind("vm");
    }
    return Status::OK;
  }

  Status StartDrain(ServerContext*, const v1::DrainRequest* request, v1::Drain* drain) override {
    if (!hosts.contains(request->hosts(0))) {
      return api::encode_status({ErrorCode::kNotFound, "the host does not exist"});
    }
    drain->set_id(drains.size() + 1);
    *drain->mutable_request() = *request;
    drain->add_hosts()->set_name(request->hosts(0));
    drains.push_back(*drain);
    return Status::OK;
  }

  Status GetDrain(ServerContext*, const v1::OperationRequest* request, v1::Drain* drain) override {
    *drain = drains.at(request->id() - 1);
    if (completes_drains) {
      drain->set_end_time_ns(1);
      drain->mutable_hosts(0)->set_is_safe_to_reboot(true);
    }
    return Status::OK;
  }

  Status CancelDrain(ServerContext*, const v1::OperationRequest* request, v1::Drain*) override {
    drains.at(request->id() - 1).set_state(v1::DRAIN_STATE_CANCELLED);
    drains.at(request->id() - 1).set_end_time_ns(1);
    return Status::OK;
  }

  std::map<std::string, v1::Host> hosts;
  std::vector<v1::Vm> vms;
  std::vector<v1::Drain> drains;
  v1::MigrationList drain_migrations;
  v1::VmState state_after_migration = v1::VM_STATE_RUNNING;
  bool lacks_capacity = false;
  bool completes_drains = false;
};

class TransitionsTest : public testing::Test {
 protected:
  TransitionsTest() {
    int port = 0;
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
        .RegisterService(&controller);
    server_ = builder.BuildAndStart();
    client_ = require_success(
        client::ApiClient::create({.controller_addresses = {fmt::format("127.0.0.1:{}", port)}}));
    rollout.set_name("night");
    rollout.set_wave_size(1);
    rollout.set_wait_for(v1::ROLLOUT_CONDITION_EXIT);
    rollout.set_command_timeout_ns(Duration(1h).count());
    rollout.set_health_timeout_ns(Duration(1min).count());
  }

  void add_hosts(int count, v1::RolloutHostState state, bool has_soaked = false) {
    for (int index = 0; index < count; ++index) {
      const std::string name = fmt::format("host-{}", rollout.hosts_size());
      v1::RolloutHost& host = *rollout.add_hosts();
      host.set_name(name);
      host.set_state(state);
      host.set_has_soaked(has_soaked);
      v1::Host& status = controller.hosts[name];
      status.set_name(name);
      status.set_address("127.0.0.1:1");
      status.set_state(v1::NODE_STATE_UP);
      status.set_is_fresh(true);
      status.set_is_safe_to_reboot(true);
      status.add_cordon_owners(state == v1::ROLLOUT_HOST_STATE_PENDING ? std::string(kOperatorOwner)
                                                                       : rollout.name());
    }
  }

  void add_vm(const std::string& host_name, v1::VmState state = v1::VM_STATE_RUNNING) {
    v1::Vm& vm = controller.vms.emplace_back();
    vm.set_name(fmt::format("vm-{}", controller.vms.size()));
    vm.set_host(host_name);
    vm.set_state(state);
  }

  void add_soaking_canary() {
    add_hosts(1, v1::ROLLOUT_HOST_STATE_SOAKING);
    add_hosts(2, v1::ROLLOUT_HOST_STATE_PENDING);
    rollout.set_wave_size(2);
    rollout.set_soak_duration_ns(Duration(20s).count());
  }

  Result<> run_step(Duration elapsed_duration = 1s) {
    observations_.next_admission_time = {};
    RolloutStep step{*client_, directory_.get_path(), rollout, observations_, elapsed_duration};
    return advance_hosts(step);
  }

  void run_steps(int count, Duration elapsed_duration = 1s) {
    for (int index = 0; index < count; ++index) {
      require_success(run_step(elapsed_duration));
    }
  }

  // For real commands. Little time passes for the runner, so that it never finds a command overdue.
  void run_to_end() {
    controller.completes_drains = true;
    while (has_remaining_work(rollout)) {
      run_steps(1, 1ms);
      std::this_thread::sleep_for(10ms);
    }
  }

  void retry_hosts(std::vector<std::string> names) {
    require_success(prepare_resumption(rollout, {.retried_hosts = std::move(names)}));
  }

  std::vector<std::string> list_states() const {
    std::vector<std::string> states;
    for (const v1::RolloutHost& host : rollout.hosts()) {
      states.push_back(wire::get_enum_name(host.state()));
    }
    return states;
  }

  FakeController controller;
  v1::Rollout rollout;

 private:
  test::TemporaryDirectory directory_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<client::ApiClient> client_;
  Observations observations_;
};

TEST_F(TransitionsTest, RetriesTakeSlotsAndCordonedHostsComeFirst) {
  add_hosts(2, v1::ROLLOUT_HOST_STATE_FAILED, true);
  add_hosts(1, v1::ROLLOUT_HOST_STATE_FAILED);
  rollout.set_command("true");
  retry_hosts({"host-0", "host-1", "host-2"});
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("failed", "failed", "draining"));
  run_to_end();
  EXPECT_TRUE(is_completed(rollout));
}

TEST_F(TransitionsTest, FailedRetryKeepsTheOtherHostsInService) {
  add_hosts(3, v1::ROLLOUT_HOST_STATE_FAILED, true);
  rollout.set_command("false");
  retry_hosts({"host-0", "host-1", "host-2"});
  run_to_end();
  EXPECT_EQ(controller.drains.size(), 1);
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("exited with code 1"));
  EXPECT_TRUE(rollout.hosts(2).has_soaked());
  EXPECT_THAT(rollout.hosts(2).reason(), HasSubstr("other hosts have failed"));
}

TEST_F(TransitionsTest, RetryWaitsForCapacityUntilItIsSkippedOrCancelled) {
  add_hosts(3, v1::ROLLOUT_HOST_STATE_FAILED, true);
  add_hosts(2, v1::ROLLOUT_HOST_STATE_DONE);
  rollout.set_wave_size(3);
  controller.lacks_capacity = true;
  retry_hosts({"host-0", "host-1", "host-2"});
  run_steps(5);
  ASSERT_THAT(list_states(), ElementsAre("draining", "failed", "failed", "done", "done"));
  EXPECT_THAT(rollout.reason(), HasSubstr("host-1 waits for capacity"));
  require_success(prepare_resumption(rollout, {.skipped_hosts = {"host-1"}}));
  rollout.set_is_cancelled(true);
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("failed", "skipped", "failed", "done", "done"));
  EXPECT_TRUE(is_closed(rollout));
}

TEST_F(TransitionsTest, EndTimeCancelsOnlyTheRolloutsOwnDrain) {
  add_hosts(2, v1::ROLLOUT_HOST_STATE_DRAINING);
  run_steps(2);
  controller.drains.at(0).mutable_request()->clear_rollout();
  rollout.set_is_expired(true);
  run_steps(3);
  EXPECT_THAT(list_states(), ElementsAre("pending", "pending"));
  EXPECT_EQ(controller.drains.at(0).state(), v1::DRAIN_STATE_RUNNING);
  EXPECT_EQ(controller.drains.at(1).state(), v1::DRAIN_STATE_CANCELLED);
}

TEST_F(TransitionsTest, ReadOnlyCatalogDoesNotBlockADrainedHost) {
  add_hosts(1, v1::ROLLOUT_HOST_STATE_DRAINING);
  rollout.set_command("true");
  run_steps(1);
  controller.completes_drains = true;
  v1::Host& status = controller.hosts.at("host-0");
  const v1::Host fresh_status = status;
  status.set_is_fresh(false);
  status.set_is_safe_to_reboot(false);
  status.set_reason("its status was not requested, because the catalog is read-only: no quorum");
  EXPECT_FALSE(run_step());
  EXPECT_THAT(list_states(), ElementsAre("draining"));
  status = fresh_status;
  run_to_end();
  EXPECT_TRUE(is_completed(rollout));
}

TEST_F(TransitionsTest, DeletedHostHoldsNoSlot) {
  add_hosts(2, v1::ROLLOUT_HOST_STATE_PENDING);
  controller.hosts.erase("host-0");
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("blocked", "draining"));
}

TEST_F(TransitionsTest, ExitCode124IsNotATimeout) {
  add_hosts(1, v1::ROLLOUT_HOST_STATE_DRAINING);
  rollout.set_command("exit 124");
  run_to_end();
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("exited with code 124"));
  rollout.set_command("trap 'exit 124' TERM; sleep 600");
  rollout.set_command_timeout_ns(Duration(100ms).count());
  retry_hosts({"host-0"});
  run_to_end();
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("timed out after"));
}

TEST_F(TransitionsTest, CanaryThatIsDrainedDuringItsSoakDoesNotWidenTheWave) {
  add_soaking_canary();
  add_vm("host-0");
  run_steps(3);
  controller.hosts["host-0"].set_is_cordoned(true);
  controller.vms[0].set_host("host-2");
  run_steps(30);
  EXPECT_THAT(list_states(), ElementsAre("done", "draining", "pending"));
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("only a part of its soak"));
}

TEST_F(TransitionsTest, TimeWithoutAVmDoesNotCountOnceAVmReturns) {
  add_soaking_canary();
  add_vm("host-0");
  run_steps(3);
  controller.hosts["host-0"].set_is_cordoned(true);
  controller.vms[0].set_host("host-2");
  run_steps(15);
  controller.hosts["host-0"].set_is_cordoned(false);
  run_steps(10);
  EXPECT_THAT(list_states(), ElementsAre("soaking", "pending", "pending"));
  run_steps(15);
  EXPECT_THAT(list_states(), ElementsAre("done", "draining", "draining"));
}

TEST_F(TransitionsTest, HostWhoseOnlyVmHadPanickedReceivesAnother) {
  add_soaking_canary();
  add_vm("host-0", v1::VM_STATE_PANICKED);
  add_vm("host-2");
  run_steps(30);
  EXPECT_THAT(list_states(), ElementsAre("done", "draining", "draining"));
}

TEST_F(TransitionsTest, HostThatHaltsItsGuestsReceivesOnlyOneAndFails) {
  add_soaking_canary();
  add_vm("host-0", v1::VM_STATE_PAUSED);
  add_vm("host-2");
  add_vm("host-2");
  controller.state_after_migration = v1::VM_STATE_PAUSED;
  run_steps(70);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending", "pending"));
  EXPECT_EQ(std::ranges::count(controller.vms, "host-2", &v1::Vm::host), 1);
}

class BridgeGateTest : public TransitionsTest {
 protected:
  // host-0 is about to run its command, and host-1 has a small VM without a network and one on br0.
  BridgeGateTest() {
    add_hosts(1, v1::ROLLOUT_HOST_STATE_DRAINING);
    add_hosts(1, v1::ROLLOUT_HOST_STATE_PENDING);
    controller.completes_drains = true;
    rollout.set_command("true");
    rollout.set_soak_duration_ns(Duration(5s).count());
    add_vm("host-1");
    add_vm("host-1");
    controller.vms[0].mutable_spec()->mutable_qemu();
    controller.vms[1].mutable_spec()->set_memory_bytes(1 << 30);
    controller.vms[1].mutable_spec()->mutable_qemu()->add_network_devices()->set_bridge("br0");
  }

  wire::BridgeList& get_bridges() {
    return *controller.hosts["host-0"].mutable_qemu()->mutable_bridge_list();
  }

  void run_command() {
    do {
      run_steps(1, 1ms);
      std::this_thread::sleep_for(10ms);
    } while (list_states()[0] == "draining" || list_states()[0] == "executing");
    EXPECT_EQ(list_states()[0], "waiting_for_health");
  }
};

TEST_F(BridgeGateTest, SoakTestsAGuestWithANetworkAndIgnoresAnUnusedBridge) {
  get_bridges().add_bridges()->set_name("br0");
  get_bridges().add_bridges()->set_name("unused");
  run_command();
  get_bridges().mutable_bridges()->RemoveLast();
  run_steps(12);
  EXPECT_EQ(list_states()[0], "done");
  EXPECT_EQ(controller.vms[1].host(), "host-0");

  get_bridges().clear_bridges();
  run_steps(1);
  EXPECT_EQ(list_states()[0], "unhealthy");
}

TEST_F(BridgeGateTest, HostThatLosesABridgeFailsInEachAttemptAlthoughItRunsAVm) {
  get_bridges().add_bridges()->set_name("br0");
  for (int attempt = 0; attempt < 2; ++attempt) {
    run_command();
    get_bridges().mutable_bridges(0)->set_helper_error("access denied");
    controller.vms[0].set_host("host-0");
    run_steps(30);
    EXPECT_THAT(list_states(), ElementsAre("failed", "pending"));
    EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("access denied"));
    retry_hosts({"host-0"});
  }
}

TEST_F(BridgeGateTest, HostThatNeverHadTheBridgeIsOfferedNoGuestThatNeedsIt) {
  get_bridges();
  run_command();
  run_steps(12);
  EXPECT_EQ(list_states()[0], "done");
  EXPECT_EQ(controller.vms[1].host(), "host-1");
}

TEST_F(BridgeGateTest, HostThatReportedNoBridgesMustServeItsFormerGuests) {
  controller.drain_migrations.add_migrations()->set_vm(controller.vms[1].name());
  run_command();
  get_bridges();
  run_steps(30);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending"));
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("there is no bridge"));
}

TEST_F(BridgeGateTest, SoakStartsOnlyWhenTheUplinkForwards) {
  wire::Bridge& bridge = *get_bridges().add_bridges();
  bridge.set_name("br0");
  run_command();
  bridge.set_error("its uplink waits");
  bridge.set_is_pending(true);
  run_steps(40);
  EXPECT_EQ(list_states()[0], "waiting_for_health");
  bridge.clear_error();
  run_steps(12);
  EXPECT_EQ(list_states()[0], "done");
}

TEST_F(TransitionsTest, DisconnectedGuestFailsASoakingHostBesideARunningOne) {
  add_soaking_canary();
  add_vm("host-0");
  add_vm("host-0", v1::VM_STATE_DISCONNECTED);
  run_steps(70);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending", "pending"));
}

}  // namespace
}  // namespace handoff::rollout
