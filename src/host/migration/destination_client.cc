#include "host/migration/destination_client.h"

#include "base/common/units.h"
#include "base/memory/checksum.h"

namespace handoff::migration {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kAbortTimeout = 500ms;
// A destination that leaves a revocation unanswered for this long counts as failed. Equal to the controller's
// default takeover grace period, within which the nodes of a network outage are expected to return.
constexpr Duration kRevocationTimeout = 10s;
constexpr Duration kRevocationRetryInterval = 50ms;
// A bridge delays a new port for twice its forward delay, which is at most 30 s, and its timers can be late.
constexpr Duration kNetworkTimeout = 75s;
constexpr Duration kNetworkPollInterval = 100ms;

}  // namespace

DestinationClient::DestinationClient(Runtime& runtime, const wire::StartMigrationRequest& request,
                                     uint64_t destination_token)
    : client_(runtime, {request.destination_address(),
                        wire::get_group_shard_key(GroupId(request.layout().group_id())),
                        {Role::kHost, request.destination_host()}}) {
  id_.set_migration_id(request.migration_id());
  id_.set_group_id(request.layout().group_id());
  id_.set_destination_token(destination_token);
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
  const Duration timeout = wire::get_prepare_timeout(request) + kRequestTimeout;
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_destination(wire::kPrepareHandoff, std::move(request), timeout));
  id_ = response.id();
  is_network_pending_ = response.is_network_pending();
  memory_channel_count_ = response.memory_channel_count();
  migration_address_ = response.migration_address();
  co_return {};
}

Task<Result<>> DestinationClient::wait_for_network(std::string& wait_reason) {
  for (const TimePoint deadline = get_time() + kNetworkTimeout; is_network_pending_;) {
    co_await sleep_for(kNetworkPollInterval);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call_destination(wire::kCheckNetwork, id_, kRequestTimeout));
    is_network_pending_ = !response.wait_reason().empty();
    wait_reason =
        fmt::format("destination {}: {}", client_.get_endpoint().expected_peer.name, response.wait_reason());
    if (is_network_pending_ && get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "{} after {}", wait_reason, format_duration(kNetworkTimeout));
    }
  }
  wait_reason.clear();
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

Task<Result<Duration>> DestinationClient::measure_link(size_t size) {
  BufferList payload(1, Buffer::allocate_zeroed(size));
  const TimePoint start_time = get_time();
  CO_RETURN_IF_ERROR(
      co_await call_destination(wire::kMeasureLink, wire::Empty(), kRequestTimeout, std::move(payload)));
  co_return get_time() - start_time;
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

Task<Result<wire::ScheduleCopyResponse>> DestinationClient::schedule_copy(wire::CopyDemand demand) {
  wire::ScheduleCopyRequest request;
  *request.mutable_id() = id_;
  *request.mutable_demand() = std::move(demand);
  return call_destination(wire::kScheduleCopy, std::move(request), kRequestTimeout);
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

Task<bool> DestinationClient::revoke_commit(std::function<bool()> is_storage_reachable) {
  for (TimePoint deadline = get_time() + kRevocationTimeout; get_time() < deadline;) {
    if (const auto response = co_await call_destination(wire::kRevokeCommit, id_, kRequestTimeout)) {
      co_return response->is_revoked();
    }
    // An unanswered request is no evidence of the destination's failure while the source itself is
    // partitioned.
    if (!is_storage_reachable()) {
      deadline = get_time() + kRevocationTimeout;
    }
    co_await sleep_for(kRevocationRetryInterval);
  }
  co_return false;
}

Task<std::string> DestinationClient::abort_handoff() {
  const auto response = co_await call_destination(wire::kAbortHandoff, id_, kAbortTimeout);
  co_return response ? response->cause() : "";
}

}  // namespace handoff::migration
