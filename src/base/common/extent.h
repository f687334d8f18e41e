#pragma once

#include "base/common/sizes.h"

namespace handoff {

// The values are part of the wire and disk formats.
enum class ExtentKind : uint8_t {
  kUnallocated = 0,  // Never written: reads as the base image, or as zeros without one.
  kData = 1,
  kZero = 2,  // Discarded or zeroed: reads as zeros, also over a base image.
  kLost = 3,  // Written, but this replica has no intact copy: a read fails. Only in replication and repair.
};

struct Extent {
  ByteRange range;
  ExtentKind kind = ExtentKind::kData;

  friend bool operator==(const Extent&, const Extent&) = default;
};

}  // namespace handoff
