// How an OwnershipGroup reacts to the promises and records of other holders.

#include "common/guards.h"
#include "common/log.h"
#include "io/combinators.h"
#include "protocol/limits.h"
#include "replication/election.h"
#include "replication/ownership_group.h"
#include "replication/recovery.h"

namespace handoff::replication {
namespace {

// A takeover that has written no record this long after its fence has failed.
constexpr Duration kTakeoverTimeout = wire::kLeaseDuration + 2s;
// With the wait for the destination's lease, a source in doubt keeps its guest paused for 30 s.
constexpr Duration kInDoubtTimeout = 30s - wire::kLeaseDuration;

std::string describe_takeover(const std::string& host_name, uint64_t epoch) {
  return fmt::format("{} took over at epoch {}", host_name.empty() ? "another host" : "host " + host_name,
                     epoch);
}

}  // namespace

// Returns the highest epoch in favor of which a replica rejects this group's epoch, or 0.
uint64_t OwnershipGroup::get_rejecting_epoch() const {
  uint64_t epoch = 0;
  for (ReplicatedLog* log : logs_) {
    if (const LogLeader* leader = log->find_leader()) {
      for (const wire::LogResponse& rejection : leader->list_rejections()) {
        epoch = std::max(epoch, rejection.state().promised_epoch());
      }
    }
  }
  return epoch;
}

void OwnershipGroup::schedule_rejection_check() {
  if (rejection_check_.empty()) {
    rejection_check_.spawn([this]() -> Task<> { co_return check_rejections(); });
  }
}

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
    return;
  }
  for (ReplicatedLog* log : logs_) {
    const LogLeader* leader = log->find_leader();
    if (leader == nullptr) {
      continue;
    }
    for (const wire::LogResponse& rejection : leader->list_rejections()) {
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
      }
    }
  }
  if (takeover_timer_.empty()) {
    takeover_timer_.spawn(supersede_failed_takeover());
  } else if (epoch_ < get_min_epoch(logs_)) {
    changed_.notify_all();
  }
}

// Returns nullopt if the poll has ended the ownership. resolve_in_doubt decides for a released group.
Task<std::optional<Poll>> OwnershipGroup::probe_for_displacement() {
  Poll poll = co_await probe_replicas(ownership_log_->get_replicas(),
                                      [this](const Vote& vote) { return !is_unconfirmed_record(vote); });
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
    const std::optional<Poll> poll = co_await probe_for_displacement();
    if (!poll) {
      co_return;
    }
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
    }
  }
}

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

void OwnershipGroup::record_fenced_replicas(const Poll& poll) {
  for (const Vote& vote : poll.votes) {
    if (vote.is_accepted && vote.get_contribution() >= wire::Contribution::kVirtualVote &&
        get_displacement(vote) == Displacement::kNone) {
      fenced_replicas_.emplace(vote.state.membership().number(), vote.replica->server.server_id());
    }
  }
}

// Ends ownership and returns true if `poll` shows that another holder has served, or that no quorum is left
// that could show the opposite.
bool OwnershipGroup::end_if_displaced(const Poll& poll) {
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
  std::vector<Task<Poll>> probes;
  probes.reserve(data_logs_.size());
  for (ReplicatedLog* log : data_logs_) {
    probes.push_back(probe_replicas(log->get_replicas()));
  }
  const std::vector<Poll> polls = co_await collect_results(std::move(probes));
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
  co_return !has_ended() && std::ranges::all_of(polls, [](const Poll& poll) { return poll.has_quorum(); });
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
    const Poll poll = co_await probe_replicas(ownership_log_->get_replicas());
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

// No lease is awaited: a holder serves only after committing a record, which recovery would find.
Task<> OwnershipGroup::run_reacquisition(Fence fence) {
  Backoff backoff(1ms, 200ms);
  uint64_t conflicting_epoch = 0;
  TimePoint conflict_deadline = kNoDeadline;
  TimePoint doubt_deadline = kNoDeadline;
  // A record that a fenced quorum lacks has not committed, so its writer has not served.
  const VotePredicate is_unconfirmed = std::bind_front(&OwnershipGroup::is_unconfirmed_record, this);
  while (true) {
    forget_end_above(fence.max_promised_epoch);
    auto [poll, tail] =
        co_await recover_ownership_log(ownership_log_->get_replicas(), fence, std::not_fn(is_unconfirmed));
    if (end_if_displaced(poll)) {
      co_return;
    }
    const auto unconfirmed_vote = std::ranges::find_if(poll.votes, is_unconfirmed);
    if (tail && unconfirmed_vote == poll.votes.end()) {
      is_handoff_undecided_ = is_handoff_undecided_ && !outgoing_migration_id_;
      while (!co_await probe_data_logs()) {
        co_await backoff.wait_for_retry();
      }
      const Result<> status = co_await start_recovered_epoch(fence.epoch, std::move(*tail));
      co_return status ? start_serving() : end_ownership(State::kLost, status.error().message);
    }
    record_fenced_replicas(poll);
    if (is_handoff_undecided_ && outgoing_migration_id_ && tail) {
      doubt_deadline = std::min(doubt_deadline, get_time() + kInDoubtTimeout);
      if (get_time() >= doubt_deadline) {
        co_return end_displaced_ownership(*unconfirmed_vote);
      }
    }
    for (const Vote& vote : poll.votes) {
      if (!vote.is_accepted && vote.state.promised_epoch() > conflicting_epoch) {
        conflicting_epoch = vote.state.promised_epoch();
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

}  // namespace handoff::replication
