#include "base/io/combinators.h"
#include "controller/drain/drain_plan.h"
#include "controller/drain/drain_report.h"
#include "controller/handlers/handler_support.h"

namespace handoff::controller {
namespace {

constexpr uint32_t kMaxCount = 10'000;
constexpr Duration kMaxTimeout = 30 * 24h;
// A host that answers later than this contributes the dirty bytes of its last report.
constexpr Duration kCacheRefreshTimeout = 250ms;

bool has_labels(const Host& host, const google::protobuf::Map<std::string, std::string>& selector) {
  return std::all_of(selector.begin(), selector.end(), [&](const auto& required) {
    const auto label = host.record.labels().find(required.first);
    return label != host.record.labels().end() && label->second == required.second;
  });
}

Result<v1::DrainRequest> resolve_request(const Inventory& inventory, v1::DrainRequest request) {
  RETURN_IF_ERROR(validate_migration_options(request.options()));
  RETURN_IF_ERROR(check_limit("timeout_ns", request.timeout_ns(), kMaxTimeout.count()));
  RETURN_IF_ERROR(check_limit("max_per_source", request.max_per_source(), kMaxCount));
  RETURN_IF_ERROR(check_limit("max_per_destination", request.max_per_destination(), kMaxCount));
  RETURN_IF_ERROR(check_limit("max_attempts", request.max_attempts(), kMaxCount));
  for (const auto* names : {&request.hosts(), &request.allowed_destinations(),
                            &request.preferred_destinations(), &request.avoided_destinations()}) {
    for (const std::string& name : *names) {
      RETURN_IF_ERROR(inventory.find_host(name));
    }
  }
  std::set<std::string> names(request.hosts().begin(), request.hosts().end());
  for (const auto& [name, host] : inventory.hosts) {
    if (!request.selector().empty() && has_labels(*host, request.selector())) {
      names.insert(name);
    }
  }
  if (names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the drain names no host, and its selector matches none");
  }
  request.mutable_hosts()->Assign(names.begin(), names.end());
  if (request.max_attempts() == 0) {
    request.set_max_attempts(kDefaultMaxAttempts);
  }
  RETURN_IF_ERROR(check_message_size(request, kMiB));
  return request;
}

// Also updates the hosts' cache counters, because a report may be a second old.
Task<Result<v1::DrainRequest>> prepare_request(LeadershipTerm& term, const v1::DrainRequest& request) {
  CO_ASSIGN_OR_RETURN(const v1::DrainRequest resolved, resolve_request(term.inventory, request));
  std::vector<Task<Result<HostStatusPointer>>> fetches;
  for (const std::string& name : resolved.hosts()) {
    fetches.push_back(
        run_with_timeout(term.host_client.fetch_status(name), kCacheRefreshTimeout, "host status"));
  }
  for (const auto& status : co_await collect_results(std::move(fetches))) {
    if (const auto host = term.inventory.find_host(status ? (*status)->name() : "")) {
      record_cache_state(**host, **status);
      term.inventory.record_group_loads(**status);
    }
  }
  co_return resolve_request(term.inventory, request);
}

Task<Result<v1::Drain>> start_drain(LeadershipTerm& term, const v1::DrainRequest& request,
                                    CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const v1::DrainRequest resolved, co_await prepare_request(term, request));
  CO_ASSIGN_OR_RETURN(const auto drain,
                      term.drains.start_drain(resolved, attempt.get_record().requested_by()));
  co_return term.drains.describe_drain(*drain);
}

Task<Result<v1::DrainPlan>> run_dry_run(LeadershipTerm& term, const v1::DrainRequest& request) {
  CO_ASSIGN_OR_RETURN(const v1::DrainRequest resolved, co_await prepare_request(term, request));
  co_return co_await plan_drain(term.context, term.host_client, resolved);
}

Result<v1::DrainList> list_drains(LeadershipTerm& term, const wire::Empty& /*request*/) {
  v1::DrainList list;
  for (const auto& [drain_id, drain] : term.inventory.drains) {
    v1::Drain& summary = *list.add_drains() = term.drains.describe_drain(*drain);
    summary.clear_hosts();
  }
  return list;
}

Task<Result<v1::Drain>> get_drain(LeadershipTerm& term, const v1::OperationRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto drain, term.inventory.find_drain(DrainId(request.id())));
  co_await term.drains.wait_for_end(drain, get_wait_deadline(request));
  co_return term.drains.describe_drain(*drain);
}

Task<Result<v1::Drain>> cancel_drain(LeadershipTerm& term, const v1::OperationRequest& request,
                                     CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const auto drain, term.inventory.find_drain(DrainId(request.id())));
  term.drains.stop_drain(*drain, v1::DRAIN_STATE_CANCELLED, attempt.get_record().requested_by());
  co_return co_await get_drain(term, request);
}

Result<wire::Empty> delete_drain(LeadershipTerm& term, const v1::OperationRequest& request) {
  ASSIGN_OR_RETURN(const auto drain, term.inventory.find_drain(DrainId(request.id())));
  if (drain->is_active()) {
    return make_error(ErrorCode::kFailedPrecondition, "drain {} has not ended; cancel it first",
                      request.id());
  }
  term.inventory.erase_drain(DrainId(request.id()));
  return wire::Empty();
}

}  // namespace

void add_drain_methods(ApiRouter& router) {
  router.add_method("StartDrain", start_drain);
  router.add_method("PlanDrain", run_dry_run);
  router.add_method("ListDrains", list_drains);
  router.add_method("GetDrain", get_drain);
  router.add_method("CancelDrain", cancel_drain);
  router.add_method("DeleteDrain", delete_drain);
}

}  // namespace handoff::controller
