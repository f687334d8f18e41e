#include "cli/rollout_control.h"

#include <filesystem>

#include "cli/interrupt.h"
#include "cli/progress_display.h"
#include "cli/report_option.h"
#include "protocol/enum_names.h"
#include "rollout/record.h"
#include "rollout/runner.h"

namespace handoff::cli {
namespace {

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

}  // namespace

Parameters add_runner_parameters(Parameters parameters) {
  return concatenate_parameters(
      std::move(parameters),
      {{"--log-dir", kPathType, "Receives the commands' output (default: ~/.local/state/handoff)"},
       make_report_parameter()});
}

Result<Output> store_and_run(
    Invocation& invocation, OtherRunnerPolicy policy,
    const std::function<Result<v1::Rollout>(const client::ApiClient&)>& store_record) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  ASSIGN_OR_RETURN(const std::string log_directory, create_log_directory(invocation));
  ASSIGN_OR_RETURN(OperationReport report, OperationReport::start(invocation));
  ASSIGN_OR_RETURN(const v1::Rollout initial, store_record(*client));
  catch_interrupts();
  RolloutProgress progress;
  const auto report_progress = [&progress](const v1::Rollout& record, const std::string& delay_reason) {
    progress.show_rollout(record, delay_reason);
    return check_interrupt();
  };
  const Result<v1::Rollout> record = rollout::run_rollout(
      *client, initial, {log_directory, policy == OtherRunnerPolicy::kWait, report_progress});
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
  } else if (!rollout::is_completed(*record) && !initial.is_cancelled()) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("{} is {}: {}{}{}", record->name(), rollout::get_state_name(*record),
                                  rollout::format_progress(*record), record->reason().empty() ? "" : "; ",
                                  record->reason())});
  }
  report.write_page(*record, output);
  return output;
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
