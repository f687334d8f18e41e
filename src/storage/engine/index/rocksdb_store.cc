#include "storage/engine/index/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <map>
#include <mutex>
#include <random>

#include "base/common/guards.h"
#include "base/common/threshold.h"
#include "base/io/file_util.h"
#include "storage/engine/context.h"
#include "storage/engine/index/rocksdb_environment.h"
#include "storage/engine/index/write_counter.h"

namespace handoff::engine {
namespace {

constexpr Threshold kTableBlockSize{4 * kKiB, 128};
constexpr Threshold kTableFileSize{64 * kMiB, kKiB};
constexpr Threshold kBaseLevelSize{64 * kMiB, 8 * kKiB};
constexpr Threshold kBlockCacheSize{64 * kMiB, 256 * kKiB};
// An open table file also keeps its block index in memory.
constexpr Threshold kMaxOpenFileCount{4096, 20};
// Also bounds the write-ahead log that a restart replays.
constexpr Threshold kMemtableSize{16 * kMiB, 64 * kKiB};
// A seek steps over every tombstone before the next entry, so this many cause a flush and a compaction.
constexpr Threshold kMaxTombstoneCount{32768, 128};
constexpr Threshold kMaxCacheOnlySkipCount{512, 32};

// All indexes of the process share these threads.
constexpr int kCompactionThreadCount = 3;

constexpr Threshold kVerificationIntervalSeconds{3600, 2};
constexpr uint64_t kVerifiedBytesPerSecond = 8 * kMiB;
constexpr Duration kStatusPollInterval = 1s;
constexpr Duration kSpacePollInterval = 100ms;
// Bounded, because a shard answers no request while it opens, and a worker can block on a stalled device.
constexpr Duration kCloseTimeout = 3s;
constexpr Duration kClosePollInterval = 5ms;

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(kBlockCacheSize, /*num_shard_bits=*/3);
  table_options.block_size = kTableBlockSize;
  rocksdb::Options options;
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
  // One flush and one compaction. RocksDB 7.8 can stop scheduling compactions if it picks one while another
  // is being installed, and writes then stall permanently.
  options.max_background_jobs = 2;
  options.max_open_files = static_cast<int>(kMaxOpenFileCount);
  options.table_cache_numshardbits = 0;
  // A shard can be opened again at any time, and RocksDB aborts if it cannot create a thread.
  options.max_file_opening_threads = 1;
  // A power loss can leave zeros anywhere in the last record. WriteCounter detects any other loss.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  // RocksDB refuses such a record in the MANIFEST, so each change writes a new one and renames CURRENT.
  options.max_manifest_file_size = 1;
  options.allow_fallocate = false;
  // Spreads the writeback of compactions, which would otherwise delay the data log's syncs.
  options.bytes_per_sync = kMiB;
  // Cursors are destroyed on the event loop.
  options.avoid_unnecessary_blocking_io = true;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// The result's use count is the number of this process's databases in `directory`.
std::shared_ptr<void> share_directory_token(const std::string& directory) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<void>> tokens;
  const std::lock_guard lock(mutex);
  std::shared_ptr<void> token = tokens[directory].lock();
  if (!token) {
    token = std::make_shared<bool>();
    tokens[directory] = token;
  }
  return token;
}

struct Database {
  explicit Database(const std::string& directory)
      : directory_token(share_directory_token(directory)), environment(directory, 2 * kMemtableSize) {}

  // A table file that cannot be read is as damaged as one with a wrong checksum.
  Result<> check_read(const rocksdb::Status& status) {
    Result<> result = convert_status(status);
    if (!result && result.error().code != ErrorCode::kUnavailable) {
      result.error().code = ErrorCode::kCorruption;
      environment.record_error(result.error());
    }
    return result;
  }

  // Declared first, so that it is released after `handle` has unlocked the directory.
  std::shared_ptr<void> directory_token;
  RocksDbEnvironment environment;
  std::unique_ptr<rocksdb::DB> handle;
};

class RocksDbCursor final : public KeyValueCursor {
 public:
  RocksDbCursor(Database& database, const rocksdb::Snapshot* snapshot, std::string end_key, ReadMode mode)
      : database_(database), end_key_(std::move(end_key)), upper_bound_(end_key_) {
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
    iterator_.reset(database.handle->NewIterator(options));
  }

  void seek(std::string_view key) override { iterator_->Seek(key); }
  void advance() override { iterator_->Next(); }
  bool is_valid() const override { return iterator_->Valid(); }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }
  Result<> get_status() const override { return database_.check_read(iterator_->status()); }

 private:
  Database& database_;
  std::string end_key_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

class RocksDbSnapshot final : public KeyValueSnapshot {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<Database> database)
      : database_(std::move(database)), snapshot_(database_->handle->GetSnapshot()) {}
  ~RocksDbSnapshot() override { database_->handle->ReleaseSnapshot(snapshot_); }

  std::unique_ptr<KeyValueCursor> create_cursor(std::string end_key, ReadMode mode) const override {
    return std::make_unique<RocksDbCursor>(*database_, snapshot_, std::move(end_key), mode);
  }

 private:
  std::shared_ptr<Database> database_;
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
  RETURN_IF_ERROR(convert_status(database.Write(write_options, &batch)));
  uint64_t tombstone_count = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kNumDeletesActiveMemTable, &tombstone_count);
  if (tombstone_count < kMaxTombstoneCount) {
    return {};
  }
  rocksdb::FlushOptions flush_options;
  flush_options.wait = false;
  return convert_status(database.Flush(flush_options));
}

std::vector<rocksdb::LiveFileMetaData> list_table_files(Database& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.handle->GetLiveFilesMetaData(&files);
  return files;
}

// Reads from the device, because the page cache would hide its damage.
Result<> verify_table_file(Database& database, const rocksdb::LiveFileMetaData& file) {
  rocksdb::EnvOptions file_options;
  file_options.use_direct_reads = true;
  const std::string path = file.db_path + file.name;
  const rocksdb::Status status = rocksdb::VerifySstFileChecksum(database.handle->GetOptions(), file_options,
                                                                {}, path, file.largest_seqno);
  // A compaction may have deleted the file.
  const bool is_obsolete = !status.ok() && std::ranges::count(list_table_files(database), file.name,
                                                              &rocksdb::LiveFileMetaData::name) == 0;
  return is_obsolete ? Result<>() : database.check_read(status);
}

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(Runtime& runtime, const std::string& directory)
      : runtime_(runtime), database_(std::make_shared<Database>(directory)) {}
  ~RocksDbStore() override { database_->environment.abort_waits(); }

  Task<Result<>> open_database(std::string directory) {
    // The workers and snapshots of a destroyed store keep its database open, and with it RocksDB's lock.
    const TimePoint deadline = get_time() + kCloseTimeout;
    while (database_->directory_token.use_count() > 1 && get_time() < deadline) {
      co_await sleep_for(kClosePollInterval);
    }
    CO_RETURN_IF_ERROR(co_await run_on_worker(runtime_, [database = database_, directory] {
      rocksdb::Options options = make_options();
      database->environment.configure_options(options);
      options.env->IncBackgroundThreadsIfNeeded(kCompactionThreadCount, rocksdb::Env::LOW);
      rocksdb::DB* handle = nullptr;
      const rocksdb::Status status = rocksdb::DB::Open(options, directory, &handle);
      database->handle.reset(handle);
      return convert_status(status);
    }));
    CO_ASSIGN_OR_RETURN(counter_,
                        co_await WriteCounter::open(runtime_, directory + "/batch-count", get_snapshot()));
    co_return {};
  }

  Task<Result<>> write_batch(std::vector<KeyValueUpdate> updates) override {
    if (!pending_write_) {
      counter_->number_batch(updates);
      scope_.spawn(run_write(std::move(updates), pending_write_.emplace()));
    }
    std::optional<Result<>> result;
    while (!(result = co_await pending_write_->wait_until(get_time() + kSpacePollInterval))) {
      if (database_->environment.is_waiting_for_space()) {
        co_return make_error(ErrorCode::kNoSpace, "extent index: the file system is full");
      }
    }
    CO_RETURN_IF_ERROR(*result);
    CO_RETURN_IF_ERROR(co_await counter_->record_durable_batch());
    pending_write_.reset();
    co_return {};
  }

  std::shared_ptr<const KeyValueSnapshot> get_snapshot() override {
    return std::make_shared<RocksDbSnapshot>(database_);
  }

  Task<Result<>> monitor_integrity() override {
    TaskScope scope;
    scope.spawn(verify_table_files());
    while (database_->environment.get_status()) {
      co_await sleep_for(kStatusPollInterval);
    }
    co_return database_->environment.get_status();
  }

 private:
  Task<> run_write(std::vector<KeyValueUpdate> updates, Future<Result<>> result) {
    result.set_value(
        co_await run_on_worker(runtime_, [database = database_, owned = std::move(updates)]() mutable {
          return write_updates(*database->handle, std::exchange(owned, {}));
        }));
  }

  // Reads never touch some blocks, which would otherwise fail a compaction or a restart much later.
  Task<> verify_table_files() {
    while (true) {
      const TimePoint next_pass_time =
          get_time() + std::chrono::seconds(kVerificationIntervalSeconds.get_value());
      auto files =
          co_await run_on_worker(runtime_, [database = database_] { return list_table_files(*database); });
      // A random order covers every file even if the server restarts more often than a pass completes.
      std::ranges::shuffle(files, std::mt19937_64(runtime_.generate_random()));
      for (const rocksdb::LiveFileMetaData& file : files) {
        co_await sleep_for(Duration(1s) * static_cast<int64_t>(file.size) / int64_t{kVerifiedBytesPerSecond});
        if (!co_await run_on_worker(
                runtime_, [database = database_, file] { return verify_table_file(*database, file); })) {
          co_return;
        }
      }
      co_await sleep_until(next_pass_time);
    }
  }

  Runtime& runtime_;
  std::shared_ptr<Database> database_;
  std::optional<WriteCounter> counter_;
  // The result of a write that is not yet acknowledged.
  std::optional<Future<Result<>>> pending_write_;
  TaskScope scope_;
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> open_rocksdb_store(Runtime& runtime, std::string directory) {
  CO_RETURN_IF_ERROR(co_await create_directories_durably(runtime.get_file_system(), directory));
  auto store = std::make_unique<RocksDbStore>(runtime, directory);
  CO_RETURN_IF_ERROR(co_await store->open_database(std::move(directory)));
  co_return std::move(store);
}

}  // namespace handoff::engine
