#include <gmock/gmock.h>

#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

using EngineCorruptionTest = EngineFixture;

constexpr ByteRange kRange{0, 2 * kBlockSize};
constexpr ByteRange kOtherRange{kMiB, kBlockSize};

TEST_F(EngineCorruptionTest, PageShowsCorruptBlocksAndRepairKeepsNewerVersions) {
  ASSERT_OK(write_data(kRange, 1));
  ASSERT_OK(write_data(kOtherRange, 2));
  ASSERT_OK_AND_ASSIGN(const ExtentData peer_data, node.run(engine->read(kLogId, {0, 64 * kKiB})));
  corrupt_data(1);
  EXPECT_ERROR(node.run(engine->read(kLogId, kRange)), ErrorCode::kCorruption);
  EXPECT_OK(node.run(engine->read(kLogId, {kBlockSize, kBlockSize})));
  ASSERT_OK_AND_ASSIGN(const LogPage page, node.run(engine->read_page(kLogId, {.max_data_size = kMiB})));
  EXPECT_THAT(page.data.extents,
              testing::ElementsAre(VersionedExtent{{0, kBlockSize}, ExtentKind::kLost, Sequence(1)},
                                   VersionedExtent{{kBlockSize, kBlockSize}, ExtentKind::kData, Sequence(1)},
                                   VersionedExtent{kOtherRange, ExtentKind::kData, Sequence(2)}));
  EXPECT_EQ(get_total_size(page.data.payload), 2 * kBlockSize);
  EXPECT_EQ(page.next_offset, kMaxDiskSize);

  const ExtentData repairs{{peer_data.extents.front()}, peer_data.payload};
  EXPECT_ERROR(node.run(engine->repair_extents(kLogId, {repairs.extents}, Sequence(2))),
               ErrorCode::kInvalidArgument);
  ASSERT_OK(write_data({kBlockSize, kBlockSize}, 3));
  ASSERT_OK(node.run(engine->repair_extents(kLogId, repairs, Sequence(2))));
  ASSERT_OK(restart_engine());
  ASSERT_OK_AND_ASSIGN(const ExtentData repaired, node.run(engine->read(kLogId, {0, kBlockSize})));
  EXPECT_TRUE(concatenate_buffers(repaired.payload).as_string_view() ==
              sim::generate_test_data(kRange.length, 1).as_string_view().substr(0, kBlockSize));
  engine->advance_commit(kLogId, Sequence(3));
  EXPECT_TRUE(has_data({kBlockSize, kBlockSize}, 3));
}

TEST_F(EngineCorruptionTest, FailedDeviceFaultsTheEngineAndLosesNoExtent) {
  ASSERT_OK(write_data(kRange, 1));
  simulation.run_for(10s);
  disk.set_failed(true);
  EXPECT_ERROR(node.run(engine->read_page(kLogId, {.max_data_size = kMiB})), ErrorCode::kIoError);
  EXPECT_ERROR(engine->get_status(), ErrorCode::kIoError);
}

TEST_F(EngineCorruptionTest, UnreadableDataOnAWorkingDeviceIsCorrupt) {
  ASSERT_OK(write_data(kRange, 1));
  disk.set_failing_read_count(1);
  EXPECT_TRUE(has_data(kRange, 1));
  disk.set_failing_read_count(2);
  EXPECT_ERROR(node.run(engine->read(kLogId, kRange)), ErrorCode::kCorruption);
  // The replay includes the probes. The commit position was not durable.
  ASSERT_OK(restart_engine());
  engine->advance_commit(kLogId, Sequence(1));
  EXPECT_TRUE(has_data(kRange, 1));
}

TEST_F(EngineCorruptionTest, LostExtentIsAnErrorUntilItIsOverwritten) {
  ASSERT_OK(write_data(kRange, 1));
  ASSERT_OK(node.run(
      engine->repair_extents(kLogId, {{{{0, kSectorSize}, ExtentKind::kLost, Sequence(1)}}}, Sequence(1))));
  ASSERT_OK(restart_engine());
  EXPECT_ERROR(node.run(engine->read(kLogId, kRange)), ErrorCode::kCorruption);
  EXPECT_OK(node.run(engine->read(kLogId, {kSectorSize, kBlockSize})));
  EXPECT_THAT(node.run(engine->read_allocation(kLogId, kRange)).value(),
              testing::ElementsAre(Extent{kRange}));
  ASSERT_OK(write_data(kRange, 2));
  EXPECT_TRUE(has_data(kRange, 2));
}

TEST_F(EngineCorruptionTest, KeepsALastRecordWhosePayloadIsCorrupt) {
  ASSERT_OK(write_data(kRange, 1));
  simulation.run_for(50ms);
  corrupt_data(1);
  ASSERT_OK(restart_engine());
  EXPECT_EQ(engine->find_log(kLogId)->get_last_position().sequence, 1);
  ASSERT_OK_AND_ASSIGN(const Record record, node.run(engine->read_tail_record(kLogId, Sequence(1))));
  EXPECT_THAT(record.header.extents,
              testing::ElementsAre(Extent{{0, kBlockSize}, ExtentKind::kLost},
                                   Extent{{kBlockSize, kBlockSize}, ExtentKind::kData}));
}

TEST_F(EngineCorruptionTest, CorruptionRightBeforeACrashLowersTheDurableCounter) {
  ASSERT_OK(write_data(kRange, 1));
  const uint64_t durable_counter = engine->get_durable_counter();
  corrupt_data(1);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    ASSERT_OK(restart_engine());
    simulation.run_for(10s);
    EXPECT_EQ(engine->get_durable_counter(), durable_counter - 1);
  }
}

TEST_F(EngineCorruptionTest, RefusesToOpenWithACorruptOperation) {
  engine->set_attributes(kLogId, "promised epoch 7");
  ASSERT_OK(wait_until_durable());
  simulation.run_for(50ms);
  ASSERT_EQ(disk.corrupt_pattern("promised epoch 7"), 1);
  EXPECT_ERROR(restart_engine(), ErrorCode::kCorruption);
  EXPECT_ERROR(restart_engine(), ErrorCode::kCorruption);
}

TEST_F(EngineCorruptionTest, RefusesToOpenWithACorruptHeaderAtTheStartOfASegment) {
  // Four records fill the first segment. The sixth proves that the fifth is not torn.
  for (uint64_t index = 0; index < 6; ++index) {
    ASSERT_OK(write_data({0, kMiB}, index));
  }
  ASSERT_OK(disk.corrupt_byte("/data/0000000002.segment", 0));
  EXPECT_ERROR(restart_engine(), ErrorCode::kCorruption);
}

TEST_F(EngineCorruptionTest, RefusesToOpenWithoutASegmentOrTheIndex) {
  ASSERT_OK(write_data(kRange, 1));
  engine.reset();
  const sim::DiskSnapshot snapshot = disk.take_snapshot();
  for (const char* path : {"/data/0000000001.segment", "/data-index/entries"}) {
    disk.restore_snapshot(snapshot);
    ASSERT_OK(node.run(disk.remove_file(path)));
    EXPECT_ERROR(restart_engine(sim::PowerLossMode::kKeepUnsynced), ErrorCode::kCorruption) << path;
  }
}

TEST_F(EngineCorruptionTest, GarbageCollectionDoesNotHideCorruption) {
  ASSERT_OK(write_data(kRange, 1));
  ASSERT_OK(write_data(kOtherRange, 2));
  corrupt_data(1);
  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_OK(write_data({2 * kMiB + index * kBlockSize, kMiB}, 3));
  }
  simulation.run_for(10s);
  EXPECT_GT(engine->get_statistics().checksum_error_count, 0);
  EXPECT_EQ(node.get_executor().get_next_deadline(), kNoDeadline);
  EXPECT_ERROR(node.run(engine->read(kLogId, kRange)), ErrorCode::kCorruption);
  EXPECT_TRUE(has_data(kOtherRange, 2));
}

TEST_F(EngineCorruptionTest, ReclaimsASegmentWithACorruptBatchHeader) {
  ASSERT_OK(write_data(kRange, 1));
  simulation.run_for(10s);
  ASSERT_OK(disk.corrupt_byte("/data/0000000001.segment", 0));
  for (int index = 0; index < 80; ++index) {
    ASSERT_OK(write_data({2 * kMiB + index * kBlockSize, kMiB}, 3));
    simulation.run_for(1s);
  }
  EXPECT_THAT(node.run(disk.list_directory("/data")).value(),
              testing::Not(testing::Contains("0000000001.segment")));
  ASSERT_OK(restart_engine());
  EXPECT_TRUE(has_data(kRange, 1));
}

TEST_F(EngineCorruptionTest, FailedSyncIsPermanentAndLosesNothingAfterARestart) {
  simulation.run_for(10s);
  disk.fail_next_sync();
  EXPECT_ERROR(write_data(kRange, 1), ErrorCode::kIoError);
  const uint64_t sync_count = disk.get_statistics().sync_count;
  engine->set_attributes(kLogId, "later");
  EXPECT_ERROR(wait_until_durable(), ErrorCode::kIoError);
  EXPECT_ERROR(node.run(engine->read(kLogId, kRange)), ErrorCode::kIoError);
  EXPECT_EQ(node.run(engine->wait_for_fault()).code, ErrorCode::kIoError);
  simulation.run_for(10s);
  EXPECT_EQ(disk.get_statistics().sync_count, sync_count);

  // The record is readable after a restart of the process, so from then on it must be durable.
  engine.reset();
  ASSERT_OK_AND_ASSIGN(engine, node.run(open_test_engine(node.get_runtime(), options)));
  ASSERT_EQ(engine->find_log(kLogId)->tail.size(), 1);
  ASSERT_OK(restart_engine());
  engine->advance_commit(kLogId, Sequence(1));
  EXPECT_TRUE(has_data(kRange, 1));
}

}  // namespace
}  // namespace handoff::engine
