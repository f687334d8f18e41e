#include "host/hypervisor/qemu/support_probe.h"

#include <absl/strings/str_replace.h>

#include <set>

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/instance_directory.h"
#include "host/hypervisor/qemu/machine_selection.h"
#include "host/hypervisor/qemu/monitor/monitor_connection.h"
#include "host/hypervisor/qemu/vm_spec.h"
#include "protocol/qemu_machine.h"

namespace handoff::qemu {
namespace {

constexpr Duration kProbeRetryInterval = 10s;
constexpr Duration kPendingPollInterval = 10ms;
// From the end of the monitor connection to the exit of the process.
constexpr Duration kProbeExitTimeout = 2s;

// Never 0. The keys of a JSON object are sorted.
uint64_t compute_feature_digest(const Json& expansion) {
  const std::string digest =
      compute_sha256(BufferList(1, Buffer::copy_from(format_json(expansion.value("model", Json())))));
  uint64_t value = 0;
  std::memcpy(&value, digest.data(), sizeof(value));
  return value | 1;
}

Task<Result<>> query_support(QmpClient& monitor, wire::QemuSupport& support,
                             wire::QemuAccelerator& accelerator) {
  CO_RETURN_IF_ERROR(co_await monitor.execute_command("qmp_capabilities"));
  CO_ASSIGN_OR_RETURN(const Json version, co_await monitor.execute_command("query-version"));
  support.set_version(fmt::format("{}.{}.{}", get_integer(version, "/qemu/major"),
                                  get_integer(version, "/qemu/minor"), get_integer(version, "/qemu/micro")));
  support.set_needs_memory_padding(needs_memory_padding(get_integer(version, "/qemu/major")));
  // A controller of version 0.2.0 requires it.
  support.set_can_copy_in_single_pass(true);
  support.set_max_device_set_version(kDeviceSetVersion);
  support.set_min_device_set_version(kMinDeviceSetVersion);

  CO_ASSIGN_OR_RETURN(const Json machines, co_await monitor.execute_command("query-machines"));
  support.clear_machine_types();
  for (const Json& machine : get_array(machines)) {
    if (const std::string name = get_string(machine, "/name"); name.starts_with("pc-q35-")) {
      support.add_machine_types(name);
    }
  }
  std::sort(support.mutable_machine_types()->begin(), support.mutable_machine_types()->end());

  CO_ASSIGN_OR_RETURN(const Json models, co_await monitor.execute_command("query-cpu-definitions"));
  for (const Json& model : get_array(models)) {
    if (get_array(model, "/unavailable-features").empty()) {
      accelerator.add_cpu_models(get_string(model, "/name"));
    }
  }
  std::sort(accelerator.mutable_cpu_models()->begin(), accelerator.mutable_cpu_models()->end());

  const Json request{{"type", "static"}, {"model", {{"name", "max"}}}};
  CO_ASSIGN_OR_RETURN(const Json expansion,
                      co_await monitor.execute_command("query-cpu-model-expansion", request));
  accelerator.set_host_cpu_digest(compute_feature_digest(expansion));
  co_return {};
}

Task<std::string> describe_exit(Subprocess& process, InstanceDirectory directory) {
  std::ignore = co_await process.wait_for_exit();
  co_return "QEMU exited: " + directory.read_log_tail();
}

}  // namespace

SupportProbe::SupportProbe(Runtime& runtime, Options options, std::string directory)
    : runtime_(runtime), options_(std::move(options)), directory_(std::move(directory)) {
  support_.set_is_pending(true);
  support_.mutable_default_machine()->set_type(options_.machine_type);
  support_.mutable_default_machine()->set_cpu_model(options_.cpu_model);
  support_.mutable_default_machine()->set_accelerator(options_.accelerator);
}

void SupportProbe::start() { tasks_.spawn(probe_until_usable()); }

wire::QemuSupport SupportProbe::get_support() const {
  const std::scoped_lock lock(mutex_);
  return support_;
}

Task<wire::QemuSupport> SupportProbe::wait_for_support() const {
  while (get_support().is_pending()) {
    co_await sleep_for(kPendingPollInterval);
  }
  co_return get_support();
}

Task<> SupportProbe::probe_until_usable() {
  for (std::string logged_error;; co_await sleep_for(kProbeRetryInterval)) {
    wire::QemuSupport support;
    *support.mutable_default_machine() = get_support().default_machine();
    bool has_failed = false;
    for (const std::string& name : std::set<std::string>{options_.accelerator, "tcg"}) {
      wire::QemuAccelerator& accelerator = *support.add_accelerators();
      accelerator.set_name(name);
      if (const Result<> probed = co_await probe_accelerator(support, accelerator); !probed) {
        accelerator.set_error(probed.error().message);
        has_failed = true;
      }
    }
    if (const Result<> usable = wire::check_machine_support(support, {});
        !usable && std::exchange(logged_error, usable.error().message) != usable.error().message) {
      log_error("this host cannot boot QEMU VMs with its qemu-accelerator, qemu-cpu and qemu-machine: {}",
                logged_error);
    }
    const std::scoped_lock lock(mutex_);
    support_ = std::move(support);
    if (!has_failed) {
      co_return;
    }
  }
}

Task<Result<>> SupportProbe::probe_accelerator(wire::QemuSupport& support,
                                               wire::QemuAccelerator& accelerator) {
  const InstanceDirectory directory{directory_ + "/probe"};
  CO_RETURN_IF_ERROR(co_await runtime_.get_file_system().create_directories(directory.path));
  const Result<> result = co_await run_probe_process(directory, support, accelerator);
  // Awaited, because the next probe uses the same directory.
  co_await uring::EventLoop::get_current().run_blocking(
      uring::get_process_workers(), [directory] { directory.kill_process_and_remove_files(); });
  co_return result;
}

Task<Result<>> SupportProbe::run_probe_process(InstanceDirectory directory, wire::QemuSupport& support,
                                               wire::QemuAccelerator& accelerator) {
  // Without a machine, QEMU's main loop starts while its monitor's thread takes over the listener. With
  // wait=off, a connection that arrives then is sometimes never read.
  const std::string monitor_option =
      "unix:" + absl::StrReplaceAll(directory.get_monitor_path(), {{",", ",,"}}) + ",server=on,wait=on";
  const SubprocessOptions options{
      .arguments = {options_.program, "-nodefaults", "-no-user-config", "-machine", "none", "-accel",
                    accelerator.name(), "-display", "none", "-qmp", monitor_option, "-pidfile",
                    directory.get_pid_path()},
      .output_path = directory.get_log_path()};
  CO_ASSIGN_OR_RETURN(const auto process, co_await uring::start_subprocess(options));
  CO_ASSIGN_OR_RETURN(
      uring::ConnectedSocket socket,
      co_await connect_to_monitor(directory.get_monitor_path(), describe_exit(*process, directory)));
  QmpClient monitor(std::move(socket), [](const Json& /*event*/) {});
  const Result<> result = co_await query_support(monitor, support, accelerator);
  if (!result && co_await run_with_timeout(process->wait_for_exit(), kProbeExitTimeout, "the exit of QEMU")) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{}", co_await describe_exit(*process, directory));
  }
  co_return result;
}

}  // namespace handoff::qemu
