#include "controller/storage/storage_registry.h"

#include <ranges>

#include "base/common/log.h"
#include "base/common/names.h"
#include "controller/context/address_probe.h"
#include "controller/storage/storage_admission.h"
#include "protocol/cluster_id.h"
#include "protocol/enum_names.h"
#include "protocol/host_reporter.h"
#include "protocol/limits.h"
#include "protocol/witnesses.h"

namespace handoff::controller {
namespace {

constexpr Duration kTimeoutCheckInterval = 250ms;
constexpr Duration kClusterIdDelay = 3 * wire::kReportInterval;

}  // namespace

StorageRegistry::StorageRegistry(const TermContext& context, LayoutPublisher& layout_publisher,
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
  CO_RETURN_IF_ERROR(wire::validate_witnesses(status.witnesses(), status.server().shard_count()));
  const stored::Cluster& cluster = inventory_.cluster;
  if (cluster.cluster_id() == 0 && status.cluster_id() != 0) {
    set_cluster_id(ClusterId(status.cluster_id()));
  }
  wire::StorageReportResponse response;
  response.set_cluster_id(cluster.cluster_id());
  if (!wire::check_cluster_id("the server", ClusterId(status.cluster_id()),
                              ClusterId(cluster.cluster_id()))) {
    co_return response;
  }
  CO_RETURN_IF_ERROR(co_await check_storage_admission(context_, status));

  StorageServer& server = inventory_.servers[ServerId(status.server().server_id())];
  server.device_writes.record_value(status.device_written_bytes(), status.incarnation());
  update_record(server, std::move(status));
  first_report_time_ = first_report_time_.value_or(get_time());
  ids_by_name_[server.get_name()].insert(server.get_id());
  *response.mutable_witnessed_counters() = server.record.status().durable_counters();
  *response.mutable_witnesses() = server.record.witnesses();
  response.set_is_quarantined(server.record.status().is_quarantined());
  if (!server.record.is_superseded()) {
    retire_predecessors(server, response);
  }
  shard_recovery_.handle_report(server, response);
  co_return response;
}

// It generates an ID if known_id is 0.
void StorageRegistry::set_cluster_id(ClusterId known_id) {
  inventory_.edit_cluster()->set_cluster_id(known_id != 0 ? known_id : ClusterId(context_.generate_id()));
  inventory_.has_unsynced_cluster_id = true;
  tasks_.spawn([this]() -> Task<> {
    co_await inventory_.sync();
    inventory_.has_unsynced_cluster_id = false;
  });
}

// A new ID would lock out every node of a cluster whose etcd was lost, or restored from before it had an ID.
bool StorageRegistry::can_generate_cluster_id() {
  size_t up_count = 0;
  for (const auto& [server_id, server] : inventory_.servers) {
    if (!histories_[server_id].has_reported && !server.is_lost) {
      return false;
    }
    up_count += server.is_up() ? 1 : 0;
  }
  return up_count >= wire::kReplicaCount && get_time() >= inventory_.host_catalog_expiry_time &&
         (context_.options.is_new_cluster || get_time() >= *first_report_time_ + kClusterIdDelay);
}

std::set<ServerId> StorageRegistry::record_witnesses(const wire::HostStatus& report) {
  std::set<ServerId> unknown_ids;
  wire::visit_witnesses(report, [&](const wire::ServerWitness& witness) {
    const auto server = inventory_.servers.find(ServerId(witness.server_id()));
    if (server == inventory_.servers.end() ||
        witness.shard_index() >= server->second.get_descriptor().shard_count()) {
      unknown_ids.emplace(witness.server_id());
    } else if (witness.durable_counter() > 0 &&
               wire::merge_witness(*Inventory::edit_without_saving(server->second).mutable_witnesses(),
                                   witness)) {
      histories_[server->first].has_unsaved_witnesses = true;
    }
  });
  return unknown_ids;
}

void StorageRegistry::update_witnesses(StorageServer& server, wire::StorageStatus& status) {
  const wire::StorageStatus& previous = server.record.status();
  wire::raise_counters(*status.mutable_durable_counters(), previous.durable_counters());
  for (const wire::ServerWitness& witness : status.witnesses()) {
    wire::merge_witness(*Inventory::edit_without_saving(server).mutable_witnesses(), witness);
  }
  if (previous.is_quarantined()) {
    // Version 0.1 quarantined the whole ID. Counters of a later generation make each shard do so.
    for (uint64_t& counter : *status.mutable_durable_counters()) {
      counter += uint64_t{1} << wire::kGenerationShift;
    }
  }
}

// While the catalog is read-only, periodic writes of the record would only accumulate.
void StorageRegistry::save_witnesses_if_due(StorageServer& server) {
  ReportHistory& history = histories_[server.get_id()];
  if (inventory_.check_writable() && history.has_unsaved_witnesses &&
      get_time() >= history.last_save_time + wire::kWitnessSaveInterval) {
    history.last_save_time = get_time();
    history.has_unsaved_witnesses = false;
    inventory_.save_pending_changes(server);
  }
}

void StorageRegistry::update_record(StorageServer& server, wire::StorageStatus status) {
  const wire::StorageStatus& previous = server.record.status();
  update_witnesses(server, status);
  wire::assign_address_version(*status.mutable_server(), previous.server(), context_.get_wall_time_ns());
  const bool has_moved = status.server().SerializeAsString() != previous.server().SerializeAsString();
  const bool has_returned = server.record.is_superseded() && !status.is_quarantined();
  const bool has_restarted = status.incarnation() != previous.incarnation();
  const bool is_newly_quarantined = status.is_quarantined() && !previous.is_quarantined();
  if (status.server().address() != previous.server().address()) {
    server.address_check = {};
    server.address_check.require_probe("it has not answered at its address yet");
  }
  // Most reports change only counters, and are not stored.
  stored::StorageServer& record = inventory_.edit_without_saving(server);
  *record.mutable_status() = std::move(status);
  if (has_returned) {
    record.set_is_superseded(false);
  }
  if (has_moved) {
    for (const LogId log_id : server.log_ids) {
      layout_publisher_.publish_log(inventory_.logs.at(log_id).record);
      // The other replicas store the address too, for repairs from a peer.
      repair_.request_repair(log_id);
    }
  }

  if (has_restarted) {
    repair_.update_ranks(server);
  }

  ReportHistory& history = histories_[server.get_id()];
  if (server.address_check.is_reachable()) {
    record_report(server);
  }
  if (server.address_check.begin_probe()) {
    tasks_.spawn(probe_address(server));
  }
  history.has_unsaved_witnesses = true;
  if (has_moved || has_returned || has_restarted || is_newly_quarantined) {
    history.last_save_time = get_time();
    history.has_unsaved_witnesses = false;
    inventory_.save_pending_changes(server);
  }
  update_state(server);
}

void StorageRegistry::record_report(StorageServer& server) {
  histories_[server.get_id()].has_reported = true;
  server.reports.record_report();
  if (server.record.status().offline_shards().empty()) {
    Inventory::edit_without_saving(server).set_is_declared_lost(false);
  }
}

// A server accepts connections only after the answer to its first report, which therefore cannot wait for
// this.
Task<> StorageRegistry::probe_address(StorageServer& server) {
  const wire::StorageServer descriptor = server.get_descriptor();
  const Result<> result = co_await probe_server_address(context_, descriptor, AddressCheck::kProbeTimeout);
  if (descriptor.address() != server.get_descriptor().address()) {
    co_return;
  }
  const bool was_reachable = server.address_check.is_reachable();
  server.address_check.end_probe(result);
  if (result && !was_reachable) {
    record_report(server);
    inventory_.save_pending_changes(server);
    update_state(server);
  }
}

void StorageRegistry::retire_predecessors(const StorageServer& server,
                                          wire::StorageReportResponse& response) {
  for (const ServerId other_id : ids_by_name_.at(server.get_name())) {
    StorageServer& other = inventory_.servers.at(other_id);
    if (&other == &server || other.get_name() != server.get_name()) {
      continue;
    }
    const bool is_retained = contains_value(server.record.status().retained_server_ids(), other_id);
    const bool was_quarantined = other.record.status().is_quarantined();
    if (!other.record.is_superseded() || (is_retained && !was_quarantined)) {
      {
        const auto record = inventory_.edit_record(other);
        record->set_is_superseded(true);
        record->mutable_status()->set_is_quarantined(was_quarantined || is_retained);
      }
      update_state(other);
    }
    if (is_retained && can_release_retained_data(other)) {
      response.add_releasable_server_ids(other_id);
    }
  }
}

// The data may have the only intact copy of a sector, and no record says which logs it belongs to. The delay
// covers the reports of damage that the last rebuilds have found.
bool StorageRegistry::can_release_retained_data(const StorageServer& server) {
  const auto has_damaged_log = [](const StorageServer& other) {
    return !other.is_lost &&
           std::ranges::any_of(decode_ids<LogId>(other.record.status().damaged_log_ids()),
                               [&](LogId log_id) { return other.log_ids.contains(log_id); });
  };
  const bool is_needed = !server.log_ids.empty() ||
                         std::ranges::any_of(inventory_.servers | std::views::values, has_damaged_log);
  TimePoint& release_time = histories_[server.get_id()].release_time;
  release_time = is_needed ? kNoDeadline : std::min(release_time, get_time() + 3 * wire::kReportInterval);
  return get_time() >= release_time;
}

void StorageRegistry::update_state(StorageServer& server) {
  const ReportHistory& history = histories_[server.get_id()];
  const Duration report_age = get_time() - server.reports.get_last_report_time();
  v1::NodeState state = v1::NODE_STATE_DOWN;
  if (server.is_retired()) {
    state = server.record.status().is_quarantined() ? v1::NODE_STATE_QUARANTINED : v1::NODE_STATE_SUPERSEDED;
  } else if (history.has_reported && report_age <= context_.options.node_timeout) {
    const bool is_offline = server.record.status().offline_shards_size() >=
                            static_cast<int64_t>(server.get_descriptor().shard_count());
    state = is_offline ? v1::NODE_STATE_QUARANTINED : v1::NODE_STATE_UP;
  }
  const Duration absence =
      state == v1::NODE_STATE_DOWN ? report_age : shard_recovery_.get_offline_duration(server.get_id());
  // A damaged shard starts again with an empty engine instead.
  const bool has_failed_device = std::ranges::any_of(server.record.status().offline_shards(),
                                                     std::not_fn(&wire::OfflineShard::is_damaged));
  const bool is_lost =
      server.is_retired() || absence > context_.options.storage_down_timeout ||
      ((state == v1::NODE_STATE_DOWN || has_failed_device) && server.record.is_declared_lost());
  // A device that keeps failing is replaced without waiting for the down timeout.
  const bool needs_replacement =
      (is_lost && !zone_rebuild_delays_.is_delayed(server)) || server.record.is_decommissioning() ||
      (state == v1::NODE_STATE_QUARANTINED && absence > 2 * context_.options.node_timeout);
  if (state == server.state && needs_replacement == server.needs_replacement && is_lost == server.is_lost) {
    return;
  }
  log_info("storage server state changed: server={} server_id={:x} state={} needs_replacement={}",
           server.get_name(), server.get_id(), wire::get_enum_name(state), needs_replacement);
  const bool was_up = server.is_up();
  server.state = state;
  server.needs_replacement = needs_replacement;
  server.is_lost = is_lost;
  repair_.update_ranks(server);
  if (needs_replacement) {
    for (const LogId log_id : server.log_ids) {
      repair_.request_replacement(log_id, server);
    }
  }
  if (server.is_up()) {
    repair_.retry_repairs();
    scanner_.request_scan();
  }
  if (server.is_up() && !was_up) {
    scanner_.invalidate_listing(server.get_id());
  }
}

Task<> StorageRegistry::detect_timeouts() {
  while (true) {
    zone_rebuild_delays_.record_lost_zones(inventory_, context_.options.storage_down_timeout);
    for (auto& [server_id, server] : inventory_.servers) {
      // Inventory::add_absent_servers adds servers without a report.
      ids_by_name_[server.get_name()].insert(server_id);
      update_state(server);
      save_witnesses_if_due(server);
    }
    if (inventory_.cluster.cluster_id() == 0 && can_generate_cluster_id()) {
      set_cluster_id(inventory_.get_lost_cluster_id());
    }
    co_await wait_for_timeout_check(kTimeoutCheckInterval);
  }
}

}  // namespace handoff::controller
