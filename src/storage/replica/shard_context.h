#pragma once

#include <set>

#include "base/rpc/client_pool.h"
#include "protocol/limits.h"
#include "protocol/membership.h"
#include "storage/engine/engine.h"
#include "storage/identity/shard_history.h"
#include "storage/replica/append_meter.h"
#include "storage/replica/catch_up_windows.h"
#include "storage/replica/damaged_ranges.h"
#include "storage/replica/lease_table.h"
#include "storage/replica/payload_table.h"

namespace handoff::storage {

constexpr bool is_bulk_class(wire::TrafficClass traffic_class) {
  return traffic_class >= wire::TRAFFIC_CLASS_WRITEBACK;
}

inline uint64_t compute_page_cost(const engine::ExtentData& page) {
  return wire::compute_transfer_cost(get_total_size(page.payload), page.extents.size());
}

// A peer's name and address.
using PeerAddress = std::pair<std::string, std::string>;

// Each channel to a peer is a connection of its own.
enum PeerChannel : uint8_t { kUrgentPeerChannel, kBulkPeerChannel, kForwardingPeerChannel };

// A connection that fails later than this has waited for a silent peer, which a repetition would do again.
inline constexpr Duration kMaxConnectionResetDelay = 1s;

// Since the shard started.
struct ShardStatistics {
  uint64_t stale_epoch_rejection_count = 0;
  uint64_t heartbeat_count = 0;
  uint64_t catch_up_count = 0;
  uint64_t catch_up_bytes = 0;
  uint64_t forwarded_bytes = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t corrupt_range_count = 0;
  uint64_t divergent_range_count = 0;
  uint64_t repaired_range_count = 0;
  std::array<Histogram, wire::TrafficClass_ARRAYSIZE> append_latencies;
};

// What the components of one shard share.
struct ShardContext {
  Runtime& runtime;
  engine::Engine& engine;
  ServerId server_id;
  const ShardHistory& history;
  const std::string& directory;
  rpc::ClientPool peers{runtime};
  LeaseTable leases{runtime};
  AppendMeter appends{};
  PayloadTable payloads{};
  ShardStatistics statistics{};
  // Replica maintains these, so that the periodic report visits no replica.
  int64_t replica_count = 0;
  std::map<PeerAddress, int64_t> shared_log_counts{};
  std::set<LogId> untrusted_log_ids{};
  // Maintained by Replica, for CopyVerifier.
  std::set<LogId> unverified_log_ids{};
  Condition unverified_log_added{};
  DamagedRanges damaged_ranges{};
  CatchUpWindows catch_up_windows{};

  // Calls the shard of `peer` that serves log_id. Bulk classes have their own connection.
  // The peer may execute the request twice.
  template <typename Request, typename Response>
  Task<Result<rpc::Reply<Response>>> call_peer(wire::StorageServer peer, LogId log_id,
                                               const rpc::Method<Request, Response>& method, Request request,
                                               wire::TrafficClass traffic_class) {
    const bool is_bulk = is_bulk_class(traffic_class);
    request.mutable_witness()->set_server_id(peer.server_id());
    rpc::Client& client = peers.get_client(wire::get_log_endpoint(peer, log_id),
                                           is_bulk ? kBulkPeerChannel : kUrgentPeerChannel);
    const Duration timeout = is_bulk ? 20s : 3s;
    const TimePoint start_time = get_time();
    bool is_answered = false;
    auto reply = co_await client.call(method, request, timeout, {}, &is_answered);
    // An idle connection to a peer that has rebooted is reset on its first use.
    if (!reply && !is_answered && reply.error().code == ErrorCode::kUnavailable &&
        get_time() - start_time < kMaxConnectionResetDelay) {
      co_return co_await client.call(method, std::move(request), timeout);
    }
    co_return reply;
  }
};

}  // namespace handoff::storage
