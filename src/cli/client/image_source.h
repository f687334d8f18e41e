#pragma once

#include <memory>
#include <string>

#include "base/common/result.h"
#include "base/common/sizes.h"
#include "base/memory/buffer.h"

namespace handoff::client {

// The contents of an image file, as a guest would see them. The methods block.
class ImageSource {
 public:
  virtual ~ImageSource() = default;

  virtual uint64_t get_size() const = 0;
  // Returns the first offset from `offset` on that is not in a hole, or the size if there is none.
  // Precondition: `offset` is sector-aligned, less than the size, and does not decrease between calls.
  virtual Result<uint64_t> find_next_data(uint64_t offset) = 0;
  virtual Result<Buffer> read_range(ByteRange range) = 0;
  // Fails if the file may have been written since it was opened.
  virtual Result<> check_is_unchanged() = 0;
};

// Opens a regular file or a block device. requested_format is as for identify_image_format.
Result<std::unique_ptr<ImageSource>> open_image_source(const std::string& path,
                                                       std::string_view requested_format);

}  // namespace handoff::client
