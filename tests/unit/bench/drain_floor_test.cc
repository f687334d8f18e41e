#include "api/drain_floor.h"

#include <gtest/gtest.h>

namespace handoff::api {
namespace {

TEST(DrainFloorTest, WritesOfAllGuestsTakeTheirShareOfStorage) {
  DrainWork work{.sources = {{.dirty_bytes = 600}}, .storage_bandwidths = {100, 100, 100}};
  EXPECT_EQ(compute_drain_floor(work), 6s);
  work.sources[0].write_bytes_per_second = 25;
  EXPECT_EQ(compute_drain_floor(work), 8s);
  work.other_write_bytes_per_second = 25;
  EXPECT_EQ(compute_drain_floor(work), 12s);
  work.other_write_bytes_per_second = 1000;
  EXPECT_EQ(compute_drain_floor(work), 60s);
}

TEST(DrainFloorTest, MemoryCrossesTheLinksOfTheSourceAndOfTheDestinations) {
  DrainWork work{.sources = {{.memory_bytes = 900, .dirty_bytes = 100, .link_bytes_per_second = 100}}};
  EXPECT_EQ(compute_drain_floor(work), 10s);
  work.sources[0].write_bytes_per_second = 50;
  EXPECT_EQ(compute_drain_floor(work), 20s);
  work.destination_bandwidths = {10, 20};
  EXPECT_EQ(compute_drain_floor(work), 30s);
}

TEST(DrainFloorTest, CountsOnlyTheResendsOfACopyThatHasTheLinkToItself) {
  wire::MemoryProgress copy;
  copy.set_populated_bytes(1000);
  copy.set_rewritten_bytes(1000);
  copy.set_dirty_bytes_per_second(20);
  copy.set_sent_bytes(5000);
  EXPECT_DOUBLE_EQ(compute_unavoidable_resent_bytes(copy, 100), 250);
  EXPECT_EQ(compute_unavoidable_resent_bytes(copy, 0), 0);
  copy.set_rewritten_bytes(80);
  EXPECT_DOUBLE_EQ(compute_unavoidable_resent_bytes(copy, 100), 100);
  // Only a throttle lets it converge on this link.
  EXPECT_DOUBLE_EQ(compute_unavoidable_resent_bytes(copy, 10), 160);
  copy.set_sent_bytes(1030);
  EXPECT_DOUBLE_EQ(compute_unavoidable_resent_bytes(copy, 100), 30);
}

}  // namespace
}  // namespace handoff::api
