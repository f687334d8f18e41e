#include "controller/operations/storage_registry.h"

#include "common/log.h"
#include "common/names.h"
#include "protocol/durable_counters.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr Duration kTimeoutCheckInterval = 250ms;
// A new leader witnesses counters that are at most this old.
constexpr Duration kCounterSaveInterval = 5s;

}  // namespace

StorageRegistry::StorageRegistry(const Context& context, LayoutPublisher& layout_publisher,
                                 StorageRepair& repair, ReplicaScanner& scanner)
    : context_(context),
      inventory_(context.inventory),
      layout_publisher_(layout_publisher),
      repair_(repair),
      scanner_(scanner) {
  for (const auto& [server_id, server] : inventory_.servers) {
    ids_by_name_[server.get_name()].insert(server_id);
  }
  tasks_.spawn(detect_timeouts());
}

Task<Result<wire::StorageReportResponse>> StorageRegistry::handle_report(wire::StorageStatus status) {
  CO_RETURN_IF_ERROR(validate_name("storage server", status.server().name()));
  CO_RETURN_IF_ERROR(wire::validate_server(status.server()));
  CO_RETURN_IF_ERROR(check_message_size(status));
  CO_RETURN_IF_ERROR(check_name_is_free(status));

  StorageServer& server = inventory_.servers[status.server().server_id()];
  update_record(server, std::move(status));
  ids_by_name_[server.get_name()].insert(server.get_id());
  wire::StorageReportResponse response;
  *response.mutable_witnessed_counters() = server.record.status().durable_counters();
  response.set_is_quarantined(server.record.status().is_quarantined());
  if (!server.record.is_superseded()) {
    retire_predecessors(server, response);
  }
  if (response.is_quarantined() || !response.releasable_server_ids().empty()) {
    co_await inventory_.sync();
  }
  co_return response;
}

// A superseded ID may return, because its data directory may only have been unmounted.
Result<> StorageRegistry::check_name_is_free(const wire::StorageStatus& status) {
  const auto server = inventory_.servers.find(status.server().server_id());
  if (server == inventory_.servers.end() || server->second.state != v1::NODE_STATE_SUPERSEDED ||
      status.is_quarantined()) {
    return {};
  }
  const auto successor = inventory_.find_server(status.server().name());
  if (successor && (*successor)->is_up()) {
    return make_error(
        ErrorCode::kAlreadyExists, "storage server {} is already running at {} with server_id={:x}",
        status.server().name(), (*successor)->get_descriptor().address(), (*successor)->get_id());
  }
  return {};
}

void StorageRegistry::update_record(StorageServer& server, wire::StorageStatus status) {
  const wire::StorageStatus& previous = server.record.status();
  wire::raise_counters(*status.mutable_durable_counters(), previous.durable_counters());
  status.set_is_quarantined(status.is_quarantined() || previous.is_quarantined());
  wire::assign_address_version(*status.mutable_server(), previous.server(), context_.get_wall_time_ns());
  const bool has_moved = status.server().SerializeAsString() != previous.server().SerializeAsString();
  const bool has_returned = server.record.is_superseded() && !status.is_quarantined();
  const bool is_newly_quarantined = status.is_quarantined() && !previous.is_quarantined();
  *server.record.mutable_status() = std::move(status);
  if (has_returned) {
    server.record.set_is_superseded(false);
  }
  if (has_moved) {
    for (const uint64_t log_id : server.log_ids) {
      layout_publisher_.publish_log(inventory_.logs.at(log_id).record);
      // The other replicas store the address too, for repairs from a peer.
      repair_.request_repair(log_id);
    }
  }

  ReportHistory& history = histories_[server.get_id()];
  history.has_reported = true;
  server.reports.record_report();
  if (has_moved || has_returned || is_newly_quarantined ||
      get_time() >= history.last_save_time + kCounterSaveInterval) {
    history.last_save_time = get_time();
    inventory_.save_record(server.record);
  }
  update_state(server);
}

void StorageRegistry::retire_predecessors(const StorageServer& server,
                                          wire::StorageReportResponse& response) {
  for (const uint64_t other_id : ids_by_name_.at(server.get_name())) {
    StorageServer& other = inventory_.servers.at(other_id);
    if (&other == &server || other.get_name() != server.get_name()) {
      continue;
    }
    const bool is_retained = contains_value(server.record.status().retained_server_ids(), other_id);
    wire::StorageStatus& status = *other.record.mutable_status();
    if (!other.record.is_superseded() || (is_retained && !status.is_quarantined())) {
      other.record.set_is_superseded(true);
      status.set_is_quarantined(status.is_quarantined() || is_retained);
      save_server(other);
    }
    if (is_retained && other.log_ids.empty()) {
      response.add_releasable_server_ids(other_id);
    }
  }
}

void StorageRegistry::save_server(StorageServer& server) {
  inventory_.save_record(server.record);
  update_state(server);
}

void StorageRegistry::update_state(StorageServer& server) {
  const ReportHistory& history = histories_[server.get_id()];
  const Duration report_age = get_time() - server.reports.get_last_report_time();
  v1::NodeState state = v1::NODE_STATE_DOWN;
  if (server.is_retired()) {
    state = server.record.status().is_quarantined() ? v1::NODE_STATE_QUARANTINED : v1::NODE_STATE_SUPERSEDED;
  } else if (history.has_reported && report_age <= context_.options.node_timeout) {
    state = v1::NODE_STATE_UP;
  }
  const bool needs_replacement =
      server.is_retired() || server.record.is_decommissioning() ||
      (state == v1::NODE_STATE_DOWN && report_age > context_.options.storage_down_timeout);
  if (state == server.state && needs_replacement == server.needs_replacement) {
    return;
  }
  log_info("storage server state changed: server={} server_id={:x} state={} needs_replacement={}",
           server.get_name(), server.get_id(), wire::get_enum_name(state), needs_replacement);
  server.state = state;
  server.needs_replacement = needs_replacement;
  if (needs_replacement) {
    for (const uint64_t log_id : server.log_ids) {
      repair_.request_repair(log_id);
    }
  }
  if (server.is_up()) {
    repair_.retry_repairs();
    scanner_.request_scan();
  }
}

Task<> StorageRegistry::detect_timeouts() {
  while (true) {
    for (auto& [server_id, server] : inventory_.servers) {
      // Inventory::add_absent_servers adds servers without a report.
      ids_by_name_[server.get_name()].insert(server_id);
      update_state(server);
    }
    co_await sleep_for(kTimeoutCheckInterval);
  }
}

}  // namespace handoff::controller
