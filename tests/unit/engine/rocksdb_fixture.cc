#include "tests/unit/engine/rocksdb_fixture.h"

#include <algorithm>
#include <fstream>

namespace handoff::engine {

std::string RocksDbFixture::make_key(size_t key_index) { return fmt::format("key-{:08}", key_index); }

void RocksDbFixture::flip_bit(const std::filesystem::path& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int value = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(value ^ 1));
  ASSERT_TRUE(file.flush()) << path;
}

Result<> RocksDbFixture::reopen_store() {
  store.reset();
  ASSIGN_OR_RETURN(
      store, group->run_and_wait(0, [&] { return open_rocksdb_store(group->get_runtime(0), store_path); }));
  return {};
}

Result<> RocksDbFixture::write_keys(size_t first_index, size_t key_count, size_t stride,
                                    const std::string& value) {
  std::vector<KeyValueUpdate> updates;
  updates.reserve(key_count);
  for (size_t index = 0; index < key_count; ++index) {
    updates.push_back({make_key(first_index + index * stride), value});
  }
  RETURN_IF_ERROR(group->run_and_wait(0, [&] { return store->write_batch(updates); }));
  for (const KeyValueUpdate& update : updates) {
    expected_entries[update.key] = value;
  }
  return {};
}

Result<KeyValueMap> RocksDbFixture::read_all_entries() {
  const auto snapshot = store->get_snapshot();
  const auto cursor = snapshot->create_cursor("l", ReadMode::kBlocking);
  KeyValueMap entries;
  for (cursor->seek(make_key(0)); cursor->is_valid(); cursor->advance()) {
    entries.emplace(cursor->get_key(), cursor->get_value());
  }
  RETURN_IF_ERROR(cursor->get_status());
  return entries;
}

std::vector<std::filesystem::path> RocksDbFixture::list_files(std::string_view pattern) const {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(store_path)) {
    if (entry.path().filename().native().find(pattern) != std::string::npos) {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace handoff::engine
