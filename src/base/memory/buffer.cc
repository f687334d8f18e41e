#include "base/memory/buffer.h"

#include <algorithm>
#include <cstdint>

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/memory/bulk_memory.h"

namespace handoff {

Buffer Buffer::allocate(size_t size) {
  constexpr size_t kMinBulkSize = 64 * kKiB;
  std::shared_ptr<std::byte[]> owner = size >= kMinBulkSize ? allocate_bulk_memory(size) : nullptr;
  if (!owner) {
    owner = std::make_shared_for_overwrite<std::byte[]>(size);
  }
  const std::span bytes(owner.get(), size);
  return {std::move(owner), bytes};
}

Buffer Buffer::allocate_aligned(size_t size) {
  const Buffer padded = allocate(size + kBlockSize);
  const auto address = reinterpret_cast<uintptr_t>(padded.data());
  return padded.slice(align_up(address, kBlockSize) - address, size);
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

Buffer Buffer::copy_from(std::string_view text) { return copy_from(std::as_bytes(std::span(text))); }

Buffer Buffer::slice(size_t offset, size_t length) const {
  HANDOFF_CHECK(offset <= size() && length <= size() - offset, "offset={} length={} size={}", offset, length,
                size());
  return {owner_, bytes_.subspan(offset, length)};
}

size_t get_total_size(const BufferList& buffers) {
  size_t total_size = 0;
  for (const Buffer& buffer : buffers) {
    total_size += buffer.size();
  }
  return total_size;
}

Buffer concatenate_buffers(const BufferList& buffers) {
  if (buffers.size() == 1) {
    return buffers.front();
  }
  Buffer result = Buffer::allocate(get_total_size(buffers));
  std::byte* output = result.data();
  for (const Buffer& buffer : buffers) {
    output = std::copy_n(buffer.data(), buffer.size(), output);
  }
  return result;
}

}  // namespace handoff
