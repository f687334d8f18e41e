#include "controller/vm/command_runner.h"

#include "api/commands.h"
#include "base/common/log.h"
#include "base/io/backoff.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "controller/history/audit_log.h"
#include "controller/state/group_record.h"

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
                                 const ScopePredicate& is_overridden) {
  if (get_claim().group_id() != 0 && get_claim().scope() != kTransferScope) {
    return;
  }
  Inventory& inventory = runner_.inventory_;
  const uint64_t id = get_record().status().id();
  {
    const auto record = inventory.edit_record(command_);
    record->mutable_claim()->set_group_id(group.get_id());
    record->mutable_claim()->set_scope(scope);
  }
  for (Command* other : runner_.list_claimants(group.get_id())) {
    if (other != &command_ && !runner_.active_commands_.contains(other->record.status().superseded_by()) &&
        is_overridden && is_overridden(other->record.claim().scope())) {
      inventory.edit_record(*other)->mutable_status()->set_superseded_by(id);
    }
  }
  runner_.claims_.emplace(group.get_id(), id);
}

void CommandAttempt::claim_migration(const Group& group, MigrationId migration_id) {
  // The migration itself excludes other commands, so it needs no entry in claims_.
  const auto record = runner_.inventory_.edit_record(command_);
  record->mutable_claim()->set_group_id(group.get_id());
  record->mutable_claim()->set_migration_id(migration_id);
}

void CommandAttempt::claim_transfer(const Group& group) {
  claim_group(group, kTransferScope);
  is_continuation_ = true;
}

void CommandAttempt::claim_volume(VolumeId volume_id) {
  runner_.inventory_.edit_record(command_)->mutable_claim()->set_volume_id(volume_id);
}

void CommandAttempt::record_admission(const Group& group) {
  if (!get_record().has_admission_epoch()) {
    runner_.inventory_.edit_record(command_)->set_admission_epoch(
        may_have_owner(group.record) ? group.record.epoch() : kEpochWithoutOwner);
  }
}

void CommandAttempt::record_rollback() {
  const stored::CommandClaim claim = get_claim();
  runner_.inventory_.edit_record(command_)->clear_claim();
  // This leader needs the claim until the rejection, to release the commands that it has overridden.
  *Inventory::edit_without_saving(command_).mutable_claim() = claim;
}

Result<> CommandAttempt::check_not_overridden() const {
  if (const uint64_t later_id = get_record().status().superseded_by();
      runner_.active_commands_.contains(later_id)) {
    return make_error(ErrorCode::kPending, "command {} is overriding it", later_id);
  }
  return {};
}

Result<> CommandAttempt::check_unclaimed(const Group& group, const ScopePredicate& is_conflicting) const {
  return runner_.check_unclaimed(group, is_conflicting, &command_);
}

Result<> CommandRunner::check_unclaimed(const Group& group,
                                        const CommandAttempt::ScopePredicate& is_conflicting,
                                        const Command* ignored) const {
  for (const Command* other : list_claimants(group.get_id())) {
    if (other != ignored && (!is_conflicting || is_conflicting(other->record.claim().scope()))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{0} {1} has a pending {2}: see 'handoff command show {3}'", group.get_kind(),
                        group.get_name(), other->record.status().method(), other->record.status().id());
    }
  }
  return {};
}

CommandRunner::CommandRunner(const TermContext& context) : context_(context), inventory_(context.inventory) {
  last_id_ = inventory_.cluster.max_forgotten_command_id();
  for (const auto& [id, command] : inventory_.commands) {
    const stored::Command& record = command.record;
    last_id_ = std::max(last_id_, id < kMaxIssuedId ? id : 0);
    if (!is_pending(record)) {
      finished_ids_.push_back(id);
      continue;
    }
    active_commands_.try_emplace(id);
    if (!record.claim().scope().empty()) {
      claims_.emplace(GroupId(record.claim().group_id()), id);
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
    Command& command = inventory_.commands.at(id);
    start_task(command, find_handler(command.record.status().method()), std::nullopt);
  }
}

void CommandRunner::start_task(Command& command, Handler handler, std::optional<CommandRequest> request) {
  active_commands_[command.record.status().id()].task.spawn(
      run_attempts(command, std::move(handler), std::move(request)));
}

Task<> CommandRunner::run_attempts(Command& command, Handler handler, std::optional<CommandRequest> request) {
  const stored::Command& record = command.record;
  bool is_first = request.has_value();
  if (is_first) {
    // A handler that does not suspend then needs only one transaction.
    save_new_command(command, *request);
  }
  for (Backoff backoff(kInitialBackoff, kMaxBackoff);; is_first = false) {
    if (!is_first) {
      // A leader whose catalog is read-only may have outdated records.
      co_await inventory_.sync();
    }
    CommandAttempt attempt(*this, command);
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
      co_return finish_command(command, state, std::move(result));
    }
    if (record.status().reason().empty()) {
      log_info("command is pending: id={} method={} name={} reason={:?}", record.status().id(),
               record.status().method(), record.status().name(), result.error().message);
    }
    Inventory::edit_without_saving(command).mutable_status()->set_reason(
        sanitize_reason(result.error().message));
    co_await backoff.wait_for_retry();
  }
}

void CommandRunner::finish_command(Command& command, v1::CommandState state, Result<std::string> outcome) {
  // It is saved after the commands that it has overridden.
  stored::Command& record = Inventory::edit_without_saving(command);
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
  claims_.erase({GroupId(record.claim().group_id()), id});
  // First, so that no stored command waits for one that has ended.
  end_overrides(command, outcome);
  {
    const auto batch = inventory_.begin_batch();
    if (state == v1::COMMAND_STATE_SUPERSEDED) {
      record_supersession(context_, record.audit_event_id(), outcome.error());
    } else {
      record_call_end(context_, record.audit_event_id(), outcome ? nullptr : &outcome.error());
    }
    record.clear_request();
    record.clear_admission_epoch();
    record.clear_claim();
    record.clear_requested_by();
    record.clear_audit_event_id();
    inventory_.save_pending_changes(command);
  }
  // This cancels the command's task.
  active_commands_.extract(id).mapped().outcome.set_value(std::move(outcome));
  limit_outcome_count(id);
}

void CommandRunner::end_overrides(const Command& command, const Result<std::string>& outcome) {
  const v1::Command& status = command.record.status();
  const auto is_overridden = [&](const Command* other) {
    return other->record.status().superseded_by() == status.id();
  };
  // Ending a command also ends the commands that it has overridden.
  std::vector<Command*> overridden = list_claimants(GroupId(command.record.claim().group_id()));
  std::erase_if(overridden, std::not_fn(is_overridden));
  for (Command* other : overridden) {
    if (status.state() == v1::COMMAND_STATE_REJECTED) {
      inventory_.edit_record(*other)->mutable_status()->set_superseded_by(status.superseded_by());
    } else if (outcome && is_same_request(other->record, command.record)) {
      Inventory::edit_without_saving(*other).mutable_status()->clear_superseded_by();
      finish_command(*other, v1::COMMAND_STATE_SUCCEEDED, outcome);
    } else {
      finish_command(*other, v1::COMMAND_STATE_SUPERSEDED,
                     make_error(ErrorCode::kCancelled,
                                "the later command {} ({}) superseded this one, which has no further effect",
                                status.id(), status.method()));
    }
  }
}

void CommandRunner::limit_outcome_count(uint64_t finished_id) {
  finished_ids_.push_back(finished_id);
  for (int count = 0; count < 2 && finished_ids_.size() > context_.options.max_finished_command_count;
       ++count) {
    const uint64_t oldest_id = finished_ids_.front();
    finished_ids_.pop_front();
    inventory_.edit_cluster()->set_max_forgotten_command_id(
        std::max(inventory_.cluster.max_forgotten_command_id(), oldest_id));
    last_id_ = std::max(last_id_, oldest_id);
    inventory_.erase_command(oldest_id);
  }
}

std::vector<Command*> CommandRunner::list_claimants(GroupId group_id) const {
  std::vector<Command*> commands;
  for (auto claim = claims_.lower_bound({group_id, 0}); claim != claims_.end() && claim->first == group_id;
       ++claim) {
    commands.push_back(&inventory_.commands.at(claim->second));
  }
  return commands;
}

Result<> CommandRunner::check_id_is_in_range(uint64_t id) const {
  if (inventory_.commands.contains(id)) {
    return {};
  }
  // Once the record of `id` is erased, max_forgotten_command_id makes all later IDs exceed it.
  if (id > std::max(last_id_, kMaxIssuedId) + kMaxIdGap) {
    return make_error(ErrorCode::kNotFound, "no controller has issued the command ID {}", id);
  }
  if (id <= inventory_.cluster.max_forgotten_command_id()) {
    return make_error(ErrorCode::kNotFound,
                      "command {} is not pending, and only the latest {} outcomes are kept", id,
                      context_.options.max_finished_command_count);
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

// Returns whether the command is new, and must be saved. Sets its ID if `request` has none.
Result<bool> CommandRunner::add_command(CommandRequest& request) {
  stored::Command& record = request.record;
  v1::Command& status = *record.mutable_status();
  if (status.id() == 0) {
    status.set_id(issue_id());
  }
  RETURN_IF_ERROR(check_id_is_in_range(status.id()));
  record.set_request_checksum(compute_crc32c(std::as_bytes(std::span(record.request()))));
  if (const auto entry = inventory_.commands.find(status.id()); entry != inventory_.commands.end()) {
    const stored::Command& known = entry->second.record;
    if (!known.status().method().empty() && !is_same_request(known, record)) {
      return make_error(ErrorCode::kInvalidArgument, "the command ID {} belongs to another request",
                        status.id());
    }
    return false;
  }
  status.set_start_time_ns(context_.get_wall_time_ns());
  Inventory::edit_without_saving(inventory_.commands[status.id()]) = record;
  active_commands_.try_emplace(status.id());
  return true;
}

void CommandRunner::save_new_command(Command& command, const CommandRequest& request) {
  const auto batch = inventory_.begin_batch();
  const auto record = inventory_.edit_record(command);
  record->set_requested_by(request.caller.format_name());
  if (const std::string& method = record->status().method(); is_audited(method)) {
    record->set_audit_event_id(record_call_start(context_, request.caller, method, request.request_text));
  }
}

Task<Result<std::string>> CommandRunner::run_command(CommandRequest request, Handler handler) {
  CO_ASSIGN_OR_RETURN(const bool is_new, add_command(request));
  const uint64_t id = request.record.status().id();
  if (is_new) {
    start_task(inventory_.commands.at(id), std::move(handler), std::move(request));
  }
  co_return co_await wait_for_answer(id);
}

Task<Result<std::string>> CommandRunner::run_stream(CommandRequest request,
                                                    Task<Result<std::string>> attempt) {
  CO_ASSIGN_OR_RETURN(const bool is_new, add_command(request));
  const uint64_t id = request.record.status().id();
  if (is_new) {
    Command& command = inventory_.commands.at(id);
    save_new_command(command, request);
    Result<std::string> outcome = co_await attempt;
    const v1::CommandState state = outcome ? v1::COMMAND_STATE_SUCCEEDED : v1::COMMAND_STATE_REJECTED;
    finish_command(command, state, std::move(outcome));
  }
  co_return co_await wait_for_answer(id);
}

Task<Result<std::string>> CommandRunner::wait_for_answer(uint64_t id) {
  const stored::Command& record = inventory_.commands.at(id).record;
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
  if (!inventory_.commands.contains(id)) {
    Command& command = inventory_.commands[id];
    Inventory::edit_without_saving(command).mutable_status()->set_id(id);
    active_commands_.try_emplace(id);
    finish_command(
        command, v1::COMMAND_STATE_REJECTED,
        make_error(ErrorCode::kCancelled, "no leader has recorded command {}, so it has no effect", id));
  }
  v1::Command status = inventory_.commands.at(id).record.status();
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
