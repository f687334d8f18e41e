#include "controller/storage/storage_repair.h"

#include "base/io/race.h"
#include "controller/placement/repair_order.h"

namespace handoff::controller {
namespace {

struct StageLimits {
  std::string_view name;
  // The maximum concurrency of a queue, for each server that is up.
  size_t repairs_per_server;
};

// In the order of the stages. Most synchronizations only wait for probes. For the copies, each server then
// has enough transfers to stay busy, and paces them itself. More would only be assigned before their rank and
// the servers' progress are known.
constexpr std::array<StageLimits, 5> kStageLimits{{{"log repair", 16},
                                                   {"replica catch-up", 8},
                                                   {"replica rebuild", 8},
                                                   {"replica evacuation", 8},
                                                   {"rebalance", 2}}};
// How long a move waits for a catch-up that no quorum needs.
constexpr Duration kMaxMoveDelay = 10s;

}  // namespace

StorageRepair::StorageRepair(const TermContext& context, LogManager& logs, RepairCallbacks callbacks)
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      dependencies_{.context = context,
                    .logs = logs,
                    .health = health_,
                    .moves = moves_,
                    .callbacks = std::move(callbacks),
                    .request_repair = std::bind_front(&StorageRepair::request_repair, this),
                    .request_next_stage = std::bind_front(&StorageRepair::request_next_stage, this)} {
  for (const auto& [log_id, log] : inventory_.logs) {
    if (!log.record.next_member_ids().empty() || !log.record.nonmember_ids().empty() ||
        log.record.has_planned_move() || !log.record.is_created()) {
      request_repair(log_id);
    }
  }
}

WorkQueue<LogId>& StorageRepair::get_queue(RepairQueueKey key) {
  if (const auto entry = queues_.find(key); entry != queues_.end()) {
    return entry->second;
  }
  const StageLimits limits = kStageLimits.at(static_cast<size_t>(key.stage));
  const auto get_max_concurrency = [this, limits] {
    const size_t up_count =
        std::ranges::count_if(inventory_.servers, [](const auto& entry) { return entry.second.is_up(); });
    return limits.repairs_per_server * std::max(up_count, wire::kReplicaCount);
  };
  // Every command depends on the catalog's log.
  const auto get_rank = [this](LogId log_id) {
    const Result<Log*> log = logs_.find_live_log(log_id);
    return log && !(*log)->record.is_catalog() ? compute_repair_rank(inventory_, **log) : 0;
  };
  return queues_
      .try_emplace(key, std::string(limits.name),
                   WorkQueue<LogId>::ConcurrencyPolicy{get_max_concurrency, get_rank}, 30s,
                   std::bind_front(&StorageRepair::repair_log, this, key))
      .first->second;
}

void StorageRepair::request_repair(LogId log_id) {
  get_queue({RepairStage::kSynchronization}).enqueue(log_id);
  update_rank(log_id);
}

void StorageRepair::update_ranks(const StorageServer& server) {
  // After a failover, every server changes its state while the API waits for the first reports.
  if (std::ranges::all_of(queues_, [](const auto& entry) { return entry.second.size() == 0; })) {
    return;
  }
  for (const LogId log_id : server.log_ids) {
    update_rank(log_id);
  }
}

void StorageRepair::update_rank(LogId log_id) {
  for (auto& [key, queue] : queues_) {
    queue.update_rank(log_id);
  }
}

void StorageRepair::request_replacement(LogId log_id, const StorageServer& member) {
  const RepairStage stage =
      is_shard_online(member, log_id) ? RepairStage::kEvacuation : RepairStage::kRebuild;
  if (const auto entry = active_logs_.find(log_id); entry != active_logs_.end() && entry->second.repair) {
    const LogRepair& running = *entry->second.repair;
    // The moves of a rebalance share few destinations, so even one off the lost member would be slow.
    const bool is_same_move =
        running.get_move().source_server_id == member.get_id() &&
        (running.get_stage() == RepairStage::kEvacuation || stage == RepairStage::kEvacuation);
    if (running.get_stage() == RepairStage::kCatchUp || (running.get_stage() > stage && !is_same_move)) {
      entry->second.cancellation.set_value({});
    }
  }
  request_repair(log_id);
}

void StorageRepair::retry_repairs() {
  // A catch-up may need the space of the logs that were deleted during its server's outage.
  logs_.retry_deletions();
  for (auto& [key, queue] : queues_) {
    queue.retry_all();
  }
}

size_t StorageRepair::start_rebalance() {
  const auto moves = plan_rebalance(inventory_, context_.runtime);
  for (auto& [log_id, log] : inventory_.logs) {
    if (const auto move = moves.find(log_id); move != moves.end()) {
      const auto record = inventory_.edit_record(log);
      record->mutable_planned_move()->set_source_server_id(move->second.source_server_id);
      record->mutable_planned_move()->set_destination_server_id(move->second.destination_server_id);
    } else if (log.record.has_planned_move()) {
      inventory_.edit_record(log)->clear_planned_move();
    } else {
      continue;
    }
    request_repair(log_id);
  }
  return moves.size();
}

void StorageRepair::start_shedding(const MovePlan& moves) {
  for (const auto& [log_id, move] : moves) {
    moves_.add_shedding_move(log_id, move);
    request_repair(log_id);
  }
}

std::vector<LogId> StorageRepair::list_logs_moving_to(ServerId server_id) const {
  std::vector<LogId> log_ids;
  for (const auto& [log_id, active] : active_logs_) {
    if (active.get_move().destination_server_id == server_id && logs_.find_live_log(log_id)) {
      log_ids.push_back(log_id);
    }
  }
  return log_ids;
}

bool StorageRepair::is_repairing(LogId log_id) const {
  return std::ranges::any_of(queues_, [&](const auto& entry) { return entry.second.contains(log_id); });
}

bool StorageRepair::has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const {
  const auto active = active_logs_.find(log.get_id());
  if (active == active_logs_.end() ||
      !excluded_server_ids.contains(active->second.get_move().destination_server_id)) {
    return health_.has_healthy_quorum(log, excluded_server_ids);
  }
  std::set<ServerId> server_ids = excluded_server_ids;
  server_ids.insert(active->second.get_move().source_server_id);
  return health_.has_healthy_quorum(log, server_ids);
}

v1::ReplicaHealth StorageRepair::compute_health() const {
  std::set<LogId> repairing_ids;
  for (const auto& [key, queue] : queues_) {
    std::ranges::copy_if(queue.list_ids(), std::inserter(repairing_ids, repairing_ids.end()),
                         [this](LogId log_id) { return logs_.find_live_log(log_id).has_value(); });
  }
  v1::ReplicaHealth health = health_.compute_health();
  health.set_repairing_log_count(repairing_ids.size());
  return health;
}

Task<Result<>> StorageRepair::run_exclusively(LogId log_id, Task<Result<>> task) {
  const auto reservation = reserved_log_ids_.insert(log_id);
  const ScopeExit end_reservation([this, reservation] { reserved_log_ids_.erase(reservation); });
  while (!active_logs_.try_emplace(log_id).second) {
    active_logs_.at(log_id).cancellation.set_value({});
    co_await sleep_for(10ms);
  }
  const ScopeExit unlock_log([this, log_id] { active_logs_.erase(log_id); });
  co_return co_await task;
}

// Only a synchronization, which an event has requested, ends the backoff of another stage.
void StorageRepair::request_next_stage(LogId log_id, RepairQueueKey key) {
  ActiveLog& active = active_logs_.at(log_id);
  if (active.repair->get_stage() == RepairStage::kSynchronization || !get_queue(key).contains(log_id)) {
    active.add_next_queue(key);
  }
}

Task<Result<>> StorageRepair::repair_log(RepairQueueKey key, LogId log_id) {
  if (reserved_log_ids_.contains(log_id)) {
    co_return make_error(ErrorCode::kUnavailable, "the log is being recovered");
  }
  const auto [active, is_first] = active_logs_.try_emplace(log_id);
  if (!is_first) {
    active->second.add_next_queue(key);
    get_queue(key).defer_item(log_id);
    co_return {};
  }
  LogRepair& repair = active->second.repair.emplace(dependencies_, log_id, key.stage);
  Result<> result = co_await race_tasks(repair.run_steps(), wait_for_preemption(log_id, key.stage));
  const std::vector<RepairQueueKey> next_queues =
      std::move(active_logs_.extract(active).mapped().next_queues);
  const bool is_deleted = !logs_.find_live_log(log_id);
  if (is_deleted || (!result && key.stage != RepairStage::kCatchUp &&
                     !contains_value(next_queues, RepairQueueKey{RepairStage::kEvacuation}))) {
    moves_.erase_shedding_move(log_id);
  }
  if (is_deleted) {
    moves_.erase_history(log_id);
  }
  for (const RepairQueueKey next_key : next_queues) {
    get_queue(next_key).enqueue(log_id);
  }
  if (!next_queues.empty()) {
    // Those stages start first. If this one was requested during its run, it would otherwise take the log
    // again.
    co_await sleep_for(0s);
  }
  co_return is_deleted ? Result<>() : result;
}

// The server continues the transfer of a preempted catch-up, and the move requests that stage again.
Task<Result<>> StorageRepair::wait_for_preemption(LogId log_id, RepairStage stage) {
  ActiveLog& active = active_logs_.at(log_id);
  while (stage == RepairStage::kCatchUp &&
         !co_await active.cancellation.wait_until(get_time() + kMaxMoveDelay)) {
    const auto log = logs_.find_live_log(log_id);
    const std::optional<StagedMove> move = log && has_healthy_quorum(**log, {})
                                               ? moves_.select_next_move(**log).value_or(std::nullopt)
                                               : std::nullopt;
    if (move) {
      const RepairQueueKey key = select_move_queue(inventory_, **log, move->stage);
      request_next_stage(log_id, key);
      if (contains_value(active.next_queues, key)) {
        co_return {};
      }
    }
  }
  co_return co_await active.cancellation.wait();
}

}  // namespace handoff::controller
