#include "tools/guest/guest_memory.h"

#include <algorithm>

#include "tools/checker/format/sector.h"

namespace handoff::guest {
namespace {

// Larger than the window of a compressor that is fast enough for a migration.
constexpr uint64_t kPoolSize = 4 * kMiB;
constexpr uint64_t kCacheLineSize = 64;

// Its start is repeated after kPoolSize, so that every run is contiguous.
Buffer generate_pool() {
  Buffer pool = Buffer::allocate_aligned(kPoolSize + GuestMemory::kMaxRunPageCount * GuestMemory::kPageSize);
  const std::span words(reinterpret_cast<uint64_t*>(pool.data()), pool.size() / sizeof(uint64_t));
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] = checker::hash_words(kPoolSize, index % (kPoolSize / sizeof(uint64_t)));
  }
  return pool;
}

uint64_t count_pages(uint64_t size) {
  return align_up(size, GuestMemory::kPageSize) / GuestMemory::kPageSize;
}

}  // namespace

GuestMemory::GuestMemory(const wire::WorkloadSpec& spec)
    : page_count_(count_pages(spec.populated_memory_bytes())),
      rewritten_page_count_(spec.has_rewrite_memory_bytes()
                                ? std::min(count_pages(spec.rewrite_memory_bytes()), page_count_)
                                : page_count_) {}

uint64_t GuestMemory::get_version(uint64_t page_index, uint64_t write_count) const {
  if (page_index >= rewritten_page_count_) {
    return 0;
  }
  return write_count / rewritten_page_count_ + (page_index < write_count % rewritten_page_count_ ? 1 : 0);
}

Buffer GuestMemory::get_contents(uint64_t boot_id, uint64_t first_page_index, uint64_t page_count,
                                 uint64_t version) {
  static const Buffer kPool = generate_pool();
  const uint64_t offset =
      checker::hash_words(boot_id, version) * kCacheLineSize + first_page_index * kPageSize;
  return kPool.slice(offset % kPoolSize, page_count * kPageSize);
}

}  // namespace handoff::guest
