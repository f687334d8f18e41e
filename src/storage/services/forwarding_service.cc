#include "storage/services/forwarding_service.h"

#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "protocol/limits.h"
#include "storage/messages/peer_methods.h"

namespace handoff::storage {
namespace {

// The record's commit waits for the slowest peer. Beyond this time, the host sends to that peer itself.
constexpr Duration kCopyTimeout = 100ms;

Result<> validate_payload(const std::string& sha256, const Buffer& payload) {
  if (sha256.size() != kSha256Size || payload.size() > wire::kMaxRecordPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid forwarded payload: sha256_size={} (expected {}) payload_size={} (max {})",
                      sha256.size(), kSha256Size, payload.size(), wire::kMaxRecordPayloadSize);
  }
  return {};
}

}  // namespace

Task<Result<wire::ForwardPayloadResponse>> ForwardingService::handle_forward(
    const wire::ForwardPayloadRequest& request, const Buffer& payload) {
  CO_RETURN_IF_ERROR(validate_payload(request.payload_sha256(), payload));
  const TimePoint start_time = get_time();
  const LogId log_id{request.log_id()};
  wire::ForwardPayloadResponse response;
  if (replicas_.check_member(log_id) != wire::LOG_STATUS_OK) {
    co_return std::move(response);
  }
  context_.payloads.add_payload(log_id, request.payload_sha256(), payload, PayloadTable::Sender::kHost);
  response.add_server_ids(context_.server_id);

  // The addresses come from the replica's membership, so that a host cannot choose them.
  std::vector<Task<Result<ServerId>>> copies;
  for (const auto& peer : wire::list_servers(replicas_.find_entry(log_id)->get_attributes().membership())) {
    if (peer.server_id() != context_.server_id &&
        std::ranges::count(request.peer_server_ids(), peer.server_id()) > 0) {
      copies.push_back(copy_to_peer(peer, request, payload));
    }
  }
  for (const Result<ServerId>& server_id : co_await collect_results(std::move(copies))) {
    if (server_id) {
      response.add_server_ids(*server_id);
      context_.statistics.forwarded_bytes += payload.size();
    }
  }
  response.mutable_feedback()->set_queue_us(encode_microseconds(get_time() - start_time));
  response.mutable_feedback()->set_flow_count(context_.appends.count_flows());
  co_return std::move(response);
}

Task<Result<wire::StagePayloadResponse>> ForwardingService::handle_stage(
    const wire::StagePayloadRequest& request, const Buffer& payload) {
  CO_RETURN_IF_ERROR(validate_payload(request.payload_sha256(), payload));
  context_.payloads.add_payload(LogId(request.log_id()), request.payload_sha256(), payload,
                                PayloadTable::Sender::kPeer);
  co_return wire::StagePayloadResponse();
}

Task<Result<ServerId>> ForwardingService::copy_to_peer(wire::StorageServer peer,
                                                       const wire::ForwardPayloadRequest& request,
                                                       Buffer payload) {
  wire::StagePayloadRequest copy;
  copy.mutable_witness()->set_server_id(peer.server_id());
  copy.set_log_id(request.log_id());
  copy.set_payload_sha256(request.payload_sha256());
  rpc::Client& client = context_.peers.get_client(wire::get_log_endpoint(peer, LogId(request.log_id())),
                                                  kForwardingPeerChannel);
  CO_RETURN_IF_ERROR(
      co_await client.call(wire::kStagePayload, std::move(copy), kCopyTimeout, {std::move(payload)}));
  co_return ServerId(peer.server_id());
}

}  // namespace handoff::storage
