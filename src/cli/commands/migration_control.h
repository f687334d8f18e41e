#pragma once

// What the commands that start or follow a migration share.

#include "base/common/identifiers.h"
#include "cli/framework/command.h"

namespace handoff::cli {

// --pause-deadline, --converge-timeout and --bandwidth.
Parameters make_migration_parameters(const std::string& bandwidth_help = "Bandwidth limit (default: none)");
wire::MigrationOptions make_migration_options(const Invocation& invocation);
// Also reads NAME and --to.
v1::MigrateRequest make_migrate_request(const Invocation& invocation);

// Shows progress until the migration ends. An interrupt ends the wait, not the migration.
Result<Output> wait_for_migration(Invocation& invocation, uint64_t migration_id,
                                  wire::MigrationOutcome expected_outcome);

// The output has an error unless the migration has the expected outcome.
Output make_migration_output(const v1::Migration& migration, wire::MigrationOutcome expected_outcome);

}  // namespace handoff::cli
