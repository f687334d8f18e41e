#pragma once

#include "base/io/network.h"
#include "tools/bench/network/link_rules.h"

namespace handoff::bench {

struct ProxyTarget {
  std::string node_name;
  std::string address;
  // The connections carry unencrypted RPC frames, so held requests can be replayed on a new connection.
  bool is_replayable = false;
};

struct DeliveryCounters {
  // Delivered after a kHold rule had held them.
  uint64_t delayed_bytes = 0;
  // The part of delayed_bytes that was sent on a new connection, because the server had closed the first.
  uint64_t replayed_bytes = 0;
};

// The key has the names of the sender and the receiver.
using LinkByteCounts = std::map<std::pair<std::string, std::string>, uint64_t>;

struct ProxyContext {
  Network& network;
  LinkRules rules;
  DeliveryCounters counters;
  LinkByteCounts delivered_bytes;
};

// Forwards between `client` and a new connection to `target` until one of them has ended.
Task<> forward_connection(ProxyContext& context, std::unique_ptr<Stream> client, std::string client_name,
                          ProxyTarget target);

}  // namespace handoff::bench
