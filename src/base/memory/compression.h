#pragma once

// Compressed blocks. Each is independent of all others.

#include <cstdint>
#include <optional>
#include <span>

#include "base/common/result.h"

namespace handoff {

// The values are part of the format of memory channels.
enum class Codec : uint8_t {
  kLz4 = 0,
  // Leaves about a third fewer bytes of guest RAM, in about twice the time.
  kZstd = 1,
};
inline constexpr size_t kCodecCount = 2;

// Returns the compressed size, or nullopt if the result does not fit into `output`.
std::optional<size_t> compress_block(std::span<const std::byte> input, std::span<std::byte> output,
                                     Codec codec = Codec::kLz4);
// Fails with kCorruption unless `input` is a block of exactly output.size() bytes.
Result<> decompress_block(std::span<const std::byte> input, std::span<std::byte> output, Codec codec);

}  // namespace handoff
