#include "hypervisor/qemu/qemu_driver.h"

#include <csignal>
#include <filesystem>
#include <set>

#include "common/log.h"
#include "hypervisor/qemu/command_line.h"
#include "hypervisor/qemu/libvirt_domain.h"
#include "hypervisor/qemu/qemu_vm.h"
#include "io/combinators.h"

namespace handoff::qemu {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;

constexpr Duration kStartTimeout = 30s;
constexpr Duration kConnectRetryInterval = 5ms;

Task<Result<std::unique_ptr<Stream>>> connect_to_monitor(Network& network, Process& process) {
  const Future<std::string> exit_description;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { exit_description.set_value(co_await process.wait_for_exit()); });
  while (true) {
    if (auto stream = co_await network.connect("unix:" + process.get_directory().get_monitor_path());
        stream || !is_transient(stream.error())) {
      co_return std::move(stream);
    }
    if (const auto description = co_await exit_description.wait_until(get_time() + kConnectRetryInterval)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", *description);
    }
  }
}

class QemuDriver final : public hypervisor::Hypervisor {
 public:
  QemuDriver(Runtime& runtime, Options options, std::string directory)
      : runtime_(runtime), options_(std::move(options)), directory_(std::move(directory)) {}

  Task<Result<std::unique_ptr<VirtualMachine>>> boot_vm(VmConfig config) override {
    CO_ASSIGN_OR_RETURN(auto vm, co_await start_vm(std::move(config), /*is_incoming=*/false));
    CO_RETURN_IF_ERROR(co_await vm->initialize_new());
    co_return std::move(vm);
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> create_incoming_vm(VmConfig config) override {
    CO_ASSIGN_OR_RETURN(auto vm, co_await start_vm(std::move(config), /*is_incoming=*/true));
    CO_RETURN_IF_ERROR(co_await vm->initialize_incoming());
    co_return std::move(vm);
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> adopt_vm(VmConfig config,
                                                         std::string detached_state) override {
    DetachedState state;
    if (!state.ParseFromString(detached_state) || !state.instance_directory().starts_with(directory_ + "/")) {
      co_return make_error(ErrorCode::kFailedPrecondition, "vm {} has no detached QEMU process in {}",
                           config.spec.name(), directory_);
    }
    auto process = std::make_unique<Process>(InstanceDirectory{state.instance_directory()});
    CO_RETURN_IF_ERROR(process->adopt());
    CO_ASSIGN_OR_RETURN(auto vm, co_await connect_to_vm(std::move(config), std::move(process)));
    CO_RETURN_IF_ERROR(co_await vm->initialize_adopted(state.console()));
    co_return std::move(vm);
  }

 private:
  Task<Result<std::unique_ptr<QemuVm>>> start_vm(VmConfig config, bool is_incoming) {
    const InstanceDirectory directory{fmt::format("{}/{:016x}", directory_, runtime_.generate_random())};
    auto process = std::make_unique<Process>(directory);
    CO_RETURN_IF_ERROR(co_await runtime_.get_file_system().create_directories(directory.path));
    if (config.spec.qemu().uses_libvirt()) {
      CO_ASSIGN_OR_RETURN(std::string xml, make_domain_xml(options_, config, directory, is_incoming));
      CO_RETURN_IF_ERROR(co_await create_domain(runtime_.get_file_system(), options_.libvirt_uri,
                                                std::move(xml), directory));
      CO_RETURN_IF_ERROR(process->adopt());
    } else {
      CO_ASSIGN_OR_RETURN(auto arguments, make_command_line(options_, config, directory, is_incoming));
      CO_RETURN_IF_ERROR(process->start(std::move(arguments)));
    }
    co_return co_await connect_to_vm(std::move(config), std::move(process));
  }

  Task<Result<std::unique_ptr<QemuVm>>> connect_to_vm(VmConfig config, std::unique_ptr<Process> process) {
    Network& network = runtime_.get_network();
    CO_ASSIGN_OR_RETURN(auto stream,
                        co_await run_with_timeout(connect_to_monitor(network, *process), kStartTimeout,
                                                  "connecting to QEMU's monitor"));
    co_return std::make_unique<QemuVm>(network, std::move(config), std::move(process), std::move(stream));
  }

  Runtime& runtime_;
  Options options_;
  std::string directory_;
};

}  // namespace

std::unique_ptr<hypervisor::Hypervisor> create_driver(Runtime& runtime, Options options,
                                                      std::string directory) {
  return std::make_unique<QemuDriver>(runtime, std::move(options), std::move(directory));
}

void remove_orphaned_instances(const std::string& directory,
                               const std::vector<std::string>& detached_states) {
  std::set<std::string> detached_paths;
  for (const std::string& serialized_state : detached_states) {
    if (DetachedState state; state.ParseFromString(serialized_state)) {
      detached_paths.insert(state.instance_directory());
    }
  }
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const InstanceDirectory instance{entry.path()};
    if (!detached_paths.contains(instance.path)) {
      log_info("removing an orphaned QEMU instance: path={}", instance.path);
      instance.kill_process_and_remove_files();
    }
  }
}

}  // namespace handoff::qemu
