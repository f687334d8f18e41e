#include "controller/controller.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/cross_shard.h"
#include "base/io/race.h"
#include "controller/handlers/alert_metrics.h"
#include "controller/handlers/cluster_summary.h"
#include "controller/state/confirmation.h"
#include "controller/term/term.h"
#include "protocol/catalog_ids.h"
#include "protocol/catalog_witness.h"
#include "protocol/cluster_id.h"
#include "protocol/methods/external_migration_methods.h"
#include "protocol/methods/report_methods.h"

namespace handoff::controller {
namespace {

constexpr Duration kCampaignRetryInterval = 250ms;
// A new leader refuses API calls until every known node has reported, but no longer than this.
constexpr Duration kFirstReportTimeout = 2 * wire::kReportInterval + 500ms;
constexpr Duration kFirstReportCheckInterval = 20ms;
// An API call waits this long for the catalog, which covers its creation in a new cluster.
constexpr Duration kAccessTimeout = 5s;
constexpr Duration kAccessCheckInterval = 50ms;

Result<> check_reporter(const std::optional<PeerIdentity>& peer, const std::string& reported_name) {
  if (peer && peer->name != reported_name) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of {} cannot report as {}",
                      quote_text(peer->name), quote_text(reported_name));
  }
  return {};
}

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

Task<Result<wire::HostReportResponse>> handle_host_report(LeadershipTerm& term, wire::HostStatus status) {
  if (wire::has_catalog_layout(status.catalog())) {
    term.inventory.host_catalog_expiry_time = get_time() + term.context.options.node_timeout;
  }
  take_catalog_witness(term, status);
  term.storage_registry.record_witnesses(status.witnesses());
  term.migrations.cancel_ended_migrations(status);
  term.vm_history.record_io_waits(status);
  CO_ASSIGN_OR_RETURN(auto response, co_await term.host_registry.handle_report(std::move(status)));
  if (term.catalog.is_outdated()) {
    response.clear_confirmed_group_ids();
  }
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
    if (!term.catalog.get_declared_server_ids().contains(server_id)) {
      response.clear_resettable_shard_indexes();
    }
    if (adopts_cluster_id && inventory.has_unsynced_cluster_id) {
      response.clear_cluster_id();
    }
  }
  add_catalog_witness(term, response);
  co_return std::move(response);
}

Task<> cache_witnesses_while_read_only(LeadershipTerm& term) {
  while (true) {
    co_await sleep_for(wire::kReportInterval);
    if (!term.inventory.check_writable()) {
      for (const auto& [server_id, server] : term.inventory.servers) {
        term.catalog.get_witness_cache().store_witnesses(server_id, server.record.witnesses());
      }
    }
  }
}

Task<Result<>> check_records(const RecordMap& records) {
  MetadataWriter unused_writer;
  Inventory inventory(unused_writer);
  co_return co_await inventory.load_records(records);
}

bool have_all_nodes_reported(const Inventory& inventory) {
  return std::ranges::none_of(inventory.hosts,
                              [](const auto& entry) { return entry.second->state == v1::NODE_STATE_DOWN; }) &&
         std::ranges::none_of(inventory.servers,
                              [](const auto& entry) { return entry.second.state == v1::NODE_STATE_DOWN; });
}

}  // namespace

// The term's scope owns the task, so that the end of the term cancels it before it destroys the components.
template <typename Function>
std::invoke_result_t<Function&, LeadershipTerm&> Controller::run_in_term(Function function) {
  if (term_ == nullptr) {
    co_return make_standby_error();
  }
  const std::weak_ptr<TaskScope> scope = term_->calls;
  auto result = co_await run_on_shard(runtime_, runtime_, scope,
                                      std::bind_front(std::move(function), std::ref(*term_)));
  if (!result && scope.expired()) {
    co_return make_standby_error();
  }
  co_return result;
}

Controller::Controller(Runtime& runtime, MetadataStore& store, ControllerOptions options)
    : runtime_(runtime), store_(store), options_(std::move(options)), server_(runtime) {
  using HostReply = rpc::Reply<wire::HostReportResponse>;
  server_.register_handler(
      wire::kReportHost, [this](rpc::Call<wire::HostStatus> call) -> Task<Result<HostReply>> {
        CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.name()));
        CO_ASSIGN_OR_RETURN(
            auto response,
            co_await run_in_term([status = std::move(call.message)](LeadershipTerm& term) mutable {
              return handle_host_report(term, std::move(status));
            }));
        if (!election_->is_lease_valid()) {
          response.clear_run_lease_ns();
        }
        co_return HostReply{std::move(response)};
      });
  server_.register_handler(wire::kGetClusterId, [this](const rpc::Call<wire::Empty>& /*call*/) {
    return run_in_term([](LeadershipTerm& term) -> Task<Result<rpc::Reply<wire::GetClusterIdResponse>>> {
      rpc::Reply<wire::GetClusterIdResponse> reply;
      reply.message.set_cluster_id(term.inventory.cluster.cluster_id());
      co_return reply;
    });
  });
  using MigrationReply = rpc::Reply<wire::MigrationStatus>;
  server_.register_handler(
      wire::kRequestExternalMigration,
      [this](rpc::Call<wire::ExternalMigrationRequest> call) -> Task<Result<MigrationReply>> {
        CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.destination_host()));
        CO_ASSIGN_OR_RETURN(auto status, co_await run_in_term(
                                             [this, request = std::move(call.message)](LeadershipTerm& term) {
                                               return handle_external_migration(term, request);
                                             }));
        co_return MigrationReply{std::move(status)};
      });
  using StorageReply = rpc::Reply<wire::StorageReportResponse>;
  server_.register_handler(
      wire::kReportStorage, [this](rpc::Call<wire::StorageStatus> call) -> Task<Result<StorageReply>> {
        CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.server().name()));
        CO_ASSIGN_OR_RETURN(
            auto response,
            co_await run_in_term([status = std::move(call.message)](LeadershipTerm& term) mutable {
              return handle_storage_report(term, std::move(status));
            }));
        response.set_max_run_lease_ns(std::max(options_.node_timeout, options_.host_restart_timeout).count());
        co_return StorageReply{std::move(response)};
      });
}

void Controller::start(std::string advertised_address) {
  campaign_.spawn(campaign_forever(std::move(advertised_address)));
}

Task<> Controller::stop() {
  campaign_.cancel_all();
  if (election_) {
    co_await election_->release_lease();
  }
}

Failure Controller::make_standby_error() const {
  return make_error(ErrorCode::kUnavailable, "controller {} is {}", options_.name,
                    term_ == nullptr ? "not the leader" : "taking over the leadership");
}

Task<Result<>> Controller::handle_api_call(std::string method_name, std::shared_ptr<ApiStream> stream) {
  if (!is_serving_) {
    co_return make_standby_error();
  }
  const TimePoint deadline = get_time() + kAccessTimeout;
  const auto is_dispatched = std::make_shared<bool>(false);
  while (true) {
    Result<> result = co_await run_in_term(
        [this, method_name, stream, is_dispatched](LeadershipTerm& term) -> Task<Result<>> {
          CO_RETURN_IF_ERROR(co_await check_access(term, get_method_access(method_name)));
          *is_dispatched = true;
          co_return co_await router_.dispatch_call(term, method_name, *stream);
        });
    if (*is_dispatched || !is_leader_ || get_time() >= deadline) {
      co_return result;
    }
    co_await sleep_for(kAccessCheckInterval);
  }
}

Task<Result<>> Controller::check_access(LeadershipTerm& term, Access access) const {
  if (!is_serving_) {
    co_return make_standby_error();
  }
  if (access == Access::kCommand) {
    co_return co_await term.catalog.confirm_writable();
  }
  // If etcd lacks transactions, the catalog witnesses in the first reports show that.
  const bool may_be_current =
      term.catalog.is_verified() || (!term.catalog.is_outdated() && get_time() >= first_report_deadline_);
  if (access == Access::kQuery && !may_be_current) {
    co_return make_error(ErrorCode::kFailedPrecondition, "etcd may lack the latest records, and {}",
                         term.inventory.check_writable().error().message);
  }
  co_return {};
}

// A request without migration_id starts a migration. The others ask for its status.
Task<Result<wire::MigrationStatus>> Controller::handle_external_migration(
    LeadershipTerm& term, wire::ExternalMigrationRequest request) const {
  const bool is_command = request.migration_id() == 0;
  CO_RETURN_IF_ERROR(co_await check_access(term, is_command ? Access::kCommand : Access::kQuery));
  CO_ASSIGN_OR_RETURN(auto status, co_await term.migrations.request_external_migration(std::move(request)));
  if (is_command) {
    co_await term.inventory.sync();
  }
  co_return std::move(status);
}

Task<> Controller::campaign_forever(std::string advertised_address) {
  std::string previous_message;
  while (true) {
    election_.emplace(store_, options_.name, advertised_address, options_.process_description);
    Result<> result = co_await election_->acquire_leadership(term_count_ == 0);
    if (result) {
      ++term_count_;
      term_start_time_ = get_time();
      result = co_await lead_until_deposed();
      options_.is_new_cluster = false;
    }
    if (std::exchange(previous_message, result.error().message) != result.error().message) {
      log_warning("not the leader: controller={} error={}", options_.name, result.error().message);
    }
    co_await election_->release_lease();
    co_await sleep_for(kCampaignRetryInterval);
  }
}

Task<Result<>> Controller::lead_until_deposed() {
  is_leader_ = true;
  const ScopeExit end_leadership([this] { is_leader_ = false; });
  const auto mark_records = [this](const RecordMap& records) {
    return mark_records_as_unconfirmed(records, runtime_.get_wall_time().time_since_epoch());
  };
  Catalog catalog(runtime_, options_.name, *election_,
                  {Inventory::list_key_prefixes(), check_records, mark_records});
  CO_RETURN_IF_ERROR(co_await catalog.load_cache(store_));
  for (TimePoint load_start_time = term_start_time_;; load_start_time = get_time()) {
    CO_RETURN_IF_ERROR(co_await run_term(catalog, load_start_time));
  }
}

// Succeeds if the catalog has replaced the records on which the term was based.
Task<Result<>> Controller::run_term(Catalog& catalog, TimePoint load_start_time) {
  MetadataWriter writer;
  Inventory inventory(writer);
  CO_RETURN_IF_ERROR(co_await inventory.load_records(catalog.get_records()));
  LeadershipTerm term(runtime_, options_, store_, *election_, catalog, writer, inventory);
  term_ = &term;
  writer_ = &writer;
  first_report_deadline_ = get_time() + kFirstReportTimeout;
  const ScopeExit end_term([this] {
    term_ = nullptr;
    writer_ = nullptr;
    is_serving_ = false;
  });
  log_info("{}: controller={} host_count={} vm_count={} load_ms={:.0f}",
           load_start_time == term_start_time_ ? "became the leader" : "loaded the replayed records",
           options_.name, inventory.hosts.size(), inventory.vms.size(),
           to_milliseconds(get_time() - load_start_time));
  TaskScope scope;
  scope.spawn(serve_after_first_reports());
  scope.spawn(cache_witnesses_while_read_only(term));
  const auto wait_until_deposed = [this]() -> Task<Result<>> {
    co_return Failure(co_await election_->wait_until_lost());
  };
  co_return co_await race_tasks(catalog.run(writer), wait_until_deposed());
}

// A new cluster has no catalog to wait for.
Task<> Controller::serve_after_first_reports() {
  const auto is_ready = [this] {
    return have_all_nodes_reported(term_->inventory) &&
           (term_->catalog.is_verified() || term_->inventory.cluster.cluster_id() == 0);
  };
  while (get_time() < first_report_deadline_ && !is_ready()) {
    co_await sleep_for(kFirstReportCheckInterval);
  }
  router_.resume_commands(*term_);
  is_serving_ = true;
}

MetricsSnapshot Controller::collect_metrics() const {
  MetricsSnapshot metrics;
  metrics.add_gauge("handoff_controller_is_leader", "1 on the leader, 0 on a standby.",
                    term_ == nullptr ? 0 : 1);
  metrics.add_counter("handoff_controller_terms_total", "Times that this process became the leader.",
                      term_count_);
  if (is_serving_) {
    metrics.add_gauge("handoff_controller_term_duration_seconds",
                      "Time since this process became the leader.",
                      to_seconds(get_time() - term_start_time_));
    metrics.add_counter("handoff_controller_etcd_transactions_total", "Transactions committed in this term.",
                        writer_->get_transaction_count());
    add_term_metrics(*term_, metrics);
    add_alert_metrics(*term_, metrics);
  }
  return metrics;
}

}  // namespace handoff::controller
