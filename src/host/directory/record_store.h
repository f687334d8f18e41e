#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/common/result.h"

namespace handoff::host {

// Small records in a file in memory, which outlives the daemon but not the machine. If the process is killed
// during a call, the key has its previous or its new record. Thread-safe.
//
// A key has a slot of two sparse copies, which are written alternately. Each has a versioned, checksummed
// header. The file is not mapped, so neither a stray write nor a core dump reaches it.
class RecordStore {
 public:
  // `descriptor` must outlive the store. An empty file has no records. Fails for another format version.
  static Result<std::shared_ptr<RecordStore>> open(int descriptor);

  // The records that the file had when it was opened. Only the first call returns them.
  std::map<uint64_t, std::string> take_initial_records() { return std::move(initial_records_); }
  // After a failure the key has no record.
  Result<> save_record(uint64_t key, const std::string& contents);
  // After a failure the key has its previous record.
  Result<> refresh_record(uint64_t key, const std::string& contents);
  void erase_record(uint64_t key);

 private:
  struct Slot {
    uint64_t index = 0;
    // Of the newest copy. Its parity selects the copy.
    uint64_t sequence = 0;
  };

  explicit RecordStore(int descriptor) : descriptor_(descriptor) {}

  Result<> load_slot(uint64_t index);
  void free_slot(Slot slot);

  const int descriptor_;
  std::map<uint64_t, std::string> initial_records_;
  std::mutex mutex_;
  std::map<uint64_t, Slot> slots_;
  uint64_t slot_count_ = 0;
  std::vector<uint64_t> free_indexes_;
};

}  // namespace handoff::host
