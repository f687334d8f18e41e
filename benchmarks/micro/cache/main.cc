// Measures the cache's CPU cost, metadata size and hit ratio on one core, over in-memory storage.

#include <malloc.h>

#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/identity.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cstring>
#include <random>

#include "base/common/log.h"
#include "host/cache/memory/block_table.h"
#include "tests/support/cache/test_host.h"

namespace handoff::cache {
namespace {

constexpr uint64_t kDataSize = 1 * kGiB;
constexpr replication::VolumeGeometry kGeometry{VolumeId(1), 32 * kGiB, 32 * kGiB, 1};
constexpr int kOperationCount = 1000000;

double measure_nanoseconds(const std::function<void()>& function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return (std::chrono::steady_clock::now() - start_time).count();
}

size_t get_heap_size() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

Task<> read_random_blocks(CachedDisk& disk, uint64_t size) {
  std::mt19937_64 random(std::random_device{}());
  for (int count = 0; count < kOperationCount; ++count) {
    const auto data = co_await disk.read(get_block_range(random() % (size / kBlockSize)));
    HANDOFF_CHECK(data && *data->front().data() == std::byte{1}, "read returned a wrong version");
  }
}

Task<> write_random_blocks(CachedDisk& disk, uint64_t size) {
  std::mt19937_64 random(std::random_device{}());
  const Buffer data = Buffer::allocate_zeroed(kBlockSize);
  for (int count = 0; count < kOperationCount; ++count) {
    const Result<> result = co_await disk.write(align_down(random() % size, kBlockSize), data, false);
    HANDOFF_CHECK(result, "{}", result.error().message);
  }
}

void measure_copy_cost() {
  const Buffer source = Buffer::allocate_aligned(kDataSize);
  std::memset(source.data(), 1, kDataSize);
  const Buffer destination = Buffer::allocate(kBlockSize);
  std::mt19937_64 random(std::random_device{}());
  for (const uint64_t size : {kMiB, kDataSize}) {
    const double nanoseconds = measure_nanoseconds([&] {
      for (int count = 0; count < kOperationCount; ++count) {
        std::memcpy(destination.data(), source.data() + align_down(random() % size, kBlockSize), kBlockSize);
      }
    });
    fmt::print("memcpy: size_mib={} ns={:.0f}\n", size / kMiB, nanoseconds / kOperationCount);
  }
}

void measure_layer(std::string_view layer) {
  sim::Simulation simulation;
  MemoryVolume volume(kGeometry);
  MemoryVolume image(kGeometry);
  // In the fragmented case, a hole follows each block, so each block has an allocation map entry.
  const uint64_t stride = layer == "fragmented" ? 2 : 1;
  constexpr uint64_t kBlockCount = kDataSize / kBlockSize;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    (layer == "base" ? image : volume).set_version(get_block_range(index * stride), 1);
  }
  const auto base = std::make_shared<MemoryVolumeStore>(image);
  const size_t initial_heap_size = get_heap_size();
  TestHost host(simulation.get_default_node(), {.capacity_bytes = 4 * kDataSize});
  auto disk = std::make_unique<TestDisk>(host, volume, layer == "base" ? base : nullptr);
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    // An odd multiplier permutes the blocks.
    disk->read_versions(get_block_range(index * 162013 % kBlockCount * stride, stride));
  }
  disk->store.reads = std::vector<ByteRange>();
  base->reads = std::vector<ByteRange>();
  fmt::print("{} metadata: percent={:.2f}\n", layer,
             100.0 * (get_heap_size() - initial_heap_size + kBlockCount * sizeof(Block)) / kDataSize);

  const auto measure_operation = [&](std::string_view name, auto operation) {
    for (const uint64_t size : {kMiB, kDataSize}) {
      const double nanoseconds = measure_nanoseconds([&] { disk->run_task(operation(disk->disk, size)); });
      fmt::print("{} {}: size_mib={} ns={:.0f}\n", layer, name, size / kMiB, nanoseconds / kOperationCount);
    }
  };
  if (stride == 1) {
    measure_operation("hit", read_random_blocks);
  }
  if (layer == "overlay") {
    measure_operation("write", write_random_blocks);
    fmt::print("close disk: us={:.0f}\n", measure_nanoseconds([&] { disk.reset(); }) / 1000);
  }
}

class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  // Returns whether the block was cached.
  bool access_block(uint64_t index) {
    const auto [entry, is_new] = indexes_.push_front(index);
    indexes_.relocate(indexes_.begin(), entry);
    if (indexes_.size() > capacity_) {
      indexes_.pop_back();
    }
    return !is_new;
  }

 private:
  using HashIndex = boost::multi_index::hashed_unique<boost::multi_index::identity<uint64_t>>;

  size_t capacity_;
  boost::multi_index_container<uint64_t,
                               boost::multi_index::indexed_by<boost::multi_index::sequenced<>, HashIndex>>
      indexes_;
};

// Reports the hit ratio of the Zipf reads in the second half of a trace. The cache holds 1/16 of their
// blocks.
void compare_with_lru(double zipf_exponent, double scan_fraction) {
  constexpr size_t kBlockCount = 262144;
  constexpr size_t kCapacity = kBlockCount / 16;
  std::mt19937_64 random(std::random_device{}());
  std::discrete_distribution<uint64_t> zipf(kBlockCount, 0.5, kBlockCount + 0.5,
                                            [&](double rank) { return std::pow(rank, -zipf_exponent); });
  CacheRegion region(-1, kCapacity);
  BlockAllocator allocator(region, {});
  BlockList free_blocks;
  allocator.allocate_blocks(kCapacity, 0, free_blocks);
  BlockTable table;
  LruCache lru(kCapacity);
  double read_count = 0;
  double hit_count = 0;
  double lru_hit_count = 0;
  for (int step = 0; step < 2 * kOperationCount; ++step) {
    const bool is_scan = std::bernoulli_distribution(scan_fraction)(random);
    const uint64_t index = is_scan ? kBlockCount + step : zipf(random);
    RangeList missing;
    table.read_range(get_block_range(index), {.accounting = ReadAccounting::kCounted}, missing);
    if (!missing.empty()) {
      table.evict_blocks(free_blocks.empty() ? 1 : 0, free_blocks);
      table.fill_range(get_block_range(index), nullptr, ReadAccounting::kCounted, free_blocks);
    }
    const bool is_lru_hit = lru.access_block(index);
    if (!is_scan && step >= kOperationCount) {
      ++read_count;
      hit_count += missing.empty() ? 1 : 0;
      lru_hit_count += is_lru_hit ? 1 : 0;
    }
  }
  fmt::print("hit ratio: zipf_exponent={} scan_fraction={} s3_fifo={:.3f} lru={:.3f}\n", zipf_exponent,
             scan_fraction, hit_count / read_count, lru_hit_count / read_count);
}

}  // namespace
}  // namespace handoff::cache

int main() {
  handoff::cache::measure_copy_cost();
  handoff::cache::measure_layer("overlay");
  handoff::cache::measure_layer("base");
  handoff::cache::measure_layer("fragmented");
  for (const double zipf_exponent : {0.8, 1.0}) {
    for (const double scan_fraction : {0.0, 0.5, 0.9}) {
      handoff::cache::compare_with_lru(zipf_exponent, scan_fraction);
    }
  }
}
