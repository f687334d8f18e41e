// Copies from a source that is corrupt or forked, and the record of the damage that remains.

#include "base/io/file_util.h"
#include "replication/repair/forced_recovery.h"
#include "tests/simulation/storage/copy_verification_test.h"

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
      writes.push_back({last, Epoch(3), 1, {index * kMiB, kBlockSize}, Sequence(index + 1)});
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
      const TestWrite write{
          last, Epoch(first_epoch + 3 * index), 7, {40 * kMiB, kBlockSize}, last.sequence + 1};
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

TEST_F(DamagedCopyTest, LearnerRestoresABlockBeforeItsReplicaIsRemoved) {
  write_committed_records({0, 2}, 2);
  wire::CreateLogRequest creation;
  *creation.mutable_membership() = log.membership();
  second_host.call(3, wire::kCreateLog, creation);
  ASSERT_OK(catch_up_from(3, 0));
  storage.get_node(2).kill();
  corrupt_block(0, get_write(1));
  ASSERT_OK(catch_up_from(1, 0));
  ASSERT_FALSE(first_host.check_data(1, get_write(1), last));

  ASSERT_OK(admin.run(repair::retire_replica(pool, log, storage.get_server(3))));
  EXPECT_FALSE(storage.probe_replica(3, LogId(log.log_id())).value().has_state());
  EXPECT_TRUE(first_host.check_data(1, get_write(1), last));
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

  first_host.replicate_record({0, 1, 2}, {last, Epoch(3), 5, {2 * kMiB, kBlockSize}, last.sequence + 1});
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
  // Servers 0 and 1 continue from `last`, and then lose the first block of each of `writes`.
  void corrupt_after_epochs(const std::vector<TestWrite>& writes) {
    write_epochs({0, 1}, 9, GetParam());
    simulation.run_for(5s);
    for (const TestWrite& write : writes) {
      corrupt_block(0, write);
      corrupt_block(1, write);
    }
  }

  void synchronize_members() {
    ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
    simulation.run_for(2 * Scrubber::kFirstPassDelay);
  }

  void expect_data_on_members(const TestWrite& write, const std::vector<size_t>& server_indexes = {0, 1, 2}) {
    for (const size_t index : server_indexes) {
      EXPECT_TRUE(first_host.check_data(index, write, last)) << "server_index=" << index;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Counts, MissedEpochsTest, testing::Values(50, 4000, 4200));

TEST_P(MissedEpochsTest, ReturningMemberRepairsItsPeers) {
  write_committed_records({0, 1, 2}, 2);
  corrupt_after_epochs({get_write(1)});
  synchronize_members();
  expect_data_on_members(get_write(1));
}

TEST_P(MissedEpochsTest, RecordInTheTailRepairsThePeers) {
  const TestWrite write{.seed = 7, .range = {kMiB + kSectorSize, 3 * kSectorSize}};
  first_host.replicate_record({0, 1, 2}, write);
  last = write.get_position();
  corrupt_after_epochs({write});
  synchronize_members();
  expect_data_on_members(write);
}

TEST_P(MissedEpochsTest, ReturningMemberRepairsALostExtentThatItsSourceHasCopied) {
  write_committed_records({0, 1, 2}, 2);
  storage.get_node(2).kill();
  corrupt_after_epochs({get_write(1)});
  ASSERT_OK(admin.run(replace_server(0, 3)));
  ASSERT_OK(admin.run(replace_server(1, 4)));
  for (const size_t index : {2, 3, 4}) {
    restart_server(index);
  }
  synchronize_members();
  expect_data_on_members(get_write(1), {2, 3, 4});
}

TEST_P(MissedEpochsTest, ForkRepairsOnlyTheVersionsThatPrecedeIt) {
  write_committed_records({0, 1, 2}, 2);
  const TestWrite lost{last, Epoch(3), 50, {5 * kMiB, kBlockSize}, last.sequence + 1};
  const TestWrite flushed{last, Epoch(6), 70, lost.range, lost.commit_sequence};
  first_host.replicate_record({2}, lost);
  first_host.replicate_record({0, 1}, flushed);
  last = flushed.get_position();
  corrupt_after_epochs({get_write(1), flushed});
  synchronize_members();
  expect_data_on_members(get_write(1));
  for (const size_t index : {0, 1, 2}) {
    EXPECT_ERROR(first_host.try_call(index, wire::kRead, TestHost::make_read(last, flushed.range)),
                 ErrorCode::kCorruption);
  }

  sim::Node& node = storage.get_node(2);
  node.cut_power();
  restart_server(2);
  const auto read_saved_file = [&](std::string_view extension) {
    return node.run(read_file(node.get_runtime().get_file_system(),
                              fmt::format("/storage/{:016x}/shard-1/intact-copies-{}-3-3.{}",
                                          storage.get_server(2).server_id(), log.log_id(), extension)));
  };
  ASSERT_OK_AND_ASSIGN(const Buffer index, read_saved_file("index"));
  EXPECT_EQ(index.as_string_view(), "5242880 4096 data\n");
  ASSERT_OK_AND_ASSIGN(const Buffer data, read_saved_file("data"));
  EXPECT_TRUE(data.as_string_view() == lost.get_data().as_string_view());
}

TEST_P(MissedEpochsTest, ForkIsCopiedAnew) {
  write_committed_records({0, 1, 2}, 2);
  wire::Position previous = last;
  for (uint64_t index = 0; index < 4; ++index) {
    const TestWrite write{previous, Epoch(3), 50, {5 * kMiB, kBlockSize}, previous.sequence + 1};
    first_host.replicate_record({2}, write);
    previous = write.get_position();
  }
  const TestWrite flushed{last, Epoch(6), 70, {5 * kMiB, kBlockSize}, last.sequence + 1};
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

// Server 2 has applied no lost record, but its interrupted catch-up has written their extents.
class LostBranchCopyTest : public DamagedCopyTest {
 protected:
  void SetUp() override {
    write_committed_records({0, 1, 2}, 2);
    const TestWrite lost = write_records({0}, 40, last);
    EXPECT_TRUE(first_host.check_data(0, lost));
    wire::CatchUpRequest request;
    *request.mutable_source() = storage.get_server(0);
    second_host.node.spawn([this, request](Runtime&) -> Task<> {
      std::ignore = co_await second_host.start_call(2, wire::kCatchUp, request);
    });
    ASSERT_TRUE(simulation.run_until(
        [&] { return storage.get_node(2).get_disk().get_statistics().written_bytes > 24 * kMiB; }, 10s));
    storage.get_node(0).kill();
    simulation.run_for(30s);
    ASSERT_EQ(wire::decode_position(get_state(2).last()), last);
  }

  void expect_only_new_branch(const TestWrite& flushed) {
    simulation.run_for(2 * Scrubber::kFirstPassDelay);
    for (const size_t index : {1, 2}) {
      EXPECT_TRUE(first_host.check_data(index, flushed, last));
      EXPECT_TRUE(first_host.check_data(index, {.seed = 0, .range = get_write(6).range}, last));
    }
  }
};

TEST_F(LostBranchCopyTest, PartialCopyIsDiscardedByACatchUp) {
  const TestWrite flushed{last, Epoch(6), 70, get_write(5).range, last.sequence + 1};
  first_host.replicate_record({1}, flushed);
  last = flushed.get_position();
  write_epochs({1}, 9, 10);
  ASSERT_OK(catch_up_from(2, 1));
  expect_only_new_branch(flushed);
}

TEST_F(LostBranchCopyTest, ReplicaAtTheForkAcceptsTheNewBranchOnlyAfterACatchUp) {
  TestWrite flushed{last, Epoch(6), 70, get_write(5).range, last.sequence};
  first_host.replicate_record({1}, flushed);
  EXPECT_EQ(first_host.append_record(2, flushed), wire::LOG_STATUS_BEHIND);
  ASSERT_OK(catch_up_from(2, 1));
  flushed.commit_sequence = last.sequence + 1;
  first_host.replicate_record({1, 2}, flushed);
  last = flushed.get_position();
  expect_only_new_branch(flushed);
}

TEST_F(LostBranchCopyTest, ForcedRecoveryKeepsTheIntactCopyOfAReplicaThatItEmpties) {
  corrupt_block(1, get_write(1));
  const repair::ForcedRecovery recovery{
      .members = {storage.get_server(1), storage.get_server(2), storage.get_server(3)},
      .promised_epoch = Epoch(3)};
  ASSERT_OK(
      admin.run(repair::force_recovery(pool, log, recovery, [&](wire::Membership next) -> Task<Result<>> {
        *first_host.log.mutable_membership() = std::move(next);
        co_return {};
      })));
  const TestWrite flushed{last, Epoch(6), 70, get_write(5).range, last.sequence + 1};
  first_host.replicate_record({1, 2, 3}, flushed);
  last = flushed.get_position();
  expect_only_new_branch(flushed);
  for (const size_t index : {1, 2, 3}) {
    EXPECT_TRUE(first_host.check_data(index, get_write(1), last)) << "server_index=" << index;
  }
}

TEST_F(LostBranchCopyTest, ForcedRecoveryIsRepeatedAfterOnlyOneLearnerHasCopied) {
  const repair::ForcedRecovery recovery{
      .members = {storage.get_server(2), storage.get_server(3), storage.get_server(4)},
      .promised_epoch = Epoch(3),
      .accepts_mixed_source = true};
  storage.get_node(1).kill();
  storage.get_node(4).kill();
  EXPECT_ERROR(admin.run(repair::force_recovery(pool, log, recovery,
                                                [](wire::Membership) -> Task<Result<>> {
                                                  co_return make_error(ErrorCode::kCancelled,
                                                                       "the controller has stopped");
                                                })),
               ErrorCode::kCancelled);
  restart_server(4);
  ASSERT_OK(
      admin.run(repair::force_recovery(pool, log, recovery, [&](wire::Membership next) -> Task<Result<>> {
        *first_host.log.mutable_membership() = std::move(next);
        co_return {};
      })));
  const TestWrite flushed{last, Epoch(6), 70, get_write(5).range, last.sequence + 1};
  first_host.replicate_record({2, 3, 4}, flushed);
  for (const size_t index : {2, 3, 4}) {
    for (const TestWrite& write : {get_write(1), flushed}) {
      EXPECT_TRUE(first_host.check_data(index, write, flushed.get_position())) << "server_index=" << index;
    }
  }
}

TEST_F(LostBranchCopyTest, CopyOfThePartialCopyRefusesTheNewBranchToo) {
  wire::CreateLogRequest creation;
  *creation.mutable_membership() = log.membership();
  second_host.call(3, wire::kCreateLog, creation);
  ASSERT_OK(catch_up_from(3, 2));
  wire::SetMembershipRequest promotion;
  *promotion.mutable_membership() = log.membership();
  promotion.mutable_membership()->set_number(log.membership().number() + 2);
  *promotion.mutable_membership()->mutable_members(0) = storage.get_server(3);
  second_host.call(3, wire::kSetMembership, promotion);
  *first_host.log.mutable_membership() = promotion.membership();
  EXPECT_EQ(first_host.append_record(3, {last, Epoch(6), 70, get_write(5).range, last.sequence + 1}),
            wire::LOG_STATUS_BEHIND);

  // With only these two left, the operator gives up one of them, and recovers from the other.
  storage.get_node(1).kill();
  storage.get_node(3).kill();
  const repair::ForcedRecovery recovery{
      .members = {storage.get_server(2), storage.get_server(4), storage.get_server(1)},
      .promised_epoch = Epoch(6),
      .accepts_mixed_source = true};
  ASSERT_OK(admin.run(
      repair::force_recovery(pool, first_host.log, recovery, [&](wire::Membership next) -> Task<Result<>> {
        *first_host.log.mutable_membership() = std::move(next);
        co_return {};
      })));
  const TestWrite flushed{last, Epoch(9), 71, get_write(5).range, last.sequence + 1};
  first_host.replicate_record({2, 4}, flushed);
  for (const size_t index : {2, 4}) {
    EXPECT_TRUE(first_host.check_data(index, flushed)) << "server_index=" << index;
  }
}

}  // namespace
}  // namespace handoff::storage
