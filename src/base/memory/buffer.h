#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace handoff {

// A reference-counted byte range. Copies and slices share the bytes, and may cross threads.
// Only the code that allocated a buffer writes to it, and only before it passes the buffer on.
class Buffer {
 public:
  Buffer() = default;
  // Refers to `bytes`, which stay valid as long as `owner` exists.
  Buffer(std::shared_ptr<void> owner, std::span<std::byte> bytes) : owner_(std::move(owner)), bytes_(bytes) {}

  // The contents are uninitialized.
  static Buffer allocate(size_t size);
  // The contents are uninitialized, and the address is a multiple of kBlockSize, for direct I/O.
  static Buffer allocate_aligned(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);
  static Buffer copy_from(std::string_view text);

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  std::span<std::byte> as_span() const { return bytes_; }
  std::string_view as_string_view() const { return {reinterpret_cast<const char*>(data()), size()}; }

  // Precondition: offset + length <= size().
  Buffer slice(size_t offset, size_t length) const;

 private:
  std::shared_ptr<void> owner_;
  std::span<std::byte> bytes_;
};

// The concatenation of its buffers, for scatter-gather I/O.
using BufferList = std::vector<Buffer>;

size_t get_total_size(const BufferList& buffers);

// Returns the bytes as one buffer. Copies only if `buffers` has several elements.
Buffer concatenate_buffers(const BufferList& buffers);

}  // namespace handoff
