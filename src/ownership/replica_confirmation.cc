#include "ownership/replica_confirmation.h"

#include "base/common/scope_exit.h"
#include "base/io/backoff.h"
#include "ownership/election.h"

namespace handoff::ownership {

ReplicaConfirmation::ReplicaConfirmation(GroupLogs& logs, const StateMachine& machine)
    : logs_(logs), machine_(machine) {
  for (ReplicatedLog* log : logs_.get_owned_logs()) {
    log->get_replicas().set_unconfirmed_observer([this] { start_confirmations(); });
  }
}

std::map<LogId, uint64_t> ReplicaConfirmation::list_membership_numbers_to_confirm() const {
  std::map<LogId, uint64_t> numbers;
  if (!pending_logs_.empty()) {
    for (ReplicatedLog* log : logs_.get_owned_logs()) {
      numbers.emplace(log->get_replicas().get_log_id(), log->get_replicas().get_membership().number());
    }
  }
  return numbers;
}

void ReplicaConfirmation::start_confirmations() {
  for (ReplicatedLog* log : logs_.get_owned_logs()) {
    // Without an epoch, this holder has no witness of the log's last records.
    if (!machine_.is_in<Ended>() && log->get_replicas().get_epoch() != 0 &&
        pending_logs_.insert(log).second) {
      tasks_.spawn(confirm_replicas(*log));
    }
  }
}

// The witnesses show that a start has kept what this holder wrote, but not that it has kept the promise to a
// successor, or a newer membership. Evidence that neither exists counts only if it is newer than the start.
Task<> ReplicaConfirmation::confirm_replicas(ReplicatedLog& log) {
  const ScopeExit end_confirmation([this, &log] { pending_logs_.erase(&log); });
  // A destination's record needs no fence, so no probe shows that it will not commit.
  if (machine_.is_outgoing_handoff_undecided()) {
    co_return;
  }
  std::vector<std::pair<std::shared_ptr<replication::RemoteReplica>, StartId>> starts;
  for (const auto& replica : log.get_replicas().get_replicas()) {
    starts.emplace_back(replica, StartId(replica->shard->get_witness().start_id()));
  }
  const TimePoint observation_time = get_time();
  const auto is_confirmed_by_controller = [&] {
    return confirmed_report_time_ > observation_time && !machine_.is_outgoing_handoff_undecided() &&
           !machine_.is_incoming_handoff_undecided();
  };
  const VotePredicate has_no_successor = [this](const Vote& vote) {
    return vote.state.promised_epoch() <= machine_.get_epoch();
  };
  ReplicatedLog& ownership_log = logs_.get_ownership_log();
  for (Backoff backoff(1ms, 200ms); !is_confirmed_by_controller();) {
    const QuorumResponse poll = co_await probe_replicas(ownership_log.get_replicas(), has_no_successor);
    if (poll.has_quorum(has_no_successor) && !poll.is_deleted) {
      // A poll adopts every newer membership that it finds.
      if (&log == &ownership_log || (co_await probe_replicas(log.get_replicas())).has_quorum()) {
        break;
      }
    }
    co_await backoff.wait_for_retry();
  }
  for (const auto& [replica, start_id] : starts) {
    replica->confirmed_start_id = start_id;
  }
}

}  // namespace handoff::ownership
