#pragma once

#include "protocol/controller_client.h"
#include "storage/shard_report.h"

namespace handoff::storage {

// Sends the counters of one start of a server to its witnesses, the controller and its peers, and checks
// their answers. The reports fail only if a witness proves that the server must be quarantined.
//
// What a witness remembers from earlier starts is compared with the recovered counters, however many syncs
// have happened since. The controller does not tell starts apart, so it gets those until it has answered
// once.
class WitnessExchange {
 public:
  static constexpr Duration kCallTimeout = 500ms;

  WitnessExchange(Runtime& runtime, wire::ControllerClient& controller)
      : peers_(runtime), controller_(controller), start_id_(runtime.generate_random()) {}

  // Returns an empty response if no controller answers.
  Task<Result<wire::StorageReportResponse>> report_to_controller(wire::StorageStatus status,
                                                                 std::span<const ShardReport> reports);
  // Successive calls rotate over the peers.
  Task<Result<>> report_to_peers(wire::StorageServer server, std::span<const ShardReport> reports,
                                 size_t max_peer_count);
  // True once a witness has answered, or report_to_peers has found that the server has no peer.
  bool can_serve() const { return has_controller_answered_ || !is_awaiting_peer_; }

 private:
  Task<Result<>> report_to_peer(PeerAddress peer, wire::StorageServer server,
                                std::span<const ShardReport> reports);

  rpc::ClientPool peers_;
  wire::ControllerClient& controller_;
  uint64_t start_id_;
  bool has_controller_answered_ = false;
  bool is_awaiting_peer_ = true;
  size_t next_peer_index_ = 0;
};

}  // namespace handoff::storage
