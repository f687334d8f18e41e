#pragma once

#include "host/cache/cached_disk.h"
#include "tests/support/cache/memory_volume_store.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::cache {

// A cache pool with one CacheShard on each shard of `node`.
struct TestHost {
  TestHost(sim::Node& node, const CacheOptions& options) : node(node), pool(options, node.get_runtimes()) {
    for (size_t index = 0; index < node.get_options().shard_count; ++index) {
      node.call([&] { shards.push_back(std::make_unique<CacheShard>(pool, index)); }, index);
    }
  }

  wire::CacheStats get_stats() const {
    wire::CacheStats total;
    for (const auto& shard : shards) {
      add_stats(total, shard->get_stats());
    }
    return total;
  }

  sim::Node& node;
  CachePool pool;
  std::vector<std::unique_ptr<CacheShard>> shards;
};

// A CachedDisk with blocking operations, which run the simulation.
class TestDisk {
 public:
  TestDisk(TestHost& host, MemoryVolume& volume, std::shared_ptr<MemoryVolumeStore> base = nullptr,
           size_t shard_index = 0, DiskMemory memory = {})
      : TestDisk(host, volume, base ? VolumeChain{base} : VolumeChain(), shard_index, std::move(memory)) {}
  TestDisk(TestHost& host, MemoryVolume& volume, const VolumeChain& chain, size_t shard_index = 0,
           DiskMemory memory = {})
      : store(volume),
        disk(host.node.call(
            [&] { return CachedDisk(*host.shards[shard_index], store, chain, std::move(memory)); },
            shard_index)),
        node_(host.node),
        shard_index_(shard_index) {}

  template <typename Function>
  auto run_task(Function function) {
    return node_.run(std::move(function), {.shard_index = shard_index_});
  }

  // Runs `task` in the background and returns its future result.
  template <typename T>
  Future<T> start_task(Task<T> task) {
    Future<T> result;
    auto run = [result, owned = std::move(task)]() mutable -> Task<> { result.set_value(co_await owned); };
    node_.call([&] { scope_.spawn(std::move(run)); }, shard_index_);
    return result;
  }

  // Returns the version of each sector, or an empty vector if the read fails.
  Task<std::vector<Version>> read_versions_async(ByteRange range) {
    const Result<BufferList> data = co_await disk.read(range);
    co_return data ? decode_sectors(range.offset, concatenate_buffers(*data)) : std::vector<Version>{};
  }

  std::vector<Version> read_versions(ByteRange range) { return run_task(read_versions_async(range)); }
  Result<> write_version(ByteRange range, Version version, bool force_unit_access = false) {
    return run_task(disk.write(range.offset, encode_sectors(range, version), force_unit_access));
  }
  Result<> flush_disk() { return run_task(disk.flush()); }

  MemoryVolumeStore store;
  CachedDisk disk;

 private:
  sim::Node& node_;
  size_t shard_index_;
  TaskScope scope_;
};

// Runs one round of a handoff and returns has_more.
inline Result<bool> transfer_update(TestDisk& source, TestDisk& destination, uint64_t max_warm_bytes = 0) {
  const OutgoingUpdate outgoing = source.disk.take_update(max_warm_bytes);
  ASSIGN_OR_RETURN(const auto result,
                   destination.disk.apply_update(outgoing.update, concatenate_buffers(outgoing.payload)));
  RETURN_IF_ERROR(source.disk.acknowledge_update(result));
  return outgoing.has_more;
}

constexpr ByteRange get_block_range(uint64_t block_index, uint64_t block_count = 1) {
  return {block_index * kBlockSize, block_count * kBlockSize};
}

}  // namespace handoff::cache
