#pragma once

#include "controller/placement/zones.h"
#include "controller/storage/shard_recovery.h"
#include "protocol/witness.pb.h"

namespace handoff::controller {

// Registers storage servers from their reports, witnesses their counters, and decides which to replace.
class StorageRegistry {
 public:
  StorageRegistry(const TermContext& context, LayoutPublisher& layout_publisher, StorageRepair& repair,
                  ReplicaScanner& scanner);

  Task<Result<wire::StorageReportResponse>> handle_report(wire::StorageStatus status);
  // Adds a host's witnesses to the servers' records. It ignores those of unknown servers and shards, and
  // returns the IDs of their servers.
  std::set<ServerId> record_witnesses(const wire::HostStatus& report);
  // Derives the state of `server` again, after an edit of its record.
  void update_state(StorageServer& server);

 private:
  struct ReportHistory {
    bool has_reported = false;
    // Of an ID whose data another server retains.
    TimePoint release_time = kNoDeadline;
    bool has_unsaved_witnesses = false;
    TimePoint last_save_time = get_time();
  };

  // Whether a node that has a cluster ID can no longer be expected to report.
  bool can_generate_cluster_id();
  void set_cluster_id(ClusterId known_id);
  static void update_witnesses(StorageServer& server, wire::StorageStatus& status);
  void save_witnesses_if_due(StorageServer& server);
  void update_record(StorageServer& server, wire::StorageStatus status);
  void record_report(StorageServer& server);
  Task<> probe_address(StorageServer& server);
  void retire_predecessors(const StorageServer& server, wire::StorageReportResponse& response);
  bool can_release_retained_data(const StorageServer& server);
  Task<> detect_timeouts();

  const TermContext& context_;
  Inventory& inventory_;
  LayoutPublisher& layout_publisher_;
  StorageRepair& repair_;
  ReplicaScanner& scanner_;
  ShardRecovery shard_recovery_{context_, repair_, scanner_};
  std::map<ServerId, ReportHistory> histories_;
  std::optional<TimePoint> first_report_time_;
  // Also has the former names of a renamed server.
  std::map<std::string, std::set<ServerId>> ids_by_name_;
  ZoneRebuildDelays zone_rebuild_delays_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
