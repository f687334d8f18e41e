#pragma once

#include "protocol/witnesses.h"
#include "storage/shard_report.h"

namespace handoff::storage {

// Sends a server's counters to the peers that share a log with it, and collects what they have witnessed.
class WitnessExchange {
 public:
  static constexpr Duration kCallTimeout = 500ms;

  explicit WitnessExchange(Runtime& runtime) : peers_(runtime) {}

  // Successive calls rotate over the peers. Returns nullopt if there are peers and none has answered.
  Task<std::optional<wire::Witnesses>> report_to_peers(wire::StorageStatus status,
                                                       std::span<const ShardReport> reports,
                                                       size_t max_peer_count);

 private:
  rpc::ClientPool peers_;
  size_t next_peer_index_ = 0;
};

}  // namespace handoff::storage
