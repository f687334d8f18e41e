#include "base/io/combinators.h"
#include "controller/handlers/catalog_methods.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/layer_chain.h"
#include "controller/storage/catalog_recovery.h"

namespace handoff::controller {
namespace {

constexpr int kMaxListedLogCount = 2000;
// The survey of a log waits for the timeout of a lost server, and takes no other resource.
constexpr size_t kMaxConcurrentSurveyCount = 1024;
constexpr size_t kMaxConcurrentRecoveryCount = 64;
// A new leader opens the catalog within this time if it can.
constexpr Duration kCatalogOpenTimeout = 5s;
constexpr Duration kCatalogContinuationTimeout = 1min;

// The key is the log's ID.
using Recoveries = std::map<LogId, LogRecovery>;

Result<std::vector<LogId>> list_covered_logs(Inventory& inventory, const v1::RecoverStorageRequest& request) {
  std::vector<LogId> log_ids;
  std::set<std::string> image_names{request.image()};
  if (!request.disk().empty()) {
    ASSIGN_OR_RETURN(const Disk* const disk, inventory.find_disk(request.disk()));
    log_ids = list_chain_log_ids(inventory, disk->record);
    image_names.insert(find_base_image(inventory, disk->record));
    if (const auto group = inventory.find_group(disk->group_id)) {
      log_ids.push_back(LogId((*group)->record.ownership_log_id()));
    }
  }
  image_names.erase("");
  for (const std::string& name : image_names) {
    ASSIGN_OR_RETURN(const Image* const image, inventory.find_image(name));
    std::ranges::copy(decode_ids<LogId>(image->record.volume().log_ids()), std::back_inserter(log_ids));
  }
  if (log_ids.empty()) {
    for (const auto& [log_id, log] : inventory.logs) {
      if (!log.record.is_catalog()) {
        log_ids.push_back(log_id);
      }
    }
  }
  return log_ids;
}

v1::StorageRecovery summarize_recoveries(const Recoveries& recoveries) {
  std::vector<const v1::LogRecovery*> reports;
  reports.reserve(recoveries.size());
  for (const auto& [log_id, recovery] : recoveries) {
    reports.push_back(&recovery.get_report());
  }
  // A truncated list keeps the greatest losses.
  std::ranges::sort(reports, {}, [](const v1::LogRecovery* report) {
    return std::tuple(-report->data_loss(), std::string_view(report->subject()), report->log_id());
  });
  v1::StorageRecovery summary;
  summary.set_log_count(reports.size());
  for (const v1::LogRecovery* report : reports) {
    const auto count_state = [&](v1::RecoveryState state) { return report->state() == state ? 1 : 0; };
    const bool is_lossy =
        report->data_loss() != v1::DATA_LOSS_NONE && report->state() != v1::RECOVERY_STATE_BLOCKED;
    summary.set_recovered_log_count(summary.recovered_log_count() +
                                    count_state(v1::RECOVERY_STATE_RECOVERED));
    summary.set_blocked_log_count(summary.blocked_log_count() + count_state(v1::RECOVERY_STATE_BLOCKED));
    summary.set_failed_log_count(summary.failed_log_count() + count_state(v1::RECOVERY_STATE_FAILED));
    summary.set_lossy_log_count(summary.lossy_log_count() + (is_lossy ? 1 : 0));
    if (summary.logs_size() < kMaxListedLogCount) {
      *summary.add_logs() = *report;
    }
  }
  return summary;
}

Task<Result<Recoveries>> plan_recoveries(LeadershipTerm& term, const TermContext& context,
                                         const v1::RecoverStorageRequest& request) {
  CO_ASSIGN_OR_RETURN(std::vector<LogId> log_ids, list_covered_logs(term.inventory, request));
  Recoveries recoveries;
  co_await run_for_each(std::move(log_ids), kMaxConcurrentSurveyCount, [&](LogId log_id) -> Task<> {
    const auto entry =
        recoveries.try_emplace(log_id, context, term.logs, term.repair, term.images, log_id).first;
    if (!co_await entry->second.plan_recovery()) {
      recoveries.erase(entry);
    }
  });
  co_return std::move(recoveries);
}

Task<Result<v1::StorageRecovery>> recover_logs(LeadershipTerm& term,
                                               const v1::RecoverStorageRequest& request) {
  // The records of a recovered catalog may name members that have since been replaced.
  if (describe_catalog(term).unconfirmed_count() > 0) {
    CO_RETURN_IF_ERROR(co_await term.scanner.confirm_memberships());
  }
  CO_ASSIGN_OR_RETURN(Recoveries recoveries, co_await plan_recoveries(term, term.context, request));
  const v1::StorageRecovery plan = summarize_recoveries(recoveries);
  if (request.is_dry_run() || (plan.lossy_log_count() > 0 && !request.accepts_data_loss())) {
    co_return plan;
  }
  std::vector<LogId> planned_ids;
  for (const auto& [log_id, recovery] : recoveries) {
    if (recovery.get_report().state() == v1::RECOVERY_STATE_PLANNED) {
      planned_ids.push_back(log_id);
    }
  }
  co_await run_for_each(std::move(planned_ids), kMaxConcurrentRecoveryCount,
                        [&](LogId log_id) { return recoveries.at(log_id).run_recovery(); });
  co_return summarize_recoveries(recoveries);
}

Task<bool> wait_for_catalog(LeadershipTerm& term, Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; !co_await term.catalog.confirm_writable();) {
    if (get_time() >= deadline) {
      co_return false;
    }
    co_await sleep_for(100ms);
  }
  co_return true;
}

// Only a leader that has held the catalog until its loss knows the other logs, and keeps its term.
Task<Result<v1::StorageRecovery>> recover_catalog_and_logs(LeadershipTerm& term,
                                                           const v1::RecoverStorageRequest& request) {
  const TermContext context{term.context.runtime,       term.context.options, term.inventory,
                            term.catalog.get_clients(), term.storage_pool,    term.catalog};
  term.catalog_repair.update_inventory();
  CatalogRecovery catalog(context, term.logs, term.repair, term.images, term.catalog_creator,
                          request.takes_catalog_from_etcd());
  if (const Result<> plan = co_await catalog.plan_recovery(); !plan) {
    if (request.takes_catalog_from_etcd() || !co_await wait_for_catalog(term, kCatalogOpenTimeout)) {
      co_return Failure(plan.error());
    }
    co_return co_await recover_logs(term, request);
  }
  const bool has_all_records = catalog.get_report().data_loss() == v1::DATA_LOSS_NONE;
  v1::StorageRecovery summary;
  summary.set_is_incomplete(true);
  if (has_all_records) {
    CO_ASSIGN_OR_RETURN(const Recoveries recoveries, co_await plan_recoveries(term, context, request));
    summary = summarize_recoveries(recoveries);
  }
  const bool is_permitted =
      request.accepts_data_loss() || (has_all_records && summary.lossy_log_count() == 0);
  if (is_permitted && !request.is_dry_run() && catalog.get_report().state() == v1::RECOVERY_STATE_PLANNED) {
    co_await catalog.run_recovery();
  }
  if (has_all_records && catalog.get_report().state() == v1::RECOVERY_STATE_RECOVERED) {
    if (co_await wait_for_catalog(term, kCatalogContinuationTimeout)) {
      CO_ASSIGN_OR_RETURN(summary, co_await recover_logs(term, request));
    } else {
      summary.set_is_incomplete(true);
    }
  }
  *summary.mutable_catalog() = catalog.get_report();
  co_return summary;
}

Task<Result<v1::StorageRecovery>> recover_storage(LeadershipTerm& term,
                                                  const v1::RecoverStorageRequest& request) {
  // A needless recovery by a new leader would cost the confirmation of every record.
  if (!co_await wait_for_catalog(term, term.catalog.is_verified() ? 0s : kCatalogOpenTimeout)) {
    co_return co_await recover_catalog_and_logs(term, request);
  }
  if (request.takes_catalog_from_etcd()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the catalog is writable, so etcd already has the same records");
  }
  co_return co_await recover_logs(term, request);
}

}  // namespace

void add_recovery_methods(ApiRouter& router) { router.add_method("RecoverStorage", recover_storage); }

}  // namespace handoff::controller
