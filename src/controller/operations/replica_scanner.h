#pragma once

#include <array>

#include "controller/operations/storage_repair.h"
#include "controller/state/replica_placement.h"
#include "repair/repair.h"

namespace handoff::controller {

// Lists every server's replicas periodically, and requests the repair of missing and lagging ones.
//
// The listings are not simultaneous, so a scan has two passes: a replica lags if, in the second pass, it is
// behind what a quorum already had in the first.
class ReplicaScanner {
 public:
  using ServerIds = std::set<uint64_t>;

  ReplicaScanner(const Context& context, LogManager& logs, StorageRepair& repair,
                 std::function<void()> on_unknown_log);

  // The future has the servers that a scan, started after this call, could not list.
  Future<ServerIds> request_scan();

 private:
  // The first four members describe the log at the start of the scan. They spare a healthy replica the
  // lookups in the inventory, which would be most of the cost.
  struct Expectation {
    uint64_t membership_number = 0;
    // Without the new server of a joint membership.
    std::array<uint64_t, kReplicaCount> member_ids{};
    bool has_lagging_member = false;
    uint64_t address_version_sum = 0;
    wire::Position position;
    wire::Position highest_last_position;
  };
  using Listing = std::vector<repair::ReplicaSummary>;

  Task<> scan_periodically();
  Task<ServerIds> scan_servers();
  void create_expectations();
  Expectation* find_expectation(uint64_t log_id);
  Task<> collect_expectations(uint64_t server_id);
  // Returns whether the replica is that of a member.
  Task<bool> handle_unexpected_replica(const StorageServer& server, repair::ReplicaSummary replica);
  Task<> remove_if_deleted(const StorageServer& server, uint64_t log_id);
  Task<> adopt_membership(const StorageServer& server, uint64_t log_id);
  void check_replicas(const StorageServer& server, const Listing& listing);

  const Context& context_;
  LogManager& logs_;
  StorageRepair& repair_;
  std::function<void()> on_unknown_log_;
  std::optional<Future<ServerIds>> requested_scan_;
  Condition scan_requested_;
  // Both have one element for each log, in ascending ID order.
  std::vector<uint64_t> log_ids_;
  std::vector<Expectation> expectations_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
