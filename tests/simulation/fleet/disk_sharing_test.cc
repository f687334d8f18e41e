// Disks without limits that compete for the servers' bandwidth or space.

#include "base/common/threshold.h"
#include "tests/simulation/fleet/disk_load.h"

namespace handoff::sim {
namespace {

constexpr uint64_t kBlocksPerMiB = kMiB / kBlockSize;
constexpr DiskLoadOptions kCommits{.request_size = 8 * kKiB, .flush_interval = 1};

class SharedFleet : public TestFleet {
 public:
  using TestFleet::TestFleet;

  // Its first data_size bytes are flushed data.
  v1::Attachment attach_new_disk(const std::string& name, const SimulatedHost& host, uint64_t data_size) {
    create_disk(name, kGiB, /*has_base_image=*/false);
    const v1::Attachment attachment =
        get_value(run(start_attach(name, host.get_name(), v1::ATTACH_MODE_ACQUIRE)));
    DiskClient client = connect(attachment);
    for (uint64_t index = 0; index < data_size / kMiB; ++index) {
      EXPECT_OK(client.write_blocks(index * kBlocksPerMiB, 'a', kBlocksPerMiB));
      EXPECT_OK(client.flush());
    }
    return attachment;
  }
};

// Each large flush occupies the devices for 80 ms.
TEST(BandwidthSharingTest, CommitsDoNotWaitForTheFlushesOfAnotherDisk) {
  SharedFleet fleet({.cache = {.capacity_bytes = 32 * kMiB},
                     .storage = {.shard_count = 1, .device_bytes_per_second = 50 * kMiB}});
  DiskLoad commits(fleet, fleet.attach_new_disk("commits", fleet.source, 0), kCommits);
  const DiskLoad writes(fleet, fleet.attach_new_disk("writes", fleet.destination, 0),
                        {.request_size = kMiB, .flush_interval = 4, .range_size = kGiB});
  fleet.simulation.run_for(200ms);
  const uint64_t initial_count = writes.get_completed_count();
  EXPECT_GT(commits.measure_iops(500ms), 250);
  EXPECT_GE(writes.get_completed_count() - initial_count, 16);
}

// With shrunk segments, much of the space would be padding.
class SpaceSharingTest : public testing::Test, private ScopedThresholdSeed, protected SharedFleet {
 protected:
  static constexpr uint64_t kCapacity = 256 * kMiB;

  SpaceSharingTest()
      : ScopedThresholdSeed(0),
        SharedFleet(
            {.storage = {.capacity_bytes = kCapacity, .limits_growth = true, .scrub_bytes_per_second = 0}}) {}

  // Returns the number of written blocks, the last of which are dirty.
  uint64_t grow_until_refused(DiskClient& client, uint64_t block_count = 0) {
    for (Result<> flushed; flushed; block_count += kBlocksPerMiB) {
      EXPECT_OK(client.write_blocks(block_count, 'b', kBlocksPerMiB));
      std::ignore = wait_until([&] { return (flushed = client.flush()).has_value(); }, 2s, 1s);
      if (!flushed) {
        EXPECT_THAT(flushed.error().message, testing::HasSubstr("full for the disks that grow fastest"));
      }
    }
    return block_count;
  }
};

TEST_F(SpaceSharingTest, GrowingDiskIsRefusedWhileAnotherContinues) {
  DiskClient neighbor = connect(attach_new_disk("neighbor", source, 8 * kMiB));
  DiskClient writer = connect(attach_new_disk(kDiskName, source, 0));
  const uint64_t block_count = grow_until_refused(writer);
  EXPECT_GT(block_count * kBlockSize, 0.7 * kCapacity);
  EXPECT_TRUE(std::ranges::any_of(std::array{0, 1, 2}, [&](int index) {
    const wire::StorageStatus status = storage.get_status(index);
    return status.is_full() && status.refuses_only_growth() && status.refused_log_ids_size() == 1;
  }));

  // More than the free space, and then a little growth.
  for (uint64_t index = 0; index < 64; ++index) {
    ASSERT_OK(neighbor.write_blocks(index % 8 * kBlocksPerMiB, 'c', kBlocksPerMiB));
    ASSERT_OK(neighbor.flush());
  }
  ASSERT_OK(neighbor.write_blocks(8 * kBlocksPerMiB, 'c', kBlocksPerMiB));
  simulation.run_for(3s);
  ASSERT_OK(neighbor.write_blocks(0, 'd'));
  ASSERT_OK(neighbor.flush());

  EXPECT_EQ(get_value(writer.read_block(block_count - 1)), 'b');
  ASSERT_OK(writer.discard_blocks(0, block_count / 2));
  EXPECT_TRUE(wait_until([&] { return writer.flush().has_value(); }, 30s, 1s));
  DiskClient successor = connect(attach_disk(destination, v1::ATTACH_MODE_TAKEOVER));
  EXPECT_EQ(get_value(successor.read_block(block_count - 1)), 'b');
}

TEST_F(SpaceSharingTest, RefusedDiskKeepsItsFlushedDataAfterAPowerLoss) {
  DiskClient writer = connect(attach_new_disk(kDiskName, source, 0));
  const uint64_t flushed_count = grow_until_refused(writer) - kBlocksPerMiB;
  source.get_node().cut_power();
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  simulation.run_for(20s);

  DiskClient successor = connect(attach_disk(destination, v1::ATTACH_MODE_TAKEOVER));
  for (uint64_t block_index = kBlocksPerMiB - 1; block_index < flushed_count; block_index += kBlocksPerMiB) {
    ASSERT_EQ(get_value(successor.read_block(block_index)), 'b') << "block_index=" << block_index;
  }
  ASSERT_OK(successor.discard_blocks(0, flushed_count / 2));
  ASSERT_OK(successor.write_blocks(flushed_count, 'c', kBlocksPerMiB));
  EXPECT_TRUE(wait_until([&] { return successor.flush().has_value(); }, 30s, 1s));
}

}  // namespace
}  // namespace handoff::sim
