#include "cli/commands/command_groups.h"

namespace handoff::cli {

std::vector<CommandGroup> make_command_groups() {
  return {make_cluster_commands(),  make_image_commands(),     make_disk_commands(),
          make_snapshot_commands(), make_vm_commands(),        make_host_commands(),
          make_drain_commands(),    make_rollout_commands(),   make_migration_commands(),
          make_storage_commands(),  make_catalog_commands(),   make_command_commands(),
          make_audit_commands(),    make_bench_commands(),     make_cert_commands(),
          make_doctor_commands(),   make_completion_commands()};
}

}  // namespace handoff::cli
