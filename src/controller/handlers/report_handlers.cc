#include "controller/handlers/report_handlers.h"

#include "protocol/catalog_ids.h"
#include "protocol/catalog_witness.h"
#include "protocol/cluster_id.h"

namespace handoff::controller {
namespace {

// Removes the witness from `status`, because it is no part of the node's record. Only a storage server can
// tell an empty etcd which cluster it belongs to.
template <typename Status>
void take_catalog_witness(LeadershipTerm& term, Status& status) {
  const uint64_t cluster_id = term.inventory.cluster.cluster_id();
  if (cluster_id == 0 ? std::same_as<Status, wire::StorageStatus>
                      : status.catalog().layout().log_id() == wire::get_catalog_log_id(cluster_id)) {
    term.catalog.record_witness(status.catalog());
  }
  status.clear_catalog();
}

// A layout whose log has no records yet may never become the catalog.
void add_catalog_witness(const LeadershipTerm& term, auto& response) {
  if (term.catalog.is_known_to_exist()) {
    *response.mutable_catalog() = term.catalog.get_witness();
  }
}

}  // namespace

Task<Result<wire::HostReportResponse>> handle_host_report(LeadershipTerm& term, wire::HostStatus status) {
  if (wire::has_catalog_layout(status.catalog())) {
    term.inventory.host_catalog_expiry_time = get_time() + term.context.options.node_timeout;
  }
  take_catalog_witness(term, status);
  if (std::optional<wire::HostReportResponse> refusal = term.host_registry.check_report(status)) {
    co_return std::move(*refusal);
  }
  const std::set<ServerId> unknown_ids = term.storage_registry.record_witnesses(status);
  // The registry keeps the status, in which cleared witnesses would retain their memory.
  wire::Witnesses().Swap(status.mutable_witnesses());
  status.clear_packed_witnesses();
  term.migrations.cancel_ended_migrations(status);
  term.vm_history.record_io_waits(status);
  CO_ASSIGN_OR_RETURN(auto response, co_await term.host_registry.handle_report(std::move(status)));
  if (term.catalog.is_outdated()) {
    response.clear_confirmed_group_ids();
  }
  response.mutable_unknown_server_ids()->Add(unknown_ids.begin(), unknown_ids.end());
  add_catalog_witness(term, response);
  co_return std::move(response);
}

Task<Result<wire::StorageReportResponse>> handle_storage_report(LeadershipTerm& term,
                                                                wire::StorageStatus status) {
  term.run_leases.record_storage_report(status);
  // A server of version 0.2 adds the cordons of all hosts, which can exceed the size limit of a record.
  status.DiscardUnknownFields();
  take_catalog_witness(term, status);
  const ClusterId cluster_id{status.cluster_id()};
  const bool adopts_cluster_id = cluster_id == 0;
  const ServerId server_id{status.server().server_id()};
  CO_ASSIGN_OR_RETURN(auto response, co_await term.storage_registry.handle_report(std::move(status)));
  if (!wire::check_cluster_id("the server", cluster_id, ClusterId(response.cluster_id()))) {
    co_return std::move(response);
  }
  Inventory& inventory = term.inventory;
  term.catalog.get_witness_cache().copy_witnesses(server_id, *response.mutable_witnesses());
  term.catalog.update_server(inventory.servers.at(server_id).get_descriptor());
  const bool needs_sync = adopts_cluster_id || response.is_quarantined() ||
                          !response.releasable_server_ids().empty() ||
                          !response.releasable_directories().empty();
  // The server acts irreversibly on these fields, and gets them again with its next report.
  if (!co_await inventory.try_sync(needs_sync ? inventory.get_batch_count() : 0)) {
    response.clear_releasable_server_ids();
    response.clear_releasable_directories();
    // A recovery of the catalog may need that shard as a new member.
    if (!term.catalog.get_declarations().contains(server_id)) {
      response.clear_resettable_shard_indexes();
    }
    if (adopts_cluster_id && inventory.has_unsynced_cluster_id) {
      response.clear_cluster_id();
    }
  }
  add_catalog_witness(term, response);
  co_return std::move(response);
}

}  // namespace handoff::controller
