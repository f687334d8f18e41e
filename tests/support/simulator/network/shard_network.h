#pragma once

#include "base/io/connect_timeout.h"
#include "base/io/network.h"
#include "tests/support/simulator/network/topology.h"

namespace handoff::sim {

// The Network of one shard: address resolution, connection establishment and peer authentication.
class ShardNetwork final : public Network {
 public:
  ShardNetwork(Topology& topology, Node& node, size_t shard_index)
      : topology_(topology), node_(node), shard_index_(shard_index) {}

  Task<Result<std::unique_ptr<Stream>>> connect_to_peer(Endpoint endpoint) override {
    const std::optional<Duration> timeout = endpoint.connect_timeout;
    return limit_connect_duration(open_connection(std::move(endpoint), /*is_peer=*/true), timeout);
  }
  Result<std::unique_ptr<Listener>> listen_for_peers(const std::string& address) override {
    return open_listener(address, shard_index_);
  }
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return open_connection({.address = std::move(address)}, /*is_peer=*/false);
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return open_listener(address, std::nullopt);
  }

 private:
  Task<Result<std::unique_ptr<Stream>>> open_connection(Endpoint endpoint, bool is_peer);
  Result<std::unique_ptr<Listener>> open_listener(const std::string& address,
                                                  std::optional<size_t> shard_index);
  Task<Result<>> transmit_handshake_packet(Node& source, Node& destination);

  Topology& topology_;
  Node& node_;
  size_t shard_index_;
};

}  // namespace handoff::sim
