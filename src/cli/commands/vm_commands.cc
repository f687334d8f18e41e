#include <iostream>
#include <thread>

#include "base/common/sizes.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/migration_control.h"
#include "cli/commands/standard_commands.h"
#include "cli/commands/vm_spec.h"
#include "cli/framework/time_option.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

constexpr Duration kConsolePollInterval = 200ms;
// Ends the read of a console whose guest never stops writing.
constexpr size_t kMaxConsoleSize = 64 * kMiB;
constexpr std::array kHoldPhases{wire::MIGRATION_PHASE_PREPARE, wire::MIGRATION_PHASE_CONVERGE,
                                 wire::MIGRATION_PHASE_ADMIT,   wire::MIGRATION_PHASE_RELEASE,
                                 wire::MIGRATION_PHASE_ACQUIRE, wire::MIGRATION_PHASE_COMMIT};
constexpr std::array kRestartPriorities{wire::RESTART_PRIORITY_LOW, wire::RESTART_PRIORITY_NORMAL,
                                        wire::RESTART_PRIORITY_HIGH, wire::RESTART_PRIORITY_CRITICAL};

ValueType make_enum_type(const auto& values) {
  std::vector<std::string> names(values.size());
  std::ranges::transform(values, names.begin(), [](auto value) { return wire::get_enum_name(value); });
  return make_choice_type(names);
}

wire::RestartPriority get_restart_priority(const Invocation& invocation, std::string_view parameter_name) {
  for (const wire::RestartPriority priority : kRestartPriorities) {
    if (wire::get_enum_name(priority) == invocation.get_string(parameter_name)) {
      return priority;
    }
  }
  return wire::RESTART_PRIORITY_NORMAL;
}

Result<Output> create_vm(Invocation& invocation) {
  v1::CreateVmRequest request;
  ASSIGN_OR_RETURN(*request.mutable_spec(), make_vm_spec(invocation));
  const std::vector<std::string>& disks = invocation.get_strings("--disk");
  request.mutable_disks()->Assign(disks.begin(), disks.end());
  const std::vector<std::string>& group_names = invocation.get_strings("--anti-affinity");
  request.mutable_spec()->mutable_anti_affinity_groups()->Assign(group_names.begin(), group_names.end());
  request.mutable_spec()->set_restart_priority(get_restart_priority(invocation, "--restart-priority"));
  request.set_host(invocation.get_string("--host"));
  request.set_is_stopped(invocation.has_argument("--stopped"));
  ASSIGN_OR_RETURN(const v1::Vm vm, invocation.call(client::kCreateVm, request));
  return Output(vm);
}

Result<Output> adopt_vm(Invocation& invocation) {
  v1::AdoptVmRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_host(invocation.get_string("--host"));
  if (invocation.has_argument("--external")) {
    wire::ExternalManagement& management = *request.mutable_external_management();
    management.set_pause_deadline_ns(invocation.get_duration("--pause-deadline").value_or(0s).count());
    management.set_converge_timeout_ns(invocation.get_duration("--converge-timeout").value_or(0s).count());
  } else if (invocation.has_argument("--pause-deadline") || invocation.has_argument("--converge-timeout")) {
    return invocation.make_usage_error("--pause-deadline and --converge-timeout require --external");
  }
  ASSIGN_OR_RETURN(const v1::Vm vm, invocation.call(client::kAdoptVm, request));
  return Output(vm);
}

Result<Output> release_vm(Invocation& invocation) {
  RETURN_IF_ERROR(
      invocation.call(client::kReleaseVm, client::make_name_request(invocation.get_string("NAME"))));
  return Output().set_text("Released the domain.\n");
}

v1::VmDiskRequest make_disk_request(const Invocation& invocation) {
  v1::VmDiskRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_disk(invocation.get_string("DISK"));
  request.set_expected_host(invocation.get_string("--expected-host"));
  return request;
}

Result<Output> attach_vm_disk(Invocation& invocation) {
  v1::VmDiskRequest request = make_disk_request(invocation);
  request.set_target(invocation.get_string("--target"));
  ASSIGN_OR_RETURN(const auto response, invocation.call(client::kAttachVmDisk, request));
  return Output(response).set_text(response.disk_xml());
}

Result<Output> detach_vm_disk(Invocation& invocation) {
  RETURN_IF_ERROR(invocation.call(client::kDetachVmDisk, make_disk_request(invocation)));
  return Output().set_text("Detached the disk.\n");
}

Result<Output> start_vm(Invocation& invocation) {
  v1::StartVmRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_host(invocation.get_string("--host"));
  ASSIGN_OR_RETURN(const v1::Vm vm, invocation.call(client::kStartVm, request));
  return Output(vm);
}

Result<Output> stop_vm(Invocation& invocation) {
  v1::StopVmRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_expected_host(invocation.get_string("--expected-host"));
  ASSIGN_OR_RETURN(const v1::Vm vm, invocation.call(client::kStopVm, request));
  return Output(vm);
}

Result<Output> set_anti_affinity(Invocation& invocation) {
  v1::SetVmAntiAffinityRequest request;
  request.set_name(invocation.get_string("NAME"));
  const std::vector<std::string>& group_names = invocation.get_strings("GROUP");
  request.mutable_groups()->Assign(group_names.begin(), group_names.end());
  ASSIGN_OR_RETURN(const v1::Vm vm, invocation.call(client::kSetVmAntiAffinity, request));
  return Output(vm);
}

Result<Output> set_restart_priority(Invocation& invocation) {
  v1::SetVmRestartPriorityRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_priority(get_restart_priority(invocation, "PRIORITY"));
  ASSIGN_OR_RETURN(const v1::Vm vm, invocation.call(client::kSetVmRestartPriority, request));
  return Output(vm);
}

// A repeated command waits for the migration that the first one started, unless it asks for something else.
Result<v1::Migration> start_or_find_migration(Invocation& invocation, const v1::MigrateRequest& request) {
  Result<v1::Migration> started = invocation.call(client::kMigrateVm, request);
  if (started || started.error().code != ErrorCode::kFailedPrecondition) {
    return started;
  }
  v1::ListMigrationsRequest filter;
  filter.set_vm(request.name());
  filter.set_only_active(true);
  const v1::MigrationList active =
      invocation.call(client::kListMigrations, filter).value_or(v1::MigrationList());
  for (const v1::Migration& migration : active.migrations()) {
    const std::string options = request.options().SerializeAsString();
    if ((request.destination_host().empty() || request.destination_host() == migration.destination_host()) &&
        (options.empty() || options == migration.options().SerializeAsString())) {
      return migration;
    }
  }
  return started;
}

Result<Output> migrate_vm(Invocation& invocation) {
  v1::MigrateRequest request = make_migrate_request(invocation);
  if (invocation.has_argument("--hold-phase") != invocation.has_argument("--hold-duration")) {
    return invocation.make_usage_error("--hold-phase and --hold-duration require each other");
  }
  request.mutable_options()->set_is_external(invocation.has_argument("--external"));
  for (const wire::MigrationPhase phase : kHoldPhases) {
    if (wire::get_enum_name(phase) == invocation.get_string("--hold-phase")) {
      request.mutable_options()->set_hold_phase(phase);
      request.mutable_options()->set_hold_duration_ns(invocation.get_duration("--hold-duration")->count());
    }
  }
  ASSIGN_OR_RETURN(const v1::Migration started, start_or_find_migration(invocation, request));
  if (invocation.has_argument("--no-wait")) {
    return Output(started);
  }
  return wait_for_migration(invocation, started.id(), wire::MIGRATION_OUTCOME_COMPLETED);
}

// Returns the next part of the output, and advances the request's offset past it. `console_id` is that of the
// previous part.
Result<wire::ReadConsoleResponse> read_console(Invocation& invocation, v1::ReadConsoleRequest& request,
                                               uint64_t& console_id) {
  while (true) {
    ASSIGN_OR_RETURN(wire::ReadConsoleResponse response, invocation.call(client::kReadConsole, request));
    const bool has_restarted = response.console_id() != 0 && response.console_id() != console_id;
    console_id = response.console_id();
    if (!has_restarted || request.offset() == 0) {
      request.set_offset(response.offset() + response.output().size());
      return response;
    }
    request.clear_offset();
  }
}

Result<Output> follow_console(Invocation& invocation, v1::ReadConsoleRequest request) {
  if (invocation.is_json()) {
    return invocation.make_usage_error("--follow and --json exclude each other");
  }
  uint64_t console_id = 0;
  while (std::cout) {
    ASSIGN_OR_RETURN(const wire::ReadConsoleResponse part, read_console(invocation, request, console_id));
    std::cout << part.output() << std::flush;
    if (part.is_final()) {
      return make_error(ErrorCode::kFailedPrecondition, "vm {} is not running", request.name());
    }
    std::this_thread::sleep_for(part.output().empty() ? kConsolePollInterval : 0s);
  }
  return make_error(ErrorCode::kIoError, "cannot write to standard output");
}

Result<Output> show_console(Invocation& invocation) {
  v1::ReadConsoleRequest request;
  request.set_name(invocation.get_string("NAME"));
  if (invocation.has_argument("--follow")) {
    return follow_console(invocation, request);
  }
  std::string text;
  uint64_t console_id = 0;
  while (text.size() < kMaxConsoleSize) {
    ASSIGN_OR_RETURN(const wire::ReadConsoleResponse part, read_console(invocation, request, console_id));
    if (part.output().empty()) {
      break;
    }
    text += part.output();
  }
  return Output().set_field("output", text).set_text(text);
}

Result<Output> show_history(Invocation& invocation) {
  v1::VmHistoryRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_start_time_ns(get_time_option_ns(invocation, "--since", TimeDirection::kPast).value_or(0));
  request.set_end_time_ns(
      get_time_option_ns(invocation, "--until", TimeDirection::kPast).value_or(INT64_MAX));
  if (request.start_time_ns() > request.end_time_ns()) {
    return invocation.make_usage_error("--since is later than --until");
  }
  ASSIGN_OR_RETURN(const v1::VmHistory history, invocation.call(client::kGetVmHistory, request));
  return Output(history).set_columns("events", {{"START", "start_time"},
                                                {"END", "end_time"},
                                                {"EVENT", "kind"},
                                                {"HOST", "host"},
                                                {"PAUSE", "pause_ms"},
                                                {"LONGEST WAIT", "io_wait.longest.duration_ms"},
                                                {"DESCRIPTION", "description"}});
}

Command make_create_command() {
  return {.verb = "create",
          .help = "Create a VM on detached disks, and start it",
          .parameters = concatenate_parameters(
              {make_name_parameter("VM"),
               {"--disk", kNameType, "The VM's disks, in order", Arity::kOneOrMore},
               {"--host", kNameType, "Host (default: selected by the controller)"},
               {"--anti-affinity", kNameType, "Groups whose VMs never share a host", Arity::kZeroOrMore},
               {"--restart-priority", make_enum_type(kRestartPriorities),
                "Decides which VMs of failed hosts restart if not all fit (default: normal)"},
               {"--stopped", kFlagType, "Do not start the VM"}},
              make_vm_spec_parameters()),
          .examples = {"web --disk web-root data --driver qemu --vcpus 2 --memory 2G --network br0",
                       "load --host host-0 --disk data --driver workload --workload requests-per-second=500"},
          .run = create_vm,
          .notes = "A workload VM overwrites the contents of its disks."};
}

Result<Output> delete_vm(Invocation& invocation, const std::string& noun) {
  v1::DeleteVmRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_discard_unflushed(invocation.has_argument("--discard-unflushed"));
  request.set_expected_host(invocation.get_string("--expected-host"));
  RETURN_IF_ERROR(invocation.call(client::kDeleteVm, request));
  return make_deletion_output(noun);
}

}  // namespace

CommandGroup make_vm_commands() {
  const ObjectKind vm{"VM", "web"};
  const Parameter name = make_name_parameter(vm.noun);
  const Parameter disk{"DISK", kNameType, "Name of the disk", Arity::kRequired};
  const Parameter expected_host{"--expected-host", kNameType,
                                "Fail unless the VM is on this host, or has stopped there"};
  const Columns columns{{"NAME", "name"},
                        {"STATE", "state"},
                        {"HOST", "host"},
                        {"DRIVER", "spec.driver"},
                        {"MEMORY", "spec.memory_bytes"},
                        {"RESTARTS", "restart_count"},
                        {"DISKS", "disks"},
                        {"ANTI-AFFINITY", "spec.anti_affinity_groups"},
                        {"REASON", "reason"}};
  return {
      "vm",
      "Virtual machines",
      {
          make_create_command(),
          {.verb = "adopt",
           .help = "Manage an existing libvirt domain; a running one keeps running",
           .parameters =
               {make_name_parameter("domain"),
                {"--host", kNameType, "Host whose libvirt has the domain", Arity::kRequired},
                {"--external", kFlagType,
                 "A cloud manager starts, places and migrates it through libvirt; handoff only fences it"},
                {"--pause-deadline", kDurationType, "For its migrations by libvirt (default: 250ms)"},
                {"--converge-timeout", kDurationType, "For its migrations by libvirt (default: 10m)"}},
           .examples = {"web --host host-0", "web --host host-1 --external"},
           .run = adopt_vm,
           .notes =
               "Repeat it with --external after each new definition, and to evacuate a host that is down."},
          {.verb = "release",
           .help = "Stop managing an adopted domain without disks; it keeps running",
           .parameters = {name},
           .examples = {"web"},
           .run = release_vm},
          {.verb = "attach-disk",
           .help = "Add a detached disk to an adopted domain, and print its <disk> element",
           .parameters = {name,
                          disk,
                          {"--target", kNameType,
                           "Hot-plug it as this device, such as vdb, or insert it into this CD-ROM drive"},
                          expected_host},
           .examples = {"web data --target vdb", "web web-root"},
           .run = attach_vm_disk,
           .notes =
               "Without --target, pass the element to 'virsh blockcopy --xml' or 'virsh attach-device'."},
          {.verb = "detach-disk",
           .help = "Unplug a disk from an adopted domain, and release it",
           .parameters = {name, disk, expected_host},
           .examples = {"web data"},
           .run = detach_vm_disk},
          {.verb = "migrate",
           .help = "Live-migrate a VM and wait for the outcome",
           .parameters = concatenate_parameters(
               {name,
                {"--to", kNameType, "Destination host (default: selected by the controller)"},
                {"--no-wait", kFlagType, "Return once the migration has started"},
                {"--external", kFlagType,
                 "Write back now, and let the next 'virsh migrate' move the VM with these options"},
                {"--hold-phase", make_enum_type(kHoldPhases), "For fault tests: wait on entering this phase"},
                {"--hold-duration", kDurationType,
                 "Length of that wait; from release on, the guest is paused"}},
               make_migration_parameters()),
           .examples = {"web", "web --to host-1"},
           .run = migrate_vm,
           .notes = "Ctrl-C ends only the wait. 'handoff migration cancel' cancels the migration."},
          {.verb = "start",
           .help = "Start a stopped VM",
           .parameters = {name, {"--host", kNameType, "Host (default: selected by the controller)"}},
           .examples = {"web --host host-1"},
           .run = start_vm},
          {.verb = "set-anti-affinity",
           .help = "Replace the groups whose other VMs never share this VM's host",
           .parameters = {name,
                          {"GROUP", kNameType, "The groups; without any, the VM leaves all",
                           Arity::kZeroOrMore}},
           .examples = {"web frontends", "web"},
           .run = set_anti_affinity},
          {.verb = "set-restart-priority",
           .help = "Decide which VMs of failed hosts restart if not all fit",
           .parameters = {name,
                          {"PRIORITY", make_enum_type(kRestartPriorities), "The new priority",
                           Arity::kRequired}},
           .examples = {"database critical", "build low"},
           .run = set_restart_priority,
           .notes = "No running VM is stopped or moved for one of a higher priority."},
          vm.make_command("shutdown", "Press a QEMU VM's power button, without waiting for the guest",
                          client::kShutDownVm),
          {.verb = "stop",
           .help = "Power a VM off, then flush and release its disks",
           .parameters = {name, expected_host},
           .examples = {vm.example_key},
           .run = stop_vm},
          {.verb = "console",
           .help = "Print a VM's console output",
           .parameters = {name, {"--follow", kFlagType, "Keep printing until Ctrl-C"}},
           .examples = {"web --follow"},
           .run = show_console},
          {.verb = "history",
           .help = "Show a VM's states, its migrations, and its longest I/O waits with their causes",
           .parameters =
               {name,
                {"--since", make_time_type(), "From this long ago, or from this 'YYYY-MM-DD HH:MM'"},
                {"--until", make_time_type(), "Until this long ago, or until this 'YYYY-MM-DD HH:MM'"}},
           .examples = {"web", "web --since 9h --until 8h"},
           .run = show_history,
           .notes = "Waits below 100 ms are not recorded."},
          make_list_command("List VMs", client::kListVms, columns, make_host_filter()),
          vm.make_command("show", "Show a VM", client::kGetVm),
          {.verb = "delete",
           .help = "Stop and delete a VM; its disks remain",
           .parameters = {name, make_discard_parameter(), expected_host},
           .examples = {vm.example_key},
           .run = [noun = vm.noun](Invocation& invocation) { return delete_vm(invocation, noun); }},
      }};
}

}  // namespace handoff::cli
