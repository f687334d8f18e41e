#include "tests/simulation/random_faults/snapshot_operator.h"

#include "base/common/log.h"

namespace handoff::sim {
namespace {

constexpr size_t kMaxSnapshotCount = 5;
constexpr Duration kSnapshotCheckTimeout = 150s;

}  // namespace

Task<> SnapshotOperator::run_commands(Duration max_interval) {
  Scheduler& random = context_.random;
  while (true) {
    co_await sleep_for(random.generate_duration(max_interval));
    if (random.generate_below(kMaxSnapshotCount) >= snapshots_.size()) {
      co_await take_snapshot();
    } else if (random.generate_bool(0.9)) {
      co_await delete_snapshot();
    } else {
      const std::string name = Fleet::get_disk_name(vm_, random.generate_below(vm_.disks.size()));
      const auto response = co_await context_.fleet.call_with_name("FlattenDisk", name);
      log_info("flattening of {} returned: {}", name, response ? "success" : response.error().message);
      counts_["disks.flattenings"] += response ? 1 : 0;
    }
  }
}

Task<> SnapshotOperator::take_snapshot() {
  CheckedSnapshot& snapshot =
      snapshots_.emplace_back(context_.fleet, vm_, fmt::format("{}-{}", vm_.name, ++created_count_));
  ++counts_[co_await snapshot.create_snapshot() ? "snapshots.created" : "snapshots.failed"];
  if (co_await check_snapshot(snapshot)) {
    counts_["snapshots.checked_instants"] += snapshot.has_checked_instant() ? 1 : 0;
  }
}

Task<> SnapshotOperator::delete_snapshot() {
  const auto snapshot = std::next(snapshots_.begin(), context_.random.generate_below(snapshots_.size()));
  std::ignore = co_await check_snapshot(*snapshot);
  const std::string name = snapshot->get_name();
  snapshots_.erase(snapshot);
  const auto response = co_await context_.fleet.call_with_name("DeleteSnapshot", name);
  log_info("deletion of snapshot {} returned: {}", name, response ? "success" : response.error().message);
  counts_["snapshots.deleted"] += response ? 1 : 0;
}

Task<Result<>> SnapshotOperator::check_snapshot(CheckedSnapshot& snapshot) {
  Result<> result = co_await snapshot.check_contents();
  counts_["snapshots.checks"] += result ? 1 : 0;
  co_return result;
}

Task<Result<>> SnapshotOperator::check_snapshots() {
  const TimePoint deadline = get_time() + kSnapshotCheckTimeout;
  for (CheckedSnapshot& snapshot : snapshots_) {
    Result<> result;
    while (!(result = co_await check_snapshot(snapshot)) && result.error().code != ErrorCode::kNotFound) {
      if (get_time() >= deadline || !vm_.get_verdict()) {
        co_return result;
      }
      co_await sleep_for(1s);
    }
  }
  co_return vm_.get_verdict();
}

}  // namespace handoff::sim
