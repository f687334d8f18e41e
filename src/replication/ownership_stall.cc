// How an OwnershipGroup explains requests that wait for storage.

#include <fmt/ranges.h>

#include "ownership/ownership_group.h"
#include "replication/replicated_volume.h"

namespace handoff::replication {
namespace {

// A reacquisition on healthy storage takes milliseconds.
constexpr Duration kReacquisitionStallDuration = 5s;

bool is_reachable(const RemoteReplica& replica) { return replica.shard->is_reachable(); }

IoStall describe_missing_quorum(const ReplicaSet& replicas) {
  IoStall stall;
  std::vector<std::string> names;
  for (const auto& replica : replicas.get_replicas()) {
    if (!is_reachable(*replica)) {
      stall.server_ids.push_back(replica->server.server_id());
      names.push_back(replica->server.name());
    }
  }
  stall.reason = fmt::format("its host cannot reach a quorum of storage servers: unreachable={} log_id={}",
                             fmt::join(names, ","), replicas.get_log_id());
  return stall;
}

}  // namespace

IoStall OwnershipGroup::describe_io_stall() const {
  std::vector<ReplicatedLog*> logs = logs_;
  for (const auto& image : images_) {
    if (image) {
      std::ranges::transform(image->get_logs(), std::back_inserter(logs),
                             &std::unique_ptr<ReplicatedLog>::get);
    }
  }
  for (ReplicatedLog* log : logs) {
    if (!log->get_replicas().has_quorum(is_reachable)) {
      return describe_missing_quorum(log->get_replicas());
    }
  }
  if (state_ == State::kReacquiring &&
      get_time() >= reacquisition_start_time_ + kReacquisitionStallDuration) {
    return {.reason = "its host has not yet reacquired the disks"};
  }
  return {.reason = state_ == State::kOwned && !can_serve() ? "its host has no storage lease" : ""};
}

}  // namespace handoff::replication
