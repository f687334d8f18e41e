#pragma once

#include <cerrno>
#include <map>
#include <set>

#include "base/common/sizes.h"
#include "base/io/file_system.h"
#include "base/io/forwarding_runtime.h"

namespace handoff::sim {

// The offsets of the unreadable blocks, by path.
using UnreadableBlocks = std::map<std::string, std::set<uint64_t>>;

// Fails each read that includes one of `blocks` with EIO. A write makes its blocks readable again, as on a
// device that remaps sectors.
class UnreadableBlockRuntime final : public ForwardingRuntime, private FileSystem {
 public:
  UnreadableBlockRuntime(Runtime& runtime, std::shared_ptr<UnreadableBlocks> blocks)
      : ForwardingRuntime(runtime), disk_(runtime.get_file_system()), blocks_(std::move(blocks)) {}

  // Returns a RuntimeDecorator.
  static auto make_decorator(const std::shared_ptr<UnreadableBlocks>& blocks) {
    return [blocks](const std::vector<Runtime*>& runtimes) {
      std::vector<std::shared_ptr<Runtime>> decorators;
      decorators.reserve(runtimes.size());
      for (Runtime* runtime : runtimes) {
        decorators.push_back(std::make_shared<UnreadableBlockRuntime>(*runtime, blocks));
      }
      return decorators;
    };
  }

  FileSystem& get_file_system() override { return *this; }

 private:
  class FailingFile final : public File {
   public:
    FailingFile(std::unique_ptr<File> file, std::set<uint64_t>& offsets)
        : file_(std::move(file)), offsets_(offsets) {}

    Task<Result<size_t>> read_at(uint64_t offset, Buffer destination) override {
      const Result<size_t> size = co_await file_->read_at(offset, std::move(destination));
      if (size && offsets_.lower_bound(offset) != offsets_.lower_bound(offset + *size)) {
        co_return make_system_error(EIO, "read");
      }
      co_return size;
    }
    Task<Result<>> write_at(uint64_t offset, BufferList buffers) override {
      remap_blocks(offset, get_total_size(buffers));
      return file_->write_at(offset, std::move(buffers));
    }
    Task<Result<>> write_durably_at(uint64_t offset, BufferList buffers) override {
      remap_blocks(offset, get_total_size(buffers));
      return file_->write_durably_at(offset, std::move(buffers));
    }
    Task<Result<>> sync_data() override { return file_->sync_data(); }
    Task<Result<>> allocate(uint64_t size) override { return file_->allocate(size); }
    Task<Result<uint64_t>> get_size() override { return file_->get_size(); }

   private:
    void remap_blocks(uint64_t offset, uint64_t size) {
      offsets_.erase(offsets_.lower_bound(offset), offsets_.lower_bound(offset + size));
    }

    std::unique_ptr<File> file_;
    std::set<uint64_t>& offsets_;
  };

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenOptions options) override {
    CO_ASSIGN_OR_RETURN(auto file, co_await disk_.open_file(path, options));
    co_return std::make_unique<FailingFile>(std::move(file), (*blocks_)[path]);
  }
  Task<Result<>> rename_path(std::string old_path, std::string new_path) override {
    CO_RETURN_IF_ERROR(co_await disk_.rename_path(old_path, new_path));
    (*blocks_)[new_path] = std::exchange((*blocks_)[old_path], {});
    co_return {};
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
  std::shared_ptr<UnreadableBlocks> blocks_;
};

}  // namespace handoff::sim
