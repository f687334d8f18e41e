#pragma once

#include "controller/operations/storage_repair.h"

namespace handoff::controller {

// Starts the moves that no failure triggers: of logs that violate the failure domains, and off servers that
// are filling.
class PlacementMonitor {
 public:
  PlacementMonitor(const Context& context, StorageRepair& repair);

 private:
  // What decides whether a log is misplaced, and whether a server can take one of its replicas.
  struct ServerProperties {
    uint64_t server_id;
    std::string failure_domain;
    std::string machine;
    bool accepts_replicas;

    friend bool operator==(const ServerProperties&, const ServerProperties&) = default;
  };

  std::vector<ServerProperties> list_server_properties() const;
  Task<> repair_misplaced_logs();

  const Context& context_;
  StorageRepair& repair_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
