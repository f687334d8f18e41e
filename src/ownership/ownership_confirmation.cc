// What an OwnershipGroup confirms against rollbacks and stopped clocks: rebooted replicas, the ends of its
// logs and its own lease. docs/concepts/quarantine.md and docs/internals/protocol.md have the rules.

#include "base/common/scope_exit.h"
#include "base/io/backoff.h"
#include "ownership/ownership_group.h"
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

Result<wire::LogEnd> OwnershipGroup::read_log_end(const wire::LogLayout& log) {
  RETURN_IF_ERROR(check_state("read the end of", {State::kOwned}));
  for (ReplicatedLog* candidate : logs_) {
    if (ReplicaSet& replicas = candidate->get_replicas(); replicas.get_log_id() == log.log_id()) {
      replicas.update_layout(log);
      wire::LogEnd end;
      *end.mutable_committed() = wire::encode_position(replicas.get_read_floor());
      end.set_epoch(epoch_);
      return end;
    }
  }
  return make_error(ErrorCode::kNotFound, "the group has no such log: group_id={} log_id={}",
                    layout_.group_id(), log.log_id());
}

std::optional<uint64_t> OwnershipGroup::start_lease_confirmation() {
  if (context_.platform == wire::PLATFORM_PHYSICAL) {
    return std::nullopt;
  }
  const uint64_t sequence = context_.heartbeats.get_next_sequence();
  request_lease_confirmation(sequence);
  return sequence;
}

bool OwnershipGroup::is_lease_confirmed(uint64_t sequence) const {
  const LogLeader* leader = ownership_log_->find_leader();
  return can_serve() && leader != nullptr && leader->is_lease_confirmed(sequence);
}

void OwnershipGroup::request_lease_confirmation(uint64_t sequence) {
  if (LogLeader* leader = ownership_log_->find_leader()) {
    leader->request_lease_confirmation(sequence, changed_);
  }
}

Task<Result<>> OwnershipGroup::wait_for_lease_confirmation(uint64_t sequence) {
  while (!is_lease_confirmed(sequence)) {
    if (has_ended()) {
      co_return Failure(end_error_);
    }
    request_lease_confirmation(sequence);
    co_await changed_.wait();
  }
  co_return {};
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
  std::vector<std::pair<std::shared_ptr<RemoteReplica>, uint64_t>> starts;
  for (const auto& replica : log.get_replicas().get_replicas()) {
    starts.emplace_back(replica, replica->shard->get_witness().start_id());
  }
  const TimePoint observation_time = get_time();
  const VotePredicate has_no_successor = [this](const Vote& vote) {
    return vote.state.promised_epoch() <= epoch_;
  };
  for (Backoff backoff(1ms, 200ms); is_handoff_undecided_ || confirmed_report_time_ <= observation_time;) {
    const QuorumResponse poll = co_await probe_replicas(ownership_log_->get_replicas(), has_no_successor);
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
