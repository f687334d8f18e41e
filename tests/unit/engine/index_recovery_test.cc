// What a power loss or damage leaves in the files of the index.

#include <fstream>
#include <random>
#include <thread>

#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/engine/rocksdb_fixture.h"

namespace handoff::engine {
namespace {

namespace fs = std::filesystem;

class IndexRecoveryTest : public RocksDbFixture {
 protected:
  static void overwrite_with_zeros(const fs::path& path, uint64_t offset, uint64_t length) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    ASSERT_TRUE(file.seekp(static_cast<std::streamoff>(offset)) << std::string(length, '\0') << std::flush);
  }

  static void copy_files(const fs::path& source, const fs::path& destination) {
    fs::remove_all(destination);
    fs::copy(source, destination);
  }

  void SetUp() override {
    ASSERT_OK(reopen_store());
    ASSERT_OK(write_keys(0, 100, 1, "first"));
  }

  fs::path get_write_ahead_log() const { return list_files(".log").back(); }

  Result<> reopen_and_compare() {
    RETURN_IF_ERROR(reopen_store());
    ASSIGN_OR_RETURN(const KeyValueMap entries, read_all_entries());
    EXPECT_TRUE(entries == expected_entries);
    return {};
  }

  // The memtable holds all batches, so they stay in one write-ahead log.
  ScopedThresholdSeed default_thresholds{0};
  fs::path saved_path = directory.get_child_path("saved");
  fs::path counter_path = store_path + "/batch-count";
};

TEST_F(IndexRecoveryTest, OpenWaitsForAWorkerThatUsesTheClosedStore) {
  const std::jthread worker([snapshot = store->get_snapshot()]() mutable {
    std::this_thread::sleep_for(200ms);
    snapshot.reset();
  });
  ASSERT_OK(reopen_and_compare());
}

TEST_F(IndexRecoveryTest, OpenFailsWhileAWorkerOfTheClosedStoreIsBlocked) {
  auto snapshot = store->get_snapshot();
  EXPECT_ERROR(reopen_store(), ErrorCode::kIoError);
  snapshot.reset();
  ASSERT_OK(reopen_and_compare());
}

TEST_F(IndexRecoveryTest, DiscardsAnUnacknowledgedRecordWithZerosInAnyBlock) {
  const KeyValueMap acknowledged_entries = expected_entries;
  const uint64_t start_offset = fs::file_size(get_write_ahead_log());
  fs::copy_file(counter_path, directory.get_child_path("count"));
  ASSERT_OK(write_keys(50, 1000, 1, std::string(60, 'b')));
  store.reset();
  fs::rename(directory.get_child_path("count"), counter_path);
  expected_entries = acknowledged_entries;
  copy_files(store_path, saved_path);
  const uint64_t end_offset = fs::file_size(get_write_ahead_log());
  for (uint64_t offset = align_up(start_offset, kBlockSize); offset < end_offset; offset += kBlockSize) {
    for (const uint64_t length : {std::min(kBlockSize, end_offset - offset), end_offset - offset}) {
      SCOPED_TRACE(fmt::format("offset={} length={}", offset, length));
      copy_files(saved_path, store_path);
      overwrite_with_zeros(get_write_ahead_log(), offset, length);
      ASSERT_OK(reopen_and_compare());
      store.reset();
    }
  }
}

TEST_F(IndexRecoveryTest, RefusesToLoseTheLastAcknowledgedRecord) {
  const uint64_t start_offset = fs::file_size(get_write_ahead_log());
  ASSERT_OK(write_keys(0, 1, 1, "second"));
  store.reset();
  fs::resize_file(get_write_ahead_log(), start_offset);
  EXPECT_ERROR(reopen_store(), ErrorCode::kCorruption);
  EXPECT_ERROR(reopen_store(), ErrorCode::kCorruption);
}

// RocksDB takes a header of zeros for padding, and continues at the next multiple of 32 KiB.
TEST_F(IndexRecoveryTest, RefusesAGapBetweenRecords) {
  constexpr uint64_t kLogBlockSize = 32 * kKiB;
  const uint64_t start_offset = fs::file_size(get_write_ahead_log());
  ASSERT_OK(write_keys(0, 1, 1, std::string(20000, 'b')));
  const uint64_t overhead = fs::file_size(get_write_ahead_log()) - start_offset - 20000;
  // A value below 16 KiB has a length field that is one byte shorter.
  const uint64_t value_size = kLogBlockSize - fs::file_size(get_write_ahead_log()) - overhead + 1;
  ASSERT_OK(write_keys(1, 1, 1, std::string(value_size, 'c')));
  ASSERT_EQ(fs::file_size(get_write_ahead_log()), kLogBlockSize);
  ASSERT_OK(write_keys(2, 1, 1, "last"));
  store.reset();
  overwrite_with_zeros(get_write_ahead_log(), start_offset, kSectorSize);
  EXPECT_ERROR(reopen_store(), ErrorCode::kCorruption);
}

TEST_F(IndexRecoveryTest, NeverAppendsToTheCurrentManifest) {
  const fs::path manifest_path = list_files("MANIFEST").back();
  fs::create_hard_link(manifest_path, saved_path);
  const uint64_t size = fs::file_size(saved_path);
  // The third batch waits for the flush of the first.
  for (int batch_count = 0; batch_count < 3; ++batch_count) {
    ASSERT_OK(write_keys(0, 1, 1, std::string(17 * kMiB, 'b')));
  }
  EXPECT_NE(list_files("MANIFEST").back(), manifest_path);
  EXPECT_EQ(fs::file_size(saved_path), size);
}

TEST_F(IndexRecoveryTest, ReportsCorruptionOrReturnsEveryEntryAfterDamageToAnyFile) {
  ASSERT_OK(reopen_store());
  ASSERT_OK(write_keys(50, 10, 1, "second"));
  store.reset();
  const std::vector<fs::path> paths = list_files("");
  copy_files(store_path, saved_path);
  size_t detected_count = 0;
  const auto check_damage = [&](const std::function<void()>& damage_file) {
    copy_files(saved_path, store_path);
    damage_file();
    if (const Result<> result = reopen_and_compare(); !result) {
      EXPECT_ERROR(result, ErrorCode::kCorruption);
      ++detected_count;
    }
    store.reset();
  };
  std::mt19937_64 random(sim::get_seed());
  for (const fs::path& path : paths) {
    SCOPED_TRACE(path);
    const uint64_t size = fs::file_size(saved_path / path.filename());
    check_damage([&] { fs::remove(path); });
    check_damage([&] { fs::resize_file(path, size / 2); });
    for (int flip_count = 0; size > 0 && flip_count < 4; ++flip_count) {
      const uint64_t offset = random() % size;
      SCOPED_TRACE(offset);
      check_damage([&] { flip_bit(path, offset); });
    }
  }
  EXPECT_GT(detected_count, 10U);
}

}  // namespace
}  // namespace handoff::engine
