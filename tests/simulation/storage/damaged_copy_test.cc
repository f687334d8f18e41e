// Copies from a source that is corrupt or forked, and the record of the damage that remains.

#include "io/file_util.h"
#include "tests/simulation/storage/copy_verification_test.h"
#include "tests/support/known_bug.h"

namespace handoff::storage {
namespace {

class DamagedCopyTest : public CopyVerificationTest {
 protected:
  DamagedCopyTest() : CopyVerificationTest(5) {}

  void corrupt_offset(size_t server_index, const TestWrite& write, uint64_t offset) {
    ASSERT_GT(storage.get_node(server_index)
                  .get_disk()
                  .corrupt_pattern(write.get_data().as_string_view().substr(offset, 32)),
              0U);
  }

  // Writes `count` blocks that are far apart, and corrupts them on corrupt_index.
  std::vector<TestWrite> write_corrupt_blocks(size_t corrupt_index, uint64_t count) {
    std::vector<TestWrite> writes;
    for (uint64_t index = 0; index < count; ++index) {
      writes.push_back({last, 3, 1, {index * kMiB, kBlockSize}, index + 1});
      first_host.replicate_record({0, 1, 2}, writes.back());
      last = writes.back().get_position();
    }
    simulation.run_for(5s);
    corrupt_block(corrupt_index, writes.front());
    return writes;
  }

  size_t count_unreadable_writes(size_t server_index, const std::vector<TestWrite>& writes) {
    return std::ranges::count_if(
        writes, [&](const TestWrite& write) { return !first_host.check_data(server_index, write, last); });
  }

  // Appends one record in each of `count` epochs from first_epoch on.
  void write_epochs(const std::vector<size_t>& server_indexes, uint64_t first_epoch, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      const TestWrite write{last, first_epoch + 3 * index, 7, {40 * kMiB, kBlockSize}, last.sequence + 1};
      first_host.replicate_record(server_indexes, write);
      last = write.get_position();
    }
  }

  const size_t source_index = log.log_id() % 3;
  const size_t second_index = (source_index + 1) % 3;
  const size_t third_index = (source_index + 2) % 3;
};

TEST_F(DamagedCopyTest, RebuildRestoresMoreLostExtentsThanTheServerLists) {
  // The comparison tries the first member first.
  while (log.log_id() % 3 != 0) {
    first_host.log = second_host.log = log = storage.create_log({0, 1, 2});
  }
  const std::vector<TestWrite> writes = write_corrupt_blocks(0, 4200);
  // Keeps the source from repairing itself first.
  storage.get_node(0).get_disk().get_options().write_latency = 100h;
  ASSERT_OK(admin.run(replace_server(1, 3), {.timeout = 48h}));
  storage.get_node(0).kill();
  storage.get_node(2).kill();
  EXPECT_EQ(count_unreadable_writes(3, writes), 0U);
  EXPECT_EQ(storage.get_status(3).damaged_log_ids_size(), 0);
}

TEST_F(DamagedCopyTest, ReplacementFailsIfTheOnlyIntactMemberStopsAnswering) {
  const std::vector<TestWrite> writes = write_corrupt_blocks(third_index, 300);
  storage.get_node(third_index).kill();
  restart_with_damage(source_index, {.max_end_offset = 3 * kMiB});
  // Probes pass, and pages do not.
  sim::Topology& topology = simulation.get_topology();
  sim::Node& intact_node = storage.get_node(second_index);
  for (const size_t index : {source_index, size_t{3}}) {
    topology.set_link_options(intact_node, storage.get_node(index),
                              sim::LinkOptions{.max_delivered_size = kKiB});
  }
  EXPECT_ERROR(admin.run(replace_server(second_index, 3)), ErrorCode::kUnavailable);
  EXPECT_EQ(count_unreadable_writes(second_index, writes), 0U);
}

TEST_F(DamagedCopyTest, EveryCorruptReadIsRepaired) {
  const std::vector<TestWrite> writes = write_corrupt_blocks(0, 300);
  // The first repair waits for this peer, so the others queue.
  storage.get_node(2).cut_power();
  EXPECT_EQ(count_unreadable_writes(0, writes), writes.size());
  restart_server(2);
  simulation.run_for(20s);
  EXPECT_EQ(count_unreadable_writes(0, writes), 0U);
}

TEST_F(DamagedCopyTest, DamageIsReportedAfterARestartUntilAnOverwrite) {
  write_committed_records({0, 1, 2});
  for (const size_t index : {0, 1, 2}) {
    corrupt_block(index, get_write(3));
  }
  EXPECT_FALSE(check_replicas_are_identical());
  simulation.run_for(1s);
  storage.get_node(source_index).cut_power();
  restart_server(source_index);
  EXPECT_EQ(storage.get_status(source_index).damaged_log_ids_size(), 1);

  first_host.replicate_record({0, 1, 2}, {last, 3, 5, {2 * kMiB, kBlockSize}, last.sequence + 1});
  simulation.run_for(Scrubber::kDamageRetryInterval + 1s);
  restart_server(source_index);
  EXPECT_EQ(storage.get_status(source_index).damaged_log_ids_size(), 0);
}

class CorruptTailTest : public DamagedCopyTest {
 protected:
  void replace_other_members() {
    ASSERT_OK(admin.run(replace_server(second_index, 3)));
    ASSERT_OK(admin.run(replace_server(third_index, 4)));
    storage.get_node(source_index).kill();
  }

  TestWrite write = write_records({0, 1, 2}, 2);
};

TEST_F(CorruptTailTest, LearnersCombineTheIntactBlocksOfAllMembers) {
  for (const size_t index : {source_index, second_index}) {
    corrupt_offset(index, write, 0);
  }
  for (const size_t index : {source_index, third_index}) {
    corrupt_offset(index, write, 3 * kBlockSize);
  }
  replace_other_members();
  EXPECT_TRUE(first_host.check_data(3, write));
  EXPECT_TRUE(first_host.check_data(4, write));
}

TEST_F(CorruptTailTest, LearnerReadsARecordThatOnlyTheSourceHasNotApplied) {
  for (const size_t index : {second_index, third_index}) {
    EXPECT_TRUE(first_host.check_data(index, write));
  }
  corrupt_offset(source_index, write, kBlockSize);
  replace_other_members();
  EXPECT_TRUE(first_host.check_data(3, write));
  EXPECT_TRUE(first_host.check_data(4, write));
}

// The number of epochs that server 2 misses.
class MissedEpochsTest : public DamagedCopyTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // Afterwards, server 2 has been the only one with an intact copy of get_write(1), and has caught up.
  void return_with_only_intact_copy() {
    write_committed_records({0, 1, 2}, 2);
    write_epochs({0, 1}, 6, GetParam());
    simulation.run_for(5s);
    corrupt_block(0, get_write(1));
    corrupt_block(1, get_write(1));
    ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
    simulation.run_for(2 * Scrubber::kFirstPassDelay);
  }
};

INSTANTIATE_TEST_SUITE_P(Counts, MissedEpochsTest, testing::Values(50, 4000, 4200));

TEST_P(MissedEpochsTest, ReturningMemberRepairsItsPeers) {
  return_with_only_intact_copy();
  const auto expect_repair = [&] {
    EXPECT_TRUE(first_host.check_data(0, get_write(1), last)) << "the block is not repaired";
  };
  if (GetParam() < 4096) {
    expect_repair();
    return;
  }
  EXPECT_KNOWN_BUG("emptied_member_only_saves_intact_copy", "the block is not repaired", expect_repair());
  sim::Node& node = storage.get_node(2);
  node.cut_power();
  restart_server(2);
  const auto read_saved_file = [&](std::string_view extension) {
    return node.run(read_file(node.get_runtime().get_file_system(),
                              fmt::format("/storage/{:016x}/shard-1/intact-copies-{}-3-2.{}",
                                          storage.get_server(2).server_id(), log.log_id(), extension)));
  };
  ASSERT_OK_AND_ASSIGN(const Buffer index, read_saved_file("index"));
  EXPECT_EQ(index.as_string_view(), "0 4096 data\n");
  ASSERT_OK_AND_ASSIGN(const Buffer data, read_saved_file("data"));
  EXPECT_TRUE(data.as_string_view() == get_write(1).get_data().as_string_view().substr(0, kBlockSize));
}

TEST_P(MissedEpochsTest, ForkIsCopiedAnew) {
  write_committed_records({0, 1, 2}, 2);
  wire::Position previous = last;
  for (uint64_t index = 0; index < 4; ++index) {
    const TestWrite write{previous, 3, 50, {5 * kMiB, kBlockSize}, previous.sequence + 1};
    first_host.replicate_record({2}, write);
    previous = write.get_position();
  }
  const TestWrite flushed{last, 6, 70, {5 * kMiB, kBlockSize}, last.sequence + 1};
  first_host.replicate_record({0, 1}, flushed);
  last = flushed.get_position();
  write_epochs({0, 1}, 9, GetParam());

  ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
  simulation.run_for(20s);
  EXPECT_TRUE(check_replicas_are_identical());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(first_host.check_data(index, flushed, last));
    EXPECT_TRUE(first_host.check_data(index, get_write(1), last));
  }
}

// The replica has applied no lost record, but its interrupted catch-up has written their extents.
TEST_F(DamagedCopyTest, PartialCopyOfALostBranchIsDiscarded) {
  write_committed_records({0, 1, 2}, 2);
  const wire::Position fork_position = last;
  const TestWrite lost = write_records({0}, 40, fork_position);
  EXPECT_TRUE(first_host.check_data(0, lost));
  wire::CatchUpRequest request;
  *request.mutable_source() = storage.get_server(0);
  second_host.node.spawn(
      [&](Runtime&) -> Task<> { std::ignore = co_await second_host.start_call(2, wire::kCatchUp, request); });
  ASSERT_TRUE(simulation.run_until(
      [&] { return storage.get_node(2).get_disk().get_statistics().written_bytes > 24 * kMiB; }, 10s));
  storage.get_node(0).kill();
  simulation.run_for(30s);
  ASSERT_EQ(wire::decode_position(get_state(2).last()), fork_position);

  const TestWrite flushed{fork_position, 6, 70, get_write(5).range, fork_position.sequence + 1};
  first_host.replicate_record({1}, flushed);
  last = flushed.get_position();
  write_epochs({1}, 9, 10);
  ASSERT_OK(catch_up_from(2, 1));
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  for (const size_t index : {1, 2}) {
    EXPECT_TRUE(first_host.check_data(index, flushed, last));
    EXPECT_TRUE(first_host.check_data(index, {.seed = 0, .range = get_write(6).range}, last));
  }
}

}  // namespace
}  // namespace handoff::storage
