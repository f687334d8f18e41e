#pragma once

#include <rocksdb/options.h>

#include <atomic>
#include <mutex>

#include "base/common/result.h"

namespace handoff::engine {

Result<> convert_status(const rocksdb::Status& status);

// The file system, log and error state of one database. It keeps RocksDB's error recovery from ever running,
// because that of version 7.8 can abort, or delete the only valid MANIFEST
// (journal/decisions/rocksdb-version.md):
// - a file operation that lacks space or a file descriptor blocks until it succeeds;
// - any other error is permanent, and no file is deleted after it.
// Every method is thread-safe. The object must outlive the database.
class RocksDbEnvironment {
 public:
  // A compaction that has filled the file system continues only once compaction_headroom bytes are free, so
  // that released space goes to checkpoints first.
  RocksDbEnvironment(std::string directory, uint64_t compaction_headroom);

  void configure_options(rocksdb::Options& options);

  bool is_waiting_for_space() const { return space_waiter_count_ > 0; }
  // Makes all present and future waits fail, so that the database can be closed.
  void abort_waits() { should_abort_waits_ = true; }

  // Keeps the first error.
  void record_error(Error error);
  Result<> get_status() const;

 private:
  class FileSystem;
  class WritableFile;

  // Repeats `operation` while it lacks a resource. After ENOSPC, it also waits for min_free_bytes.
  rocksdb::IOStatus retry_operation(const std::function<rocksdb::IOStatus()>& operation,
                                    uint64_t min_free_bytes = 0);

  const std::string directory_;
  const uint64_t compaction_headroom_;
  std::atomic<int> space_waiter_count_ = 0;
  std::atomic<bool> should_abort_waits_ = false;
  mutable std::mutex mutex_;
  Result<> status_;
  std::unique_ptr<rocksdb::Env> environment_;
};

}  // namespace handoff::engine
