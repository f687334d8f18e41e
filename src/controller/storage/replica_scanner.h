#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "controller/placement/replica_placement.h"
#include "controller/storage/storage_repair.h"
#include "controller/storage/unrecorded_logs.h"
#include "replication/repair/repair.h"

namespace handoff::controller {

// Lists every server's replicas periodically, and requests the repair of missing and lagging ones.
//
// The listings are not simultaneous, so a scan has two passes: a replica lags if, in the second pass, it is
// behind what a quorum already had in the first.
class ReplicaScanner {
 public:
  using ServerIds = std::set<ServerId>;

  ReplicaScanner(const TermContext& context, LogManager& logs, StorageRepair& repair);

  // The future has the servers that a scan, started after this call, could not list.
  Future<ServerIds> request_scan();
  // For a server that may have missed writes. Its replicas count as current again only after the next scan.
  void invalidate_listing(ServerId server_id);
  // Waits until that scan has ended, or until `deadline`.
  Task<> wait_for_invalidated_listings(TimePoint deadline);
  // Scans, and so adopts the memberships that the catalog has lost. Fails, naming them, if servers
  // that are neither retired nor declared lost were not listed.
  Task<Result<>> confirm_memberships();
  // As of the last scan.
  const UnrecordedLogs& get_unrecorded_logs() const { return unrecorded_logs_; }

 private:
  // The first four members describe the log at the start of the scan. They spare a healthy replica the
  // lookups in the inventory, which would be most of the cost.
  struct Expectation {
    uint64_t membership_number = 0;
    // Without the new server of a joint membership.
    std::array<ServerId, wire::kReplicaCount> member_ids{};
    bool has_lagging_member = false;
    uint64_t address_version_sum = 0;
    wire::Position position;
    wire::Position highest_last_position;
  };
  // Of the shards that have answered.
  struct Listing {
    std::set<uint64_t> shard_indexes;
    std::vector<repair::ReplicaSummary> replicas;
  };

  Task<> scan_periodically();
  Task<ServerIds> scan_servers();
  void create_expectations();
  Expectation* find_expectation(LogId log_id);
  // A loop of nothing but lookups lets the CPU overlap their cache misses.
  std::vector<Expectation*> find_expectations(const std::vector<LogId>& log_ids);
  Task<Listing> list_replicas(const StorageServer& server) const;
  // Returns the shards that have answered.
  Task<std::set<uint64_t>> collect_expectations(ServerId server_id);
  // Returns whether the replica is that of a member.
  Task<bool> handle_unexpected_replica(const StorageServer& server, repair::ReplicaSummary replica);
  Task<> remove_if_deleted(const StorageServer& server, LogId log_id);
  Task<> adopt_membership(const StorageServer& server, LogId log_id);
  void check_replicas(const StorageServer& server, const Listing& listing);

  const TermContext& context_;
  LogManager& logs_;
  StorageRepair& repair_;
  std::optional<Future<ServerIds>> requested_scan_;
  Condition scan_requested_;
  // Since the start of the running or the last scan.
  ServerIds invalidated_ids_;
  // The scan that the last invalidation has requested.
  std::optional<Future<ServerIds>> validating_scan_;
  // A shard that was online did not answer in the last scan.
  bool has_failed_listing_ = false;
  // One for each log. No element is added or erased during a scan.
  std::vector<Expectation> expectations_;
  boost::unordered_flat_map<LogId, size_t, std::hash<LogId>> expectation_indexes_;
  UnrecordedLogs unrecorded_logs_;
  // Those that the running scan has found.
  UnrecordedLogs next_unrecorded_logs_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
