#include "host/migration/destination_client.h"

#include "base/memory/checksum.h"

namespace handoff::migration {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kAbortTimeout = 500ms;

}  // namespace

DestinationClient::DestinationClient(Runtime& runtime, const wire::StartMigrationRequest& request)
    : client_(runtime, {request.destination_address(),
                        wire::get_group_shard_key(GroupId(request.layout().group_id())),
                        {Role::kHost, request.destination_host()}}) {
  id_.set_migration_id(request.migration_id());
  id_.set_group_id(request.layout().group_id());
}

Failure DestinationClient::describe_failure(const Error& error) const {
  return make_error(error.code, "destination {}: {}", client_.get_endpoint().expected_peer.name,
                    error.message);
}

template <typename Request, typename Response>
Task<Result<Response>> DestinationClient::call_destination(const rpc::Method<Request, Response>& method,
                                                           Request request, Duration timeout,
                                                           BufferList payload) {
  auto reply = co_await client_.call(method, std::move(request), timeout, std::move(payload));
  if (!reply) {
    co_return describe_failure(reply.error());
  }
  co_return std::move(reply->message);
}

Task<Result<>> DestinationClient::prepare_handoff(wire::PrepareRequest request) {
  request.set_migration_id(id_.migration_id());
  const bool has_machine = request.vm().qemu().machine().has_boot() && !request.is_external();
  const Duration timeout = wire::get_prepare_timeout(request) + kRequestTimeout;
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_destination(wire::kPrepareHandoff, std::move(request), timeout));
  id_ = response.id();
  memory_channel_count_ = response.memory_channel_count();
  if (has_machine && !response.has_machine()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "destination {}: its handoff-host is too old to keep the VM's hardware",
                         client_.get_endpoint().expected_peer.name);
  }
  co_return {};
}

Task<Result<wire::CacheUpdateResult>> DestinationClient::update_cache(size_t disk_index,
                                                                      cache::OutgoingUpdate update) {
  wire::UpdateCacheRequest request;
  *request.mutable_id() = id_;
  request.set_disk_index(disk_index);
  *request.mutable_update() = std::move(update.update);
  request.set_payload_crc32c(compute_crc32c(update.payload));
  return call_destination(wire::kUpdateCache, std::move(request), kRequestTimeout, std::move(update.payload));
}

Task<Result<>> DestinationClient::check_handoff() {
  CO_RETURN_IF_ERROR(co_await call_destination(wire::kCheckHandoff, id_, kRequestTimeout));
  co_return {};
}

Task<Result<>> DestinationClient::admit_handoff() {
  CO_RETURN_IF_ERROR(co_await call_destination(wire::kAdmitHandoff, id_, kRequestTimeout));
  co_return {};
}

Task<Result<bool>> DestinationClient::reserve_switchover(bool is_needed) {
  wire::ReserveSwitchoverRequest request;
  *request.mutable_id() = id_;
  request.set_is_needed(is_needed);
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_destination(wire::kReserveSwitchover,
                                                                     std::move(request), kRequestTimeout));
  co_return response.is_granted();
}

Task<Result<CommitResponse>> DestinationClient::commit_handoff(wire::CommitRequest request) {
  *request.mutable_id() = id_;
  *request.mutable_acquire()->mutable_id() = id_;
  // The destination may wait for libvirt until the pause deadline.
  const Duration timeout = kRequestTimeout + Duration(request.timeout_ns());
  auto reply = co_await client_.call(wire::kCommitHandoff, std::move(request), timeout);
  if (!reply) {
    co_return describe_failure(reply.error());
  }
  CommitResponse response{.group = std::move(reply->message)};
  if (!response.details.ParseFromString(std::string(concatenate_buffers(reply->payload).as_string_view()))) {
    co_return describe_failure(
        {ErrorCode::kProtocolError, "the payload of its commit response is malformed"});
  }
  co_return response;
}

Task<Result<bool>> DestinationClient::revoke_commit() {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_destination(wire::kRevokeCommit, id_, kRequestTimeout));
  co_return response.is_revoked();
}

Task<std::string> DestinationClient::abort_handoff() {
  const auto response = co_await call_destination(wire::kAbortHandoff, id_, kAbortTimeout);
  co_return response ? response->cause() : "";
}

}  // namespace handoff::migration
