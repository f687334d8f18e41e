// The driver of attach, takeover, restart and detach.

#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "ownership/election.h"
#include "ownership/holder.h"
#include "ownership/ownership_group.h"
#include "protocol/size_record.h"

namespace handoff::ownership {
namespace {

constexpr Duration kAcquisitionTimeout = 30s;
constexpr Duration kReplicationTimeout = 100ms;

Task<Result<>> run_acquisition(Holder& holder, wire::OpenMode mode, Epoch max_owner_epoch,
                               std::function<Result<>()> check_request) {
  holder.get_logs().open_connections();
  CO_ASSIGN_OR_RETURN(Election election, co_await win_election(holder.get_logs().get_owned_logs(), mode,
                                                               max_owner_epoch, std::move(check_request)));
  co_return co_await holder.start_recovered_epoch(election.epoch, std::move(election.ownership_tail),
                                                  kElectionStragglerTimeout);
}

// Gives the healthy replicas outside the quorum a short time to receive the end of each log.
Task<> wait_for_replication(std::span<ReplicatedLog* const> logs) {
  for (ReplicatedLog* log : logs) {
    log->find_leader()->announce_commit();
  }
  const auto is_fully_replicated = [](ReplicatedLog* log) {
    return log->find_leader() == nullptr || log->find_leader()->is_fully_replicated();
  };
  const TimePoint deadline = get_time() + kReplicationTimeout;
  Backoff backoff(250us, 5ms);
  while (get_time() < deadline && !std::ranges::all_of(logs, is_fully_replicated)) {
    co_await backoff.wait_for_retry();
  }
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
  machine.start_serving();
  co_return {};
}

Task<Result<Epoch>> OwnershipGroup::probe_promised_epoch() {
  holder_->get_logs().open_connections();
  CO_ASSIGN_OR_RETURN(const auto polls,
                      co_await probe_logs(holder_->get_logs().get_owned_logs(), kElectionStragglerTimeout));
  for (size_t index = 0; index < polls.size(); ++index) {
    const GroupLogs& logs = holder_->get_logs();
    if (const wire::VolumeLayout* disk = logs.find_disk_of_first_log(*logs.get_owned_logs()[index])) {
      CO_RETURN_IF_ERROR(
          wire::update_size_record(*disk, polls[index].find_most_advanced()->state.metadata()));
    }
  }
  co_return std::ranges::max_element(polls, {}, &QuorumResponse::get_max_promised_epoch)
      ->get_max_promised_epoch();
}

Task<Result<>> OwnershipGroup::reacquire_after_restart(Epoch last_epoch, Epoch promised_epoch) {
  StateMachine& machine = holder_->get_machine();
  Reacquisition& reacquisition = holder_->get_reacquisition();
  CO_RETURN_IF_ERROR(machine.check_state<Unowned>("reacquire"));
  machine.start_restart(last_epoch);
  for (Backoff backoff(1ms, 200ms); machine.is_in<Restarting>();) {
    const QuorumResponse poll =
        co_await probe_replicas(holder_->get_logs().get_ownership_log().get_replicas());
    if (!reacquisition.end_if_displaced(poll) && poll.has_quorum()) {
      reacquisition.start_with_fence(
          make_election_fence(std::max({last_epoch, promised_epoch, poll.get_max_promised_epoch()})));
    } else {
      co_await backoff.wait_for_retry();
    }
  }
  co_await reacquisition.wait_until_finished();
  co_return machine.check_state<Owned>("reacquire");
}

Task<Result<>> OwnershipGroup::detach_disks(bool is_vm_stopped) {
  StateMachine& machine = holder_->get_machine();
  const GroupLogs& logs = holder_->get_logs();
  if (!machine.is_in<Unowned>()) {
    CO_RETURN_IF_ERROR(co_await holder_->drain_logs("detach"));
    const auto detached =
        logs.get_ownership_log().append_metadata(machine.start_detach(is_vm_stopped).SerializeAsString());
    CO_RETURN_IF_ERROR(co_await detached.wait());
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
