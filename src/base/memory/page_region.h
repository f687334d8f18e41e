#pragma once

#include <cstddef>
#include <cstdint>
#include <future>

namespace handoff {

struct PageSource {
  // A memory file, whose contents outlive the process and are not in its core dump, or -1 for anonymous
  // memory.
  int descriptor = -1;
  // A multiple of the size of a huge page.
  uint64_t offset = 0;
  bool has_huge_pages = true;
};

// Memory that its owner uses from the start, and that becomes resident only as it is used.
// Anonymous memory has no huge page at its end, where an allocator may keep a small header.
class PageRegion {
 public:
  explicit PageRegion(size_t size, PageSource source = {});
  ~PageRegion();
  PageRegion(const PageRegion&) = delete;
  PageRegion& operator=(const PageRegion&) = delete;

  // A multiple of kBlockSize.
  std::byte* data() const { return data_; }
  size_t size() const { return size_; }

  // Makes another thread fault in the pages that follow the first used_size bytes. In a virtual machine, the
  // first access to a huge page can take milliseconds, which must not stall an event loop.
  void populate_after(size_t used_size);
  // The same for the bytes from `begin`, which is the used size, to `end`. For anonymous memory, it has no
  // effect while a population is running.
  void populate_range(size_t begin, size_t end);

 private:
  // Precondition: is_shared_.
  void unmap_small_pages(size_t end);

  bool is_shared_;
  size_t size_;
  std::byte* data_;
  size_t populated_size_ = 0;
  // The bytes whose small pages have been collapsed or unmapped. Only the population thread uses it.
  size_t settled_size_ = 0;
  std::future<void> population_;
};

}  // namespace handoff
