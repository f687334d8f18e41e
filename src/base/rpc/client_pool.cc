#include "base/rpc/client_pool.h"

namespace handoff::rpc {

Client& ClientPool::get_client(const Endpoint& endpoint, uint32_t channel) {
  // A tuple of references: the lookup copies no string.
  const auto key = std::tie(endpoint.shard_key, channel, endpoint.address, endpoint.expected_peer.role,
                            endpoint.expected_peer.name);
  auto entry = clients_.find(key);
  if (entry == clients_.end()) {
    entry = clients_.try_emplace(key, runtime_, endpoint, gate_ ? &gate_ : nullptr).first;
  }
  return entry->second;
}

}  // namespace handoff::rpc
