#pragma once

// The keys of the KeyValueStore, and access to its extent entries.

#include "storage/engine/format/format.pb.h"
#include "storage/engine/index/extent_map.h"
#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

// A key is this byte, a big-endian ID, and for an extent or a range its big-endian end offset.
enum class KeyType : char {
  kCheckpoint = 'C',
  kExtent = 'E',
  kImport = 'I',
  kLog = 'L',
  kRange = 'R',
  kBatchNumber = 'N',
  kSegment = 'S',
  kArchive = 'T',
  kMapUsage = 'U',
};

std::string encode_key(KeyType type, uint64_t id);
std::string encode_extent_key(MapId map_id, uint64_t end_offset, KeyType type = KeyType::kExtent);
// Returns the last integer of a key, or 0 for a key that is too short.
uint64_t get_last_integer(std::string_view key);
Result<> parse_value(const KeyValueCursor& cursor, google::protobuf::MessageLite& message);

// Calls `visitor` with the ID of each key of `type`, after parsing its value into `message`.
Result<> visit_messages(const KeyValueSnapshot& snapshot, KeyType type,
                        google::protobuf::MessageLite& message,
                        const std::function<Result<>(uint64_t id)>& visitor);

// Reads and replaces values of one key type.
class CounterUpdater {
 public:
  CounterUpdater(const KeyValueSnapshot& snapshot, KeyType type, std::vector<KeyValueUpdate>& updates);

  // Parses the stored value into `message`, or clears it if there is none.
  Result<> read_value(uint64_t id, google::protobuf::MessageLite& message);
  // Deletes the key if `message` is empty.
  void write_value(uint64_t id, const google::protobuf::MessageLite& message);

 private:
  KeyType type_;
  std::unique_ptr<KeyValueCursor> cursor_;
  std::vector<KeyValueUpdate>& updates_;
};

// Reads one map's entries in ascending order.
class ExtentCursor {
 public:
  ExtentCursor(const KeyValueSnapshot& snapshot, MapId map_id, ReadMode mode);

  // Calls `visitor` with each extent that overlaps `range`, in order, until it returns false.
  // Precondition: `range` does not start before the end of the previous call's.
  Result<> visit_extents(ByteRange range, const std::function<bool(const StoredExtent&)>& visitor);

 private:
  void move_past_offset(uint64_t offset);

  MapId map_id_;
  std::unique_ptr<KeyValueCursor> cursor_;
  bool is_positioned_ = false;
  format::ExtentValue value_;
};

}  // namespace handoff::engine
