#include "controller/controller.h"

#include "api/controller_hint.h"
#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/race.h"
#include "controller/catalog/catalog_reach.h"
#include "controller/handlers/alert_metrics.h"
#include "controller/handlers/cluster_summary.h"
#include "controller/handlers/report_handlers.h"
#include "controller/state/confirmation.h"
#include "controller/term/term.h"
#include "protocol/methods/external_migration_methods.h"
#include "protocol/methods/report_methods.h"

namespace handoff::controller {
namespace {

constexpr Duration kCampaignRetryInterval = 250ms;
// A new leader refuses API calls until every known node has reported, but no longer than this.
constexpr Duration kFirstReportTimeout = 2 * wire::kReportInterval + 500ms;
constexpr Duration kFirstReportCheckInterval = 20ms;
// A leader that loads its records holds a report for this long, which is below the timeouts of all reports.
constexpr Duration kTermStartTimeout = 400ms;
// A leader with preloaded records waits this long for the catalog's log before it answers reports. A replay
// after that costs a whole load.
constexpr Duration kEarlyOpenTimeout = 500ms;
constexpr Duration kEarlyOpenCheckInterval = 2ms;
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

// The end of the term cancels the task before it destroys the components.
template <typename Function>
std::invoke_result_t<Function&, LeadershipTerm&> Controller::run_in_term(Function function) {
  if (term_ == nullptr) {
    co_return make_standby_error();
  }
  std::optional<decltype(function(*term_).await_resume())> result;
  TermCall call;
  term_->calls.push_back(call);
  call.scope.spawn([&, &term = *term_]() -> Task<> {
    result.emplace(co_await function(term));
    call.ended.notify_all();
  });
  co_await call.ended.wait();
  if (!result) {
    co_return make_standby_error();
  }
  co_return std::move(*result);
}

// Without a valid lease, another controller may lead. The report still shows that its node is alive.
template <typename Status, typename Response>
Task<Result<rpc::Reply<Response>>> Controller::serve_report(
    Task<Result<Response>> (*handle_report)(LeadershipTerm&, Status), Status status) {
  if (is_leader_ && term_ == nullptr) {
    co_await term_started_.wait_until(get_time() + kTermStartTimeout);
  }
  CO_ASSIGN_OR_RETURN(Response response, co_await run_in_term([&](LeadershipTerm& term) {
                        // The tasks that the handler spawns must not delay other reports.
                        set_task_priority(TaskPriority::kNormal);
                        return handle_report(term, std::move(status));
                      }));
  if (!election_->is_lease_valid()) {
    co_return make_standby_error();
  }
  response.mutable_controller_addresses()->Assign(directory_.get_addresses().begin(),
                                                  directory_.get_addresses().end());
  co_return rpc::Reply<Response>{std::move(response)};
}

Controller::Controller(Runtime& runtime, MetadataStore& store, ControllerOptions options,
                       LeaseRunner lease_runner)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      lease_runner_(std::move(lease_runner)),
      server_(runtime) {
  for (const auto& method : {wire::kReportHost, wire::kReportHostDifference}) {
    server_.register_handler(
        method,
        [this](rpc::Call<wire::HostStatus> call) -> Task<Result<rpc::Reply<wire::HostReportResponse>>> {
          CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.name()));
          co_return co_await serve_report(handle_host_report, std::move(call.message));
        });
  }
  using ListReply = rpc::Reply<wire::ListControllersResponse>;
  server_.register_handler(wire::kListControllers,
                           [this](rpc::Call<wire::Empty> /*call*/) -> Task<Result<ListReply>> {
                             ListReply reply;
                             reply.message.mutable_controller_addresses()->Assign(
                                 directory_.get_addresses().begin(), directory_.get_addresses().end());
                             co_return reply;
                           });
  server_.register_handler(
      wire::kProbeCatalog, [this](rpc::Call<wire::LogLayout> call) -> Task<Result<rpc::Reply<wire::Empty>>> {
        CO_RETURN_IF_ERROR(co_await probe_catalog_quorum(probe_clients_, std::move(call.message)));
        co_return rpc::Reply<wire::Empty>();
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
        set_task_priority(TaskPriority::kNormal);
        CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.destination_host()));
        CO_ASSIGN_OR_RETURN(auto status, co_await run_in_term(
                                             [this, request = std::move(call.message)](LeadershipTerm& term) {
                                               return handle_external_migration(term, request);
                                             }));
        co_return MigrationReply{std::move(status)};
      });
  using StartReply = rpc::Reply<wire::DomainStartResponse>;
  server_.register_handler(wire::kRequestDomainStart, [this](rpc::Call<wire::DomainStartRequest> call) {
    return run_in_term([this, call = std::move(call)](LeadershipTerm& term) -> Task<Result<StartReply>> {
      CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.host()));
      CO_RETURN_IF_ERROR(co_await check_access(term, Access::kCommand));
      CO_ASSIGN_OR_RETURN(auto response, term.domain_starts.request_start(call.message));
      co_return StartReply{std::move(response)};
    });
  });
  using StorageReply = rpc::Reply<wire::StorageReportResponse>;
  server_.register_handler(
      wire::kReportStorage, [this](rpc::Call<wire::StorageStatus> call) -> Task<Result<StorageReply>> {
        CO_RETURN_IF_ERROR(check_reporter(call.peer, call.message.server().name()));
        CO_ASSIGN_OR_RETURN(StorageReply reply,
                            co_await serve_report(handle_storage_report, std::move(call.message)));
        reply.message.set_max_run_lease_ns(
            std::max(options_.node_timeout, options_.host_restart_timeout).count());
        co_return std::move(reply);
      });
}

// The connections and their handlers inherit the priority. A report has about six steps, and would time out
// if each waited for the backlog of a wave.
Result<std::string> Controller::listen(const std::string& address) {
  set_task_priority(TaskPriority::kHeartbeat);
  const ScopeExit restore_priority([] { set_task_priority(TaskPriority::kNormal); });
  return server_.listen(address);
}

void Controller::start(std::string advertised_address, const std::string& api_address) {
  directory_.start_polling();
  Entry registration = ControllerDirectory::make_registration(options_.name, advertised_address, api_address);
  campaign_.spawn(campaign_forever(std::move(advertised_address), std::move(registration)));
}

Task<> Controller::stop() {
  campaign_.cancel_all();
  if (election_) {
    co_await election_->release_lease();
  }
}

Failure Controller::make_standby_error() const {
  const char* const state = !is_leader_                   ? "not the leader"
                            : election_->is_lease_valid() ? "taking over the leadership"
                                                          : "unable to renew its lease in etcd";
  return make_error(ErrorCode::kUnavailable, "controller {} is {}{}", options_.name, state,
                    api::format_controller_hint(directory_.get_api_addresses()));
}

Task<Result<>> Controller::handle_api_call(std::string method_name, std::shared_ptr<ApiStream> stream) {
  if (!is_serving()) {
    co_return make_standby_error();
  }
  const TimePoint deadline = get_time() + kAccessTimeout;
  const auto is_dispatched = std::make_shared<bool>(false);
  while (true) {
    Result<> result = co_await run_in_term(
        [this, method_name, stream, is_dispatched](LeadershipTerm& term) -> Task<Result<>> {
          CO_RETURN_IF_ERROR(co_await check_access(term, get_method_access(method_name)));
          *is_dispatched = true;
          // The work that a command starts must not compete with the commits and the queries.
          if (get_method_access(method_name) == Access::kCommand) {
            set_task_priority(TaskPriority::kNormal);
          }
          co_return co_await router_.dispatch_call(term, method_name, *stream);
        });
    if (*is_dispatched || !is_leader_ || get_time() >= deadline) {
      co_return result;
    }
    co_await sleep_for(kAccessCheckInterval);
  }
}

Task<Result<>> Controller::check_access(LeadershipTerm& term, Access access) const {
  if (!is_serving()) {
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

Task<> Controller::campaign_forever(std::string advertised_address, Entry registration) {
  std::string previous_message;
  std::unique_ptr<RecordFollower> follower;
  while (true) {
    if (!follower) {
      follower = std::make_unique<RecordFollower>(store_);
    }
    election_.emplace(store_, options_.name, advertised_address, options_.process_description);
    election_->add_registration(registration);
    if (lease_runner_) {
      election_->set_lease_runner(lease_runner_);
    }
    Result<> result = co_await election_->acquire_leadership(term_count_ == 0);
    if (result) {
      ++term_count_;
      term_start_time_ = get_time();
      result = co_await lead_until_deposed(std::move(follower));
      options_.is_new_cluster = false;
    }
    if (std::exchange(previous_message, result.error().message) != result.error().message) {
      log_warning("not the leader: controller={} error={}", options_.name, result.error().message);
    }
    co_await election_->release_lease();
    co_await sleep_for(kCampaignRetryInterval);
  }
}

Task<Result<>> Controller::lead_until_deposed(std::unique_ptr<RecordFollower> follower) {
  is_leader_ = true;
  const ScopeExit end_leadership([this] { is_leader_ = false; });
  const auto mark_records = [this](const RecordMap& records) {
    return mark_records_as_unconfirmed(records, runtime_.get_wall_time().time_since_epoch());
  };
  Catalog catalog(runtime_, options_.name, *election_,
                  {Inventory::list_key_prefixes(), check_records, mark_records});
  CO_ASSIGN_OR_RETURN(std::optional<RecordFollower::State> followed, co_await follower->take_state());
  follower.reset();
  std::unique_ptr<UnusedInventory> preloaded = followed ? std::move(followed->preloaded) : nullptr;
  CO_RETURN_IF_ERROR(co_await catalog.load_cache(
      store_, followed ? std::optional(std::move(followed->contents)) : std::nullopt));
  TimePoint load_start_time = term_start_time_;
  while (true) {
    CO_RETURN_IF_ERROR(co_await run_term(catalog, preloaded, load_start_time));
    std::set<std::string> replaced_keys = catalog.take_replaced_keys();
    if (!preloaded) {
      load_start_time = get_time();
    } else if (!co_await preloaded->update_records(catalog.get_records(), std::move(replaced_keys))) {
      preloaded.reset();
    }
  }
}

// Succeeds if the catalog has replaced the records. It leaves `preloaded` in place if no term has used that.
Task<Result<>> Controller::run_term(Catalog& catalog, std::unique_ptr<UnusedInventory>& preloaded,
                                    TimePoint load_start_time) {
  std::unique_ptr<UnusedInventory> used = preloaded ? nullptr : std::make_unique<UnusedInventory>();
  auto& [writer, inventory] = preloaded ? *preloaded : *used;
  if (!preloaded) {
    CO_RETURN_IF_ERROR(co_await inventory.preload_records(catalog.get_records()));
  }
  const Future<Result<>> outcome;
  TaskScope catalog_run;
  catalog_run.spawn([this, &catalog, &writer = writer, outcome]() -> Task<> {
    // Every effect waits for a commit, which has dozens of steps.
    set_task_priority(TaskPriority::kHigh);
    const auto wait_until_deposed = [this]() -> Task<Result<>> {
      co_return Failure(co_await election_->wait_until_lost());
    };
    outcome.set_value(co_await race_tasks(catalog.run(writer), wait_until_deposed()));
  });
  // In a wave, a leader mostly ends between the two commits of a transaction, which its successor then
  // replays.
  if (preloaded) {
    for (const TimePoint deadline = get_time() + kEarlyOpenTimeout;
         !outcome.is_ready() && !catalog.is_verified() && get_time() < deadline;) {
      co_await sleep_for(kEarlyOpenCheckInterval);
    }
    if (outcome.is_ready() || catalog.has_replaced_keys()) {
      co_return co_await outcome.wait();
    }
    used = std::move(preloaded);
  }
  CO_RETURN_IF_ERROR(co_await inventory.finish_loading(catalog.get_records()));
  LeadershipTerm term(runtime_, options_, store_, directory_, *election_, catalog, writer, inventory);
  catalog.restart_witness_timeout();
  term_started_.notify_all();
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
  scope.spawn([this, &catalog, &writer = writer]() -> Task<> {
    election_->resign(co_await wait_for_connected_standby(catalog, writer, *election_));
  });
  co_return co_await outcome.wait();
}

// A new cluster has no catalog to wait for.
Task<> Controller::serve_after_first_reports() {
  set_task_priority(TaskPriority::kHigh);
  const auto is_ready = [this] {
    return have_all_nodes_reported(term_->inventory) &&
           (term_->catalog.is_verified() || term_->inventory.cluster.cluster_id() == 0);
  };
  while (get_time() < first_report_deadline_ && !is_ready()) {
    co_await sleep_for(kFirstReportCheckInterval);
  }
  set_task_priority(TaskPriority::kNormal);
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
