#pragma once

#include <set>

#include "storage/engine/format/format.pb.h"
#include "storage/engine/index/extent_index.h"

namespace handoff::engine {

// Names a log, or an import, which is staged like a log of its own.
struct LogKey {
  // 0 for the log itself.
  uint64_t import_id = 0;
  LogId log_id;

  bool is_import() const { return import_id != 0; }

  friend auto operator<=>(const LogKey&, const LogKey&) = default;
};

format::Operation make_operation(LogKey target);
LogKey get_target(const format::Operation& operation);

struct StoredLog {
  LogId log_id;
  LogState state;
  // The location of the padded payload of each record of state.tail.
  std::deque<StoredExtent> tail_payloads;
  // The base map, and over it the installed imports that are not yet merged into it.
  std::vector<MapId> map_ids;
  // Index entries up to this sequence may be missing from the range versions.
  Sequence unversioned_sequence;

  Result<> add_tail_record(const format::Record& record, StoredExtent payload);
};

// The state machine of the data log: the logs after all durable operations. Normal operation and replay
// apply operations in the same way.
class Catalog {
 public:
  explicit Catalog(ExtentIndex& index) : index_(index) {}

  void restore_logs(std::map<LogKey, StoredLog> logs, MapId last_map_id);
  // Returns an error for an operation that the engine cannot have written.
  Result<> apply_operation(const format::Operation& operation, Address payload_address);

  // The following changes are not logged. Checkpoints include them, and a crash may undo them.
  void advance_commit(LogKey key, Sequence sequence);
  void discard_imports();
  void remove_log(LogKey key);
  // Points the tail record that is stored at old_address, if there still is one, to a copy.
  void relocate_tail_payload(LogKey key, Address old_address, Address new_address);
  // Removes an imported map once it is empty.
  void remove_map(LogKey key, MapId map_id);

  const StoredLog* find_log(LogKey key) const;
  const std::map<LogKey, StoredLog>& get_logs() const { return logs_; }
  // The logs that have more than one map.
  const std::set<LogKey>& get_layered_logs() const { return layered_logs_; }
  // The logs whose tail has a payload. Its cost depends on them and the changed logs only.
  std::vector<LogKey> get_logs_with_tail_data() const;
  MapId get_last_map_id() const { return last_map_id_; }

  bool has_changed_logs() const { return !changed_logs_.empty(); }
  // Returns the logs that have changed since the last call; nullopt for one that was removed.
  std::map<LogKey, std::optional<StoredLog>> take_changed_logs();

 private:
  StoredLog& get_or_create_log(LogKey key);
  Result<> stage_extents(LogKey key, const format::VersionedExtents& encoded, const StoredExtent& payload);
  void assign_extents(const StoredLog& log, std::span<const VersionedExtent> extents,
                      const StoredExtent& payload);
  void install_import(LogKey key, const format::Install& install);
  void adopt_import_state(LogKey key, const format::Install& install);
  void drop_data(LogKey key);

  ExtentIndex& index_;
  std::map<LogKey, StoredLog> logs_;
  std::set<LogKey> changed_logs_;
  std::set<LogKey> layered_logs_;
  // Exact for the logs that are not in changed_logs_.
  std::set<LogKey> logs_with_tail_data_;
  MapId last_map_id_ = 0;
};

}  // namespace handoff::engine
