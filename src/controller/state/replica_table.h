#pragma once

#include <array>
#include <span>

#include "controller/state/entities.h"
#include "protocol/limits.h"

namespace handoff::controller {

// The members of every log that is not deleted, in contiguous memory. The state of one server decides that of
// thousands of logs, so no counter can follow it in constant time. A pass over this table takes a few
// nanoseconds for each log, and one over the logs a hundred times as long.
class ReplicaTable {
 public:
  struct Row {
    Log* log = nullptr;
    // Indexes into get_servers(). Valid only with is_regular.
    std::array<uint32_t, wire::kReplicaCount> server_indexes{};
    // The log has kReplicaCount members, no next members, and no lagging replica.
    bool is_regular = false;
  };

  explicit ReplicaTable(EntityMap<ServerId, StorageServer>& servers) : all_servers_(servers) {}

  // Adds, updates or removes the row of `log`.
  void update_row(Log& log);
  void remove_row(Log& log);

  std::span<const Row> get_rows() const { return rows_; }
  std::span<const StorageServer* const> get_servers() const { return servers_; }

 private:
  EntityMap<ServerId, StorageServer>& all_servers_;
  std::vector<const StorageServer*> servers_;
  std::vector<Row> rows_;
};

}  // namespace handoff::controller
