// RocksDB 7.8 can stall writes permanently if it picks a compaction while it installs another.

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/utilities/options_util.h>

#include <semaphore>

#include "tests/support/simulator/assertions.h"
#include "tests/unit/engine/rocksdb_fixture.h"

namespace handoff::engine {
namespace {

// Blocks each compaction at its start.
struct CompactionGate final : rocksdb::EventListener {
  void OnCompactionBegin(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& /*info*/) override {
    started.release();
    is_open.wait(false);
  }

  std::counting_semaphore<> started{0};
  std::atomic<bool> is_open = false;
};

using CompactionTest = RocksDbFixture;

TEST_F(CompactionTest, BacklogOfTableFilesStartsNoSecondCompaction) {
  // The store records its options in its directory, and has no interface for a listener.
  ASSERT_OK(reopen_store());
  store.reset();
  rocksdb::DBOptions database_options;
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  ASSERT_TRUE(
      rocksdb::LoadLatestOptions(rocksdb::ConfigOptions(), store_path, &database_options, &families).ok());
  rocksdb::Options options(database_options, families.at(0).options);
  const auto gate = std::make_shared<CompactionGate>();
  options.listeners.push_back(gate);
  rocksdb::DB* handle = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, store_path, &handle).ok());
  const std::unique_ptr<rocksdb::DB> database(handle);
  ASSERT_GT(options.env->GetBackgroundThreads(rocksdb::Env::LOW), 1);

  // The files overlap, and are enough for a compaction within level 0 beside the blocked one.
  for (int file_count = 0; file_count < 12; ++file_count) {
    EXPECT_TRUE(database->Put({}, make_key(0), "value").ok());
    EXPECT_TRUE(database->Flush({}).ok());
  }
  EXPECT_TRUE(gate->started.try_acquire_for(60s));
  EXPECT_FALSE(gate->started.try_acquire_for(500ms));
  gate->is_open = true;
  gate->is_open.notify_all();
}

}  // namespace
}  // namespace handoff::engine
