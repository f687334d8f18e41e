#include <numeric>

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The servers are full, and the first data log has records in flight that they refuse.
class RefusedRecordTest : public testing::Test, protected ReplicationCluster {
 protected:
  RefusedRecordTest() : ReplicationCluster(1, {.shard_count = 1, .capacity_bytes = 128 * kMiB}) {}

  void SetUp() override {
    ASSERT_OK(acquire_group(first));
    while (commits.empty() || simulation.run_until([&] { return commits.back().is_ready(); }, 5s)) {
      ASSERT_LT(commits.size(), 128);
      start_next_write();
    }
    start_next_write();
  }

  // The first data log has the even segments.
  static uint64_t get_block_index(uint64_t record_index) {
    return record_index / 4 * 2 * kBlocksPerSegment + record_index % 4 * kBlocksPerRecord;
  }

  static std::vector<uint64_t> list_first_records(size_t record_count) {
    std::vector<uint64_t> indexes(record_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }

  // Record i writes version i + 1.
  void start_next_write() {
    commits.push_back(first.node.call([&] {
      return append_blocks(first.group->get_disk(0), get_block_index(commits.size()), commits.size() + 1,
                           wire::TRAFFIC_CLASS_GUEST, kBlocksPerRecord);
    }));
  }

  Future<Result<>> start_discard(const std::vector<uint64_t>& record_indexes) {
    std::vector<Extent> extents;
    extents.reserve(record_indexes.size());
    for (const uint64_t index : record_indexes) {
      extents.push_back({{get_block_index(index) * kBlockSize, kMiB}, ExtentKind::kZero});
    }
    return first.node.call(
        [&] { return first.group->get_disk(0).append(0, extents, {}, wire::TRAFFIC_CLASS_GUEST); });
  }

  std::vector<Future<Result<>>> commits;
};

TEST_F(RefusedRecordTest, DiscardFreesSpaceAndKeepsItsOrderAmongWrites) {
  const uint64_t last_index = commits.size() - 1;
  std::vector<uint64_t> discarded_indexes = list_first_records(48);
  discarded_indexes.push_back(last_index);
  const auto discarded = start_discard(discarded_indexes);
  const auto overwritten = first.start_write(0, 1000);

  ASSERT_OK(first.run(discarded.wait(), 10s));
  ASSERT_OK(first.run(overwritten.wait(), 10s));
  EXPECT_OK(first.run(commits.back().wait()));
  EXPECT_EQ(first.read_block(0).value(), 1000);
  EXPECT_EQ(first.read_block(1).value(), 0);
  EXPECT_EQ(first.read_block(get_block_index(last_index - 1)).value(), last_index);
  EXPECT_EQ(first.read_block(get_block_index(last_index)).value(), 0);
  expect_identical_replicas();
}

TEST_F(RefusedRecordTest, ThousandsOfSmallDiscardsDoNotBlockALargeOne) {
  for (int count = 0; count < 10'000; ++count) {
    start_discard({400});
  }
  simulation.run_for(3s);

  EXPECT_OK(first.run(start_discard(list_first_records(48)).wait(), 10s));
}

TEST_F(RefusedRecordTest, DiscardStartsNoEpochWithoutAQuorum) {
  storage.get_node(1).kill();
  storage.get_node(2).kill();
  start_discard({400});
  simulation.run_for(1500ms);

  EXPECT_TRUE(first.can_serve());
}

TEST_F(RefusedRecordTest, DiscardThatFreesNothingCostsOneEpoch) {
  const uint64_t epoch = first.group->get_epoch();
  const auto discarded = start_discard({400});
  simulation.run_for(1min);

  EXPECT_FALSE(discarded.is_ready());
  EXPECT_EQ(first.group->get_epoch(), epoch + 3);
  EXPECT_TRUE(first.can_serve());
}

// Server 0 is smaller, and lacks committed records that it has no room for.
class LaggingFullServerTest : public RefusedRecordTest {
 protected:
  LaggingFullServerTest() {
    storage.get_options(0).capacity_bytes = 96 * kMiB;
    storage.restart_server(0);
  }
};

TEST_F(LaggingFullServerTest, ReadsContinueWhileAnEpochStartCannotCommit) {
  const uint64_t epoch = first.group->get_epoch();
  storage.get_node(2).kill();
  start_discard({400});
  simulation.run_for(10s);

  ASSERT_GT(first.group->get_epoch(), epoch);
  EXPECT_TRUE(first.can_serve());
  EXPECT_EQ(first.read_block(0).value(), 1);
}

// Server 2 is larger, and stores the records that the other two refuse.
class OneLargerServerTest : public RefusedRecordTest {
 protected:
  OneLargerServerTest() {
    storage.get_options(2).capacity_bytes = 256 * kMiB;
    storage.restart_server(2);
  }
};

TEST_F(OneLargerServerTest, TakeoverNeedsNoSpaceForRecordsThatNeverCommitted) {
  simulation.run_for(5s);
  ASSERT_GT(get_replica_state(2, get_data_log()).last().sequence(),
            get_replica_state(0, get_data_log()).last().sequence());
  crash_host(first);

  ASSERT_OK(acquire_group(second, wire::OPEN_MODE_TAKEOVER));
  const uint64_t last_committed_index = commits.size() - 3;
  EXPECT_EQ(second.read_block(get_block_index(last_committed_index)).value(), last_committed_index + 1);
  EXPECT_EQ(second.read_block(get_block_index(last_committed_index + 1)).value(), 0);
  expect_identical_replicas();
}

TEST_F(RefusedRecordTest, TakeoverSucceedsIfNoServerHasTheRefusedRecords) {
  simulation.run_for(5s);
  crash_host(first);

  ASSERT_OK(acquire_group(second, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second.read_block(0).value(), 1);
}

}  // namespace
}  // namespace handoff::replication
