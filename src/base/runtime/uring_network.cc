#include "base/runtime/uring_network.h"

#include "base/io/connect_timeout.h"
#include "base/uring/listening_socket.h"

namespace handoff::uring {
namespace {

// The minimum that RFC 8305 recommends. It is below the shortest timeout of a call on a new connection.
constexpr Duration kConnectionAttemptDelay = 100ms;

Result<> check_address_allowed(const SocketAddress& address, bool has_tls) {
  if (has_tls || address.is_local()) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "address {} is not allowed without TLS: only loopback and Unix addresses may carry "
                    "unencrypted connections",
                    address.to_string());
}

Result<SocketAddress> resolve_listen_address(const std::string& address, bool has_tls) {
  ASSIGN_OR_RETURN(const auto candidates, resolve_address(address));
  RETURN_IF_ERROR(check_address_allowed(candidates.front(), has_tls));
  return candidates.front();
}

Task<Result<ConnectedSocket>> connect_allowed_socket(Ring& ring, SocketAddress address, bool has_tls) {
  CO_RETURN_IF_ERROR(check_address_allowed(address, has_tls));
  co_return co_await connect_socket(ring, address);
}

// Returns the first connection that is established, or the last error. The next candidate's attempt starts
// when an earlier one fails or is slow, so an address that drops packets does not hide the others.
Task<Result<ConnectedSocket>> connect_to_any(Ring& ring, std::vector<SocketAddress> candidates,
                                             bool has_tls) {
  std::optional<Result<ConnectedSocket>> result;
  size_t started_count = 0;
  size_t ended_count = 0;
  Condition attempt_ended;
  const auto is_connected = [&] { return result && result->has_value(); };
  const auto run_attempt = [&](SocketAddress candidate) -> Task<> {
    Result<ConnectedSocket> socket = co_await connect_allowed_socket(ring, candidate, has_tls);
    if (!Executor::get_current().is_running_task_cancelled() && !is_connected()) {
      result.emplace(std::move(socket));
      ++ended_count;
      attempt_ended.notify_all();
    }
  };
  TaskScope attempts;
  while (!is_connected() && ended_count < candidates.size()) {
    if (started_count < candidates.size()) {
      attempts.spawn(run_attempt(candidates[started_count++]));
    }
    co_await attempt_ended.wait_until(started_count < candidates.size() ? get_time() + kConnectionAttemptDelay
                                                                        : kNoDeadline);
  }
  co_return std::move(*result);
}

class PlainListener final : public Listener {
 public:
  PlainListener(Ring& ring, std::shared_ptr<ListeningSocket> socket)
      : ring_(ring), socket_(std::move(socket)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    co_return make_socket_stream(co_await socket_->accept(ring_));
  }
  std::string get_address() const override { return socket_->get_address(); }

 private:
  Ring& ring_;
  std::shared_ptr<ListeningSocket> socket_;
};

}  // namespace

UringNetwork::UringNetwork(EventLoop& loop, size_t shard_index, PeerTransport& peer_transport)
    : loop_(loop), shard_index_(shard_index), peer_transport_(peer_transport), resolver_(loop) {}

Task<Result<std::unique_ptr<Stream>>> UringNetwork::connect_to_peer(Endpoint endpoint) {
  CO_ASSIGN_OR_RETURN(
      auto stream, co_await limit_connect_duration(open_stream(endpoint.address, peer_transport_.has_tls()),
                                                   endpoint.connect_timeout));
  co_return co_await peer_transport_.perform_client_handshake(shard_index_, std::move(stream),
                                                              std::move(endpoint));
}

Result<std::unique_ptr<Listener>> UringNetwork::listen_for_peers(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddress resolved, resolve_listen_address(address, peer_transport_.has_tls()));
  return peer_transport_.listen(shard_index_, address, resolved);
}

Task<Result<std::unique_ptr<Stream>>> UringNetwork::connect(std::string address) {
  return open_stream(std::move(address), /*has_tls=*/false);
}

Result<std::unique_ptr<Listener>> UringNetwork::listen(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddress resolved, resolve_listen_address(address, /*has_tls=*/false));
  ASSIGN_OR_RETURN(auto socket, ListeningSocket::create(resolved));
  return std::make_unique<PlainListener>(loop_.get_ring(), std::move(socket));
}

Task<Result<std::unique_ptr<Stream>>> UringNetwork::open_stream(std::string address, bool has_tls) {
  CO_ASSIGN_OR_RETURN(const auto candidates, co_await resolver_.resolve(std::move(address)));
  CO_ASSIGN_OR_RETURN(ConnectedSocket socket, co_await connect_to_any(loop_.get_ring(), candidates, has_tls));
  co_return make_socket_stream(std::move(socket));
}

}  // namespace handoff::uring
