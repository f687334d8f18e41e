#include "host/attachment/exported_disk.h"

namespace handoff::attachment {

using cache::CachedDisk;

namespace {

template <typename RequestTask>
RequestTask reject_request(RequestKind kind) {
  co_return Failure(make_interruption_error(kind));
}

template <typename RequestTask>
RequestTask defer_request(AccessControl& access, RequestTask request) {
  co_await access.wait_for_mode_change();
  co_return co_await std::move(request);
}

}  // namespace

Error make_interruption_error(RequestKind kind) {
  return {kind == RequestKind::kRead ? ErrorCode::kNoSpace : ErrorCode::kIoError,
          "the request was interrupted to resume the guest"};
}

uint64_t ExportedDisk::get_size() const { return access_.get_disks().get_caches()[disk_index_]->get_size(); }

template <typename Operation>
std::invoke_result_t<Operation&, CachedDisk&> ExportedDisk::run_limited_request(RequestKind kind,
                                                                                uint64_t size,
                                                                                Operation operation) {
  const bool is_read = kind == RequestKind::kRead;
  const RequestSizeLimits& limits = access_.get_size_limits();
  const bool is_within_limit = size <= (is_read ? limits.max_read_size : limits.max_write_size);
  if (client_kind_ == ClientKind::kHypervisor) {
    if (!is_within_limit) {
      return reject_request<std::invoke_result_t<Operation&, CachedDisk&>>(kind);
    }
    if (size > (is_read ? kSavedRequestSize : kMaxServedWriteSize)) {
      access_.record_large_request(disk_index_);
    }
  }
  auto request = access_.run_request(disk_index_, kind, std::move(operation), is_read ? size : 0);
  return is_within_limit ? std::move(request) : defer_request(access_, std::move(request));
}

Task<Result<BufferList>> ExportedDisk::read(ByteRange range) {
<<<<<<< released
  return run_limited_request(RequestKind::kRead, range.length,
                             [range](CachedDisk& disk) { return disk.read(range); });
||||||| 3101ec1
  return access_.run_request(disk_index_, RequestKind::kRead,
                             [range](CachedDisk& disk) { return disk.read(range); });
=======
  return access_.run_request(disk_index_, {"read"}, [range](CachedDisk& disk) { return disk.read(range); });
>>>>>>> f59c5a9
}

Task<Result<>> ExportedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
<<<<<<< released
  const uint64_t size = data.size();
  return run_limited_request(RequestKind::kWrite, size, [=, data = std::move(data)](CachedDisk& disk) {
||||||| 3101ec1
  return access_.run_request(disk_index_, RequestKind::kWrite, [=, data = std::move(data)](CachedDisk& disk) {
=======
  force_unit_access |= access_.is_write_through();
  const RequestKind kind{
      .name = "write",
      .is_write = true,
      .cause = force_unit_access ? wire::IO_WAIT_CAUSE_STORAGE : wire::IO_WAIT_CAUSE_DIRTY_LIMIT};
  return access_.run_request(disk_index_, kind, [=, data = std::move(data)](CachedDisk& disk) {
>>>>>>> f59c5a9
    return disk.write(offset, data, force_unit_access);
  });
}

Task<Result<>> ExportedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
<<<<<<< released
  // Any range costs one small record.
  return run_limited_request(RequestKind::kWrite, kSectorSize,
||||||| 3101ec1
  return access_.run_request(disk_index_, RequestKind::kWrite,
=======
  force_unit_access |= access_.is_write_through();
  return access_.run_request(disk_index_, {.name = "write_zeroes", .is_write = true},
>>>>>>> f59c5a9
                             [=](CachedDisk& disk) { return disk.write_zeroes(range, force_unit_access); });
}

// An incoming disk has no dirty data, so its flush succeeds like a read.
Task<Result<>> ExportedDisk::flush() {
<<<<<<< released
  return access_.run_request(disk_index_, RequestKind::kFlush, [](CachedDisk& disk) { return disk.flush(); });
||||||| 3101ec1
  return access_.run_request(disk_index_, RequestKind::kRead, [](CachedDisk& disk) { return disk.flush(); });
=======
  return access_.run_request(disk_index_, {"flush"}, [](CachedDisk& disk) { return disk.flush(); });
>>>>>>> f59c5a9
}

Task<Result<std::vector<Extent>>> ExportedDisk::get_block_status(ByteRange range, StatusScope scope) {
  return access_.run_request(disk_index_, {"block_status"},
                             [=](CachedDisk& disk) { return disk.get_block_status(range, scope); });
}

}  // namespace handoff::attachment
