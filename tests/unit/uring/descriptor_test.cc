#include "base/uring/descriptor.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

namespace handoff::uring {
namespace {

uint64_t read_table_size() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") {
  }
  uint64_t size = 0;
  status >> size;
  return size;
}

TEST(DescriptorTest, PreparationRaisesTheLimitAndGrowsTheTable) {
  ASSERT_TRUE(prepare_descriptor_table());
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(limit.rlim_cur, limit.rlim_max);
  EXPECT_GE(read_table_size(), std::min<uint64_t>(limit.rlim_max, 65536));
}

}  // namespace
}  // namespace handoff::uring
