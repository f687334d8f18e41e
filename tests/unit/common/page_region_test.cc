#include "base/memory/page_region.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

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

// The user outruns the population, which then unmaps and collapses pages while they are rewritten.
TEST(PageRegionTest, AMemoryFileKeepsWritesThatPrecedeItsPopulation) {
  constexpr size_t kSize = 48 * kMiB;
  const int descriptor = memfd_create("region", MFD_CLOEXEC);
  ASSERT_EQ(ftruncate(descriptor, kSize), 0);
  const auto get_expected_byte = [](size_t offset) { return std::byte(1 + offset / kBlockSize % 251); };
  {
    PageRegion region(kSize, {.descriptor = descriptor});
    for (const size_t byte_index : {0, 1}) {
      for (size_t offset = 0; offset < kSize; offset += kBlockSize) {
        region.data()[offset + byte_index] = get_expected_byte(offset);
      }
      region.populate_after(kSize);
    }
  }
  const PageRegion region(kSize, {.descriptor = descriptor});
  close(descriptor);
  for (size_t offset = 0; offset < kSize; offset += kBlockSize) {
    ASSERT_EQ(region.data()[offset], get_expected_byte(offset)) << "offset=" << offset;
    ASSERT_EQ(region.data()[offset + 1], get_expected_byte(offset)) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace handoff
