#include <gmock/gmock.h>

#include "base/io/combinators.h"
#include "protocol/limits.h"
#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

using EngineTest = EngineFixture;
using testing::ElementsAre;

constexpr ByteRange kBlock{0, kBlockSize};
constexpr auto kBulk = wire::TRAFFIC_CLASS_WRITEBACK;

TEST_F(EngineTest, ReadsOnlyAppliedDataAndCommitsWithoutASync) {
  ASSERT_OK(write_data(kBlock, 1));
  ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {kBlock}, 2), kBulk));
  ASSERT_OK(wait_until_durable());
  EXPECT_TRUE(has_data(kBlock, 1));

  const uint64_t sync_count = disk.get_statistics().sync_count;
  engine->advance_commit(kLogId, Sequence(2));
  EXPECT_TRUE(has_data(kBlock, 2));
  EXPECT_EQ(disk.get_statistics().sync_count, sync_count);
}

TEST_F(EngineTest, CommitsConcurrentRecordsWithOneWriteAndOneSync) {
  simulation.run_for(10s);
  const sim::DiskStatistics initial = disk.get_statistics();
  const uint64_t durable_counter = engine->get_durable_counter();
  for (const LogId log_id : {kLogId, kOtherLogId, kLogId}) {
    ASSERT_OK(engine->append_record(log_id, make_next_record(*engine, log_id, {kBlock}), kBulk));
  }
  ASSERT_OK(node.run(engine->wait_until_durable(kLogId, kBulk)));
  EXPECT_EQ(disk.get_statistics().write_count, initial.write_count + 1);
  EXPECT_EQ(disk.get_statistics().written_bytes, initial.written_bytes + 4 * kBlockSize);
  EXPECT_EQ(disk.get_statistics().sync_count, initial.sync_count + 1);
  EXPECT_EQ(engine->get_durable_counter(), durable_counter + 1);
}

TEST_F(EngineTest, DoesNothingWhenIdle) {
  ASSERT_OK(write_data(kBlock, 1));
  simulation.run_for(10s);
  EXPECT_EQ(node.get_executor().get_next_deadline(), kNoDeadline);
  EXPECT_LT(disk.get_used_bytes(), 15 * kMiB);
}

TEST_F(EngineTest, RejectsMalformedRequestsWithoutAnEffect) {
  const Buffer block = sim::generate_test_data(kBlockSize, 1);
  const std::vector<Record> records = {
      {{{Epoch(1), Sequence(2)}}},
      {{{Epoch(1), Sequence(1)}, {{kBlock}}}},
      {{{Epoch(1), Sequence(1)}, {{{1, kBlockSize}}}}, block},
      {{{Epoch(1), Sequence(1)}, {{{kMaxDiskSize, kBlockSize}}}}, block},
      {{{Epoch(1), Sequence(1)}, {{kBlock}, {kBlock, ExtentKind::kZero}}}, block},
      {{{Epoch(1), Sequence(1)}, {{kBlock, ExtentKind::kUnallocated}}}},
      {{{Epoch(1), Sequence(1)}, {}, std::string(wire::kMaxMetadataSize + 1, 'm')}},
      make_next_record(*engine, kLogId, {{0, 2 * kMiB}}),
  };
  for (const Record& record : records) {
    EXPECT_ERROR(engine->append_record(kLogId, record, kBulk), ErrorCode::kInvalidArgument);
  }
  EXPECT_TRUE(engine->find_log(kLogId)->tail.empty());
  EXPECT_ERROR(node.run(engine->read(kLogId, {0, 0})), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(node.run(engine->read(kLogId, {0, kGiB})), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(node.run(engine->read(LogId(99), kBlock)), ErrorCode::kNotFound);
  EXPECT_ERROR(node.run(engine->read_tail_record(kLogId, Sequence(1))), ErrorCode::kNotFound);
  EXPECT_THAT(engine->list_logs(kLogId, 10), ElementsAre(kOtherLogId));
}

TEST_F(EngineTest, ReadsOneBlockOfALargeRecord) {
  ASSERT_OK(write_data({0, kMiB}, 1));
  simulation.run_for(10s);
  const uint64_t read_bytes = disk.get_statistics().read_bytes;
  ASSERT_OK_AND_ASSIGN(const ExtentData data, node.run(engine->read(kLogId, {64 * kKiB, kBlockSize})));
  EXPECT_EQ(concatenate_buffers(data.payload).as_string_view(),
            sim::generate_test_data(kMiB, 1).slice(64 * kKiB, kBlockSize).as_string_view());
  EXPECT_EQ(disk.get_statistics().read_bytes, read_bytes + kBlockSize);
}

TEST_F(EngineTest, UrgentRecordAndItsPredecessorPassOtherLogsBulkRecords) {
  disk.get_options().bytes_per_second = kGiB;
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(
        engine->append_record(kOtherLogId, make_next_record(*engine, kOtherLogId, {{0, 256 * kKiB}}), kBulk));
  }
  ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {kBlock}), kBulk));
  simulation.run_for(2ms);
  ASSERT_OK(engine->append_record(kLogId, {{{Epoch(1), Sequence(2)}}}, wire::TRAFFIC_CLASS_SWITCHOVER));
  simulation.run_for(4ms);
  EXPECT_EQ(engine->find_durable_log(kLogId)->tail.size(), 2);
  EXPECT_LT(engine->find_durable_log(kOtherLogId)->tail.size(), 25);
}

TEST_F(EngineTest, BatchesGrowWhenSyncsBecomeSlow) {
  disk.get_options().sync_latency = 10ms;
  const auto append_records = [&] {
    const uint64_t durable_counter = engine->get_durable_counter();
    const Record record = make_next_record(*engine, kLogId, {{0, 256 * kKiB}});
    for (Sequence sequence{1}; sequence <= 200; ++sequence) {
      EXPECT_OK(engine->append_record(kLogId, {{{Epoch(1), sequence}, record.header.extents}, record.payload},
                                      kBulk));
    }
    engine->drop_data(kLogId);
    EXPECT_OK(wait_until_durable());
    return engine->get_durable_counter() - durable_counter;
  };
  append_records();
  append_records();
  EXPECT_LT(append_records(), 50);
}

TEST_F(EngineTest, LowestClassDoesNotStarve) {
  disk.get_options().bytes_per_second = kGiB;
  ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {kBlock}),
                                  wire::TRAFFIC_CLASS_PREFETCH));
  for (int index = 0; index < 50; ++index) {
    ASSERT_OK(engine->append_record(kOtherLogId, make_next_record(*engine, kOtherLogId, {{0, kMiB}}),
                                    wire::TRAFFIC_CLASS_GUEST));
  }
  simulation.run_for(10ms);
  EXPECT_EQ(engine->find_durable_log(kLogId)->tail.size(), 1);
}

TEST_F(EngineTest, StalledDeviceStopsBulkTrafficFirst) {
  disk.set_stalled(true);
  for (int index = 0; engine->has_capacity(kBulk); ++index) {
    ASSERT_LT(index, 64);
    ASSERT_OK(engine->append_record(kLogId, make_next_record(*engine, kLogId, {{0, kMiB}}), kBulk));
  }
  EXPECT_TRUE(engine->has_capacity(wire::TRAFFIC_CLASS_GUEST));
  EXPECT_ERROR(node.run(run_with_timeout(engine->wait_for_capacity(kBulk), 1s, "wait")), ErrorCode::kTimeout);
  disk.set_stalled(false);
  EXPECT_OK(node.run(engine->wait_for_capacity(kBulk)));
}

TEST_F(EngineTest, DiscardsTheWholeDiskWithOneBlock) {
  ASSERT_OK(write_data({kTiB, kMiB}, 1));
  const uint64_t written_bytes = disk.get_statistics().written_bytes;
  ASSERT_OK(node.run(commit_extent(*engine, kLogId, {{kMiB, kMaxDiskSize - kMiB}, ExtentKind::kZero})));
  EXPECT_EQ(disk.get_statistics().written_bytes, written_bytes + kBlockSize);
  ASSERT_OK(write_data({2 * kMiB, kSectorSize}, 2));
  ASSERT_OK(write_data({2 * kMiB + kSectorSize, kSectorSize}, 3));
  simulation.run_for(10s);

  ASSERT_OK_AND_ASSIGN(const auto extents, node.run(engine->read_allocation(kLogId, {0, kMaxDiskSize})));
  EXPECT_THAT(extents,
              ElementsAre(Extent{{0, kMiB}, ExtentKind::kUnallocated},
                          Extent{{kMiB, kMiB}, ExtentKind::kZero}, Extent{{2 * kMiB, kKiB}},
                          Extent{{2 * kMiB + kKiB, kMaxDiskSize - 2 * kMiB - kKiB}, ExtentKind::kZero}));
  EXPECT_EQ(engine->get_statistics().live_bytes, kKiB);
}

TEST_F(EngineTest, CopiesAFragmentedLogInPages) {
  constexpr uint64_t kRecordSpan = 2 * kMiB;
  for (uint64_t index = 0; index < 3; ++index) {
    Record record{{{Epoch(1), Sequence(index + 1)}}, sim::generate_test_data(kMiB, index)};
    for (uint64_t offset = 0; offset < kRecordSpan; offset += 2 * kSectorSize) {
      record.header.extents.push_back({{index * kRecordSpan + offset, kSectorSize}});
    }
    ASSERT_OK(engine->append_record(kLogId, record, kBulk));
  }
  ASSERT_OK(write_data({kTiB, kMiB}, 3));
  ASSERT_OK_AND_ASSIGN(const auto allocation, node.run(engine->read_allocation(kLogId, {0, kMaxDiskSize})));
  EXPECT_LE(allocation.back().range.end(), kRecordSpan);

  ASSERT_OK_AND_ASSIGN(const LogExport snapshot, node.run(engine->export_log(kLogId)));
  ASSERT_OK_AND_ASSIGN(auto import, engine->begin_import(kOtherLogId));
  for (uint64_t offset = 0; offset < kMaxDiskSize;) {
    ASSERT_OK_AND_ASSIGN(
        const LogPage page,
        node.run(engine->read_page(kLogId, {{offset, kMaxDiskSize - offset}, Sequence(0), kMiB})));
    ASSERT_OK(node.run(import->add_page(page.data)));
    offset = page.next_offset;
  }
  EXPECT_ERROR(import->install_log(snapshot), ErrorCode::kFailedPrecondition);
  ASSERT_OK(node.run(import->flush_pages()));
  ASSERT_OK(import->install_log(snapshot));
  ASSERT_OK(wait_until_durable(kOtherLogId));
  import.reset();

  ASSERT_OK(restart_engine());
  EXPECT_TRUE(has_data({kTiB, kMiB}, 3, kOtherLogId));
  ASSERT_OK_AND_ASSIGN(const ExtentData data, node.run(engine->read(kOtherLogId, {0, 2 * kRecordSpan})));
  EXPECT_EQ(data.extents.size(), 8192);
  EXPECT_TRUE(concatenate_buffers(data.payload)
                  .as_string_view()
                  .ends_with(sim::generate_test_data(kMiB, 1).as_string_view()));
}

TEST_F(EngineTest, DropsAPageThatOutlivesItsImport) {
  ASSERT_OK(write_data(kBlock, 1));
  ASSERT_OK_AND_ASSIGN(auto import, engine->begin_import(kLogId));
  disk.set_stalled(true);
  EXPECT_ERROR(node.run(run_with_timeout(import->add_page({{{kBlock, ExtentKind::kZero, Sequence(2)}}}), 1ms,
                                         "the page")),
               ErrorCode::kTimeout);
  import.reset();
  disk.set_stalled(false);
  simulation.run_for(1s);
  EXPECT_TRUE(has_data(kBlock, 1));
}

TEST_F(EngineTest, RefusesAnImportThatIsIncompleteOrOutdated) {
  ASSERT_OK(write_data(kBlock, 1));
  ASSERT_OK_AND_ASSIGN(auto import, engine->begin_import(kLogId));
  EXPECT_ERROR(import->install_log({}), ErrorCode::kFailedPrecondition);
  EXPECT_ERROR(
      import->install_log({{.applied = {Epoch(1), Sequence(5)}}, {Record{{{Epoch(1), Sequence(7)}}}}}),
      ErrorCode::kInvalidArgument);
  EXPECT_ERROR(node.run(import->add_page({.extents = {{kBlock}}})), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(import->install_log({{.applied = {Epoch(1), Sequence(5)}}}), ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(has_data(kBlock, 1));

  ASSERT_OK_AND_ASSIGN(import, engine->begin_import(kLogId));
  ASSERT_OK(write_data(kBlock, 2));
  EXPECT_ERROR(node.run(import->add_page({{{kBlock, ExtentKind::kZero, Sequence(4)}}})),
               ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(has_data(kBlock, 2));

  ASSERT_OK_AND_ASSIGN(import, engine->begin_import(kLogId));
  engine->drop_data(kLogId);
  EXPECT_ERROR(import->install_log({{.applied = {Epoch(1), Sequence(5)}}}), ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace handoff::engine
