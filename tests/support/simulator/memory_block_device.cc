#include "tests/support/simulator/memory_block_device.h"

#include "base/common/log.h"

namespace handoff::sim {

void MemoryBlockDevice::check_range(ByteRange range) const {
  HANDOFF_CHECK(range.length > 0 && range.offset % kSectorSize == 0 && range.length % kSectorSize == 0 &&
                    range.offset < get_size() && range.end() <= get_size(),
                "offset={} length={} size={}", range.offset, range.length, get_size());
}

Task<Result<BufferList>> MemoryBlockDevice::read(ByteRange range) {
  check_range(range);
  BufferList buffers{Buffer::allocate(range.length)};
  contents_.read_at(range.offset, buffers.front().as_span());
  co_return std::move(buffers);
}

Task<Result<>> MemoryBlockDevice::write(uint64_t offset, Buffer data, bool /*force_unit_access*/) {
  check_range({offset, data.size()});
  contents_.write_at(offset, PackedBuffer(data.as_span()));
  co_return {};
}

Task<Result<>> MemoryBlockDevice::write_zeroes(ByteRange range, bool /*force_unit_access*/) {
  check_range(range);
  contents_.punch_hole(range);
  co_return {};
}

Task<Result<>> MemoryBlockDevice::flush() { co_return {}; }

Task<Result<std::vector<Extent>>> MemoryBlockDevice::get_block_status(ByteRange range,
                                                                      StatusScope /*scope*/) {
  check_range(range);
  std::vector<Extent> extents;
  for (uint64_t offset = range.offset; offset < range.end(); offset = extents.back().range.end()) {
    extents.push_back(contents_.get_first_extent({offset, range.end() - offset}));
  }
  co_return std::move(extents);
}

}  // namespace handoff::sim
