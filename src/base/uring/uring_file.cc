#include "base/uring/uring_file.h"

#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>

#include "base/common/sizes.h"
#include "base/io/sync.h"
#include "base/uring/event_loop.h"
#include "base/uring/retry.h"
#include "base/uring/system_call.h"
#include "base/uring/write_cursor.h"

namespace handoff::uring {
namespace {

// Shared with pending operations, which may outlive the File.
struct OpenFile {
  Ring& ring;
  WorkerPool& workers;
  SharedDescriptor descriptor;
  std::string path;
  bool is_direct;
  bool is_syncing = false;
  // The result of the last fdatasync: 0 or -errno.
  int sync_result = 0;
  // Shared by the callers that arrived after the current fdatasync was submitted.
  std::optional<Future<int>> next_sync;
};
using SharedFile = std::shared_ptr<OpenFile>;

Result<> check_result(int result, std::string_view operation, const OpenFile& file) {
  if (result < 0) {
    return make_system_error(-result, fmt::format("{} {}", operation, file.path));
  }
  return {};
}

Task<Result<size_t>> read_range(SharedFile file, uint64_t offset, Buffer destination) {
  size_t read_size = 0;
  while (read_size < destination.size()) {
    Buffer remainder = destination.slice(read_size, std::min(destination.size() - read_size, kGiB));
    const int result =
        co_await submit_with_retry(file->ring, [&, file, buffer = std::move(remainder)](io_uring_sqe* entry) {
          io_uring_prep_read(entry, file->descriptor->get(), buffer.data(), buffer.size(),
                             offset + read_size);
        });
    CO_RETURN_IF_ERROR(check_result(result, "read", *file));
    read_size += result;
    // A direct read ends inside a sector only at the end of the file, and cannot continue from there.
    if (result == 0 || (file->is_direct && read_size % kSectorSize != 0)) {
      break;
    }
  }
  co_return read_size;
}

Task<Result<>> write_range(SharedFile file, uint64_t offset, BufferList buffers, int flags) {
  const auto cursor = std::make_shared<WriteCursor>(std::move(buffers));
  while (!cursor->is_finished()) {
    const int result = co_await submit_with_retry(file->ring, [file, cursor, offset,
                                                               flags](io_uring_sqe* entry) {
      const std::span vectors = cursor->get_next_vectors();
      io_uring_prep_writev2(entry, file->descriptor->get(), vectors.data(), vectors.size(), offset, flags);
    });
    CO_RETURN_IF_ERROR(check_result(result == 0 ? -EIO : result, "write", *file));
    cursor->advance(result);
    offset += result;
  }
  co_return {};
}

// Linux reports a writeback error to only one fdatasync call. If that call were cancelled or concurrent,
// another would succeed although its data is lost. So calls run one at a time, and a failure is permanent.
Task<> run_requested_syncs(SharedFile file) {
  while (const std::optional<Future<int>> result = std::exchange(file->next_sync, std::nullopt)) {
    if (file->sync_result == 0) {
      file->sync_result = co_await submit_with_retry(file->ring, [file](io_uring_sqe* entry) {
        io_uring_prep_fsync(entry, file->descriptor->get(), IORING_FSYNC_DATASYNC);
      });
    }
    result->set_value(file->sync_result);
  }
  file->is_syncing = false;
}

Task<Result<>> sync_file(SharedFile file) {
  if (!file->next_sync) {
    file->next_sync.emplace();
  }
  if (!std::exchange(file->is_syncing, true)) {
    EventLoop::get_current().get_background_scope().spawn(run_requested_syncs(file));
  }
  co_return check_result(co_await file->next_sync->wait(), "fdatasync", *file);
}

// Not through the ring, which starts no second kernel worker while one is running: the writes that need a
// worker would wait for the whole allocation (journal/decisions/large-shards.md).
Task<Result<>> allocate_space(SharedFile file, uint64_t size) {
  if (size == 0) {
    co_return {};
  }
  const int result =
      co_await EventLoop::get_current().call_blocking(file->workers, [descriptor = file->descriptor, size] {
        return TEMP_FAILURE_RETRY(fallocate(descriptor->get(), 0, 0, static_cast<off_t>(size))) < 0 ? -errno
                                                                                                    : 0;
      });
  co_return check_result(result, "fallocate", *file);
}

Task<Result<uint64_t>> get_file_size(SharedFile file) {
  struct stat status{};
  CO_RETURN_IF_ERROR(check_system_call(fstat(file->descriptor->get(), &status), "fstat", file->path));
  co_return static_cast<uint64_t>(status.st_size);
}

class UringFile final : public File {
 public:
  explicit UringFile(SharedFile file) : file_(std::move(file)) {}

  Task<Result<size_t>> read_at(uint64_t offset, Buffer destination) override {
    return read_range(file_, offset, std::move(destination));
  }
  Task<Result<>> write_at(uint64_t offset, BufferList buffers) override {
    return write_range(file_, offset, std::move(buffers), 0);
  }
  // Unlike fdatasync, this needs no kernel worker thread, and a device with FUA flushes no other data.
  Task<Result<>> write_durably_at(uint64_t offset, BufferList buffers) override {
    return write_range(file_, offset, std::move(buffers), RWF_DSYNC);
  }
  Task<Result<>> sync_data() override { return sync_file(file_); }
  Task<Result<>> allocate(uint64_t size) override { return allocate_space(file_, size); }
  Task<Result<uint64_t>> get_size() override { return get_file_size(file_); }

 private:
  SharedFile file_;
};

}  // namespace

std::unique_ptr<File> make_file(Ring& ring, WorkerPool& workers, SharedDescriptor descriptor,
                                std::string path, bool is_direct) {
  return std::make_unique<UringFile>(
      std::make_shared<OpenFile>(ring, workers, std::move(descriptor), std::move(path), is_direct));
}

}  // namespace handoff::uring
