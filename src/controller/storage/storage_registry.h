#pragma once

#include "controller/storage/shard_recovery.h"
#include "protocol/witness.pb.h"

namespace handoff::controller {

// Registers storage servers from their reports, witnesses their counters, and decides which to replace.
class StorageRegistry {
 public:
  StorageRegistry(const TermContext& context, LayoutPublisher& layout_publisher, StorageRepair& repair,
                  ReplicaScanner& scanner);

  Task<Result<wire::StorageReportResponse>> handle_report(wire::StorageStatus status);
  // Each server receives them in the response to its next report. Those of unknown shards are ignored.
  void add_host_witnesses(const wire::WitnessList& list);
  // Derives the state of `server` again, after an edit of its record.
  void update_state(StorageServer& server);

 private:
  struct ReportHistory {
    bool has_reported = false;
    TimePoint last_save_time = get_time();
  };

  static void update_witnesses(StorageServer& server, wire::StorageStatus& status);
  void update_record(StorageServer& server, wire::StorageStatus status);
  void retire_predecessors(const StorageServer& server, wire::StorageReportResponse& response);
  Task<> detect_timeouts();

  const TermContext& context_;
  Inventory& inventory_;
  LayoutPublisher& layout_publisher_;
  StorageRepair& repair_;
  ReplicaScanner& scanner_;
  ShardRecovery shard_recovery_{context_, repair_, scanner_};
  std::map<ServerId, ReportHistory> histories_;
  // Also has the former names of a renamed server.
  std::map<std::string, std::set<ServerId>> ids_by_name_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
