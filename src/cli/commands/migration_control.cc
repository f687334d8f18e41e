#include "cli/commands/migration_control.h"

#include "base/common/units.h"
#include "cli/client/drain_format.h"
#include "cli/client/operation_watch.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/progress_display.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

std::string format_reason(const wire::MigrationStatus& status) {
  return status.reason().empty() ? "" : ": " + status.reason();
}

}  // namespace

Parameters make_migration_parameters(const std::string& bandwidth_help) {
  return {{"--bandwidth", kBandwidthType, bandwidth_help},
          {"--pause-deadline", kDurationType, "Abort a handoff that pauses the guest for longer"},
          {"--converge-timeout", kDurationType, "Refuse a migration that makes no progress for this long"}};
}

wire::MigrationOptions make_migration_options(const Invocation& invocation) {
  wire::MigrationOptions options;
  options.set_max_bytes_per_second(invocation.get_bandwidth("--bandwidth").value_or(0));
  options.set_pause_deadline_ns(invocation.get_duration("--pause-deadline").value_or(0s).count());
  options.set_converge_timeout_ns(invocation.get_duration("--converge-timeout").value_or(0s).count());
  return options;
}

v1::MigrateRequest make_migrate_request(const Invocation& invocation) {
  v1::MigrateRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_destination_host(invocation.get_string("--to"));
  *request.mutable_options() = make_migration_options(invocation);
  return request;
}

Result<Output> wait_for_migration(Invocation& invocation, uint64_t migration_id,
                                  wire::MigrationOutcome expected_outcome) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  catch_interrupts();
  ProgressDisplay display;
  const auto report_progress = [&display](const v1::Migration& migration) -> Result<> {
    const wire::MigrationStatus& status = migration.status();
    if (status.outcome() != wire::MIGRATION_OUTCOME_PENDING) {
      return {};
    }
    const wire::MemoryProgress& memory = status.memory();
    display.update_status(fmt::format(
        "migration {} to {}: {}, {} dirty{}{}{}", migration.id(), migration.destination_host(),
        wire::get_enum_name(status.phase()), format_size(status.dirty_bytes()),
        client::format_memory_progress(memory.sent_bytes(), memory.remaining_bytes(),
                                       memory.dirty_bytes_per_second(), memory.throttle_percentage()),
        client::format_time_left(migration), format_reason(status)));
    return check_interrupt();
  };
  Result<v1::Migration> migration = client::watch_migration(*client, migration_id, {report_progress});
  if (!migration && migration.error().code != ErrorCode::kNotFound) {
    return make_error(ErrorCode::kPending,
                      "{0}; this does not end the migration: see 'handoff migration wait {1}' and 'handoff "
                      "migration cancel {1}'",
                      migration.error().message, migration_id);
  }
  RETURN_IF_ERROR(migration);
  return make_migration_output(*migration, expected_outcome);
}

Output make_migration_output(const v1::Migration& migration, wire::MigrationOutcome expected_outcome) {
  const wire::MigrationStatus& status = migration.status();
  const std::string summary =
      fmt::format("migration {} of {} from {} to {}: {}{}", migration.id(),
                  migration.vm().empty() ? migration.disk() : migration.vm(), migration.source_host(),
                  migration.destination_host(), wire::get_enum_name(status.outcome()), format_reason(status));
  Output output(migration);
  if (status.outcome() != expected_outcome) {
    return output.set_text("").set_error({ErrorCode::kFailedPrecondition, summary});
  }
  std::string text = fmt::format("{}, pause {}\n", summary, format_duration(Duration(status.pause_ns())));
  if (!migration.disk().empty() && !migration.nbd_uris().empty()) {
    output.set_field("nbd_uri", migration.nbd_uris(0));
    text += fmt::format("nbd_uri  {}\nepoch    {}\n", migration.nbd_uris(0), migration.epoch());
  }
  return output.set_text(std::move(text));
}

}  // namespace handoff::cli
