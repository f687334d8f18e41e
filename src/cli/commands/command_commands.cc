#include "api/commands.h"
#include "cli/client/operation_watch.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/drain_control.h"
#include "cli/commands/migration_control.h"
#include "cli/commands/standard_commands.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/progress_display.h"
#include "cli/framework/report_option.h"

namespace handoff::cli {
namespace {

Output make_command_output(const v1::Command& command) {
  v1::Command summary = command;
  summary.clear_response();
  return Output(summary).hide_in_text({"response"});
}

// The command line that started a migration or a drain also waits for its end.
Result<Output> make_response_output(Invocation& invocation, const v1::Command& command) {
  const auto response = api::parse_response(command.method(), command.response());
  if (const auto* migration = dynamic_cast<const v1::Migration*>(response.get())) {
    return wait_for_migration(invocation, migration->id(),
                              command.method() == "CancelMigration" ? wire::MIGRATION_OUTCOME_CANCELLED
                                                                    : wire::MIGRATION_OUTCOME_COMPLETED);
  }
  if (const auto* drain = dynamic_cast<const v1::Drain*>(response.get()); command.method() == "StartDrain") {
    return wait_for_drain(invocation, DrainId(drain->id()));
  }
  if (!response || response->GetDescriptor()->field_count() == 0) {
    return make_command_output(command);
  }
  return Output(*response).hide_in_text({"layout"});
}

Result<Output> wait_for_command(Invocation& invocation) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  const uint64_t id = *invocation.get_integer("ID");
  const std::optional<Duration> timeout = invocation.get_duration("--timeout");
  const TimePoint start_time = TimePoint::clock::now();
  catch_interrupts();
  std::optional<ProgressDisplay> display(std::in_place);
  const auto report_progress = [&](const v1::Command& command) -> Result<> {
    if (command.state() != v1::COMMAND_STATE_PENDING) {
      return {};
    }
    const std::string reason = command.reason().empty() ? "it is in progress" : command.reason();
    display->update_status(
        fmt::format("command {} ({} {}): {}", id, command.method(), command.name(), reason));
    if (timeout && TimePoint::clock::now() >= start_time + *timeout) {
      return make_error(ErrorCode::kTimeout, "{}", reason);
    }
    return check_interrupt();
  };
  const Result<v1::Command> command = client::watch_command(
      *client, id, {.report_progress = report_progress, .outage_timeout = timeout.value_or(2min)});
  display.reset();
  if (!command) {
    return command.error().code == ErrorCode::kNotFound
               ? Failure(command.error())
               : api::make_pending_answer(id, command.error().message);
  }
  if (command->state() == v1::COMMAND_STATE_SUCCEEDED) {
    return make_response_output(invocation, *command);
  }
  return make_command_output(*command).set_text("").set_error(api::get_command_error(*command));
}

ListFilter<v1::ListCommandsRequest> make_pending_filter() {
  return {{{"--pending", kFlagType, "Only those without an outcome"}},
          [](const Invocation& invocation, v1::ListCommandsRequest& request) {
            request.set_only_pending(invocation.has_argument("--pending"));
          }};
}

}  // namespace

CommandGroup make_command_commands() {
  const ObjectKind command{"command", "1799556334000123"};
  const Columns columns{{"ID", "id"},       {"METHOD", "method"},      {"NAME", "name"},
                        {"STATE", "state"}, {"STARTED", "start_time"}, {"REASON", "reason"}};
  return {"command",
          "Pending and recent commands",
          {
              {.verb = "wait",
               .help = "Wait for the outcome of a command that exited with 3, and exit as it would have",
               .parameters = {make_id_parameter(command.noun),
                              {"--timeout", kDurationType, "Exit with 3 after this time (default: none)"},
                              make_report_parameter()},
               .examples = {command.example_key, command.example_key + " --timeout 1m"},
               .run = wait_for_command,
               .notes = "Ctrl-C ends only the wait. A command that no leader has recorded is rejected."},
              make_list_command("List commands", client::kListCommands, columns, make_pending_filter()),
              command.make_command("show", "Show a command's state, and what it waits for",
                                   client::kGetCommand, make_command_output),
          }};
}

}  // namespace handoff::cli
