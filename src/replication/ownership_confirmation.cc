// When an OwnershipGroup vouches for replicas whose servers have rebooted. docs/quarantine.md has the rules.

#include "common/scope_exit.h"
#include "io/backoff.h"
#include "replication/ownership_group.h"
#include "replication/poll.h"
#include "replication/replicated_log.h"

namespace handoff::replication {

std::optional<uint64_t> OwnershipGroup::get_membership_sum_to_confirm() const {
  if (vouching_logs_.empty()) {
    return std::nullopt;
  }
  uint64_t sum = 0;
  for (ReplicatedLog* log : logs_) {
    sum += log->get_replicas().get_membership().number();
  }
  return sum;
}

void OwnershipGroup::schedule_vouching() {
  for (ReplicatedLog* log : logs_) {
    // Without an epoch, this holder has no witness of the log's last records.
    if (!has_ended() && log->get_replicas().get_epoch() != 0 && vouching_logs_.insert(log).second) {
      vouching_.spawn(vouch_for_replicas(*log));
    }
  }
}

// The witnesses show that a start has kept what this holder wrote, but not that it has kept the promise to a
// successor, or a newer membership. Evidence that neither exists counts only if it is newer than the start.
Task<> OwnershipGroup::vouch_for_replicas(ReplicatedLog& log) {
  const ScopeExit end_vouching([this, &log] { vouching_logs_.erase(&log); });
  // A destination's record needs no fence, so no probe shows that it will not commit.
  if (is_handoff_undecided_ && outgoing_migration_id_) {
    co_return;
  }
  std::vector<std::pair<std::shared_ptr<Replica>, uint64_t>> starts;
  for (const auto& replica : log.get_replicas().get_replicas()) {
    starts.emplace_back(replica, replica->shard->get_witness().start_id());
  }
  const TimePoint observation_time = get_time();
  const VotePredicate has_no_successor = [this](const Vote& vote) {
    return vote.state.promised_epoch() <= epoch_;
  };
  for (Backoff backoff(1ms, 200ms); is_handoff_undecided_ || confirmed_report_time_ <= observation_time;) {
    const Poll poll = co_await probe_replicas(ownership_log_->get_replicas(), has_no_successor);
    if (poll.has_quorum(has_no_successor) && !poll.is_deleted) {
      // A poll adopts every newer membership that it finds.
      if (&log == ownership_log_.get() || (co_await probe_replicas(log.get_replicas())).has_quorum()) {
        break;
      }
    }
    co_await backoff.wait_for_retry();
  }
  for (const auto& [replica, start_id] : starts) {
    replica->vouched_start_id = start_id;
  }
}

}  // namespace handoff::replication
