#include "base/io/combinators.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/size_record.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {
namespace {

constexpr Duration kLifecycleGracePeriod = 100ms;

Task<Result<rpc::Reply<wire::ListLogsResponse>>> list_page(rpc::ClientPool& pool,
                                                           const wire::StorageServer& server, LogId shard_key,
                                                           LogId after_log_id,
                                                           uint32_t max_metadata_size = 0) {
  wire::ListLogsRequest request;
  request.mutable_witness()->set_server_id(server.server_id());
  request.set_after_log_id(after_log_id);
  request.set_max_metadata_size(max_metadata_size);
  return pool.get_client(wire::get_log_endpoint(server, shard_key))
      .call(wire::kListLogs, std::move(request), kCallTimeout);
}

Task<Result<>> test_shard_write(rpc::ClientPool& pool, wire::StorageServer server, uint32_t shard_index) {
  wire::TestWriteRequest request;
  request.mutable_witness()->set_server_id(server.server_id());
  CO_RETURN_IF_ERROR(co_await pool.get_client(wire::get_log_endpoint(server, LogId(shard_index)))
                         .call(wire::kTestWrite, request, kCallTimeout));
  co_return {};
}

}  // namespace

Task<Result<>> create_log(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  const auto create_replica = [&](wire::StorageServer server) -> Task<Result<wire::LogResponse>> {
    CO_ASSIGN_OR_RETURN(auto response,
                        co_await caller.create_replica(server, log.membership(), /*is_new_log=*/true));
    // A replica from an interrupted creation counts after a reboot too. The known end lets a repair confirm
    // it.
    if (log.has_known_end() && response.has_state()) {
      response.mutable_state()->set_trust(wire::REPLICA_TRUST_CONFIRMED);
    }
    co_return std::move(response);
  };
  CO_RETURN_IF_ERROR(co_await call_quorum(log.membership(), create_replica, kLifecycleGracePeriod));
  co_return {};
}

Task<Result<>> resume_log_creation(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  const ReplicaReplies probes = co_await caller.probe_servers(log.membership());
  const auto shows_use = [](const ReplicaReply& reply) {
    return reply.has_replica() && reply.response->state().promised_epoch() > 0;
  };
  if (!check_layout_is_current(log, probes) || std::ranges::any_of(probes, shows_use)) {
    co_return {};
  }
  // An absent member may have records that another has forgotten, so the others must not confirm an empty
  // log.
  const bool is_new_log =
      std::ranges::all_of(probes, [](const ReplicaReply& reply) { return reply.response.has_value(); });
  const ReplicaReplies replies = co_await call_servers(
      wire::list_servers(log.membership()),
      [&](const auto& server) { return caller.create_replica(server, log.membership(), is_new_log); });
  if (!wire::has_quorum(log.membership(), [&](const auto& server) {
        return find_reply(replies, server).response.has_value();
      })) {
    co_return make_quorum_error(log.membership(), replies);
  }
  co_return {};
}

Task<Result<Epoch>> delete_log(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  const auto delete_replica = [&](const auto& server) { return caller.call(server, wire::kDeleteLog); };
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await call_quorum(log.membership(), delete_replica, kLifecycleGracePeriod));
  co_return get_max_promised_epoch(replies);
}

Task<Result<>> raise_promised_epoch(rpc::ClientPool& pool, wire::LogLayout log, Epoch epoch,
                                    wire::Holder holder) {
  const ReplicaCaller caller(pool, log);
  wire::FenceRequest request;
  request.set_membership_number(log.membership().number());
  request.set_epoch(epoch);
  request.set_max_promised_epoch(epoch - 1);
  *request.mutable_holder() = std::move(holder);
  const auto fence_replica = [&](wire::StorageServer server) -> Task<Result<wire::LogResponse>> {
    CO_ASSIGN_OR_RETURN(auto response, co_await caller.call(std::move(server), wire::kFence, request));
    if (response.status() == wire::LOG_STATUS_STALE_EPOCH || response.status() == wire::LOG_STATUS_DELETED) {
      response.set_status(wire::LOG_STATUS_OK);
    }
    co_return std::move(response);
  };
  CO_RETURN_IF_ERROR(co_await call_quorum(log.membership(), fence_replica, kLifecycleGracePeriod));
  co_return {};
}

Task<Result<>> remove_replica(rpc::ClientPool& pool, wire::StorageServer server, LogId log_id,
                              uint64_t excluding_membership_number,
                              std::optional<wire::Position> recovered_position) {
  const ReplicaCaller caller(pool, log_id);
  wire::DeleteLogRequest request;
  request.set_excluding_membership_number(excluding_membership_number);
  if (recovered_position) {
    *request.mutable_recovered_position() = wire::encode_position(*recovered_position);
  }
  co_return check_response(server, co_await caller.call(server, wire::kDeleteLog, request));
}

Task<Result<std::vector<ReplicaSummary>>> list_shard_logs(rpc::ClientPool& pool, wire::StorageServer server,
                                                          uint32_t shard_index, bool should_read_disk_sizes) {
  const uint32_t max_metadata_size = should_read_disk_sizes ? wire::kMaxSizeRecordSize : 0;
  std::vector<ReplicaSummary> logs;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await list_page(pool, server, LogId(shard_index),
                                           logs.empty() ? LogId() : logs.back().log_id, max_metadata_size));
    if (reply.message.logs().empty()) {
      co_return std::move(logs);
    }
    for (const wire::LogSummary& log : reply.message.logs()) {
      logs.push_back({LogId(log.log_id()), log.membership_number(), wire::decode_position(log.committed()),
                      wire::decode_position(log.last()), log.trust()});
      logs.back().live_bytes = log.has_live_bytes() ? std::optional(log.live_bytes()) : std::nullopt;
      if (!log.metadata().empty()) {
        logs.back().disk_size = wire::decode_size_record(log.metadata()).size();
      }
      if (log.has_address_version_sum()) {
        logs.back().address_version_sum = log.address_version_sum();
      }
    }
  }
}

Task<Result<std::vector<ReplicaSummary>>> list_logs(rpc::ClientPool& pool, wire::StorageServer server,
                                                    bool should_read_disk_sizes) {
  CO_RETURN_IF_ERROR(wire::validate_server(server));
  std::vector<ReplicaSummary> logs;
  for (uint32_t shard_index = 0; shard_index < server.shard_count(); ++shard_index) {
    CO_ASSIGN_OR_RETURN(const auto shard_logs,
                        co_await list_shard_logs(pool, server, shard_index, should_read_disk_sizes));
    logs.insert(logs.end(), shard_logs.begin(), shard_logs.end());
  }
  std::ranges::sort(logs, {}, &ReplicaSummary::log_id);
  co_return std::move(logs);
}

Task<std::optional<uint64_t>> try_fetch_live_bytes(rpc::ClientPool& pool, wire::StorageServer server,
                                                   LogId log_id) {
  const auto reply = co_await list_page(pool, server, log_id, LogId(log_id - 1));
  const bool is_listed = reply && !reply->message.logs().empty() && reply->message.logs(0).log_id() == log_id;
  if (!is_listed || !reply->message.logs(0).has_live_bytes()) {
    co_return std::nullopt;
  }
  co_return reply->message.logs(0).live_bytes();
}

Task<uint64_t> fetch_live_bytes(rpc::ClientPool& pool, wire::StorageServer server, LogId log_id) {
  co_return (co_await try_fetch_live_bytes(pool, std::move(server), log_id)).value_or(0);
}

Task<Result<>> test_writes(rpc::ClientPool& pool, wire::StorageServer server) {
  CO_RETURN_IF_ERROR(wire::validate_server(server));
  std::vector<Task<Result<>>> writes;
  writes.reserve(server.shard_count());
  for (uint32_t shard_index = 0; shard_index < server.shard_count(); ++shard_index) {
    writes.push_back(test_shard_write(pool, server, shard_index));
  }
  co_return co_await run_all(std::move(writes));
}

}  // namespace handoff::repair
