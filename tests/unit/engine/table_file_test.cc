// An index with many table files in one level.

#include <algorithm>
#include <thread>

#include "base/io/combinators.h"
#include "tests/support/guards/removable_guards.h"
#include "tests/support/simulator/assertions.h"
#include "tests/unit/engine/rocksdb_fixture.h"

namespace handoff::engine {
namespace {

constexpr size_t kKeyCount = 1000;
constexpr size_t kMinTableFileCount = 8;

class TableFileTest : public RocksDbFixture {
 protected:
  // Each restart writes one file to level 0, and two overlapping ones start a compaction.
  void SetUp() override {
    for (const size_t first_index : {0, 1}) {
      ASSERT_OK(reopen_store());
      ASSERT_OK(write_keys(first_index, kKeyCount / 2, 2, std::string(40, 'a')));
    }
    ASSERT_OK(reopen_store());
    const auto is_input_file = [](const auto& path) {
      std::error_code error;
      return std::filesystem::file_size(path, error) > 16 * kKiB;
    };
    for (int attempt_count = 0; std::ranges::any_of(list_files(".sst"), is_input_file); ++attempt_count) {
      ASSERT_LT(attempt_count, 6000) << "the compaction has not finished";
      std::this_thread::sleep_for(10ms);
    }
    ASSERT_OK(reopen_store());
    ASSERT_GE(list_files(".sst").size(), kMinTableFileCount);
  }

  // Steps from each key, whose block is cached, to the next. Returns the number of wrong results.
  size_t count_wrong_cache_only_steps() {
    const auto snapshot = store->get_snapshot();
    size_t wrong_count = 0;
    size_t miss_count = 0;
    for (size_t index = 0; index + 1 < kKeyCount; ++index) {
      snapshot->create_cursor("l", ReadMode::kBlocking)->seek(make_key(index));
      const auto cursor = snapshot->create_cursor("l", ReadMode::kCacheOnly);
      cursor->seek(make_key(index));
      if (cursor->is_valid()) {
        cursor->advance();
      }
      if (const Result<> status = cursor->get_status(); !status) {
        EXPECT_ERROR(status, ErrorCode::kUnavailable);
        ++miss_count;
      } else if (!cursor->is_valid() || cursor->get_key() != make_key(index + 1)) {
        ++wrong_count;
      }
    }
    EXPECT_GE(miss_count, kMinTableFileCount);
    return wrong_count;
  }

  // Corrupts the first block of each file in turn. Returns the number of scans that report no error.
  size_t count_scans_that_miss_corruption() {
    size_t missed_count = 0;
    for (const std::filesystem::path& path : list_files(".sst")) {
      flip_bit(path, 0);
      const Result<> opened = reopen_store();
      const Result<KeyValueMap> entries = opened ? read_all_entries() : Failure(opened.error());
      missed_count += entries || entries.error().code != ErrorCode::kCorruption ? 1 : 0;
      flip_bit(path, 0);
    }
    return missed_count;
  }
};

TEST_F(TableFileTest, CacheOnlyCursorReportsAMissInTheNextFile) {
  EXPECT_EQ(count_wrong_cache_only_steps(), 0U);
}

TEST_F(TableFileTest, ScanReportsACorruptFirstBlock) { EXPECT_EQ(count_scans_that_miss_corruption(), 0U); }

TEST_F(TableFileTest, BothChecksFailWithoutTheGuard) {
  const ScopedGuardRemoval removal("index_iterator_status");
  EXPECT_GT(count_wrong_cache_only_steps(), 0U);
  EXPECT_GT(count_scans_that_miss_corruption(), 0U);
}

TEST_F(TableFileTest, VerificationFindsCorruptionThatNoReadTouches) {
  const auto monitor_integrity = [&](Duration timeout) {
    return group->run_and_wait(
        0, [&] { return run_with_timeout(store->monitor_integrity(), timeout, "monitor"); });
  };
  EXPECT_ERROR(monitor_integrity(1500ms), ErrorCode::kTimeout);
  flip_bit(list_files(".sst").back(), 200);
  EXPECT_ERROR(monitor_integrity(1min), ErrorCode::kCorruption);
}

// A compaction that skipped the unreadable file would delete it, and restoring the bit would restore no key.
TEST_F(TableFileTest, CompactionFailsAtACorruptFirstBlockAndDropsNoKey) {
  const std::filesystem::path path = list_files(".sst")[kMinTableFileCount / 2];
  flip_bit(path, 0);
  ASSERT_OK(reopen_store());
  // The new keys overlap every file, and replace a quarter of its entries.
  const std::string value(1024, 'b');
  Result<> written;
  for (int batch_count = 0; written; ++batch_count) {
    ASSERT_LT(batch_count, 6000) << "no compaction has failed";
    // Continuous flushes would postpone the compaction into the lowest level, so later batches are empty.
    written = write_keys(0, batch_count < 8 ? kKeyCount / 4 : 0, 4, value);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_ERROR(written, ErrorCode::kCorruption);
  store.reset();
  flip_bit(path, 0);
  ASSERT_OK(reopen_store());
  ASSERT_OK_AND_ASSIGN(const KeyValueMap entries, read_all_entries());
  EXPECT_TRUE(entries == expected_entries);
}

}  // namespace
}  // namespace handoff::engine
