#include "cli/commands/command_groups.h"
#include "cli/commands/drain_control.h"
#include "cli/commands/standard_commands.h"
#include "cli/framework/report_option.h"

namespace handoff::cli {
namespace {

Result<Output> show_drain(Invocation& invocation) {
  ASSIGN_OR_RETURN(
      const v1::Drain drain,
      invocation.call(client::kGetDrain, client::make_operation_request(*invocation.get_integer("ID"))));
  Output output = make_drain_output(drain);
  write_operation_report(invocation, drain, output);
  return output;
}

Result<Output> cancel_drain(Invocation& invocation) {
  const uint64_t id = *invocation.get_integer("ID");
  RETURN_IF_ERROR(invocation.call(client::kCancelDrain, client::make_operation_request(id)));
  ASSIGN_OR_RETURN(const v1::Drain drain, follow_drain(invocation, DrainId(id)));
  return make_drain_output(drain);
}

}  // namespace

CommandGroup make_drain_commands() {
  const ObjectKind drain{"drain", "7"};
  const Columns columns{{"ID", "id"},
                        {"STATE", "state"},
                        {"STARTED", "start_time"},
                        {"DURATION", "drain_seconds"},
                        {"VMS", "vm_count_at_start"},
                        {"CRASHED", "crashed_vm_count"},
                        {"REMAINING", "remaining_vm_count"},
                        {"TIME-LEFT", "estimated_remaining_ms"},
                        {"PAUSE-P99", "pause_ms.p99"},
                        {"REQUESTED-BY", "requested_by"},
                        {"HOSTS", "request.hosts"}};
  return {"drain",
          "Running and recent drains, which 'host drain' starts",
          {
              make_list_command("List drains", client::kListDrains, columns),
              {.verb = "show",
               .help = "Show a drain's progress or result",
               .parameters = {make_id_parameter(drain.noun), make_report_parameter()},
               .examples = {drain.example_key},
               .run = show_drain},
              {.verb = "wait",
               .help = "Show live progress until a drain ends, and exit as 'host drain' does",
               .parameters = {make_id_parameter(drain.noun), make_report_parameter()},
               .examples = {drain.example_key},
               .run =
                   [](Invocation& invocation) {
                     return wait_for_drain(invocation, DrainId(*invocation.get_integer("ID")));
                   }},
              {.verb = "cancel",
               .help = "Cancel a drain and wait until it has ended; its hosts stay cordoned",
               .parameters = {make_id_parameter(drain.noun)},
               .examples = {drain.example_key},
               .run = cancel_drain},
              drain.make_delete_command("Remove a finished drain from the history", client::kDeleteDrain),
          }};
}

}  // namespace handoff::cli
