#include "controller/storage/shard_recovery.h"

#include "base/common/log.h"
#include "protocol/witnesses.h"

namespace handoff::controller {
namespace {

constexpr Duration kReplicaCheckInterval = 2s;

}  // namespace

void ShardRecovery::handle_report(const StorageServer& server, wire::StorageReportResponse& response) {
  const wire::StorageStatus& status = server.record.status();
  ServerState& state = servers_[server.get_id()];
  for (const wire::ServerWitness& witness : status.witnesses()) {
    handle_online_shard(server, witness, state.shards[witness.shard_index()]);
  }
  for (const wire::OfflineShard& shard : status.offline_shards()) {
    if (handle_offline_shard(server, shard, state.shards[shard.shard_index()])) {
      response.add_resettable_shard_indexes(shard.shard_index());
    }
  }
  // The files may have the only intact copy of a sector that a rebuilt replica lacks.
  if (status.damaged_directories().empty() || status.untrusted_replica_count() > 0 ||
      !status.damaged_log_ids().empty() || !status.offline_shards().empty()) {
    return;
  }
  response.mutable_releasable_directories()->Add(state.replaced_directories.begin(),
                                                 state.replaced_directories.end());
  if (state.replica_check.empty()) {
    state.replica_check.spawn(check_replicas_exist(server, state));
  }
}

Duration ShardRecovery::get_offline_duration(ServerId server_id) const {
  TimePoint start_time = get_time();
  if (const auto server = servers_.find(server_id); server != servers_.end()) {
    for (const auto& [shard_index, shard] : server->second.shards) {
      start_time = std::min(start_time, shard.offline_time.value_or(start_time));
    }
  }
  return get_time() - start_time;
}

std::vector<LogId> ShardRecovery::list_shard_logs(const StorageServer& server, uint64_t shard_index) {
  std::vector<LogId> log_ids;
  std::ranges::copy_if(server.log_ids, std::back_inserter(log_ids),
                       [&](LogId log_id) { return server.get_shard_index(log_id) == shard_index; });
  return log_ids;
}

void ShardRecovery::handle_online_shard(const StorageServer& server, const wire::ServerWitness& witness,
                                        ShardState& state) {
  const ShardState previous =
      std::exchange(state, {StartId(witness.start_id()), wire::get_generation(witness.durable_counter())});
  // A shard whose device was stalled returns with the same start.
  if (state.start_id == previous.start_id && !previous.offline_time) {
    return;
  }
  scanner_.invalidate_listing(server.get_id());
  if (previous.offline_time) {
    repair_.retry_repairs();
  }
  if (server.record.status().untrusted_replica_count() > 0 || state.generation != previous.generation ||
      previous.offline_time) {
    for (const LogId log_id : list_shard_logs(server, witness.shard_index())) {
      repair_.request_repair(log_id);
    }
  }
}

bool ShardRecovery::handle_offline_shard(const StorageServer& server, const wire::OfflineShard& shard,
                                         ShardState& state) {
  if (!state.offline_time) {
    state.offline_time = get_time();
    log_warning("storage shard is offline: server={} shard_index={} cause={}", server.get_name(),
                shard.shard_index(), sanitize_reason(shard.cause()));
    repair_.retry_repairs();
  }
  // Missing files may return, and the other members may have stopped too recently to be known as down.
  bool is_redundant =
      !shard.is_missing() || get_time() > *state.offline_time + 2 * context_.options.node_timeout;
  for (const LogId log_id : list_shard_logs(server, shard.shard_index())) {
    Log& log = context_.inventory.logs.at(log_id);
    if (!contains_value(log.lagging_server_ids, server.get_id())) {
      log.lagging_server_ids.push_back(server.get_id());
      context_.inventory.replica_table.update_row(log);
    }
    is_redundant = is_redundant && repair_.has_healthy_quorum(log, {});
  }
  // While a log depends on the shard, the cause gets time to disappear.
  const bool is_timed_out = get_time() > *state.offline_time + context_.options.storage_down_timeout;
  return server.record.is_declared_lost() || (shard.is_damaged() && (is_redundant || is_timed_out));
}

// A replica that exists is either trusted, or counted in the next report.
Task<> ShardRecovery::check_replicas_exist(const StorageServer& server, ServerState& state) {
  const auto& directories = server.record.status().damaged_directories();
  std::vector<std::string> names(directories.begin(), directories.end());
  const auto listing = co_await repair::list_logs(context_.clients, server.get_descriptor());
  const bool is_complete =
      listing && std::ranges::all_of(server.log_ids, [&](LogId log_id) {
        return std::ranges::binary_search(*listing, log_id, {}, &repair::ReplicaSummary::log_id);
      });
  co_await sleep_for(kReplicaCheckInterval);
  if (is_complete) {
    state.replaced_directories = std::move(names);
  }
}

}  // namespace handoff::controller
