#include "attachment/exported_disk.h"

namespace handoff::attachment {

using cache::CachedDisk;

namespace {

template <typename T = void>
Task<Result<T>> reject_request(RequestKind kind) {
  co_return Failure(make_interruption_error(kind));
}

}  // namespace

Error make_interruption_error(RequestKind kind) {
  return {kind == RequestKind::kRead ? ErrorCode::kNoSpace : ErrorCode::kIoError,
          "the request was interrupted to resume the guest"};
}

uint64_t ExportedDisk::get_size() const { return access_.get_disks().get_caches()[disk_index_]->get_size(); }

Task<Result<BufferList>> ExportedDisk::read(ByteRange range) {
  if (range.length > access_.get_size_limits().max_read_size) {
    return reject_request<BufferList>(RequestKind::kRead);
  }
  if (range.length > kSavedRequestSize) {
    access_.record_large_request(disk_index_);
  }
  return access_.run_request(
      disk_index_, RequestKind::kRead, [range](CachedDisk& disk) { return disk.read(range); }, range.length);
}

Task<Result<>> ExportedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
  if (data.size() > access_.get_size_limits().max_write_size) {
    return reject_request(RequestKind::kWrite);
  }
  if (data.size() > kMaxServedWriteSize) {
    access_.record_large_request(disk_index_);
  }
  return access_.run_request(
      disk_index_, RequestKind::kWrite, [=, this, data = std::move(data)](CachedDisk& disk) {
        return disk.write(offset, data, force_unit_access || access_.is_write_through(disk_index_));
      });
}

Task<Result<>> ExportedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
  // Any range costs one small record.
  if (kSectorSize > access_.get_size_limits().max_write_size) {
    return reject_request(RequestKind::kWrite);
  }
  return access_.run_request(disk_index_, RequestKind::kWrite, [=, this](CachedDisk& disk) {
    return disk.write_zeroes(range, force_unit_access || access_.is_write_through(disk_index_));
  });
}

// An incoming disk has no dirty data, so its flush succeeds like a read.
Task<Result<>> ExportedDisk::flush() {
  return access_.run_request(disk_index_, RequestKind::kFlush, [](CachedDisk& disk) { return disk.flush(); });
}

Task<Result<std::vector<Extent>>> ExportedDisk::get_block_status(ByteRange range) {
  return access_.run_request(disk_index_, RequestKind::kRead,
                             [range](CachedDisk& disk) { return disk.get_block_status(range); });
}

}  // namespace handoff::attachment
