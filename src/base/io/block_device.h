#pragma once

#include <vector>

#include "base/common/extent.h"
#include "base/common/result.h"
#include "base/io/task.h"
#include "base/memory/buffer.h"

namespace handoff {

// With kFirstExtent, the caller ignores everything after the first boundary between data and a hole.
enum class StatusScope { kAllExtents, kFirstExtent };

// A disk as a guest sees it. Operations may run concurrently and may be cancelled.
// Precondition of each: the range is not empty, is sector-aligned and lies inside the disk.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  virtual uint64_t get_size() const = 0;
  // Later writes do not modify the returned buffers.
  virtual Task<Result<BufferList>> read(ByteRange range) = 0;
  // With force_unit_access, the range is durable on return.
  virtual Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) = 0;
  // Also serves discard: a discarded range reads as zeros and its storage is reclaimed.
  virtual Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access) = 0;
  // Makes every write that completed before this call durable.
  virtual Task<Result<>> flush() = 0;
  // Returns contiguous extents that cover a non-empty prefix of `range`. Only kData may be nonzero.
  virtual Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope) = 0;
};

}  // namespace handoff
