// Reads through chains of sealed layers, and the change of a disk's overlay or chain.

#include <random>
#include <ranges>

#include "host/cache/read/base_layer.h"
#include "tests/support/simulator/seeds.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

using testing::ElementsAre;

class LayerTest : public CacheFixture {
 protected:
  // Puts an empty layer on top of `chain`.
  MemoryVolume& add_layer(uint64_t size = kGiB) {
    MemoryVolume& layer = layers.emplace_back(replication::VolumeGeometry{
        .volume_id = VolumeId(100 + layers.size()), .size = size, .segment_size = 64 * kMiB, .log_count = 2});
    chain.insert(chain.begin(), stores.emplace_back(std::make_shared<MemoryVolumeStore>(layer)));
    return layer;
  }

  // Returns nullopt if no volume has the sector.
  std::optional<Version> find_version(uint64_t offset) const {
    for (const MemoryVolume& layer : layers | std::views::reverse) {
      if (const auto version =
              offset < layer.get_geometry().size ? layer.get_version(offset) : std::nullopt) {
        return version;
      }
    }
    return offset < image.get_geometry().size ? image.get_version(offset) : std::nullopt;
  }

  std::vector<Version> list_versions(ByteRange range) const {
    std::vector<Version> versions;
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
      versions.push_back(find_version(offset).value_or(0));
    }
    return versions;
  }

  size_t count_data_reads() const {
    return std::transform_reduce(stores.begin(), stores.end(), base->reads.size(), std::plus(),
                                 [](const auto& store) { return store->reads.size(); });
  }

  size_t count_allocation_reads() const {
    return std::transform_reduce(stores.begin(), stores.end(), size_t{0}, std::plus(),
                                 [](const auto& store) { return store->allocation_read_count; });
  }

  // Both are oldest first.
  std::deque<MemoryVolume> layers;
  std::vector<std::shared_ptr<MemoryVolumeStore>> stores;
  VolumeChain chain{base};
};

TEST_F(LayerTest, ReadsAndBlockStatusEqualTheNewestLayerOfEachSector) {
  constexpr uint64_t kTestedSize = 12 * kMiB;
  std::mt19937_64 random(sim::get_seed());
  const auto generate_range = [&](uint64_t end, uint64_t max_length) {
    const uint64_t offset = random() % (end / kSectorSize) * kSectorSize;
    return intersect_ranges({offset, (1 + random() % (max_length / kSectorSize)) * kSectorSize}, {0, end});
  };
  for (Version version = 1; version <= wire::kMaxLayerCount; ++version) {
    // The disk grows past the image, and no size is a multiple of the block size.
    const uint64_t size = 7 * kMiB + version * 32 * kKiB + kSectorSize;
    MemoryVolume& layer = add_layer(size);
    for (int count = 0; count < 8; ++count) {
      layer.set_version(generate_range(size, 16 * kKiB), random() % 4 == 0 ? 0 : version);
    }
  }
  TestDisk disk(host, volume, chain);

  for (int count = 0; count < 60; ++count) {
    const ByteRange range = generate_range(kTestedSize, count % 10 == 0 ? 1536 * kKiB : 64 * kKiB);
    const auto scope = count % 4 == 1 ? StatusScope::kFirstExtent : StatusScope::kAllExtents;
    if (count % 2 == 0) {
      ASSERT_EQ(disk.read_versions(range), list_versions(range)) << range.offset;
      continue;
    }
    ASSERT_OK_AND_ASSIGN(const auto extents, disk.run_task(disk.disk.get_block_status(range, scope)));
    ASSERT_FALSE(extents.empty());
    uint64_t offset = range.offset;
    for (const Extent& extent : extents) {
      ASSERT_EQ(extent.range.offset, offset);
      for (; offset < extent.range.end(); offset += kSectorSize) {
        const auto version = find_version(offset);
        ASSERT_EQ(extent.kind, !version        ? ExtentKind::kUnallocated
                               : *version == 0 ? ExtentKind::kZero
                                               : ExtentKind::kData);
      }
    }
  }
}

TEST_F(LayerTest, UncachedReadIsOneRequestAtAnyDepth) {
  for (uint64_t index = 0; index < 100; ++index) {
    add_layer().set_version(get_block_range(8 * index), index + 1);
  }
  TestDisk disk(host, volume, chain);
  disk.run_task(disk.disk.load_layer_map());
  EXPECT_EQ(count_allocation_reads(), 100);

  for (uint64_t index = 0; index < 200; ++index) {
    ASSERT_THAT(disk.read_versions(get_block_range(4 * index)),
                has_version(index % 2 == 0 ? index / 2 + 1 : kBaseVersion));
  }
  EXPECT_EQ(count_data_reads(), 200);
  EXPECT_EQ(count_allocation_reads(), 100);
}

TEST_F(LayerTest, ReadOfTheOldestVolumeSpansOnlySmallHiddenRanges) {
  MemoryVolume& layer = add_layer();
  for (const uint64_t index : {2, 5, 9}) {
    layer.set_version(get_block_range(index), 1);
  }
  layer.set_version(get_block_range(16, 8), 1);
  TestDisk disk(host, volume, chain);

  EXPECT_EQ(disk.read_versions(get_block_range(0, 32)), list_versions(get_block_range(0, 32)));
  EXPECT_THAT(base->reads, ElementsAre(get_block_range(0, 16), get_block_range(24, 8)));
}

TEST_F(LayerTest, ClonesShareTheMapAndAllChainsShareTheBlocksOfAVolume) {
  add_layer().set_version(get_block_range(1), 1);
  const VolumeChain snapshot = chain;
  add_layer().set_version(get_block_range(2), 2);
  TestDisk first_clone(host, volume, snapshot);
  first_clone.run_task(first_clone.disk.load_layer_map());
  ASSERT_THAT(first_clone.read_versions(get_block_range(1)), has_version(1));
  ASSERT_THAT(first_clone.read_versions(get_block_range(2)), has_version(kBaseVersion));

  TestDisk second_clone(host, other_volume, snapshot);
  EXPECT_THAT(second_clone.read_versions(get_block_range(1)), has_version(1));
  EXPECT_EQ(count_allocation_reads(), 1);
  TestDisk on_image(host, other_volume, base, /*shard_index=*/1);
  EXPECT_THAT(on_image.read_versions(get_block_range(2)), has_version(kBaseVersion));
  TestDisk later_clone(host, other_volume, chain);
  EXPECT_THAT(later_clone.read_versions(get_block_range(1)), has_version(1));
  EXPECT_EQ(count_data_reads(), 2);

  EXPECT_THAT(later_clone.read_versions(get_block_range(2)), has_version(2));
  EXPECT_THAT(on_image.read_versions(get_block_range(1)), has_version(kBaseVersion));
}

TEST_F(LayerTest, MapAboveItsBudgetStaysBoundedAndRight) {
  constexpr uint64_t kFragmentedSize = 80 * kMiB;
  MemoryVolume& layer = add_layer();
  for (uint64_t offset = 0; offset < kFragmentedSize; offset += 2 * kSectorSize) {
    layer.set_version({offset, kSectorSize}, 1);
  }
  TestHost small_host = create_host({.capacity_bytes = kMiB});
  TestDisk disk(small_host, volume, chain);
  disk.run_task(disk.disk.load_layer_map());

  for (uint64_t offset = 0; offset < kFragmentedSize; offset += kMiB) {
    const ByteRange range{kFragmentedSize - kMiB - offset, kBlockSize};
    ASSERT_EQ(disk.read_versions(range), list_versions(range));
    // The layer has 81,920 extents.
    ASSERT_LT(small_host.pool.get_base_layer().get_map_budget().entry_count, 70'000);
  }
}

// Each read starts in an unknown window and ends in a known one, whose entries the load may erase.
TEST_F(LayerTest, ReadAcrossWindowsIsRightWhenItsLoadErasesTheMap) {
  constexpr uint64_t kFragmentedSize = 160 * kMiB;
  MemoryVolume& layer = add_layer();
  for (uint64_t offset = 0; offset < kFragmentedSize; offset += 2 * kSectorSize) {
    layer.set_version({offset, kSectorSize}, 7);
  }
  TestHost small_host = create_host({.capacity_bytes = kMiB});
  TestDisk disk(small_host, volume, chain);
  disk.run_task(disk.disk.load_layer_map());

  for (uint64_t boundary = kFragmentedSize - kMiB; boundary > 0; boundary -= kMiB) {
    const ByteRange range{boundary - kBlockSize, 2 * kBlockSize};
    ASSERT_EQ(disk.read_versions(range), list_versions(range)) << "offset=" << range.offset;
  }
}

TEST_F(LayerTest, ReadInFlightIsRepeatedOnTheMergedChain) {
  MemoryVolume& parent = add_layer();
  parent.set_version(get_block_range(0, 2), 1);
  add_layer().set_version(get_block_range(1), 2);
  TestDisk disk(host, volume, chain);
  disk.run_task(disk.disk.load_layer_map());
  stores.back()->read_control.hold_completions();
  const auto read = disk.start_task(disk.read_versions_async(get_block_range(0, 3)));
  simulation.run_for(10ms);
  ASSERT_FALSE(read.is_ready());

  chain = {base};
  MemoryVolume& merged = add_layer();
  merged.set_version(get_block_range(0), 1);
  merged.set_version(get_block_range(1), 2);
  disk.disk.replace_chain(chain);
  EXPECT_EQ(disk.run_task(read.wait()), list_versions(get_block_range(0, 3)));
}

TEST_F(LayerTest, ReadOfADeletedLayerWaitsForTheNextChain) {
  add_layer().set_version(get_block_range(0), 1);
  stores.back()->is_deleted = true;
  TestDisk disk(host, volume, chain);
  EXPECT_ERROR(disk.run_task(disk.disk.read(get_block_range(0))), ErrorCode::kNotFound);
  const auto read = disk.start_task(disk.read_versions_async(get_block_range(0)));
  simulation.run_for(1min);

  chain = {base};
  add_layer().set_version(get_block_range(0), 1);
  disk.disk.replace_chain(chain);
  EXPECT_THAT(disk.run_task(read.wait()), has_version(1));
}

TEST_F(LayerTest, NextOverlayKeepsTheCleanBlocksAndReadsEvictedOnesFromTheLayer) {
  TestHost small_host = create_host({.capacity_bytes = kMiB});
  MemoryVolume& layer = add_layer();
  auto previous = std::make_unique<TestDisk>(small_host, layer, base);
  ASSERT_OK(previous->write_version(get_block_range(0, 2), 1));
  ASSERT_OK(previous->flush_disk());
  TestDisk disk(small_host, volume, chain);
  disk.disk.take_clean_blocks(previous->disk);
  previous.reset();

  ASSERT_OK(disk.write_version({kSectorSize, kSectorSize}, 2));
  ASSERT_OK(disk.flush_disk());
  const std::vector<Version> expected{1, 2, 1, 1, 1, 1, 1, 1};
  EXPECT_EQ(disk.read_versions(get_block_range(0)), expected);
  EXPECT_EQ(count_data_reads() + disk.store.reads.size(), 0);
  EXPECT_EQ(volume.get_version(0), std::nullopt);
  EXPECT_EQ(layer.get_version(kSectorSize), 1);

  ASSERT_OK(disk.write_version({kMiB, 4 * kMiB}, 3));
  EXPECT_THAT(disk.read_versions(get_block_range(1)), has_version(1));
  EXPECT_EQ(stores.back()->reads.size(), 1);
}

TEST_F(LayerTest, HandoffWarmsEachBlockUnderItsOwnVolume) {
  add_layer().set_version({kSectorSize, kBlockSize}, 1);
  add_layer().set_version(get_block_range(2), 0);
  const ByteRange range = get_block_range(0, 4);
  TestDisk source(host, volume, chain);
  ASSERT_EQ(source.read_versions(range), list_versions(range));
  simulation.run_for(10ms);
  TestHost destination_host = create_host({.capacity_bytes = 64 * kMiB});
  TestDisk destination(destination_host, volume, chain);
  destination.run_task(destination.disk.load_layer_map());
  for (int round = 0; round < 4; ++round) {
    ASSERT_OK(transfer_update(source, destination, kMiB));
  }

  const size_t read_count = count_data_reads();
  EXPECT_EQ(destination.read_versions(range), list_versions(range));
  EXPECT_EQ(count_data_reads(), read_count);
  TestDisk on_image(destination_host, other_volume, base);
  EXPECT_THAT(on_image.read_versions(range), has_version(kBaseVersion));
}

TEST_F(LayerTest, AddressIsReusedOnlyWithoutBlocks) {
  add_layer().set_version(get_block_range(0), 1);
  const VolumeChain cached_chain{chain.front()};
  ASSERT_THAT(TestDisk(host, volume, cached_chain).read_versions(get_block_range(0)), has_version(1));
  for (Version version = 2; version < 3000; ++version) {
    chain.clear();
    add_layer().set_version(get_block_range(0), version);
    TestDisk disk(host, volume, chain);
    if (version % 50 == 0) {
      ASSERT_THAT(disk.read_versions(get_block_range(0)), has_version(version));
    }
  }

  EXPECT_LE(host.pool.get_base_layer().count_addresses(), 1024);
  EXPECT_THAT(TestDisk(host, volume, cached_chain).read_versions(get_block_range(0)), has_version(1));
  EXPECT_EQ(stores.front()->reads.size(), 1);
}

}  // namespace
}  // namespace handoff::cache
