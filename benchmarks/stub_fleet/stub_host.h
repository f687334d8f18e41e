#pragma once

#include <memory>
#include <vector>

#include "base/io/sync.h"
#include "base/rpc/server.h"
#include "benchmarks/stub_fleet/fleet_model.h"
#include "protocol/host_reporter.h"

namespace handoff::stub {

// A host without guests. It reports through the production HostReporter, and completes each migration after a
// second.
class StubHost {
 public:
  using List = std::vector<std::unique_ptr<StubHost>>;

  struct Statistics {
    uint64_t completed_migration_count = 0;
    uint64_t layout_update_count = 0;
    uint64_t failed_report_count = 0;
    // From a report that brought a run lease until the next one has brought its own.
    Duration max_lease_gap{};
    uint64_t restart_count = 0;
    // From the loss of the zone until the last restart.
    Duration max_restart_delay{};
  };

  StubHost(Runtime& runtime, const FleetModel& model, size_t host_index, const List& hosts);

  Statistics take_statistics() { return std::exchange(statistics_, {}); }
  std::vector<size_t> list_running_vm_indexes() const;

 private:
  struct Migration {
    wire::MigrationStatus status;
    Future<bool> ended;
  };

  void register_handlers();
  wire::HostStatus collect_status();
  void add_witnesses(wire::HostStatus& status) const;
  Task<> send_reports();
  Task<Result<wire::GroupStatus>> restart_vm(wire::OpenGroupRequest request);
  Task<Result<wire::MigrationStatus>> start_migration(wire::StartMigrationRequest request);
  // For a caller on the event loop of `caller`.
  Task<> set_group(Runtime& caller, wire::GroupStatus group);
  Task<> run_migration(Migration& migration, StubHost& destination);
  Task<Result<wire::MigrationStatus>> get_migration(wire::GetMigrationRequest request);

  Runtime& runtime_;
  const FleetModel& model_;
  const size_t host_index_;
  const List& hosts_;
  Statistics statistics_;
  uint64_t status_sequence_ = 0;
  // By VM index.
  std::map<size_t, wire::GroupStatus> groups_;
  std::map<uint64_t, Migration> migrations_;
  wire::ControllerClient controller_{runtime_, model_.controller_addresses};
  wire::HostReporter reporter_{controller_};
  rpc::Server server_{runtime_};
  std::shared_ptr<TaskScope> tasks_ = std::make_shared<TaskScope>();
};

}  // namespace handoff::stub
