#pragma once

// The first bytes of a peer connection, which precede TLS so that the handshake runs on the serving shard:
// the magic "HOFF", a 32-bit version and the 64-bit shard key, both little-endian.

#include <cstdint>

#include "base/common/result.h"
#include "base/memory/buffer.h"

namespace handoff::uring {

inline constexpr size_t kPreambleSize = 16;

Buffer encode_preamble(uint64_t shard_key);
// Returns the shard key. Precondition: preamble.size() == kPreambleSize.
Result<uint64_t> decode_preamble(const Buffer& preamble);

}  // namespace handoff::uring
