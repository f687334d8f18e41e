#include "storage/identity/shard_history.h"

#include "protocol/witnesses.h"

namespace handoff::storage {
namespace {

constexpr int kMaxStartCount = 256;

}  // namespace

Task<Result<ShardHistory>> ShardHistory::add_start(engine::Engine& engine, BootRecord& boot_record,
                                                   StartId start_id, std::optional<uint64_t> lost_counter) {
  ShardHistory history(engine, boot_record);
  ReplicaAttributes attributes;
  if (const engine::LogState* log = engine.find_log(kHistoryLogId);
      log != nullptr && !attributes.ParseFromString(log->attributes)) {
    co_return make_error(ErrorCode::kCorruption, "the history of the shard is malformed");
  }
  StoredHistory& stored = history.stored_ = attributes.history();
  TrustMark& mark = *stored.mutable_mark();
  if (lost_counter) {
    // A replaced engine has lost its generation, which only a host may have witnessed so far.
    const uint64_t issued_counter = std::max(*lost_counter, boot_record.durable_counter.load());
    mark.set_generation(std::max(mark.generation(), wire::get_generation(issued_counter)) + 1);
    stored.clear_starts();
  } else if (!history.is_confirmed_by_boot_record()) {
    mark.set_unconfirmed_start_count(mark.unconfirmed_start_count() + 1);
  }
  if (mark.generation() > wire::kMaxGeneration) {
    co_return make_error(ErrorCode::kLimitExceeded,
                         "too many quarantines; empty the data directory: generation={}", mark.generation());
  }
  if (stored.starts_size() == kMaxStartCount) {
    stored.mutable_starts()->DeleteSubrange(0, 1);
  }
  StoredHistory::Start& start = *stored.add_starts();
  start.set_start_id(start_id);
  start.set_recovered_counter(history.get_durable_counter());

  *attributes.mutable_history() = stored;
  engine.set_attributes(kHistoryLogId, attributes.SerializeAsString());
  CO_RETURN_IF_ERROR(co_await engine.wait_until_durable(kHistoryLogId, wire::TRAFFIC_CLASS_SWITCHOVER));
  history.issue_counter();
  co_return std::move(history);
}

uint64_t ShardHistory::get_durable_counter() const {
  return (get_mark().generation() << wire::kGenerationShift) + engine_->get_durable_counter();
}

uint64_t ShardHistory::get_final_counter(StartId start_id) const {
  if (start_id == 0 || start_id == get_start_id()) {
    return get_durable_counter();
  }
  const auto& starts = stored_.starts();
  const auto start = std::ranges::find(starts, uint64_t{start_id}, &StoredHistory::Start::start_id);
  // An unknown start is an ancestor only if it precedes the whole list.
  return (start == starts.end() ? starts.begin() : std::next(start))->recovered_counter();
}

uint64_t ShardHistory::issue_counter() const {
  const uint64_t counter = get_durable_counter();
  boot_record_->durable_counter.store(counter, std::memory_order_release);
  boot_record_->start_id.store(get_start_id(), std::memory_order_release);
  return counter;
}

bool ShardHistory::is_confirmed_by_boot_record() const {
  if (stored_.starts().empty()) {
    return engine_->list_logs(LogId(), 1).empty();
  }
  return boot_record_->start_id.load() == get_start_id() &&
         boot_record_->durable_counter <= get_durable_counter();
}

}  // namespace handoff::storage
