#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/memory/buffer.h"

namespace handoff {

// Returns the standard CRC32C. To checksum a concatenation, pass the result for the preceding bytes.
// Precondition: bytes.size() < 2 GiB.
uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t preceding_crc = 0);
uint32_t compute_crc32c(const BufferList& buffers);

inline constexpr size_t kSha256Size = 32;
// Returns the digest as bytes. Unlike a CRC, it also detects deliberate changes.
std::string compute_sha256(const BufferList& buffers);

}  // namespace handoff
