#include "host/hypervisor/qemu/qemu_driver.h"

#include <csignal>
#include <filesystem>
#include <set>

#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/process/blocking_call.h"
#include "base/process/proc_files.h"
#include "base/process/process_list.h"
#include "host/hypervisor/qemu/command_line.h"
#include "host/hypervisor/qemu/event_recording.h"
#include "host/hypervisor/qemu/libvirt/domain_start.h"
#include "host/hypervisor/qemu/libvirt/generated_domain.h"
#include "host/hypervisor/qemu/machine_selection.h"
#include "host/hypervisor/qemu/monitor/monitor_connection.h"
#include "host/hypervisor/qemu/qemu_vm.h"
#include "host/hypervisor/qemu/tap_device.h"
#include "host/hypervisor/qemu/vm_spec.h"

namespace handoff::qemu {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;

// The search by arguments misses a domain that was adopted while running.
Result<> kill_unless_adoptable(const DetachedState& state) {
  const ProcessRecord& record = state.supervised_process();
  if (!state.has_supervised_process() || record.boot_id() != uring::read_boot_id() ||
      InstanceDirectory{state.instance_directory()}.find_process()) {
    return {};
  }
  const auto process = uring::ProcessHandle::open(ProcessIdentity{record.pid(), record.start_time()});
  if (!process) {
    return process.error().code == ErrorCode::kNotFound ? Result<>() : Failure(process.error());
  }
  log_warning("killing a domain that cannot be adopted: pid={} path={}", record.pid(),
              state.instance_directory());
  return process->send_signal(SIGKILL);
}

class QemuDriver final : public hypervisor::Hypervisor {
 public:
  QemuDriver(Runtime& runtime, Options options, const SupportProbe& probe, BridgeProbe& bridge_probe,
             DetachedProcesses& detached_processes, std::string directory)
      : context_{runtime, std::move(options), bridge_probe.get_link_monitor()},
        probe_(probe),
        bridge_probe_(bridge_probe),
        detached_processes_(detached_processes),
        directory_(std::move(directory)) {
    context_.user = find_user(context_.options.user_name).value_or(std::nullopt);
  }
  ~QemuDriver() override { context_.mailbox->close(); }

  Task<Result<wire::InspectDomainResponse>> inspect_domain(wire::InspectDomainRequest request) override {
    return qemu::inspect_domain(context_, std::move(request));
  }

  Task<Result<>> bind_domain(wire::BindDomainRequest request, hypervisor::ExportBinding binding) override {
    const auto client = context_.create_client();
    co_return co_await call_libvirt(*client, bind_managed_definition, request.uuid(), request.vm_name(),
                                    binding);
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> boot_vm(VmConfig config) override {
    if (config.spec.qemu().has_domain()) {
      co_return co_await start_domain(boot_domain, std::move(config));
    }
    wire::QemuSpec& spec = *config.spec.mutable_qemu();
    const wire::QemuSupport support = co_await probe_.wait_for_support();
    const wire::QemuBoot previous_boot = spec.machine().boot();
    CO_ASSIGN_OR_RETURN(*spec.mutable_machine(), select_boot_machine(support, spec));
    CO_ASSIGN_OR_RETURN(auto vm, co_await start_vm(std::move(config), /*is_incoming=*/false, previous_boot));
    CO_RETURN_IF_ERROR(co_await vm->initialize_new());
    vm->start_boot_disk_check(context_.runtime.get_network());
    co_return std::move(vm);
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> create_incoming_vm(VmConfig config) override {
    if (config.spec.qemu().has_domain()) {
      co_return co_await start_domain(create_incoming_domain, std::move(config));
    }
    const wire::QemuSupport support = co_await probe_.wait_for_support();
    CO_RETURN_IF_ERROR(check_incoming_machine(support, config.spec.qemu()));
    CO_ASSIGN_OR_RETURN(auto vm, co_await start_vm(std::move(config), /*is_incoming=*/true));
    CO_RETURN_IF_ERROR(co_await vm->initialize_incoming());
    co_return std::move(vm);
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> adopt_vm(VmConfig config,
                                                         std::string detached_state) override {
    DetachedState state;
    const bool is_valid = state.ParseFromString(detached_state);
    // A guest that is not adopted would execute for the rest of its run lease.
    const auto kill_process = [handle = detached_processes_.take_process(state.instance_directory())] {
      if (handle) {
        std::ignore = handle->send_signal(SIGKILL);
      }
    };
    if (!is_valid || !state.instance_directory().starts_with(directory_ + "/")) {
      kill_process();
      co_return make_error(ErrorCode::kFailedPrecondition, "vm {} has no detached QEMU process in {}",
                           config.spec.name(), directory_);
    }
    if (config.spec.qemu().has_domain()) {
      const bool has_disks = !config.disks.empty();
      auto vm = co_await reattach_domain(context_, std::move(config), state);
      if (!vm && has_disks) {
        kill_process();
      }
      co_return vm;
    }
    auto process = std::make_unique<Process>(InstanceDirectory{state.instance_directory()});
    Result<uring::ConnectedSocket> socket = co_await adopt_process(*process, config);
    if (!socket) {
      kill_process();
      co_return adopt_if_powered_off(std::move(config), std::move(process), state, socket.error());
    }
    const std::vector bridge_names(state.bridge_names().begin(), state.bridge_names().end());
    Result<GuestNetwork> network =
        co_await process->detach_if_cancelled(find_guest_network(*process, config, bridge_names));
    if (!network) {
      log_warning("cannot check the guest's network: vm={} error={}", config.spec.name(),
                  network.error().message);
    }
    auto vm = std::make_unique<QemuVm>(context_.runtime, std::move(config), std::move(process),
                                       std::move(*socket), network.value_or(GuestNetwork()));
    vm->initialize_adopted(state);
    co_return std::move(vm);
  }

 private:
  Task<Result<uring::ConnectedSocket>> adopt_process(Process& process, const VmConfig& config) const {
    CO_RETURN_IF_ERROR(share_disks(context_.user, config.disks));
    CO_RETURN_IF_ERROR(process.adopt());
    co_return co_await process.supervise_and_connect(context_.options.supervisor_socket_path,
                                                     config.run_deadline);
  }

  // Returns a VM that has exited, or else adoption_error.
  Result<std::unique_ptr<VirtualMachine>> adopt_if_powered_off(VmConfig config,
                                                               std::unique_ptr<Process> process,
                                                               const DetachedState& state,
                                                               const Error& adoption_error) {
    if (!process->get_directory().has_guest_powered_off()) {
      return Failure(adoption_error);
    }
    // Every command fails on a socket without a descriptor.
    auto vm =
        std::make_unique<QemuVm>(context_.runtime, std::move(config), std::move(process),
                                 uring::ConnectedSocket{std::make_shared<uring::Descriptor>(-1), "QEMU"});
    vm->initialize_powered_off(state);
    return vm;
  }

  Task<Result<InstanceDirectory>> create_directory(const VmConfig& config) {
    const InstanceDirectory directory{
        fmt::format("{}/{:016x}", directory_, context_.runtime.generate_random())};
    CO_RETURN_IF_ERROR(co_await context_.runtime.get_file_system().create_directories(directory.path));
    if (context_.user) {
      const auto share_files = [directory, user = context_.user, disks = config.disks]() -> Result<> {
        RETURN_IF_ERROR(share_directory(user, directory));
        return share_disks(user, disks);
      };
      CO_RETURN_IF_ERROR(co_await uring::call_on_worker(share_files));
    }
    co_return directory;
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> start_domain(decltype(&boot_domain) start, VmConfig config) {
    CO_ASSIGN_OR_RETURN(const InstanceDirectory directory, co_await create_directory(config));
    bool has_started = false;
    const ScopeExit remove_unless_started([&] {
      if (!has_started) {
        directory.start_removal_of_unneeded_files();
      }
    });
    auto vm = co_await start(context_, std::move(config), directory);
    has_started = vm.has_value();
    co_return vm;
  }

  // A guest keeps the bridges of previous_boot, which only an automatic restart has. It boots on a bridge
  // with a smaller MTU or without an uplink, and is then reported as disconnected.
  Task<Result<std::unique_ptr<QemuVm>>> start_vm(VmConfig config, bool is_incoming,
                                                 wire::QemuBoot previous_boot = {}) {
    CO_ASSIGN_OR_RETURN(const InstanceDirectory directory, co_await create_directory(config));
    auto process = std::make_unique<Process>(directory);
    if (config.spec.qemu().uses_libvirt()) {
      // Like make_command_line, this reads the boot files. In an external migration, libvirt adds -incoming.
      const auto make_xml = [=] {
        return make_domain_xml(config, directory, is_incoming && !config.external_start);
      };
      CO_ASSIGN_OR_RETURN(std::string xml, co_await uring::call_on_worker(make_xml));
      CO_RETURN_IF_ERROR(co_await start_generated_domain(config, std::move(xml)));
      CO_RETURN_IF_ERROR(process->adopt());
    } else {
      CO_RETURN_IF_ERROR(co_await start_process(*process, config, is_incoming));
    }
    CO_RETURN_IF_ERROR(
        co_await process->supervise(context_.options.supervisor_socket_path, config.run_deadline));
    CO_ASSIGN_OR_RETURN(uring::ConnectedSocket socket, co_await connect_to_process(*process));
    std::ignore = co_await stop_initial_recording(directory, process->wait_for_exit());
    CO_ASSIGN_OR_RETURN(GuestNetwork network, co_await find_guest_network(*process, config));
    // A boot need not wait for a port, and a migration does so after its preparation.
    CO_RETURN_IF_ERROR(network.check_lasting_faults());
    if (!previous_boot.bridges().empty()) {
      *config.spec.mutable_qemu()->mutable_machine()->mutable_boot()->mutable_bridges() =
          previous_boot.bridges();
      CO_ASSIGN_OR_RETURN(network, co_await find_guest_network(*process, config));
    }
    co_return std::make_unique<QemuVm>(context_.runtime, std::move(config), std::move(process),
                                       std::move(socket), std::move(network));
  }

  Task<Result<>> start_generated_domain(const VmConfig& config, std::string xml) const {
    if (const auto& start = config.external_start) {
      CO_ASSIGN_OR_RETURN(xml,
                          copy_element("qemu:commandline", xml, co_await start->offered_definition.wait()));
      co_await start->start_process(std::move(xml));
      co_return {};
    }
    const auto client = context_.create_client();
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client, create_domain, xml));
    co_return {};
  }

  Task<Result<GuestNetwork>> find_guest_network(const Process& process, VmConfig& config,
                                                std::vector<std::string> bridge_names = {}) const {
    return GuestNetwork::find_devices(bridge_probe_.get_link_monitor(), process.get_pid(),
                                      *config.spec.mutable_qemu(), std::move(bridge_names));
  }

  Task<Result<>> start_process(Process& process, const VmConfig& config, bool is_incoming) const {
    CO_RETURN_IF_ERROR(validate_spec(config.spec));
    std::vector<uring::SharedDescriptor> inherited_descriptors;
    std::vector<int> tap_descriptors;
    for (const wire::NetworkDevice& device : config.spec.qemu().network_devices()) {
      auto tap =
          co_await open_tap_device(context_.options.bridge_helper, device.bridge(), process.get_directory());
      bridge_probe_.record_join(device.bridge(), tap.has_value());
      CO_RETURN_IF_ERROR(tap);
      tap_descriptors.push_back(inherited_descriptors.emplace_back(std::move(*tap))->get());
    }
    const auto make_arguments = [=, options = context_.options, directory = process.get_directory()] {
      return make_command_line(options, config, directory, is_incoming, tap_descriptors);
    };
    CO_ASSIGN_OR_RETURN(auto arguments, co_await uring::call_on_worker(make_arguments));
    CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor trace_file, create_anonymous_trace_file());
    std::ranges::move(make_trace_arguments(get_inherited_path(*trace_file)), std::back_inserter(arguments));
    inherited_descriptors.push_back(trace_file);
    add_user_switch(context_.user, arguments);
    co_return co_await process.start(std::move(arguments), std::move(inherited_descriptors));
  }

  static Task<Result<uring::ConnectedSocket>> connect_to_process(Process& process) {
    return connect_to_monitor(process.get_directory().get_monitor_path(), process.wait_for_exit());
  }

  DriverContext context_;
  const SupportProbe& probe_;
  BridgeProbe& bridge_probe_;
  DetachedProcesses& detached_processes_;
  std::string directory_;
};

}  // namespace

std::unique_ptr<hypervisor::Hypervisor> create_driver(Runtime& runtime, Options options,
                                                      const SupportProbe& probe, BridgeProbe& bridge_probe,
                                                      DetachedProcesses& detached_processes,
                                                      std::string directory) {
  return std::make_unique<QemuDriver>(runtime, std::move(options), probe, bridge_probe, detached_processes,
                                      std::move(directory));
}

bool is_detached_vm_running(const std::string& detached_state) {
  DetachedState state;
  return state.ParseFromString(detached_state) &&
         InstanceDirectory{state.instance_directory()}.find_process();
}

Result<> check_detached_vm_version(const wire::VmSpec& spec, const std::string& detached_state) {
  if (spec.qemu().has_domain() || spec.qemu().machine().boot().device_set_version() >= kMinDeviceSetVersion ||
      !is_detached_vm_running(detached_state)) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "vm {} still runs, and the first build of version 0.1 booted it; start handoff-host 0.2.0 "
      "again, stop and start each VM that 'handoff cluster status' lists, and then upgrade",
      spec.name());
}

bool has_running_instance(const std::string& directory) {
  std::error_code ignored;
  return std::ranges::any_of(std::filesystem::directory_iterator(directory, ignored), [](const auto& entry) {
    const InstanceDirectory instance{entry.path()};
    return !instance.is_unsupervised() && instance.find_process().has_value();
  });
}

Result<> remove_orphaned_instances(const std::string& directory,
                                   const std::vector<std::string>& detached_states,
                                   DetachedProcesses& detached_processes) {
  std::set<std::string> detached_paths;
  for (const std::string& serialized_state : detached_states) {
    if (DetachedState state; state.ParseFromString(serialized_state)) {
      detached_paths.insert(state.instance_directory());
      RETURN_IF_ERROR(kill_unless_adoptable(state));
    }
  }
  RETURN_IF_ERROR(detached_processes.open_or_kill_processes(directory, detached_paths));
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const InstanceDirectory instance{entry.path()};
    if (!detached_paths.contains(instance.path)) {
      log_info("removing an orphaned QEMU instance: path={}", instance.path);
      if (instance.is_unsupervised()) {
        instance.remove_unneeded_files();
      } else {
        instance.kill_process_and_remove_files();
      }
    }
  }
  return {};
}

}  // namespace handoff::qemu
