#pragma once

#include <deque>

#include "api/controller.grpc.pb.h"
#include "controller/placement/capacity_reservations.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

struct FleetModelConfig {
  uint64_t seed = get_seed();
  size_t host_count = 2000;
  uint64_t host_memory_bytes = 2 * kTiB;
  uint64_t max_vm_memory_bytes = 1 * kTiB;
  double allocated_share = 0.85;
  uint64_t link_bytes_per_second = 100'000'000'000 / 8;
  // From the end of the command until the host is up.
  Duration reboot_duration = 5min;
};

// The API that a rollout uses, for a fleet in three zones that is too large to simulate each daemon for
// hours. The destinations are chosen by the controller's own ranking and reservations. The rest is a model: a
// migration sends all RAM and 2 GiB of dirty data over its equal share of both links, and no request fails.
//
// The caller alternates between advance_time and blocking calls.
class FleetModel final : public v1::Controller::Service {
 public:
  explicit FleetModel(const FleetModelConfig& config);

  // Applies the cordons and the commands of `rollout`, and runs the migrations.
  void advance_time(const v1::Rollout& rollout, Duration duration);
  std::vector<std::string> list_host_names() const;
  // Fails if a command has run on a host with a VM, or a host has not rebooted exactly once.
  Result<> check_reboots() const;

  Duration get_elapsed_time() const { return elapsed_time_; }
  size_t get_vm_count() const { return vms_.size(); }
  uint64_t get_move_count() const { return move_count_; }
  uint64_t get_cross_zone_move_count() const { return cross_zone_move_count_; }
  // The VMs in all responses, which shows a scan of the fleet.
  uint64_t get_listed_vm_count() const { return listed_vm_count_; }
  uint64_t get_plan_count() const { return plan_count_; }

 private:
  using Context = grpc::ServerContext;
  using Group = controller::Group;
  using Host = controller::Host;

  struct Migration {
    Group* vm;
    Host* source;
    Host* destination;
    double remaining_bytes;
  };
  struct Machine {
    std::optional<Duration> boot_time;
    uint64_t reboot_count = 0;
  };

  grpc::Status CheckLeader(Context*, const wire::Empty*, v1::Leader*) override { return {}; }
  grpc::Status GetClusterStatus(Context*, const wire::Empty*, v1::ClusterStatus*) override { return {}; }
  grpc::Status ListStorageServers(Context*, const v1::ListRequest*, v1::StorageServerList*) override {
    return {};
  }
  grpc::Status ListMigrations(Context*, const v1::ListMigrationsRequest*, v1::MigrationList*) override {
    return {};
  }
  grpc::Status ListHosts(Context*, const v1::ListRequest*, v1::HostList* list) override;
  grpc::Status GetHost(Context*, const v1::NameRequest* request, v1::Host* host) override;
  grpc::Status ListVms(Context*, const v1::ListRequest* request, v1::VmList* list) override;
  grpc::Status MigrateVm(Context*, const v1::MigrateRequest* request, v1::Migration* migration) override;
  grpc::Status GetMigration(Context*, const v1::OperationRequest* request, v1::Migration* migration) override;
  grpc::Status PlanDrain(Context*, const v1::DrainRequest* request, v1::DrainPlan* plan) override;
  grpc::Status StartDrain(Context*, const v1::DrainRequest* request, v1::Drain* drain) override;
  grpc::Status GetDrain(Context*, const v1::OperationRequest* request, v1::Drain* drain) override;

  void create_vms();
  void assign_vm(Group& vm, Host& host, int sign);
  void describe_host(const Host& host, v1::Host& description) const;
  // The VMs of `host` that are not migrating, in the order of their IDs, which puts the largest first.
  std::vector<Group*> list_resting_vms(const Host& host);
  void add_claims(const Host& host, const controller::PlacementPolicy& policy,
                  controller::CapacityReservations::Claims& claims);
  void apply_rollout(const v1::Rollout& rollout);
  void schedule_drain(v1::Drain& drain, controller::HostSelector& selector);
  void start_migration(Group& vm, Host& destination);
  void transfer_bytes(Duration duration);

  const FleetModelConfig config_;
  // Placement reads its clock.
  Simulation simulation_{config_.seed};
  Duration elapsed_time_{};
  controller::HostMap hosts_;
  std::map<std::string, Machine> machines_;
  // The ID of a VM is its index plus 1.
  std::deque<Group> vms_;
  std::map<GroupId, Migration> migrations_;
  std::deque<v1::Drain> drains_;
  controller::CapacityReservations reservations_;
  bool are_reservations_outdated_ = false;
  std::shared_ptr<controller::HostNameSet> changed_names_ = std::make_shared<controller::HostNameSet>();
  uint64_t unsafe_command_count_ = 0;
  uint64_t move_count_ = 0;
  uint64_t cross_zone_move_count_ = 0;
  uint64_t listed_vm_count_ = 0;
  uint64_t plan_count_ = 0;
};

}  // namespace handoff::sim
