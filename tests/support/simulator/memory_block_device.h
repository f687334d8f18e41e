#pragma once

#include "base/io/block_device.h"
#include "tests/support/simulator/files/file_contents.h"

namespace handoff::sim {

// A sparse BlockDevice in memory whose operations complete without suspending.
class MemoryBlockDevice : public BlockDevice {
 public:
  explicit MemoryBlockDevice(uint64_t size) { contents_.set_size(size); }

  uint64_t get_size() const override { return contents_.get_size(); }
  Task<Result<BufferList>> read(ByteRange range) override;
  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override;
  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access) override;
  Task<Result<>> flush() override;
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope) override;

 private:
  // Aborts if `range` violates the precondition of BlockDevice.
  void check_range(ByteRange range) const;

  FileContents contents_;
};

}  // namespace handoff::sim
