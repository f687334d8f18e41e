#include "host/hypervisor/qemu/transfer/memory_sample.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <vector>

#include "base/common/sizes.h"
#include "host/hypervisor/qemu/transfer/huge_pages.h"

namespace handoff::qemu {
namespace {

constexpr uint64_t kSize = 72 * kMiB;
constexpr uint64_t kPageSize = 4 * kKiB;

class MemorySampleTest : public testing::Test {
 protected:
  // As in QEMU, the inaccessible pages at both ends keep the mapping from merging with its neighbors.
  void SetUp() override {
    ASSERT_NE(mapping, MAP_FAILED);
    ASSERT_EQ(mprotect(get_ram(), kSize, PROT_READ | PROT_WRITE), 0);
    madvise(get_ram(), kSize, MADV_NOHUGEPAGE);
  }
  ~MemorySampleTest() override { munmap(mapping, kSize + (2 * kPageSize)); }

  char* get_ram() const { return static_cast<char*>(mapping) + kPageSize; }

  void* mapping = mmap(nullptr, kSize + (2 * kPageSize), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
};

TEST_F(MemorySampleTest, CountsNeitherUntouchedPagesNorResidentZeros) {
  std::memset(get_ram(), 0, kSize / 2);
  for (uint64_t offset = kPageSize - 1; offset < kSize / 2; offset += 2 * kPageSize) {
    get_ram()[offset] = 1;
  }
  const Result<MemoryContents> contents = sample_memory_contents(getpid(), kSize, 1);
  ASSERT_TRUE(contents) << contents.error().message;
  EXPECT_NEAR(contents->populated_bytes, kSize / 4.0, kSize / 25.0);

  std::vector<unsigned char> resident_pages(kSize / 2 / kPageSize);
  ASSERT_EQ(mincore(get_ram() + (kSize / 2), kSize / 2, resident_pages.data()), 0);
  EXPECT_EQ(std::ranges::count(resident_pages, 1), 0);
}

TEST_F(MemorySampleTest, MeasuresTheCompressionOfThePopulatedPages) {
  EXPECT_EQ(sample_memory_contents(getpid(), kSize, 1).value().compressed_fraction, 0);
  std::minstd_rand random(1);
  for (uint64_t offset = 0; offset < kSize / 4; offset += kPageSize) {
    std::generate_n(get_ram() + offset, kPageSize / 2, std::ref(random));
  }
  EXPECT_NEAR(sample_memory_contents(getpid(), kSize, 1).value().compressed_fraction, 0.5, 0.03);
}

TEST(HugePageTest, NamesTheSettingThatAppliesToTheRam) {
  const auto get_cause = [](const HugePageSettings& settings) {
    const Result<> result = check_huge_pages(settings);
    return result ? "" : result.error().message;
  };
  HugePageSettings settings{.private_policy = "always [madvise] never",
                            .shared_policy = "always within_size advise [never] deny force"};
  EXPECT_EQ(get_cause(settings), "");
  settings.shared_bytes = kGiB;
  EXPECT_EQ(get_cause(settings), "/sys/kernel/mm/transparent_hugepage/shmem_enabled is not advise");
  settings.shared_policy = "always within_size [advise] never deny force";
  settings.private_policy = "always madvise [never]";
  EXPECT_EQ(get_cause(settings), "");
  settings.shared_bytes = 0;
  EXPECT_EQ(get_cause(settings), "/sys/kernel/mm/transparent_hugepage/enabled is not madvise");
  settings.hugetlb_bytes = kGiB;
  EXPECT_EQ(get_cause(settings), "");
}

TEST_F(MemorySampleTest, FailsWithoutAMappingOfTheSize) {
  EXPECT_FALSE(sample_memory_contents(getpid(), kSize + kMiB, 1));
}

}  // namespace
}  // namespace handoff::qemu
