#include "controller/storage/storage_repair.h"

#include "base/common/log.h"
#include "base/io/race.h"
#include "controller/placement/failure_domains.h"
#include "controller/placement/repair_order.h"
#include "controller/state/layouts.h"
#include "replication/repair/reinstatement.h"

namespace handoff::controller {
namespace {

// Each server then has enough transfers to stay busy, and paces them itself. More would only be assigned
// before their rank and the servers' progress are known.
constexpr size_t kRepairsPerServer = 8;
constexpr size_t kRebalanceMovesPerServer = 2;
// Most synchronizations only wait for probes.
constexpr size_t kSynchronizationsPerServer = 16;

// The member that is least likely to serve again goes first, because there may be only one spare server.
const StorageServer* find_member_to_replace(const Inventory& inventory, const stored::Log& log) {
  const auto get_priority = [](const StorageServer& server) {
    return std::tuple(!server.is_up(), server.is_retired(), server.is_lost);
  };
  const StorageServer* selected = nullptr;
  for (const ServerId server_id : decode_ids<ServerId>(log.member_ids())) {
    const StorageServer& server = inventory.servers.at(server_id);
    if (server.needs_replacement && (selected == nullptr || get_priority(server) > get_priority(*selected))) {
      selected = &server;
    }
  }
  return selected;
}

}  // namespace

StorageRepair::StorageRepair(const TermContext& context, LogManager& logs)
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      queues_{make_queue("log repair", kSynchronizationsPerServer, kSynchronization),
              make_queue("replica rebuild", kRepairsPerServer, kRebuild),
              make_queue("replica evacuation", kRepairsPerServer, kEvacuation),
              make_queue("rebalance", kRebalanceMovesPerServer, kRebalance)} {
  for (const auto& [log_id, log] : inventory_.logs) {
    if (!log.record.next_member_ids().empty() || !log.record.nonmember_ids().empty() ||
        log.record.has_planned_move()) {
      request_repair(log_id);
    }
  }
}

WorkQueue<LogId> StorageRepair::make_queue(std::string name, size_t repairs_per_server, Stage stage) {
  const auto get_max_concurrency = [this, repairs_per_server] {
    const size_t up_count =
        std::ranges::count_if(inventory_.servers, [](const auto& entry) { return entry.second.is_up(); });
    return repairs_per_server * std::max(up_count, wire::kReplicaCount);
  };
  const auto get_rank = [this](LogId log_id) {
    const Result<Log*> log = logs_.find_live_log(log_id);
    return log ? compute_repair_rank(inventory_, **log) : 0;
  };
  return {std::move(name), WorkQueue<LogId>::ConcurrencyPolicy{get_max_concurrency, get_rank}, 30s,
          std::bind_front(&StorageRepair::repair_log, this, stage)};
}

void StorageRepair::request_repair(LogId log_id) {
  queues_[kSynchronization].enqueue(log_id);
  update_rank(log_id);
}

void StorageRepair::update_ranks(const StorageServer& server) {
  for (const LogId log_id : server.log_ids) {
    update_rank(log_id);
  }
  server_changed_.notify_all();
}

void StorageRepair::update_rank(LogId log_id) {
  for (WorkQueue<LogId>& queue : queues_) {
    queue.update_rank(log_id);
  }
}

void StorageRepair::retry_repairs() {
  for (WorkQueue<LogId>& queue : queues_) {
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
    shedding_moves_.try_emplace(log_id, move);
    request_repair(log_id);
  }
}

bool StorageRepair::is_shedding(ServerId server_id) const {
  return std::ranges::any_of(shedding_moves_,
                             [&](const auto& entry) { return entry.second.source_server_id == server_id; });
}

bool StorageRepair::is_repairing(LogId log_id) const {
  return std::ranges::any_of(queues_, [&](const WorkQueue<LogId>& queue) { return queue.contains(log_id); });
}

bool StorageRepair::has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const {
  return wire::has_quorum(build_log_layout(inventory_, log.get_id()).membership(), [&](const auto& server) {
    return is_healthy_replica(inventory_, log, ServerId(server.server_id())) &&
           !excluded_server_ids.contains(ServerId(server.server_id()));
  });
}

v1::ReplicaHealth StorageRepair::compute_health() const {
  v1::ReplicaHealth health;
  const FailureDomains domains(inventory_);
  const bool are_all_members_up = std::ranges::all_of(inventory_.servers, [](const auto& entry) {
    return entry.second.is_up() || entry.second.log_ids.empty();
  });
  for (const auto& [log_id, log] : inventory_.logs) {
    if (log.record.is_deleted()) {
      continue;
    }
    health.set_log_count(health.log_count() + 1);
    health.set_repairing_log_count(health.repairing_log_count() + (is_repairing(log_id) ? 1 : 0));
    const bool is_misplaced = domains.is_misplaced(log.record);
    health.set_misplaced_log_count(health.misplaced_log_count() + (is_misplaced ? 1 : 0));
    if ((are_all_members_up && log.lagging_server_ids.empty()) ||
        std::ranges::all_of(log.indexed_server_ids,
                            [&](ServerId id) { return is_healthy_replica(inventory_, log, id); })) {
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

Task<Result<>> StorageRepair::run_exclusively(LogId log_id, Task<Result<>> task) {
  while (!active_logs_.try_emplace(log_id).second) {
    co_await sleep_for(10ms);
  }
  const ScopeExit release_log([this, log_id] { active_logs_.erase(log_id); });
  co_return co_await task;
}

Task<Result<>> StorageRepair::repair_log(Stage stage, LogId log_id) {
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

Task<Result<>> StorageRepair::run_repair_steps(Stage stage, LogId log_id) {
  if (const auto log = logs_.find_live_log(log_id); log && (*log)->record.is_deletion_started()) {
    co_return co_await logs_.delete_log_at_quorum(log_id);
  }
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
  const ServerId learner_id = co_await find_reusable_learner(log_id);
  if (result && learner_id == 0) {
    result = co_await remove_nonmember_replicas(log_id);
  }
  // A member that cannot catch up must not prevent the replacement of another.
  CO_RETURN_IF_ERROR(co_await move_replica(stage, log_id, learner_id));
  co_return result;
}

// A new leader sees every server as down until its first report, and would abandon a partial copy.
Result<> StorageRepair::check_learners_have_reported(LogId log_id) {
  ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id));
  for (const ServerId server_id : decode_ids<ServerId>(log->record.nonmember_ids())) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (server.state == v1::NODE_STATE_DOWN && !server.reports.is_interrupted()) {
      return make_error(ErrorCode::kUnavailable, "{} has not reported yet", server.get_name());
    }
  }
  return {};
}

Task<Result<wire::LogLayout>> StorageRepair::get_durable_layout(LogId log_id) {
  CO_RETURN_IF_ERROR(logs_.find_live_log(log_id));
  wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id);
  co_await inventory_.sync();
  co_return layout;
}

// The comparison is in memory: only the leader writes, and every transaction is fenced on its leadership.
Task<Result<>> StorageRepair::store_membership(LogId log_id, uint64_t increment,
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

Task<Result<>> StorageRepair::reinstate_replicas(LogId log_id) {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  repair::AbsentServers absent;
  for (const wire::StorageServer& member : wire::list_servers(layout.membership())) {
    const StorageServer& server = inventory_.servers.at(ServerId(member.server_id()));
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

Task<Result<>> StorageRepair::synchronize_replicas(LogId log_id) {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  CO_ASSIGN_OR_RETURN(const auto report, co_await repair::synchronize_log(context_.clients, layout));
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id));
  log->lagging_server_ids = report.failed_server_ids;
  for (const ServerId server_id : report.failed_server_ids) {
    if (const StorageServer& server = inventory_.servers.at(server_id); server.is_up()) {
      co_return make_error(ErrorCode::kUnavailable, "the replica on {} did not catch up", server.get_name());
    }
  }
  co_return {};
}

Result<std::optional<StorageRepair::StagedMove>> StorageRepair::select_next_move(Log& log) {
  const stored::Log& record = log.record;
  if (const StorageServer* server = find_member_to_replace(inventory_, record)) {
    ASSIGN_OR_RETURN(const ServerId new_server_id,
                     select_replacement(inventory_, context_.runtime, log, server->get_id()));
    return StagedMove{{server->get_id(), new_server_id}, server->is_up() ? kEvacuation : kRebuild};
  }
  if (const auto move = select_domain_repair(inventory_, context_.runtime, log)) {
    return StagedMove{*move, kEvacuation};
  }
  if (const auto entry = shedding_moves_.find(LogId(record.id())); entry != shedding_moves_.end()) {
    const ReplicaMove move = entry->second;
    if (is_valid_move(inventory_, log, move) && inventory_.servers.at(move.destination_server_id).is_up()) {
      return StagedMove{move, kEvacuation};
    }
    shedding_moves_.erase(entry);
  }
  if (!record.has_planned_move()) {
    return std::nullopt;
  }
  const ReplicaMove move{ServerId(record.planned_move().source_server_id()),
                         ServerId(record.planned_move().destination_server_id())};
  if (is_valid_move(inventory_, log, move)) {
    if (const StorageServer& destination = inventory_.servers.at(move.destination_server_id);
        !destination.is_up()) {
      return make_error(ErrorCode::kUnavailable, "the destination of a move, {}, is down",
                        destination.get_name());
    }
    return StagedMove{move, kRebalance};
  }
  inventory_.edit_record(log)->clear_planned_move();
  return std::nullopt;
}

// A learner whose copy has failed is removed at once, so one that remains was only interrupted.
Task<ServerId> StorageRepair::find_reusable_learner(LogId log_id) {
  auto log = logs_.find_live_log(log_id);
  const auto server_ids = log ? (*log)->record.nonmember_ids() : google::protobuf::RepeatedField<uint64_t>();
  const repair::ReplicaCaller caller(context_.clients, log_id);
  for (const ServerId server_id : decode_ids<ServerId>(server_ids)) {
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
  co_return ServerId();
}

Task<Result<>> StorageRepair::move_replica(Stage stage, LogId log_id, ServerId learner_id) {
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
    inventory_.edit_record(*log)->add_nonmember_ids(move->destination_server_id);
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
  Task<Result<wire::Membership>> replacement =
      repair::replace_member(context_.clients, layout, move->source_server_id, destination.get_descriptor(),
                             std::bind_front(&StorageRepair::store_membership, this, log_id, 1));
  if (stage == kRebalance) {
    // The next repair finishes or removes what a cancelled move leaves, as after a change of the leader.
    replacement = race_tasks(std::move(replacement), wait_for_lost_member(layout, move->source_server_id));
  }
  CO_RETURN_IF_ERROR(co_await replacement);
  log_info("replica moved: log_id={} source={} destination={}", log_id,
           inventory_.servers.at(move->source_server_id).get_name(), destination.get_name());
  request_repair(log_id);
  co_return {};
}

Task<Result<wire::Membership>> StorageRepair::wait_for_lost_member(wire::LogLayout layout,
                                                                   ServerId ignored_server_id) {
  while (true) {
    for (const wire::StorageServer& member : layout.membership().members()) {
      const StorageServer& server = inventory_.servers.at(ServerId(member.server_id()));
      if (server.needs_replacement && !server.is_up() && server.get_id() != ignored_server_id) {
        co_return make_error(ErrorCode::kUnavailable, "the replica on {} must be rebuilt first",
                             server.get_name());
      }
    }
    co_await server_changed_.wait();
  }
}

// A replica on a server that is down is left for the scan that follows the server's return.
Task<Result<>> StorageRepair::remove_nonmember_replicas(LogId log_id) {
  CO_ASSIGN_OR_RETURN(Log * log, logs_.find_live_log(log_id));
  const stored::Log record = log->record;
  const wire::LogLayout layout = build_log_layout(inventory_, log_id);
  google::protobuf::RepeatedField<uint64_t> remaining_ids;
  for (const ServerId server_id : decode_ids<ServerId>(record.nonmember_ids())) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (server.is_up()) {
      CO_RETURN_IF_ERROR(co_await repair::retire_replica(context_.clients, layout, server.get_descriptor(),
                                                         repair::kCallTimeout));
    } else if (!server.record.status().is_quarantined()) {
      remaining_ids.Add(server_id);
    }
  }
  CO_ASSIGN_OR_RETURN(log, logs_.find_live_log(log_id));
  if (remaining_ids.size() < record.nonmember_ids_size() &&
      log->record.membership_number() == record.membership_number()) {
    const auto current = inventory_.edit_record(*log);
    for (const ServerId server_id : decode_ids<ServerId>(record.nonmember_ids())) {
      if (!contains_value(current->removed_ids(), server_id)) {
        current->add_removed_ids(server_id);
      }
    }
    *current->mutable_nonmember_ids() = std::move(remaining_ids);
  }
  co_return {};
}

}  // namespace handoff::controller
