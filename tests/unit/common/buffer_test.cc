#include "base/memory/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/common/sizes.h"

namespace handoff {
namespace {

TEST(BufferTest, LargeBuffersAreDisjointBeyondTheBulkRegionAndOutliveTheirThread) {
  BufferList buffers;
  std::thread([&] {
    for (uint8_t index = 0; index < 100; ++index) {
      std::ranges::fill(buffers.emplace_back(Buffer::allocate(kMiB + index)).as_span(), std::byte{index});
    }
  }).join();
  for (size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(std::ranges::count(buffers[index].as_span(), static_cast<std::byte>(index)), kMiB + index);
  }
}

}  // namespace
}  // namespace handoff
