#pragma once

// The data of the catalog's log is a sequence of sector-aligned, checksummed frames.

#include <span>

#include "base/memory/buffer.h"
#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// Of the frames and of stored::CatalogHead.
inline constexpr uint32_t kCatalogFormatVersion = 1;

// Returns the frame that is to be stored at `offset`.
Buffer encode_frame(uint64_t offset, std::span<const Mutation> mutations);

struct DecodedFrame {
  uint64_t size = 0;
  std::vector<Mutation> mutations;
};

// Decodes the frame with which `bytes` start, which were read at `offset`. Returns nullopt if `bytes` end
// inside the frame.
Result<std::optional<DecodedFrame>> decode_frame(uint64_t offset, std::string_view bytes);

}  // namespace handoff::controller
