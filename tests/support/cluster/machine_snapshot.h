#pragma once

#include "tests/support/cluster/simulated_storage.h"

namespace handoff::sim {

// A snapshot of a storage machine with its memory. The boot records are part of it, so the replicas of the
// reverted server are confirmed.
class MachineSnapshot {
 public:
  MachineSnapshot(SimulatedStorage& storage, size_t server_index);

  // Kills the server, and leaves it down.
  void restore_state() const;
  // Runs until the server is serving again.
  void revert_machine() const;

 private:
  struct SavedRecord {
    std::shared_ptr<storage::BootRecord> record;
    StartId start_id;
    uint64_t durable_counter = 0;
  };

  SimulatedStorage& storage_;
  size_t server_index_;
  DiskSnapshot disk_;
  std::vector<SavedRecord> records_;
};

}  // namespace handoff::sim
