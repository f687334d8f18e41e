#pragma once

#include <map>
#include <string>
#include <tuple>

#include "base/rpc/client.h"

namespace handoff::rpc {

// The clients that the components of one shard share.
class ClientPool {
 public:
  // `gate`, unless it is null, applies to every call.
  explicit ClientPool(Runtime& runtime, CallGate gate = nullptr)
      : runtime_(runtime), gate_(std::move(gate)) {}

  // Returns a client that is valid for the lifetime of the pool. Each distinct (endpoint, channel) has
  // its own connection: use channels to separate bulk from urgent traffic, and few distinct shard keys.
  Client& get_client(const Endpoint& endpoint, uint32_t channel = 0);

 private:
  // Shard key, channel, address, expected role, expected name.
  using Key = std::tuple<uint64_t, uint32_t, std::string, Role, std::string>;

  Runtime& runtime_;
  const CallGate gate_;
  std::map<Key, Client, std::less<>> clients_;
};

}  // namespace handoff::rpc
