#pragma once

#include "controller/storage/rebuild_progress.h"
#include "controller/storage/storage_repair.h"

namespace handoff::controller {

// Starts the moves that no failure triggers: of logs that violate the failure domains, and off servers that
// are filling.
class PlacementMonitor {
 public:
  PlacementMonitor(const TermContext& context, StorageRepair& repair);

  const RebuildProgress& get_rebuild_progress() const { return rebuild_progress_; }

 private:
  // What decides whether a log is misplaced, and whether a server can take one of its replicas.
  struct ServerProperties {
    ServerId server_id;
    std::string zone;
    std::string failure_domain;
    std::string machine;
    bool accepts_replicas;

    friend bool operator==(const ServerProperties&, const ServerProperties&) = default;
  };

  std::vector<ServerProperties> list_server_properties() const;
  Task<> repair_misplaced_logs();
  std::optional<LogId> check_logs(LogId first_log_id);
  Task<> watch_space();
  void log_fullness_change(const StorageServer& server);
  Task<> shed_replicas(ServerId server_id);

  const TermContext& context_;
  StorageRepair& repair_;
  std::set<ServerId> full_server_ids_;
  RebuildProgress rebuild_progress_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
