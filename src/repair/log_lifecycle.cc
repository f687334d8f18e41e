#include "repair/repair.h"
#include "repair/replica_calls.h"

namespace handoff::repair {
namespace {

constexpr Duration kGracePeriod = 100ms;

}  // namespace

Task<Result<>> create_log(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  const auto create_replica = [&](const auto& server) {
    return caller.create_replica(server, log.membership(), /*is_new_log=*/true);
  };
  CO_RETURN_IF_ERROR(co_await call_quorum(log.membership(), create_replica, kGracePeriod));
  co_return {};
}

Task<Result<uint64_t>> delete_log(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  const auto delete_replica = [&](const auto& server) { return caller.call(server, wire::kDeleteLog); };
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await call_quorum(log.membership(), delete_replica, kGracePeriod));
  co_return get_max_promised_epoch(replies);
}

Task<Result<>> raise_promised_epoch(rpc::ClientPool& pool, wire::LogLayout log, uint64_t epoch,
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
  CO_RETURN_IF_ERROR(co_await call_quorum(log.membership(), fence_replica, kGracePeriod));
  co_return {};
}

Task<Result<>> remove_replica(rpc::ClientPool& pool, wire::StorageServer server, uint64_t log_id,
                              uint64_t excluding_membership_number) {
  const ReplicaCaller caller(pool, log_id);
  wire::DeleteLogRequest request;
  request.set_excluding_membership_number(excluding_membership_number);
  co_return check_response(server, co_await caller.call(server, wire::kDeleteLog, request));
}

Task<Result<std::vector<ReplicaSummary>>> list_logs(rpc::ClientPool& pool, wire::StorageServer server) {
  CO_RETURN_IF_ERROR(wire::validate_server(server));
  std::vector<ReplicaSummary> logs;
  for (uint32_t shard_index = 0; shard_index < server.shard_count(); ++shard_index) {
    rpc::Client& client = pool.get_client(wire::get_log_endpoint(server, shard_index));
    wire::ListLogsRequest request;
    request.mutable_witness()->set_server_id(server.server_id());
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call(wire::kListLogs, request, kCallTimeout));
      const auto& page = reply.message.logs();
      if (page.empty()) {
        break;
      }
      for (const wire::LogSummary& log : page) {
        logs.push_back({log.log_id(), log.membership_number(), wire::decode_position(log.committed()),
                        wire::decode_position(log.last()), log.trust()});
        logs.back().live_bytes = log.has_live_bytes() ? std::optional(log.live_bytes()) : std::nullopt;
        if (log.has_address_version_sum()) {
          logs.back().address_version_sum = log.address_version_sum();
        }
      }
      request.set_after_log_id(logs.back().log_id);
    }
  }
  std::ranges::sort(logs, {}, &ReplicaSummary::log_id);
  co_return std::move(logs);
}

}  // namespace handoff::repair
