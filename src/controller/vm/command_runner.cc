#include "controller/vm/command_runner.h"

#include "api/commands.h"
#include "base/common/log.h"
#include "base/io/backoff.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"

namespace handoff::controller {
namespace {

// A call stays open at least this long, so that the repetition after a reset connection still answers it.
constexpr Duration kMinCallDuration = 4s;
constexpr Duration kCallPollInterval = 1s;
constexpr Duration kCatalogTimeout = 15s;
constexpr Duration kInitialBackoff = 100ms;
constexpr Duration kMaxBackoff = 2s;
// JSON clients represent lower IDs exactly.
constexpr uint64_t kMaxIssuedId = uint64_t{1} << 53;
// Separates the IDs of two leaders whose clocks are both behind the stored IDs.
constexpr uint64_t kMaxIdGap = uint64_t{1} << 20;

bool is_pending(const stored::Command& record) {
  return record.status().state() == v1::COMMAND_STATE_PENDING;
}

bool is_same_request(const stored::Command& left, const stored::Command& right) {
  return left.status().method() == right.status().method() &&
         left.request_checksum() == right.request_checksum();
}

Result<std::string> get_stored_outcome(const stored::Command& record) {
  if (record.status().state() == v1::COMMAND_STATE_SUCCEEDED) {
    return record.status().response();
  }
  return Failure(api::get_command_error(record.status()));
}

std::string remove_long_lists(const std::string& method_name, const std::string& response) {
  if (response.size() <= kMaxStoredMessageSize) {
    return response;
  }
  const auto message = api::parse_response(method_name, response);
  const auto* type = message->GetDescriptor();
  for (int index = 0; index < type->field_count(); ++index) {
    if (type->field(index)->is_repeated()) {
      message->GetReflection()->ClearField(message.get(), type->field(index));
    }
  }
  return message->ByteSizeLong() <= 2 * kMaxStoredMessageSize ? message->SerializeAsString() : "";
}

}  // namespace

void CommandAttempt::claim_group(const Group& group, const std::string& scope,
                                 const std::function<bool(const std::string&)>& is_overridden) {
  if (record_.has_claim()) {
    return;
  }
  record_.mutable_claim()->set_group_id(group.get_id());
  record_.mutable_claim()->set_scope(scope);
  runner_.inventory_.save_record(record_);
  for (stored::Command* other : runner_.list_claimants(group.get_id())) {
    if (!runner_.active_commands_.contains(other->status().superseded_by()) && is_overridden &&
        is_overridden(other->claim().scope())) {
      other->mutable_status()->set_superseded_by(record_.status().id());
      runner_.inventory_.save_record(*other);
    }
  }
  runner_.claims_.emplace(group.get_id(), record_.status().id());
}

void CommandAttempt::claim_migration(const Group& group, uint64_t migration_id) {
  // The migration itself excludes other commands, so it needs no entry in claims_.
  record_.mutable_claim()->set_group_id(group.get_id());
  record_.mutable_claim()->set_migration_id(migration_id);
  runner_.inventory_.save_record(record_);
}

void CommandAttempt::record_rollback() {
  stored::Command record = record_;
  record.clear_claim();
  runner_.inventory_.save_record(record);
}

Result<> CommandAttempt::check_not_overridden() const {
  if (runner_.active_commands_.contains(record_.status().superseded_by())) {
    return make_error(ErrorCode::kPending, "command {} is overriding it", record_.status().superseded_by());
  }
  return {};
}

Result<> CommandAttempt::check_unclaimed(const Group& group, std::optional<std::string> scope) const {
  for (const stored::Command* other : runner_.list_claimants(group.get_id())) {
    if (other != &record_ && (!scope || scope == other->claim().scope())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{0} {1} has a pending {2}: see 'handoff command show {3}'", group.get_kind(),
                        group.get_name(), other->status().method(), other->status().id());
    }
  }
  return {};
}

CommandRunner::CommandRunner(const TermContext& context) : context_(context), inventory_(context.inventory) {
  last_id_ = inventory_.cluster.max_forgotten_command_id();
  for (const auto& [id, record] : inventory_.commands) {
    last_id_ = std::max(last_id_, id < kMaxIssuedId ? id : 0);
    if (!is_pending(record)) {
      finished_ids_.push_back(id);
      continue;
    }
    active_commands_.try_emplace(id);
    if (record.has_claim() && record.claim().migration_id() == 0) {
      claims_.emplace(record.claim().group_id(), id);
    }
  }
}

uint64_t CommandRunner::issue_id() {
  if (!std::exchange(has_issued_id_, true)) {
    last_id_ += context_.runtime.generate_random() % kMaxIdGap;
  }
  do {
    last_id_ = std::max<uint64_t>(last_id_ + 1, std::max<int64_t>(context_.get_wall_time_ns(), 0) / 1000);
  } while (inventory_.commands.contains(last_id_));
  return last_id_;
}

void CommandRunner::resume_commands(const std::function<Handler(const std::string& method)>& find_handler) {
  for (const auto& [id, active] : active_commands_) {
    stored::Command& record = inventory_.commands.at(id);
    start_task(record, find_handler(record.status().method()), /*is_first=*/false);
  }
}

void CommandRunner::start_task(stored::Command& record, Handler handler, bool is_first) {
  active_commands_[record.status().id()].task.spawn(run_attempts(record, std::move(handler), is_first));
}

Task<> CommandRunner::run_attempts(stored::Command& record, Handler handler, bool is_first) {
  if (is_first) {
    // A handler that does not suspend then needs only one transaction.
    inventory_.save_record(record);
  }
  for (Backoff backoff(kInitialBackoff, kMaxBackoff);; is_first = false) {
    if (!is_first) {
      // A leader whose catalog is read-only may have outdated records.
      co_await inventory_.sync();
    }
    CommandAttempt attempt(*this, record);
    Result<std::string> result;
    if (const Result<> current = attempt.check_not_overridden(); !current) {
      result = Failure(current.error());
    } else {
      result = co_await handler(attempt);
    }
    // The deletion may have been stored without its outcome.
    if (!result && !is_first && result.error().code == ErrorCode::kNotFound &&
        record.status().method().starts_with("Delete")) {
      result = std::string();
    }
    if (result || result.error().code != ErrorCode::kPending) {
      const v1::CommandState state = result ? v1::COMMAND_STATE_SUCCEEDED : v1::COMMAND_STATE_REJECTED;
      co_return finish_command(record, state, std::move(result));
    }
    if (record.status().reason().empty()) {
      log_info("command is pending: id={} method={} name={} reason={:?}", record.status().id(),
               record.status().method(), record.status().name(), result.error().message);
    }
    record.mutable_status()->set_reason(sanitize_reason(result.error().message));
    co_await backoff.wait_for_retry();
  }
}

void CommandRunner::finish_command(stored::Command& record, v1::CommandState state,
                                   Result<std::string> outcome) {
  v1::Command& status = *record.mutable_status();
  const uint64_t id = status.id();
  status.set_state(state);
  status.set_end_time_ns(context_.get_wall_time_ns());
  if (outcome) {
    status.clear_reason();
    status.set_response(remove_long_lists(status.method(), *outcome));
  } else {
    // These codes are about a host or a storage server here, but to a client they mean a missing answer.
    if (is_transient(outcome.error())) {
      outcome.error().code = ErrorCode::kFailedPrecondition;
    }
    status.set_reason(sanitize_reason(outcome.error().message));
    status.set_error_code(std::string(get_error_name(outcome.error().code)));
  }
  claims_.erase({record.claim().group_id(), id});
  // First, so that no stored command waits for one that has ended.
  end_overrides(record, outcome);
  record.clear_request();
  record.clear_claim();
  // This cancels the command's task.
  active_commands_.extract(id).mapped().outcome.set_value(std::move(outcome));
  keep_outcome(id);
}

void CommandRunner::end_overrides(const stored::Command& record, const Result<std::string>& outcome) {
  const v1::Command& status = record.status();
  const auto is_overridden = [&](const stored::Command* other) {
    return other->status().superseded_by() == status.id();
  };
  // The end of one also ends those that it has overridden.
  std::vector<stored::Command*> overridden = list_claimants(record.claim().group_id());
  std::erase_if(overridden, std::not_fn(is_overridden));
  for (stored::Command* other : overridden) {
    if (status.state() == v1::COMMAND_STATE_REJECTED) {
      other->mutable_status()->set_superseded_by(status.superseded_by());
      inventory_.save_record(*other);
    } else if (outcome && is_same_request(*other, record)) {
      other->mutable_status()->clear_superseded_by();
      finish_command(*other, v1::COMMAND_STATE_SUCCEEDED, outcome);
    } else {
      finish_command(*other, v1::COMMAND_STATE_SUPERSEDED,
                     make_error(ErrorCode::kCancelled,
                                "the later command {} ({}) superseded this one, which has no further effect",
                                status.id(), status.method()));
    }
  }
}

void CommandRunner::keep_outcome(uint64_t id) {
  inventory_.save_record(inventory_.commands.at(id));
  finished_ids_.push_back(id);
  if (finished_ids_.size() > kMaxFinishedCommandCount) {
    const uint64_t oldest_id = finished_ids_.front();
    finished_ids_.pop_front();
    stored::Cluster& cluster = inventory_.cluster;
    cluster.set_max_forgotten_command_id(std::max(cluster.max_forgotten_command_id(), oldest_id));
    last_id_ = std::max(last_id_, oldest_id);
    inventory_.save_record(cluster);
    inventory_.erase_record(inventory_.commands.at(oldest_id));
    inventory_.commands.erase(oldest_id);
  }
}

std::vector<stored::Command*> CommandRunner::list_claimants(uint64_t group_id) const {
  std::vector<stored::Command*> records;
  for (auto claim = claims_.lower_bound({group_id, 0}); claim != claims_.end() && claim->first == group_id;
       ++claim) {
    records.push_back(&inventory_.commands.at(claim->second));
  }
  return records;
}

Result<> CommandRunner::check_id_is_in_range(uint64_t id) const {
  if (inventory_.commands.contains(id)) {
    return {};
  }
  // Once its record is forgotten, all later IDs must exceed it.
  if (id > std::max(last_id_, kMaxIssuedId) + kMaxIdGap) {
    return make_error(ErrorCode::kNotFound, "no controller has issued the command ID {}", id);
  }
  if (id <= inventory_.cluster.max_forgotten_command_id()) {
    return make_error(ErrorCode::kNotFound,
                      "command {} is not pending, and only the latest {} outcomes are kept", id,
                      kMaxFinishedCommandCount);
  }
  return {};
}

Task<Result<>> CommandRunner::wait_until_durable() {
  const auto sync = [](Inventory& inventory) -> Task<Result<>> {
    co_await inventory.sync();
    co_return {};
  };
  const Result<> result =
      co_await run_with_timeout(sync(inventory_), kCatalogTimeout, "the write to the catalog");
  co_return result || inventory_.check_writable() ? result : inventory_.check_writable();
}

// Returns whether the command is new. Sets its ID if `request` has none.
Result<bool> CommandRunner::add_command(stored::Command& request) {
  v1::Command& status = *request.mutable_status();
  if (status.id() == 0) {
    status.set_id(issue_id());
  }
  RETURN_IF_ERROR(check_id_is_in_range(status.id()));
  status.set_start_time_ns(context_.get_wall_time_ns());
  request.set_request_checksum(compute_crc32c(std::as_bytes(std::span(request.request()))));
  const auto [entry, is_new] = inventory_.commands.try_emplace(status.id(), request);
  if (is_new) {
    active_commands_.try_emplace(status.id());
  } else if (!entry->second.status().method().empty() && !is_same_request(entry->second, request)) {
    return make_error(ErrorCode::kInvalidArgument, "the command ID {} belongs to another request",
                      status.id());
  }
  return is_new;
}

Task<Result<std::string>> CommandRunner::run_command(stored::Command request, Handler handler) {
  CO_ASSIGN_OR_RETURN(const bool is_new, add_command(request));
  if (is_new) {
    start_task(inventory_.commands.at(request.status().id()), std::move(handler), /*is_first=*/true);
  }
  co_return co_await wait_for_answer(request.status().id());
}

Task<Result<std::string>> CommandRunner::run_stream(stored::Command request,
                                                    Task<Result<std::string>> attempt) {
  CO_ASSIGN_OR_RETURN(const bool is_new, add_command(request));
  if (is_new) {
    stored::Command& record = inventory_.commands.at(request.status().id());
    inventory_.save_record(record);
    Result<std::string> outcome = co_await attempt;
    const v1::CommandState state = outcome ? v1::COMMAND_STATE_SUCCEEDED : v1::COMMAND_STATE_REJECTED;
    finish_command(record, state, std::move(outcome));
  }
  co_return co_await wait_for_answer(request.status().id());
}

Task<Result<std::string>> CommandRunner::wait_for_answer(uint64_t id) {
  const stored::Command& record = inventory_.commands.at(id);
  Future<Result<std::string>> future;
  if (is_pending(record)) {
    future = active_commands_.at(id).outcome;
  } else {
    future.set_value(get_stored_outcome(record));
  }
  for (TimePoint deadline = get_time() + kMinCallDuration;; deadline = get_time() + kCallPollInterval) {
    const std::optional<Result<std::string>> outcome = co_await future.wait_until(deadline);
    if (const Result<> durable = co_await wait_until_durable(); !durable) {
      co_return api::make_pending_answer(id, durable.error().message);
    }
    if (outcome) {
      co_return *outcome;
    }
    if (!future.is_ready() && !record.status().reason().empty()) {
      co_return api::make_pending_answer(id, record.status().reason());
    }
  }
}

Task<Result<v1::Command>> CommandRunner::wait_for_command(uint64_t id, TimePoint deadline) {
  if (const auto active = active_commands_.find(id); active != active_commands_.end()) {
    co_await active->second.outcome.wait_until(deadline);
  }
  CO_RETURN_IF_ERROR(check_id_is_in_range(id));
  if (const auto [entry, is_new] = inventory_.commands.try_emplace(id); is_new) {
    entry->second.mutable_status()->set_id(id);
    active_commands_.try_emplace(id);
    finish_command(
        entry->second, v1::COMMAND_STATE_REJECTED,
        make_error(ErrorCode::kCancelled, "no leader has recorded command {}, so it has no effect", id));
  }
  v1::Command status = inventory_.commands.at(id).status();
  if (!co_await inventory_.try_sync(inventory_.get_batch_count())) {
    const Result<>& access = inventory_.check_writable();
    status.set_state(v1::COMMAND_STATE_PENDING);
    status.set_reason(access ? "the catalog has not stored its state yet"
                             : sanitize_reason(access.error().message));
    status.clear_error_code();
    status.clear_response();
    status.clear_end_time_ns();
    co_await sleep_until(deadline);
  }
  co_return status;
}

}  // namespace handoff::controller
