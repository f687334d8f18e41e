#include "controller/controller.h"

#include "common/log.h"
#include "common/names.h"
#include "controller/handlers/alert_metrics.h"
#include "controller/handlers/cluster_summary.h"
#include "controller/operations/term.h"
#include "io/cross_shard.h"
#include "protocol/report_methods.h"

namespace handoff::controller {
namespace {

constexpr Duration kCampaignRetryInterval = 250ms;
// A new leader refuses API calls until every known node has reported, but no longer than this.
constexpr Duration kFirstReportTimeout = 2 * wire::kReportInterval + 500ms;
constexpr Duration kFirstReportCheckInterval = 20ms;

Result<> check_reporter(const std::optional<PeerIdentity>& peer, const std::string& reported_name) {
  if (peer && peer->name != reported_name) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of {} cannot report as {}",
                      quote_text(peer->name), quote_text(reported_name));
  }
  return {};
}

Task<Result<wire::StorageReportResponse>> handle_storage_report(Term& term, wire::StorageStatus status) {
  term.run_leases.record_storage_report(status);
  // A server of version 0.2 adds the cordons of all hosts, which can exceed the size limit of a record.
  status.DiscardUnknownFields();
  return term.storage_registry.handle_report(std::move(status));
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
std::invoke_result_t<Function&, Term&> Controller::run_in_term(Function function) {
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
        CO_ASSIGN_OR_RETURN(auto response,
                            co_await run_in_term([status = std::move(call.message)](Term& term) mutable {
                              term.storage_registry.record_witnesses(status.witnesses());
                              term.migrations.cancel_ended_migrations(status);
                              return term.host_registry.handle_report(std::move(status));
                            }));
        if (!election_->is_lease_valid()) {
          response.clear_run_lease_ns();
        }
        co_return HostReply{std::move(response)};
      });
  server_.register_handler(wire::kGetClusterId, [this](const rpc::Call<wire::Empty>& /*call*/) {
    return run_in_term([](Term& term) -> Task<Result<rpc::Reply<wire::ClusterId>>> {
      rpc::Reply<wire::ClusterId> reply;
      reply.message.set_cluster_id(term.inventory.cluster.cluster_id());
      co_return reply;
    });
  });
  using StorageReply = rpc::Reply<wire::StorageReportResponse>;
  server_.register_handler(
      wire::kReportStorage, [this](rpc::Call<wire::StorageStatus> call) -> Task<Result<StorageReply>> {
        CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.server().name()));
        CO_ASSIGN_OR_RETURN(auto response,
                            co_await run_in_term([status = std::move(call.message)](Term& term) mutable {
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
  co_return co_await run_in_term(
      [this, method_name, stream](Term& term) { return router_.dispatch_call(term, method_name, *stream); });
}

Task<> Controller::campaign_forever(std::string advertised_address) {
  std::string previous_message;
  while (true) {
    election_.emplace(store_, options_.name, advertised_address);
    Result<> result = co_await election_->acquire_leadership(term_count_ == 0);
    if (result) {
      ++term_count_;
      term_start_time_ = get_time();
      result = co_await lead_until_deposed();
    }
    if (std::exchange(previous_message, result.error().message) != result.error().message) {
      log_warning("not the leader: controller={} error={}", options_.name, result.error().message);
    }
    co_await election_->release_lease();
    co_await sleep_for(kCampaignRetryInterval);
  }
}

Task<Result<>> Controller::lead_until_deposed() {
  const TimePoint start_time = get_time();
  MetadataWriter writer(*election_);
  Inventory inventory(writer);
  CO_RETURN_IF_ERROR(co_await inventory.load_records(store_));
  Term term(runtime_, options_, store_, *election_, inventory);
  term_ = &term;
  writer_ = &writer;
  const ScopeExit end_term([this] {
    term_ = nullptr;
    writer_ = nullptr;
    is_serving_ = false;
  });
  log_info("became the leader: controller={} host_count={} vm_count={} load_ms={:.0f}", options_.name,
           inventory.hosts.size(), inventory.vms.size(), to_milliseconds(get_time() - start_time));
  TaskScope scope;
  scope.spawn(serve_after_first_reports());
  co_return Failure(co_await election_->wait_until_lost());
}

Task<> Controller::serve_after_first_reports() {
  const TimePoint deadline = get_time() + kFirstReportTimeout;
  while (get_time() < deadline && !have_all_nodes_reported(term_->inventory)) {
    co_await sleep_for(kFirstReportCheckInterval);
  }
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
