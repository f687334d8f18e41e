#include "io/uring/uring_network.h"

#include "io/uring/listening_socket.h"

namespace handoff::uring {
namespace {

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

class PlainListener final : public Listener {
 public:
  PlainListener(Ring& ring, std::shared_ptr<ListeningSocket> socket)
      : ring_(ring), socket_(std::move(socket)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    co_return make_socket_stream(ring_, co_await socket_->accept(ring_));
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
  CO_ASSIGN_OR_RETURN(auto stream, co_await open_stream(endpoint.address, peer_transport_.has_tls()));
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
  Error last_error{};
  for (const SocketAddress& candidate : candidates) {
    CO_RETURN_IF_ERROR(check_address_allowed(candidate, has_tls));
    Result<ConnectedSocket> socket = co_await connect_socket(loop_.get_ring(), candidate);
    if (socket) {
      co_return make_socket_stream(loop_.get_ring(), std::move(*socket));
    }
    last_error = std::move(socket.error());
  }
  co_return Failure(std::move(last_error));
}

}  // namespace handoff::uring
