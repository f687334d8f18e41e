#include <numeric>

#include "replication/repair/replica_calls.h"
#include "replication/replicated_volume.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// The servers are full, and the first data log has records in flight that they refuse.
class RefusedRecordTest : public testing::Test, protected ReplicationCluster {
 protected:
  RefusedRecordTest() : ReplicationCluster(1, {.shard_count = 1, .capacity_bytes = 128 * kMiB}) {}

  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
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
    commits.push_back(first_host.node.call([&] {
      return append_blocks(first_host.group->get_disk(0), get_block_index(commits.size()), commits.size() + 1,
                           wire::TRAFFIC_CLASS_GUEST, kBlocksPerRecord);
    }));
  }

  Future<Result<>> start_discard(const std::vector<uint64_t>& record_indexes) {
    std::vector<Extent> extents;
    extents.reserve(record_indexes.size());
    for (const uint64_t index : record_indexes) {
      extents.push_back({{get_block_index(index) * kBlockSize, kMiB}, ExtentKind::kZero});
    }
    return first_host.node.call(
        [&] { return first_host.group->get_disk(0).append(0, extents, {}, wire::TRAFFIC_CLASS_GUEST); });
  }

  std::vector<Future<Result<>>> commits;
};

TEST_F(RefusedRecordTest, DiscardFreesSpaceAndKeepsItsOrderAmongWrites) {
  const uint64_t last_index = commits.size() - 1;
  std::vector<uint64_t> discarded_indexes = list_first_records(48);
  discarded_indexes.push_back(last_index);
  const auto discarded = start_discard(discarded_indexes);
  const auto overwritten = first_host.start_write(0, 1000);

  ASSERT_OK(first_host.run(discarded.wait(), 10s));
  ASSERT_OK(first_host.run(overwritten.wait(), 10s));
  EXPECT_OK(first_host.run(commits.back().wait()));
  EXPECT_EQ(first_host.read_block(0).value(), 1000);
  EXPECT_EQ(first_host.read_block(1).value(), 0);
  EXPECT_EQ(first_host.read_block(get_block_index(last_index - 1)).value(), last_index);
  EXPECT_EQ(first_host.read_block(get_block_index(last_index)).value(), 0);
  expect_identical_replicas();
}

TEST_F(RefusedRecordTest, ThousandsOfSmallDiscardsDoNotBlockALargeOne) {
  for (int count = 0; count < 10'000; ++count) {
    start_discard({400});
  }
  simulation.run_for(3s);

  EXPECT_OK(first_host.run(start_discard(list_first_records(48)).wait(), 10s));
}

TEST_F(RefusedRecordTest, DiscardsAreAdmittedBehindARefusedBacklogUpToALimit) {
  for (int count = 0; count < 40; ++count) {
    start_next_write();
  }
  const auto wait_for_capacity = [&] {
    return first_host.run(first_host.group->get_disk(0).wait_for_capacity(0, 0, wire::TRAFFIC_CLASS_GUEST),
                          1s);
  };
  const Duration start_time = simulation.get_elapsed_time();
  for (int count = 0; count < 5000; ++count) {
    ASSERT_OK(wait_for_capacity());
    start_discard({400});
  }
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 5s);

  for (size_t count = 5000; count < kMaxDiscardBacklogCount; ++count) {
    start_discard({400});
  }
  EXPECT_ERROR(wait_for_capacity(), ErrorCode::kNoSpace);
}

// The leader has no senders while it withdraws the refused records.
TEST_F(RefusedRecordTest, RequestsWaitForCapacityBetweenTwoEpochs) {
  const Epoch epoch = first_host.group->get_epoch();
  const auto discarded = start_discard(list_first_records(48));
  const auto request_capacity = [&]() -> Task<Result<>> {
    while (!discarded.is_ready()) {
      CO_RETURN_IF_ERROR(
          co_await first_host.group->get_disk(0).wait_for_capacity(0, 0, wire::TRAFFIC_CLASS_GUEST));
      co_await sleep_for(50us);
    }
    co_return co_await discarded.wait();
  };

  EXPECT_OK(first_host.run(request_capacity(), 10s));
  EXPECT_GT(first_host.group->get_epoch(), epoch);
}

TEST_F(RefusedRecordTest, OwnerSurvivesALateFenceBetweenTwoEpochs) {
  const Epoch epoch = first_host.group->get_epoch();
  const auto discarded = start_discard(list_first_records(48));
  ReplicatedLog& log = *static_cast<ReplicatedVolume&>(first_host.group->get_disk(0)).get_logs().front();
  ASSERT_TRUE(simulation.run_until([&] { return log.get_replicas().get_epoch() > epoch; }, 10s));
  partition_servers(first_host, {1, 2});
  fence_replica(0, epoch + 100);
  simulation.run_for(2s);
  heal_and_drop_traffic(first_host);

  EXPECT_OK(first_host.run(discarded.wait(), 30s));
}

TEST_F(RefusedRecordTest, DiscardStartsNoEpochWithoutAQuorum) {
  storage.get_node(1).kill();
  storage.get_node(2).kill();
  start_discard({400});
  simulation.run_for(1500ms);

  EXPECT_TRUE(first_host.can_serve());
}

TEST_F(RefusedRecordTest, DiscardThatFreesNothingCostsOneEpoch) {
  const Epoch epoch = first_host.group->get_epoch();
  const auto discarded = start_discard({400});
  simulation.run_for(1min);

  EXPECT_FALSE(discarded.is_ready());
  EXPECT_EQ(first_host.group->get_epoch(), epoch + 3);
  EXPECT_TRUE(first_host.can_serve());
}

// The refused write is small enough to share an append with the discard, which the servers then store without
// an acknowledgement.
class SmallRefusedRecordTest : public RefusedRecordTest {
 protected:
  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
    while (commits.size() < 80) {
      start_next_write();
      ASSERT_OK(first_host.run(commits.back().wait()));
    }
    constexpr uint64_t kBlocksPerWrite = 4;
    for (uint64_t index = 0; simulation.run_until([&] { return commits.back().is_ready(); }, 5s); ++index) {
      ASSERT_LT(index, 10'000);
      const uint64_t offset = 80 * kBlocksPerRecord + index * kBlocksPerWrite;
      const uint64_t block_index = get_block_index(offset / kBlocksPerRecord) + offset % kBlocksPerRecord;
      commits.push_back(first_host.node.call([&] {
        return append_blocks(first_host.group->get_disk(0), block_index, 1, wire::TRAFFIC_CLASS_GUEST,
                             kBlocksPerWrite);
      }));
    }
  }
};

TEST_F(SmallRefusedRecordTest, DiscardFreesSpace) {
  const auto discarded = start_discard(list_first_records(48));
  ASSERT_OK(first_host.run(discarded.wait(), 10s));
  EXPECT_OK(first_host.run(commits.back().wait()));
  // A server that had no room for a committed write receives the discard only through a repair.
  EXPECT_OK(storage.get_admin_node().run(repair::synchronize_log(storage.get_admin_pool(), get_data_log())));
  expect_identical_replicas();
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
  const Epoch epoch = first_host.group->get_epoch();
  storage.get_node(2).kill();
  start_discard({400});
  simulation.run_for(10s);

  ASSERT_GT(first_host.group->get_epoch(), epoch);
  EXPECT_TRUE(first_host.can_serve());
  EXPECT_EQ(first_host.read_block(0).value(), 1);
}

// Server 0 is full and lacks committed records. No record is in flight, and server 2 is down.
class CleanRestartTest : public RefusedRecordTest {
 protected:
  CleanRestartTest() {
    storage.get_options(0).capacity_bytes = 64 * kMiB;
    storage.restart_server(0);
  }

  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
    while (commits.size() < 80) {
      start_next_write();
      ASSERT_OK(first_host.run(commits.back().wait()));
    }
    storage.get_node(2).kill();
  }

  Result<> restart_owner() {
    const Epoch epoch = first_host.group->get_epoch();
    wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
    first_host.restart_process();
    first_host.open_group(layout);
    return first_host.run(first_host.group->reacquire_after_restart(epoch, std::move(checkpoints)), 10s);
  }
};

TEST_F(CleanRestartTest, ReadsContinueWhileTheEpochStartCannotCommit) {
  // The second restart finds the uncommitted epoch start of the first.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_OK(restart_owner());
    EXPECT_EQ(first_host.read_block(get_block_index(commits.size() - 1)).value(), commits.size());
  }
  const auto written = first_host.start_write(0, 1000);
  simulation.run_for(5s);
  EXPECT_FALSE(written.is_ready());

  storage.restart_server(2);
  ASSERT_OK(first_host.run(written.wait()));
  EXPECT_EQ(first_host.read_block(0).value(), 1000);
}

TEST_F(CleanRestartTest, RecoveredWriteMustCommitBeforeAnyRead) {
  start_next_write();
  simulation.run_for(1s);
  EXPECT_ERROR(restart_owner(), ErrorCode::kTimeout);
}

TEST_F(CleanRestartTest, SizeRecordMustCommitBeforeAnyRead) {
  resize_disk(2 * kGiB);
  // The second restart finds the uncommitted size record of the first.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_ERROR(restart_owner(), ErrorCode::kTimeout);
  }

  storage.restart_server(2);
  EXPECT_OK(first_host.run(first_host.group->wait_until_serving()));
}

TEST_F(CleanRestartTest, TakeoverThatCannotStartItsEpochKeepsTheOwner) {
  const Epoch epoch = first_host.group->get_epoch();
  EXPECT_ERROR(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER), ErrorCode::kFailedPrecondition);
  simulation.run_for(10s);
  ASSERT_TRUE(first_host.node.call([&] { return first_host.group->can_serve(); }));
  EXPECT_EQ(first_host.group->get_epoch(), epoch);
  EXPECT_EQ(first_host.read_block(get_block_index(commits.size() - 1)).value(), commits.size());

  storage.restart_server(2);
  simulation.run_for(5s);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(get_block_index(commits.size() - 1)).value(), commits.size());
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
  crash_host(first_host);

  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  const uint64_t last_committed_index = commits.size() - 3;
  EXPECT_EQ(second_host.read_block(get_block_index(last_committed_index)).value(), last_committed_index + 1);
  EXPECT_EQ(second_host.read_block(get_block_index(last_committed_index + 1)).value(), 0);
  expect_identical_replicas();
}

// Server 1 is full, and the owner does not reach server 2. A repair copies the last records from server 0 to
// server 2, so that an export finds them on a quorum.
class ExportedTailTest : public RefusedRecordTest {
 protected:
  ExportedTailTest() {
    for (const size_t index : {0, 2}) {
      storage.get_options(index).capacity_bytes = 512 * kMiB;
      storage.restart_server(index);
    }
    partition_servers(first_host, {2});
  }

  void SetUp() override {
    RefusedRecordTest::SetUp();
    simulation.run_for(1s);
    reset_connections(storage.get_admin_node());
    simulation.run_for(10ms);
    ASSERT_OK(
        storage.get_admin_node().run(repair::synchronize_log(storage.get_admin_pool(), get_data_log())));
    exported_position = get_replica_state(2, get_data_log()).last();
    ASSERT_GT(exported_position.sequence(), get_replica_state(1, get_data_log()).last().sequence());
  }

  Result<wire::LogStatus> read_as_export(size_t server_index) {
    wire::ReadRequest request;
    *request.mutable_minimum() = exported_position;
    request.set_length(kBlockSize);
    const repair::ReplicaCaller caller(storage.get_admin_pool(), get_data_log());
    ASSIGN_OR_RETURN(const auto reply, storage.get_admin_node().run(caller.call(
                                           storage.get_server(server_index), wire::kRead, request)));
    return reply.status();
  }

  void expect_writes_after_the_partition(const Future<Result<>>& discarded) {
    heal_and_drop_traffic(first_host);
    ASSERT_OK(first_host.run(discarded.wait()));
    EXPECT_OK(first_host.write_block(0, 1000));
    EXPECT_EQ(first_host.read_block(1).value(), 0);
    EXPECT_EQ(first_host.read_block(get_block_index(commits.size() - 1)).value(), commits.size());
  }

  wire::LogPosition exported_position;
};

TEST_F(ExportedTailTest, OwnerKeepsTheRecordsThatAnExportHasApplied) {
  ASSERT_EQ(read_as_export(0).value(), wire::LOG_STATUS_OK);
  ASSERT_EQ(read_as_export(2).value(), wire::LOG_STATUS_OK);
  const Epoch epoch = first_host.group->get_epoch();
  const auto discarded = start_discard(list_first_records(48));
  simulation.run_for(20s);
  EXPECT_EQ(first_host.group->get_epoch(), epoch + 3);

  expect_writes_after_the_partition(discarded);
}

TEST_F(ExportedTailTest, DiscardDoesNotWaitForTheOnlyReplicaThatHasAppliedThem) {
  // Server 2 would have its copy checked by server 0, which applies the records there too.
  simulation.get_topology().partition_nodes({&storage.get_node(2)}, {&storage.get_node(0)});
  std::ignore = read_as_export(2);
  reset_connections(storage.get_node(2));
  simulation.run_for(10ms);
  ASSERT_EQ(get_replica_state(2, get_data_log()).committed().sequence(), exported_position.sequence());
  const auto discarded = start_discard(list_first_records(48));
  ASSERT_OK(first_host.run(discarded.wait(), 20s));

  expect_writes_after_the_partition(discarded);
  simulation.run_for(30s);
  storage.get_node(0).kill();
  EXPECT_OK(first_host.write_block(0, 1001));
}

TEST_F(ExportedTailTest, ExportAppliesNothingBetweenTheOwnersFenceAndItsEpochStart) {
  const auto discarded = start_discard(list_first_records(48));
  const auto is_fenced = [&] {
    return get_replica_state(0, get_data_log()).promised_epoch() > exported_position.epoch();
  };
  for (int count = 0; !is_fenced(); ++count) {
    ASSERT_LT(count, 1000);
    simulation.run_for(10ms);
  }
  ASSERT_EQ(get_replica_state(0, get_data_log()).last().epoch(), exported_position.epoch());

  EXPECT_EQ(read_as_export(0).value(), wire::LOG_STATUS_BEHIND);
  expect_writes_after_the_partition(discarded);
}

TEST_F(RefusedRecordTest, TakeoverSucceedsIfNoServerHasTheRefusedRecords) {
  simulation.run_for(5s);
  crash_host(first_host);

  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

}  // namespace
}  // namespace handoff::replication
