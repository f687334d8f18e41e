// How the catalog continues after a forced recovery of its log.

#include "base/common/log.h"
#include "controller/catalog/catalog.h"

namespace handoff::controller {

bool Catalog::has_all_transactions() const {
  return is_verified_ && get_cache_position() >= wire::decode_position(witness_.position());
}

std::optional<wire::Position> Catalog::get_cache_position() const {
  if (get_records().empty()) {
    return std::nullopt;
  }
  return wire::decode_position(cache_.get_marker().head_position());
}

// One snapshot has the records with their marks, and ends the recovery.
Task<Result<Catalog::OpenOutcome>> Catalog::continue_recovered_log() {
  const uint64_t transaction_number =
      std::max(get_transaction_number(), log_->get_head().transaction_number()) + 1;
  // A head of a later epoch than this leader's last is that of a leader with another etcd.
  if (has_all_transactions() && log_->get_head().epoch() <= get_cache_position()->epoch) {
    CO_RETURN_IF_ERROR(co_await log_->write_snapshot(cache_.get_records(), transaction_number));
    CO_RETURN_IF_ERROR(co_await commit_to_cache({}));
    log_warning("continued the recovered catalog without a loss: transaction_number={}", transaction_number);
    co_return OpenOutcome::kRecordsAreCurrent;
  }
  is_verified_ = false;
  loaded_position_.reset();
  CO_ASSIGN_OR_RETURN(RecordSet records, co_await select_recovered_records());
  for (Mutation& mutation : co_await schema_.mark_records(records.get_values())) {
    records.apply_mutation(std::move(mutation));
  }
  CO_RETURN_IF_ERROR(co_await log_->write_snapshot(records, transaction_number));
  prefers_cache_ = false;
  CO_RETURN_IF_ERROR(co_await commit_to_cache(co_await cache_.get_records().compute_difference(records)));
  log_warning(
      "continued the recovered catalog, whose records need 'handoff catalog confirm': record_count={}",
      records.get_values().size());
  co_return OpenOutcome::kRecordsWereReplaced;
}

Task<Result<RecordSet>> Catalog::select_recovered_records() {
  const auto get_order = [](const stored::CatalogHead& head) {
    return std::pair(head.epoch(), head.transaction_number());
  };
  const bool has_cache = get_cache_position().has_value();
  if (log_->has_head() && !(has_cache && (prefers_cache_ || get_order(cache_.get_marker().head()) >=
                                                                get_order(log_->get_head())))) {
    Result<RecordSet> records = co_await log_->read_records();
    const Result<> usable =
        records ? co_await schema_.check_records(records->get_values()) : Failure(records.error());
    if (usable) {
      co_return std::move(records);
    }
    // A restore of etcd can still supply records.
    if (usable.error().code != ErrorCode::kCorruption || !has_cache) {
      co_return Failure(usable.error());
    }
    log_warning("the recovered log of the catalog is unusable: error={}", usable.error().message);
  }
  co_return has_cache ? cache_.get_records() : RecordSet();
}

}  // namespace handoff::controller
