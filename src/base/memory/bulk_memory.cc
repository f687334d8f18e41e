#include "base/memory/bulk_memory.h"

#include <boost/interprocess/managed_external_buffer.hpp>
#include <mutex>

#include "base/common/sizes.h"
#include "base/memory/page_region.h"

namespace handoff {
namespace {

// The part that has been used stays resident.
constexpr size_t kRegionSize = 64 * kMiB;

class Region {
 public:
  std::byte* allocate_bytes(size_t size) {
    const std::lock_guard lock(mutex_);
    auto* bytes = static_cast<std::byte*>(allocator_.allocate(size, std::nothrow));
    if (bytes != nullptr) {
      pages_.populate_after(bytes + size - pages_.data());
    }
    return bytes;
  }

  void populate_prefix(size_t size) {
    const std::lock_guard lock(mutex_);
    pages_.populate_range(0, size);
  }

  void free_bytes(std::byte* bytes) {
    const std::lock_guard lock(mutex_);
    allocator_.deallocate(bytes);
  }

 private:
  PageRegion pages_{kRegionSize};
  std::mutex mutex_;
  boost::interprocess::managed_external_buffer allocator_{boost::interprocess::create_only, pages_.data(),
                                                          kRegionSize};
};

const std::shared_ptr<Region>& get_thread_region() {
  thread_local const auto kRegion = std::make_shared<Region>();
  return kRegion;
}

}  // namespace

void populate_bulk_memory(size_t size) { get_thread_region()->populate_prefix(size); }

std::shared_ptr<std::byte[]> allocate_bulk_memory(size_t size) {
  // AddressSanitizer can check only separate heap allocations.
#if __has_feature(address_sanitizer)
  return nullptr;
#endif
  const std::shared_ptr<Region>& region = get_thread_region();
  std::byte* bytes = region->allocate_bytes(size);
  if (bytes == nullptr) {
    return nullptr;
  }
  return {bytes, [region](std::byte* allocation) { region->free_bytes(allocation); }};
}

}  // namespace handoff
