// The driver of attach, takeover, restart and detach.

#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "ownership/election.h"
#include "ownership/holder.h"
#include "ownership/ownership_group.h"

namespace handoff::ownership {
namespace {

constexpr Duration kAcquisitionTimeout = 30s;
constexpr Duration kMinEpochCheckInterval = 50ms;

// No record is sent below the minimum epoch, which a forced recovery may raise after the election.
Task<Result<>> fail_below_min_epoch(std::span<ReplicatedLog* const> logs, Epoch epoch) {
  while (epoch >= get_min_epoch(logs)) {
    co_await sleep_for(kMinEpochCheckInterval);
  }
  co_return make_error(ErrorCode::kStaleEpoch,
                       "a log was recovered during the acquisition: epoch={} min_epoch={}", epoch,
                       get_min_epoch(logs));
}

Task<Result<>> run_acquisition(Holder& holder, wire::OpenMode mode, Epoch max_owner_epoch,
                               std::function<Result<>()> check_request) {
  holder.get_logs().open_connections();
  const auto logs = holder.get_logs().get_owned_logs();
  StateMachine& machine = holder.get_machine();
  while (true) {
    CO_ASSIGN_OR_RETURN(Election election, co_await win_election(logs, mode, max_owner_epoch, check_request));
    machine.inherit_pin(std::move(election.pin));
    const Result<> started =
        co_await race_tasks(holder.start_recovered_epoch(election.epoch, std::move(election.ownership_tail),
                                                         kElectionStragglerTimeout, election.is_takeover),
                            fail_below_min_epoch(logs, election.epoch));
    if (started || machine.is_in<Ended>() || machine.get_epoch() >= get_min_epoch(logs)) {
      co_return started;
    }
    log_info("repeating an election: group_id={} cause={}", holder.get_logs().get_group_id(),
             started.error().message);
    machine.repeat_election();
    holder.get_reacquisition().cancel_tasks();
    for (ReplicatedLog* log : logs) {
      log->stop_leading(started.error());
    }
    // This displaces only its own record, or an owner that the election has already displaced. It waits for
    // leases again, because the recovery may have erased the fence.
    mode = wire::OPEN_MODE_TAKEOVER;
    max_owner_epoch = machine.get_epoch();
  }
}

// Returns nullptr for a log that the earlier group did not have.
const wire::LogCheckpoint* find_checkpoint(const wire::LogCheckpoints& checkpoints, ReplicatedLog& log) {
  const auto checkpoint = std::ranges::find(checkpoints.logs(), uint64_t{log.get_replicas().get_log_id()},
                                            &wire::LogCheckpoint::log_id);
  return checkpoint == checkpoints.logs().end() ? nullptr : &*checkpoint;
}

// Applies the positions of `checkpoints`, and returns the logs whose ends this group then knows as well as
// the earlier one did.
std::vector<ReplicatedLog*> adopt_known_ends(const GroupLogs& logs, const wire::LogCheckpoints& checkpoints) {
  std::vector<ReplicatedLog*> known_logs;
  if (!checkpoints.logs().empty()) {
    known_logs.push_back(&logs.get_ownership_log());
  }
  for (ReplicatedLog* log : logs.get_data_logs()) {
    // The checkpoint of an added disk has no position until its epoch start has committed.
    if (const auto* checkpoint = find_checkpoint(checkpoints, *log);
        checkpoint != nullptr && checkpoint->committed().sequence() > 0) {
      log->get_replicas().raise_read_floor(wire::decode_position(checkpoint->committed()));
      known_logs.push_back(log);
    }
  }
  std::ranges::copy(logs.list_logs_of_own_seals(), std::back_inserter(known_logs));
  for (ReplicatedLog* log : known_logs) {
    log->get_replicas().set_read_floor_as_end(true);
  }
  return known_logs;
}

// A data log without a checkpoint may have records up to max_epoch.
void restore_checkpoints(const GroupLogs& logs, const wire::LogCheckpoints& checkpoints, Epoch max_epoch) {
  for (ReplicatedLog* log : logs.get_data_logs()) {
    const wire::LogCheckpoint* checkpoint = find_checkpoint(checkpoints, *log);
    log->restore_checkpoint(checkpoint != nullptr ? *checkpoint : log->get_checkpoint(max_epoch));
  }
}

Task<Result<>> commit_detachment(Holder& holder, bool has_discarded_writes) {
  CO_RETURN_IF_ERROR(co_await holder.drain_logs("detach"));
  FinalPositions data_positions = holder.get_logs().list_committed_positions();
  data_positions.DeleteSubrange(0, 1);
  wire::OwnershipRecord record = holder.get_machine().start_detach(std::move(data_positions));
  record.set_has_discarded_writes(has_discarded_writes);
  co_return co_await holder.get_logs().get_ownership_log().append_metadata(record.SerializeAsString()).wait();
}

}  // namespace

Task<Result<>> OwnershipGroup::acquire_ownership(wire::OpenMode mode, Epoch max_owner_epoch,
                                                 std::function<Result<>()> check_request) {
  StateMachine& machine = holder_->get_machine();
  CO_RETURN_IF_ERROR(machine.check_state<Unowned>("acquire"));
  if (mode != wire::OPEN_MODE_ACQUIRE && mode != wire::OPEN_MODE_TAKEOVER &&
      mode != wire::OPEN_MODE_TAKEOVER_IF_EXPIRED) {
    co_return make_error(ErrorCode::kInvalidArgument, "the open mode does not acquire ownership: mode={}",
                         static_cast<int>(mode));
  }
  CO_RETURN_IF_ERROR(holder_->check_unclaimed());
  if (holder_->get_logs().get_ownership_log().get_replicas().is_read_floor_end()) {
    // connect_logs has set floors that are not the ends.
    holder_->get_logs().set_read_floors_as_ends(false);
  }
  machine.start_election();
  const ScopeExit end_unless_acquired([&machine] {
    if (machine.is_in<Electing, Acquiring>()) {
      machine.end_ownership({Ended::kClosed, "the acquisition did not complete"});
    }
  });
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(run_acquisition(*holder_, mode, max_owner_epoch, std::move(check_request)),
                                kAcquisitionTimeout, "starting a new epoch on a quorum of storage servers"));
  CO_RETURN_IF_ERROR(machine.check_state<Acquiring>("acquire"));
  holder_->start_serving();
  co_return {};
}

Task<Result<Epoch>> OwnershipGroup::probe_promised_epoch(wire::LogCheckpoints checkpoints) {
  CO_RETURN_IF_ERROR(holder_->get_machine().check_state<Unowned>("probe"));
  adopt_known_ends(holder_->get_logs(), checkpoints);
  holder_->get_logs().open_connections();
  CO_ASSIGN_OR_RETURN(const auto polls,
                      co_await probe_logs(holder_->get_logs().get_owned_logs(), kElectionStragglerTimeout));
  for (size_t index = 0; index < polls.size(); ++index) {
    GroupLogs& logs = holder_->get_logs();
    if (const auto update = logs.get_metadata_update(*logs.get_owned_logs()[index], /*loss_epoch=*/Epoch())) {
      CO_RETURN_IF_ERROR(update(polls[index].find_most_advanced()->state.metadata()));
    }
  }
  co_return std::ranges::max_element(polls, {}, &QuorumResponse::get_max_promised_epoch)
      ->get_max_promised_epoch();
}

void OwnershipGroup::raise_read_floors(const wire::LogCheckpoints& checkpoints) {
  adopt_known_ends(holder_->get_logs(), checkpoints);
}

Task<Result<>> OwnershipGroup::reacquire_after_restart(Epoch last_epoch, wire::LogCheckpoints checkpoints,
                                                       Epoch promised_epoch) {
  CO_RETURN_IF_ERROR(holder_->get_machine().check_state<Unowned>("reacquire"));
  restore_state({.epoch = last_epoch}, checkpoints, promised_epoch);
  co_return co_await reacquire_restored(promised_epoch);
}

void OwnershipGroup::restore_state(const RestartState& state, const wire::LogCheckpoints& checkpoints,
                                   Epoch promised_epoch) {
  const GroupLogs& logs = holder_->get_logs();
  for (ReplicatedLog* log : adopt_known_ends(logs, checkpoints)) {
    log->get_replicas().set_epoch(state.epoch);
  }
  // After a release, a data log may also have the destination's epoch start, as in any abort.
  if (!state.has_released()) {
    restore_checkpoints(logs, checkpoints, std::max(state.epoch, promised_epoch));
  }
  holder_->get_machine().start_restart(state);
}

Task<Result<>> OwnershipGroup::reacquire_restored(Epoch promised_epoch) {
  StateMachine& machine = holder_->get_machine();
  Reacquisition& reacquisition = holder_->get_reacquisition();
  CO_RETURN_IF_ERROR((machine.check_state<Restarting, Released>("reacquire")));
  const GroupLogs& logs = holder_->get_logs();
  logs.open_connections();
  // The previous process may have used the abort epoch, so a source needs an election epoch too.
  Epoch highest_epoch =
      std::max(promised_epoch, get_epoch() + (machine.is_in<Released>() ? kHandoffEpochOffset : 0));
  for (const ReplicatedLog* log : logs.get_data_logs()) {
    highest_epoch = std::max(highest_epoch, Epoch(log->get_checkpoint(get_epoch()).max_epoch()));
  }
  const auto start_fence = [&](Epoch probed_epoch) {
    reacquisition.start_with_fence(
        make_election_fence(std::max(highest_epoch, probed_epoch), get_min_epoch(logs.get_owned_logs())));
  };
  if (machine.is_outgoing_handoff_undecided()) {
    // A further probe would give a delayed RESUMED record more time to arrive, which fails the handoff.
    const Epoch probed_epoch = co_await source_.wait_for_destination();
    if (machine.is_in<Released>()) {
      start_fence(probed_epoch);
    }
  }
  for (Backoff backoff(1ms, 200ms); machine.is_in<Restarting, Released>();) {
    const QuorumResponse poll = co_await probe_replicas(logs.get_ownership_log().get_replicas());
    if (!reacquisition.end_if_displaced(poll) && poll.has_quorum() &&
        co_await reacquisition.probe_data_logs()) {
      start_fence(poll.get_max_promised_epoch());
    } else {
      co_await backoff.wait_for_retry();
    }
  }
  co_await reacquisition.wait_until_finished();
  co_return machine.check_state<Owned>("reacquire");
}

Task<Result<>> OwnershipGroup::detach_disks(bool has_discarded_writes) {
  StateMachine& machine = holder_->get_machine();
  const GroupLogs& logs = holder_->get_logs();
  if (!machine.is_in<Unowned>()) {
    Result<> detached;
    // The reacquisition after a failed takeover interrupts an attempt.
    do {
      detached = co_await commit_detachment(*holder_, has_discarded_writes);
    } while (!detached && machine.is_in<Reacquiring, Recommitting, Owned>());
    CO_RETURN_IF_ERROR(detached);
    final_positions_ = logs.list_committed_positions();
  }
  const ScopeExit end_detached(
      [&machine] { machine.end_ownership({Ended::kClosed, "the group was detached"}); });
  if (machine.is_in<Detaching>()) {
    machine.finish_detach();
    co_await wait_for_replication(logs.get_owned_logs());
  }
  co_return {};
}

}  // namespace handoff::ownership
