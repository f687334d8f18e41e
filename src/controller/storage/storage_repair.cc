#include "controller/storage/storage_repair.h"

#include "base/common/log.h"
#include "base/io/race.h"
#include "controller/placement/failure_domains.h"
#include "controller/placement/repair_order.h"
#include "controller/state/layouts.h"
#include "controller/storage/catalog_repair.h"
#include "controller/storage/quorum_evidence.h"
#include "replication/repair/reinstatement.h"

namespace handoff::controller {
namespace {

<<<<<<< released
// Storage servers pace the transfers themselves, in the repair traffic class.
constexpr size_t kMaxConcurrentRepairCount = 64;
constexpr size_t kMaxConcurrentRebalanceCount = 16;
// How long a move waits for a catch-up that no quorum needs.
constexpr Duration kMaxMoveDelay = 10s;

// The member that is least likely to serve again goes first, because there may be only one spare server.
const StorageServer* find_member_to_replace(const Inventory& inventory, const stored::Log& log) {
  const auto get_priority = [&](const StorageServer& server) {
    return std::tuple(!is_shard_online(server, log.id()), server.is_retired(),
                      server.record.is_declared_lost(), server.is_lost);
  };
  const StorageServer* selected = nullptr;
  for (const uint64_t server_id : log.member_ids()) {
    const StorageServer& server = inventory.servers.at(server_id);
    if (server.needs_replacement && (selected == nullptr || get_priority(server) > get_priority(*selected))) {
      selected = &server;
    }
  }
  return selected;
}
||||||| 3101ec1
// Storage servers pace the transfers themselves, in the repair traffic class.
constexpr size_t kMaxConcurrentRepairCount = 64;
constexpr size_t kMaxConcurrentRebalanceCount = 16;
=======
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
>>>>>>> f59c5a9

}  // namespace

StorageRepair::StorageRepair(const TermContext& context, LogManager& logs)
<<<<<<< released
    : context_(context), inventory_(context.inventory), logs_(logs) {
  logs_.set_membership_adopter(std::bind_front(&StorageRepair::adopt_membership, this));
  logs_.get_known_ends().set_observer([this](const Log& log) {
    if (!log.lagging_server_ids.empty()) {
      request_repair(log.record.id());
    }
  });
||||||| 3101ec1
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      queues_{make_queue("log repair", kMaxConcurrentRepairCount, kSynchronization),
              make_queue("replica rebuild", kMaxConcurrentRepairCount, kRebuild),
              make_queue("replica evacuation", kMaxConcurrentRepairCount, kEvacuation),
              make_queue("rebalance", kMaxConcurrentRebalanceCount, kRebalance)} {
=======
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      queues_{make_queue("log repair", kSynchronizationsPerServer, kSynchronization),
              make_queue("replica rebuild", kRepairsPerServer, kRebuild),
              make_queue("replica evacuation", kRepairsPerServer, kEvacuation),
              make_queue("rebalance", kRebalanceMovesPerServer, kRebalance)} {
>>>>>>> f59c5a9
  for (const auto& [log_id, log] : inventory_.logs) {
    if (!log.record.next_member_ids().empty() || !log.record.nonmember_ids().empty() ||
        log.record.has_planned_move() || !log.record.is_created()) {
      request_repair(log_id);
    }
  }
}

<<<<<<< released
WorkQueue& StorageRepair::get_queue(QueueKey key) {
  static constexpr std::array kNames{"log repair", "replica catch-up", "replica rebuild",
                                     "replica evacuation", "rebalance"};
  const size_t max_concurrency =
      key.stage == kRebalance ? kMaxConcurrentRebalanceCount : kMaxConcurrentRepairCount;
  return queues_
      .try_emplace(key, kNames.at(key.stage), max_concurrency, 30s,
                   std::bind_front(&StorageRepair::repair_log, this, key))
      .first->second;
}

void StorageRepair::request_replacement(uint64_t log_id, const StorageServer& member) {
  const Stage stage = is_shard_online(member, log_id) ? kEvacuation : kRebuild;
  if (const auto entry = active_logs_.find(log_id); entry != active_logs_.end()) {
    const ActiveLog& active = entry->second;
    // The moves of a rebalance share few destinations, so even one off the lost member would be slow.
    const bool is_same_move = active.move.source_server_id == member.get_id() &&
                              (active.stage == kEvacuation || stage == kEvacuation);
    if (active.stage == kCatchUp || (active.stage > stage && !is_same_move)) {
      active.cancellation.set_value({});
    }
  }
  request_repair(log_id);
||||||| 3101ec1
WorkQueue StorageRepair::make_queue(std::string name, size_t max_concurrency, Stage stage) {
  return {std::move(name), max_concurrency, 30s, std::bind_front(&StorageRepair::repair_log, this, stage)};
=======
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
>>>>>>> f59c5a9
}

void StorageRepair::retry_repairs() {
<<<<<<< released
  for (auto& [key, queue] : queues_) {
||||||| 3101ec1
  for (WorkQueue& queue : queues_) {
=======
  for (WorkQueue<LogId>& queue : queues_) {
>>>>>>> f59c5a9
    queue.retry_all();
  }
}

void StorageRepair::adopt_membership(Log& log, const wire::Membership& membership) {
  if (!wire::validate_membership(membership)) {
    return;
  }
  inventory_.add_absent_servers(membership);
  log.record.set_is_created(true);
  if (logs_.set_membership(log, membership)) {
    log_warning("adopted a membership that the catalog did not record: log_id={} number={}", log.record.id(),
                membership.number());
    request_repair(log.record.id());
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

<<<<<<< released
std::vector<uint64_t> StorageRepair::list_logs_moving_to(uint64_t server_id) const {
  std::vector<uint64_t> log_ids;
  for (const auto& [log_id, active] : active_logs_) {
    if (active.move.destination_server_id == server_id && logs_.find_live_log(log_id)) {
      log_ids.push_back(log_id);
    }
  }
  return log_ids;
}

bool StorageRepair::is_repairing(uint64_t log_id) const {
  return std::ranges::any_of(queues_, [&](const auto& entry) { return entry.second.contains(log_id); });
}

bool StorageRepair::is_listed_replica(uint64_t log_id, uint64_t server_id) const {
  const auto entry = listed_shards_.find(server_id);
  return entry != listed_shards_.end() &&
         entry->second.contains(inventory_.servers.at(server_id).get_shard_index(log_id));
||||||| 3101ec1
bool StorageRepair::is_repairing(uint64_t log_id) const {
  return std::ranges::any_of(queues_, [&](const WorkQueue& queue) { return queue.contains(log_id); });
=======
bool StorageRepair::is_repairing(LogId log_id) const {
  return std::ranges::any_of(queues_, [&](const WorkQueue<LogId>& queue) { return queue.contains(log_id); });
>>>>>>> f59c5a9
}

<<<<<<< released
bool StorageRepair::is_healthy_replica(const Log& log, uint64_t server_id) const {
  return inventory_.servers.at(server_id).is_up() && !contains_value(log.lagging_server_ids, server_id);
}

bool StorageRepair::is_available_replica(const Log& log, uint64_t server_id) const {
  return is_healthy_replica(log, server_id) ||
         (contains_value(log.available_server_ids, server_id) &&
          is_shard_online(inventory_.servers.at(server_id), log.record.id()));
}

bool StorageRepair::has_healthy_quorum(const Log& log, const std::set<uint64_t>& excluded_server_ids) const {
  const auto active = active_logs_.find(log.record.id());
  const bool is_successor_excluded =
      active != active_logs_.end() && excluded_server_ids.contains(active->second.move.destination_server_id);
  const uint64_t leaving_id = is_successor_excluded ? active->second.move.source_server_id : 0;
  return wire::has_quorum(
      build_log_layout(inventory_, log.record.id()).membership(), [&](const auto& server) {
        return is_healthy_replica(log, server.server_id()) &&
               is_listed_replica(log.record.id(), server.server_id()) &&
               !excluded_server_ids.contains(server.server_id()) && server.server_id() != leaving_id;
      });
||||||| 3101ec1
bool StorageRepair::is_healthy_replica(const Log& log, uint64_t server_id) const {
  return inventory_.servers.at(server_id).is_up() && !contains_value(log.lagging_server_ids, server_id);
}

bool StorageRepair::has_healthy_quorum(const Log& log, const std::set<uint64_t>& excluded_server_ids) const {
  return wire::has_quorum(build_log_layout(inventory_, log.record.id()).membership(),
                          [&](const auto& server) {
                            return is_healthy_replica(log, server.server_id()) &&
                                   !excluded_server_ids.contains(server.server_id());
                          });
=======
bool StorageRepair::has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const {
  return wire::has_quorum(build_log_layout(inventory_, log.get_id()).membership(), [&](const auto& server) {
    return is_healthy_replica(inventory_, log, ServerId(server.server_id())) &&
           !excluded_server_ids.contains(ServerId(server.server_id()));
  });
>>>>>>> f59c5a9
}

v1::ReplicaHealth StorageRepair::compute_health() const {
  v1::ReplicaHealth health;
<<<<<<< released
  std::set<uint64_t> repairing_ids;
  for (const auto& [key, queue] : queues_) {
    std::ranges::copy_if(queue.list_ids(), std::inserter(repairing_ids, repairing_ids.end()),
                         [this](uint64_t log_id) { return logs_.find_live_log(log_id).has_value(); });
  }
  health.set_repairing_log_count(repairing_ids.size());
||||||| 3101ec1
  for (const WorkQueue& queue : queues_) {
    health.set_repairing_log_count(health.repairing_log_count() + queue.size());
  }
=======
>>>>>>> f59c5a9
  const FailureDomains domains(inventory_);
  const bool are_all_members_up = std::ranges::all_of(inventory_.servers, [this](const auto& entry) {
    const auto listed = listed_shards_.find(entry.first);
    return entry.second.log_ids.empty() ||
           (entry.second.is_up() && listed != listed_shards_.end() &&
            listed->second.size() == entry.second.get_descriptor().shard_count());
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
<<<<<<< released
        std::ranges::all_of(log.indexed_server_ids, [&](uint64_t id) {
          return is_healthy_replica(log, id) && is_listed_replica(log_id, id);
        })) {
||||||| 3101ec1
        std::ranges::all_of(log.indexed_server_ids,
                            [&](uint64_t id) { return is_healthy_replica(log, id); })) {
=======
        std::ranges::all_of(log.indexed_server_ids,
                            [&](ServerId id) { return is_healthy_replica(inventory_, log, id); })) {
>>>>>>> f59c5a9
      health.set_degraded_log_count(health.degraded_log_count() + (is_misplaced ? 1 : 0));
      continue;
    }
    health.set_unhealthy_log_count(health.unhealthy_log_count() + 1);
    // A replica that is not listed makes the log degraded, but does not prove it unavailable.
    if (wire::has_quorum(build_log_layout(inventory_, log_id).membership(),
                         [&](const auto& server) { return is_available_replica(log, server.server_id()); })) {
      health.set_degraded_log_count(health.degraded_log_count() + 1);
    } else {
      health.set_unavailable_log_count(health.unavailable_log_count() + 1);
    }
  }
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
void StorageRepair::request_next_stage(uint64_t log_id, QueueKey key) {
  ActiveLog& active = active_logs_.at(log_id);
  if (active.stage == kSynchronization || !get_queue(key).contains(log_id)) {
    active.add_next_queue(key);
  }
}

Task<Result<>> StorageRepair::repair_log(QueueKey key, uint64_t log_id) {
  if (reserved_log_ids_.contains(log_id)) {
    co_return make_error(ErrorCode::kUnavailable, "the log is being recovered");
  }
  const auto [active, is_first] = active_logs_.try_emplace(log_id, key.stage);
  if (!is_first) {
    active->second.add_next_queue(key);
    get_queue(key).defer_item(log_id);
    co_return {};
  }
  Result<> result = co_await race_tasks(run_repair_steps(key.stage, log_id), wait_for_preemption(log_id));
  const ActiveLog ended = std::move(active_logs_.extract(active).mapped());
  const bool is_deleted = !logs_.find_live_log(log_id);
  if (is_deleted ||
      (!result && key.stage != kCatchUp && !contains_value(ended.next_queues, QueueKey{kEvacuation}))) {
    shedding_moves_.erase(log_id);
  }
  if (is_deleted) {
    move_histories_.erase(log_id);
  }
  for (const QueueKey next_key : ended.next_queues) {
    get_queue(next_key).enqueue(log_id);
  }
  if (!ended.next_queues.empty()) {
    // Those stages start first. If this one was requested during its run, it would otherwise take the log
    // again.
    co_await sleep_for(0s);
  }
  co_return is_deleted ? Result<>() : result;
}

// The server continues the transfer of a preempted catch-up, and the move requests that stage again.
Task<Result<>> StorageRepair::wait_for_preemption(uint64_t log_id) {
  ActiveLog& active = active_logs_.at(log_id);
  while (active.stage == kCatchUp && !co_await active.cancellation.wait_until(get_time() + kMaxMoveDelay)) {
    const auto log = logs_.find_live_log(log_id);
    const std::optional<StagedMove> move =
        log && has_healthy_quorum(**log, {}) ? select_next_move(**log).value_or(std::nullopt) : std::nullopt;
    if (move) {
      request_next_stage(log_id, {move->stage});
      if (contains_value(active.next_queues, QueueKey{move->stage})) {
        co_return {};
      }
    }
  }
  co_return co_await active.cancellation.wait();
}

uint64_t StorageRepair::find_lagging_member(Log& log) {
  for (const uint64_t server_id : log.lagging_server_ids) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (!contains_value(log.indexed_server_ids, server_id) || !is_shard_online(server, log.record.id())) {
      continue;
    }
    // While the others are current, a member that is leaving needs no copy, and may be too slow for one.
    const bool is_leaving =
        server.needs_replacement && log.lagging_server_ids.size() == 1 && select_next_move(log);
    if (!is_leaving) {
      return server_id;
    }
  }
  return 0;
}

Task<Result<>> StorageRepair::run_repair_steps(Stage stage, uint64_t log_id) {
  logs_.request_deletion_check(log_id);
  CO_RETURN_IF_ERROR(co_await logs_.create_logs({log_id}));
  CO_ASSIGN_OR_RETURN(Log * log, logs_.find_live_log(log_id));
  const bool should_copy = stage == kCatchUp && find_lagging_member(*log) != 0;
  // A failure leaves an untrusted replica, which the synchronization reports.
  if (const Result<> reinstated = co_await reinstate_replicas(log_id, should_copy); !reinstated) {
    log_debug("replicas were not reinstated: log_id={} error={}", log_id, reinstated.error().message);
    if (wait_check_ && co_await wait_check_(log_id)) {
      co_return reinstated;
    }
  }
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  Result<wire::Membership> membership = layout.membership();
  if (!membership->next_members().empty()) {
    membership = co_await repair::finish_replacement(
        context_.clients, layout, std::bind_front(&StorageRepair::store_membership, this, log_id, 1),
        std::bind_front(read_quorum_evidence, std::cref(context_)));
  }
  Result<> result =
      membership ? co_await synchronize_replicas(log_id, should_copy) : Failure(membership.error());
  CO_ASSIGN_OR_RETURN(log, logs_.find_live_log(log_id));
  if (const uint64_t lagging_id = find_lagging_member(*log); lagging_id != 0 && !should_copy) {
    request_next_stage(log_id, {kCatchUp, lagging_id});
  } else if (lagging_id != 0 && result) {
    result = make_error(ErrorCode::kUnavailable, "the replica on {} did not catch up",
                        inventory_.servers.at(lagging_id).get_name());
  }
  // A membership that is derived from an outdated one would reuse a number.
  if (!membership || (!result && result.error().code == ErrorCode::kFailedPrecondition)) {
    co_await adopt_newer_membership(layout);
    co_return result;
  }
  const bool are_members_current = std::ranges::none_of(
      log->lagging_server_ids, [&](uint64_t server_id) { return inventory_.servers.at(server_id).is_up(); });
  const bool has_current_quorum = has_healthy_quorum(*log, {});
  CO_RETURN_IF_ERROR(check_learners_have_reported(log_id));
  const ServerId learner_id = co_await find_reusable_learner(log_id);
  const bool is_synchronized = result && are_members_current;
  // The third member may never catch up. The removal fails while that one must still copy from the replica.
  const bool should_remove = learner_id == 0 && (is_synchronized || has_current_quorum);
  const std::vector<uint64_t> source_ids = list_online_nonmembers(log_id);
  Result<> removal = co_await salvage_from_nonmembers(log_id, /*includes_learners=*/should_remove);
  if (removal && should_remove) {
    removal = co_await remove_nonmember_replicas(log_id, source_ids);
  }
  if (is_synchronized && should_remove) {
    result = std::move(removal);
  }
  // A member that cannot catch up must not prevent the replacement of another.
  const Result<> moved = co_await move_replica(stage, log_id, learner_id);
  // Two virtual members may wait for the absent one, which the cluster's status must then show.
  if (!moved && wait_check_ && logs_.find_live_log(log_id) &&
      !list_offline_ids(inventory_, build_log_layout(inventory_, log_id)).empty()) {
    co_await wait_check_(log_id);
  }
  co_return moved ? result : moved;
}

Task<> StorageRepair::adopt_newer_membership(wire::LogLayout layout) {
  const auto membership = co_await repair::find_newer_membership(context_.clients, layout);
  const auto log = logs_.find_live_log(layout.log_id());
  if (membership && log && (*log)->record.membership_number() == layout.membership().number()) {
    adopt_membership(**log, *membership);
  }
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
  for (const wire::StorageServer& server : membership.next_members()) {
    if (!contains_value(log->indexed_server_ids, server.server_id()) &&
        inventory_.servers.at(server.server_id()).needs_replacement) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the destination of a move, {}, was taken out of service during the copy",
                           server.name());
    }
  }
  CO_RETURN_IF_ERROR(logs_.set_membership(*log, membership));
  co_await inventory_.sync();
  co_return {};
}

Task<Result<>> StorageRepair::reinstate_replicas(uint64_t log_id, bool should_copy) {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  std::set<uint64_t> down_ids;
  for (const wire::StorageServer& member : wire::list_servers(layout.membership())) {
    const StorageServer& server = inventory_.servers.at(ServerId(member.server_id()));
    if (server.state == v1::NODE_STATE_DOWN || server.record.is_superseded()) {
      down_ids.insert(server.get_id());
    }
  }
  // An owner may have written between the layout and the probes.
  const auto store_if_end_is_current = [&](wire::Membership membership) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id));
    if (layout.has_known_end() &&
        find_known_end(inventory_, log->record) != wire::decode_position(layout.known_end())) {
      request_repair(log_id);
      co_return make_error(ErrorCode::kUnavailable, "the log was opened meanwhile: log_id={}", log_id);
    }
    co_return co_await store_membership(log_id, 2, std::move(membership));
  };
  co_return co_await repair::reinstate_replicas(context_.clients, layout, std::move(down_ids),
                                                store_if_end_is_current, should_copy,
                                                std::bind_front(read_quorum_evidence, std::cref(context_)));
}

Task<Result<>> StorageRepair::synchronize_replicas(uint64_t log_id, bool should_copy) {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
  CO_ASSIGN_OR_RETURN(const auto report,
                      co_await repair::synchronize_log(context_.clients, layout, should_copy));
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id));
  std::vector<uint64_t> available_ids = report.available_server_ids;
  std::ranges::copy_if(report.unresponsive_server_ids, std::back_inserter(available_ids),
                       [&](uint64_t server_id) { return is_available_replica(*log, server_id); });
  log->available_server_ids = std::move(available_ids);
  log->lagging_server_ids = report.failed_server_ids;
  for (const uint64_t server_id : report.current_server_ids) {
    const bool was_lost = log->record.lost_member_id() == server_id;
    if (was_lost) {
      log->record.clear_lost_member_id();
    }
    if (log->record.mutable_recovered_positions()->erase(server_id) > 0 || was_lost) {
      inventory_.save_record(log->record);
    }
  }
  co_return {};
}

Result<std::optional<StorageRepair::StagedMove>> StorageRepair::select_next_move(Log& log) {
<<<<<<< released
  stored::Log& record = log.record;
  const auto history_entry = move_histories_.find(record.id());
  const MoveHistory history = history_entry == move_histories_.end() ? MoveHistory() : history_entry->second;
  const StorageServer* const absent_server = find_absent_catalog_member(context_, log);
  if (const StorageServer* server =
          absent_server != nullptr ? absent_server : find_member_to_replace(inventory_, record)) {
    ASSIGN_OR_RETURN(const uint64_t new_server_id,
                     select_replacement(inventory_, context_.runtime, log, server->get_id(), history));
    return StagedMove{{server->get_id(), new_server_id},
                      is_shard_online(*server, record.id()) ? kEvacuation : kRebuild};
||||||| 3101ec1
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
=======
  const stored::Log& record = log.record;
  if (const StorageServer* server = find_member_to_replace(inventory_, record)) {
    ASSIGN_OR_RETURN(const ServerId new_server_id,
                     select_replacement(inventory_, context_.runtime, log, server->get_id()));
    return StagedMove{{server->get_id(), new_server_id}, server->is_up() ? kEvacuation : kRebuild};
>>>>>>> f59c5a9
  }
  if (const auto move = select_domain_repair(inventory_, context_.runtime, log, history)) {
    return StagedMove{*move, kEvacuation};
  }
  if (const auto entry = shedding_moves_.find(LogId(record.id())); entry != shedding_moves_.end()) {
    const ReplicaMove move = entry->second;
    if (is_valid_move(inventory_, log, move, history) &&
        is_shard_online(inventory_.servers.at(move.destination_server_id), record.id())) {
      return StagedMove{move, kEvacuation};
    }
    shedding_moves_.erase(entry);
  }
  if (!record.has_planned_move()) {
    return std::nullopt;
  }
  const ReplicaMove move{ServerId(record.planned_move().source_server_id()),
                         ServerId(record.planned_move().destination_server_id())};
  if (is_valid_move(inventory_, log, move, history)) {
    if (const StorageServer& destination = inventory_.servers.at(move.destination_server_id);
        !is_shard_online(destination, record.id())) {
      return make_error(ErrorCode::kUnavailable, "the destination of a move, {}, is down",
                        destination.get_name());
    }
    return StagedMove{move, kRebalance};
  }
  inventory_.edit_record(log)->clear_planned_move();
  return std::nullopt;
}

// A learner whose copy has failed is removed at once, so one that remains was only interrupted, lacked a
// quorum, or may have sectors that a damaged member could not copy yet.
Task<ServerId> StorageRepair::find_reusable_learner(LogId log_id) {
  auto log = logs_.find_live_log(log_id);
  const auto server_ids = log ? (*log)->record.nonmember_ids() : google::protobuf::RepeatedField<uint64_t>();
  const repair::ReplicaCaller caller(context_.clients, log_id);
  if (const auto history = move_histories_.find(log_id); history != move_histories_.end()) {
    history->second.copied_bytes.clear();
  }
  for (const ServerId server_id : decode_ids<ServerId>(server_ids)) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (!is_shard_online(server, log_id)) {
      continue;
    }
    const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe);
    const uint64_t copied_bytes =
        response && response->has_state()
            ? co_await repair::fetch_live_bytes(context_.clients, server.get_descriptor(), log_id)
            : 0;
    log = logs_.find_live_log(log_id);
    if (!log || !response || response->status() != wire::LOG_STATUS_UNKNOWN_LOG ||
        response->state().membership().number() != (*log)->record.membership_number()) {
      continue;
    }
    MoveHistory& history = move_histories_[log_id];
    history.copied_bytes[server_id] = copied_bytes;
    if (const auto move = select_next_move(**log).value_or(std::nullopt);
        move && (move->destination_server_id == server_id ||
                 (inventory_.servers.at(move->source_server_id).needs_replacement &&
                  !history.failed_server_ids.contains(server_id) &&
                  is_valid_move(inventory_, **log, {move->source_server_id, server_id}, history)))) {
      co_return server_id;
    }
  }
  co_return ServerId();
}

Task<Result<>> StorageRepair::move_replica(Stage stage, LogId log_id, ServerId learner_id) {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id));
  CO_ASSIGN_OR_RETURN(std::optional<StagedMove> move, select_next_move(*log));
  if (!move) {
    move_histories_.erase(log_id);
    co_return {};
  }
  if (move->stage != stage) {
    request_next_stage(log_id, {move->stage});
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
  active_logs_.at(log_id).move = {move->source_server_id, move->destination_server_id};
  // A move that is cancelled counts as failed too. Once every choice has failed, all are tried again.
  std::set<uint64_t>& failed_ids = move_histories_[log_id].failed_server_ids;
  if (!failed_ids.insert(destination.get_id()).second) {
    failed_ids = {destination.get_id()};
  }
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout(log_id));
<<<<<<< released
  CO_RETURN_IF_ERROR(co_await repair::replace_member(
      context_.clients, layout, move->source_server_id, destination.get_descriptor(),
      std::bind_front(&StorageRepair::store_membership, this, log_id, 1),
      std::bind_front(&StorageRepair::salvage_from_failed_learner, this, log_id, destination.get_id()),
      std::bind_front(read_quorum_evidence, std::cref(context_))));
  move_histories_.erase(log_id);
||||||| 3101ec1
  CO_RETURN_IF_ERROR(co_await repair::replace_member(
      context_.clients, layout, move->source_server_id, destination.get_descriptor(),
      std::bind_front(&StorageRepair::store_membership, this, log_id, 1)));
=======
  Task<Result<wire::Membership>> replacement =
      repair::replace_member(context_.clients, layout, move->source_server_id, destination.get_descriptor(),
                             std::bind_front(&StorageRepair::store_membership, this, log_id, 1));
  if (stage == kRebalance) {
    // The next repair finishes or removes what a cancelled move leaves, as after a change of the leader.
    replacement = race_tasks(std::move(replacement), wait_for_lost_member(layout, move->source_server_id));
  }
  CO_RETURN_IF_ERROR(co_await replacement);
>>>>>>> f59c5a9
  log_info("replica moved: log_id={} source={} destination={}", log_id,
           inventory_.servers.at(move->source_server_id).get_name(), destination.get_name());
  request_repair(log_id);
  co_return {};
}

<<<<<<< released
// A salvage skips the servers that count as down, but the removal needs only an answer from the learner.
Task<Result<>> StorageRepair::salvage_from_failed_learner(uint64_t log_id, uint64_t learner_id) {
  CO_ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id));
  const StorageServer& learner = inventory_.servers.at(learner_id);
  for (const uint64_t server_id : log->record.member_ids()) {
    const StorageServer& member = inventory_.servers.at(server_id);
    if (!member.is_lost && contains_value(member.record.status().damaged_log_ids(), log_id) &&
        (!is_shard_online(member, log_id) || !is_shard_online(learner, log_id))) {
      co_return make_error(ErrorCode::kUnavailable, "damaged member {} or learner {} is offline",
                           member.get_name(), learner.get_name());
    }
  }
  co_return co_await salvage_from_nonmembers(log_id, /*includes_learners=*/true);
}

std::vector<uint64_t> StorageRepair::list_online_nonmembers(uint64_t log_id) {
  std::vector<uint64_t> server_ids;
  if (const auto log = logs_.find_live_log(log_id)) {
    std::ranges::copy_if((*log)->record.nonmember_ids(), std::back_inserter(server_ids),
                         [&](uint64_t id) { return is_shard_online(inventory_.servers.at(id), log_id); });
  }
  return server_ids;
}

||||||| 3101ec1
=======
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

>>>>>>> f59c5a9
// A replica on a server that is down is left for the scan that follows the server's return.
// This must precede the removal of a replica, which saves its copies only of lost extents, not of corrupt
// blocks.
Task<Result<>> StorageRepair::salvage_from_nonmembers(uint64_t log_id, bool includes_learners) {
  const auto log = logs_.find_live_log(log_id);
  CO_RETURN_IF_ERROR(log);
  const auto list_online_servers = [&](const auto& server_ids, bool needs_damage) {
    std::vector<wire::StorageServer> servers;
    for (const uint64_t server_id : server_ids) {
      const StorageServer& server = inventory_.servers.at(server_id);
      if (is_shard_online(server, log_id) &&
          (!needs_damage || contains_value(server.record.status().damaged_log_ids(), log_id))) {
        servers.push_back(server.get_descriptor());
      }
    }
    return servers;
  };
  const auto members = list_online_servers((*log)->record.member_ids(), /*needs_damage=*/true);
  const auto sources = list_online_servers(list_online_nonmembers(log_id), /*needs_damage=*/false);
  const repair::ReplicaCaller caller(context_.clients, log_id);
  Result<> result;
  for (const wire::StorageServer& member : members) {
    for (const wire::StorageServer& source : sources) {
      const auto probe = co_await caller.call(source, wire::kProbe);
      if (!probe) {
        result = Failure(probe.error());
      } else if (probe->has_state() &&
                 (includes_learners || probe->status() != wire::LOG_STATUS_UNKNOWN_LOG)) {
        const auto salvage = co_await caller.salvage_lost_extents(member, source, /*should_read_data=*/true);
        // A learner of an earlier release exports nothing.
        if (!salvage && salvage.error().code != ErrorCode::kNotFound) {
          result = Failure(salvage.error());
        }
      }
    }
  }
  co_return result;
}

// A nonmember that is not in source_ids, the sources of the preceding salvage, stays for the next repair.
Task<Result<>> StorageRepair::remove_nonmember_replicas(uint64_t log_id, std::vector<uint64_t> source_ids) {
  CO_ASSIGN_OR_RETURN(Log * log, logs_.find_live_log(log_id));
  const stored::Log record = log->record;
<<<<<<< released
  const wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id);
  const std::optional<StagedMove> move =
      record.nonmember_ids().empty() ? std::nullopt : select_next_move(*log).value_or(std::nullopt);
||||||| 3101ec1
=======
  const wire::LogLayout layout = build_log_layout(inventory_, log_id);
>>>>>>> f59c5a9
  google::protobuf::RepeatedField<uint64_t> remaining_ids;
  for (const ServerId server_id : decode_ids<ServerId>(record.nonmember_ids())) {
    const StorageServer& server = inventory_.servers.at(server_id);
<<<<<<< released
    if (is_shard_online(server, log_id) && !contains_value(source_ids, server_id)) {
      remaining_ids.Add(server_id);
      request_repair(log_id);
    } else if (is_shard_online(server, log_id)) {
      const bool is_successor = move && move->stage == kRebuild && move->destination_server_id == server_id;
      CO_RETURN_IF_ERROR(co_await repair::retire_replica(context_.clients, layout, server.get_descriptor(),
                                                         is_successor ? move->source_server_id : 0));
||||||| 3101ec1
    if (server.is_up()) {
      CO_RETURN_IF_ERROR(co_await repair::remove_replica(context_.clients, server.get_descriptor(), log_id,
                                                         record.membership_number()));
=======
    if (server.is_up()) {
      CO_RETURN_IF_ERROR(co_await repair::retire_replica(context_.clients, layout, server.get_descriptor(),
                                                         repair::kCallTimeout));
>>>>>>> f59c5a9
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
      if (!contains_value(remaining_ids, server_id)) {
        log->record.mutable_recovered_positions()->erase(server_id);
      }
    }
    *current->mutable_nonmember_ids() = std::move(remaining_ids);
  }
  co_return {};
}

}  // namespace handoff::controller
