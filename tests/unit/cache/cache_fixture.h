#pragma once

#include <gmock/gmock.h>

#include "tests/support/cache/test_host.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::cache {

inline auto has_version(Version version) {
  return testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(version));
}

// A host with a 64 MiB cache, an empty 1 GiB overlay with two logs, and an 8 MiB base image.
class CacheFixture : public testing::Test {
 protected:
  static constexpr Version kBaseVersion = 1000000;

  CacheFixture() { image.set_version({0, image.get_geometry().size}, kBaseVersion); }

  TestHost create_host(const CacheOptions& options) { return {node, options}; }

  sim::Simulation simulation;
  sim::Node& node = simulation.add_node("host", {.shard_count = 2});
  // Direct calls from a test read the clock of `node`.
  Executor::Activation activation{node.get_executor()};
  MemoryVolume volume{
      {.volume_id = VolumeId(1), .size = 1 * kGiB, .segment_size = 64 * kMiB, .log_count = 2}};
  MemoryVolume other_volume{
      {.volume_id = VolumeId(2), .size = 1 * kGiB, .segment_size = 64 * kMiB, .log_count = 1}};
  MemoryVolume image{{.volume_id = VolumeId(3), .size = 8 * kMiB, .segment_size = 4 * kMiB, .log_count = 2}};
  std::shared_ptr<MemoryVolumeStore> base = std::make_shared<MemoryVolumeStore>(image);
  TestHost host = create_host({.capacity_bytes = 64 * kMiB});
};

}  // namespace handoff::cache
