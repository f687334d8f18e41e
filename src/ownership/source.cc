#include "ownership/source.h"

#include "base/common/log.h"
#include "ownership/election.h"
#include "ownership/holder.h"

namespace handoff::ownership {

Task<Result<wire::Release>> Source::release_ownership(MigrationId migration_id,
                                                      std::string destination_host) {
  CO_RETURN_IF_ERROR(co_await holder_.drain_logs("release"));
  holder_.get_machine().record_release(migration_id);
  wire::Release release;
  release.set_migration_id(migration_id);
  release.set_epoch(holder_.get_machine().get_epoch());
  release.set_destination_host(std::move(destination_host));
  for (ReplicatedLog* log : holder_.get_logs().get_owned_logs()) {
    // The destination continues each log from this position, so any later record would be lost.
    HANDOFF_CHECK(log->get_replicas().get_read_floor().sequence == log->find_leader()->get_last_sequence(),
                  "the release omits a record: log_id={}", log->get_replicas().get_log_id());
    wire::FinalPosition& entry = *release.add_final_positions();
    entry.set_log_id(log->get_replicas().get_log_id());
    *entry.mutable_position() = wire::encode_position(log->get_replicas().get_read_floor());
  }
  co_return std::move(release);
}

Task<Result<>> Source::abort_release() {
  StateMachine& machine = holder_.get_machine();
  if (machine.is_in<Draining>()) {
    machine.start_serving();
  } else if (machine.is_in<Released, Detaching>()) {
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
  // A record that decides the outcome must not wait for a replica that is frozen.
  const VotePredicate is_decisive = std::not_fn(is_unconfirmed);
  Backoff backoff(2ms, 50ms);
  while (machine.is_in<Released>()) {
    QuorumResponse poll =
        co_await probe_replicas(holder_.get_logs().get_ownership_log().get_replicas(), is_decisive);
    // RESUMED on a minority decides only once the destination is gone, and only if no quorum lacks it.
    if (poll.has_quorum(is_decisive) ||
        !(poll.has_quorum(is_unconfirmed) || poll.has_quorum(is_destination_gone))) {
      std::erase_if(poll.votes, is_unconfirmed);
    }
    if (holder_.get_reacquisition().end_if_displaced(poll) || poll.has_quorum(is_destination_gone)) {
      break;
    }
    co_await backoff.wait_for_retry();
  }
  if (co_await abort_release()) {
    co_return InDoubtOutcome::kReacquired;
  }
  const auto* end = machine.find_state<Ended>();
  co_return end != nullptr && end->cause == Ended::kHandedOff ? InDoubtOutcome::kDestinationResumed
                                                              : InDoubtOutcome::kLost;
}

bool Source::can_revoke_commit() const { return holder_.get_machine().is_in<Released>(); }

void Source::record_commit_revocation() { holder_.get_machine().record_commit_revocation(); }

bool Source::has_uncommitted_record() const {
  return holder_.get_logs().find_uncommitted_record() != nullptr;
}

}  // namespace handoff::ownership
