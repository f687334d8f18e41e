#include "tests/simulation/scale/heap.h"

#include <gperftools/malloc_extension.h>
#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/common/sizes.h"

namespace handoff::sim {

#ifdef HANDOFF_HAS_TCMALLOC

namespace {

class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(SysAllocator& allocator) : allocator_(allocator) {}

  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    // tcmalloc passes no actual_size if it cannot use a surplus.
    const size_t mapped_size = actual_size != nullptr ? std::max(size, 64 * kMiB) : size;
    void* pages = allocator_.Alloc(mapped_size, actual_size, alignment);
    madvise(pages, mapped_size, MADV_HUGEPAGE);
    return pages;
  }

 private:
  SysAllocator& allocator_;
};

}  // namespace

int64_t get_heap_size() {
  size_t size = 0;
  MallocExtension::instance()->GetNumericProperty("generic.current_allocated_bytes", &size);
  return static_cast<int64_t>(size);
}

void use_huge_pages_for_heap() {
  MallocExtension& extension = *MallocExtension::instance();
  // Never destroyed, because static destructors may allocate.
  static auto* const kAllocator = new HugePageAllocator(*extension.GetSystemAllocator());
  extension.SetSystemAllocator(kAllocator);
  // Releasing memory would split the pages.
  extension.SetMemoryReleaseRate(0);
}

#else

int64_t get_heap_size() { return static_cast<int64_t>(mallinfo2().uordblks); }

void use_huge_pages_for_heap() {}

#endif

}  // namespace handoff::sim
