#include "cli/commands/site_commands.h"

#include <fmt/ranges.h>

#include <thread>

#include "api/rollout_state.h"
#include "base/uring/worker_pool.h"
#include "cli/framework/progress_display.h"
#include "cli/rollout/store.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

using client::ApiClient;

constexpr Duration kDefaultTimeout = 5min;
constexpr Duration kPollInterval = 500ms;
// A guest that is still booting ignores its power button.
constexpr Duration kPowerButtonInterval = 30s;
constexpr size_t kMaxCallCount = 32;

// The latest error of each VM or disk, by name.
using Errors = std::map<std::string, std::string>;

// Calls `method` with each of `names`, concurrently and in their order.
template <typename Request, typename Response>
Result<> call_for_each(const ApiClient& client, const client::Method<Request, Response>& method,
                       const std::vector<std::string>& names, Errors& errors) {
  std::mutex mutex;
  {
    uring::WorkerPool workers(kMaxCallCount);
    for (const std::string& name : names) {
      workers.enqueue([&, name] {
        if (!check_interrupt()) {
          return;
        }
        Request request;
        request.set_name(name);
        const Result<Response> response = client.call(method, request, std::nullopt, check_interrupt);
        const std::lock_guard lock(mutex);
        errors[name] = response ? "" : response.error().message;
      });
    }
  }
  return check_interrupt();
}

Result<std::vector<v1::Vm>> list_vms(const ApiClient& client,
                                     const std::function<bool(const v1::Vm&)>& is_match) {
  ASSIGN_OR_RETURN(const v1::VmList list, client.list_all(client::kListVms));
  std::vector<v1::Vm> vms;
  std::ranges::copy_if(list.vms(), std::back_inserter(vms), is_match);
  return vms;
}

std::vector<std::string> list_names(const auto& objects) {
  std::vector<std::string> names;
  std::ranges::transform(objects, std::back_inserter(names),
                         [](const auto& object) { return object.name(); });
  return names;
}

bool is_active(const v1::Vm& vm) { return vm.state() != v1::VM_STATE_STOPPED; }

Output make_row(const char* kind, const std::string& name, const std::string& state,
                const std::string& reason) {
  return Output()
      .set_field("kind", kind)
      .set_field("name", name)
      .set_field("state", state)
      .set_field("reason", reason);
}

Output make_output(const std::vector<v1::Vm>& remaining_vms, Errors& errors) {
  Output output;
  output.set_field("remaining", std::vector<std::string>())
      .set_columns("remaining",
                   {{"KIND", "kind"}, {"NAME", "name"}, {"STATE", "state"}, {"REASON", "reason"}});
  for (const v1::Vm& vm : remaining_vms) {
    const std::string& error = errors[vm.name()];
    output.append_row("remaining", make_row("vm", vm.name(), wire::get_enum_name(vm.state()),
                                            error.empty() ? vm.reason() : error));
  }
  return output;
}

Result<> check_no_rollout_runs(const ApiClient& client) {
  ASSIGN_OR_RETURN(const v1::RolloutList list, rollout::list_unfinished_rollouts(client));
  for (const v1::Rollout& record : list.rollouts()) {
    if (rollout::has_remaining_work(record) && !record.is_paused() && !record.is_cancelled()) {
      return make_error(ErrorCode::kFailedPrecondition, "{0} is {1}; first use 'handoff rollout pause {0}'",
                        record.name(), rollout::get_state_name(record));
    }
  }
  return {};
}

// Also marks the VMs that someone has started meanwhile.
Result<std::vector<v1::Vm>> mark_active_vms(const ApiClient& client) {
  ASSIGN_OR_RETURN(std::vector<v1::Vm> vms, list_vms(client, is_active));
  if (!std::ranges::all_of(vms, &v1::Vm::is_marked_for_start)) {
    RETURN_IF_ERROR(client.call(client::kMarkRunningVms));
  }
  return vms;
}

// Returns the VMs that are not stopped at `deadline`.
Result<std::vector<v1::Vm>> shut_down_guests(const ApiClient& client, TimePoint deadline, Errors& errors) {
  ProgressDisplay display;
  std::map<std::string, TimePoint> next_request_times;
  for (bool is_first = true;; is_first = false, std::this_thread::sleep_for(kPollInterval)) {
    ASSIGN_OR_RETURN(std::vector<v1::Vm> vms, mark_active_vms(client));
    const TimePoint now = TimePoint::clock::now();
    if (vms.empty() || (now >= deadline && !is_first)) {
      return vms;
    }
    display.update_status(fmt::format("{} VMs have not stopped", vms.size()));
    std::vector<std::string> pressed_names;
    std::vector<std::string> stopped_names;
    for (const v1::Vm& vm : vms) {
      // A request for an unknown VM would only wait for its host.
      if (vm.state() == v1::VM_STATE_UNKNOWN || vm.state() == v1::VM_STATE_STOPPING ||
          now < next_request_times[vm.name()]) {
        continue;
      }
      next_request_times[vm.name()] = now + kPowerButtonInterval;
      const bool has_guest = vm.spec().has_qemu() && !vm.host().empty();
      (has_guest ? pressed_names : stopped_names).push_back(vm.name());
    }
    RETURN_IF_ERROR(call_for_each(client, client::kShutDownVm, pressed_names, errors));
    RETURN_IF_ERROR(call_for_each(client, client::kStopVm, stopped_names, errors));
  }
}

Result<std::vector<v1::Disk>> list_attached_disks(const ApiClient& client) {
  ASSIGN_OR_RETURN(const v1::DiskList list, client.list_all(client::kListDisks));
  std::vector<v1::Disk> disks;
  std::ranges::copy_if(list.disks(), std::back_inserter(disks),
                       [](const v1::Disk& disk) { return disk.vm().empty() && disk.has_owner(); });
  return disks;
}

Result<Output> shut_down_site(Invocation& invocation) {
  if (!invocation.has_argument("--yes")) {
    return invocation.make_usage_error("this stops every VM of the cluster; confirm that with --yes");
  }
  const TimePoint deadline =
      TimePoint::clock::now() + invocation.get_duration("--timeout").value_or(kDefaultTimeout);
  ASSIGN_OR_RETURN(const ApiClient* const client, invocation.get_client());
  RETURN_IF_ERROR(check_no_rollout_runs(*client));
  catch_interrupts();
  Errors vm_errors;
  Errors disk_errors;
  ASSIGN_OR_RETURN(std::vector<v1::Vm> vms, shut_down_guests(*client, deadline, vm_errors));
  ASSIGN_OR_RETURN(std::vector<v1::Disk> disks, list_attached_disks(*client));
  std::vector<std::string> forced_names;
  std::vector<std::string> detached_names;
  if (invocation.has_argument("--force")) {
    forced_names = list_names(vms);
    detached_names = list_names(disks);
    RETURN_IF_ERROR(call_for_each(*client, client::kStopVm, forced_names, vm_errors));
    RETURN_IF_ERROR(call_for_each(*client, client::kDetachDisk, detached_names, disk_errors));
    ASSIGN_OR_RETURN(vms, mark_active_vms(*client));
    ASSIGN_OR_RETURN(disks, list_attached_disks(*client));
    std::erase_if(forced_names, [&](const std::string& name) { return !vm_errors[name].empty(); });
    std::erase_if(detached_names, [&](const std::string& name) { return !disk_errors[name].empty(); });
  }
  ASSIGN_OR_RETURN(const v1::ClusterStatus status, client->call(client::kGetClusterStatus));
  Output output = make_output(vms, vm_errors);
  for (const v1::Disk& disk : disks) {
    output.append_row("remaining", make_row("disk", disk.name(), "attached", disk_errors[disk.name()]));
  }
  output.set_field("marked_vm_count", status.marked_vm_count())
      .set_field("forced_vms", forced_names)
      .set_field("detached_disks", detached_names);
  if (!vms.empty() || !disks.empty()) {
    return output.set_error(
        {ErrorCode::kFailedPrecondition,
         fmt::format("do not power off: {} VMs have not stopped, and {} standalone disks are attached{}",
                     vms.size(), disks.size(),
                     invocation.has_argument("--force") ? "" : "; repeat the command, or add --force")});
  }
  return output.set_text(
      output.format_text() +
      "\nEvery disk is closed. Power off the hosts, then the control machines, then the storage "
      "servers.\nAfter the next power-on, run 'handoff cluster start'.\n");
}

// Returns the hosts and storage servers that are expected and not up. Fails while no command can run.
Result<std::vector<std::string>> list_missing_nodes(const ApiClient& client) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus status, client.call(client::kGetClusterStatus));
  if (status.catalog().is_read_only()) {
    return make_error(ErrorCode::kUnavailable, "{}", status.catalog().reason());
  }
  std::vector<std::string> names;
  ASSIGN_OR_RETURN(const v1::StorageServerList servers, client.list_all(client::kListStorageServers));
  for (const v1::StorageServer& server : servers.servers()) {
    if (server.state() != v1::NODE_STATE_UP && server.state() != v1::NODE_STATE_SUPERSEDED &&
        !server.is_decommissioning()) {
      names.push_back(server.name());
    }
  }
  ASSIGN_OR_RETURN(const v1::HostList hosts, client.list_all(client::kListHosts));
  for (const v1::Host& host : hosts.hosts()) {
    if (host.state() != v1::NODE_STATE_UP && !host.is_cordoned()) {
      names.push_back(host.name());
    }
  }
  return names;
}

// The hosts that boot first would otherwise get all VMs. Returns the nodes that are missing at `deadline`.
Result<std::vector<std::string>> wait_for_nodes(const ApiClient& client, TimePoint deadline) {
  ProgressDisplay display;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Result<std::vector<std::string>> names = list_missing_nodes(client);
    if ((names ? names->empty() : !is_transient(names.error())) || TimePoint::clock::now() >= deadline) {
      return names;
    }
    RETURN_IF_ERROR(check_interrupt());
    display.update_status(names
                              ? fmt::format("waiting for {} nodes, such as {}", names->size(), names->front())
                              : "waiting: " + names.error().message);
  }
}

bool needs_start(const v1::Vm& vm) {
  return vm.is_marked_for_start() &&
         (vm.state() == v1::VM_STATE_STOPPED || vm.state() == v1::VM_STATE_STOPPING);
}

// Each priority waits for the higher ones. Large VMs come first, while hosts still have room for them.
Result<> start_vms(const ApiClient& client, std::vector<v1::Vm> vms, Errors& errors) {
  std::ranges::sort(vms, std::greater(), [](const v1::Vm& vm) { return vm.spec().memory_bytes(); });
  std::map<int, std::vector<std::string>, std::greater<>> names_by_priority;
  for (const v1::Vm& vm : vms) {
    names_by_priority[vm.spec().restart_priority()].push_back(vm.name());
  }
  ProgressDisplay display;
  for (const auto& [priority, names] : names_by_priority) {
    display.print_event(fmt::format("starting {} VMs with the priority {}", names.size(),
                                    wire::get_enum_name(static_cast<wire::RestartPriority>(priority))));
    RETURN_IF_ERROR(call_for_each(client, client::kStartVm, names, errors));
  }
  return {};
}

Result<Output> start_site(Invocation& invocation) {
  const TimePoint deadline =
      TimePoint::clock::now() + invocation.get_duration("--timeout").value_or(kDefaultTimeout);
  ASSIGN_OR_RETURN(const ApiClient* const client, invocation.get_client());
  v1::UnmarkVmsRequest unmarking;
  if (invocation.has_argument("--forget")) {
    unmarking.set_includes_stopped_vms(true);
    RETURN_IF_ERROR(client->call(client::kUnmarkVms, unmarking));
    return Output().set_text("No VM waits for 'handoff cluster start'.\n");
  }
  catch_interrupts();
  ASSIGN_OR_RETURN(const std::vector<std::string> missing_names, wait_for_nodes(*client, deadline));
  ASSIGN_OR_RETURN(const std::vector<v1::Vm> vms, list_vms(*client, needs_start));
  Errors errors;
  RETURN_IF_ERROR(start_vms(*client, vms, errors));
  RETURN_IF_ERROR(client->call(client::kUnmarkVms, unmarking));
  const auto has_failed = [&errors](const v1::Vm& vm) {
    const auto error = errors.find(vm.name());
    return error != errors.end() && !error->second.empty() && vm.state() != v1::VM_STATE_RUNNING;
  };
  ASSIGN_OR_RETURN(const std::vector<v1::Vm> failed_vms, list_vms(*client, has_failed));
  Output output = make_output(failed_vms, errors);
  output.set_field("started_vm_count", uint64_t{vms.size() - failed_vms.size()})
      .set_field("missing_nodes", missing_names);
  if (!failed_vms.empty()) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("{} VMs have not started; repeat the command once the cause is gone",
                                  failed_vms.size())});
  }
  return output;
}

}  // namespace

Command make_shutdown_command() {
  return {.verb = "shutdown",
          .help = "Shut every guest down before the site loses its power, and remember which ones ran",
          .parameters = {{"--yes", kFlagType, "Confirm that every VM is to stop"},
                         {"--timeout", kDurationType,
                          "Time for the guests to power themselves off (default: 5m)"},
                         {"--force", kFlagType,
                          "After that, stop the remaining VMs, and detach the standalone disks"}},
          .examples = {"--yes", "--yes --timeout 10m --force"},
          .run = shut_down_site,
          .notes = "It stops no daemon. Power the machines off only after it has succeeded."};
}

Command make_cold_start_command() {
  return {.verb = "start",
          .help = "Wait for the nodes, and start the VMs that ran before 'cluster shutdown'",
          .parameters = {{"--timeout", kDurationType,
                          "Then continue without the nodes that are not up (default: 5m)"},
                         {"--forget", kFlagType, "Start nothing, and leave those VMs stopped for good"}},
          .examples = {"", "--timeout 15m"},
          .run = start_site,
          .notes = "It starts no daemon; for a local cluster, see 'cluster up'."};
}

}  // namespace handoff::cli
