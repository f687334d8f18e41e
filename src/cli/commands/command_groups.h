#pragma once

#include "cli/framework/command.h"

namespace handoff::cli {

std::vector<CommandGroup> make_command_groups();

// One file defines each.
CommandGroup make_audit_commands();
CommandGroup make_bench_commands();
CommandGroup make_catalog_commands();
CommandGroup make_cert_commands();
CommandGroup make_cluster_commands();
CommandGroup make_command_commands();
CommandGroup make_completion_commands();
CommandGroup make_disk_commands();
CommandGroup make_doctor_commands();
CommandGroup make_drain_commands();
CommandGroup make_host_commands();
CommandGroup make_image_commands();
CommandGroup make_migration_commands();
CommandGroup make_rollout_commands();
CommandGroup make_snapshot_commands();
CommandGroup make_storage_commands();
CommandGroup make_vm_commands();

}  // namespace handoff::cli
