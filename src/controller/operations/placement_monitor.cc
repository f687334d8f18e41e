#include "controller/operations/placement_monitor.h"

#include "common/log.h"
#include "controller/state/failure_domains.h"
#include "protocol/limits.h"

namespace handoff::controller {

PlacementMonitor::PlacementMonitor(const Context& context, StorageRepair& repair)
    : context_(context), repair_(repair) {
  tasks_.spawn(repair_misplaced_logs());
}

std::vector<PlacementMonitor::ServerProperties> PlacementMonitor::list_server_properties() const {
  std::vector<ServerProperties> properties;
  for (const auto& [server_id, server] : context_.inventory.servers) {
    const wire::StorageStatus& status = server.record.status();
    properties.push_back(
        {server_id, status.failure_domain(), status.machine(), server.is_up() && !server.needs_replacement});
  }
  return properties;
}

// The check is also periodic, because a record can be restored, and a destination can gain free space.
Task<> PlacementMonitor::repair_misplaced_logs() {
  std::vector<ServerProperties> checked_properties;
  TimePoint next_check_time = get_time();
  while (true) {
    co_await sleep_for(wire::kReportInterval);
    std::vector<ServerProperties> properties = list_server_properties();
    if (properties == checked_properties && get_time() < next_check_time) {
      continue;
    }
    checked_properties = std::move(properties);
    next_check_time = get_time() + context_.options.replica_scan_interval;
    const FailureDomains domains(context_.inventory);
    for (const auto& [log_id, log] : context_.inventory.logs) {
      if (!log.record.is_deleted() && domains.is_misplaced(log.record) && !repair_.is_repairing(log_id) &&
          select_domain_repair(context_.inventory, context_.runtime, log)) {
        repair_.request_repair(log_id);
      }
    }
  }
}

}  // namespace handoff::controller
