#pragma once

#include "controller/catalog/catalog_cache.h"
#include "controller/state/inventory.h"

namespace handoff::controller {

// An inventory that no term has used yet, with its writer.
struct UnusedInventory {
  MetadataWriter writer;
  Inventory inventory{writer};

  // These fail if the inventory's methods do, or have found a record to erase: only a leader can.
  Task<Result<>> preload_records(const RecordMap& records);
  Task<Result<>> update_records(const RecordMap& records, std::set<std::string> changed_keys);
};

// Keeps a standby's copy of etcd's records, and an inventory of them, current. No decision depends on the
// watch: the copy is used only if it has the hash of the marker that the new leader reads.
class RecordFollower {
 public:
  struct State {
    CachedRecords contents;
    // Preloaded from `contents`, or null.
    std::unique_ptr<UnusedInventory> preloaded;
  };

  explicit RecordFollower(MetadataStore& store);

  // Stops following. Returns nullopt unless the copy reaches etcd's marker. Precondition: this controller is
  // the leader, and has not committed yet.
  Task<Result<std::optional<State>>> take_state();

 private:
  enum class Phase { kLoading, kWaitingForChanges, kFailed };

  Task<> follow_forever();
  Task<Result<>> follow_until_failure();
  Task<> update_inventory();
  void set_phase(Phase phase);

  MetadataStore& store_;
  const std::vector<std::string> key_prefixes_ = Inventory::list_key_prefixes();
  State state_;
  // The keys of the changes that state_.preloaded lacks. There are some only while state_.contents is
  // inconsistent.
  std::set<std::string> changed_keys_;
  TimePoint next_preload_time_ = TimePoint::min();
  Phase phase_ = Phase::kLoading;
  TimePoint change_time_;
  Condition phase_changed_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
