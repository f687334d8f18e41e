#include "storage/engine/rocksdb_environment.h"

#include <rocksdb/file_system.h>

#include <thread>

#include "common/clock.h"
#include "common/log.h"

namespace handoff::engine {
namespace {

using rocksdb::IOStatus;

constexpr Duration kRetryInterval = 100ms;

IOStatus retry_open(const std::string& path, const std::function<IOStatus()>& open_file) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    errno = 0;
    IOStatus status = open_file();
    if (status.ok() || (errno != EMFILE && errno != ENFILE)) {
      return status;
    }
    if (is_first_attempt) {
      log_warning("the extent index is waiting for a free file descriptor: path={}", path);
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  RetryingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "RetryingFileSystem"; }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           rocksdb::IODebugContext* context) override {
    return retry_open(path, [&] { return target()->NewWritableFile(path, options, result, context); });
  }
  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* context) override {
    return retry_open(path, [&] { return target()->NewRandomAccessFile(path, options, result, context); });
  }
  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* result,
                             rocksdb::IODebugContext* context) override {
    return retry_open(path, [&] { return target()->NewSequentialFile(path, options, result, context); });
  }
  IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* result,
                        rocksdb::IODebugContext* context) override {
    return retry_open(path, [&] { return target()->NewDirectory(path, options, result, context); });
  }
};

}  // namespace

rocksdb::Env* get_rocksdb_environment() {
  // Never destroyed, like the default environment whose threads use it.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>()).release();
  return environment;
}

}  // namespace handoff::engine
