#include "ownership/reacquisition.h"

#include "base/common/log.h"
#include "ownership/election.h"
#include "ownership/holder.h"
#include "protocol/limits.h"
#include "replication/recovery.h"

namespace handoff::ownership {
namespace {

// A takeover that has written no record this long after its fence has failed.
constexpr Duration kTakeoverTimeout = wire::kLeaseDuration + 2s;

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

void Reacquisition::cancel_tasks() {
  recovery_.cancel_all();
  rejection_check_.cancel_all();
  takeover_timer_.cancel_all();
}

void Reacquisition::check_rejections() {
  // These states expect the next holder's epoch.
  if (machine_.is_in<Released, Detached>()) {
    return;
  }
  const Epoch rejecting_epoch = logs_.get_rejecting_epoch();
  for (ReplicatedLog* log : logs_.get_owned_logs()) {
    const replication::LogLeader* leader = log->find_leader();
    if (leader == nullptr) {
      continue;
    }
    for (const wire::LogResponse& rejection : leader->list_rejections()) {
      if (const auto end =
              machine_.find_displacement(rejection, leader->has_accepting_quorum(), rejecting_epoch)) {
        return machine_.end_ownership(*end);
      }
    }
  }
  if (takeover_timer_.empty()) {
    takeover_timer_.spawn(supersede_failed_takeover());
  }
}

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
    }
    if (!end_if_displaced(poll) && poll.has_quorum() && poll.get_max_promised_epoch() <= promised_epoch) {
      log_info("superseding a failed takeover: group_id={} epoch={} promised_epoch={}", logs_.get_group_id(),
               probed_epoch, promised_epoch);
      start_with_fence(make_election_fence(promised_epoch));
      co_await wait_until_finished();
    }
  }
}

// No lease is awaited: a holder serves only after committing a record, which recovery would find.
Task<> Reacquisition::recover_ownership(Fence fence) {
  Backoff backoff(1ms, 200ms);
  Epoch conflicting_epoch;
  TimePoint conflict_deadline = kNoDeadline;
  // A RESUMED record that a fenced quorum lacks has not committed, so the destination has not resumed.
  const auto lacks_resume = [this](const Vote& vote) { return !machine_.is_unconfirmed_resume(vote.state); };
  while (true) {
    auto [poll, tail] = co_await recover_log(logs_.get_ownership_log().get_replicas(), fence, lacks_resume);
    if (end_if_displaced(poll)) {
      co_return;
    }
    if (tail) {
      const Result<> status = co_await holder_.start_recovered_epoch(fence.epoch, std::move(*tail));
      co_return status ? machine_.start_serving()
                       : machine_.end_ownership({Ended::kLost, status.error().message});
    }
    for (const Vote& vote : poll.votes) {
      if (vote.state.promised_epoch() > fence.epoch && poll.is_superseded(fence.epoch)) {
        co_return machine_.end_ownership(
            make_takeover_loss(vote.state.holder().host_name(), Epoch(vote.state.promised_epoch())));
      }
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
