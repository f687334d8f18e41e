#pragma once

#include <sys/types.h>

#include "base/runtime/shard_group.h"
#include "tools/bench/network/proxied_connection.h"

namespace handoff::bench {

// Proxies in front of a local cluster's nodes, which apply rules to the traffic between pairs of nodes.
// They listen on Unix sockets, where the kernel names the connecting process, and they pass TLS through.
// The methods block and are thread-safe.
class FaultNetwork {
 public:
  // Returns the name of the node that the process belongs to. It runs on the proxies' thread.
  using ProcessResolver = std::function<std::string(pid_t)>;

  static Result<std::unique_ptr<FaultNetwork>> start(ProcessResolver resolve_process);
  ~FaultNetwork();

  // Returns the address that other nodes use instead of target.address.
  Result<std::string> add_proxy(const std::string& socket_path, ProxyTarget target);

  // Returns the rule's ID. The rule is in effect on return.
  uint64_t add_rule(LinkRule rule);
  void remove_rule(uint64_t rule_id);
  DeliveryCounters get_counters();
  // Returns the bytes that were delivered since the previous call.
  LinkByteCounts take_delivered_bytes();

 private:
  struct State;

  FaultNetwork();

  std::unique_ptr<ShardGroup> shards_;
  std::unique_ptr<State> state_;
};

}  // namespace handoff::bench
