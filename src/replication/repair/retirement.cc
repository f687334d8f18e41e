#include "protocol/methods/repair_methods.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {
namespace {

constexpr Duration kSalvageTimeout = 60s;

Task<Result<>> salvage_from_server(const ReplicaCaller& caller, wire::StorageServer member,
                                   wire::StorageServer source) {
  wire::SalvageRequest request;
  *request.mutable_source() = std::move(source);
  while (request.offset() < kMaxDiskSize) {
    const auto response = co_await caller.call(member, wire::kSalvage, request, kSalvageTimeout);
    if (!response) {
      // A release without this request has no lost extents.
      co_return response.error().code == ErrorCode::kProtocolError ? Result<>() : Failure(response.error());
    }
    if (response->next_offset() <= request.offset()) {
      co_return make_error(ErrorCode::kProtocolError, "salvage made no progress: offset={} next_offset={}",
                           request.offset(), response->next_offset());
    }
    request.set_offset(response->next_offset());
  }
  co_return {};
}

}  // namespace

Task<Result<>> retire_replica(rpc::ClientPool& pool, wire::LogLayout log, wire::StorageServer server,
                              Duration probe_timeout) {
  const ReplicaCaller caller(pool, LogId(log.log_id()));
  CO_ASSIGN_OR_RETURN(const wire::LogResponse probe,
                      co_await caller.call(server, wire::kProbe, {}, probe_timeout));
  const wire::Membership& former = probe.state().membership();
  const bool was_member = wire::contains_server(wire::list_servers(former), ServerId(server.server_id()));
  // A block that had no intact copy when a member joined is a lost extent there.
  for (const wire::StorageServer& member : log.membership().members()) {
    if (was_member && !wire::contains_server(former.members(), ServerId(member.server_id()))) {
      CO_RETURN_IF_ERROR(co_await salvage_from_server(caller, member, server));
    }
  }
  co_return co_await remove_replica(pool, std::move(server), LogId(log.log_id()), log.membership().number());
}

}  // namespace handoff::repair
