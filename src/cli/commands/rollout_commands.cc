#include "api/channel.h"
#include "cli/client/wall_time.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/drain_control.h"
#include "cli/commands/rollout_control.h"
#include "cli/commands/standard_commands.h"
#include "cli/framework/report_option.h"
#include "cli/framework/time_option.h"
#include "cli/rollout/record.h"
#include "cli/rollout/selection.h"
#include "cli/rollout/store.h"

namespace handoff::cli {
namespace {

constexpr Duration kDefaultCommandTimeout = 1h;
constexpr Duration kDefaultHealthTimeout = 15min;
constexpr Duration kDefaultSoakDuration = 5min;
constexpr Duration kLocalSoakDuration = 3s;

// Hosts on other machines can reach controllers that a client reaches through loopback, so they decide.
Result<Duration> get_default_soak_duration(const client::ApiClient& client) {
  ASSIGN_OR_RETURN(const v1::HostList list, client.list_all(client::kListHosts));
  const auto is_local = [](const v1::Host& host) {
    return api::check_local_address(host.address()).has_value();
  };
  return std::ranges::all_of(list.hosts(), is_local) ? kLocalSoakDuration : kDefaultSoakDuration;
}

Parameter make_end_time_parameter() {
  return {"--end-time", make_time_type(),
          "Start no drain or command after this duration, or this 'YYYY-MM-DD HH:MM' (default: none)"};
}

std::optional<int64_t> get_end_time_ns(const Invocation& invocation) {
  return get_time_option_ns(invocation, "--end-time", TimeDirection::kFuture);
}

Result<std::string> get_rollout_name(Invocation& invocation) {
  if (invocation.has_argument("NAME")) {
    return invocation.get_string("NAME");
  }
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  return rollout::find_default_rollout(*client);
}

ValueType make_role_type() {
  std::vector<std::string> choices(rollout::kRoles.begin(), rollout::kRoles.end());
  choices.emplace_back("all");
  ValueType type = make_choice_type(choices);
  type.is_comma_separated = true;
  return type;
}

// A host's name, or ROLE/NAME.
ValueType make_node_type() {
  ValueType type = kNameType;
  type.validate = [](const std::string& text) {
    const size_t separator = text.find('/');
    const bool has_role =
        separator != std::string::npos && std::ranges::count(rollout::kRoles, text.substr(0, separator)) > 0;
    return kNameType.validate(has_role ? text.substr(separator + 1) : text);
  };
  return type;
}

Result<std::set<std::string>> get_roles(Invocation& invocation) {
  std::set roles(invocation.get_strings("--role").begin(), invocation.get_strings("--role").end());
  if (roles.erase("all") > 0) {
    roles = std::set<std::string>(rollout::kRoles.begin(), rollout::kRoles.end());
  }
  if (roles.empty()) {
    roles.emplace(rollout::kHostRole);
  }
  if (invocation.has_argument("--selector") && roles != std::set{std::string(rollout::kHostRole)}) {
    return invocation.make_usage_error("only hosts have labels, so --selector excludes another --role");
  }
  return roles;
}

Result<v1::Rollout> make_record(Invocation& invocation) {
  v1::Rollout record;
  record.set_command(invocation.get_string("--exec"));
  record.set_wave_size(invocation.get_integer("--wave-size").value_or(1));
  record.set_storage_wave_size(invocation.get_integer("--storage-wave-size").value_or(0));
  ASSIGN_OR_RETURN(const std::set<std::string> roles, get_roles(invocation));
  record.set_command_timeout_ns(
      invocation.get_duration("--exec-timeout").value_or(kDefaultCommandTimeout).count());
  record.set_health_timeout_ns(
      invocation.get_duration("--health-timeout").value_or(kDefaultHealthTimeout).count());
  if (record.command().empty() || record.command_timeout_ns() == 0 || record.health_timeout_ns() == 0) {
    return invocation.make_usage_error(
        "--exec must not be empty, and --exec-timeout and --health-timeout must not be 0");
  }
  record.set_health_command(invocation.get_string("--health-exec"));
  if (invocation.has_argument("--health-exec") && record.health_command().empty()) {
    return invocation.make_usage_error("--health-exec must not be empty");
  }
  record.set_drain_command(invocation.get_string("--drain-exec"));
  if (invocation.has_argument("--drain-exec") && record.drain_command().empty()) {
    return invocation.make_usage_error("--drain-exec must not be empty");
  }
  record.set_start_deadline_time_ns(get_end_time_ns(invocation).value_or(0));
  record.set_allows_controller_outage(invocation.has_argument("--allow-controller-outage"));
  ASSIGN_OR_RETURN(const client::ClientConfig config, invocation.load_config());
  const std::string condition = invocation.get_string("--wait-for");
  if (condition == "exit") {
    record.set_wait_for(v1::ROLLOUT_CONDITION_EXIT);
  } else if (condition == "restart" || (condition.empty() && !config.local_cluster_directory.empty())) {
    record.set_wait_for(v1::ROLLOUT_CONDITION_RESTART);
  }
  v1::DrainRequest& options = *record.mutable_drain_options();
  ASSIGN_OR_RETURN(options, make_drain_request(invocation));
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  ASSIGN_OR_RETURN(const auto host_names, rollout::select_nodes(*client, roles, options, record.wait_for()));
  for (const std::string& name : host_names) {
    record.add_hosts()->set_name(name);
  }
  ASSIGN_OR_RETURN(const Duration soak_duration, get_default_soak_duration(*client));
  record.set_soak_duration_ns(invocation.get_duration("--soak").value_or(soak_duration).count());
  options.clear_hosts();
  options.clear_selector();
  return record;
}

Result<Output> plan_first_wave(Invocation& invocation, const v1::Rollout& record) {
  v1::DrainRequest request = record.drain_options();
  request.set_should_measure(true);
  std::vector<std::string> host_names;
  for (const v1::RolloutHost& host : record.hosts()) {
    host_names.push_back(host.name());
    if (!rollout::is_daemon(host) && std::cmp_less(request.hosts_size(), record.wave_size())) {
      request.add_hosts(host.name());
    }
  }
  if (request.hosts().empty()) {
    return Output().set_field("rollout_hosts", host_names);
  }
  ASSIGN_OR_RETURN(const v1::DrainPlan plan, invocation.call(client::kPlanDrain, request));
  return make_plan_output(plan).set_field("rollout_hosts", host_names);
}

Result<Output> start_rollout(Invocation& invocation) {
  if (invocation.has_argument("--report") && invocation.has_argument("--dry-run")) {
    return invocation.make_usage_error("--report excludes --dry-run");
  }
  ASSIGN_OR_RETURN(const v1::Rollout record, make_record(invocation));
  if (invocation.has_argument("--dry-run")) {
    return plan_first_wave(invocation, record);
  }
  return store_and_run(
      invocation, OtherRunnerPolicy::kFail, [&](const client::ApiClient& client) -> Result<v1::Rollout> {
        ASSIGN_OR_RETURN(const v1::Rollout stored, rollout::find_or_create_rollout(client, record));
        return rollout::update_rollout(client, stored.name(), [&](v1::Rollout& current) -> Result<> {
          RETURN_IF_ERROR(select_runner(invocation, current));
          rollout::copy_options(record, current);
          return rollout::prepare_resumption(current);
        });
      });
}

Result<Output> resume_rollout(Invocation& invocation) {
  const std::optional<int64_t> end_time_ns = get_end_time_ns(invocation);
  return store_and_run(
      invocation, OtherRunnerPolicy::kWait, [&](const client::ApiClient& client) -> Result<v1::Rollout> {
        ASSIGN_OR_RETURN(const std::string name, get_rollout_name(invocation));
        ASSIGN_OR_RETURN(const Duration soak_duration, get_default_soak_duration(client));
        return rollout::update_rollout(client, name, [&](v1::Rollout& record) -> Result<> {
          RETURN_IF_ERROR(select_runner(invocation, record));
          if (!record.has_soak_duration_ns()) {
            record.set_soak_duration_ns(soak_duration.count());
          }
          rollout::set_start_deadline(record, end_time_ns.value_or(record.start_deadline_time_ns()));
          return rollout::prepare_resumption(
              record, {invocation.get_strings("--retry"), invocation.get_strings("--skip"),
                       invocation.get_strings("--assume-ended")});
        });
      });
}

Result<Output> cancel_rollout(Invocation& invocation) {
  return store_and_run(
      invocation, OtherRunnerPolicy::kReturn, [&](const client::ApiClient& client) -> Result<v1::Rollout> {
        ASSIGN_OR_RETURN(const std::string name, get_rollout_name(invocation));
        return rollout::update_rollout(client, name, [&](v1::Rollout& record) -> Result<> {
          if (rollout::is_completed(record)) {
            return make_error(ErrorCode::kFailedPrecondition, "{} is completed", record.name());
          }
          record.set_is_cancelled(true);
          if (!rollout::has_remaining_work(record) && record.end_time_ns() == 0) {
            record.set_end_time_ns(client::get_wall_time_ns());
          }
          return select_runner(invocation, record);
        });
      });
}

Result<Output> pause_rollout(Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  const auto set_paused = [](v1::Rollout& record) -> Result<> {
    if (record.is_cancelled() || !rollout::has_remaining_work(record)) {
      return make_error(ErrorCode::kFailedPrecondition, "{} is {}", record.name(),
                        rollout::get_state_name(record));
    }
    record.set_is_paused(true);
    return {};
  };
  ASSIGN_OR_RETURN(const std::string name, get_rollout_name(invocation));
  ASSIGN_OR_RETURN(const auto record, rollout::update_rollout(*client, name, set_paused));
  return make_rollout_output(record);
}

Result<Output> show_rollout(Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  ASSIGN_OR_RETURN(const std::string name, get_rollout_name(invocation));
  ASSIGN_OR_RETURN(const v1::Rollout record, rollout::load_rollout(*client, name));
  Output output = make_rollout_output(record);
  write_operation_report(invocation, record, output);
  return output;
}

Result<Output> wait_for_rollout(Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  ASSIGN_OR_RETURN(const std::string name, get_rollout_name(invocation));
  ASSIGN_OR_RETURN(const v1::Rollout record, rollout::load_rollout(*client, name));
  return follow_rollout(invocation, record);
}

Result<Output> list_rollouts(Invocation& invocation) {
  ASSIGN_OR_RETURN(const v1::RolloutList list, invocation.call(client::kListRollouts));
  Output output;
  output.set_field("rollouts", std::vector<std::string>())
      .set_columns("rollouts", {{"NAME", "name"},
                                {"STATE", "state"},
                                {"STARTED", "start_time"},
                                {"HOSTS", "progress"},
                                {"COMMAND", "command"}});
  for (const v1::Rollout& record : list.rollouts()) {
    output.append_row("rollouts", make_rollout_output(record));
  }
  return output;
}

Command make_start_command() {
  const Parameters parameters{
      {"--exec",
       {"COMMAND", kTextType.validate},
       "Shell command that patches and reboots $HANDOFF_HOST",
       Arity::kRequired},
      {"--wave-size", make_integer_type(1, UINT16_MAX),
       "Hosts that may be in progress at once, after a start with one (default: 1)"},
      {"--role", make_role_type(), "Cover the nodes of these roles, in this order (default: host)",
       Arity::kZeroOrMore},
      {"--storage-wave-size", make_integer_type(1, UINT16_MAX),
       "Storage servers that may be in progress at once, if every log keeps its quorum (default: 1)"},
      {"--soak", kDurationType,
       "Time for which each patched host must run VMs (default: 5m; 3s in a local cluster)"},
      {"--drain-exec",
       {"COMMAND", kTextType.validate},
       "Shell command that makes a cloud manager move its VMs off $HANDOFF_HOST, before the drain"},
      {"--health-exec",
       {"COMMAND", kTextType.validate},
       "Shell command that is repeated until it succeeds, before a host returns to service"},
      make_end_time_parameter(),
      {"--allow-controller-outage", kFlagType,
       "Also patch a machine without which no controller or no etcd quorum is up"},
      {"--wait-for", make_choice_type({"reboot", "restart", "exit"}),
       "What the command causes: a reboot of the machine, a restart of the daemon, or neither "
       "(default: reboot; restart in a local cluster)"},
      {"--exec-timeout", kDurationType, "End a command that runs for longer (default: 1h)"},
      {"--health-timeout", kDurationType, "Time for a host to return after its command (default: 15m)"},
      {"--dry-run", kFlagType, "Show the hosts and the plan of the first wave, and change nothing"}};
  return {
      .verb = "start",
      .help = "Drain each host, run a command for it, wait until it is healthy, uncordon it and test it",
      .parameters = add_runner_parameters(concatenate_parameters(parameters, make_drain_parameters())),
      .examples =
          {R"(--wave-size 40 --exec 'ssh "$HANDOFF_HOST" sudo patch-and-reboot')",
           R"(--role all --wave-size 200 --storage-wave-size 20 --exec 'ssh "$HANDOFF_HOST" sudo patch-and-reboot')",
           R"(--selector rack=a --wait-for exit --exec 'echo "$HANDOFF_HOST"' --report rollout.html)"},
      .run = start_rollout,
      .notes =
          "Without HOST or --selector, it covers every node of --role. --timeout applies to each host's "
          "drain.\n"
          "The command runs at most once for each host, and only while the host has no disk.\n"
          "Without --service it runs on this machine. Use --detach or --service to outlive the terminal.\n"
          "After a crash or Ctrl-C, repeat the command line or use 'handoff rollout resume'."};
}

}  // namespace

CommandGroup make_rollout_commands() {
  const ObjectKind kind{"rollout", "rollout-1"};
  const Parameter name{"NAME", kNameType, "Name of the rollout (default: the unfinished one, or the latest)"};
  return {.noun = "rollout",
          .help = "Rolling maintenance of hosts, storage servers and controllers",
          .commands =
              {make_start_command(),
               {.verb = "status",
                .help = "Show the state of each host, and the reason for any wait or failure",
                .parameters = {name, make_report_parameter()},
                .examples = {"", kind.example_key},
                .run = show_rollout,
                .aliases = {"show"}},
               {.verb = "wait",
                .help = "Follow a rollout to its end without changing it, and exit as 'rollout start' does",
                .parameters = {name, make_report_parameter()},
                .examples = {"", "rollout-1 --report rollout.html"},
                .run = wait_for_rollout},
               make_serve_command(),
               {.verb = "list", .help = "List rollouts", .examples = {""}, .run = list_rollouts},
               {.verb = "pause",
                .help = "Start no further drain or command until 'rollout resume'",
                .parameters = {name},
                .examples = {""},
                .run = pause_rollout},
               {.verb = "resume",
                .help = "Continue after a pause, a crash or a failure, and drain blocked hosts again",
                .parameters = add_runner_parameters(
                    {name,
                     {"--retry", make_node_type(), "Run the command again for these failed hosts",
                      Arity::kZeroOrMore},
                     {"--skip", make_node_type(), "Omit these hosts; a failed one stays cordoned",
                      Arity::kZeroOrMore},
                     {"--assume-ended", make_node_type(),
                      "Fail these hosts, whose command on another machine has ended", Arity::kZeroOrMore},
                     make_end_time_parameter()}),
                .examples = {"", "rollout-1 --retry host-3 --skip host-7"},
                .run = resume_rollout,
                .notes = "If another process still runs the rollout, this command follows it to its end."},
               {.verb = "cancel",
                .help = "End a rollout for good: cancel its drains, and let started commands finish",
                .parameters = add_runner_parameters({name}),
                .examples = {""},
                .run = cancel_rollout},
               kind.make_delete_command("Remove a rollout that is not running from the history",
                                        client::kDeleteRollout)},
          .has_default_command = true};
}

}  // namespace handoff::cli
