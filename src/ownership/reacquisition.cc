#include "ownership/reacquisition.h"

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "ownership/election.h"
#include "ownership/holder.h"
#include "protocol/limits.h"
#include "replication/recovery.h"

namespace handoff::ownership {
namespace {

// A takeover that has written no record this long after its fence has failed.
constexpr Duration kTakeoverTimeout = wire::kLeaseDuration + 2s;
// With the wait for the destination's lease, a source in doubt keeps its guest paused for 30 s.
constexpr Duration kInDoubtTimeout = 30s - wire::kLeaseDuration;

}  // namespace

Reacquisition::Reacquisition(Holder& holder)
    : holder_(holder), logs_(holder.get_logs()), machine_(holder.get_machine()) {}

void Reacquisition::start_with_fence(Fence fence) {
  machine_.start_reacquisition();
  logs_.get_ownership_log().stop_leading({ErrorCode::kCancelled, "the release was aborted"});
  recovery_.spawn(recover_ownership(fence));
}

Task<> Reacquisition::wait_until_finished() {
  while (machine_.is_in<Reacquiring, Acquiring>()) {
    co_await holder_.wait_for_change();
  }
}

bool Reacquisition::end_if_displaced(const QuorumResponse& poll) {
  std::optional<Ended> end;
  if (poll.is_deleted) {
    end = {Ended::kLost, "the disk was deleted"};
  } else if (const Vote* vote = poll.find_most_advanced(false)) {
    end = machine_.find_displacement(decode_ownership_record(vote->state));
  }
  if (end) {
    machine_.end_ownership(*end);
  }
  return end.has_value();
}

void Reacquisition::schedule_rejection_check() {
  if (rejection_check_.empty()) {
    rejection_check_.spawn([this]() -> Task<> { co_return check_rejections(); });
  }
}

<<<<<<< released
// Whether the end of the ownership would cost a guest or its unflushed writes.
bool OwnershipGroup::may_have_guest() const {
  return state_ == State::kResuming || state_ == State::kOwned || state_ == State::kDraining ||
         state_ == State::kReleasing || state_ == State::kReacquiring;
}

// A reacquisition that has not sent its record yet raises its own fence.
bool OwnershipGroup::can_reacquire() const {
  return may_have_guest() && ownership_log_->find_leader() != nullptr;
}

void OwnershipGroup::check_rejections() {
  if (state_ == State::kReleased) {
||||||| 3101ec1
void OwnershipGroup::check_rejections() {
  if (state_ == State::kReleased) {
=======
void Reacquisition::cancel_tasks() {
  recovery_.cancel_all();
  rejection_check_.cancel_all();
  takeover_timer_.cancel_all();
}

void Reacquisition::check_rejections() {
  // These states expect the next holder's epoch.
  if (machine_.is_in<Released, Detached>()) {
>>>>>>> f59c5a9
    return;
  }
<<<<<<< released
  for (ReplicatedLog* log : logs_) {
    const LogLeader* leader = log->find_leader();
||||||| 3101ec1
  // Only the aborting source of this group's handoff fences at the next epoch. It stops if it finds
  // RESUMED.
  const bool is_fenced_by_source =
      can_reacquire() && get_rejecting_epoch() == epoch_ - kHandoffEpochOffset + kAbortEpochOffset;
  for (ReplicatedLog* log : logs_) {
    const LogLeader* leader = log->find_leader();
=======
  const Epoch rejecting_epoch = logs_.get_rejecting_epoch();
  for (ReplicatedLog* log : logs_.get_owned_logs()) {
    const replication::LogLeader* leader = log->find_leader();
>>>>>>> f59c5a9
    if (leader == nullptr) {
      continue;
    }
    for (const wire::LogResponse& rejection : leader->list_rejections()) {
<<<<<<< released
      const wire::ReplicaState& state = rejection.state();
      if (rejection.status() == wire::LOG_STATUS_DELETED) {
        return end_ownership(State::kLost, "the disk was deleted");
      }
      if (rejection.status() == wire::LOG_STATUS_BEHIND) {
        // The data logs show whether the lost ownership records include a successor's.
        if (log == ownership_log_.get() && may_have_guest()) {
          return start_reacquisition(make_election_fence(epoch_));
        }
        return end_ownership(State::kLost, "storage was recovered without some of the flushed writes");
      }
      // A holder serves, and touches a data log, only after its ownership record has committed.
      if (log == ownership_log_.get() && may_have_guest()) {
        if (const Vote vote{.state = state}; get_displacement(vote) == Displacement::kConfirmed) {
          return end_displaced_ownership(vote);
        }
      } else if (state.last().epoch() > epoch_ || !leader->has_accepting_quorum()) {
        return end_ownership(State::kLost,
                             describe_takeover(state.holder().host_name(), state.promised_epoch()));
||||||| 3101ec1
      const wire::ReplicaState& state = rejection.state();
      if (rejection.status() == wire::LOG_STATUS_DELETED) {
        return end_ownership(State::kLost, "the disk was deleted");
      }
      if (rejection.status() == wire::LOG_STATUS_BEHIND) {
        return end_ownership(State::kLost, "storage was recovered without some of the flushed writes");
      }
      // A record of a higher epoch proves that a quorum has promised that epoch.
      if (state.last().epoch() > epoch_ || (!leader->has_accepting_quorum() && !is_fenced_by_source)) {
        return end_ownership(State::kLost,
                             describe_takeover(state.holder().host_name(), state.promised_epoch()));
=======
      if (const auto end =
              machine_.find_displacement(rejection, leader->has_accepting_quorum(), rejecting_epoch)) {
        return machine_.end_ownership(*end);
>>>>>>> f59c5a9
      }
    }
  }
  if (takeover_timer_.empty()) {
    takeover_timer_.spawn(supersede_failed_takeover());
  } else if (epoch_ < get_min_epoch(logs_)) {
    changed_.notify_all();
  }
}

<<<<<<< released
// Returns nullopt if the poll has ended the ownership. resolve_in_doubt decides for a released group.
Task<std::optional<QuorumResponse>> OwnershipGroup::probe_for_displacement() {
  QuorumResponse poll = co_await probe_replicas(
      ownership_log_->get_replicas(), [this](const Vote& vote) { return !is_unconfirmed_record(vote); });
  if (state_ != State::kReleased && end_if_displaced(poll)) {
    co_return std::nullopt;
  }
  co_return std::move(poll);
}

// A promise cannot be withdrawn, so the owner regains the replicas that a failed takeover has fenced by
// moving to a still higher epoch. It waits first, so that it does not compete with a takeover that is in
// progress. A replica that has rejected this epoch gets no further append, so only probes find that
// takeover's record. It also moves above the minimum epoch of a forced recovery, which needs no wait.
Task<> OwnershipGroup::supersede_failed_takeover() {
  const VotePredicate is_undisplaced = [this](const Vote& vote) {
    return get_displacement(vote) == Displacement::kNone;
  };
  uint64_t promised_epoch = 0;
  TimePoint deadline = kNoDeadline;
  Backoff backoff(10ms, wire::kHeartbeatInterval);
  const auto is_epoch_outdated = [this] { return epoch_ < get_min_epoch(logs_); };
  while (get_rejecting_epoch() != 0 || is_epoch_outdated()) {
    const uint64_t rejecting_epoch = get_rejecting_epoch();
    const uint64_t probed_epoch = can_reacquire() ? epoch_ : 0;
    forget_end_above(std::max(rejecting_epoch, promised_epoch));
    const std::optional<QuorumResponse> poll = co_await probe_for_displacement();
    if (!poll) {
      co_return;
||||||| 3101ec1
// A promise cannot be withdrawn, so the owner regains a replica that a failed takeover has fenced by moving
// to a still higher epoch. It waits first, so that it does not compete with a takeover that is in progress.
Task<> OwnershipGroup::supersede_failed_takeover() {
  while (const uint64_t rejecting_epoch = get_rejecting_epoch()) {
    ReplicaSet& replicas = ownership_log_->get_replicas();
    const uint64_t promised_epoch =
        std::max(rejecting_epoch, (co_await probe_replicas(replicas)).get_max_promised_epoch());
    co_await sleep_for(kTakeoverTimeout);
    const uint64_t probed_epoch = can_reacquire() ? epoch_ : 0;
    const QuorumResponse poll = co_await probe_replicas(replicas);
    if (!can_reacquire() || epoch_ != probed_epoch || epoch_ >= promised_epoch) {
      continue;
=======
// A promise cannot be withdrawn, so the owner regains a replica that a failed takeover has fenced by moving
// to a still higher epoch. It waits first, so that it does not compete with a takeover that is in progress.
Task<> Reacquisition::supersede_failed_takeover() {
  const auto can_reacquire = [this] { return machine_.is_in<Owned, Resuming>(); };
  while (const Epoch rejecting_epoch = logs_.get_rejecting_epoch()) {
    replication::ReplicaSet& replicas = logs_.get_ownership_log().get_replicas();
    const Epoch promised_epoch =
        std::max(rejecting_epoch, (co_await probe_replicas(replicas)).get_max_promised_epoch());
    co_await sleep_for(kTakeoverTimeout);
    const Epoch probed_epoch = can_reacquire() ? machine_.get_epoch() : Epoch();
    const QuorumResponse poll = co_await probe_replicas(replicas);
    if (!can_reacquire() || machine_.get_epoch() != probed_epoch || probed_epoch >= promised_epoch) {
      continue;
>>>>>>> f59c5a9
    }
<<<<<<< released
    if (const uint64_t epoch = std::max(rejecting_epoch, poll->get_max_promised_epoch());
        epoch > promised_epoch) {
      promised_epoch = epoch;
      deadline = get_time() + kTakeoverTimeout;
    }
    const bool has_competitor = epoch_ < promised_epoch || get_rejecting_epoch() != 0;
    // A reacquisition stops all disks until every log has a quorum.
    const bool is_due = has_competitor ? get_time() >= deadline : is_quorum_reachable();
    if (is_due && can_reacquire() && epoch_ == probed_epoch &&
        (epoch_ < promised_epoch || is_epoch_outdated()) && poll->has_quorum(is_undisplaced)) {
      log_info("{}: group_id={} epoch={} promised_epoch={}",
               has_competitor ? "superseding a failed takeover" : "skipping epochs after a forced recovery",
               layout_.group_id(), epoch_, promised_epoch);
      start_reacquisition(make_election_fence(std::max(epoch_, promised_epoch), get_min_epoch(logs_)));
    }
    const TimePoint probe_time = get_time() + backoff.take_delay();
    const TimePoint wake_time = get_time() < deadline ? std::min(probe_time, deadline) : probe_time;
    // Writes wait below the minimum epoch, so the backoff ends as soon as a reacquisition becomes possible.
    while (get_time() < wake_time && !(is_epoch_outdated() && can_reacquire() && epoch_ != probed_epoch)) {
      co_await changed_.wait_until(wake_time);
||||||| 3101ec1
    if (!end_if_displaced(poll) && poll.has_quorum() && poll.get_max_promised_epoch() <= promised_epoch) {
      log_info("superseding a failed takeover: group_id={} epoch={} promised_epoch={}", layout_.group_id(),
               epoch_, promised_epoch);
      start_reacquisition(make_election_fence(promised_epoch));
      co_await wait_for_reacquisition();
=======
    if (!end_if_displaced(poll) && poll.has_quorum() && poll.get_max_promised_epoch() <= promised_epoch) {
      log_info("superseding a failed takeover: group_id={} epoch={} promised_epoch={}", logs_.get_group_id(),
               probed_epoch, promised_epoch);
      start_with_fence(make_election_fence(promised_epoch));
      co_await wait_until_finished();
>>>>>>> f59c5a9
    }
  }
}

<<<<<<< released
OwnershipGroup::Displacement OwnershipGroup::get_displacement(const Vote& vote) const {
  const wire::ReplicaState& state = vote.state;
  if (state.last().epoch() <= epoch_ || !is_guard_enabled("reacquisition_check")) {
    return Displacement::kNone;
  }
  const wire::OwnershipState record_state = decode_ownership_record(vote).state();
  if (outgoing_migration_id_ && state.last().epoch() == epoch_ + kHandoffEpochOffset) {
    if (is_commit_revoked_ || record_state == wire::OWNERSHIP_STATE_PREPARED ||
        record_state == wire::OWNERSHIP_STATE_SURRENDERED) {
      return Displacement::kNone;
    }
    if (record_state == wire::OWNERSHIP_STATE_RESUMED &&
        state.committed().sequence() < state.last().sequence()) {
      // A fenced replica can copy the record from a peer, but cannot acknowledge it to the destination.
      const bool is_copy = vote.replica && fenced_replicas_.contains({state.membership().number(),
                                                                      vote.replica->server.server_id()});
      return is_copy ? Displacement::kNone : Displacement::kUnconfirmed;
    }
  }
  return record_state == wire::OWNERSHIP_STATE_OWNED && state.committed().epoch() < state.last().epoch()
             ? Displacement::kUnconfirmed
             : Displacement::kConfirmed;
}

bool OwnershipGroup::is_unconfirmed_record(const Vote& vote) const {
  return get_displacement(vote) == Displacement::kUnconfirmed;
}

void OwnershipGroup::record_fenced_replicas(const QuorumResponse& poll) {
  for (const Vote& vote : poll.votes) {
    if (vote.is_accepted && vote.get_contribution() >= wire::Contribution::kVirtualVote &&
        get_displacement(vote) == Displacement::kNone) {
      fenced_replicas_.emplace(vote.state.membership().number(), vote.replica->server.server_id());
    }
  }
}

// Ends ownership and returns true if `poll` shows that another holder has served, or that no quorum is left
// that could show the opposite.
bool OwnershipGroup::end_if_displaced(const QuorumResponse& poll) {
  if (poll.is_deleted) {
    end_ownership(State::kLost, "the disk was deleted");
    return true;
  }
  const auto get_rank = [this](const Vote& vote) {
    return std::pair(get_displacement(vote), vote.get_last_position());
  };
  const auto vote = std::ranges::max_element(poll.votes, {}, get_rank);
  const auto is_displacing = [this](const Vote& other) {
    return get_displacement(other) != Displacement::kNone;
  };
  if (vote == poll.votes.end() ||
      (get_displacement(*vote) != Displacement::kConfirmed && !poll.is_in_every_quorum(is_displacing))) {
    return false;
  }
  end_displaced_ownership(*vote);
  return true;
}

void OwnershipGroup::end_displaced_ownership(const Vote& vote) {
  const wire::OwnershipRecord record = decode_ownership_record(vote);
  // A record at the abort epoch was written by the destination of the next handoff.
  const bool is_destination = outgoing_migration_id_ && (record.epoch() <= epoch_ + kAbortEpochOffset ||
                                                         record.migration_id() == *outgoing_migration_id_);
  if (!is_destination) {
    return end_ownership(State::kLost, describe_takeover(record.host_name(), record.epoch()));
  }
  if (is_unconfirmed_record(vote)) {
    return end_ownership(State::kLost,
                         "storage does not show whether the destination of the handoff has resumed");
  }
  has_destination_resumed_ = true;
  end_ownership(State::kEnded, "the destination of the handoff has resumed");
}

wire::LogCheckpoints OwnershipGroup::list_checkpoints() const {
  wire::LogCheckpoints checkpoints;
  for (const ReplicatedLog* log : data_logs_) {
    *checkpoints.add_logs() = log->get_checkpoint(epoch_);
  }
  return checkpoints;
}

// Fails if another holder has served before it wrote the record at `position`.
Result<> OwnershipGroup::check_data_record(ReplicatedLog& log, wire::Position position) const {
  RETURN_IF_ERROR(log.check_record_epoch(position));
  // A destination starts its epoch directly after the final position, before it serves.
  const wire::Position epoch_start{epoch_ + kHandoffEpochOffset,
                                   log.get_replicas().get_read_floor().sequence + 1};
  if (position.epoch > epoch_ && !(outgoing_migration_id_ && position == epoch_start)) {
    return make_error(ErrorCode::kNotOwner, "another host has written to the disk: log_id={} record_epoch={}",
                      log.get_replicas().get_log_id(), position.epoch);
  }
  return {};
}

// A forced recovery of the ownership log may have erased a takeover, whose owner must not be fenced.
Task<bool> OwnershipGroup::probe_data_logs() {
  std::vector<Task<QuorumResponse>> probes;
  probes.reserve(data_logs_.size());
  for (ReplicatedLog* log : data_logs_) {
    probes.push_back(probe_replicas(log->get_replicas()));
  }
  const std::vector<QuorumResponse> polls = co_await collect_results(std::move(probes));
  for (size_t index = 0; index < polls.size(); ++index) {
    if (polls[index].is_deleted) {
      end_ownership(State::kLost, "the disk was deleted");
    }
    for (const Vote& vote : polls[index].votes) {
      if (const Result<> checked = check_data_record(*data_logs_[index], vote.get_last_position());
          !checked) {
        end_ownership(State::kLost, checked.error().message);
      }
    }
  }
  co_return !has_ended() &&
      std::ranges::all_of(polls, [](const QuorumResponse& poll) { return poll.has_quorum(); });
}

Task<Result<>> OwnershipGroup::reacquire_after_restart(uint64_t last_epoch,
                                                       wire::LogCheckpoints checkpoints) {
  CO_RETURN_IF_ERROR(check_state("reacquire", {State::kUnowned}));
  epoch_ = last_epoch;
  for (ReplicatedLog* log : data_logs_) {
    const auto checkpoint =
        std::ranges::find(checkpoints.logs(), log->get_replicas().get_log_id(), &wire::LogCheckpoint::log_id);
    log->restore_checkpoint(checkpoint != checkpoints.logs().end() ? *checkpoint
                                                                   : log->get_checkpoint(epoch_));
  }
  // With its checkpoints, this process knows the end of each log as well as the earlier one did.
  if (!checkpoints.logs().empty()) {
    for (ReplicatedLog* log : logs_) {
      log->get_replicas().set_epoch(last_epoch);
    }
    set_read_floors_as_ends(true);
  }
  set_state(State::kAcquiring);
  for (Backoff backoff(1ms, 200ms); state_ == State::kAcquiring;) {
    const QuorumResponse poll = co_await probe_replicas(ownership_log_->get_replicas());
    if (!end_if_displaced(poll) && poll.has_quorum() && co_await probe_data_logs()) {
      const uint64_t promised_epoch = std::max(last_epoch, poll.get_max_promised_epoch());
      start_reacquisition(make_election_fence(promised_epoch, get_min_epoch(logs_)));
    } else {
      co_await backoff.wait_for_retry();
    }
  }
  co_await wait_for_reacquisition();
  co_return check_state("reacquire", {State::kOwned});
}

// The owner knows where its logs end only as long as no other holder can have committed a record. Every
// quorum that the owner trusts has a replica with such a holder's promise, except for a handoff's
// destination.
void OwnershipGroup::forget_end_above(uint64_t promised_epoch) {
  if (promised_epoch > epoch_ + (outgoing_migration_id_ ? kHandoffEpochOffset : 0)) {
    ownership_log_->get_replicas().set_read_floor_as_end(false);
  }
}

// The task belongs to the group, so that cancelling a caller never repeats the recovery of a started epoch.
void OwnershipGroup::start_reacquisition(Fence fence) {
  if (state_ != State::kReacquiring) {
    reacquisition_start_time_ = get_time();
  }
  set_state(State::kReacquiring);
  reacquisition_.cancel_all();
  ownership_log_->stop_leading({ErrorCode::kCancelled, "the release was aborted"});
  reacquisition_.spawn(run_reacquisition(fence));
}

||||||| 3101ec1
// Whether `vote` ends with the destination's RESUMED record, and does not show that it has committed.
bool OwnershipGroup::is_unconfirmed_resume(const Vote& vote) const {
  return !is_commit_revoked_ && vote.state.last().epoch() == epoch_ + kHandoffEpochOffset &&
         vote.state.committed().sequence() < vote.state.last().sequence() &&
         decode_ownership_record(vote).state() == wire::OWNERSHIP_STATE_RESUMED;
}

// Ends ownership and returns true if `poll` contains a record after which another holder may have served.
bool OwnershipGroup::end_if_displaced(const QuorumResponse& poll) {
  if (poll.is_deleted) {
    end_ownership(State::kLost, "the disk was deleted");
    return true;
  }
  const Vote* vote = poll.find_most_advanced(false);
  if (vote == nullptr || vote->state.last().epoch() <= epoch_ || !is_guard_enabled("reacquisition_check")) {
    return false;
  }
  const wire::OwnershipRecord record = decode_ownership_record(*vote);
  if (outgoing_migration_id_) {
    if (record.epoch() == epoch_ + kHandoffEpochOffset &&
        (is_commit_revoked_ || record.state() == wire::OWNERSHIP_STATE_PREPARED ||
         record.state() == wire::OWNERSHIP_STATE_SURRENDERED)) {
      return false;
    }
    // A record at the abort epoch was written by the destination of the next handoff.
    has_destination_resumed_ =
        record.epoch() <= epoch_ + kAbortEpochOffset || record.migration_id() == *outgoing_migration_id_;
  }
  if (has_destination_resumed_) {
    end_ownership(State::kEnded, "the destination of the handoff has resumed");
  } else {
    end_ownership(State::kLost, describe_takeover(record.host_name(), record.epoch()));
  }
  return true;
}

Task<Result<>> OwnershipGroup::reacquire_after_restart(uint64_t last_epoch) {
  CO_RETURN_IF_ERROR(check_state("reacquire", {State::kUnowned}));
  epoch_ = last_epoch;
  set_state(State::kAcquiring);
  for (Backoff backoff(1ms, 200ms); state_ == State::kAcquiring;) {
    const QuorumResponse poll = co_await probe_replicas(ownership_log_->get_replicas());
    if (!end_if_displaced(poll) && poll.has_quorum()) {
      const uint64_t promised_epoch = std::max(last_epoch, poll.get_max_promised_epoch());
      start_reacquisition(make_election_fence(promised_epoch));
    } else {
      co_await backoff.wait_for_retry();
    }
  }
  co_await wait_for_reacquisition();
  co_return check_state("reacquire", {State::kOwned});
}

// The task belongs to the group, so that cancelling a caller never repeats the recovery of a started epoch.
void OwnershipGroup::start_reacquisition(Fence fence) {
  set_state(State::kReacquiring);
  ownership_log_->stop_leading({ErrorCode::kCancelled, "the release was aborted"});
  reacquisition_.spawn(run_reacquisition(fence));
}

=======
>>>>>>> f59c5a9
// No lease is awaited: a holder serves only after committing a record, which recovery would find.
Task<> Reacquisition::recover_ownership(Fence fence) {
  Backoff backoff(1ms, 200ms);
  Epoch conflicting_epoch;
  TimePoint conflict_deadline = kNoDeadline;
<<<<<<< released
  TimePoint doubt_deadline = kNoDeadline;
  // A record that a fenced quorum lacks has not committed, so its writer has not served.
  const VotePredicate is_unconfirmed = std::bind_front(&OwnershipGroup::is_unconfirmed_record, this);
||||||| 3101ec1
  // A RESUMED record that a fenced quorum lacks has not committed, so the destination has not resumed.
  const auto lacks_resume = [this](const Vote& vote) { return !is_unconfirmed_resume(vote); };
=======
  // A RESUMED record that a fenced quorum lacks has not committed, so the destination has not resumed.
  const auto lacks_resume = [this](const Vote& vote) { return !machine_.is_unconfirmed_resume(vote.state); };
>>>>>>> f59c5a9
  while (true) {
<<<<<<< released
    forget_end_above(fence.max_promised_epoch);
    auto [poll, tail] =
        co_await recover_ownership_log(ownership_log_->get_replicas(), fence, std::not_fn(is_unconfirmed));
||||||| 3101ec1
    auto [poll, tail] = co_await recover_log(ownership_log_->get_replicas(), fence, lacks_resume);
=======
    auto [poll, tail] = co_await recover_log(logs_.get_ownership_log().get_replicas(), fence, lacks_resume);
>>>>>>> f59c5a9
    if (end_if_displaced(poll)) {
      co_return;
    }
<<<<<<< released
    const auto unconfirmed_vote = std::ranges::find_if(poll.votes, is_unconfirmed);
    if (tail && unconfirmed_vote == poll.votes.end()) {
      is_handoff_undecided_ = is_handoff_undecided_ && !outgoing_migration_id_;
      while (!co_await probe_data_logs()) {
        co_await backoff.wait_for_retry();
      }
      const Result<> status = co_await start_recovered_epoch(fence.epoch, std::move(*tail));
      co_return status ? start_serving() : end_ownership(State::kLost, status.error().message);
||||||| 3101ec1
    if (tail) {
      const Result<> status = co_await start_recovered_epoch(fence.epoch, std::move(*tail));
      co_return status ? start_serving() : end_ownership(State::kLost, status.error().message);
=======
    if (tail) {
      const Result<> status = co_await holder_.start_recovered_epoch(fence.epoch, std::move(*tail));
      co_return status ? machine_.start_serving()
                       : machine_.end_ownership({Ended::kLost, status.error().message});
>>>>>>> f59c5a9
    }
<<<<<<< released
    record_fenced_replicas(poll);
    if (is_handoff_undecided_ && outgoing_migration_id_ && tail) {
      doubt_deadline = std::min(doubt_deadline, get_time() + kInDoubtTimeout);
      if (get_time() >= doubt_deadline) {
        co_return end_displaced_ownership(*unconfirmed_vote);
||||||| 3101ec1
    for (const Vote& vote : poll.votes) {
      if (vote.state.promised_epoch() > fence.epoch && poll.is_superseded(fence.epoch)) {
        co_return end_ownership(
            State::kLost, describe_takeover(vote.state.holder().host_name(), vote.state.promised_epoch()));
=======
    for (const Vote& vote : poll.votes) {
      if (vote.state.promised_epoch() > fence.epoch && poll.is_superseded(fence.epoch)) {
        co_return machine_.end_ownership(
            make_takeover_loss(vote.state.holder().host_name(), Epoch(vote.state.promised_epoch())));
>>>>>>> f59c5a9
      }
    }
    for (const Vote& vote : poll.votes) {
      if (!vote.is_accepted && vote.state.promised_epoch() > conflicting_epoch) {
        conflicting_epoch = Epoch(vote.state.promised_epoch());
        conflict_deadline = get_time() + kTakeoverTimeout;
      }
    }
    // The only reachable quorum includes a replica that a failed takeover has fenced.
    if (poll.has_quorum() && get_time() >= conflict_deadline) {
      fence = make_election_fence(std::max(fence.epoch, conflicting_epoch));
      conflict_deadline = kNoDeadline;
    }
    co_await backoff.wait_for_retry();
  }
}

}  // namespace handoff::ownership
