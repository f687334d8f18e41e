#pragma once

#include "base/io/file_system.h"
#include "base/io/forwarding_runtime.h"
#include "base/io/sync.h"

namespace handoff::engine {

// Runs the syncs of all files one at a time, like a journaling file system or a device that flushes its cache.
// A sync's latency therefore grows with the number of writers, whatever the size of their writes.
class SerialSyncRuntime final : public ForwardingRuntime, private FileSystem {
 public:
  explicit SerialSyncRuntime(Runtime& runtime) : ForwardingRuntime(runtime), disk_(runtime.get_file_system()) {}

  FileSystem& get_file_system() override { return *this; }

 private:
  class SerialSyncFile final : public File {
   public:
    SerialSyncFile(std::unique_ptr<File> file, Semaphore& sync_slot)
        : file_(std::move(file)), sync_slot_(sync_slot) {}

    Task<Result<size_t>> read_at(uint64_t offset, Buffer destination) override {
      return file_->read_at(offset, std::move(destination));
    }
    Task<Result<>> write_at(uint64_t offset, BufferList buffers) override {
      return file_->write_at(offset, std::move(buffers));
    }
    Task<Result<>> write_durably_at(uint64_t offset, BufferList buffers) override {
      CO_RETURN_IF_ERROR(co_await write_at(offset, std::move(buffers)));
      co_return co_await sync_data();
    }
    Task<Result<>> sync_data() override {
      const Semaphore::Permit permit = co_await sync_slot_.acquire();
      co_return co_await file_->sync_data();
    }
    Task<Result<>> allocate(uint64_t size) override { return file_->allocate(size); }
    Task<Result<uint64_t>> get_size() override { return file_->get_size(); }

   private:
    std::unique_ptr<File> file_;
    Semaphore& sync_slot_;
  };

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenOptions options) override {
    CO_ASSIGN_OR_RETURN(auto file, co_await disk_.open_file(std::move(path), options));
    co_return std::make_unique<SerialSyncFile>(std::move(file), sync_slot_);
  }
  Task<Result<>> rename_path(std::string old_path, std::string new_path) override {
    return disk_.rename_path(std::move(old_path), std::move(new_path));
  }
  Task<Result<>> remove_file(std::string path) override { return disk_.remove_file(std::move(path)); }
  Task<Result<>> create_directories(std::string path) override {
    return disk_.create_directories(std::move(path));
  }
  Task<Result<>> sync_directory(std::string path) override { return disk_.sync_directory(std::move(path)); }
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override {
    return disk_.list_directory(std::move(path));
  }
  Task<Result<SpaceUsage>> get_space_usage(std::string path) override {
    return disk_.get_space_usage(std::move(path));
  }

  FileSystem& disk_;
  Semaphore sync_slot_{1};
};

}  // namespace handoff::engine
