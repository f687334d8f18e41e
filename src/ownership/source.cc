#include "ownership/source.h"

#include "base/common/log.h"
#include "ownership/election.h"
#include "ownership/holder.h"

namespace handoff::ownership {
namespace {

void add_witnesses(wire::Release& release, std::span<ReplicatedLog* const> logs) {
  std::set<storage_client::ShardClient::Key> shard_keys;
  for (ReplicatedLog* log : logs) {
    for (const auto& replica : log->get_replicas().get_replicas()) {
      if (const storage_client::ShardClient& shard = *replica->shard;
          shard_keys.insert(shard.get_key()).second) {
        (*release.add_witnesses() = shard.get_witness()).set_shard_index(shard.get_key().second);
      }
    }
  }
}

}  // namespace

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
  }
  *release.mutable_final_positions() = holder_.get_logs().list_committed_positions();
  add_witnesses(release, holder_.get_logs().get_owned_logs());
  co_return std::move(release);
}

Task<Result<>> Source::abort_release() {
  TimePoint lease_end_time = TimePoint::min();
  if (holder_.get_machine().is_in<Released>()) {
    holder_.get_logs().set_read_floors_as_ends(true);
    lease_end_time = holder_.get_logs().get_ownership_log().find_leader()->get_lease_end_time();
  }
  holder_.get_machine().record_handoff_abort(lease_end_time);
  co_return co_await reacquire_released();
}

Task<Result<>> Source::reacquire_released() {
  StateMachine& machine = holder_.get_machine();
  if (machine.is_in<Draining>()) {
    holder_.start_serving();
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

Task<Epoch> Source::wait_for_destination() {
  const StateMachine& machine = holder_.get_machine();
  Reacquisition& reacquisition = holder_.get_reacquisition();
  replication::ReplicaSet& replicas = holder_.get_logs().get_ownership_log().get_replicas();
  const VotePredicate is_lease_expired = [&](const Vote& vote) {
    return machine.is_destination_lease_expired(vote.state);
  };
  const VotePredicate is_unconfirmed = std::bind_front(&Reacquisition::is_unconfirmed_record, &reacquisition);
  // A record that decides the outcome must not wait for a replica that is frozen.
  const VotePredicate is_decisive = [&](const Vote& vote) {
    return !is_unconfirmed(vote) && (is_lease_expired(vote) || decode_ownership_record(vote.state).state() !=
                                                                   wire::OWNERSHIP_STATE_PREPARED);
  };
  // The destination's record may have committed on a replica that has since been reverted.
  replicas.set_read_floor_as_end(false);
  Epoch promised_epoch;
  Backoff backoff(2ms, 50ms);
  while (machine.is_in<Released>()) {
    QuorumResponse poll = co_await probe_replicas(replicas, is_decisive);
    promised_epoch = std::max(promised_epoch, poll.get_max_promised_epoch());
    // A live destination announces the commit of its RESUMED record.
    const bool has_lease_expired = poll.has_quorum(is_lease_expired);
    if (!has_lease_expired) {
      std::erase_if(poll.votes, is_unconfirmed);
    }
    if (reacquisition.end_if_displaced(poll) || has_lease_expired) {
      break;
    }
    co_await backoff.wait_for_retry();
  }
  co_return promised_epoch;
}

Task<InDoubtOutcome> Source::resolve_in_doubt() {
  co_await wait_for_destination();
  if (co_await reacquire_released()) {
    co_return InDoubtOutcome::kReacquired;
  }
  co_return holder_.get_machine().is_handed_off() ? InDoubtOutcome::kDestinationResumed
                                                  : InDoubtOutcome::kLost;
}

bool Source::can_revoke_commit() const { return holder_.get_machine().is_in<Released>(); }

void Source::record_commit_revocation() { holder_.get_machine().record_commit_revocation(); }

bool Source::has_uncommitted_record() const {
  return holder_.get_logs().find_uncommitted_record() != nullptr;
}

}  // namespace handoff::ownership
