#pragma once

#include <set>

#include "protocol/membership.h"
#include "rpc/client_pool.h"
#include "storage/credit_scheduler.h"
#include "storage/damaged_ranges.h"
#include "storage/engine/engine.h"
#include "storage/lease_table.h"
#include "storage/payload_table.h"
#include "storage/shard_history.h"

namespace handoff::storage {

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
  uint64_t server_id;
  const ShardHistory& history;
  const std::string& directory;
  rpc::ClientPool peers{runtime};
  LeaseTable leases{runtime};
  CreditScheduler credits{};
  PayloadTable payloads{};
  ShardStatistics statistics{};
  // Replica maintains these, so that the periodic report visits no replica.
  int64_t replica_count = 0;
  std::map<PeerAddress, int64_t> shared_log_counts{};
  std::set<uint64_t> untrusted_log_ids{};
  // Maintained by Replica, for CopyVerifier.
  std::set<uint64_t> unverified_log_ids{};
  Condition unverified_log_added{};
  DamagedRanges damaged_ranges{};
  // Paced catch-ups keep one page in the device queue in each direction, which bounds the delay of the rest.
  Semaphore page_read_mutex{1};
  Semaphore page_write_mutex{1};

  // Calls the shard of `peer` that serves log_id. Bulk classes have their own connection.
  // The peer may execute the request twice.
  template <typename Request, typename Response>
  Task<Result<rpc::Reply<Response>>> call_peer(wire::StorageServer peer, uint64_t log_id,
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
