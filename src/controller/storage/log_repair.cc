#include "controller/storage/log_repair.h"

#include "base/common/log.h"
#include "controller/state/layouts.h"
#include "controller/storage/quorum_evidence.h"
#include "replication/repair/reinstatement.h"

namespace handoff::controller {

RepairQueueKey select_move_queue(const Inventory& inventory, const Log& log, RepairStage stage) {
  const auto is_catching_up = [&](ServerId server_id) {
    return contains_value(log.indexed_server_ids, server_id) &&
           is_shard_online(inventory.servers.at(server_id), log.get_id());
  };
  const auto lagging = std::ranges::find_if(log.lagging_server_ids, is_catching_up);
  return {stage,
          stage == RepairStage::kRebuild && lagging != log.lagging_server_ids.end() ? *lagging : ServerId()};
}

LogRepair::LogRepair(const Dependencies& dependencies, LogId log_id, RepairStage stage)
    : dependencies_(dependencies), log_id_(log_id), stage_(stage) {}

ServerId LogRepair::find_lagging_member(Log& log) {
  for (const ServerId server_id : log.lagging_server_ids) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (!contains_value(log.indexed_server_ids, server_id) || !is_shard_online(server, log.get_id())) {
      continue;
    }
    // While the others are current, a member that is leaving needs no copy, and may be too slow for one.
    const bool is_leaving =
        server.needs_replacement && log.lagging_server_ids.size() == 1 && moves_.select_next_move(log);
    if (!is_leaving) {
      return server_id;
    }
  }
  return ServerId();
}

Task<Result<>> LogRepair::run_steps() {
  if (const auto log = logs_.find_live_log(log_id_); log && (*log)->record.is_deletion_started()) {
    dependencies_.callbacks.request_deletion_check(GroupId((*log)->record.group_id()));
  }
  CO_RETURN_IF_ERROR(co_await logs_.create_logs({log_id_}));
  CO_ASSIGN_OR_RETURN(Log * log, logs_.find_live_log(log_id_));
  should_copy_ = stage_ == RepairStage::kCatchUp && find_lagging_member(*log) != 0;
  // A failure leaves an untrusted replica, which the synchronization reports.
  if (const Result<> reinstated = co_await reinstate_replicas(); !reinstated) {
    log_debug("replicas were not reinstated: log_id={} error={}", log_id_, reinstated.error().message);
    if (co_await dependencies_.callbacks.check_wait(log_id_)) {
      co_return reinstated;
    }
  }
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout());
  Result<wire::Membership> membership = layout.membership();
  if (!membership->next_members().empty()) {
    membership = co_await repair::finish_replacement(
        context_.clients, layout, std::bind_front(&LogRepair::store_membership, this, 1),
        std::bind_front(read_quorum_evidence, std::cref(context_)));
  }
  Result<> result = membership ? co_await synchronize_replicas() : Failure(membership.error());
  CO_ASSIGN_OR_RETURN(log, logs_.find_live_log(log_id_));
  if (const ServerId lagging_id = find_lagging_member(*log); lagging_id != 0 && !should_copy_) {
    dependencies_.request_next_stage(log_id_, {RepairStage::kCatchUp, lagging_id});
  } else if (lagging_id != 0 && result) {
    result = make_error(ErrorCode::kUnavailable, "the replica on {} did not catch up",
                        inventory_.servers.at(lagging_id).get_name());
  }
  // A membership that is derived from an outdated one would reuse a number.
  if (!membership || (!result && result.error().code == ErrorCode::kFailedPrecondition)) {
    co_await logs_.adopt_newer_membership(layout);
    co_return result;
  }
  co_return co_await update_members(*log, std::move(result));
}

Task<Result<>> LogRepair::update_members(const Log& log, Result<> synchronization) {
  const bool are_members_current = std::ranges::none_of(
      log.lagging_server_ids, [&](ServerId server_id) { return inventory_.servers.at(server_id).is_up(); });
  const bool has_current_quorum = dependencies_.health.has_healthy_quorum(log, {});
  CO_RETURN_IF_ERROR(check_learners_have_reported());
  const ServerId learner_id = co_await find_reusable_learner();
  const bool is_synchronized = synchronization && are_members_current;
  // The third member may never catch up. The removal fails while that one must still copy from the replica.
  const bool should_remove = learner_id == 0 && (is_synchronized || has_current_quorum);
  const std::vector<ServerId> source_ids = list_online_nonmembers();
  Result<> removal = co_await recover_sectors_from_nonmembers(
      should_remove ? RecoverySources::kAllNonmembers : RecoverySources::kFormerMembers);
  if (removal && should_remove) {
    removal = co_await remove_nonmember_replicas(source_ids);
  }
  // A member that cannot catch up must not prevent the replacement of another.
  const Result<> moved = co_await move_replica(learner_id);
  // Two virtual members may wait for the absent one, which the cluster's status must then show.
  if (!moved && logs_.find_live_log(log_id_) &&
      !list_offline_ids(inventory_, build_log_layout(inventory_, log_id_)).empty()) {
    co_await dependencies_.callbacks.check_wait(log_id_);
  }
  co_return !moved ? moved : is_synchronized && should_remove ? removal : synchronization;
}

// A new leader sees every server as down until its first report, and would abandon a partial copy.
Result<> LogRepair::check_learners_have_reported() const {
  ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id_));
  for (const ServerId server_id : decode_ids<ServerId>(log->record.nonmember_ids())) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (server.state == v1::NODE_STATE_DOWN && !server.reports.is_interrupted()) {
      return make_error(ErrorCode::kUnavailable, "{} has not reported yet", server.get_name());
    }
  }
  return {};
}

Task<Result<wire::LogLayout>> LogRepair::get_durable_layout() {
  CO_RETURN_IF_ERROR(logs_.find_live_log(log_id_));
  wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id_);
  // With a second absent member, a quorum needs one of them, which may answer although its reports are lost.
  if (const std::set<ServerId> offline_ids = list_offline_ids(inventory_, layout); offline_ids.size() == 1) {
    const StorageServer& server = inventory_.servers.at(*offline_ids.begin());
    if (server.state == v1::NODE_STATE_DOWN && server.reports.is_interrupted()) {
      layout.add_silent_server_ids(server.get_id());
    }
  }
  co_await inventory_.sync();
  co_return layout;
}

// The comparison is in memory: only the leader writes, and every transaction is fenced on its leadership.
Task<Result<>> LogRepair::store_membership(uint64_t increment, wire::Membership membership) {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id_));
  if (membership.number() != log->record.membership_number() + increment) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "membership changed: log_id={} number={} next_number={}", log_id_,
                         log->record.membership_number(), membership.number());
  }
  for (const wire::StorageServer& server : membership.next_members()) {
    if (!contains_value(log->indexed_server_ids, server.server_id()) &&
        inventory_.servers.at(ServerId(server.server_id())).needs_replacement) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the destination of a move, {}, was taken out of service during the copy",
                           server.name());
    }
  }
  CO_RETURN_IF_ERROR(logs_.set_membership(*log, membership));
  co_await inventory_.sync();
  co_return {};
}

Task<Result<>> LogRepair::reinstate_replicas() {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout());
  repair::ReinstatementOptions options{
      .should_copy = should_copy_,
      .read_evidence = std::bind_front(read_quorum_evidence, std::cref(context_))};
  for (const wire::StorageServer& member : wire::list_servers(layout.membership())) {
    const StorageServer& server = inventory_.servers.at(ServerId(member.server_id()));
    if (server.state == v1::NODE_STATE_DOWN || server.record.is_superseded()) {
      options.down_ids.insert(server.get_id());
    }
  }
  // An owner may have written between the layout and the probes.
  const auto store_if_end_is_current = [&](wire::Membership membership) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id_));
    if (layout.has_known_end() &&
        find_known_end(inventory_, log->record) != wire::decode_position(layout.known_end())) {
      dependencies_.request_repair(log_id_);
      co_return make_error(ErrorCode::kUnavailable, "the log was opened meanwhile: log_id={}", log_id_);
    }
    co_return co_await store_membership(2, std::move(membership));
  };
  co_return co_await repair::reinstate_replicas(context_.clients, layout, store_if_end_is_current,
                                                std::move(options));
}

Task<Result<>> LogRepair::synchronize_replicas() {
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout());
  CO_ASSIGN_OR_RETURN(const auto report,
                      co_await repair::synchronize_log(context_.clients, layout, should_copy_));
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id_));
  std::vector<ServerId> available_ids = report.available_server_ids;
  std::ranges::copy_if(
      report.unresponsive_server_ids, std::back_inserter(available_ids),
      [&](ServerId server_id) { return dependencies_.health.is_available_replica(*log, server_id); });
  log->available_server_ids = std::move(available_ids);
  log->lagging_server_ids = report.failed_server_ids;
  inventory_.replica_table.update_row(*log);
  for (const ServerId server_id : report.current_server_ids) {
    const bool was_lost = log->record.lost_member_id() == server_id;
    if (was_lost || log->record.recovered_positions().contains(uint64_t{server_id})) {
      const auto record = inventory_.edit_record(*log);
      record->mutable_recovered_positions()->erase(uint64_t{server_id});
      if (was_lost) {
        record->clear_lost_member_id();
      }
    }
  }
  co_return {};
}

// A learner whose copy has failed is removed at once, so one that remains was only interrupted, lacked a
// quorum, or may have sectors that a damaged member could not copy yet.
Task<ServerId> LogRepair::find_reusable_learner() {
  auto log = logs_.find_live_log(log_id_);
  const auto server_ids =
      log ? decode_ids<ServerId>((*log)->record.nonmember_ids()) : std::vector<ServerId>();
  const repair::ReplicaCaller caller(context_.clients, log_id_);
  moves_.clear_copied_bytes(log_id_);
  for (const ServerId server_id : server_ids) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (!is_shard_online(server, log_id_)) {
      continue;
    }
    const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe);
    const uint64_t copied_bytes =
        response && response->has_state()
            ? co_await repair::fetch_live_bytes(context_.clients, server.get_descriptor(), log_id_)
            : 0;
    log = logs_.find_live_log(log_id_);
    if (!log || !response || response->status() != wire::LOG_STATUS_UNKNOWN_LOG ||
        response->state().membership().number() != (*log)->record.membership_number()) {
      continue;
    }
    MoveHistory& history = moves_.get_history(log_id_);
    history.copied_bytes[server_id] = copied_bytes;
    if (const auto move = moves_.select_next_move(**log).value_or(std::nullopt);
        move && (move->destination_server_id == server_id ||
                 (inventory_.servers.at(move->source_server_id).needs_replacement &&
                  !history.failed_server_ids.contains(server_id) &&
                  is_valid_move(inventory_, **log, {move->source_server_id, server_id}, history)))) {
      co_return server_id;
    }
  }
  co_return ServerId();
}

Task<Result<>> LogRepair::move_replica(ServerId learner_id) {
  CO_ASSIGN_OR_RETURN(Log* const log, logs_.find_live_log(log_id_));
  CO_ASSIGN_OR_RETURN(std::optional<StagedMove> move, moves_.select_next_move(*log));
  if (!move) {
    moves_.erase_history(log_id_);
    co_return {};
  }
  if (move->stage != stage_) {
    dependencies_.request_next_stage(log_id_, select_move_queue(inventory_, *log, move->stage));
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
  move_ = {move->source_server_id, move->destination_server_id};
  // A move that is cancelled counts as failed too. Once every choice has failed, all are tried again.
  std::set<ServerId>& failed_ids = moves_.get_history(log_id_).failed_server_ids;
  if (!failed_ids.insert(destination.get_id()).second) {
    failed_ids = {destination.get_id()};
  }
  CO_ASSIGN_OR_RETURN(const wire::LogLayout layout, co_await get_durable_layout());
  CO_RETURN_IF_ERROR(co_await repair::replace_member(
      context_.clients, layout, move->source_server_id, destination.get_descriptor(),
      std::bind_front(&LogRepair::store_membership, this, 1),
      std::bind_front(&LogRepair::recover_sectors_from_failed_learner, this, destination.get_id()),
      std::bind_front(read_quorum_evidence, std::cref(context_))));
  moves_.erase_history(log_id_);
  moves_.reserve_unreported_bytes(destination, log_bytes);
  log_info("replica moved: log_id={} source={} destination={}", log_id_,
           inventory_.servers.at(move->source_server_id).get_name(), destination.get_name());
  dependencies_.request_repair(log_id_);
  co_return {};
}

// A sector recovery skips the servers that count as down, but the removal needs only an answer from the
// learner.
Task<Result<>> LogRepair::recover_sectors_from_failed_learner(ServerId learner_id) {
  CO_ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id_));
  const StorageServer& learner = inventory_.servers.at(learner_id);
  for (const ServerId server_id : decode_ids<ServerId>(log->record.member_ids())) {
    const StorageServer& member = inventory_.servers.at(server_id);
    if (!member.is_lost && contains_value(member.record.status().damaged_log_ids(), log_id_) &&
        (!is_shard_online(member, log_id_) || !is_shard_online(learner, log_id_))) {
      co_return make_error(ErrorCode::kUnavailable, "damaged member {} or learner {} is offline",
                           member.get_name(), learner.get_name());
    }
  }
  co_return co_await recover_sectors_from_nonmembers(RecoverySources::kAllNonmembers);
}

std::vector<ServerId> LogRepair::list_online_nonmembers() const {
  std::vector<ServerId> server_ids;
  if (const auto log = logs_.find_live_log(log_id_)) {
    std::ranges::copy_if(decode_ids<ServerId>((*log)->record.nonmember_ids()), std::back_inserter(server_ids),
                         [&](ServerId id) { return is_shard_online(inventory_.servers.at(id), log_id_); });
  }
  return server_ids;
}

// A replica on a server that is down is left for the scan that follows the server's return.
// This must precede the removal of a replica, which saves its copies only of lost extents, not of corrupt
// blocks.
Task<Result<>> LogRepair::recover_sectors_from_nonmembers(RecoverySources source_kind) {
  const auto log = logs_.find_live_log(log_id_);
  CO_RETURN_IF_ERROR(log);
  std::vector<wire::StorageServer> members;
  for (const ServerId server_id : decode_ids<ServerId>((*log)->record.member_ids())) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (is_shard_online(server, log_id_) &&
        contains_value(server.record.status().damaged_log_ids(), log_id_)) {
      members.push_back(server.get_descriptor());
    }
  }
  std::vector<wire::StorageServer> sources;
  for (const ServerId server_id : list_online_nonmembers()) {
    sources.push_back(inventory_.servers.at(server_id).get_descriptor());
  }
  const repair::ReplicaCaller caller(context_.clients, log_id_);
  Result<> result;
  for (const wire::StorageServer& member : members) {
    for (const wire::StorageServer& source : sources) {
      const auto probe = co_await caller.call(source, wire::kProbe);
      if (!probe) {
        result = Failure(probe.error());
      } else if (probe->has_state() && (source_kind == RecoverySources::kAllNonmembers ||
                                        probe->status() != wire::LOG_STATUS_UNKNOWN_LOG)) {
        const auto sector_recovery =
            co_await caller.recover_lost_extents(member, source, /*should_read_data=*/true);
        // kNotFound: `source` has no replica to export.
        if (!sector_recovery && sector_recovery.error().code != ErrorCode::kNotFound) {
          result = Failure(sector_recovery.error());
        }
      }
    }
  }
  co_return result;
}

// A nonmember that is not in source_ids, the sources of the preceding sector recovery, stays for the next
// repair.
Task<Result<>> LogRepair::remove_nonmember_replicas(std::vector<ServerId> source_ids) {
  CO_ASSIGN_OR_RETURN(Log * log, logs_.find_live_log(log_id_));
  const stored::Log record = log->record;
  const wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id_);
  const std::optional<StagedMove> move =
      record.nonmember_ids().empty() ? std::nullopt : moves_.select_next_move(*log).value_or(std::nullopt);
  google::protobuf::RepeatedField<uint64_t> remaining_ids;
  for (const ServerId server_id : decode_ids<ServerId>(record.nonmember_ids())) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (is_shard_online(server, log_id_) && !contains_value(source_ids, server_id)) {
      remaining_ids.Add(server_id);
      dependencies_.request_repair(log_id_);
    } else if (is_shard_online(server, log_id_)) {
      const bool is_successor =
          move && move->stage == RepairStage::kRebuild && move->destination_server_id == server_id;
      CO_RETURN_IF_ERROR(co_await repair::retire_replica(context_.clients, layout, server.get_descriptor(),
                                                         is_successor ? move->source_server_id : ServerId()));
    } else if (!server.record.status().is_quarantined()) {
      remaining_ids.Add(server_id);
    }
  }
  CO_ASSIGN_OR_RETURN(log, logs_.find_live_log(log_id_));
  if (remaining_ids.size() < record.nonmember_ids_size() &&
      log->record.membership_number() == record.membership_number()) {
    const auto current = inventory_.edit_record(*log);
    for (const ServerId server_id : decode_ids<ServerId>(record.nonmember_ids())) {
      if (!contains_value(current->removed_ids(), server_id)) {
        current->add_removed_ids(server_id);
      }
      if (!contains_value(remaining_ids, server_id)) {
        current->mutable_recovered_positions()->erase(uint64_t{server_id});
      }
    }
    *current->mutable_nonmember_ids() = std::move(remaining_ids);
  }
  co_return {};
}

}  // namespace handoff::controller
