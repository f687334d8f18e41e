#include "storage/engine/archive.h"

#include "storage/engine/context.h"
#include "storage/engine/format/index_format.h"

namespace handoff::engine {
namespace {

Result<std::optional<std::string>> read_value(const KeyValueSnapshot& snapshot, const std::string& key,
                                              ReadMode mode) {
  const auto cursor = snapshot.create_cursor(key + '\0', mode);
  cursor->seek(key);
  RETURN_IF_ERROR(cursor->get_status());
  return cursor->is_valid() ? std::optional<std::string>(cursor->get_value()) : std::nullopt;
}

}  // namespace

std::vector<KeyValueUpdate> make_archive_updates(std::map<LogId, std::string> attributes) {
  std::vector<KeyValueUpdate> updates;
  updates.reserve(attributes.size());
  for (auto& [log_id, value] : attributes) {
    updates.push_back({encode_key(KeyType::kArchive, log_id), std::move(value)});
  }
  return updates;
}

Task<Result<std::optional<std::string>>> read_archive_entry(Runtime& runtime,
                                                            std::shared_ptr<const KeyValueSnapshot> snapshot,
                                                            LogId log_id) {
  const std::string key = encode_key(KeyType::kArchive, log_id);
  if (auto cached = read_value(*snapshot, key, ReadMode::kCacheOnly)) {
    co_return std::move(cached);
  }
  co_return co_await run_on_worker(
      runtime, [snapshot, key] { return read_value(*snapshot, key, ReadMode::kBlocking); });
}

}  // namespace handoff::engine
