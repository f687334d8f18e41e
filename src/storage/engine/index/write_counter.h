#pragma once

#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

// Detects that a store has lost an acknowledged batch. RocksDB cannot tell a torn write-ahead log from a
// damaged one, and it does not notice a gap between two records or a truncated MANIFEST.
//
// Batch 1 adds the keys 0 and 1, and each later batch N replaces the key N - 1 with N, so a gap leaves
// another set of keys. A file outside RocksDB holds the number of the last acknowledged batch, which exposes
// a lost suffix.
class WriteCounter {
 public:
  // Returns kCorruption if `snapshot` lacks an acknowledged batch.
  static Task<Result<WriteCounter>> open(Runtime& runtime, std::string path,
                                         std::shared_ptr<const KeyValueSnapshot> snapshot);

  // Makes `updates` the next batch.
  void number_batch(std::vector<KeyValueUpdate>& updates);
  // Call when that batch is durable, and before it is acknowledged.
  Task<Result<>> record_durable_batch();

 private:
  WriteCounter(std::unique_ptr<File> file, uint64_t batch_count)
      : file_(std::move(file)), batch_count_(batch_count) {}

  std::unique_ptr<File> file_;
  uint64_t batch_count_;
};

}  // namespace handoff::engine
