#pragma once

#include "storage/engine/engine_state.h"

namespace handoff::engine {

// One log as its caller sees it: the catalog's state and the mutations that are not yet durable.
// The caller has validated the arguments of each mutation.
class OpenLog {
 public:
  OpenLog(EngineState& engine, LogId log_id, LogState state = {})
      : engine_(engine), key_{.log_id = log_id}, state_(std::move(state)) {}

  LogId get_log_id() const { return key_.log_id; }
  const LogState& get_state() const { return state_; }
  uint64_t get_drop_count() const { return drop_count_; }

  void set_attributes(std::string attributes);
  void append_record(Record record, wire::TrafficClass traffic_class);
  void truncate_tail(Sequence last_sequence);
  void advance_commit(Sequence sequence);
  void drop_data();
  void install_import(uint64_t import_id, LogExport source);

  // Waits until the catalog has the records up to `sequence`, and no truncation, drop or import is pending.
  Task<Result<const StoredLog*>> wait_for_stored_log(Sequence sequence);

 private:
  void submit_record(LogKey target, Record record, wire::TrafficClass traffic_class);
  void submit_operation(format::Operation operation, Buffer payload = {},
                        wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_WRITEBACK);
  void propagate_commit();

  EngineState& engine_;
  LogKey key_;
  LogState state_;
  uint64_t drop_count_ = 0;
  // Operations that remove tail records and are not yet durable. Without any, the catalog's records are a
  // prefix of state_'s.
  size_t pending_removal_count_ = 0;
};

}  // namespace handoff::engine
