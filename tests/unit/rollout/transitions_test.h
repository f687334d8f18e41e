#pragma once

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include <thread>

#include "api/controller.grpc.pb.h"
#include "api/status.h"
#include "cli/rollout/record.h"
#include "cli/rollout/transitions.h"
#include "protocol/enum_names.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::rollout {

using grpc::ServerContext;
using grpc::Status;
using test::require_success;
using testing::ElementsAre;
using testing::HasSubstr;

// The test changes the members only between its blocking calls.
class FakeController : public v1::Controller::Service {
 public:
  Status CheckLeader(ServerContext*, const wire::Empty*, v1::Leader*) override { return Status::OK; }

  Status GetClusterStatus(ServerContext*, const wire::Empty*, v1::ClusterStatus* status) override {
    *status = cluster_status;
    for (const auto& [name, host] : hosts) {
      if (!host.zone().empty()) {
        v1::Node& node = *status->add_nodes();
        node.set_role("host");
        node.set_name(name);
        node.set_zone(host.zone());
        node.set_state(host.state());
        node.set_address(host.address());
      }
    }
    return Status::OK;
  }

  Status ListRollouts(ServerContext*, const v1::ListRequest*, v1::RolloutList*) override {
    return Status::OK;
  }

  Status CheckStorageReboot(ServerContext*, const v1::CheckStorageRebootRequest* request,
                            v1::StorageRebootCheck* check) override {
    check->set_is_safe(request->names_size() <= spare_server_count);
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
    listed_vm_count += list->vms_size();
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

  Status PlanDrain(ServerContext*, const v1::DrainRequest* request, v1::DrainPlan* plan) override {
    ++plan_count;
    if (lacks_capacity || request->hosts_size() > max_drained_host_count) {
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
  v1::ClusterStatus cluster_status;
  int spare_server_count = 1;
  int max_drained_host_count = INT_MAX;
  int plan_count = 0;
  int listed_vm_count = 0;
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

  const client::ApiClient& get_client() const { return *client_; }

  FakeController controller;
  v1::Rollout rollout;

 private:
  test::TemporaryDirectory directory_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<client::ApiClient> client_;
  Observations observations_;
};

}  // namespace handoff::rollout
