// Runs the state that shards share on real threads, for ThreadSanitizer.

#include <random>
#include <thread>

#include "base/runtime/shard_group.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

constexpr replication::VolumeGeometry kGeometry{VolumeId(1), 2 * kMiB, 4 * kMiB, 1};
constexpr Version kImageVersion = 1;

Task<> run_guest(CacheShard& shard, MemoryVolume& image, uint64_t seed) {
  MemoryVolume volume(kGeometry);
  MemoryVolumeStore store(volume);
  CachedDisk disk(shard, store, {std::make_shared<MemoryVolumeStore>(image)});
  constexpr uint64_t kRequestSize = 16 * kKiB;
  std::vector<Version> versions(kGeometry.size / kRequestSize, kImageVersion);
  std::mt19937_64 random(seed);
  for (int count = 0; count < 500; ++count) {
    const size_t index = random() % versions.size();
    const ByteRange range{index * kRequestSize, kRequestSize};
    if (index % 2 == 0 && random() % 2 == 0) {
      CO_ASSERT_OK(co_await disk.write(range.offset, encode_sectors(range, ++versions[index]), false));
    } else {
      CO_ASSERT_OK_AND_ASSIGN(const BufferList data, co_await disk.read(range));
      EXPECT_THAT(decode_sectors(range.offset, concatenate_buffers(data)), has_version(versions[index]));
    }
  }
}

TEST(CacheThreadTest, ShardsShareMemoryDirtyBudgetAndBaseLayer) {
  constexpr size_t kShardCount = 4;
  ASSERT_OK_AND_ASSIGN(const auto group, ShardGroup::start({.shard_count = kShardCount}));
  MemoryVolume image(kGeometry);
  image.set_version({0, kGeometry.size}, kImageVersion);
  CachePool pool({.capacity_bytes = kMiB}, group->get_runtimes());
  std::atomic<size_t> finished_count = 0;
  std::vector<std::jthread> threads(kShardCount);
  for (size_t index = 0; index < kShardCount; ++index) {
    const auto run_shard = [&, index]() -> Task<> {
      CacheShard shard(pool, index);
      co_await run_guest(shard, image, index);
      // Other shards may still post to this shard.
      for (++finished_count; finished_count < kShardCount;) {
        co_await sleep_for(1ms);
      }
    };
    threads[index] = std::jthread([&, index, run_shard] { group->run_and_wait(index, run_shard); });
  }
}

}  // namespace
}  // namespace handoff::cache
