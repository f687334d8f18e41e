#pragma once

#include <optional>

#include "base/common/sizes.h"
#include "base/memory/buffer.h"

namespace handoff::sim {

// An elided payload is a marker followed by bytes that nobody reads or writes. Simulated sockets and files
// charge for its whole size. A socket copies only the marker, and a file stores zeros. They recognize it only
// at the start of a buffer.
inline constexpr size_t kElisionMarkerSize = 32;

// Returns the first `size` bytes of the payload that stands for `range` of a disk.
// Precondition: size >= kElisionMarkerSize.
Buffer create_elided_payload(ByteRange range, size_t size);
// Returns the range of the elided payload at the start of `bytes`, if there is one.
std::optional<ByteRange> find_elided_range(std::span<const std::byte> bytes);

// Returns the bytes of `buffers` as non-empty parts: one copy for each run of real bytes, and placeholders
// for the elided ones.
// Without should_keep_markers, the markers are elided too.
BufferList copy_around_elided_bytes(const BufferList& buffers, bool should_keep_markers);
// Returns whether `part` is a placeholder, or a slice of one.
bool is_elided(const Buffer& part);

}  // namespace handoff::sim
