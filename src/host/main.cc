#include <sys/mman.h>
#include <unistd.h>

#include <charconv>

#include "base/common/log_thread.h"
#include "base/common/names.h"
#include "base/config/document.h"
#include "base/daemon/daemon.h"
#include "base/io/race.h"
#include "base/process/proc_files.h"
#include "base/process/process_handle.h"
#include "base/runtime/transfer_threads.h"
#include "base/uring/listening_socket.h"
#include "base/uring/socket_address.h"
#include "base/uring/system_call.h"
#include "host/directory/clean_stop_file.h"
#include "host/drivers/drivers.h"
#include "host/drivers/socket_directory.h"
#include "host/host.h"
#include "host/launcher/launcher.h"
#include "host/launcher/launcher_client.h"
#include "host/launcher/reload_command.h"

namespace handoff::host {
namespace {

Result<std::pair<std::string, std::string>> parse_label(const std::string& text) {
  const size_t separator = text.find('=');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "label {} is not KEY=VALUE", quote_text(text));
  }
  std::pair label(text.substr(0, separator), text.substr(separator + 1));
  RETURN_IF_ERROR(validate_name("label key", label.first));
  RETURN_IF_ERROR(validate_name("label value", label.second));
  return label;
}

// The options that only this file uses.
struct ProcessOptions {
  std::vector<std::string> labels;
  Duration hang_timeout = 3s;
  std::string compression_mode = "auto";
};

Result<> validate_compression_mode(const std::string& mode) {
  if (mode != "auto" && mode != "always" && mode != "off") {
    return make_error(ErrorCode::kInvalidArgument, "{} is not auto, always or off", quote_text(mode));
  }
  return {};
}

// Other hosts connect to the same text.
Result<> validate_migration_address(const std::string& address) {
  RETURN_IF_ERROR(daemon::validate_address(address));
  const bool has_port = address.find_first_not_of('0', address.rfind(':') + 1) != std::string::npos;
  if (daemon::is_wildcard_address(address) || address.starts_with("unix:") || !has_port) {
    return make_error(ErrorCode::kInvalidArgument,
                      "other hosts cannot connect to {}: expected a specific address and port",
                      quote_text(address));
  }
  return {};
}

constexpr uint64_t kDefaultVmMemory = UINT64_MAX;

// Leaves the cache with its metadata, and a twentieth of the machine for the kernel and the hypervisors.
uint64_t compute_default_vm_memory(uint64_t cache_bytes) {
  const uint64_t machine_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const uint64_t reserved_bytes = cache_bytes + cache_bytes / 4 + machine_bytes / 20;
  // 0 would be unlimited.
  return std::max<uint64_t>(1, align_down(machine_bytes - std::min(machine_bytes, reserved_bytes), kMiB));
}

void declare_options(daemon::OptionSet& set, HostOptions& options, ProcessOptions& process_options) {
  set.add_size("cache-size", options.cache.capacity_bytes, "Memory for the cache of all disks",
               {1 * kMiB, 16 * kTiB});
  set.add_size("max-dirty", options.cache.max_dirty_bytes,
               "Dirty data limit of the host; at most 3/4 of the cache", {64 * kKiB, UINT64_MAX});
  set.set_default_text("3/4 of the cache");
  set.add_size("max-dirty-per-disk", options.cache.max_dirty_bytes_per_disk, "Dirty data limit of one disk",
               {64 * kKiB, 16 * kTiB});
  set.add_duration("max-dirty-age", options.cache.max_dirty_age, "Age at which dirty data is written back",
                   {1ms, 24h});
  set.add_size("forwarding-threshold", options.cache.forwarding_threshold_bytes,
               "Above this much dirty data, a migrating disk sends one copy, which the replicas forward");
  set.set_default_text("any disk does, while the network is the bottleneck");
  set.add_duration("max-replica-wait", options.max_replica_wait,
                   "Excess latency above which writeback does not wait for a replica that no quorum needs",
                   {1ms, 30s});
  set.add_string("migration-address", options.migration_address,
                 "Address on a separate network, which carries guest RAM between hosts that both have one",
                 validate_migration_address);
  set.add_string("memory-compression", process_options.compression_mode,
                 "auto compresses outgoing guest RAM while the link is full and CPUs are idle; always; off",
                 validate_compression_mode);
  options.vm_memory_capacity_bytes = kDefaultVmMemory;
  set.add_size("vm-memory", options.vm_memory_capacity_bytes,
               "Memory that placement may assign to VMs; 0 is unlimited");
  set.set_default_text("95% of RAM less 1.25 times the cache");
  set.add_integer("max-vms", options.max_vm_count, "VMs that placement may assign; 0 is unlimited",
                  {0, UINT32_MAX});
  set.add_path("socket-dir", options.socket_directory,
               "Directory for Unix sockets; defaults to the data directory");
  set.add_string("zone", options.zone, "Reads go to storage servers of this zone, and VMs stay in it",
                 [](const std::string& text) { return validate_name("zone", text); });
  set.add_duration("hang-timeout", process_options.hang_timeout,
                   "Time after which a daemon whose event loop does not respond is restarted; 0s is never",
                   {.max = 24h});
  set.add_strings("label", process_options.labels, "KEY=VALUE, for selecting hosts",
                  [](const std::string& text) -> Result<> {
                    RETURN_IF_ERROR(parse_label(text));
                    return {};
                  });
}

// An interface may be configured after the start. Listing can wait for the kernel's lock of the interfaces.
Task<> refresh_machine_addresses(Runtime& runtime, std::vector<std::string>& addresses) {
  constexpr Duration kRefreshInterval = 1s;
  while (true) {
    co_await sleep_for(kRefreshInterval);
    const auto listed = std::make_shared<Result<std::vector<std::string>>>();
    co_await runtime.run_blocking([listed] { *listed = uring::list_interface_addresses(); });
    addresses = listed->value_or(addresses);
  }
}

// Returns the memfd that the launcher holds under `name`, which is empty for its first daemon.
Result<uring::SharedDescriptor> open_retained_memory(const std::string& name) {
  uring::DescriptorStore& store = uring::DescriptorStore::get_instance();
  if (uring::SharedDescriptor memory = store.claim_descriptor(name)) {
    return memory;
  }
  auto memory = std::make_shared<uring::Descriptor>(memfd_create(name.c_str(), MFD_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(memory->get(), "create the memfd", name));
  RETURN_IF_ERROR(store.add_descriptor(name, *memory));
  return memory;
}

Result<> retain_listeners(const HostOptions& options, size_t shard_count) {
  std::vector<std::string> texts{options.listen_address};
  if (!options.migration_address.empty()) {
    texts.push_back(options.migration_address);
  }
  for (size_t index = 0; index < shard_count; ++index) {
    texts.push_back(fmt::format("unix:{}/{}", options.socket_directory, get_nbd_socket_name(index)));
  }
  if (!options.hook_socket_path.empty()) {
    texts.push_back("unix:" + options.hook_socket_path);
  }
  std::vector<uring::SocketAddress> addresses;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(const auto candidates, uring::resolve_address(text));
    addresses.push_back(candidates.front());
  }
  uring::ListeningSocket::retain_sockets(addresses);
  return {};
}

// With a wrong URI, the daemon could neither continue a domain nor pause it for the reload that corrects it.
Result<> check_libvirt_uri(const CleanStop& clean_stop, const std::string& uri) {
  constexpr char kName[] = "libvirt-uri";
  uring::DescriptorStore& store = uring::DescriptorStore::get_instance();
  const auto has_domain = [](const SuspendedGroup& group) {
    return group.definition().vm().qemu().has_domain();
  };
  const uring::SharedDescriptor file = store.claim_descriptor(kName);
  if (!file || std::ranges::none_of(clean_stop.groups(), has_domain)) {
    return store.add_file(kName, uri);
  }
  ASSIGN_OR_RETURN(const std::string previous_uri, config::read_text_file(uring::get_descriptor_path(*file)));
  if (uri != previous_uri) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a reload cannot change libvirt_uri from {} to {} while the host has adopted domains; "
                      "drain or restart the host instead",
                      quote_text(previous_uri), quote_text(uri));
  }
  return {};
}

// Destructors would end the guests and discard the dirty data that the launcher keeps for its next daemon.
void exit_if_successor_failed(const launcher::LauncherClient& launcher, const Result<>& result) {
  if (!result && launcher.is_successor()) {
    log_fatal_error("handoff-host: " + result.error().message);
    std::_Exit(EXIT_FAILURE);
  }
}

// The launcher's commands, on shard 0.
struct PendingCommands {
  bool has_stop = false;
  bool has_reload = false;
  Condition changed;

  void add_command(launcher::Command command) {
    (command == launcher::Command::kReload ? has_reload : has_stop) = true;
    changed.notify_all();
  }

  Task<launcher::Command> wait_for_command() {
    while (!has_stop && !has_reload) {
      co_await changed.wait();
    }
    co_return has_stop ? launcher::Command::kStop : launcher::Command::kReload;
  }
};

Task<Result<>> serve_until_shutdown(daemon::Context& context, const launcher::LauncherClient& launcher,
                                    Host& host, CleanStop clean_stop, Duration hang_timeout) {
  const Result<> started =
      co_await host.start(std::move(clean_stop), [&launcher] { launcher.announce_clients(); });
  exit_if_successor_failed(launcher, started);
  CO_RETURN_IF_ERROR(started);
  context.set_metrics_collector([&]() -> Task<MetricsSnapshot> {
    MetricsSnapshot metrics = co_await host.collect_metrics();
    metrics.add_counter("handoff_host_daemon_crashes_total",
                        "Daemons that the launcher has replaced after a crash, a hang or a failed start.",
                        launcher.get_crash_count());
    co_return metrics;
  });
  const auto commands = std::make_shared<PendingCommands>();
  const std::jthread monitoring = launcher.start_monitoring(
      context.get_runtimes(), hang_timeout, std::bind_front(&PendingCommands::add_command, commands));
  const auto wait_for_signal = [&]() -> Task<launcher::Command> {
    co_await context.wait_for_shutdown();
    co_return launcher::Command::kStop;
  };
  while (co_await race_tasks(commands->wait_for_command(), wait_for_signal()) == launcher::Command::kReload) {
    log_info("reload requested by signal");
    const Result<> prepared = co_await host.prepare_reload();
    if (prepared) {
      flush_log();
      std::_Exit(launcher::kReloadExitCode);
    }
    log_error("refusing the reload: error={}", prepared.error().message);
    commands->has_reload = false;
    launcher.refuse_reload(prepared.error().message +
                           "; free memory on this machine, and repeat the command");
  }
  if (commands->has_stop) {
    log_info("shutdown requested by signal");
  }
  context.set_metrics_collector(nullptr);
  const Result<> suspended = co_await host.suspend_groups();
  supervisor::KillPipe::disarm_inherited_pipes();
  co_return suspended;
}

Task<Result<>> run_host(daemon::Context& context, const launcher::LauncherClient& launcher,
                        HostOptions options, DriverOptions driver_options, ProcessOptions process_options) {
  const daemon::CommonOptions& common = context.get_options();
  options.name = common.name;
  options.platform = common.platform;
  options.get_certificate_expiry_time_ns = [&context] { return context.get_certificate_expiry_time_ns(); };
  options.boot_id = uring::read_boot_id();
  CO_ASSIGN_OR_RETURN(std::vector<std::string> machine_addresses, uring::list_interface_addresses());
  options.get_machine_addresses = [&machine_addresses] { return machine_addresses; };
  TaskScope tasks;
  tasks.spawn(refresh_machine_addresses(*context.get_runtimes()[0], machine_addresses));
  options.link_bytes_per_second = common.get_link_speed();
  if (process_options.compression_mode != "off") {
    options.compression_budget = std::make_shared<CompressionBudget>(
        CompressionBudget::Options{.read_idle_time = uring::read_idle_cpu_time,
                                   .link_bytes_per_second = options.link_bytes_per_second,
                                   .is_forced = process_options.compression_mode == "always"},
        get_time());
  }
  options.listen_address = common.listen_address;
  options.advertise_address = common.advertise_address;
  options.controller_addresses = common.controller_addresses;
  options.data_directory = common.data_directory;
  if (options.socket_directory.empty()) {
    options.socket_directory = common.data_directory;
  }
  if (!driver_options.qemu.libvirt_uri.empty()) {
    options.hook_socket_path = options.socket_directory + "/libvirt-hook.sock";
  }
  if (options.vm_memory_capacity_bytes == kDefaultVmMemory) {
    options.vm_memory_capacity_bytes = compute_default_vm_memory(options.cache.capacity_bytes);
  }
  for (const std::string& text : process_options.labels) {
    options.labels.insert(*parse_label(text));
  }
  CO_RETURN_IF_ERROR(launcher.check_lock(options.data_directory));
  // The launcher has held the directory since that check, and guests wait for its later daemons.
  if (!launcher.is_successor()) {
    CO_RETURN_IF_ERROR(co_await check_data_directory(*context.get_runtimes()[0], options));
  }
  options.crash_cause = launcher.get_crash_cause();
  CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor cache_memory, open_retained_memory("handoff-cache"));
  options.cache.memory_fd = cache_memory->get();
  CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor record_memory, open_retained_memory("handoff-records"));
  CO_ASSIGN_OR_RETURN(options.record_store, RecordStore::open(record_memory->get()));
  Drivers drivers(context.get_runtimes(), options, driver_options);
  options.create_hypervisors = std::bind_front(&Drivers::create_hypervisors, &drivers);
  options.add_driver_status = std::bind_front(&Drivers::add_status, &drivers);

  FileSystem& file_system = context.get_runtimes()[0]->get_file_system();
  CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor socket_directory_lock,
                      co_await lock_socket_directory(file_system, options,
                                                     std::bind_front(&Drivers::has_running_vms, &drivers)));
  CO_ASSIGN_OR_RETURN(CleanStop clean_stop, co_await read_clean_stop(file_system, options.data_directory));
  CO_RETURN_IF_ERROR(merge_stored_records(*options.record_store, clean_stop));
  if (launcher.is_successor()) {
    clean_stop.set_suspend_time_ns(launcher.get_previous_exit_time().time_since_epoch().count());
  }
  CO_RETURN_IF_ERROR(
      check_client_settings(clean_stop, get_client_settings(options, context.get_runtimes().size())));
  CO_RETURN_IF_ERROR(check_libvirt_uri(clean_stop, driver_options.qemu.libvirt_uri));
  CO_RETURN_IF_ERROR(retain_listeners(options, context.get_runtimes().size()));
  Result<> prepared = drivers.remove_orphaned_vms(clean_stop);
  if (prepared) {
    prepared = co_await drivers.start_probes();
  }
  exit_if_successor_failed(launcher, prepared);
  CO_RETURN_IF_ERROR(prepared);
  Host host(context.get_runtimes(), std::move(options));
  const Result<> served = co_await serve_until_shutdown(context, launcher, host, std::move(clean_stop),
                                                        process_options.hang_timeout);
  CO_RETURN_IF_ERROR(co_await host.stop_shards());
  co_return served;
}

int report_result(const Result<>& result) {
  if (!result) {
    fmt::print(stderr, "handoff-host: {}\n", result.error().message);
  }
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_reload_command(std::span<char*> arguments) {
  constexpr int kUsageExitCode = 2;
  const std::string_view text = arguments.size() == 1 ? arguments[0] : "";
  pid_t pid = 0;
  if (std::from_chars(text.begin(), text.end(), pid).ptr != text.end() || pid <= 0) {
    fmt::print(stderr, "Usage: handoff-host reload PID\n");
    return kUsageExitCode;
  }
  return report_result(launcher::reload_daemon(pid));
}

}  // namespace
}  // namespace handoff::host

int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "reload") {
    return handoff::host::run_reload_command({argv + 2, argv + argc});
  }
  handoff::launcher::LauncherClient launcher;
  handoff::host::HostOptions options;
  options.transfer_runner = std::make_shared<handoff::TransferThreads>();
  handoff::host::DriverOptions driver_options;
  handoff::host::ProcessOptions process_options;
  handoff::daemon::Definition definition{
      .program_name = "handoff-host",
      .description =
          "Runs VMs, exports their disks over NBD through a writeback cache, and migrates them.\n"
          "'handoff-host reload PID' replaces a running daemon, and keeps its guests and its cache.",
      .example =
          "handoff-host --name host-0 --data-dir /var/lib/handoff/host --controller 127.0.0.1:7401 "
          "--cache-size 8GiB",
      .run = [&](handoff::daemon::Context& context) {
        return handoff::host::run_host(context, launcher, options, driver_options, process_options);
      }};
  definition.defaults.shard_count = 2;
  handoff::host::declare_options(definition.options, options, process_options);
  handoff::host::declare_driver_options(definition.options, driver_options);
  if (handoff::launcher::LauncherClient::has_launcher()) {
    if (const handoff::Result<> connected = launcher.connect(); !connected) {
      return handoff::host::report_result(connected);
    }
    definition.inherits_lock = true;
    definition.read_config = [&](const std::string& path) { return launcher.read_config(path); };
  } else {
    definition.launch =
        std::bind_front(handoff::launcher::run_launcher, std::vector<std::string>(argv + 1, argv + argc));
  }
  return handoff::daemon::run_daemon(argc, argv, definition);
}
