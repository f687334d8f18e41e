#include "common/page_region.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/clock.h"
#include "common/log.h"
#include "common/sizes.h"

namespace handoff {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kMaxLookaheadSize = 16 * kMiB;

std::byte* map_pages(size_t size) {
  void* pages =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  HANDOFF_CHECK(pages != MAP_FAILED, "out of memory: size={}", size);
  return static_cast<std::byte*>(pages);
}

}  // namespace

PageRegion::PageRegion(size_t size) : size_(align_up(size, kBlockSize)), data_(map_pages(size_)) {
  if (size_ > kHugePageSize) {
    // If the kernel has no transparent huge pages, this fails and the pages are ordinary ones.
    madvise(data_, size_ - kBlockSize, MADV_HUGEPAGE);
  }
}

PageRegion::~PageRegion() {
  population_ = {};
  munmap(data_, size_);
}

void PageRegion::populate_after(size_t used_size) {
  const size_t lookahead_size = std::clamp(used_size / 4, kHugePageSize / 2, kMaxLookaheadSize);
  if (populated_size_ >= std::min(used_size + lookahead_size / 2, size_) ||
      (population_.valid() && population_.wait_for(0s) != std::future_status::ready)) {
    return;
  }
  const size_t begin = std::max(populated_size_, align_down(used_size, kBlockSize));
  populated_size_ = std::min(align_up(used_size + lookahead_size, kHugePageSize), size_);
  const auto populate = [data = data_, begin, end = populated_size_] {
    // In steps, because each call blocks the process's calls of mmap. A failure leaves the faults to the
    // user.
    for (size_t offset = begin; offset < end; offset += kHugePageSize) {
      madvise(data + offset, std::min(kHugePageSize, end - offset), MADV_POPULATE_WRITE);
    }
  };
  try {
    population_ = std::async(std::launch::async, populate);
  } catch (const std::system_error& error) {
    log_debug("pages are left to fault at their first use: error={}", error.what());
  }
}

}  // namespace handoff
