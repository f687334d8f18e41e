#include "controller/state/replica_table.h"

namespace handoff::controller {

void ReplicaTable::update_row(Log& log) {
  if (log.record.is_deleted()) {
    remove_row(log);
    return;
  }
  if (!log.row_index) {
    log.row_index = rows_.size();
    rows_.push_back({.log = &log});
  }
  Row& row = rows_[*log.row_index];
  row.is_regular = log.indexed_server_ids.size() == wire::kReplicaCount &&
                   log.record.next_member_ids().empty() && log.lagging_server_ids.empty();
  for (size_t index = 0; row.is_regular && index < wire::kReplicaCount; ++index) {
    StorageServer& server = all_servers_.at(log.indexed_server_ids[index]);
    if (!server.table_index) {
      server.table_index = servers_.size();
      servers_.push_back(&server);
    }
    row.server_indexes[index] = *server.table_index;
  }
}

void ReplicaTable::remove_row(Log& log) {
  if (log.row_index) {
    rows_.back().log->row_index = log.row_index;
    rows_[*log.row_index] = rows_.back();
    rows_.pop_back();
    log.row_index.reset();
  }
}

}  // namespace handoff::controller
