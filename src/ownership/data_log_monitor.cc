#include "ownership/data_log_monitor.h"

namespace handoff::ownership {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kIdleShardPingInterval = 2s;

// After a forced recovery, a remaining member replies with the new membership, which the probe adopts. A log
// that sends no append would otherwise learn it only from the controller.
Task<> refresh_membership(replication::ReplicaSet& replicas) {
  TaskScope probe;
  probe.spawn([&replicas]() -> Task<> { co_await probe_replicas(replicas); });
  // The next check replaces a probe that still waits for a lost member.
  co_await sleep_for(kCheckInterval);
}

}  // namespace

void DataLogMonitor::schedule_check() {
  if (machine_.may_have_guest() && get_time() >= next_check_time_) {
    next_check_time_ = get_time() + kCheckInterval;
    tasks_.spawn([this]() -> Task<> { co_return check_data_logs(); });
  }
}

void DataLogMonitor::check_data_logs() {
  for (ReplicatedLog* log : logs_.get_data_logs()) {
    if (!log->get_replicas().has_quorum(
            [](const replication::RemoteReplica& replica) { return replica.shard->is_responsive(); })) {
      tasks_.spawn(refresh_membership(log->get_replicas()));
    }
  }
  if (!machine_.is_in<Owned>()) {
    return;
  }
  bool has_blocked_discard = false;
  for (ReplicatedLog* log : logs_.get_data_logs()) {
    log->find_leader()->check_replica_starts(get_time() - kIdleShardPingInterval);
    has_blocked_discard |= log->find_leader()->has_blocked_discard();
  }
  if (has_blocked_discard) {
    reacquisition_.start_if_healthy("for a discard that waits behind refused writes");
  }
}

}  // namespace handoff::ownership
