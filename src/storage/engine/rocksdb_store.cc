#include "storage/engine/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include "common/guards.h"
#include "common/threshold.h"
#include "io/file_util.h"
#include "storage/engine/context.h"
#include "storage/engine/rocksdb_environment.h"

namespace handoff::engine {
namespace {

constexpr Threshold kTableBlockSize{4 * kKiB, 128};
constexpr Threshold kTableFileSize{64 * kMiB, kKiB};
constexpr Threshold kBaseLevelSize{64 * kMiB, 8 * kKiB};
constexpr Threshold kBlockCacheSize{64 * kMiB, 16 * kKiB};
// Also bounds the write-ahead log that a restart replays.
constexpr Threshold kMemtableSize{16 * kMiB, 64 * kKiB};
// A seek steps over every tombstone before the next entry, so this many cause a flush and a compaction.
constexpr Threshold kMaxTombstoneCount{32768, 128};
constexpr Threshold kMaxCacheOnlySkipCount{512, 32};

Result<> convert_status(const rocksdb::Status& status) {
  if (status.ok()) {
    return {};
  }
  const ErrorCode code = status.IsIncomplete()   ? ErrorCode::kUnavailable
                         : status.IsCorruption() ? ErrorCode::kCorruption
                         : status.IsNoSpace()    ? ErrorCode::kNoSpace
                                                 : ErrorCode::kIoError;
  return make_error(code, "extent index: {}", status.ToString());
}

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(kBlockCacheSize, /*num_shard_bits=*/3);
  table_options.block_size = kTableBlockSize;
  rocksdb::Options options;
  options.env = get_rocksdb_environment();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kMaxTombstoneCount, kMaxTombstoneCount * 3 / 4));
  options.create_if_missing = true;
  options.write_buffer_size = kMemtableSize;
  options.level0_file_num_compaction_trigger = 2;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = kBaseLevelSize;
  options.target_file_size_base = kTableFileSize;
  options.compression = rocksdb::kNoCompression;
  options.max_background_jobs = 4;
  options.max_file_opening_threads = 4;
  // The default mode silently stops at corruption in the middle of the write-ahead log.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  options.allow_fallocate = false;
  // Spreads the writeback of compactions, which would otherwise delay the data log's syncs.
  options.bytes_per_sync = kMiB;
  // Cursors are destroyed on the event loop.
  options.avoid_unnecessary_blocking_io = true;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.keep_log_file_num = 2;
  options.max_log_file_size = kMiB;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

class RocksDbCursor final : public KeyValueCursor {
 public:
  RocksDbCursor(rocksdb::DB& database, const rocksdb::Snapshot* snapshot, std::string end_key, ReadMode mode)
      : end_key_(std::move(end_key)), upper_bound_(end_key_) {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot;
    options.iterate_upper_bound = &upper_bound_;
    // The index has no range deletions. In RocksDB 7.8, the code that handles them drops the status of
    // a level's next table file, so a cache miss or a read error there looks like the end of the level.
    options.ignore_range_deletions = is_guard_enabled("index_iterator_status");
    if (mode == ReadMode::kCacheOnly) {
      options.read_tier = rocksdb::kBlockCacheTier;
      options.max_skippable_internal_keys = kMaxCacheOnlySkipCount;
    }
    iterator_.reset(database.NewIterator(options));
  }

  void seek(std::string_view key) override { iterator_->Seek(key); }
  void advance() override { iterator_->Next(); }
  bool is_valid() const override { return iterator_->Valid(); }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }
  Result<> get_status() const override { return convert_status(iterator_->status()); }

 private:
  std::string end_key_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

class RocksDbSnapshot final : public KeyValueSnapshot {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<rocksdb::DB> database)
      : database_(std::move(database)), snapshot_(database_->GetSnapshot()) {}
  ~RocksDbSnapshot() override { database_->ReleaseSnapshot(snapshot_); }

  std::unique_ptr<KeyValueCursor> create_cursor(std::string end_key, ReadMode mode) const override {
    return std::make_unique<RocksDbCursor>(*database_, snapshot_, std::move(end_key), mode);
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  const rocksdb::Snapshot* snapshot_;
};

Result<> write_updates(rocksdb::DB& database, const std::vector<KeyValueUpdate>& updates) {
  rocksdb::WriteBatch batch;
  for (const KeyValueUpdate& update : updates) {
    RETURN_IF_ERROR(
        convert_status(update.value ? batch.Put(update.key, *update.value) : batch.Delete(update.key)));
  }
  rocksdb::WriteOptions write_options;
  write_options.sync = true;
  const rocksdb::Status status = database.Write(write_options, &batch);
  if (status.IsNoSpace()) {
    // If there is still no space, the caller's next attempt reports that.
    database.Resume().PermitUncheckedError();
  }
  RETURN_IF_ERROR(convert_status(status));
  uint64_t tombstone_count = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kNumDeletesActiveMemTable, &tombstone_count);
  if (tombstone_count < kMaxTombstoneCount) {
    return {};
  }
  rocksdb::FlushOptions flush_options;
  flush_options.wait = false;
  return convert_status(database.Flush(flush_options));
}

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(Runtime& runtime, std::shared_ptr<rocksdb::DB> database)
      : runtime_(runtime), database_(std::move(database)) {}

  Task<Result<>> write_batch(std::vector<KeyValueUpdate> updates) override {
    return run_on_worker(runtime_, [database = database_, owned = std::move(updates)]() mutable {
      return write_updates(*database, std::exchange(owned, {}));
    });
  }

  std::shared_ptr<const KeyValueSnapshot> get_snapshot() override {
    return std::make_shared<RocksDbSnapshot>(database_);
  }

 private:
  Runtime& runtime_;
  std::shared_ptr<rocksdb::DB> database_;
};

Result<std::shared_ptr<rocksdb::DB>> open_database(const std::string& directory) {
  rocksdb::DB* database = nullptr;
  RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(make_options(), directory, &database)));
  return std::shared_ptr<rocksdb::DB>(database);
}

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> open_rocksdb_store(Runtime& runtime, std::string directory) {
  CO_RETURN_IF_ERROR(co_await create_directories_durably(runtime.get_file_system(), directory));
  CO_ASSIGN_OR_RETURN(auto database,
                      co_await run_on_worker(runtime, [directory] { return open_database(directory); }));
  co_return std::make_unique<RocksDbStore>(runtime, std::move(database));
}

}  // namespace handoff::engine
