#include "ownership/commit_probe.h"

#include "ownership/holder.h"

namespace handoff::ownership {
namespace {

constexpr Duration kMaxLatencySampleAge = 100ms;

CommitLatency get_highest_latency(std::span<ReplicatedLog* const> logs) {
  CommitLatency latency;
  for (ReplicatedLog* log : logs) {
    if (const replication::LogLeader* leader = log->find_leader()) {
      latency.current = std::max(latency.current, leader->get_commit_latency());
      latency.unloaded = std::max(latency.unloaded, leader->get_min_commit_latency());
    }
  }
  return latency;
}

}  // namespace

void CommitProbe::start_measurement() {
  const GroupLogs& logs = holder_.get_logs();
  for (ReplicatedLog* log : logs.get_owned_logs()) {
    const replication::LogLeader* leader = log->find_leader();
    if (holder_.get_machine().is_in<Owned>() && !leader->has_uncommitted_urgent_record() &&
        !leader->has_latency_sample_since(get_time() - kMaxLatencySampleAge)) {
      replication::WindowRecord record;
      record.traffic_class =
          log == &logs.get_ownership_log() ? wire::TRAFFIC_CLASS_SWITCHOVER : wire::TRAFFIC_CLASS_GUEST;
      log->append_record(std::move(record));
    }
  }
}

CommitLatency CommitProbe::get_ownership_latency() const {
  return get_highest_latency(holder_.get_logs().get_owned_logs().first(1));
}

CommitLatency CommitProbe::get_commit_latency() const {
  return get_highest_latency(holder_.get_logs().get_owned_logs());
}

bool CommitProbe::is_commit_latency_recent(TimePoint time) const {
  return std::ranges::all_of(holder_.get_logs().get_owned_logs(), [time](ReplicatedLog* log) {
    return log->find_leader() != nullptr &&
           log->find_leader()->has_latency_sample_since(time - kMaxLatencySampleAge);
  });
}

bool CommitProbe::check_quorum_health() { return holder_.get_logs().check_quorum_health(); }

}  // namespace handoff::ownership
