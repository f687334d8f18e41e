#include "common/bulk_memory.h"

#include <sys/mman.h>

#include <boost/interprocess/managed_external_buffer.hpp>
#include <cstdlib>
#include <mutex>

#include "common/log.h"
#include "common/sizes.h"

namespace handoff {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
// The part that has been used stays resident.
constexpr size_t kRegionSize = 64 * kMiB;

void* allocate_huge_pages() {
  void* pages = std::aligned_alloc(kHugePageSize, kRegionSize);
  HANDOFF_CHECK(pages != nullptr, "out of memory: size={}", kRegionSize);
  // If the kernel has no transparent huge pages, this fails and the pages are ordinary ones.
  madvise(pages, kRegionSize, MADV_HUGEPAGE);
  return pages;
}

class Region {
 public:
  std::byte* allocate_bytes(size_t size) {
    const std::lock_guard lock(mutex_);
    return static_cast<std::byte*>(allocator_.allocate(size, std::nothrow));
  }

  void free_bytes(std::byte* bytes) {
    const std::lock_guard lock(mutex_);
    allocator_.deallocate(bytes);
  }

 private:
  std::unique_ptr<void, decltype(&std::free)> pages_{allocate_huge_pages(), std::free};
  std::mutex mutex_;
  boost::interprocess::managed_external_buffer allocator_{boost::interprocess::create_only, pages_.get(),
                                                          kRegionSize};
};

}  // namespace

std::shared_ptr<std::byte[]> allocate_bulk_memory(size_t size) {
  // AddressSanitizer can check only separate heap allocations.
#if __has_feature(address_sanitizer)
  return nullptr;
#endif
  thread_local const auto kRegion = std::make_shared<Region>();
  std::byte* bytes = kRegion->allocate_bytes(size);
  if (bytes == nullptr) {
    return nullptr;
  }
  return {bytes, [region = kRegion](std::byte* allocation) { region->free_bytes(allocation); }};
}

}  // namespace handoff
