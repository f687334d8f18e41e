#include "storage/engine/index/rocksdb_environment.h"

#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <thread>

#include "base/common/clock.h"
#include "base/common/log.h"
#include "base/common/scope_exit.h"

namespace handoff::engine {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr Duration kRetryInterval = 100ms;

class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    log_warning("extent index: message={:?}", std::string_view(text.data()));
  }
};

class ErrorListener final : public rocksdb::EventListener {
 public:
  explicit ErrorListener(RocksDbEnvironment& environment) : environment_(environment) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    if (const Result<> result = convert_status(*status); !result) {
      environment_.record_error(result.error());
    }
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* should_recover) override {
    *should_recover = false;
  }

 private:
  RocksDbEnvironment& environment_;
};

uint64_t get_available_bytes(const std::string& directory) {
  std::error_code error;
  return std::filesystem::space(directory, error).available;
}

}  // namespace

Result<> convert_status(const rocksdb::Status& status) {
  if (status.ok()) {
    return {};
  }
  // RocksDB opens only files that it has created and not deleted.
  const bool is_damage = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound();
  const ErrorCode code = status.IsIncomplete() ? ErrorCode::kUnavailable
                         : is_damage           ? ErrorCode::kCorruption
                                               : ErrorCode::kIoError;
  return make_error(code, "extent index: {}", status.ToString());
}

class RocksDbEnvironment::WritableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  WritableFile(RocksDbEnvironment& environment, std::unique_ptr<rocksdb::FSWritableFile> file)
      : FSWritableFileOwnerWrapper(std::move(file)), environment_(environment) {}

  // A failed attempt may have written a prefix of `data`, so each attempt names the offset.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    const bool is_compaction = GetIOPriority() == rocksdb::Env::IO_LOW;
    IOStatus status =
        environment_.retry_operation([&] { return PositionedAppend(data, size_, options, context); },
                                     is_compaction ? environment_.compaction_headroom_ : 0);
    size_ += data.size();
    return status;
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*info*/, IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  RocksDbEnvironment& environment_;
  uint64_t size_ = 0;
};

class RocksDbEnvironment::FileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit FileSystem(RocksDbEnvironment& environment)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), environment_(environment) {}

  const char* Name() const override { return "RetryingFileSystem"; }
  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           IODebugContext* context) override {
    IOStatus status = environment_.retry_operation(
        [&] { return target()->NewWritableFile(path, options, result, context); });
    if (status.ok()) {
      *result = std::make_unique<WritableFile>(environment_, std::move(*result));
    }
    return status;
  }
  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext* context) override {
    return environment_.retry_operation(
        [&] { return target()->NewRandomAccessFile(path, options, result, context); });
  }
  IOStatus NewSequentialFile(const std::string& path, const FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* result,
                             IODebugContext* context) override {
    return environment_.retry_operation(
        [&] { return target()->NewSequentialFile(path, options, result, context); });
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* result, IODebugContext* context) override {
    return environment_.retry_operation(
        [&] { return target()->NewDirectory(path, options, result, context); });
  }
  IOStatus RenameFile(const std::string& old_path, const std::string& new_path, const IOOptions& options,
                      IODebugContext* context) override {
    return environment_.retry_operation(
        [&] { return target()->RenameFile(old_path, new_path, options, context); });
  }
  // RocksDB's own version asserts on errors such as EBADMSG, and takes EACCES for a missing file.
  IOStatus FileExists(const std::string& path, const IOOptions& /*options*/,
                      IODebugContext* /*context*/) override {
    if (access(path.c_str(), F_OK) == 0) {
      return IOStatus::OK();
    }
    return errno == ENOENT ? IOStatus::NotFound()
                           : IOStatus::IOError(make_system_error(errno, "access " + path).value().message);
  }
  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
    return environment_.get_status() ? target()->DeleteFile(path, options, context)
                                     : IOStatus::IOError("files are kept after an error", path);
  }

 private:
  RocksDbEnvironment& environment_;
};

RocksDbEnvironment::RocksDbEnvironment(std::string directory, uint64_t compaction_headroom)
    : directory_(std::move(directory)),
      compaction_headroom_(compaction_headroom),
      environment_(rocksdb::NewCompositeEnv(std::make_shared<FileSystem>(*this))) {}

void RocksDbEnvironment::configure_options(rocksdb::Options& options) {
  options.env = environment_.get();
  options.info_log = std::make_shared<ErrorLogger>();
  options.listeners.push_back(std::make_shared<ErrorListener>(*this));
}

void RocksDbEnvironment::record_error(Error error) {
  const std::lock_guard lock(mutex_);
  if (status_) {
    status_ = Failure(std::move(error));
  }
}

Result<> RocksDbEnvironment::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

IOStatus RocksDbEnvironment::retry_operation(const std::function<IOStatus()>& operation,
                                             uint64_t min_free_bytes) {
  int waiter_count = 0;
  const ScopeExit end_wait([&] { space_waiter_count_ -= waiter_count; });
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    errno = 0;
    IOStatus status = operation();
    const bool lacks_space = errno == ENOSPC || errno == EDQUOT;
    if (status.ok() || (!lacks_space && errno != EMFILE && errno != ENFILE)) {
      return status;
    }
    if (is_first_attempt) {
      log_warning("the extent index is waiting for {}: error={}",
                  lacks_space ? "free space" : "a free file descriptor", status.ToString());
    }
    if (lacks_space && std::exchange(waiter_count, 1) == 0) {
      ++space_waiter_count_;
    }
    do {
      if (should_abort_waits_) {
        record_error({ErrorCode::kCancelled, "the extent index is closed"});
        return IOStatus::IOError("the extent index is closed", directory_);
      }
      std::this_thread::sleep_for(kRetryInterval);
    } while (lacks_space && get_available_bytes(directory_) < min_free_bytes);
  }
}

}  // namespace handoff::engine
