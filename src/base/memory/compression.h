#pragma once

// LZ4 blocks. Each is independent of all others.

#include <optional>
#include <span>

#include "base/common/result.h"

namespace handoff {

// Returns the compressed size, or nullopt if the result does not fit into `output`.
std::optional<size_t> compress_block(std::span<const std::byte> input, std::span<std::byte> output);
// Fails with kCorruption unless `input` is a block of exactly output.size() bytes.
Result<> decompress_block(std::span<const std::byte> input, std::span<std::byte> output);

}  // namespace handoff
