#pragma once

#include "controller/storage/image_manager.h"
#include "controller/storage/storage_repair.h"

namespace handoff::controller {

// Tracks the logs that have two voting members, but wait for the third because one of the two is unconfirmed.
// The third may have the only copy of a write. Once an operator has accepted that loss, it recovers those for
// which nothing shows one.
class AutomaticRecovery {
 public:
  AutomaticRecovery(const TermContext& context, LogManager& logs, StorageRepair& repair,
                    ImageManager& images);

  // Declares the replicas of `server` lost that do not vote although it reports, and the servers that it has
  // replaced. Returns whether there was one.
  bool declare_replicas_lost(const StorageServer& server, bool accepts_data_loss);
  // Probes the log, and returns whether it waits for an absent member. It then tracks that wait to its end.
  Task<bool> check_wait(LogId log_id);
  // For `cluster status`: the command that ends each wait, and the recent recoveries.
  std::vector<std::string> list_warnings() const;
  // Names the logs that wait for a server of this name until an operator accepts the loss, or is empty.
  std::string describe_waits(const std::string& server_name) const;

 private:
  struct Wait {
    ServerId absent_server_id{};
    // Of the members that vote, since start_time.
    std::vector<StartId> start_ids;
    TimePoint start_time;
    // Why the log needs an operator's recovery, or empty.
    std::string blocking_reason{};
  };
  struct Recoveries {
    uint64_t log_count = 0;
    std::set<std::string> subjects;
    TimePoint end_time;
  };

  // Probes the log, and returns whether it has an entry in waits_ afterwards.
  Task<bool> update_wait(LogId log_id);
  Task<Result<>> end_wait(LogId log_id);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  StorageRepair& repair_;
  ImageManager& images_;
  std::map<LogId, Wait> waits_;
  // The key is the lost server's ID.
  std::map<ServerId, Recoveries> recoveries_;
  WorkQueue<LogId> queue_;
};

}  // namespace handoff::controller
