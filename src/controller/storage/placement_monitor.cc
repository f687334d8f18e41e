#include "controller/storage/placement_monitor.h"

#include "base/common/log.h"
#include "controller/placement/failure_domains.h"
#include "controller/storage/unrecorded_logs.h"
#include "protocol/limits.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

// Bounds the time for which the check occupies the event loop.
constexpr size_t kLogsPerStep = 64;

}  // namespace

PlacementMonitor::PlacementMonitor(const TermContext& context, StorageRepair& repair)
    : context_(context), repair_(repair) {
  tasks_.spawn(repair_misplaced_logs());
  tasks_.spawn(watch_space());
}

std::vector<PlacementMonitor::ServerProperties> PlacementMonitor::list_server_properties() const {
  std::vector<ServerProperties> properties;
  for (const auto& [server_id, server] : context_.inventory.servers) {
    const wire::StorageStatus& status = server.record.status();
    properties.push_back({server_id, status.server().zone(), status.failure_domain(), status.machine(),
                          server.is_up() && !server.needs_replacement});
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
    // The count takes a twentieth of the time of the search.
    if (repair_.get_health_tracker().compute_health().misplaced_log_count() == 0) {
      continue;
    }
    for (std::optional<LogId> log_id = LogId(); log_id; log_id = check_logs(*log_id)) {
      co_await sleep_for(0s);
    }
  }
}

// Returns the ID at which the next call continues.
std::optional<LogId> PlacementMonitor::check_logs(LogId first_log_id) {
  const Inventory& inventory = context_.inventory;
  const FailureDomains domains(inventory);
  auto entry = inventory.logs.lower_bound(first_log_id);
  for (size_t count = 0; count < kLogsPerStep && entry != inventory.logs.end(); ++count, ++entry) {
    const auto& [log_id, log] = *entry;
    if (!log.record.is_deleted() && domains.is_misplaced(log.record) && !repair_.is_repairing(log_id) &&
        select_domain_repair(inventory, context_.runtime, log)) {
      repair_.request_repair(log_id);
    }
  }
  return entry == inventory.logs.end() ? std::nullopt : std::optional(entry->first);
}

Task<> PlacementMonitor::watch_space() {
  while (true) {
    co_await sleep_for(wire::kReportInterval);
    rebuild_progress_.take_sample(context_.inventory);
    std::vector<ServerId> server_ids;
    for (const auto& [server_id, server] : context_.inventory.servers) {
      log_fullness_change(server);
      if (needs_shedding(context_.inventory, server) && !repair_.is_shedding(server_id)) {
        server_ids.push_back(server_id);
      }
    }
    co_await run_for_each(std::move(server_ids), kMaxConcurrentListingCount,
                          std::bind_front(&PlacementMonitor::shed_replicas, this));
  }
}

void PlacementMonitor::log_fullness_change(const StorageServer& server) {
  const wire::StorageStatus& status = server.record.status();
  if (status.is_full() && full_server_ids_.insert(server.get_id()).second) {
    log_error(
        "storage server is full, so flushes of its disks fail: server={} live_bytes={} capacity_bytes={}",
        server.get_name(), status.live_bytes(), status.capacity_bytes());
  } else if (!status.is_full() && full_server_ids_.erase(server.get_id()) > 0) {
    log_info("storage server is no longer full: server={}", server.get_name());
  }
}

Task<> PlacementMonitor::shed_replicas(ServerId server_id) {
  const StorageServer& server = context_.inventory.servers.at(server_id);
  const auto replicas = co_await repair::list_logs(context_.clients, server.get_descriptor());
  if (!replicas) {
    co_return;
  }
  for (const repair::ReplicaSummary& replica : *replicas) {
    if (server.log_ids.contains(replica.log_id)) {
      // This replica may lag.
      std::optional<uint64_t>& live_bytes = context_.inventory.logs.at(replica.log_id).live_bytes;
      live_bytes = std::max(live_bytes, replica.live_bytes);
    }
  }
  if (const MovePlan moves = plan_shedding(context_.inventory, context_.runtime, server); !moves.empty()) {
    log_info("storage server is filling, so replicas move off it: server={} move_count={}", server.get_name(),
             moves.size());
    repair_.start_shedding(moves);
  }
}

}  // namespace handoff::controller
