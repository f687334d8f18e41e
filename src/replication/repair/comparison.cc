#include "base/common/log.h"
#include "protocol/methods/repair_methods.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {
namespace {

constexpr Duration kComparisonGracePeriod = 250ms;
constexpr Duration kComparisonTimeout = 60s;

}  // namespace

Task<Result<ComparisonReport>> compare_replicas(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, LogId(log.log_id()));
  CO_ASSIGN_OR_RETURN(ReplicaReplies replies,
                      co_await caller.probe_members(log.membership(), kComparisonGracePeriod));
  ComparisonReport report{.position = infer_committed_position(log.membership(), replies)};
  // The rotation spreads the work over the servers.
  std::ranges::rotate(replies, replies.begin() + static_cast<ptrdiff_t>(log.log_id() % replies.size()));
  const auto member = std::ranges::find_if(replies, [&](const ReplicaReply& reply) {
    return reply.is_ok() && reply.get_last_position() >= report.position;
  });
  HANDOFF_CHECK(member != replies.end(), "no replica has the committed position: log_id={}", log.log_id());
  wire::CompareReplicasRequest request;
  *request.mutable_minimum() = wire::encode_position(report.position);
  while (request.offset() < kMaxDiskSize) {
    request.set_length(kMaxDiskSize - request.offset());
    CO_ASSIGN_OR_RETURN(const auto page, co_await caller.call(member->server, wire::kCompareReplicas, request,
                                                              kComparisonTimeout));
    CO_RETURN_IF_ERROR(advance_offset(request, page));
    for (const wire::ComparisonFinding& finding : page.findings()) {
      wire::add_finding(report.findings, finding);
    }
  }
  co_return std::move(report);
}

}  // namespace handoff::repair
