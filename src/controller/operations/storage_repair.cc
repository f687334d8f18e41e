#include "controller/operations/storage_repair.h"

#include "common/log.h"
#include "controller/state/failure_domains.h"
#include "controller/state/layouts.h"
#include "repair/reinstatement.h"

namespace handoff::controller {
namespace {

// Storage servers pace the transfers themselves, in the repair traffic class.
constexpr size_t kMaxConcurrentRepairCount = 64;
constexpr size_t kMaxConcurrentRebalanceCount = 16;

}  // namespace

StorageRepair::StorageRepair(const Context& context, LogManager& logs)
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      queues_{make_queue("log repair", kMaxConcurrentRepairCount, kSynchronization),
              make_queue("replica rebuild", kMaxConcurrentRepairCount, kRebuild),
              make_queue("replica evacuation", kMaxConcurrentRepairCount, kEvacuation),
              make_queue("rebalance", kMaxConcurrentRebalanceCount, kRebalance)} {
  for (const auto& [log_id, log] : inventory_.logs) {
    if (!log.record.next_member_ids().empty() || !log.record.nonmember_ids().empty() ||
        log.record.has_planned_move()) {
      request_repair(log_id);
    }
  }
}

WorkQueue StorageRepair::make_queue(std::string name, size_t max_concurrency, Stage stage) {
  return {std::move(name), max_concurrency, 30s, std::bind_front(&StorageRepair::repair_log, this, stage)};
}

void StorageRepair::retry_repairs() {
  for (WorkQueue& queue : queues_) {
    queue.retry_all();
  }
}

size_t StorageRepair::start_rebalance() {
  const auto moves = plan_rebalance(inventory_, context_.runtime);
  for (auto& [log_id, log] : inventory_.logs) {
    if (const auto move = moves.find(log_id); move != moves.end()) {
      log.record.mutable_planned_move()->set_source_server_id(move->second.source_server_id);
      log.record.mutable_planned_move()->set_destination_server_id(move->second.destination_server_id);
    } else if (log.record.has_planned_move()) {
      log.record.clear_planned_move();
    } else {
      continue;
    }
    inventory_.save_record(log.record);
    request_repair(log_id);
  }
  return moves.size();
}

void StorageRepair::start_shedding(const MovePlan& moves) {
  for (const auto& [log_id, move] : moves) {
    shedding_moves_.try_emplace(log_id, move);
    request_repair(log_id);
  }
}

bool StorageRepair::is_shedding(uint64_t server_id) const {
  return std::ranges::any_of(shedding_moves_,
                             [&](const auto& entry) { return entry.second.source_server_id == server_id; });
}

bool StorageRepair::is_repairing(uint64_t log_id) const {
  return std::ranges::any_of(queues_, [&](const WorkQueue& queue) { return queue.contains(log_id); });
}

bool StorageRepair::is_healthy_replica(const Log& log, uint64_t server_id) const {
  return inventory_.servers.at(server_id).is_up() && !contains_value(log.lagging_server_ids, server_id);
}

bool StorageRepair::has_healthy_quorum(const Log& log, const std::set<uint64_t>& excluded_server_ids) const {
  return wire::has_quorum(build_log_layout(inventory_, log.record.id()).membership(),
                          [&](const auto& server) {
                            return is_healthy_replica(log, server.server_id()) &&
                                   !excluded_server_ids.contains(server.server_id());
                          });
}

v1::ReplicaHealth StorageRepair::compute_health() const {
  v1::ReplicaHealth health;
  for (const WorkQueue& queue : queues_) {
    health.set_repairing_log_count(health.repairing_log_count() + queue.size());
  }
  const FailureDomains domains(inventory_);
  const bool are_all_members_up = std::ranges::all_of(inventory_.servers, [](const auto& entry) {
    return entry.second.is_up() || entry.second.log_ids.empty();
  });
  for (const auto& [log_id, log] : inventory_.logs) {
    if (log.record.is_deleted()) {
      continue;
    }
    health.set_log_count(health.log_count() + 1);
    const bool is_misplaced = domains.is_misplaced(log.record);
    health.set_misplaced_log_count(health.misplaced_log_count() + (is_misplaced ? 1 : 0));
    if ((are_all_members_up && log.lagging_server_ids.empty()) ||
        std::ranges::all_of(log.indexed_server_ids,
                            [&](uint64_t id) { return is_healthy_replica(log, id); })) {
      health.set_degraded_log_count(health.degraded_log_count() + (is_misplaced ? 1 : 0));
      continue;
    }
    if (has_healthy_quorum(log, {})) {
      health.set_degraded_log_count(health.degraded_log_count() + 1);
    } else {
      health.set_unavailable_log_count(health.unavailable_log_count() + 1);
    }
  }
  return health;
}

Task<Result<>> StorageRepair::run_exclusively(uint64_t log_id, Task<Result<>> task) {
  while (!active_logs_.try_emplace(log_id).second) {
    co_await sleep_for(10ms);
  }
  const ScopeExit release_log([this, log_id] { active_logs_.erase(log_id); });
  co_return co_await task;
}

Task<Result<>> StorageRepair::repair_log(Stage stage, uint64_t log_id) {
  const auto [active, is_first] = active_logs_.try_emplace(log_id);
  if (!is_first) {
    active->second.insert(stage);
    co_return {};
  }
  Result<> result = co_await run_repair_steps(stage, log_id);
  const std::set<Stage> next_stages = std::move(active_logs_.extract(active).mapped());
  const bool is_deleted = !logs_.find_live_log(log_id);
  if (is_deleted || (!result && !next_stages.contains(kEvacuation))) {
    shedding_moves_.erase(log_id);
  }
  for (const Stage next_stage : next_stages) {
    queues_[next_stage].enqueue(log_id);
  }
  co_return is_deleted ? Result<>() : result;
}

Task<Result<>> StorageRepair::run_repair_steps(Stage stage, uint64_t log_id) {
  logs_.request_deletion_check(log_id);
  CO_RETURN_IF_ERROR(co_await logs_.create_logs({log_id}));
  // A failure leaves an untrusted replica, which the synchronization reports.
  if (const Result<> reinstated = co_await reinstate_replicas(log_id); !reinstated) {
    log_debug("replicas were not reinstated: log_id={} error={}", log_id, reinstated.error().message);
  }
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  if (!layout.membership().next_members().empty()) {
    CO_RETURN_IF_ERROR(co_await repair::finish_replacement(
        context_.clients, layout, std::bind_front(&StorageRepair::store_membership, this, log_id, 1)));
  }
  Result<> result = co_await synchronize_replicas(log_id);
  CO_RETURN_IF_ERROR(check_learners_have_reported(log_id));
  const uint64_t learner_id = co_await find_reusable_learner(log_id);
  if (result && learner_id == 0) {
    result = co_await remove_nonmember_replicas(log_id);
  }
  // A member that cannot catch up must not prevent the replacement of another.
  CO_RETURN_IF_ERROR(co_await move_replica(stage, log_id, learner_id));
  co_return result;
}

// A new leader sees every server as down until its first report, and would abandon a partial copy.
Result<> StorageRepair::check_learners_have_reported(uint64_t log_id) {
  ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id));
  for (const uint64_t server_id : log->record.nonmember_ids()) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (server.state == v1::NODE_STATE_DOWN && !server.reports.is_interrupted()) {
      return make_error(ErrorCode::kUnavailable, "{} has not reported yet", server.get_name());
    }
  }
  return {};
}

Task<Result<wire::LogLayout>> StorageRepair::get_durable_layout(uint64_t log_id) {
  CO_RETURN_IF_ERROR(logs_.find_live_log(log_id));
  wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id);
  co_await inventory_.sync();
  co_return layout;
}

// The comparison is in memory: only the leader writes, and every transaction is fenced on its leadership.
Task<Result<>> StorageRepair::store_membership(uint64_t log_id, uint64_t increment,
                                               wire::Membership membership) {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id));
  if (membership.number() != log->record.membership_number() + increment) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "membership changed: log_id={} number={} next_number={}", log_id,
                         log->record.membership_number(), membership.number());
  }
  CO_RETURN_IF_ERROR(logs_.set_membership(*log, membership));
  co_await inventory_.sync();
  co_return {};
}

Task<Result<>> StorageRepair::reinstate_replicas(uint64_t log_id) {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  repair::AbsentServers absent;
  for (const wire::StorageServer& member : wire::list_servers(layout.membership())) {
    const StorageServer& server = inventory_.servers.at(member.server_id());
    if (server.state == v1::NODE_STATE_DOWN) {
      absent.down_ids.insert(server.get_id());
    }
    // Like a quarantined replica, a corrupt shard cannot tell what it knew.
    const auto is_corrupt = [&](const wire::OfflineShard& shard) {
      return shard.shard_index() == server.get_shard_index(log_id) && shard.is_damaged() &&
             !shard.is_missing();
    };
    if (server.is_lost || std::ranges::any_of(server.record.status().offline_shards(), is_corrupt)) {
      absent.lost_ids.insert(server.get_id());
    }
  }
  co_return co_await repair::reinstate_replicas(
      context_.clients, layout, std::move(absent),
      std::bind_front(&StorageRepair::store_membership, this, log_id, 2));
}

Task<Result<>> StorageRepair::synchronize_replicas(uint64_t log_id) {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  CO_ASSIGN_OR_RETURN(const auto report, co_await repair::synchronize_log(context_.clients, layout));
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id));
  log->lagging_server_ids = report.failed_server_ids;
  for (const uint64_t server_id : report.failed_server_ids) {
    if (const StorageServer& server = inventory_.servers.at(server_id); server.is_up()) {
      co_return make_error(ErrorCode::kUnavailable, "the replica on {} did not catch up", server.get_name());
    }
  }
  co_return {};
}

Result<std::optional<StorageRepair::StagedMove>> StorageRepair::select_next_move(Log& log) {
  stored::Log& record = log.record;
  // A member that is not up goes first, because replacing it restores redundancy.
  for (const bool is_up : {false, true}) {
    for (const uint64_t server_id : record.member_ids()) {
      const StorageServer& server = inventory_.servers.at(server_id);
      if (server.needs_replacement && server.is_up() == is_up) {
        ASSIGN_OR_RETURN(const uint64_t new_server_id,
                         select_replacement(inventory_, context_.runtime, log, server_id));
        return StagedMove{{server_id, new_server_id}, is_up ? kEvacuation : kRebuild};
      }
    }
  }
  if (const auto move = select_domain_repair(inventory_, context_.runtime, log)) {
    return StagedMove{*move, kEvacuation};
  }
  if (const auto entry = shedding_moves_.find(record.id()); entry != shedding_moves_.end()) {
    const ReplicaMove move = entry->second;
    if (is_valid_move(inventory_, log, move) && inventory_.servers.at(move.destination_server_id).is_up()) {
      return StagedMove{move, kEvacuation};
    }
    shedding_moves_.erase(entry);
  }
  if (!record.has_planned_move()) {
    return std::nullopt;
  }
  const ReplicaMove move{record.planned_move().source_server_id(),
                         record.planned_move().destination_server_id()};
  if (is_valid_move(inventory_, log, move)) {
    if (const StorageServer& destination = inventory_.servers.at(move.destination_server_id);
        !destination.is_up()) {
      return make_error(ErrorCode::kUnavailable, "the destination of a move, {}, is down",
                        destination.get_name());
    }
    return StagedMove{move, kRebalance};
  }
  record.clear_planned_move();
  inventory_.save_record(record);
  return std::nullopt;
}

// A learner whose copy has failed is removed at once, so one that remains was only interrupted.
Task<uint64_t> StorageRepair::find_reusable_learner(uint64_t log_id) {
  auto log = logs_.find_live_log(log_id);
  const auto server_ids = log ? (*log)->record.nonmember_ids() : google::protobuf::RepeatedField<uint64_t>();
  const repair::ReplicaCaller caller(context_.clients, log_id);
  for (const uint64_t server_id : server_ids) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (!server.is_up()) {
      continue;
    }
    const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe);
    log = logs_.find_live_log(log_id);
    if (!log || !response || response->status() != wire::LOG_STATUS_UNKNOWN_LOG ||
        response->state().membership().number() != (*log)->record.membership_number()) {
      continue;
    }
    if (const auto move = select_next_move(**log).value_or(std::nullopt);
        move && (move->destination_server_id == server_id ||
                 (inventory_.servers.at(move->source_server_id).needs_replacement &&
                  is_valid_move(inventory_, **log, {move->source_server_id, server_id})))) {
      co_return server_id;
    }
  }
  co_return 0;
}

Task<Result<>> StorageRepair::move_replica(Stage stage, uint64_t log_id, uint64_t learner_id) {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id));
  CO_ASSIGN_OR_RETURN(std::optional<StagedMove> move, select_next_move(*log));
  if (!move) {
    co_return {};
  }
  if (move->stage != stage) {
    active_logs_.at(log_id).insert(move->stage);
    co_return {};
  }
  if (learner_id != 0) {
    move->destination_server_id = learner_id;
  }
  if (!contains_value(log->record.nonmember_ids(), move->destination_server_id)) {
    log->record.add_nonmember_ids(move->destination_server_id);
    inventory_.save_record(log->record);
  }
  StorageServer& destination = inventory_.servers.at(move->destination_server_id);
  const uint64_t log_bytes = estimate_log_bytes(inventory_, *log);
  ++destination.learner_count;
  destination.learner_bytes += log_bytes;
  const ScopeExit remove_learner([&destination, log_bytes] {
    --destination.learner_count;
    destination.learner_bytes -= log_bytes;
  });
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  CO_RETURN_IF_ERROR(co_await repair::replace_member(
      context_.clients, layout, move->source_server_id, destination.get_descriptor(),
      std::bind_front(&StorageRepair::store_membership, this, log_id, 1)));
  log_info("replica moved: log_id={} source={} destination={}", log_id,
           inventory_.servers.at(move->source_server_id).get_name(), destination.get_name());
  request_repair(log_id);
  co_return {};
}

// A replica on a server that is down is left for the scan that follows the server's return.
Task<Result<>> StorageRepair::remove_nonmember_replicas(uint64_t log_id) {
  CO_ASSIGN_OR_RETURN(Log * log, logs_.find_live_log(log_id));
  const stored::Log record = log->record;
  google::protobuf::RepeatedField<uint64_t> remaining_ids;
  for (const uint64_t server_id : record.nonmember_ids()) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (server.is_up()) {
      CO_RETURN_IF_ERROR(co_await repair::remove_replica(context_.clients, server.get_descriptor(), log_id,
                                                         record.membership_number()));
    } else if (!server.record.status().is_quarantined()) {
      remaining_ids.Add(server_id);
    }
  }
  CO_ASSIGN_OR_RETURN(log, logs_.find_live_log(log_id));
  if (remaining_ids.size() < record.nonmember_ids_size() &&
      log->record.membership_number() == record.membership_number()) {
    for (const uint64_t server_id : record.nonmember_ids()) {
      if (!contains_value(log->record.removed_ids(), server_id)) {
        log->record.add_removed_ids(server_id);
      }
    }
    *log->record.mutable_nonmember_ids() = std::move(remaining_ids);
    inventory_.save_record(log->record);
  }
  co_return {};
}

}  // namespace handoff::controller
