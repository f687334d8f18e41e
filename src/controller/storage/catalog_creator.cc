#include "controller/storage/catalog_creator.h"

#include "base/io/backoff.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/layouts.h"
#include "protocol/catalog_ids.h"
#include "protocol/min_epoch.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {

CatalogCreator::CatalogCreator(const TermContext& context, Catalog& catalog)
    : context_(context), inventory_(context.inventory), catalog_(catalog) {
  // An empty etcd says nothing about a cluster whose nodes have not reported.
  if (!has_stored_cluster_id_ && !has_stored_logs_ && !context.options.is_new_cluster) {
    catalog_.mark_outdated();
  }
  tasks_.spawn(request_creation_when_possible());
}

Task<> CatalogCreator::request_creation_when_possible() {
  for (Backoff backoff(50ms, 500ms); !catalog_.is_known_to_exist(); co_await backoff.wait_for_retry()) {
    const Result<> request = co_await request_creation();
    if (request) {
      co_return;
    }
    catalog_.set_creation_blocker(request.error().message);
    // Until then, an attempt sends no request.
    if (inventory_.cluster.cluster_id() == 0) {
      backoff.reset_delay();
    }
  }
}

Task<Result<>> CatalogCreator::request_creation() {
  if (!has_stored_cluster_id_ && co_await find_unannounced_catalog()) {
    co_return {};
  }
  if (!has_stored_logs_ && (inventory_.host_cluster_id != 0 || !check_cluster_is_recorded())) {
    catalog_.mark_outdated();
  }
  if (inventory_.cluster.cluster_id() == 0 && get_time() < inventory_.host_catalog_expiry_time) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "a host belongs to a cluster that has one; start a storage server of that cluster, or "
        "stop its hosts to create a new cluster: host_cluster_id={:016x}",
        inventory_.host_cluster_id);
  }
  if (inventory_.cluster.cluster_id() == 0) {
    for (const auto& [server_id, server] : inventory_.servers) {
      if (!server.is_lost && !server.address_check.is_reachable()) {
        co_return make_error(ErrorCode::kUnavailable,
                             "storage server {0} may have it: {1}; correct that address, or run "
                             "'handoff storage declare-lost {0}'",
                             server.get_name(), server.address_check.get_failure_cause());
      }
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "a new cluster needs {} storage servers that are up: registered_server_count={}",
                         wire::kReplicaCount, inventory_.servers.size());
  }
  const LogId log_id{wire::get_catalog_log_id(ClusterId(inventory_.cluster.cluster_id()))};
  // An earlier leader has begun the creation if the log has a record.
  if (!inventory_.logs.contains(log_id)) {
    Search search = co_await search_servers(log_id);
    if (search.has_records) {
      catalog_.record_found_log(search.layout);
      co_return {};
    }
    if (!context_.options.is_new_cluster && get_time() < start_time_ + ReportHistory::kMaxReportGap) {
      co_return make_error(ErrorCode::kUnavailable, "servers that etcd does not know may still report");
    }
    CO_RETURN_IF_ERROR(search.completeness);
    refusal_ = check_cluster_is_recorded();
    if (refusal_ && (has_stored_cluster_id_ || has_stored_logs_)) {
      LogSearch unrecorded = co_await search_unrecorded_logs(context_);
      CO_RETURN_IF_ERROR(unrecorded.completeness);
      refusal_ = co_await check_logs_are_recorded(std::move(unrecorded.logs));
    }
    if (!accepts_missing_records_) {
      CO_RETURN_IF_ERROR(refusal_);
    }
    if (catalog_.is_known_to_exist()) {
      co_return {};
    }
    wire::Membership& membership = *search.layout.mutable_membership();
    if (membership.number() == 0) {
      CO_ASSIGN_OR_RETURN(const auto server_ids, select_replica_set(inventory_, context_.runtime));
      membership.set_number(refusal_ ? 1 : wire::kMinEpochStride);
      for (const ServerId server_id : server_ids) {
        *membership.add_members() = inventory_.servers.at(server_id).get_descriptor();
      }
    }
    add_catalog_log(inventory_, log_id, membership);
  }
  catalog_.request_creation(build_log_layout(inventory_, log_id));
  co_return {};
}

// Nodes learn the cluster's ID only from a leader that has a catalog. If etcd is lost just then, nobody knows
// the ID of the log.
Task<bool> CatalogCreator::find_unannounced_catalog() {
  std::vector<wire::StorageServer> servers;
  for (const auto& [server_id, server] : inventory_.servers) {
    if (server.record.status().cluster_id() != 0) {
      co_return false;
    }
    if (server.is_up() && server.record.status().log_count() > empty_replica_counts_[server_id]) {
      servers.push_back(server.get_descriptor());
    }
  }
  for (const wire::StorageServer& server : servers) {
    const auto replicas = co_await repair::list_logs(context_.clients, server);
    uint64_t empty_replica_count = 0;
    for (const repair::ReplicaSummary& replica : replicas.value_or(std::vector<repair::ReplicaSummary>())) {
      if (!wire::is_catalog_log_id(replica.log_id)) {
        continue;
      }
      const Search search = co_await search_servers(replica.log_id);
      if (search.has_records) {
        catalog_.record_found_log(search.layout);
        co_return true;
      }
      const auto is_up = [this](const wire::StorageServer& member) {
        const auto entry = inventory_.servers.find(ServerId(member.server_id()));
        return entry != inventory_.servers.end() && entry->second.is_up();
      };
      empty_replica_count +=
          search.completeness && std::ranges::all_of(search.layout.membership().members(), is_up) ? 1 : 0;
    }
    empty_replica_counts_[ServerId(server.server_id())] = empty_replica_count;
  }
  co_return false;
}

Task<CatalogCreator::Search> CatalogCreator::search_servers(LogId log_id) const {
  Search search;
  search.layout.set_log_id(log_id);
  const auto record_absence = [&](const std::string& name) {
    search.completeness = make_error(
        ErrorCode::kUnavailable,
        "storage server {0} may have it; start that server, or run 'handoff storage declare-lost {0}'", name);
  };
  std::vector<wire::StorageServer> servers;
  for (const auto& [server_id, server] : inventory_.servers) {
    if (is_shard_online(server, log_id)) {
      servers.push_back(server.get_descriptor());
    } else if (!server.is_lost) {
      record_absence(server.get_name());
    }
  }
  const repair::ReplicaCaller caller(context_.clients, log_id);
  for (const repair::ReplicaReply& reply : co_await repair::call_servers(
           std::move(servers), [&](const auto& server) { return caller.call(server, wire::kProbe); })) {
    if (!reply.response) {
      record_absence(reply.server.name());
    } else if (const wire::ReplicaState& state = reply.response->state();
               wire::validate_membership(state.membership())) {
      search.has_records |= !state.metadata().empty();
      if (state.membership().number() > search.layout.membership().number()) {
        *search.layout.mutable_membership() = state.membership();
      }
    }
  }
  co_return search;
}

Result<> CatalogCreator::check_cluster_is_recorded() const {
  for (const auto& [server_id, server] : inventory_.servers) {
    const wire::StorageStatus& status = server.record.status();
    const auto empty = empty_replica_counts_.find(server_id);
    const bool has_foreign_replica =
        !has_stored_logs_ && status.log_count() > (empty == empty_replica_counts_.end() ? 0 : empty->second);
    if (!has_stored_cluster_id_ && (status.cluster_id() != 0 || has_foreign_replica)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "etcd has no records of the cluster to which storage server {} belongs; start the "
                        "catalog's servers, or restore a backup of etcd",
                        server.get_name());
    }
  }
  return {};
}

// Version 0.2 rebuilds such records after a restore of etcd, and this version never does.
Task<Result<>> CatalogCreator::check_logs_are_recorded(UnrecordedLogs logs) const {
  for (const auto& [log_id, log] : logs) {
    const auto has_replica = [&](const wire::StorageServer& server) {
      return log.holder_ids.contains(ServerId(server.server_id()));
    };
    if (log.label.parent_case() != stored::LogLabel::PARENT_NOT_SET &&
        wire::has_quorum(log.layout.membership(), has_replica) && !co_await has_tombstone(context_, log_id)) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{}; run the controllers of version 0.2.0 until they have rebuilt the record, or "
                           "give it up with 'handoff storage recover'",
                           describe_unrecorded_log(inventory_, log));
    }
  }
  co_return {};
}

void add_catalog_log(Inventory& inventory, LogId log_id, const wire::Membership& membership) {
  inventory.add_absent_servers(membership);
  const auto record = inventory.edit_record(inventory.logs[log_id]);
  record->set_id(log_id);
  record->set_is_catalog(true);
  // The catalog creates its replicas itself, before any other component may act on this record.
  record->set_is_created(true);
  record->set_membership_number(membership.number());
  for (const wire::StorageServer& server : membership.members()) {
    record->add_member_ids(server.server_id());
  }
  for (const wire::StorageServer& server : membership.next_members()) {
    record->add_next_member_ids(server.server_id());
  }
}

}  // namespace handoff::controller
