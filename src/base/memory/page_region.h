#pragma once

#include <cstddef>
#include <future>

namespace handoff {

// Anonymous memory that its owner uses from the start, and that becomes resident only as it is used.
// It consists of huge pages, except at its end, where an allocator may keep a small header.
class PageRegion {
 public:
  explicit PageRegion(size_t size);
  ~PageRegion();
  PageRegion(const PageRegion&) = delete;
  PageRegion& operator=(const PageRegion&) = delete;

  // A multiple of kBlockSize.
  std::byte* data() const { return data_; }
  size_t size() const { return size_; }

  // Makes another thread fault in the pages that follow the first used_size bytes. In a virtual machine, the
  // first access to a huge page can take milliseconds, which must not stall an event loop.
  void populate_after(size_t used_size);
  // The same for the bytes from `begin` to `end`, unless a population is still running.
  void populate_range(size_t begin, size_t end);

 private:
  size_t size_;
  std::byte* data_;
  size_t populated_size_ = 0;
  std::future<void> population_;
};

}  // namespace handoff
