#include "host/attachment/exported_disk.h"

#include "host/nbd/protocol.h"

namespace handoff::attachment {

using cache::CachedDisk;

namespace {

template <typename RequestTask>
RequestTask reject_request() {
  co_return Failure(make_interruption_error());
}

template <typename RequestTask>
RequestTask defer_request(AccessControl& access, RequestTask request) {
  co_await access.wait_for_mode_change();
  co_return co_await std::move(request);
}

}  // namespace

Error make_interruption_error() {
  return {ErrorCode::kNoSpace, "the request was interrupted to resume the guest"};
}

uint64_t ExportedDisk::get_size() const { return access_.get_disks().get_caches()[disk_index_]->get_size(); }

template <typename Operation>
std::invoke_result_t<Operation&, CachedDisk&> ExportedDisk::run_limited_request(RequestType type,
                                                                                uint64_t size,
                                                                                Operation operation) {
  const bool is_read = type.kind == RequestKind::kRead;
  const RequestSizeLimits& limits = access_.get_size_limits();
  const bool is_within_limit = size <= (is_read ? limits.max_read_size : limits.max_write_size);
  if (client_kind_ == ClientKind::kHypervisor) {
    if (!is_within_limit) {
      return reject_request<std::invoke_result_t<Operation&, CachedDisk&>>();
    }
    if (size > (is_read ? kSavedRequestSize : kMaxServedWriteSize)) {
      access_.record_large_request(disk_index_);
    }
  }
  auto request = access_.run_request(disk_index_, type, std::move(operation), is_read ? size : 0);
  return is_within_limit ? std::move(request) : defer_request(access_, std::move(request));
}

Task<Result<BufferList>> ExportedDisk::read(ByteRange range) {
  return run_limited_request({.name = "read"}, range.length,
                             [range](CachedDisk& disk) { return disk.read(range); });
}

Task<Result<>> ExportedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
  force_unit_access |= access_.is_write_through();
  const RequestType type{
      .name = "write",
      .kind = RequestKind::kWrite,
      .cause = force_unit_access ? wire::IO_WAIT_CAUSE_STORAGE : wire::IO_WAIT_CAUSE_DIRTY_LIMIT};
  const uint64_t size = data.size();
  return run_limited_request(type, size, [=, data = std::move(data)](CachedDisk& disk) {
    return disk.write(offset, data, force_unit_access);
  });
}

Task<Result<>> ExportedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
  force_unit_access |= access_.is_write_through();
  // Any range costs one small record. But QEMU splits a guest's write of zeroes, which can have 2 GiB, into
  // consecutive requests of kMaxPayloadSize, so saving it is faster than serving them.
  const RequestType type{.name = "write_zeroes",
                         .kind = RequestKind::kWrite,
                         .is_fragment = range.length == nbd::kMaxPayloadSize};
  return run_limited_request(type, type.is_fragment ? range.length : kSectorSize,
                             [=](CachedDisk& disk) { return disk.write_zeroes(range, force_unit_access); });
}

// An incoming disk has no dirty data, so its flush succeeds like a read.
Task<Result<>> ExportedDisk::flush() {
  return access_.run_request(disk_index_, {.name = "flush", .kind = RequestKind::kFlush},
                             [](CachedDisk& disk) { return disk.flush(); });
}

Task<Result<std::vector<Extent>>> ExportedDisk::get_block_status(ByteRange range, StatusScope scope) {
  return access_.run_request(disk_index_, {.name = "block_status"},
                             [=](CachedDisk& disk) { return disk.get_block_status(range, scope); });
}

}  // namespace handoff::attachment
