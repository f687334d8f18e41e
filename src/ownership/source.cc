#include "ownership/source.h"

#include "base/common/log.h"
#include "ownership/election.h"
#include "ownership/holder.h"

namespace handoff::ownership {

<<<<<<< released
// Returns the final position of each log, in the order of `logs`.
Result<std::vector<wire::Position>> decode_final_positions(const wire::Release& release,
                                                           std::span<ReplicatedLog* const> logs) {
  std::vector<wire::Position> positions;
  for (ReplicatedLog* log : logs) {
    const uint64_t log_id = log->get_replicas().get_log_id();
    const auto entry =
        std::find_if(release.final_positions().begin(), release.final_positions().end(),
                     [&](const wire::FinalPosition& candidate) { return candidate.log_id() == log_id; });
    if (entry == release.final_positions().end() || entry->position().epoch() != release.epoch() ||
        entry->position().sequence() == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the release has no valid final position: migration_id={} epoch={} log_id={}",
                        release.migration_id(), release.epoch(), log_id);
    }
    positions.push_back(wire::decode_position(entry->position()));
  }
  return positions;
}

void add_witnesses(wire::Release& release, std::span<ReplicatedLog* const> logs) {
  std::set<ShardClient::Key> shard_keys;
  for (ReplicatedLog* log : logs) {
    for (const auto& replica : log->get_replicas().get_replicas()) {
      if (const ShardClient& shard = *replica->shard; shard_keys.insert(shard.get_key()).second) {
        (*release.add_witnesses() = shard.get_witness()).set_shard_index(shard.get_key().second);
      }
    }
  }
}

void adopt_witnesses(const wire::Release& release, PoolContext& context) {
  for (const wire::ServerWitness& witness : release.witnesses()) {
    if (const auto shard = context.shards.find({witness.server_id(), witness.shard_index()});
        shard != context.shards.end()) {
      shard->second->raise_witness(witness.durable_counter(), witness.start_id());
    }
  }
}

// A source of an earlier release ignores the minimum epoch, and its guest must be able to leave it.
void exempt_handoff_records(ReplicatedLog& log) {
  if (LogLeader* leader = log.find_leader()) {
    leader->exempt_appended_records();
  }
}

}  // namespace

Task<Result<wire::Release>> OwnershipGroup::release(uint64_t migration_id, std::string destination_host) {
  CO_RETURN_IF_ERROR(co_await drain_logs("release"));
  outgoing_migration_id_ = migration_id;
  is_commit_revoked_ = false;
  is_handoff_undecided_ = true;
||||||| 3101ec1
// Returns the final position of each log, in the order of `logs`.
Result<std::vector<wire::Position>> decode_final_positions(const wire::Release& release,
                                                           std::span<ReplicatedLog* const> logs) {
  std::vector<wire::Position> positions;
  for (ReplicatedLog* log : logs) {
    const uint64_t log_id = log->get_replicas().get_log_id();
    const auto entry =
        std::find_if(release.final_positions().begin(), release.final_positions().end(),
                     [&](const wire::FinalPosition& candidate) { return candidate.log_id() == log_id; });
    if (entry == release.final_positions().end() || entry->position().epoch() != release.epoch() ||
        entry->position().sequence() == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the release has no valid final position: migration_id={} epoch={} log_id={}",
                        release.migration_id(), release.epoch(), log_id);
    }
    positions.push_back(wire::decode_position(entry->position()));
  }
  return positions;
}

}  // namespace

Task<Result<wire::Release>> OwnershipGroup::release(uint64_t migration_id, std::string destination_host) {
  CO_RETURN_IF_ERROR(co_await drain_logs("release"));
  outgoing_migration_id_ = migration_id;
  is_commit_revoked_ = false;
=======
Task<Result<wire::Release>> Source::release_ownership(MigrationId migration_id,
                                                      std::string destination_host) {
  CO_RETURN_IF_ERROR(co_await holder_.drain_logs("release"));
  holder_.get_machine().record_release(migration_id);
>>>>>>> f59c5a9
  wire::Release release;
  release.set_migration_id(migration_id);
  release.set_epoch(holder_.get_machine().get_epoch());
  release.set_destination_host(std::move(destination_host));
<<<<<<< released
  *release.mutable_final_positions() = list_committed_positions();
  add_witnesses(release, logs_);
  set_state(State::kReleased);
||||||| 3101ec1
  for (ReplicatedLog* log : logs_) {
    wire::FinalPosition& entry = *release.add_final_positions();
    entry.set_log_id(log->get_replicas().get_log_id());
    *entry.mutable_position() = wire::encode_position(log->get_replicas().get_read_floor());
  }
  set_state(State::kReleased);
=======
  for (ReplicatedLog* log : holder_.get_logs().get_owned_logs()) {
    // The destination continues each log from this position, so any later record would be lost.
    HANDOFF_CHECK(log->get_replicas().get_read_floor().sequence == log->find_leader()->get_last_sequence(),
                  "the release omits a record: log_id={}", log->get_replicas().get_log_id());
    wire::FinalPosition& entry = *release.add_final_positions();
    entry.set_log_id(log->get_replicas().get_log_id());
    *entry.mutable_position() = wire::encode_position(log->get_replicas().get_read_floor());
  }
>>>>>>> f59c5a9
  co_return std::move(release);
}

<<<<<<< released
Task<Result<>> OwnershipGroup::abort_release() {
  is_handoff_undecided_ = false;
  if (state_ == State::kReleased) {
    set_read_floors_as_ends(true);
  }
  // After a DETACHED record, the next attach would not wait for the lease.
  if (state_ == State::kReleased && outgoing_migration_id_) {
    retain_released_lease();
  }
  co_return co_await reacquire_released();
}

// The destination will never serve, and any other host waits for this lease first.
void OwnershipGroup::retain_released_lease() {
  retained_lease_end_time_ = ownership_log_->find_leader()->get_lease_end_time();
}

Task<Result<>> OwnershipGroup::reacquire_released() {
  if (state_ == State::kDraining) {
    start_serving();
  } else if (state_ == State::kReleasing || state_ == State::kReleased) {
||||||| 3101ec1
Task<Result<>> OwnershipGroup::abort_release() {
  if (state_ == State::kDraining) {
    start_serving();
  } else if (state_ == State::kReleasing || state_ == State::kReleased) {
=======
Task<Result<>> Source::abort_release() {
  StateMachine& machine = holder_.get_machine();
  if (machine.is_in<Draining>()) {
    machine.start_serving();
  } else if (machine.is_in<Released, Detaching>()) {
>>>>>>> f59c5a9
    // The destination may have started its epoch on any data log, so each needs recovery.
    for (ReplicatedLog* log : holder_.get_logs().get_data_logs()) {
      log->stop_leading({ErrorCode::kCancelled, "the release was aborted"});
    }
    holder_.get_reacquisition().start_with_fence(
        {.epoch = machine.get_epoch() + kAbortEpochOffset,
         .max_promised_epoch = machine.get_epoch() + kHandoffEpochOffset});
  }
  co_await holder_.get_reacquisition().wait_until_finished();
  co_return machine.check_state<Owned>("abort the release of");
}

Task<InDoubtOutcome> Source::resolve_in_doubt() {
  const StateMachine& machine = holder_.get_machine();
  const VotePredicate is_destination_gone = [&](const Vote& vote) {
    return machine.is_destination_gone(vote.state);
  };
  const VotePredicate is_unconfirmed = [&](const Vote& vote) {
    return machine.is_unconfirmed_resume(vote.state);
  };
<<<<<<< released
  const VotePredicate is_unconfirmed = std::bind_front(&OwnershipGroup::is_unconfirmed_record, this);
||||||| 3101ec1
  const VotePredicate is_unconfirmed = std::bind_front(&OwnershipGroup::is_unconfirmed_resume, this);
=======
>>>>>>> f59c5a9
  // A record that decides the outcome must not wait for a replica that is frozen.
<<<<<<< released
  const VotePredicate is_decisive = [&](const Vote& vote) {
    return !is_unconfirmed(vote) && (is_destination_gone(vote) ||
                                     decode_ownership_record(vote).state() != wire::OWNERSHIP_STATE_PREPARED);
  };
  // The destination's record may have committed on a replica that has since been reverted.
  ownership_log_->get_replicas().set_read_floor_as_end(false);
||||||| 3101ec1
  const VotePredicate is_decisive = [&](const Vote& vote) {
    return !is_unconfirmed(vote) && (is_destination_gone(vote) ||
                                     decode_ownership_record(vote).state() != wire::OWNERSHIP_STATE_PREPARED);
  };
=======
  const VotePredicate is_decisive = std::not_fn(is_unconfirmed);
>>>>>>> f59c5a9
  Backoff backoff(2ms, 50ms);
<<<<<<< released
  while (state_ == State::kReleased) {
    QuorumResponse poll = co_await probe_replicas(ownership_log_->get_replicas(), is_decisive);
    // A live destination announces the commit of its RESUMED record.
    const bool is_gone = poll.has_quorum(is_destination_gone);
    if (!is_gone) {
||||||| 3101ec1
  while (state_ == State::kReleased) {
    QuorumResponse poll = co_await probe_replicas(ownership_log_->get_replicas(), is_decisive);
    // RESUMED on a minority decides only once the destination is gone, and only if no quorum lacks it.
    if (poll.has_quorum(std::not_fn(is_unconfirmed)) ||
        !(poll.has_quorum(is_unconfirmed) || poll.has_quorum(is_destination_gone))) {
=======
  while (machine.is_in<Released>()) {
    QuorumResponse poll =
        co_await probe_replicas(holder_.get_logs().get_ownership_log().get_replicas(), is_decisive);
    // RESUMED on a minority decides only once the destination is gone, and only if no quorum lacks it.
    if (poll.has_quorum(is_decisive) ||
        !(poll.has_quorum(is_unconfirmed) || poll.has_quorum(is_destination_gone))) {
>>>>>>> f59c5a9
      std::erase_if(poll.votes, is_unconfirmed);
    }
<<<<<<< released
    if (end_if_displaced(poll) || is_gone) {
||||||| 3101ec1
    if (end_if_displaced(poll) || poll.has_quorum(is_destination_gone)) {
=======
    if (holder_.get_reacquisition().end_if_displaced(poll) || poll.has_quorum(is_destination_gone)) {
>>>>>>> f59c5a9
      break;
    }
    co_await backoff.wait_for_retry();
  }
  if (co_await reacquire_released()) {
    co_return InDoubtOutcome::kReacquired;
  }
  const auto* end = machine.find_state<Ended>();
  co_return end != nullptr && end->cause == Ended::kHandedOff ? InDoubtOutcome::kDestinationResumed
                                                              : InDoubtOutcome::kLost;
}

<<<<<<< released
Task<Result<std::vector<Future<Result<>>>>> OwnershipGroup::start_released_epoch(wire::Release release,
                                                                                 State state) {
  if (!connected_epoch_) {
    CO_RETURN_IF_ERROR(co_await connect());
  }
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kUnowned}));
  CO_ASSIGN_OR_RETURN(const auto final_positions, decode_final_positions(release, logs_));
  if (release.destination_host() != context_.holder.host_name()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the release is for host {:?}, not for host {}",
                         release.destination_host(), context_.holder.host_name());
  }
  // Storage would take a second group's records for repetitions of the first one's.
  if (*connected_epoch_ > release.epoch()) {
    co_return make_error(ErrorCode::kStaleEpoch,
                         "the release was already used or aborted: migration_id={} epoch={} current_epoch={}",
                         release.migration_id(), release.epoch(), *connected_epoch_);
  }
  set_state(state);
  is_handoff_undecided_ = true;
  adopt_witnesses(release, context_);
  epoch_ = release.epoch() + kHandoffEpochOffset;
  incoming_migration_id_ = release.migration_id();
  const std::string record = encode_record(state == State::kResuming ? wire::OWNERSHIP_STATE_RESUMED
                                                                     : wire::OWNERSHIP_STATE_PREPARED);
  std::vector<Future<Result<>>> starts;
  for (size_t index = 0; index < logs_.size(); ++index) {
    const wire::Position position = final_positions[index];
    auto metadata = index == 0 ? std::optional(record) : std::nullopt;
    logs_[index]->get_replicas().raise_read_floor(position);
    starts.push_back(logs_[index]->start_epoch(epoch_, LogTail{position, {}}, std::move(metadata)));
    exempt_handoff_records(*logs_[index]);
  }
  co_return std::move(starts);
||||||| 3101ec1
Task<Result<std::vector<Future<Result<>>>>> OwnershipGroup::start_released_epoch(wire::Release release,
                                                                                 State state) {
  if (!connected_epoch_) {
    CO_RETURN_IF_ERROR(co_await connect());
  }
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kUnowned}));
  CO_ASSIGN_OR_RETURN(const auto final_positions, decode_final_positions(release, logs_));
  if (release.destination_host() != context_.holder.host_name()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the release is for host {:?}, not for host {}",
                         release.destination_host(), context_.holder.host_name());
  }
  // Storage would take a second group's records for repetitions of the first one's.
  if (*connected_epoch_ > release.epoch()) {
    co_return make_error(ErrorCode::kStaleEpoch,
                         "the release was already used or aborted: migration_id={} epoch={} current_epoch={}",
                         release.migration_id(), release.epoch(), *connected_epoch_);
  }
  set_state(state);
  epoch_ = release.epoch() + kHandoffEpochOffset;
  incoming_migration_id_ = release.migration_id();
  const std::string record = encode_record(state == State::kResuming ? wire::OWNERSHIP_STATE_RESUMED
                                                                     : wire::OWNERSHIP_STATE_PREPARED);
  std::vector<Future<Result<>>> starts;
  for (size_t index = 0; index < logs_.size(); ++index) {
    const wire::Position position = final_positions[index];
    auto metadata = index == 0 ? std::optional(record) : std::nullopt;
    logs_[index]->get_replicas().raise_read_floor(position);
    starts.push_back(logs_[index]->start_epoch(epoch_, LogTail{position, {}}, std::move(metadata)));
  }
  co_return std::move(starts);
=======
bool Source::can_revoke_commit() const { return holder_.get_machine().is_in<Released>(); }

void Source::record_commit_revocation() { holder_.get_machine().record_commit_revocation(); }

bool Source::has_uncommitted_record() const {
  return holder_.get_logs().find_uncommitted_record() != nullptr;
>>>>>>> f59c5a9
}

<<<<<<< released
Task<Result<>> OwnershipGroup::acquire_released(wire::Release release) {
  CO_ASSIGN_OR_RETURN(const auto starts,
                      co_await start_released_epoch(std::move(release), State::kPreparing));
  for (const Future<Result<>>& start : starts) {
    CO_RETURN_IF_ERROR(co_await start.wait());
  }
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kPreparing}));
  set_state(State::kPrepared);
  co_return {};
}

Task<Result<>> OwnershipGroup::record_resumed() {
  Future<Result<>> resumed_record;
  if (state_ == State::kPrepared || state_ == State::kResuming) {
    set_state(State::kResuming);
    resumed_record = ownership_log_->append_metadata(encode_record(wire::OWNERSHIP_STATE_RESUMED));
    exempt_handoff_records(*ownership_log_);
  }
  co_return co_await serve_when_committed(std::move(resumed_record));
}

// Serving needs no committed epoch start of a data log: reads name the final position, and later records
// follow the epoch start.
Task<Result<>> OwnershipGroup::resume_released(wire::Release release) {
  CO_ASSIGN_OR_RETURN(const auto starts, co_await start_released_epoch(std::move(release), State::kResuming));
  co_return co_await serve_when_committed(starts.front());
}

Task<Result<>> OwnershipGroup::serve_when_committed(Future<Result<>> resumed_record) {
  if (state_ == State::kResuming && (!is_guard_enabled("resumed_record") || co_await resumed_record.wait()) &&
      state_ == State::kResuming) {
    // A source in doubt needs this to report the handoff as completed.
    ownership_log_->find_leader()->announce_commit();
    start_serving();
  }
  // If an abandoned promise blocks the record, the OWNED record of the reacquisition replaces it.
  co_await wait_for_reacquisition();
  co_return check_state("resume", {State::kOwned});
}

Result<> OwnershipGroup::check_can_surrender() const {
  return check_state("surrender", {State::kUnowned, State::kPreparing, State::kPrepared, State::kResuming});
}

Task<Result<>> OwnershipGroup::surrender() {
  if (has_ended()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_can_surrender());
  const ScopeExit end_surrendered([this] { end_ownership(State::kEnded, "it gave up the handoff"); });
  if (state_ == State::kUnowned) {
    co_return {};
  }
  set_state(State::kSurrendering);
  // The epoch's first record must commit now, so that a second use of the release is detected. A failure
  // means that another holder has fenced this one, which makes the record unnecessary.
  const WindowRecord* prepared = ownership_log_->find_leader()->find_last_uncommitted_record();
  if (prepared == nullptr || co_await prepared->completion.wait()) {
    const auto surrendered =
        ownership_log_->append_metadata(encode_record(wire::OWNERSHIP_STATE_SURRENDERED));
    exempt_handoff_records(*ownership_log_);
    std::ignore = co_await surrendered.wait();
  }
  co_return {};
}

}  // namespace handoff::replication
||||||| 3101ec1
Task<Result<>> OwnershipGroup::acquire_released(wire::Release release) {
  CO_ASSIGN_OR_RETURN(const auto starts,
                      co_await start_released_epoch(std::move(release), State::kPreparing));
  for (const Future<Result<>>& start : starts) {
    CO_RETURN_IF_ERROR(co_await start.wait());
  }
  CO_RETURN_IF_ERROR(check_state("acquire", {State::kPreparing}));
  set_state(State::kPrepared);
  co_return {};
}

Task<Result<>> OwnershipGroup::record_resumed() {
  Future<Result<>> resumed_record;
  if (state_ == State::kPrepared || state_ == State::kResuming) {
    set_state(State::kResuming);
    resumed_record = ownership_log_->append_metadata(encode_record(wire::OWNERSHIP_STATE_RESUMED));
  }
  co_return co_await serve_when_committed(std::move(resumed_record));
}

// Serving needs no committed epoch start of a data log: reads name the final position, and later records
// follow the epoch start.
Task<Result<>> OwnershipGroup::resume_released(wire::Release release) {
  CO_ASSIGN_OR_RETURN(const auto starts, co_await start_released_epoch(std::move(release), State::kResuming));
  co_return co_await serve_when_committed(starts.front());
}

Task<Result<>> OwnershipGroup::serve_when_committed(Future<Result<>> resumed_record) {
  if (state_ == State::kResuming && (!is_guard_enabled("resumed_record") || co_await resumed_record.wait()) &&
      state_ == State::kResuming) {
    start_serving();
  }
  // If an abandoned promise blocks the record, the OWNED record of the reacquisition replaces it.
  co_await wait_for_reacquisition();
  co_return check_state("resume", {State::kOwned});
}

Result<> OwnershipGroup::check_can_surrender() const {
  return check_state("surrender", {State::kUnowned, State::kPreparing, State::kPrepared, State::kResuming});
}

Task<Result<>> OwnershipGroup::surrender() {
  if (has_ended()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_can_surrender());
  const ScopeExit end_surrendered([this] { end_ownership(State::kEnded, "it gave up the handoff"); });
  if (state_ == State::kUnowned) {
    co_return {};
  }
  set_state(State::kReleasing);
  // The epoch's first record must commit now, so that a second use of the release is detected. A failure
  // means that another holder has fenced this one, which makes the record unnecessary.
  const WindowRecord* prepared = ownership_log_->find_leader()->find_last_uncommitted_record();
  if (prepared == nullptr || co_await prepared->completion.wait()) {
    std::ignore =
        co_await ownership_log_->append_metadata(encode_record(wire::OWNERSHIP_STATE_SURRENDERED)).wait();
  }
  co_return {};
}

}  // namespace handoff::replication
=======
}  // namespace handoff::ownership
>>>>>>> f59c5a9
