#pragma once

#include <memory>
#include <string>

#include "base/common/result.h"
#include "base/common/sizes.h"

namespace handoff::client {

enum class SinkFormat {
  kRaw,
  kQcow2,
  // A qcow2 file that leaves every unwritten sector to the backing file that it is later given.
  kQcow2Changes,
};

// Writes an image file, which appears at its path only when it is committed. The methods block.
// Precondition of the writes: the range is sector-aligned, inside the image, and follows the earlier ones.
class ImageSink {
 public:
  virtual ~ImageSink() = default;

  virtual Result<> write_data(uint64_t offset, std::string_view data) = 0;
  virtual Result<> write_zeros(ByteRange range) = 0;
  // Makes the contents and the directory entry durable.
  virtual Result<> commit() = 0;
};

// may_overwrite is as for AtomicFile.
Result<std::unique_ptr<ImageSink>> create_image_sink(const std::string& path, bool may_overwrite,
                                                     SinkFormat format, uint64_t size);

}  // namespace handoff::client
