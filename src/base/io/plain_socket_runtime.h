#pragma once

#include "base/io/connect_timeout.h"
#include "base/io/forwarding_runtime.h"

namespace handoff {

// Maps peer connections to plain sockets, so that RPC between a host and its guest process uses neither TLS
// nor link emulation.
class PlainSocketRuntime final : public ForwardingRuntime, private Network {
 public:
  explicit PlainSocketRuntime(Runtime& runtime) : ForwardingRuntime(runtime) {}

  Network& get_network() override { return *this; }

 private:
  Task<Result<std::unique_ptr<Stream>>> connect_to_peer(Endpoint endpoint) override {
    return limit_connect_duration(connect(std::move(endpoint.address)), endpoint.connect_timeout);
  }
  Result<std::unique_ptr<Listener>> listen_for_peers(const std::string& address) override {
    return listen(address);
  }
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return ForwardingRuntime::get_network().connect(std::move(address));
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return ForwardingRuntime::get_network().listen(address);
  }
};

}  // namespace handoff
