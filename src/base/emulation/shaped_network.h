#pragma once

#include "base/emulation/shaped_link.h"
#include "base/io/forwarding_runtime.h"

namespace handoff::daemon {

// Routes the peer connections of `network` through `link`. Plain sockets are not shaped.
// Both arguments must outlive it and its streams. Closing a stream discards its delayed bytes.
class ShapedNetwork final : public Network {
 public:
  ShapedNetwork(Network& network, ShapedLink& link) : network_(network), link_(link) {}

  Task<Result<std::unique_ptr<Stream>>> connect_to_peer(Endpoint endpoint) override;
  Result<std::unique_ptr<Listener>> listen_for_peers(const std::string& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return network_.connect(std::move(address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }

 private:
  Network& network_;
  ShapedLink& link_;
};

// `runtime` with a ShapedNetwork.
class ShapedRuntime final : public ForwardingRuntime {
 public:
  ShapedRuntime(Runtime& runtime, ShapedLink& link)
      : ForwardingRuntime(runtime), network_(runtime.get_network(), link) {}

  Network& get_network() override { return network_; }

 private:
  ShapedNetwork network_;
};

}  // namespace handoff::daemon
