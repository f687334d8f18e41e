#include "io/combinators.h"
#include "repair/repair.h"
#include "repair/replica_calls.h"

namespace handoff::repair {
namespace {

constexpr Duration kDigestTimeout = 60s;

Task<Result<ReplicaDigest>> compute_digest(const ReplicaCaller& caller, wire::StorageServer server,
                                           wire::Position position) {
  ReplicaDigest total{.server_id = server.server_id()};
  wire::DigestRequest request;
  *request.mutable_minimum() = wire::encode_position(position);
  while (request.offset() < kMaxDiskSize) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await caller.call(server, wire::kComputeDigest, request, kDigestTimeout));
    if (page.status() != wire::LOG_STATUS_OK || wire::decode_position(page.position()) != position) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "replica is at another position: server={} status={} sequence={} expected_sequence={}",
          server.name(), wire::LogStatus_Name(page.status()), page.position().sequence(), position.sequence);
    }
    total.digest += page.digest();
    total.data_bytes += page.data_bytes();
    request.set_offset(page.next_offset());
  }
  co_return total;
}

}  // namespace

Task<Result<ReplicaComparison>> compare_replicas(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log.log_id());
  CO_ASSIGN_OR_RETURN(const auto replies, co_await caller.probe_members(log.membership(), kCallTimeout));
  for (const ReplicaReply& reply : replies) {
    if (const Result<> result = check_response(reply.server, reply.response); !result) {
      co_return make_error(ErrorCode::kUnavailable, "cannot compare replicas: log_id={}: {}", log.log_id(),
                           result.error().message);
    }
  }
  ReplicaComparison comparison{.position = infer_committed_position(log.membership(), replies),
                               .is_identical = true};
  std::vector<Task<Result<ReplicaDigest>>> tasks;
  tasks.reserve(replies.size());
  for (const ReplicaReply& reply : replies) {
    tasks.push_back(compute_digest(caller, reply.server, comparison.position));
  }
  for (Result<ReplicaDigest>& result : co_await collect_results(std::move(tasks))) {
    CO_ASSIGN_OR_RETURN(const ReplicaDigest replica, std::move(result));
    comparison.replicas.push_back(replica);
    comparison.is_identical &= replica.digest == comparison.replicas.front().digest;
  }
  co_return std::move(comparison);
}

}  // namespace handoff::repair
