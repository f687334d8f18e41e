#include "base/memory/page_region.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "base/common/sizes.h"

namespace handoff {
namespace {

size_t get_resident_size(const PageRegion& region) {
  std::vector<unsigned char> states(region.size() / kBlockSize);
  EXPECT_EQ(mincore(region.data(), region.size(), states.data()), 0);
  return std::ranges::count_if(states, [](unsigned char state) { return (state & 1) != 0; }) * kBlockSize;
}

TEST(PageRegionTest, PopulationKeepsConcurrentWritesAndStaysNearTheUsedPart) {
  constexpr size_t kUsedSize = 40 * kMiB;
  PageRegion region(256 * kMiB);
  const auto get_expected_byte = [](size_t offset) { return std::byte(1 + offset / kBlockSize % 251); };
  for (size_t offset = 0; offset < kUsedSize; offset += kBlockSize) {
    region.populate_after(offset);
    region.data()[offset] = get_expected_byte(offset);
  }
  for (size_t offset = 0; offset < kUsedSize; offset += kBlockSize) {
    ASSERT_EQ(region.data()[offset], get_expected_byte(offset)) << "offset=" << offset;
  }
  EXPECT_LE(get_resident_size(region), kUsedSize + 16 * kMiB);
}

}  // namespace
}  // namespace handoff
