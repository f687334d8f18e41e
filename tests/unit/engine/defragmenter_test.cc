#include <cstring>
#include <random>

#include "tests/support/simulator/seeds.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

constexpr uint64_t kDiskSize = 16 * kMiB;
constexpr uint64_t kExtentsPerRecord = 32;

// The parameter is the size of the overwrites.
class DefragmenterTest : public EngineFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  void fill_disk() {
    for (uint64_t offset = 0; offset < kDiskSize; offset += kMiB) {
      ASSERT_OK(write_data({offset, kMiB}, offset));
      expected_contents += sim::generate_test_data(kMiB, offset).as_string_view();
    }
  }

  // Each record has one extent at a random offset in each of kExtentsPerRecord parts of the disk.
  void overwrite_disk(uint64_t record_count, Duration interval = 0s) {
    constexpr uint64_t kStride = kDiskSize / kExtentsPerRecord;
    const uint64_t size = GetParam();
    for (uint64_t count = 0; count < record_count; ++count) {
      Record record = make_next_record(*engine, kLogId, {{0, kExtentsPerRecord * size}}, random());
      record.header.extents.clear();
      for (uint64_t index = 0; index < kExtentsPerRecord; ++index) {
        const uint64_t offset = index * kStride + align_down(random() % kStride, size);
        record.header.extents.push_back({{offset, size}});
        std::memcpy(&expected_contents[offset], record.payload.data() + index * size, size);
      }
      ASSERT_OK(engine->append_record(kLogId, record, wire::TRAFFIC_CLASS_GUEST));
      ASSERT_OK(wait_until_durable());
      engine->advance_commit(kLogId, record.header.position.sequence);
      simulation.run_for(interval);
    }
  }

  // Reads and verifies the disk. Returns the device's cost over that of a contiguous disk, where a request
  // costs as much as 16 KiB.
  double measure_read_cost() {
    const sim::DiskStatistics before = disk.get_statistics();
    for (uint64_t offset = 0; offset < kDiskSize; offset += kMiB) {
      const ExtentData data = test::require_success(node.run(engine->read(kLogId, {offset, kMiB})));
      EXPECT_TRUE(concatenate_buffers(data.payload).as_string_view() ==
                  expected_contents.substr(offset, kMiB));
    }
    const sim::DiskStatistics& after = disk.get_statistics();
    const uint64_t cost =
        after.read_bytes - before.read_bytes + (after.read_count - before.read_count) * 16 * kKiB;
    return static_cast<double>(cost) / kDiskSize;
  }

  std::vector<VersionedExtent> list_versions() {
    std::vector<VersionedExtent> versions;
    for (uint64_t offset = 0; offset < kDiskSize;) {
      const LogPage page =
          test::require_success(node.run(engine->read_page(kLogId, {{offset, kDiskSize - offset}})));
      for (const VersionedExtent& extent : page.data.extents) {
        if (!versions.empty() && versions.back().sequence == extent.sequence) {
          versions.back().range.length += extent.range.length;
        } else {
          versions.push_back(extent);
        }
      }
      offset = page.next_offset;
    }
    return versions;
  }

  uint64_t get_defragmented_bytes() const { return engine->get_statistics().defragmented_bytes; }

  std::string expected_contents;
  std::mt19937_64 random{sim::get_seed()};
};

TEST_P(DefragmenterTest, IdleTimeRestoresLocalityWithOneCopyAndKeepsTheVersions) {
  fill_disk();
  overwrite_disk(200);
  ASSERT_GT(measure_read_cost(), 3);
  const std::vector<VersionedExtent> versions = list_versions();

  simulation.run_for(1min);
  EXPECT_LT(measure_read_cost(), 1.3);
  EXPECT_EQ(get_defragmented_bytes(), kDiskSize);
  ASSERT_OK(restart_engine());
  simulation.run_for(1min);
  EXPECT_LT(measure_read_cost(), 1.3);
  EXPECT_EQ(get_defragmented_bytes(), 0);
  EXPECT_TRUE(list_versions() == versions);
}

TEST_P(DefragmenterTest, StartFindsTheFragmentsOfAnEarlierProcess) {
  fill_disk();
  overwrite_disk(200);
  ASSERT_OK(restart_engine());
  engine->advance_commit(kLogId, engine->find_log(kLogId)->get_last_position().sequence);
  simulation.run_for(1min);
  EXPECT_LT(measure_read_cost(), 1.3);
}

TEST_P(DefragmenterTest, SlowWritesCauseAtMostTheirReadCostInRewrites) {
  constexpr uint64_t kRecordCount = 500;
  fill_disk();
  overwrite_disk(kRecordCount, 500ms);
  EXPECT_GT(get_defragmented_bytes(), 2 * kDiskSize);
  EXPECT_LE(get_defragmented_bytes(), kRecordCount * kExtentsPerRecord * (16 * kKiB + 2 * kBlockSize));
}

TEST_P(DefragmenterTest, RegionIsNotRewrittenWhileItIsWrittenRapidly) {
  fill_disk();
  overwrite_disk(400, 10ms);
  EXPECT_EQ(get_defragmented_bytes(), 0);
}

TEST_P(DefragmenterTest, RewritesYieldToTheWritesOfAnotherEngine) {
  EngineOptions other_options = options;
  other_options.directory = "/other";
  ASSERT_OK_AND_ASSIGN(const auto other_engine,
                       node.run(open_test_engine(node.get_runtime(), other_options)));
  other_engine->set_attributes(kLogId, "initial");
  fill_disk();
  overwrite_disk(200);
  disk.get_options().bytes_per_second = 40 * kMiB;
  constexpr uint64_t kWrittenSize = 320 * kMiB;
  constexpr uint64_t kRecordSize = 128 * kKiB;
  for (uint64_t offset = 0; offset < kWrittenSize; offset += kRecordSize) {
    ASSERT_OK(node.run(commit_extent(*other_engine, kLogId, {{offset, kRecordSize}})));
  }
  EXPECT_GT(get_defragmented_bytes(), 0);
  EXPECT_LE(get_defragmented_bytes(), kWrittenSize * flow::kBackgroundShare);

  simulation.run_for(1min);
  EXPECT_LT(measure_read_cost(), 1.3);
}

TEST_P(DefragmenterTest, RewritesWaitForFreeSpace) {
  options.capacity_bytes = 256 * kMiB;
  options.max_segment_size = 2 * kMiB + 64 * kKiB;
  ASSERT_OK(restart_engine());
  fill_disk();
  for (uint64_t offset = 0; engine->get_statistics().used_bytes < 0.89 * options.capacity_bytes;
       offset += kMiB) {
    ASSERT_OK(write_data({offset, kMiB}, offset, kOtherLogId));
  }
  overwrite_disk(64);
  simulation.run_for(1min);
  EXPECT_EQ(get_defragmented_bytes(), 0);
  // Garbage collection sorts what it copies, which may have left nothing to rewrite.
  const bool is_fragmented = measure_read_cost() >= 2.1;

  engine->drop_data(kOtherLogId);
  simulation.run_for(1min);
  EXPECT_TRUE(get_defragmented_bytes() > 0 || !is_fragmented);
  EXPECT_LT(measure_read_cost(), 2.1);
}

INSTANTIATE_TEST_SUITE_P(Sizes, DefragmenterTest, testing::Values(kSectorSize, kBlockSize));

}  // namespace
}  // namespace handoff::engine
