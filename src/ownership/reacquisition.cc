#include "ownership/reacquisition.h"

#include "base/common/guards.h"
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

ServerId get_server_id(const Vote& vote) { return ServerId(vote.replica->server.server_id()); }

}  // namespace

Reacquisition::Reacquisition(Holder& holder)
    : holder_(holder), logs_(holder.get_logs()), machine_(holder.get_machine()) {}

void Reacquisition::start_with_fence(Fence fence) {
  machine_.start_reacquisition(get_time());
  recovery_.cancel_all();
  logs_.get_ownership_log().stop_leading({ErrorCode::kCancelled, "the release was aborted"});
  recovery_.spawn(recover_ownership(fence));
}

void Reacquisition::start_if_healthy(std::string_view purpose, Epoch min_epoch) {
  if (machine_.is_in<Owned>() && logs_.get_rejecting_epoch() == 0 && logs_.check_quorum_health()) {
    const Epoch epoch = machine_.get_epoch();
    log_info("starting a new epoch {}: group_id={} epoch={}", purpose, logs_.get_group_id(), epoch);
    start_with_fence(make_election_fence(epoch, std::max(epoch, min_epoch) - 1));
  }
}

Task<> Reacquisition::wait_until_finished() {
  while (machine_.find_interruption() != nullptr) {
    co_await holder_.wait_for_change();
  }
}

Displacement Reacquisition::get_displacement(const Vote& vote) const {
  return machine_.get_displacement(vote.state, get_server_id(vote));
}

bool Reacquisition::is_unconfirmed_record(const Vote& vote) const {
  return get_displacement(vote) == Displacement::kUnconfirmed;
}

bool Reacquisition::end_if_displaced(const QuorumResponse& poll) {
  if (poll.is_deleted) {
    machine_.end_ownership({Ended::kLost, "the disk was deleted"});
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
  machine_.end_ownership(machine_.make_displacement_end(vote->state));
  return true;
}

// Fails if another holder has served before it wrote the record at `position`.
Result<> Reacquisition::check_data_record(ReplicatedLog& log, wire::Position position) const {
  const Epoch epoch = machine_.get_epoch();
  // A destination starts its epoch directly after the final position, before it serves.
  const wire::Position epoch_start{epoch + kHandoffEpochOffset,
                                   log.get_replicas().get_read_floor().sequence + 1};
  if (position.epoch > log.get_checkpoint(epoch).max_epoch() && is_guard_enabled("restart_epoch_check") &&
      !(machine_.find_outgoing_handoff() != nullptr && position == epoch_start)) {
    return make_error(ErrorCode::kNotOwner, "another host has written to the disk: log_id={} record_epoch={}",
                      log.get_replicas().get_log_id(), position.epoch);
  }
  return {};
}

// A forced recovery of the ownership log may have erased a takeover, whose owner must not be fenced.
Task<bool> Reacquisition::probe_data_logs() {
  const auto logs = logs_.get_data_logs();
  std::vector<Task<QuorumResponse>> probes;
  probes.reserve(logs.size());
  for (ReplicatedLog* log : logs) {
    probes.push_back(probe_replicas(log->get_replicas()));
  }
  const std::vector<QuorumResponse> polls = co_await collect_results(std::move(probes));
  for (size_t index = 0; index < polls.size(); ++index) {
    if (polls[index].is_deleted) {
      machine_.end_ownership({Ended::kLost, "the disk was deleted"});
    }
    for (const Vote& vote : polls[index].votes) {
      if (const Result<> checked = check_data_record(*logs[index], vote.get_last_position()); !checked) {
        machine_.end_ownership({Ended::kLost, checked.error().message});
      }
    }
  }
  co_return !machine_.is_in<Ended>() &&
      std::ranges::all_of(polls, [](const QuorumResponse& poll) { return poll.has_quorum(); });
}

void Reacquisition::schedule_rejection_check() {
  if (rejection_check_.empty()) {
    rejection_check_.spawn([this]() -> Task<> { co_return check_rejections(); });
  }
}

void Reacquisition::cancel_tasks() {
  recovery_.cancel_all();
  rejection_check_.cancel_all();
  takeover_timer_.cancel_all();
}

bool Reacquisition::is_epoch_outdated() const {
  return machine_.get_epoch() < get_min_epoch(logs_.get_owned_logs());
}

// The owner knows where its logs end only as long as no other holder can have committed a record. Every
// quorum that the owner trusts has a replica with such a holder's promise, except for a handoff's
// destination.
void Reacquisition::forget_end_above(Epoch promised_epoch) {
  const uint64_t offset = machine_.find_outgoing_handoff() != nullptr ? kHandoffEpochOffset : 0;
  if (promised_epoch > machine_.get_epoch() + offset) {
    logs_.get_ownership_log().get_replicas().set_read_floor_as_end(false);
  }
}

void Reacquisition::record_fenced_replicas(const QuorumResponse& poll) {
  for (const Vote& vote : poll.votes) {
    if (vote.is_accepted && vote.get_contribution() >= wire::Contribution::kVirtualVote) {
      machine_.record_fenced_replica(vote.state, get_server_id(vote));
    }
  }
}

void Reacquisition::check_rejections() {
  // These states expect the next holder's epoch.
  if (machine_.is_in<Released, Detached>()) {
    return;
  }
  for (ReplicatedLog* log : logs_.get_owned_logs()) {
    const replication::LogLeader* leader = log->find_leader();
    if (leader == nullptr) {
      continue;
    }
    const RejectingLog rejecting_log{.is_ownership_log = log == &logs_.get_ownership_log(),
                                     .has_accepting_quorum = leader->has_accepting_quorum()};
    for (const wire::LogResponse& rejection : leader->list_rejections()) {
      // The data logs show whether the lost ownership records include a successor's.
      if (rejection.status() == wire::LOG_STATUS_BEHIND && rejecting_log.is_ownership_log &&
          machine_.can_reacquire()) {
        return start_with_fence(make_election_fence(machine_.get_epoch()));
      }
      if (const auto end = machine_.find_rejection_end(rejection, rejecting_log)) {
        return machine_.end_ownership(*end);
      }
    }
  }
  if (takeover_timer_.empty()) {
    takeover_timer_.spawn(supersede_failed_takeover());
  } else if (is_epoch_outdated()) {
    holder_.get_change_condition().notify_all();
  }
}

// A promise cannot be withdrawn, so the owner regains the replicas that a failed takeover has fenced by
// moving to a still higher epoch. It waits first, so that it does not compete with a takeover that is in
// progress. A replica that has rejected this epoch gets no further append, so only probes find that
// takeover's record. It also moves above the minimum epoch of a forced recovery, which needs no wait.
Task<> Reacquisition::supersede_failed_takeover() {
  const VotePredicate is_undisplaced = [this](const Vote& vote) {
    return get_displacement(vote) == Displacement::kNone;
  };
  const VotePredicate is_decisive = [this](const Vote& vote) { return !is_unconfirmed_record(vote); };
  Epoch promised_epoch;
  TimePoint deadline = kNoDeadline;
  Backoff backoff(10ms, wire::kHeartbeatInterval);
  while (logs_.get_rejecting_epoch() != 0 || is_epoch_outdated()) {
    const Epoch rejecting_epoch = logs_.get_rejecting_epoch();
    const Epoch probed_epoch = machine_.can_reacquire() ? machine_.get_epoch() : Epoch();
    forget_end_above(std::max(rejecting_epoch, promised_epoch));
    const QuorumResponse poll =
        co_await probe_replicas(logs_.get_ownership_log().get_replicas(), is_decisive);
    // Source::resolve_in_doubt decides for a released group.
    if (!machine_.is_in<Released, Detached>() && end_if_displaced(poll)) {
      co_return;
    }
    if (const Epoch epoch = std::max(rejecting_epoch, poll.get_max_promised_epoch());
        epoch > promised_epoch) {
      promised_epoch = epoch;
      deadline = get_time() + kTakeoverTimeout;
    }
    const Epoch epoch = machine_.get_epoch();
    const bool has_competitor = epoch < promised_epoch || logs_.get_rejecting_epoch() != 0;
    // A reacquisition stops all disks until every log has a quorum.
    const bool is_due = has_competitor ? get_time() >= deadline : logs_.check_quorum_health();
    if (is_due && machine_.can_reacquire() && epoch == probed_epoch &&
        (epoch < promised_epoch || is_epoch_outdated()) && poll.has_quorum(is_undisplaced)) {
      log_info("{}: group_id={} epoch={} promised_epoch={}",
               has_competitor ? "superseding a failed takeover" : "skipping epochs after a forced recovery",
               logs_.get_group_id(), epoch, promised_epoch);
      start_with_fence(
          make_election_fence(std::max(epoch, promised_epoch), get_min_epoch(logs_.get_owned_logs())));
    }
    const TimePoint probe_time = get_time() + backoff.take_delay();
    const TimePoint wake_time = get_time() < deadline ? std::min(probe_time, deadline) : probe_time;
    // Writes wait below the minimum epoch, so the backoff ends as soon as a reacquisition becomes possible.
    while (get_time() < wake_time &&
           !(is_epoch_outdated() && machine_.can_reacquire() && machine_.get_epoch() != probed_epoch)) {
      co_await holder_.get_change_condition().wait_until(wake_time);
    }
  }
}

// No lease is awaited: a holder serves only after committing a record, which recovery would find.
Task<> Reacquisition::recover_ownership(Fence fence) {
  Backoff backoff(1ms, 200ms);
  Epoch conflicting_epoch;
  TimePoint conflict_deadline = kNoDeadline;
  TimePoint doubt_deadline = kNoDeadline;
  // A record that a fenced quorum lacks has not committed, so its writer has not served.
  const VotePredicate is_unconfirmed = std::bind_front(&Reacquisition::is_unconfirmed_record, this);
  while (true) {
    forget_end_above(fence.max_promised_epoch);
    auto [poll, tail] = co_await recover_ownership_log(logs_.get_ownership_log().get_replicas(), fence,
                                                       std::not_fn(is_unconfirmed));
    if (end_if_displaced(poll)) {
      co_return;
    }
    const auto unconfirmed_vote = std::ranges::find_if(poll.votes, is_unconfirmed);
    if (tail && unconfirmed_vote == poll.votes.end()) {
      machine_.inherit_pin(decode_pin(decode_ownership_record(poll.find_most_advanced()->state)));
      co_return co_await commit_reacquisition(fence.epoch, std::move(*tail));
    }
    record_fenced_replicas(poll);
    if (machine_.is_outgoing_handoff_undecided() && tail) {
      doubt_deadline = std::min(doubt_deadline, get_time() + kInDoubtTimeout);
      if (get_time() >= doubt_deadline) {
        co_return machine_.end_ownership(machine_.make_displacement_end(unconfirmed_vote->state));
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

// Precondition: a quorum that has promised `epoch` has no record of another holder that may have served.
Task<> Reacquisition::commit_reacquisition(Epoch epoch, replication::LogTail ownership_tail) {
  machine_.record_handoff_abort();
  for (Backoff backoff(1ms, 200ms); !co_await probe_data_logs();) {
    co_await backoff.wait_for_retry();
  }
  const Result<> status = co_await holder_.start_recovered_epoch(epoch, std::move(ownership_tail));
  co_return status ? holder_.start_serving() : machine_.end_ownership({Ended::kLost, status.error().message});
}

}  // namespace handoff::ownership
