#include "cli/commands/rollout_control.h"

#include <filesystem>
#include <thread>

#include "base/common/log_thread.h"
#include "base/process/spawn_process.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/progress_display.h"
#include "cli/framework/report_option.h"
#include "cli/rollout/record.h"
#include "cli/rollout/runner.h"
#include "cli/rollout/service.h"
#include "cli/rollout/store.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

using rollout::RunnerRole;

// For a process to acquire the free lease of a rollout.
constexpr Duration kRunnerTimeout = 5s;
constexpr Duration kRunnerPollInterval = 50ms;

class RolloutProgress {
 public:
  void show_rollout(const v1::Rollout& record, const std::string& delay_reason) {
    std::vector<std::vector<std::string>> rows;
    for (const v1::RolloutHost& host : record.hosts()) {
      const std::string state = wire::get_enum_name(host.state());
      if (std::exchange(printed_states_[host.name()], host.state()) != host.state()) {
        display_.print_event(
            fmt::format("{}: {}{}{}", host.name(), state, host.reason().empty() ? "" : ": ", host.reason()));
      }
      if (rollout::is_in_progress(host)) {
        rows.push_back({host.name(), state, host.reason()});
      }
    }
    std::string summary = fmt::format("{} {}: {}", record.name(), rollout::get_state_name(record),
                                      rollout::format_progress(record));
    if (!delay_reason.empty()) {
      summary += "; " + delay_reason;
    } else if (!rows.empty() && !rows.front().back().empty()) {
      summary += fmt::format("; {}: {}", rows.front().front(), rows.front().back());
    } else if (!record.reason().empty()) {
      summary += "; " + record.reason();
    }
    display_.update_status(summary, align_rows(rows));
  }

 private:
  ProgressDisplay display_;
  std::map<std::string, v1::RolloutHostState> printed_states_;
};

Result<std::string> create_log_directory(Invocation& invocation) {
  std::string directory = invocation.get_string("--log-dir");
  for (const auto& [variable, suffix] :
       {std::pair("XDG_STATE_HOME", "/handoff"), {"HOME", "/.local/state/handoff"}}) {
    if (const char* value = std::getenv(variable); directory.empty() && value != nullptr && *value != '\0') {
      directory = std::string(value) + suffix;
    }
  }
  if (directory.empty()) {
    return invocation.make_usage_error("--log-dir is required, because HOME is not set");
  }
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  std::string absolute_path = error ? "" : std::filesystem::canonical(directory, error);
  if (error) {
    return make_system_error(error.value(), "create " + directory);
  }
  // The record stores paths as protobuf strings.
  RETURN_IF_ERROR(kTextType.validate(absolute_path));
  return absolute_path;
}

Parameter make_log_directory_parameter() {
  return {"--log-dir", kPathType, "Receives the commands' output (default: ~/.local/state/handoff)"};
}

bool needs_runner(const v1::Rollout& record) {
  return rollout::has_remaining_work(record) && record.lease_remaining_ns() == 0;
}

// Returns the current record once it needs no runner, or after kRunnerTimeout or an interrupt.
Result<v1::Rollout> wait_for_runner(const client::ApiClient& client, v1::Rollout record) {
  for (Duration elapsed{}; needs_runner(record) && elapsed < kRunnerTimeout && check_interrupt();
       elapsed += kRunnerPollInterval) {
    std::this_thread::sleep_for(kRunnerPollInterval);
    ASSIGN_OR_RETURN(record, rollout::load_rollout(client, record.name()));
  }
  return record;
}

// Runs `rollout resume` or `rollout cancel` in a new session.
Result<Output> start_detached_runner(Invocation& invocation, v1::Rollout record,
                                     const std::string& log_directory) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  ASSIGN_OR_RETURN(const std::string program, uring::get_sibling_program_path("handoff"));
  SubprocessOptions options{
      .arguments = {program, "--config=" + invocation.get_config_path(), "rollout",
                    record.is_cancelled() ? "cancel" : "resume", record.name(), "--log-dir=" + log_directory},
      .output_path = rollout::get_output_directory(log_directory, record) + ".log",
      .die_with_parent = false};
  if (invocation.has_argument("--report")) {
    options.arguments.push_back("--report=" + invocation.get_string("--report"));
  }
  ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
  ASSIGN_OR_RETURN(record, wait_for_runner(*client, record));
  Output output = make_rollout_output(record);
  output.set_field("pid", static_cast<uint64_t>(pid)).set_field("log_path", options.output_path);
  if (needs_runner(record)) {
    output.set_error({ErrorCode::kTimeout, fmt::format("process {} does not run {} yet: see {}", pid,
                                                       record.name(), options.output_path)});
  }
  return output;
}

// A rollout that no service takes is paused, so that it does not begin when a service starts much later.
Result<v1::Rollout> wait_for_service(const client::ApiClient& client, v1::Rollout record) {
  ASSIGN_OR_RETURN(record, wait_for_runner(client, record));
  if (!needs_runner(record)) {
    return record;
  }
  RETURN_IF_ERROR(rollout::update_rollout(client, record.name(), [](v1::Rollout& current) -> Result<> {
    current.set_is_paused(true);
    return {};
  }));
  return make_error(
      ErrorCode::kUnavailable,
      "no service has taken {0}, which starts no further host: start 'handoff rollout serve' and "
      "run 'handoff rollout {1} {0}', or add --local to that command",
      record.name(), record.is_cancelled() ? "cancel" : "resume");
}

Result<Output> run_and_report(Invocation& invocation, const v1::Rollout& initial, OtherRunnerPolicy policy,
                              rollout::RunnerOptions options) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  RolloutProgress progress;
  TimePoint runner_deadline = TimePoint::clock::now() + kRunnerTimeout;
  options.waits_for_other_runner = policy == OtherRunnerPolicy::kWait;
  options.report_progress = [&](const v1::Rollout& record, const std::string& delay_reason) -> Result<> {
    progress.show_rollout(record, delay_reason);
    // A service continues its rollouts when it returns.
    if (options.role != RunnerRole::kFollower || record.uses_service() || !needs_runner(record)) {
      runner_deadline = TimePoint::clock::now() + kRunnerTimeout;
    } else if (TimePoint::clock::now() > runner_deadline) {
      return make_error(ErrorCode::kFailedPrecondition, "no process runs {}", record.name());
    }
    return check_interrupt();
  };
  const Result<v1::Rollout> record = rollout::run_rollout(*client, initial, options);
  if (!record && initial.uses_service()) {
    return make_error(record.error().code, "{}; the service continues: see 'handoff rollout wait {}'",
                      record.error().message, initial.name());
  }
  if (!record) {
    return make_error(check_interrupt() ? record.error().code : ErrorCode::kPending,
                      "{}; started drains and commands continue: see 'handoff rollout {} {}'",
                      record.error().message, initial.is_cancelled() ? "cancel" : "resume", initial.name());
  }
  Output output = make_rollout_output(*record);
  if (rollout::has_remaining_work(*record)) {
    if (policy == OtherRunnerPolicy::kFail) {
      output.set_error({ErrorCode::kFailedPrecondition,
                        fmt::format("{} is being run by {}", record->name(), record->runner())});
    }
  } else if (!rollout::is_completed(*record) && policy != OtherRunnerPolicy::kReturn) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("{} is {}: {}{}{}", record->name(), rollout::get_state_name(*record),
                                  rollout::format_progress(*record), record->reason().empty() ? "" : "; ",
                                  record->reason())});
  }
  write_operation_report(invocation, *record, output);
  return output;
}

}  // namespace

Parameters add_runner_parameters(Parameters parameters) {
  return concatenate_parameters(
      std::move(parameters),
      {{"--service", kFlagType,
        "Let 'handoff rollout serve' run the rollout and its commands, and follow it"},
       {"--local", kFlagType, "Run a rollout of the service in this process, after the service has stopped"},
       {"--detach", kFlagType, "Return once the service, or else a background process, runs the rollout"},
       make_log_directory_parameter(),
       make_report_parameter()});
}

Result<> select_runner(const Invocation& invocation, v1::Rollout& record) {
  if (!invocation.has_argument(record.uses_service() ? "--local" : "--service")) {
    return {};
  }
  if (record.lease_remaining_ns() > 0) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is being run by {}; stop that process first",
                      record.name(), record.runner());
  }
  record.set_uses_service(!record.uses_service());
  return {};
}

Result<Output> store_and_run(
    Invocation& invocation, OtherRunnerPolicy policy,
    const std::function<Result<v1::Rollout>(const client::ApiClient&)>& store_record) {
  const bool has_service_option = invocation.has_argument("--service");
  if (has_service_option && (invocation.has_argument("--local") || invocation.has_argument("--log-dir"))) {
    return invocation.make_usage_error("--service excludes --local and --log-dir");
  }
  const bool should_detach = invocation.has_argument("--detach");
  if (has_service_option && should_detach && invocation.has_argument("--report")) {
    return invocation.make_usage_error(
        "--service with --detach excludes --report; see 'handoff rollout wait'");
  }
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  ASSIGN_OR_RETURN(const std::string log_directory,
                   has_service_option ? "" : create_log_directory(invocation));
  ASSIGN_OR_RETURN(v1::Rollout record, store_record(*client));
  catch_interrupts();
  if (!record.uses_service()) {
    return should_detach ? start_detached_runner(invocation, record, log_directory)
                         : run_and_report(invocation, record, policy, {.log_directory = log_directory});
  }
  ASSIGN_OR_RETURN(record, wait_for_service(*client, record));
  if (should_detach && rollout::has_remaining_work(record)) {
    return make_rollout_output(record);
  }
  return run_and_report(invocation, record, policy, {.role = RunnerRole::kFollower});
}

Result<Output> follow_rollout(Invocation& invocation, const v1::Rollout& record) {
  return run_and_report(invocation, record, OtherRunnerPolicy::kWait, {.role = RunnerRole::kFollower});
}

Command make_serve_command() {
  return {.verb = "serve",
          .help = "Run the rollouts that were started with --service, until SIGTERM",
          .parameters = {make_log_directory_parameter()},
          .examples = {"--log-dir /var/lib/handoff-rollout"},
          .run = [](Invocation& invocation) -> Result<Output> {
            ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
            ASSIGN_OR_RETURN(const std::string log_directory, create_log_directory(invocation));
            catch_interrupts();
            start_log_thread();
            rollout::serve_rollouts(*client, log_directory, check_interrupt);
            flush_log();
            return Output();
          },
          .notes = "Every operator of the cluster can then run commands as this user on this machine."};
}

Output make_rollout_output(const v1::Rollout& record) {
  Output output(record);
  output.set_field("state", rollout::get_state_name(record))
      .set_field("progress", rollout::format_progress(record))
      .hide_in_text(
          {"revision", "drain_options", "is_paused", "is_cancelled", "is_expired", "lease_remaining_ms"})
      .set_columns("hosts",
                   {{"HOST", "name"}, {"STATE", "state"}, {"DRAIN", "drain_id"}, {"REASON", "reason"}});
  return output;
}

}  // namespace handoff::cli
