#pragma once

#include "attachment/access_control.h"
#include "io/block_device.h"

namespace handoff::attachment {

// The error for a request that the hypervisor will repeat. A read gets ENOSPC, which storage never causes for
// a read, so that a hypervisor can repeat it and still report EIO to the guest.
Error make_interruption_error(RequestKind kind);

// The device behind an NBD export: one cached disk, subject to its group's AccessControl.
class ExportedDisk final : public BlockDevice {
 public:
  ExportedDisk(AccessControl& access, size_t disk_index) : access_(access), disk_index_(disk_index) {}

  uint64_t get_size() const override;
  Task<Result<BufferList>> read(ByteRange range) override;
  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override;
  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access) override;
  Task<Result<>> flush() override;
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range) override;

 private:
  AccessControl& access_;
  size_t disk_index_;
};

}  // namespace handoff::attachment
