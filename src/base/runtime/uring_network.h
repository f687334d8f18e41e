#pragma once

#include "base/io/network.h"
#include "base/runtime/peer_transport.h"
#include "base/uring/event_loop.h"
#include "base/uring/name_resolver.h"

namespace handoff::uring {

// The Network of one shard. The listen methods block while they resolve a host name.
class UringNetwork final : public Network {
 public:
  UringNetwork(EventLoop& loop, size_t shard_index, PeerTransport& peer_transport);

  Task<Result<std::unique_ptr<Stream>>> connect_to_peer(Endpoint endpoint) override;
  Result<std::unique_ptr<Listener>> listen_for_peers(const std::string& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;

 private:
  Task<Result<std::unique_ptr<Stream>>> open_stream(std::string address, bool has_tls);

  EventLoop& loop_;
  size_t shard_index_;
  PeerTransport& peer_transport_;
  NameResolver resolver_;
};

}  // namespace handoff::uring
