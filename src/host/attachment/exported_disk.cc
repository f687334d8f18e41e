#include "host/attachment/exported_disk.h"

namespace handoff::attachment {

using cache::CachedDisk;

uint64_t ExportedDisk::get_size() const { return access_.get_disks().get_caches()[disk_index_]->get_size(); }

Task<Result<BufferList>> ExportedDisk::read(ByteRange range) {
  return access_.run_request(disk_index_, {"read"}, [range](CachedDisk& disk) { return disk.read(range); });
}

Task<Result<>> ExportedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
  force_unit_access |= access_.is_write_through();
  const RequestKind kind{
      .name = "write",
      .is_write = true,
      .cause = force_unit_access ? wire::IO_WAIT_CAUSE_STORAGE : wire::IO_WAIT_CAUSE_DIRTY_LIMIT};
  return access_.run_request(disk_index_, kind, [=, data = std::move(data)](CachedDisk& disk) {
    return disk.write(offset, data, force_unit_access);
  });
}

Task<Result<>> ExportedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
  force_unit_access |= access_.is_write_through();
  return access_.run_request(disk_index_, {.name = "write_zeroes", .is_write = true},
                             [=](CachedDisk& disk) { return disk.write_zeroes(range, force_unit_access); });
}

// An incoming disk has no dirty data, so its flush succeeds like a read.
Task<Result<>> ExportedDisk::flush() {
  return access_.run_request(disk_index_, {"flush"}, [](CachedDisk& disk) { return disk.flush(); });
}

Task<Result<std::vector<Extent>>> ExportedDisk::get_block_status(ByteRange range, StatusScope scope) {
  return access_.run_request(disk_index_, {"block_status"},
                             [=](CachedDisk& disk) { return disk.get_block_status(range, scope); });
}

}  // namespace handoff::attachment
