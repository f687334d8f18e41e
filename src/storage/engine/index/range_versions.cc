#include "storage/engine/index/range_versions.h"

namespace handoff::engine {
namespace {

std::string encode_range_key(MapId map_id, uint64_t end_offset) {
  return encode_extent_key(map_id, end_offset, KeyType::kRange);
}

std::unique_ptr<KeyValueCursor> create_range_cursor(const KeyValueSnapshot& snapshot, MapId map_id,
                                                    ReadMode mode) {
  return snapshot.create_cursor(encode_key(KeyType::kRange, map_id + 1), mode);
}

}  // namespace

Result<> raise_range_versions(const KeyValueSnapshot& snapshot, MapId map_id, const ExtentMap& entries,
                              std::vector<KeyValueUpdate>& updates) {
  std::map<uint64_t, Sequence> max_sequences;
  for (const auto& [end_offset, entry] : entries) {
    if (entry.kind != ExtentKind::kUnallocated) {
      Sequence& sequence = max_sequences[align_up(end_offset, kVersionedRangeSize)];
      sequence = std::max(sequence, entry.sequence);
    }
  }
  const auto cursor = create_range_cursor(snapshot, map_id, ReadMode::kBlocking);
  format::RangeValue value;
  for (const auto& [end_offset, sequence] : max_sequences) {
    std::string key = encode_range_key(map_id, end_offset);
    cursor->seek(key);
    RETURN_IF_ERROR(cursor->get_status());
    value.Clear();
    if (cursor->is_valid() && cursor->get_key() == key) {
      RETURN_IF_ERROR(parse_value(*cursor, value));
    }
    if (value.max_sequence() < sequence) {
      value.set_max_sequence(sequence);
      updates.push_back({std::move(key), value.SerializeAsString()});
    }
  }
  return {};
}

Result<> delete_range_versions(const KeyValueSnapshot& snapshot, MapId map_id,
                               std::vector<KeyValueUpdate>& updates) {
  const auto cursor = create_range_cursor(snapshot, map_id, ReadMode::kBlocking);
  for (cursor->seek(encode_range_key(map_id, 0)); cursor->is_valid(); cursor->advance()) {
    updates.push_back({std::string(cursor->get_key())});
  }
  return cursor->get_status();
}

Result<> visit_recent_extents(const KeyValueSnapshot& snapshot, MapId map_id, ReadMode mode, ByteRange range,
                              Sequence min_sequence,
                              const std::function<bool(const StoredExtent&)>& visitor) {
  ExtentCursor extents(snapshot, map_id, mode);
  bool should_continue = true;
  const auto visit_part = [&](ByteRange part) {
    return extents.visit_extents(
        part, [&](const StoredExtent& extent) { return should_continue = visitor(extent); });
  };
  // The entry that covers the last sector may end in any later range.
  const ByteRange last_sector{range.end() - kSectorSize, kSectorSize};
  const auto cursor = create_range_cursor(snapshot, map_id, mode);
  format::RangeValue value;
  for (cursor->seek(encode_range_key(map_id, range.offset + 1)); should_continue && cursor->is_valid();
       cursor->advance()) {
    const uint64_t end_offset = get_last_integer(cursor->get_key());
    const ByteRange part = intersect_ranges(make_range(end_offset - kVersionedRangeSize, end_offset),
                                            make_range(range.offset, last_sector.offset));
    if (part.length == 0) {
      break;
    }
    RETURN_IF_ERROR(parse_value(*cursor, value));
    if (value.max_sequence() >= min_sequence) {
      RETURN_IF_ERROR(visit_part(part));
    }
  }
  RETURN_IF_ERROR(cursor->get_status());
  return should_continue ? visit_part(last_sector) : Result<>();
}

}  // namespace handoff::engine
