#include "tests/support/simulator/network/shard_network.h"

#include "tests/support/simulator/network/socket_table.h"
#include "tests/support/simulator/node.h"

namespace handoff::sim {
namespace {

// Linux abandons a connection attempt after this time with the default tcp_syn_retries.
constexpr Duration kConnectTimeout = 127s;

struct ParsedAddress {
  std::string host;
  std::string port;
};

Result<ParsedAddress> parse_address(const std::string& address, const std::string& local_host) {
  if (address.starts_with("unix:")) {
    return ParsedAddress{local_host, address};
  }
  const size_t colon_index = address.rfind(':');
  if (colon_index == std::string::npos || colon_index + 1 == address.size()) {
    return make_error(ErrorCode::kInvalidArgument, "expected HOST:PORT or unix:PATH: address={}", address);
  }
  const std::string host = address.substr(0, colon_index);
  const bool is_local =
      host == "localhost" || host == "127.0.0.1" || host == "0.0.0.0" || host == "[::1]" || host == "[::]";
  return ParsedAddress{is_local ? local_host : host, address.substr(colon_index + 1)};
}

Result<> check_identity(const Node& server, const Endpoint& endpoint) {
  const std::optional<PeerIdentity>& actual = server.get_options().identity;
  const PeerIdentity& expected = endpoint.expected_peer;
  if (actual &&
      (actual->role != expected.role || (!expected.name.empty() && actual->name != expected.name))) {
    return make_error(ErrorCode::kPermissionDenied,
                      "unexpected peer: address={} role={} name={} expected_role={} expected_name={}",
                      endpoint.address, static_cast<int>(actual->role), actual->name,
                      static_cast<int>(expected.role), expected.name);
  }
  return {};
}

}  // namespace

Task<Result<>> ShardNetwork::transmit_handshake_packet(Node& source, Node& destination) {
  Topology::Link& link = topology_.get_link(source, destination);
  const TimePoint deadline = get_time() + kConnectTimeout;
  co_await sleep_for(topology_.reserve_transmission(link, 0, 0) -
                     topology_.get_scheduler().get_elapsed_time());
  while (topology_.is_blocked(link)) {
    const auto changed = std::make_shared<Condition>();
    topology_.defer_until_change([changed] { changed->notify_all(); });
    if (!co_await changed->wait_until(deadline)) {
      co_return make_error(ErrorCode::kUnavailable, "connection attempt timed out: source={} destination={}",
                           source.get_name(), destination.get_name());
    }
  }
  co_return {};
}

Task<Result<std::unique_ptr<Stream>>> ShardNetwork::open_connection(Endpoint endpoint, bool is_peer) {
  CO_ASSIGN_OR_RETURN(const ParsedAddress address, parse_address(endpoint.address, node_.get_name()));
  Node* server = topology_.find_node(address.host);
  if (server == nullptr) {
    co_await sleep_for(0s);
    co_return make_error(ErrorCode::kUnavailable, "unknown host: address={}", endpoint.address);
  }
  ListenerKey key{address.port};
  CO_RETURN_IF_ERROR(co_await transmit_handshake_packet(node_, *server));
  CO_RETURN_IF_ERROR(co_await transmit_handshake_packet(*server, node_));
  if (is_peer) {
    key.shard_index = endpoint.shard_key % server->get_options().shard_count;
    CO_RETURN_IF_ERROR(check_identity(*server, endpoint));
  }
  if (!server->get_sockets().has_listener(key) || server->get_sockets().refused_clients.contains(&node_)) {
    co_return make_error(ErrorCode::kUnavailable, "connection refused: address={}", endpoint.address);
  }
  const auto [client_socket, server_socket] = Socket::create_pair(topology_, node_, *server);
  server->get_sockets().enqueue_connection(key, server_socket);
  co_return Socket::create_stream(client_socket, is_peer);
}

Result<std::unique_ptr<Listener>> ShardNetwork::open_listener(const std::string& address,
                                                              std::optional<size_t> shard_index) {
  ASSIGN_OR_RETURN(const ParsedAddress parsed, parse_address(address, node_.get_name()));
  if (parsed.host != node_.get_name()) {
    return make_system_error(EADDRNOTAVAIL,
                             fmt::format("listen on {} at node {}", address, node_.get_name()));
  }
  SocketTable& sockets = node_.get_sockets();
  if (parsed.port == "0") {
    const std::string port = sockets.allocate_port();
    return sockets.add_listener({port, shard_index}, parsed.host + ":" + port);
  }
  return sockets.add_listener({parsed.port, shard_index}, address);
}

}  // namespace handoff::sim
