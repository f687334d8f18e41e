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

void OwnershipGroup::check_rejections() {
  if (state_ == State::kReleased) {
    return;
  }
  // Only the aborting source of this group's handoff fences at the next epoch. It stops if it finds
  // RESUMED.
  const bool is_fenced_by_source =
      can_reacquire() && get_rejecting_epoch() == epoch_ - kHandoffEpochOffset + kAbortEpochOffset;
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
        return end_ownership(State::kLost, "storage was recovered without some of the flushed writes");
      }
      // A record of a higher epoch proves that a quorum has promised that epoch.
      if (state.last().epoch() > epoch_ || (!leader->has_accepting_quorum() && !is_fenced_by_source)) {
        return end_ownership(State::kLost,
                             describe_takeover(state.holder().host_name(), state.promised_epoch()));
      }
    }
  }
  if (takeover_timer_.empty()) {
    takeover_timer_.spawn(supersede_failed_takeover());
  }
}

// A promise cannot be withdrawn, so the owner regains a replica that a failed takeover has fenced by moving
// to a still higher epoch. It waits first, so that it does not compete with a takeover that is in progress.
Task<> OwnershipGroup::supersede_failed_takeover() {
  while (const uint64_t rejecting_epoch = get_rejecting_epoch()) {
    ReplicaSet& replicas = ownership_log_->get_replicas();
    const uint64_t promised_epoch =
        std::max(rejecting_epoch, (co_await probe_replicas(replicas)).get_max_promised_epoch());
    co_await sleep_for(kTakeoverTimeout);
    const uint64_t probed_epoch = can_reacquire() ? epoch_ : 0;
    const Poll poll = co_await probe_replicas(replicas);
    if (!can_reacquire() || epoch_ != probed_epoch || epoch_ >= promised_epoch) {
      continue;
    }
    if (!end_if_displaced(poll) && poll.has_quorum() && poll.get_max_promised_epoch() <= promised_epoch) {
      log_info("superseding a failed takeover: group_id={} epoch={} promised_epoch={}", layout_.group_id(),
               epoch_, promised_epoch);
      start_reacquisition(make_election_fence(promised_epoch));
      co_await wait_for_reacquisition();
    }
  }
}

// Whether `vote` ends with the destination's RESUMED record, and does not show that it has committed.
bool OwnershipGroup::is_unconfirmed_resume(const Vote& vote) const {
  return !is_commit_revoked_ && vote.state.last().epoch() == epoch_ + kHandoffEpochOffset &&
         vote.state.committed().sequence() < vote.state.last().sequence() &&
         decode_ownership_record(vote).state() == wire::OWNERSHIP_STATE_RESUMED;
}

// Ends ownership and returns true if `poll` contains a record after which another holder may have served.
bool OwnershipGroup::end_if_displaced(const Poll& poll) {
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

wire::LogCheckpoints OwnershipGroup::list_checkpoints() const {
  wire::LogCheckpoints checkpoints;
  for (const ReplicatedLog* log : data_logs_) {
    *checkpoints.add_logs() = log->get_checkpoint(epoch_);
  }
  return checkpoints;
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
      if (const Result<> checked = data_logs_[index]->check_record_epoch(vote.get_last_position());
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
  set_state(State::kAcquiring);
  for (Backoff backoff(1ms, 200ms); state_ == State::kAcquiring;) {
    const Poll poll = co_await probe_replicas(ownership_log_->get_replicas());
    if (!end_if_displaced(poll) && poll.has_quorum() && co_await probe_data_logs()) {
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

// No lease is awaited: a holder serves only after committing a record, which recovery would find.
Task<> OwnershipGroup::run_reacquisition(Fence fence) {
  Backoff backoff(1ms, 200ms);
  uint64_t conflicting_epoch = 0;
  TimePoint conflict_deadline = kNoDeadline;
  // A RESUMED record that a fenced quorum lacks has not committed, so the destination has not resumed.
  const auto lacks_resume = [this](const Vote& vote) { return !is_unconfirmed_resume(vote); };
  while (true) {
    auto [poll, tail] = co_await recover_log(ownership_log_->get_replicas(), fence, lacks_resume);
    if (end_if_displaced(poll)) {
      co_return;
    }
    if (tail) {
      const Result<> status = co_await start_recovered_epoch(fence.epoch, std::move(*tail));
      co_return status ? start_serving() : end_ownership(State::kLost, status.error().message);
    }
    for (const Vote& vote : poll.votes) {
      if (vote.state.promised_epoch() > fence.epoch && poll.is_superseded(fence.epoch)) {
        co_return end_ownership(
            State::kLost, describe_takeover(vote.state.holder().host_name(), vote.state.promised_epoch()));
      }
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
