#include "cli/commands/command_groups.h"
#include "cli/commands/migration_control.h"
#include "cli/commands/standard_commands.h"

namespace handoff::cli {
namespace {

ListFilter<v1::ListMigrationsRequest> make_migration_filter() {
  return {{{"--active", kFlagType, "Only those without an outcome"},
           {"--drain", make_integer_type(1, UINT64_MAX), "Only those of the drain with this ID"},
           {"--vm", kNameType, "Only those of this VM"}},
          [](const Invocation& invocation, v1::ListMigrationsRequest& request) {
            request.set_only_active(invocation.has_argument("--active"));
            request.set_drain_id(invocation.get_integer("--drain").value_or(0));
            request.set_vm(invocation.get_string("--vm"));
          }};
}

Result<Output> cancel_migration(Invocation& invocation) {
  const uint64_t id = *invocation.get_integer("ID");
  RETURN_IF_ERROR(invocation.call(client::kCancelMigration, client::make_operation_request(id)));
  return wait_for_migration(invocation, id, wire::MIGRATION_OUTCOME_CANCELLED);
}

}  // namespace

CommandGroup make_migration_commands() {
  const ObjectKind migration{"migration", "42"};
  const Columns columns{{"ID", "id"},
                        {"VM", "vm"},
                        {"DISK", "disk"},
                        {"FROM", "source_host"},
                        {"TO", "destination_host"},
                        {"PHASE", "phase"},
                        {"OUTCOME", "outcome"},
                        {"DIRTY", "dirty_bytes"},
                        {"DIRTY-RATE", "dirty_bytes_per_second"},
                        {"RAM-SENT", "memory.sent_bytes"},
                        {"RAM-LEFT", "memory.remaining_bytes"},
                        {"RAM-DIRTY-RATE", "memory.dirty_bytes_per_second"},
                        {"THROTTLE", "memory.throttle_percentage"},
                        {"TIME-LEFT", "estimated_remaining_ms"},
                        {"PAUSE", "pause_ms"},
                        {"REASON", "reason"}};
  return {"migration",
          "Running and recent migrations",
          {
              make_list_command("List migrations", client::kListMigrations, columns, make_migration_filter()),
              migration.make_command("show", "Show a migration's phase, rates and outcome",
                                     client::kGetMigration),
              {.verb = "wait",
               .help = "Show live progress until a migration ends, and exit as 'vm migrate' does",
               .parameters = {make_id_parameter("migration")},
               .examples = {"42"},
               .run =
                   [](Invocation& invocation) {
                     return wait_for_migration(invocation, *invocation.get_integer("ID"),
                                               wire::MIGRATION_OUTCOME_COMPLETED);
                   }},
              {.verb = "cancel",
               .help = "Cancel a migration and wait for its outcome",
               .parameters = {make_id_parameter("migration")},
               .examples = {"42"},
               .run = cancel_migration,
               .notes = "A migration past its commit still completes; the exit code is then 1."},
              migration.make_delete_command("Remove a finished migration from the history",
                                            client::kDeleteMigration),
          }};
}

}  // namespace handoff::cli
