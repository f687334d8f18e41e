#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/io/runtime.h"

namespace handoff::engine {

// Iterates in bytewise key order. It must not outlive its snapshot.
class KeyValueCursor {
 public:
  virtual ~KeyValueCursor() = default;

  // Moves to the first key that is not below `key`.
  virtual void seek(std::string_view key) = 0;
  virtual void advance() = 0;
  // False before the first seek, at the end and after an error.
  virtual bool is_valid() const = 0;
  virtual std::string_view get_key() const = 0;
  virtual std::string_view get_value() const = 0;
  virtual Result<> get_status() const = 0;
};

enum class ReadMode {
  // May wait for the device: for Runtime::run_blocking.
  kBlocking,
  // Fails with kUnavailable instead of waiting: for the event loop.
  kCacheOnly,
};

// An immutable version of a store. Any thread may use it, and it may outlive the store.
class KeyValueSnapshot {
 public:
  virtual ~KeyValueSnapshot() = default;

  // The cursor sees only keys below end_key.
  virtual std::unique_ptr<KeyValueCursor> create_cursor(std::string end_key, ReadMode mode) const = 0;
};

struct KeyValueUpdate {
  std::string key;
  // nullopt deletes the key.
  std::optional<std::string> value;
};

// The ordered, durable map that holds the extent index and the checkpoint.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Applies `updates` in order, atomically and durably. Calls must not overlap. After kNoSpace the write may
  // still be in progress, and the next call must have the same updates.
  virtual Task<Result<>> write_batch(std::vector<KeyValueUpdate> updates) = 0;
  // Precondition: no write_batch is in progress.
  virtual std::shared_ptr<const KeyValueSnapshot> get_snapshot() = 0;
  // Verifies the stored data in the background. Returns the first error of that, of any cursor, or of the
  // store's own maintenance. A store that has no such errors returns success at once.
  virtual Task<Result<>> monitor_integrity() { co_return {}; }
};

// Opens or creates the store in a directory of its own: open_rocksdb_store or open_simulated_store.
using KeyValueStoreOpener =
    std::function<Task<Result<std::unique_ptr<KeyValueStore>>>(Runtime& runtime, std::string directory)>;

}  // namespace handoff::engine
