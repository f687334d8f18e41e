#include "migration/destination_client.h"

#include "common/checksum.h"
#include "common/units.h"

namespace handoff::migration {
namespace {

// Includes the start of a hypervisor process.
constexpr Duration kPrepareTimeout = 15s;
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kAbortTimeout = 500ms;
// A bridge delays a new port for twice its forward delay, which is at most 30 s, and its timers can be late.
constexpr Duration kNetworkTimeout = 75s;
constexpr Duration kNetworkPollInterval = 100ms;

}  // namespace

DestinationClient::DestinationClient(Runtime& runtime, const wire::StartMigrationRequest& request)
    : runtime_(runtime),
      client_(runtime, {request.destination_address(),
                        wire::get_group_shard_key(request.layout().group_id()),
                        {Role::kHost, request.destination_host()}}) {
  id_.set_migration_id(request.migration_id());
  id_.set_group_id(request.layout().group_id());
}

template <typename Request, typename Response>
Task<Result<Response>> DestinationClient::call_destination(const rpc::Method<Request, Response>& method,
                                                           Request request, Duration timeout,
                                                           BufferList payload) {
  auto reply = co_await client_.call(method, std::move(request), timeout, std::move(payload));
  if (!reply) {
    co_return make_error(reply.error().code, "destination {}: {}", client_.get_endpoint().expected_peer.name,
                         reply.error().message);
  }
  co_return std::move(reply->message);
}

Task<Result<>> DestinationClient::prepare_handoff(wire::PrepareRequest request) {
  request.set_migration_id(id_.migration_id());
  const bool has_machine = request.vm().qemu().machine().has_boot();
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_destination(wire::kPrepareHandoff, std::move(request), kPrepareTimeout));
  id_ = response.id();
  is_network_pending_ = response.is_network_pending();
  if (has_machine && !response.has_machine()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "destination {}: its handoff-host is too old to keep the VM's hardware",
                         client_.get_endpoint().expected_peer.name);
  }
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

std::shared_ptr<PausableStream> DestinationClient::open_memory_stream() const {
  return create_memory_sender(runtime_, client_.get_endpoint(), id_);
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

Task<Result<>> DestinationClient::acquire_ownership(wire::AcquireRequest request, Duration timeout) {
  *request.mutable_id() = id_;
  CO_RETURN_IF_ERROR(co_await call_destination(wire::kAcquireHandoff, std::move(request), timeout));
  co_return {};
}

Task<Result<wire::GroupStatus>> DestinationClient::commit_handoff(wire::CommitRequest request) {
  *request.mutable_id() = id_;
  return call_destination(wire::kCommitHandoff, std::move(request), kRequestTimeout);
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
