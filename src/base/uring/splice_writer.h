#pragma once

#include <deque>
#include <optional>

#include "base/common/sizes.h"
#include "base/io/task.h"
#include "base/memory/buffer.h"
#include "base/memory/page_region.h"
#include "base/uring/descriptor.h"

namespace handoff::uring {

// Writes to a socket without a copy, by passing references to its own pages through a pipe. The kernel reads
// those pages until the peer has received them, so a buffer must not be reused earlier. Destruction is safe
// at any time: it unmaps the pages, and the kernel's references keep their contents. The process must ignore
// SIGPIPE. journal/decisions/relay-copies.md has the measurements.
class SpliceWriter {
 public:
  // A chunk of guest memory with its TLS framing.
  static constexpr size_t kMaxBufferSize = 260 * kKiB;

  // Makes `socket` non-blocking.
  static Result<std::unique_ptr<SpliceWriter>> create(SharedDescriptor socket);

  // Returns nullopt if size exceeds kMaxBufferSize, or if all buffers are in use.
  std::optional<Buffer> allocate_buffer(size_t size);
  // Whether all of `buffers` are from allocate_buffer, and large enough to gain from splice_buffers.
  bool can_splice(const BufferList& buffers) const;
  // A Unix socket reports what its peer has read, so this object keeps its buffers for as long as necessary.
  // On another socket, the caller of splice_buffers must.
  bool retains_buffers() const { return is_unix_; }
  // Returns 0 or -errno. Precondition: can_splice(buffers).
  Task<int> splice_buffers(BufferList buffers);
  // Counts bytes that have been written to the socket in another way.
  void record_copied_bytes(size_t size) { written_bytes_ += size; }

 private:
  struct RetainedWrite {
    uint64_t end_offset;
    BufferList buffers;
  };

  SpliceWriter(SharedDescriptor socket, bool is_unix, int pipe_output, int pipe_input);
  void release_read_buffers();

  const SharedDescriptor socket_;
  const bool is_unix_;
  const Descriptor pipe_output_;
  const Descriptor pipe_input_;
  const std::shared_ptr<PageRegion> region_;
  // The owner of each buffer that has been used. The buffer is free while this is its only reference.
  std::vector<std::shared_ptr<void>> owners_;
  std::deque<RetainedWrite> retained_writes_;
  uint64_t written_bytes_ = 0;
};

}  // namespace handoff::uring
