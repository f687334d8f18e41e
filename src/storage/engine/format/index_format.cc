#include "storage/engine/format/index_format.h"

#include <boost/endian/conversion.hpp>

#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

// A seek costs about as much as this many steps.
constexpr int kMaxStepCount = 8;

void append_integer(std::string& key, uint64_t value) {
  boost::endian::native_to_big_inplace(value);
  key.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

}  // namespace

uint64_t get_last_integer(std::string_view key) {
  const auto* end = reinterpret_cast<const unsigned char*>(key.data() + key.size());
  return key.size() < sizeof(uint64_t) ? 0 : boost::endian::load_big_u64(end - sizeof(uint64_t));
}

Result<> parse_value(const KeyValueCursor& cursor, google::protobuf::MessageLite& message) {
  const std::string_view value = cursor.get_value();
  if (!message.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
    return make_error(ErrorCode::kCorruption, "index value cannot be parsed: type={} size={}",
                      message.GetTypeName(), value.size());
  }
  return {};
}

std::string encode_key(KeyType type, uint64_t id) {
  std::string key(1, static_cast<char>(type));
  append_integer(key, id);
  return key;
}

std::string encode_extent_key(MapId map_id, uint64_t end_offset, KeyType type) {
  std::string key = encode_key(type, map_id);
  append_integer(key, end_offset);
  return key;
}

Result<> visit_messages(const KeyValueSnapshot& snapshot, KeyType type,
                        google::protobuf::MessageLite& message,
                        const std::function<Result<>(uint64_t id)>& visitor) {
  const auto cursor =
      snapshot.create_cursor(std::string(1, static_cast<char>(type) + 1), ReadMode::kBlocking);
  for (cursor->seek(encode_key(type, 0)); cursor->is_valid(); cursor->advance()) {
    RETURN_IF_ERROR(parse_value(*cursor, message));
    RETURN_IF_ERROR(visitor(get_last_integer(cursor->get_key())));
  }
  return cursor->get_status();
}

CounterUpdater::CounterUpdater(const KeyValueSnapshot& snapshot, KeyType type,
                               std::vector<KeyValueUpdate>& updates)
    : type_(type),
      cursor_(snapshot.create_cursor(std::string(1, static_cast<char>(type) + 1), ReadMode::kBlocking)),
      updates_(updates) {}

Result<> CounterUpdater::read_value(uint64_t id, google::protobuf::MessageLite& message) {
  const std::string key = encode_key(type_, id);
  cursor_->seek(key);
  message.Clear();
  return cursor_->is_valid() && cursor_->get_key() == key ? parse_value(*cursor_, message)
                                                          : cursor_->get_status();
}

void CounterUpdater::write_value(uint64_t id, const google::protobuf::MessageLite& message) {
  std::string value = message.SerializeAsString();
  updates_.push_back({encode_key(type_, id), value.empty() ? std::nullopt : std::optional(std::move(value))});
}

ExtentCursor::ExtentCursor(const KeyValueSnapshot& snapshot, MapId map_id, ReadMode mode)
    : map_id_(map_id), cursor_(snapshot.create_cursor(encode_key(KeyType::kExtent, map_id + 1), mode)) {}

Result<> ExtentCursor::visit_extents(ByteRange range,
                                     const std::function<bool(const StoredExtent&)>& visitor) {
  for (move_past_offset(range.offset); cursor_->is_valid(); cursor_->advance()) {
    RETURN_IF_ERROR(parse_value(*cursor_, value_));
    ASSIGN_OR_RETURN(const StoredExtent extent,
                     decode_extent_value(value_, get_last_integer(cursor_->get_key())));
    if (extent.range.offset >= range.end() || !visitor(extent) || extent.range.end() >= range.end()) {
      break;
    }
  }
  return cursor_->get_status();
}

// Moves to the first extent that ends after `offset`.
void ExtentCursor::move_past_offset(uint64_t offset) {
  for (int step_count = 0; is_positioned_ && step_count <= kMaxStepCount; ++step_count) {
    const uint64_t end_offset = cursor_->is_valid() ? get_last_integer(cursor_->get_key()) : UINT64_MAX;
    if (end_offset > offset) {
      return;
    }
    if (offset - end_offset >= kMaxStepCount * kBlockSize) {
      break;
    }
    cursor_->advance();
  }
  cursor_->seek(encode_extent_key(map_id_, offset + 1));
  is_positioned_ = true;
}

}  // namespace handoff::engine
