#pragma once

#include "tests/simulation/storage/test_host.h"
#include "tests/support/simulator/files/unreadable_block_runtime.h"

namespace handoff::storage {

// Three servers with one shard each, whose devices can have unreadable blocks.
class UnreadableBlockFixture : public StorageTest {
 protected:
  explicit UnreadableBlockFixture(
      const std::shared_ptr<sim::UnreadableBlocks>& blocks = std::make_shared<sim::UnreadableBlocks>())
      : StorageTest({.shard_count = 1,
                     .capacity_bytes = 128 * kMiB,
                     .decorate_runtimes = sim::UnreadableBlockRuntime::make_decorator(blocks),
                     .scrub_bytes_per_second = 0}),
        unreadable_blocks(blocks) {}

  // Those of server 0, in ascending order.
  std::vector<std::string> list_segment_paths() {
    const std::string directory =
        fmt::format("/storage/{:016x}/shard-0/data", storage.get_server(0).server_id());
    std::vector<std::string> paths;
    const auto names = storage.get_node(0).run(disk.list_directory(directory));
    for (const std::string& name : names.value()) {
      if (name.ends_with(".segment")) {
        paths.push_back(fmt::format("{}/{}", directory, name));
      }
    }
    return paths;
  }

  sim::Disk& disk = storage.get_node(0).get_disk();
  std::shared_ptr<sim::UnreadableBlocks> unreadable_blocks;
};

}  // namespace handoff::storage
