#include <fmt/ranges.h>

#include <set>

#include "base/common/names.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/drain_control.h"
#include "cli/commands/host_rebalance.h"
#include "cli/commands/standard_commands.h"
#include "cli/framework/report_option.h"

namespace handoff::cli {
namespace {

Columns make_host_columns() {
  return {{"NAME", "name"},
          {"STATE", "state"},
          {"ZONE", "zone"},
          {"CORDONED", "is_cordoned"},
          {"CORDONED-BY", "cordon_owners"},
          {"VMS", "vm_count"},
          {"DISKS", "disk_count"},
          {"CACHED", "cache.cached_bytes"},
          {"DIRTY", "cache.dirty_bytes"},
          {"ADDRESS", "address"},
          {"LABELS", "labels"},
          {"REASON", "reason"}};
}

Result<Output> drain_hosts(Invocation& invocation) {
  ASSIGN_OR_RETURN(v1::DrainRequest request, make_drain_request(invocation));
  if (request.hosts().empty() && request.selector().empty()) {
    return invocation.make_usage_error("HOST or --selector is required");
  }
  if (invocation.has_argument("--report") &&
      (invocation.has_argument("--dry-run") || invocation.has_argument("--no-wait"))) {
    return invocation.make_usage_error("--report excludes --dry-run and --no-wait");
  }
  if (invocation.has_argument("--dry-run")) {
    request.set_should_measure(true);
    ASSIGN_OR_RETURN(const v1::DrainPlan plan, invocation.call(client::kPlanDrain, request));
    return make_plan_output(plan);
  }
  ASSIGN_OR_RETURN(const v1::Drain drain, invocation.call(client::kStartDrain, request));
  return invocation.has_argument("--no-wait") ? make_drain_output(drain)
                                              : wait_for_drain(invocation, DrainId(drain.id()));
}

Result<> check_hosts_exist(Invocation& invocation, const std::vector<std::string>& names) {
  ASSIGN_OR_RETURN(const v1::HostList list, invocation.call(client::kListHosts));
  std::set<std::string> known_names;
  for (const v1::Host& host : list.hosts()) {
    known_names.insert(host.name());
  }
  for (const std::string& name : names) {
    if (!known_names.contains(name)) {
      return make_error(ErrorCode::kNotFound, "host {} does not exist", quote_text(name));
    }
  }
  return {};
}

// Each host gets its own command, so an error also says what has become of the others.
Result<Output> update_hosts(const client::Method<v1::NameRequest, v1::Host>& method, Invocation& invocation) {
  const std::vector<std::string>& names = invocation.get_strings("HOST");
  if (names.size() > 1) {
    RETURN_IF_ERROR(check_hosts_exist(invocation, names));
  }
  Output output;
  output.set_columns("hosts", make_host_columns());
  for (auto name = names.begin(); name != names.end(); ++name) {
    const Result<v1::Host> host = invocation.call(method, client::make_name_request(*name));
    if (!host) {
      Error error = host.error();
      if (name != names.begin()) {
        error.message += fmt::format("; succeeded for {}", fmt::join(names.begin(), name, ", "));
      }
      if (name + 1 != names.end()) {
        error.message +=
            fmt::format("; not sent, so repeat the command for {}", fmt::join(name + 1, names.end(), ", "));
      }
      return invocation.has_usage_error() ? Failure(error) : Result<Output>(output.set_error(error));
    }
    output.append_row("hosts", Output(*host));
  }
  return output;
}

Result<Output> make_stats_output(const v1::Host& host) {
  RETURN_IF_ERROR(client::check_host_was_asked(host));
  if (!host.is_fresh()) {
    return make_error(ErrorCode::kUnavailable,
                      "host {0} does not answer; 'handoff host show {0}' has its last report", host.name());
  }
  return Output(host.cache());
}

Command make_drain_command() {
  return {
      .verb = "drain",
      .help = "Cordon hosts and live-migrate all of their VMs",
      .parameters = concatenate_parameters(
          make_drain_parameters(),
          {{"--dry-run", kFlagType, "Show the moves, blockers and estimated time, and move nothing"},
           {"--no-wait", kFlagType, "Return once the drain has started"},
           make_report_parameter()}),
      .examples = {"host-0 host-1", "--selector rack=a --dry-run", "host-0 --to host-2,host-3 --timeout 10m"},
      .run = drain_hosts,
      .notes =
          "The exit code is 0 only if every host is safe to reboot. The hosts stay cordoned.\n"
          "The controller runs the drain, so Ctrl-C ends only the wait. Repeat the command to wait again,\n"
          "or end the drain with 'handoff drain cancel ID'."};
}

}  // namespace

CommandGroup make_host_commands() {
  const ObjectKind host{"host", "host-0"};
  const Parameter names{"HOST", kNameType, "Names of the hosts", Arity::kOneOrMore};
  return {"host",
          "Hosts, which run VMs and cache their disks",
          {
              make_drain_command(),
              make_host_rebalance_command(),
              {.verb = "cordon",
               .help = "Keep new VMs and disks off hosts",
               .parameters = {names},
               .examples = {"host-0 host-1"},
               .run = std::bind_front(update_hosts, client::kCordonHost)},
              {.verb = "uncordon",
               .help = "Let hosts receive VMs and disks again",
               .parameters = {names},
               .examples = {"host-0 host-1"},
               .run = std::bind_front(update_hosts, client::kUncordonHost)},
              host.make_command("stats", "Show a host's current cache counters", client::kGetHost,
                                make_stats_output),
              make_list_command("List hosts", client::kListHosts, make_host_columns()),
              host.make_command("show", "Show a host, and whether it is safe to reboot", client::kGetHost),
              host.make_delete_command("Remove a host that is down and empty; if it returns, it is cordoned",
                                       client::kDeleteHost),
          }};
}

}  // namespace handoff::cli
