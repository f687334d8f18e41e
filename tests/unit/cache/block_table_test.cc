#include "host/cache/memory/block_table.h"

#include <gtest/gtest.h>

namespace handoff::cache {
namespace {

TEST(BlockTableDeathTest, DetectsTheLossOfUncommittedSectors) {
  Block memory;
  BlockList free_blocks;
  free_blocks.push_back(memory);
  BlockTable table;
  Block& block = table.pin_block(0, free_blocks);
  block.valid_sectors = 0b11;
  block.dirty_sectors = 0b01;

  EXPECT_EQ(table.invalidate_range({kSectorSize, kSectorSize}, free_blocks), kSectorSize);
  EXPECT_DEATH(table.invalidate_range({0, kSectorSize}, free_blocks), "invalidation of dirty sectors");
  EXPECT_DEATH(table.unpin_block(block, free_blocks), "became evictable");
  EXPECT_DEATH(table.pin_block(kBlockSize, free_blocks), "no block was reserved");
}

}  // namespace
}  // namespace handoff::cache
