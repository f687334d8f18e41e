#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <map>

#include "base/common/sizes.h"
#include "base/common/threshold.h"
#include "base/runtime/shard_group.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/support/temporary_directory.h"

namespace handoff::engine {

using KeyValueMap = std::map<std::string, std::string>;

// A store on real files, whose table files hold a few KiB each.
class RocksDbFixture : public testing::Test {
 protected:
  static std::string make_key(size_t key_index);
  static void flip_bit(const std::filesystem::path& path, uint64_t offset);

  // Closes the store if it is open, and opens it with an empty block cache.
  Result<> reopen_store();
  // Writes one batch, and adds it to expected_entries if that succeeds.
  Result<> write_keys(size_t first_index, size_t key_count, size_t stride, const std::string& value);
  Result<KeyValueMap> read_all_entries();
  // Returns the store's files whose names contain `pattern`, from the oldest to the newest.
  std::vector<std::filesystem::path> list_files(std::string_view pattern) const;

  ScopedThresholdSeed threshold_seed{1};
  test::TemporaryDirectory directory;
  std::string store_path = directory.get_child_path("index");
  std::unique_ptr<ShardGroup> group = ShardGroup::start({}).value();
  std::unique_ptr<KeyValueStore> store;
  KeyValueMap expected_entries;
};

}  // namespace handoff::engine
