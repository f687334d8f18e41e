#pragma once

#include "protocol/methods/host_methods.h"
#include "tests/support/cache/step_observer.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/controller/simulated_controllers.h"
#include "tests/support/fleet/simulated_host.h"
#include "tests/support/fleet/simulated_hypervisor.h"

namespace handoff::sim {

inline constexpr const char* kImageName = "image";

struct FleetConfig {
  uint64_t seed = get_seed();
  size_t controller_count = 2;
  size_t host_count = 3;
  size_t host_shard_count = 2;
  // The VMs have the spec of a QEMU guest with a network device, for which the controller has further steps.
  bool uses_qemu_specs = false;
  // 0 is unlimited.
  uint64_t host_network_bytes_per_second = 0;
  cache::CacheOptions cache{.capacity_bytes = 8 * kMiB};
  Duration max_replica_wait = replication::kDefaultMaxReplicaWait;
  controller::ControllerOptions controller{};
  wire::Platform host_platform = wire::PLATFORM_PHYSICAL;
  // The identities and the controllers' addresses are set by the fleet.
  SimulatedStorageOptions storage{};
  // Of the hosts. Each start of a daemon then costs two real memory files.
  bool has_launchers = false;
};

// Production controllers, storage servers and hosts ("host-0", "host-1", ...) in one simulation, with guests
// whose requests an oracle checks. Its tasks must run on get_operator_node(). Methods that are
// marked "Runs" advance the simulation, so a coroutine must not call them.
class Fleet {
 public:
  // Runs until every node has registered, and imports the base image.
  explicit Fleet(const FleetConfig& config = {});
  ~Fleet();

  // No fault affects this node. It has the controller's role, so it can also call hosts and storage servers.
  Node& get_operator_node() { return storage.get_admin_node(); }
  // Runs `task` to completion on the operator's node.
  template <typename T>
  T run(Task<T> task) {
    return get_operator_node().run(std::move(task));
  }

  template <typename Request, typename Response>
  Task<Result<Response>> call_host(const SimulatedHost& host, const rpc::Method<Request, Response>& method,
                                   Request request = {}) {
    rpc::Client& client =
        storage.get_admin_pool().get_client({host.get_address(), 0, {Role::kHost, host.get_name()}});
    CO_ASSIGN_OR_RETURN(auto reply, co_await client.call(method, std::move(request), kApiTimeout));
    co_return std::move(reply.message);
  }
  // Calls the leader once.
  template <typename Response = wire::Empty, typename Request = wire::Empty>
  Task<Result<Response>> call_api(const std::string& method_name, Request request = {}) {
    return run_with_timeout(controllers.call_unary<Response>(method_name, std::move(request)), kApiTimeout,
                            method_name);
  }
  // For the methods whose request starts with a name.
  template <typename Response = wire::Empty>
  Task<Result<Response>> call_with_name(const std::string& method_name, const std::string& name) {
    v1::NameRequest request;
    request.set_name(name);
    return call_api<Response>(method_name, std::move(request));
  }
  // `storage declare-lost --accept-data-loss`.
  Task<Result<wire::Empty>> accept_loss_of_server(const std::string& name) {
    v1::DeclareLostRequest request;
    request.set_name(name);
    request.set_accepts_data_loss(true);
    return call_api("DeclareStorageServerLost", std::move(request));
  }

  // Runs.
  void create_disk(const std::string& name, uint64_t size, bool has_base_image);
  Task<Result<wire::Empty>> start_disk_creation(const std::string& name, uint64_t size, bool has_base_image);
  Task<Result<v1::Attachment>> start_attach(const std::string& disk_name, const std::string& host_name,
                                            v1::AttachMode mode);
  Task<Result<v1::Migration>> start_transfer(const std::string& disk_name,
                                             const std::string& destination_host,
                                             const wire::MigrationOptions& options = {});

  // Runs. Creates and boots the VM "vm-<index>".
  VmOracle& create_vm(size_t host_index, const GuestOptions& options = {});
  Task<VmOracle*> start_vm_creation(size_t host_index, GuestOptions options);
  // Creates the VM again on its disks if it has no record. Unless stop_vm may have deleted it, that is a
  // violation.
  Task<Result<>> start_vm(VmOracle& vm);
  // method_name is StopVm or DeleteVm.
  Task<Result<wire::Empty>> stop_vm(VmOracle& vm, std::string method_name);
  v1::CreateVmRequest make_vm_request(const VmOracle& vm) const;
  static std::string get_disk_name(const VmOracle& vm, size_t disk_index);

  // An empty destination_host lets the controller choose.
  Task<Result<v1::Migration>> start_migration(const VmOracle& vm, const std::string& destination_host,
                                              const wire::MigrationOptions& options = {});
  // Does what `virsh migrate` does. start_migration calls it for an external migration. The future is set
  // unless the destination's node is killed.
  Future<Result<>> start_libvirt_job(const VmOracle& vm, const std::string& destination_host);
  // method_name is GetMigration or CancelMigration.
  Task<Result<v1::Migration>> call_with_id(const std::string& method_name, uint64_t migration_id,
                                           Duration wait_duration = 0s);
  // Retries while no controller answers.
  Task<Result<v1::Migration>> wait_for_outcome(uint64_t migration_id);
  Task<Result<v1::Migration>> migrate_vm(const VmOracle& vm, std::string destination_host,
                                         wire::MigrationOptions options = {});
  // Boots the VM on `host` without telling the controller.
  Task<Result<wire::GroupStatus>> take_over_vm(const VmOracle& vm, const SimulatedHost& host);

  std::vector<Node*> get_host_nodes() const;
  std::vector<Node*> get_all_nodes();
  // Restores etcd and restarts every controller.
  void restore_backup(const MemoryMetadataStore::Backup& backup);
  // Heals the network and the disks, and thaws or restarts every node.
  void end_faults();
  // Returns the first violation of any VM.
  Result<> get_verdict() const;

  Simulation simulation;
  SimulatedControllers controllers;
  SimulatedStorage storage;
  VmOracles vms;
  std::deque<SimulatedHost> hosts;
  // By server name: the total size of the blocks that faults have corrupted. check_recovery excuses no more.
  std::map<std::string, uint64_t> injected_corrupt_bytes;
  // The logs for which check_recovery has run `storage recover`.
  uint64_t recovered_log_count = 0;

 private:
  static constexpr Duration kApiTimeout = 5min;

  void add_host(const FleetConfig& config);
  Task<Result<>> import_image();
  wire::VmSpec get_vm_spec(const VmOracle& vm) const;

  bool uses_qemu_specs_;
  // The key is the host's index and the shard's index.
  std::map<std::pair<size_t, size_t>, SurvivingGuests> survivors_;
  std::optional<cache::ScopedStepObserver> step_observer_;
};

}  // namespace handoff::sim
