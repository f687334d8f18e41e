#pragma once

#include "controller/storage/replica_scanner.h"

namespace handoff::controller {

// Acts on what storage servers report about their shards: it has their untrusted replicas reinstated, lets
// them replace a damaged engine, and tells them when its files are no longer needed.
class ShardRecovery {
 public:
  ShardRecovery(const TermContext& context, StorageRepair& repair, ReplicaScanner& scanner)
      : context_(context), repair_(repair), scanner_(scanner) {}

  // `server` has the new report.
  void handle_report(const StorageServer& server, wire::StorageReportResponse& response);
  // Since when some shard of the server has been offline without interruption, or 0.
  Duration get_offline_duration(ServerId server_id) const;

 private:
  struct ShardState {
    StartId start_id;
    uint64_t generation = 0;
    std::optional<TimePoint> offline_time;
  };

  struct ServerState {
    std::map<uint64_t, ShardState> shards;
    // The damaged directories that existed when the server was last found to have all of its replicas.
    std::vector<std::string> replaced_directories;
    TaskScope replica_check;
  };

  static std::vector<LogId> list_shard_logs(const StorageServer& server, uint64_t shard_index);
  void handle_online_shard(const StorageServer& server, const wire::ServerWitness& witness,
                           ShardState& state);
  // Returns whether the shard may be replaced with an empty one.
  bool handle_offline_shard(const StorageServer& server, const wire::OfflineShard& shard, ShardState& state);
  Task<> check_replicas_exist(const StorageServer& server, ServerState& state);

  const TermContext& context_;
  StorageRepair& repair_;
  ReplicaScanner& scanner_;
  std::map<ServerId, ServerState> servers_;
};

}  // namespace handoff::controller
