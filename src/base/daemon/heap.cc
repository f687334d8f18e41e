#include "base/daemon/heap.h"

#ifdef HANDOFF_HAS_TCMALLOC
#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/common/sizes.h"
#endif

namespace handoff::daemon {

void use_huge_pages_for_heap() {
#ifdef HANDOFF_HAS_TCMALLOC
  class HugePageAllocator : public SysAllocator {
   public:
    void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
      // Without actual_size, the caller cannot use more than it has asked for.
      if (actual_size == nullptr) {
        return system_allocator_->Alloc(size, nullptr, alignment);
      }
      void* const data = system_allocator_->Alloc(align_up(size, 8 * kMiB), actual_size,
                                                  std::max<size_t>(alignment, 2 * kMiB));
      if (data != nullptr) {
        madvise(data, *actual_size, MADV_HUGEPAGE);
      }
      return data;
    }

   private:
    SysAllocator* const system_allocator_ = MallocExtension::instance()->GetSystemAllocator();
  };
  // It must outlive every allocation.
  static SysAllocator* const allocator = new HugePageAllocator();
  MallocExtension::instance()->SetSystemAllocator(allocator);
#endif
}

}  // namespace handoff::daemon
