#pragma once

#include <unordered_map>

#include "controller/operations/storage_repair.h"

namespace handoff::controller {

// Lists every server's replicas periodically, and requests the repair of missing and lagging ones.
//
// The listings are not simultaneous, so a scan has two passes: a replica lags if, in the second pass, it is
// behind what a quorum already had in the first.
class ReplicaScanner {
 public:
  using ServerIds = std::set<uint64_t>;

  ReplicaScanner(const Context& context, LogManager& logs, StorageRepair& repair);

  // The future has the servers that a scan, started after this call, could not list.
  Future<ServerIds> request_scan();

 private:
  struct Expectation {
    uint64_t membership_number = 0;
    wire::Position position;
    wire::Position highest_last_position;
  };
  using Listing = std::vector<wire::LogSummary>;

  Task<> scan_periodically();
  Task<ServerIds> scan_servers();
  Task<> collect_expectations(uint64_t server_id);
  Task<> remove_if_deleted(const StorageServer& server, uint64_t log_id);
  Task<> adopt_membership(const StorageServer& server, uint64_t log_id);
  void check_replicas(const StorageServer& server, const Listing& listing);

  const Context& context_;
  LogManager& logs_;
  StorageRepair& repair_;
  std::optional<Future<ServerIds>> requested_scan_;
  Condition scan_requested_;
  // By log ID. It is never iterated.
  std::unordered_map<uint64_t, Expectation> expectations_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
