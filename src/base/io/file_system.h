#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/io/task.h"
#include "base/memory/buffer.h"

namespace handoff {

// Operations may run concurrently. A cancelled operation may still take effect.
// Until sync_data returns, a power loss may drop or tear any write.
class File {
 public:
  virtual ~File() = default;

  // Fills `destination`, and returns a smaller byte count only at the end of the file.
  virtual Task<Result<size_t>> read_at(uint64_t offset, Buffer destination) = 0;
  virtual Task<Result<>> write_at(uint64_t offset, BufferList buffers) = 0;
  // Makes the writes that completed before this call durable.
  virtual Task<Result<>> sync_data() = 0;
  // Makes this write durable, but not necessarily an earlier one. It may be faster than write_at and
  // sync_data.
  virtual Task<Result<>> write_durably_at(uint64_t offset, BufferList buffers) = 0;
  // Extends the file to at least `size` bytes and reserves their space. New bytes read as zero.
  virtual Task<Result<>> allocate(uint64_t size) = 0;
  virtual Task<Result<uint64_t>> get_size() = 0;
};

struct OpenOptions {
  bool create = false;
  bool truncate = false;
  // O_DIRECT: offsets, lengths and buffer addresses must be multiples of kBlockSize.
  bool direct = false;
};

struct SpaceUsage {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// Files and directories are created private to their owner. A creation, rename or removal is durable
// only after sync_directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenOptions options) = 0;
  virtual Task<Result<>> rename_path(std::string old_path, std::string new_path) = 0;
  // Also removes an empty directory.
  virtual Task<Result<>> remove_file(std::string path) = 0;
  virtual Task<Result<>> create_directories(std::string path) = 0;
  virtual Task<Result<>> sync_directory(std::string path) = 0;
  // Returns the entry names in sorted order.
  virtual Task<Result<std::vector<std::string>>> list_directory(std::string path) = 0;
  virtual Task<Result<bool>> is_directory_empty(std::string path) {
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await list_directory(std::move(path)));
    const bool is_empty = names.empty();
    co_return is_empty;
  }
  virtual Task<Result<SpaceUsage>> get_space_usage(std::string path) = 0;
  // Waits until no file in the directory is open for direct I/O or has such an operation in progress. A
  // direct write outlives its cancellation, and even its process. A missing directory is no error.
  virtual Task<Result<>> wait_for_direct_io(std::string /*path*/) { co_return {}; }
};

}  // namespace handoff
