#include "controller/storage/move_selector.h"

#include "controller/storage/catalog_repair.h"

namespace handoff::controller {
namespace {

// The member that is least likely to serve again goes first, because there may be only one spare server.
const StorageServer* find_member_to_replace(const Inventory& inventory, const stored::Log& log) {
  const auto get_priority = [&](const StorageServer& server) {
    return std::tuple(!is_shard_online(server, LogId(log.id())), server.is_retired(),
                      server.record.is_declared_lost(), server.is_lost);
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

Result<std::optional<StagedMove>> MoveSelector::select_next_move(Log& log) {
  const stored::Log& record = log.record;
  const auto history_entry = histories_.find(log.get_id());
  const MoveHistory history = history_entry == histories_.end() ? MoveHistory() : history_entry->second;
  const StorageServer* const absent_server = find_absent_catalog_member(context_, log);
  if (const StorageServer* server =
          absent_server != nullptr ? absent_server : find_member_to_replace(inventory_, record)) {
    ASSIGN_OR_RETURN(const ServerId new_server_id,
                     select_replacement(inventory_, context_.runtime, log, server->get_id(), history));
    return StagedMove{
        {server->get_id(), new_server_id},
        is_shard_online(*server, log.get_id()) ? RepairStage::kEvacuation : RepairStage::kRebuild};
  }
  if (const auto move = select_domain_repair(inventory_, context_.runtime, log, history)) {
    return StagedMove{*move, RepairStage::kEvacuation};
  }
  if (const auto entry = shedding_moves_.find(log.get_id()); entry != shedding_moves_.end()) {
    const ReplicaMove move = entry->second;
    if (is_valid_move(inventory_, log, move, history) &&
        is_shard_online(inventory_.servers.at(move.destination_server_id), log.get_id())) {
      return StagedMove{move, RepairStage::kEvacuation};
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
        !is_shard_online(destination, log.get_id())) {
      return make_error(ErrorCode::kUnavailable, "the destination of a move, {}, is down",
                        destination.get_name());
    }
    return StagedMove{move, RepairStage::kRebalance};
  }
  inventory_.edit_record(log)->clear_planned_move();
  return std::nullopt;
}

bool MoveSelector::is_shedding(ServerId server_id) const {
  return std::ranges::any_of(shedding_moves_,
                             [&](const auto& entry) { return entry.second.source_server_id == server_id; });
}

void MoveSelector::reserve_unreported_bytes(StorageServer& server, uint64_t byte_count) {
  server.learner_bytes += byte_count;
  tasks_.spawn([&server, byte_count]() -> Task<> {
    co_await sleep_for(ReportHistory::kMaxReportGap);
    server.learner_bytes -= byte_count;
  });
}

void MoveSelector::clear_copied_bytes(LogId log_id) {
  if (const auto history = histories_.find(log_id); history != histories_.end()) {
    history->second.copied_bytes.clear();
  }
}

}  // namespace handoff::controller
