#include "tests/support/fleet/fleet.h"

#include "host/hook/hook_client.h"
#include "protocol/limits.h"
#include "tests/support/require_success.h"

namespace handoff::sim {
namespace {

using test::require_success;

constexpr Duration kOutcomeWait = 5s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kLibvirtCopyTimeout = 1min;

SimulatedStorageOptions connect_to_controllers(SimulatedStorageOptions options,
                                               const SimulatedControllers& controllers) {
  options.has_identities = true;
  options.controller_addresses = controllers.get_addresses();
  return options;
}

v1::CreateDiskRequest make_disk_request(const std::string& name, uint64_t size, bool has_base_image) {
  v1::CreateDiskRequest request;
  request.set_name(name);
  request.set_size(size);
  request.set_base_image(has_base_image ? kImageName : "");
  return request;
}

v1::MigrateRequest make_migrate_request(const std::string& name, const std::string& destination_host,
                                        const wire::MigrationOptions& options) {
  v1::MigrateRequest request;
  request.set_name(name);
  request.set_destination_host(destination_host);
  *request.mutable_options() = options;
  return request;
}

std::string get_hook_socket_path(const std::string& host_name) { return "/" + host_name + "/hook.sock"; }

Task<Result<>> run_libvirt_job(Scheduler& scheduler, host::HookClient& hook, const VmOracle& vm,
                               LibvirtJob job) {
  const ScopeExit kill_incoming_copy([&job] { job.finished.set_value(false); });
  CO_RETURN_IF_ERROR(co_await hook.offer_vm(vm.name, "<domain/>"));
  co_await sleep_for(scheduler.generate_duration(vm.options.max_libvirt_delay));
  CO_RETURN_IF_ERROR(co_await hook.attach_vm(vm.name));
  job.copy_started.set_value(true);
  const bool has_state = (co_await job.state_sent.wait_until(get_time() + kLibvirtCopyTimeout)).has_value();
  co_await sleep_for(scheduler.generate_duration(vm.options.max_libvirt_delay));
  job.finished.set_value(has_state && !scheduler.generate_bool(vm.options.libvirt_failure_probability));
  co_return {};
}

}  // namespace

Fleet::Fleet(const FleetConfig& config)
    : simulation(config.seed),
      controllers(simulation, config.controller_count, /*has_identities=*/true, config.controller),
      storage(simulation, connect_to_controllers(config.storage, controllers)),
      uses_qemu_specs_(config.uses_qemu_specs) {
  while (hosts.size() < config.host_count) {
    add_host(config);
  }
  if (config.has_launchers) {
    std::ranges::for_each(hosts, &SimulatedHost::add_launcher);
    step_observer_.emplace([this] {
      for (SimulatedHost& host : hosts) {
        host.get_launcher().record_step();
      }
    });
  }
  simulation.run_for(2 * wire::kReportInterval);
  require_success(run(import_image()));
}

Fleet::~Fleet() {
  get_operator_node().kill();
  step_observer_.reset();
  hosts.clear();
}

void Fleet::add_host(const FleetConfig& config) {
  const size_t host_index = hosts.size();
  const auto create_hypervisors = [this, host_index](Runtime& runtime, size_t shard_index) {
    attachment::Hypervisors hypervisors;
    hypervisors[uses_qemu_specs_ ? wire::VmSpec::kQemu : wire::VmSpec::kWorkload] =
        create_simulated_hypervisor(simulation.get_scheduler(), hosts[host_index], runtime, vms,
                                    survivors_[{host_index, shard_index}]);
    return hypervisors;
  };
  hosts.emplace_back(
      simulation, config.host_shard_count,
      host::HostOptions{.name = fmt::format("host-{}", host_index),
                        .platform = config.host_platform,
                        .controller_addresses = controllers.get_addresses(),
                        .hook_socket_path = get_hook_socket_path(fmt::format("host-{}", host_index)),
                        .cache = config.cache,
                        .max_replica_wait = config.max_replica_wait,
                        .create_hypervisors = create_hypervisors},
      config.host_network_bytes_per_second);
}

Task<Result<>> Fleet::import_image() {
  v1::ImportImageRequest request;
  request.mutable_header()->set_name(kImageName);
  request.mutable_header()->set_size(kImageSize);
  SimulatedControllers::Messages requests{request.SerializeAsString()};
  for (const ByteRange range :
       {ByteRange{0, kImageHole.offset}, ByteRange{kImageHole.end(), kImageSize - kImageHole.end()}}) {
    request.mutable_chunk()->set_offset(range.offset);
    request.mutable_chunk()->set_data(std::string(generate_image_data(range).as_string_view()));
    requests.push_back(request.SerializeAsString());
  }
  request.set_finish(true);
  requests.push_back(request.SerializeAsString());
  CO_RETURN_IF_ERROR(co_await controllers.call_leader("ImportImage", std::move(requests)));
  co_return {};
}

void Fleet::create_disk(const std::string& name, uint64_t size, bool has_base_image) {
  require_success(run(start_disk_creation(name, size, has_base_image)));
}

Task<Result<wire::Empty>> Fleet::start_disk_creation(const std::string& name, uint64_t size,
                                                     bool has_base_image) {
  return call_api("CreateDisk", make_disk_request(name, size, has_base_image));
}

Task<Result<v1::Attachment>> Fleet::start_attach(const std::string& disk_name, const std::string& host_name,
                                                 v1::AttachMode mode) {
  v1::AttachDiskRequest request;
  request.set_name(disk_name);
  request.set_host(host_name);
  request.set_mode(mode);
  return call_api<v1::Attachment>("AttachDisk", request);
}

Task<Result<v1::Migration>> Fleet::start_transfer(const std::string& disk_name,
                                                  const std::string& destination_host,
                                                  const wire::MigrationOptions& options) {
  return call_api<v1::Migration>("TransferDisk", make_migrate_request(disk_name, destination_host, options));
}

wire::VmSpec Fleet::get_vm_spec(const VmOracle& vm) const {
  wire::VmSpec spec;
  spec.set_name(vm.name);
  if (uses_qemu_specs_) {
    spec.mutable_qemu()->add_network_devices()->set_bridge("bridge");
  } else {
    spec.mutable_workload();
  }
  return spec;
}

v1::CreateVmRequest Fleet::make_vm_request(const VmOracle& vm) const {
  v1::CreateVmRequest request;
  *request.mutable_spec() = get_vm_spec(vm);
  for (size_t index = 0; index < vm.options.disk_count; ++index) {
    request.add_disks(get_disk_name(vm, index));
  }
  return request;
}

VmOracle& Fleet::create_vm(size_t host_index, const GuestOptions& options) {
  return *run(start_vm_creation(host_index, options));
}

Task<VmOracle*> Fleet::start_vm_creation(size_t host_index, GuestOptions options) {
  const std::string name = fmt::format("vm-{}", vms.size());
  VmOracle& vm = vms.try_emplace(name, name, options, 1 + vms.size() * wire::kMaxDisksPerGroup).first->second;
  v1::CreateVmRequest request = make_vm_request(vm);
  request.set_host(hosts.at(host_index).get_name());
  for (const std::string& disk_name : request.disks()) {
    require_success(co_await start_disk_creation(disk_name, vm.get_disk_size(), options.has_base_image));
  }
  require_success(co_await call_api("CreateVm", request));
  co_return &vm;
}

Task<Result<>> Fleet::start_vm(VmOracle& vm) {
  vm.record_start_request();
  const CommandCounts earlier_deletions = vm.deletions;
  const uint64_t superseded_count = vm.superseded_deletion_count;
  auto response = co_await call_with_name("StartVm", vm.name);
  if (!response && response.error().code == ErrorCode::kNotFound) {
    const std::string message = response.error().message;
    response = co_await call_api("CreateVm", make_vm_request(vm));
    if (vm.deletions.sent_count == superseded_count) {
      vm.report_violation("its record is lost although it was not deleted: " + message);
    }
  }
  CO_RETURN_IF_ERROR(response);
  if (earlier_deletions.answered_count == earlier_deletions.sent_count) {
    vm.superseded_deletion_count = std::max(vm.superseded_deletion_count, earlier_deletions.sent_count);
  }
  co_return {};
}

Task<Result<wire::Empty>> Fleet::stop_vm(VmOracle& vm, std::string method_name) {
  vm.is_stopped_by_operator = true;
  const uint64_t deletion_count = method_name == "DeleteVm" ? 1 : 0;
  vm.deletions.sent_count += deletion_count;
  auto response = co_await call_with_name(method_name, vm.name);
  vm.deletions.answered_count += deletion_count;
  co_return response;
}

std::string Fleet::get_disk_name(const VmOracle& vm, size_t disk_index) {
  return fmt::format("{}-disk-{}", vm.name, disk_index);
}

Task<Result<v1::Migration>> Fleet::start_migration(const VmOracle& vm, const std::string& destination_host,
                                                   const wire::MigrationOptions& options) {
  const auto migration =
      co_await call_api<v1::Migration>("MigrateVm", make_migrate_request(vm.name, destination_host, options));
  if (migration && options.is_external()) {
    start_libvirt_job(vm, migration->destination_host());
  }
  co_return migration;
}

Future<Result<>> Fleet::start_libvirt_job(const VmOracle& vm, const std::string& destination_host) {
  const LibvirtJob job = vms.at(vm.name).libvirt_job = {};
  Future<Result<>> result;
  if (Node& node = *simulation.get_topology().find_node(destination_host); node.is_running()) {
    node.spawn([this, &vm, job, result, destination_host](Runtime& runtime) -> Task<> {
      host::HookClient hook(runtime, get_hook_socket_path(destination_host));
      result.set_value(co_await run_libvirt_job(simulation.get_scheduler(), hook, vm, job));
    });
  }
  return result;
}

Task<Result<v1::Migration>> Fleet::call_with_id(const std::string& method_name, uint64_t migration_id,
                                                Duration wait_duration) {
  v1::OperationRequest request;
  request.set_id(migration_id);
  request.set_wait_ns(wait_duration.count());
  return call_api<v1::Migration>(method_name, std::move(request));
}

Task<Result<v1::Migration>> Fleet::wait_for_outcome(uint64_t migration_id) {
  while (true) {
    auto migration = co_await call_with_id("GetMigration", migration_id, kOutcomeWait);
    if (migration ? migration->status().outcome() != wire::MIGRATION_OUTCOME_PENDING
                  : migration.error().code == ErrorCode::kNotFound) {
      co_return migration;
    }
    co_await sleep_for(kRetryInterval);
  }
}

Task<Result<v1::Migration>> Fleet::migrate_vm(const VmOracle& vm, std::string destination_host,
                                              wire::MigrationOptions options) {
  CO_ASSIGN_OR_RETURN(const v1::Migration migration, co_await start_migration(vm, destination_host, options));
  co_return co_await wait_for_outcome(migration.id());
}

Task<Result<wire::GroupStatus>> Fleet::take_over_vm(const VmOracle& vm, const SimulatedHost& host) {
  vms.at(vm.name).bypassed_host_names.insert(host.get_name());
  CO_ASSIGN_OR_RETURN(const auto disk, co_await call_with_name<v1::Disk>("GetDisk", get_disk_name(vm, 0)));
  if (std::cmp_less(disk.layout().disks_size(), vm.disks.size())) {
    co_return make_error(ErrorCode::kNotFound, "the VM is deleted, so its disks are in separate groups");
  }
  wire::OpenGroupRequest request;
  *request.mutable_layout() = disk.layout();
  *request.mutable_vm() = get_vm_spec(vm);
  request.set_mode(wire::OPEN_MODE_TAKEOVER);
  CO_ASSIGN_OR_RETURN(const wire::HostStatus status, co_await call_host(host, wire::kGetHostStatus));
  *request.mutable_known_status() = wire::get_status_id(status);
  co_return co_await call_host(host, wire::kOpenGroup, request);
}

std::vector<Node*> Fleet::get_host_nodes() const {
  std::vector<Node*> nodes(hosts.size());
  std::ranges::transform(hosts, nodes.begin(), [](const SimulatedHost& host) { return &host.get_node(); });
  return nodes;
}

std::vector<Node*> Fleet::get_all_nodes() {
  std::vector<Node*> nodes = get_host_nodes();
  std::ranges::copy(storage.get_nodes(), std::back_inserter(nodes));
  std::ranges::copy(controllers.get_nodes(), std::back_inserter(nodes));
  return nodes;
}

void Fleet::restore_backup(const MemoryMetadataStore::Backup& backup) {
  controllers.get_store().restore_backup(backup);
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
}

void Fleet::end_faults() {
  simulation.get_topology().heal_partitions();
  controllers.get_store().is_available = true;
  for (SimulatedHost& host : hosts) {
    if (step_observer_) {
      host.get_launcher().crash_after_steps(0);
    }
    if (host.is_stopping()) {
      get_operator_node().spawn([&host](Runtime&) -> Task<> {
        co_await host.request_stop().wait();
        host.get_node().restart();
      });
    }
  }
  for (Node* node : get_all_nodes()) {
    node->get_disk().set_stalled(false);
    node->get_disk().set_failed(false);
    node->get_disk().get_options() = node->get_options().disk;
    node->thaw();
    if (!node->is_running()) {
      node->restart();
    }
  }
}

Result<> Fleet::get_verdict() const {
  for (const auto& [name, vm] : vms) {
    RETURN_IF_ERROR(vm.get_verdict());
  }
  return {};
}

}  // namespace handoff::sim
