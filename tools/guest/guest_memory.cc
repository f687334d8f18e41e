#include "tools/guest/guest_memory.h"

#include <algorithm>

#include "tools/checker/format/sector.h"

namespace handoff::guest {
namespace {

// Larger than the window of a compressor that is fast enough for a migration.
constexpr uint64_t kPoolSize = 4 * kMiB;
constexpr uint64_t kCacheLineSize = 64;

// Replaces runs of `bytes` with copies of recent ones. Like real RAM, the result has a short match every few
// bytes, so LZ4 needs about as much time for it, which runs of zeros would hide.
void insert_repetitions(std::span<std::byte> bytes) {
  constexpr size_t kMaxDistance = 512;
  for (size_t offset = kMaxDistance; offset < bytes.size();) {
    const uint64_t random = checker::hash_words(kMaxDistance, offset);
    const size_t distance = 1 + (random >> 32) % kMaxDistance;
    for (const size_t end = std::min(offset + 6 + (random >> 16) % 22, bytes.size()); offset < end;
         ++offset) {
      bytes[offset] = bytes[offset - distance];
    }
    offset += 1 + random % 8;
  }
}

// Its start is repeated after kPoolSize, so that every run is contiguous.
Buffer generate_pool(bool is_compressible) {
  Buffer pool = Buffer::allocate_aligned(kPoolSize + GuestMemory::kMaxRunPageCount * GuestMemory::kPageSize);
  const std::span words(reinterpret_cast<uint64_t*>(pool.data()), kPoolSize / sizeof(uint64_t));
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] = checker::hash_words(kPoolSize, index);
  }
  if (is_compressible) {
    insert_repetitions(pool.as_span().first(kPoolSize));
  }
  std::copy_n(pool.data(), pool.size() - kPoolSize, pool.data() + kPoolSize);
  return pool;
}

const Buffer& get_pool(bool is_compressible) {
  if (is_compressible) {
    static const Buffer kCompressiblePool = generate_pool(true);
    return kCompressiblePool;
  }
  static const Buffer kRandomPool = generate_pool(false);
  return kRandomPool;
}

uint64_t count_pages(uint64_t size) {
  return align_up(size, GuestMemory::kPageSize) / GuestMemory::kPageSize;
}

}  // namespace

GuestMemory::GuestMemory(const wire::WorkloadSpec& spec)
    : page_count_(count_pages(spec.populated_memory_bytes())),
      rewritten_page_count_(spec.has_rewrite_memory_bytes()
                                ? std::min(count_pages(spec.rewrite_memory_bytes()), page_count_)
                                : page_count_),
      is_compressible_(spec.compressible_memory()) {}

uint64_t GuestMemory::get_version(uint64_t page_index, uint64_t write_count) const {
  if (page_index >= rewritten_page_count_) {
    return 0;
  }
  return write_count / rewritten_page_count_ + (page_index < write_count % rewritten_page_count_ ? 1 : 0);
}

Buffer GuestMemory::get_contents(uint64_t boot_id, uint64_t first_page_index, uint64_t page_count,
                                 uint64_t version) const {
  const uint64_t offset =
      checker::hash_words(boot_id, version) * kCacheLineSize + first_page_index * kPageSize;
  return get_pool(is_compressible_).slice(offset % kPoolSize, page_count * kPageSize);
}

}  // namespace handoff::guest
