#include "host/hypervisor/memory/copy_limit.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace handoff::hypervisor {
namespace {

class CopyLimitTest : public testing::Test {
 protected:
  // Runs as many copies as the limit allows. Returns the number of samples for each number of copies.
  std::map<size_t, int> run_copies(Duration duration) {
    std::map<size_t, int> sample_counts;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kCopyRateWindow) {
      const size_t count = limit_.get_count();
      ++sample_counts[count];
      limit_.record_sample({.copy_count = count,
                            .bytes_per_second = std::min(static_cast<double>(count) * copy_rate_, link_rate_),
                            .last_dirty_bytes_per_second = dirty_rate_,
                            .link_bytes_per_second = configured_rate_},
                           now_);
    }
    return sample_counts;
  }

  CopyLimit limit_;
  TimePoint now_;
  double link_rate_ = 1000;
  // The highest rate of one copy.
  double copy_rate_ = 2000;
  double dirty_rate_ = 10;
  double configured_rate_ = 0;
};

TEST_F(CopyLimitTest, NeverProbesALinkThatCarriesItsConfiguredRate) {
  configured_rate_ = 1050;
  EXPECT_EQ(run_copies(60s), (std::map<size_t, int>{{1, 600}}));
}

TEST_F(CopyLimitTest, ProbesAFullLinkOfUnknownRateOnceInTenSeconds) {
  EXPECT_EQ(run_copies(60s), (std::map<size_t, int>{{1, 594}, {2, 6}}));
}

TEST_F(CopyLimitTest, AConfiguredRateThatThePathLacksAddsNoCopy) {
  configured_rate_ = 5000;
  EXPECT_EQ(run_copies(60s), (std::map<size_t, int>{{1, 594}, {2, 6}}));
}

TEST_F(CopyLimitTest, AddsCopiesUntilTheyFillTheLink) {
  copy_rate_ = 250;
  run_copies(1s);
  EXPECT_GT(run_copies(60s)[4], 550);
}

TEST_F(CopyLimitTest, FollowsTheRateOfOneCopyInBothDirections) {
  run_copies(5s);
  copy_rate_ = 500;
  run_copies(1s);
  EXPECT_GT(run_copies(10s)[2], 90);
  copy_rate_ = 2000;
  run_copies(2500ms);
  EXPECT_GT(run_copies(10s)[1], 97);
}

TEST_F(CopyLimitTest, AGainBelowTheAddedDirtyRateIsNone) {
  copy_rate_ = 750;
  dirty_rate_ = 300;
  EXPECT_GT(run_copies(60s)[1], 590);
}

TEST_F(CopyLimitTest, ALinkThatOtherTrafficFillsGetsNoFurtherCopy) {
  CopyLimit::Sample sample{
      .copy_count = 1, .bytes_per_second = 500, .other_bytes_per_second = 450, .link_bytes_per_second = 1000};
  limit_.record_sample(sample, now_);
  EXPECT_EQ(limit_.get_count(), 1);
  sample.other_bytes_per_second = 0;
  limit_.record_sample(sample, now_ + kCopyRateWindow);
  EXPECT_EQ(limit_.get_count(), 2);
}

TEST_F(CopyLimitTest, OneSlowSampleAddsNoCopy) {
  configured_rate_ = 1000;
  run_copies(1s);
  limit_.record_sample({.copy_count = 1, .bytes_per_second = 1, .link_bytes_per_second = 1000}, now_);
  EXPECT_EQ(limit_.get_count(), 1);
}

}  // namespace
}  // namespace handoff::hypervisor
