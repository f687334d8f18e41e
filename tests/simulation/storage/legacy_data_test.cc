// Data that version 0.1 stored. Its replicas may have forked or may be incomplete, without any record of it.

#include <gmock/gmock.h>

#include "base/io/file_util.h"
#include "protocol/methods/repair_methods.h"
#include "replication/repair/forced_recovery.h"
#include "replication/repair/replica_calls.h"
#include "storage/messages/peer_methods.h"
#include "tests/simulation/storage/copy_verification_test.h"

namespace handoff::storage {
namespace {

constexpr ByteRange kForkedRange{20 * kMiB, kBlockSize};
constexpr TestWrite kLostWrite{.seed = 51, .range = kForkedRange};
constexpr TestWrite kFlushedWrite{.seed = 52, .range = kForkedRange};
constexpr IndexDamage kLegacyFormat{.should_remove_verification = true, .should_remove_epochs = true};

class LegacyDataTest : public CopyVerificationTest {
 protected:
  LegacyDataTest() : CopyVerificationTest(5) {}

  void append_committed_record(const std::vector<size_t>& server_indexes, TestWrite write) {
    write.previous = last;
    write.commit_sequence = last.sequence + 1;
    first_host.replicate_record(server_indexes, write);
    last = write.get_position();
  }

  // Only forked_index has kLostWrite, with a version that exceeds that of kFlushedWrite by sequence_offset.
  void write_fork(size_t forked_index, uint64_t sequence_offset) {
    write_committed_records({0, 1, 2}, 2);
    const wire::Position fork_position = last;
    for (const size_t index : {0, 1, 2}) {
      last = fork_position;
      for (uint64_t step = 0; step < 4; ++step) {
        const bool is_forked = index == forked_index;
        append_committed_record({index}, step != (is_forked ? sequence_offset : 0)
                                             ? TestWrite{.range = {30 * kMiB, kBlockSize}}
                                         : is_forked ? kLostWrite
                                                     : kFlushedWrite);
      }
    }
    simulation.run_for(5s);
  }

  // The other members stay down.
  void upgrade_servers(const std::vector<size_t>& server_indexes) {
    for (const size_t index : {0, 1, 2}) {
      storage.get_node(index).kill();
    }
    next_damage = kLegacyFormat;
    for (const size_t index : server_indexes) {
      storage.get_node(index).restart();
    }
    for (const size_t index : server_indexes) {
      storage.wait_until_serving(index);
    }
    next_damage = {};
  }

  Result<rpc::Reply<wire::ReadResponse>> read_range(size_t server_index, ByteRange range) {
    return first_host.try_call(server_index, wire::kRead, TestHost::make_read(last, range));
  }

  void expect_deferred_read(size_t server_index, ByteRange range) {
    ASSERT_OK_AND_ASSIGN(const auto reply, read_range(server_index, range));
    EXPECT_EQ(reply.message.status(), wire::LOG_STATUS_BEHIND) << "server_index=" << server_index;
  }

  void expect_conflict(const std::vector<size_t>& server_indexes) {
    for (const size_t index : server_indexes) {
      EXPECT_ERROR(read_range(index, kForkedRange), ErrorCode::kCorruption) << "server_index=" << index;
      EXPECT_TRUE(first_host.check_data(index, get_write(1), last));
      EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 1);
      EXPECT_EQ(storage.get_status(index).unverified_replica_count(), 1U);
    }
  }

  void expect_verified_data(const std::vector<size_t>& server_indexes, const TestWrite& write) {
    for (const size_t index : server_indexes) {
      EXPECT_TRUE(first_host.check_data(index, write, last)) << "server_index=" << index;
      EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 0);
      EXPECT_EQ(storage.get_status(index).unverified_replica_count(), 0U);
    }
  }
};

TEST_F(LegacyDataTest, NewerVersionOnOneReplicaIsAConflictUntilAnOverwrite) {
  write_fork(1, 2);
  upgrade_servers({0, 1, 2});
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  expect_conflict({0, 1, 2});
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(storage.get_status(index).repaired_range_count(), 0U);
  }

  const TestWrite overwrite{.seed = 53, .range = kForkedRange};
  append_committed_record({0, 1, 2}, overwrite);
  EXPECT_TRUE(first_host.check_data(0, overwrite, last));
  simulation.run_for(2 * Scrubber::kDamageRetryInterval);
  expect_verified_data({0, 1, 2}, overwrite);
}

TEST_F(LegacyDataTest, ConflictIsStillReportedWhileTheForkedReplicaIsDown) {
  write_fork(1, 2);
  upgrade_servers({0, 1, 2});
  simulation.run_for(15s);
  storage.get_node(1).kill();
  restart_server(0);
  simulation.run_for(3 * Scrubber::kDamageRetryInterval);
  EXPECT_EQ(storage.get_status(0).damaged_log_ids_size(), 1);
  expect_deferred_read(0, kForkedRange);
}

TEST_F(LegacyDataTest, ForkedReplicaOverwritesNoPeerWhileTheThirdIsDown) {
  write_fork(1, 2);
  upgrade_servers({0, 1});
  expect_deferred_read(0, kForkedRange);
  expect_deferred_read(1, kForkedRange);
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  restart_with_damage(2, {.should_remove_verification = true});
  simulation.run_for(20s);
  expect_conflict({0, 1, 2});
}

TEST_F(LegacyDataTest, LostBranchWithAnEqualVersionIsNeverReadAndIsRepaired) {
  write_fork(1, 0);
  upgrade_servers({0, 1, 2});
  EXPECT_FALSE(first_host.check_data(1, kLostWrite, last));
  simulation.run_for(20s);
  expect_verified_data({0, 1, 2}, kFlushedWrite);
}

TEST_F(LegacyDataTest, CorruptCopiesDoNotVoteForTheLostBranch) {
  write_fork(1, 0);
  corrupt_block(0, kFlushedWrite);
  corrupt_block(2, kFlushedWrite);
  upgrade_servers({0, 1, 2});
  EXPECT_ERROR(read_range(1, kForkedRange), ErrorCode::kCorruption);
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  expect_conflict({0, 1, 2});
}

TEST_F(LegacyDataTest, CorruptCopyIsNotRepairedFromTheLostBranchWhileTheThirdIsDown) {
  write_fork(1, 0);
  corrupt_block(0, kFlushedWrite);
  upgrade_servers({0, 1});
  wire::CompareReplicasRequest request;
  request.set_length(kMaxDiskSize);
  ASSERT_OK(admin.run(
      repair::ReplicaCaller(pool, log).call(storage.get_server(0), wire::kCompareReplicas, request)));
  restart_with_damage(2, kLegacyFormat);
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  expect_verified_data({0, 1, 2}, kFlushedWrite);
}

TEST_F(LegacyDataTest, OnlyIntactCopyIsReadAndRepairsTheOthers) {
  write_committed_records({0, 1, 2});
  corrupt_block(0, get_write(3));
  corrupt_block(2, get_write(3));
  upgrade_servers({0, 1, 2});
  EXPECT_TRUE(first_host.check_data(1, get_write(3), last));
  simulation.run_for(20s);
  expect_verified_data({0, 1, 2}, get_write(3));
}

TEST_F(LegacyDataTest, LostBranchOfAFormerMemberIsNotSalvaged) {
  write_fork(1, 0);
  corrupt_block(0, kFlushedWrite);
  corrupt_block(2, kFlushedWrite);
  upgrade_servers({0, 2});
  ASSERT_OK(admin.run(replace_server(1, 3)));
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  restart_with_damage(1, kLegacyFormat);
  EXPECT_ERROR(admin.run(repair::retire_replica(pool, log, storage.get_server(1))), ErrorCode::kUnavailable);
  simulation.run_for(2 * Scrubber::kDamageRetryInterval);
  for (const size_t index : {0, 2, 3}) {
    EXPECT_ERROR(read_range(index, kForkedRange), ErrorCode::kCorruption) << "server_index=" << index;
  }
}

TEST_F(LegacyDataTest, ForcedRecoverySavesTheOnlyIntactCopyThatItCannotIdentify) {
  write_committed_records({0, 1, 2}, 2);
  corrupt_block(0, get_write(1));
  corrupt_block(1, get_write(1));
  upgrade_servers({0, 1});
  ASSERT_OK(admin.run(replace_server(1, 3)));
  append_committed_record({0, 3}, kFlushedWrite);
  simulation.run_for(5s);
  // Server 3 has a lost extent. The request makes it partly copied, so the recovery empties server 2.
  wire::ResolvePartialCopyRequest request;
  request.set_action(wire::PARTIAL_COPY_ACTION_LOWER_VERSIONS);
  second_host.call(3, wire::kResolvePartialCopy, request);
  storage.get_node(0).kill();
  restart_with_damage(2, kLegacyFormat);
  storage.get_node(1).kill();

  const repair::ForcedRecovery recovery{
      .members = {storage.get_server(2), storage.get_server(3), storage.get_server(4)},
      .promised_epoch = Epoch(3),
      .accepts_mixed_source = true};
  ASSERT_OK(admin.run(
      repair::force_recovery(pool, log, recovery, [](wire::Membership) -> Task<Result<>> { co_return {}; })));
  sim::Node& node = storage.get_node(2);
  node.cut_power();
  const wire::StorageServer server = storage.get_server(2);
  const std::string path = fmt::format("/storage/{:016x}/shard-{}/intact-copies-{}-3-2", server.server_id(),
                                       log.log_id() % server.shard_count(), log.log_id());
  ASSERT_OK_AND_ASSIGN(const Buffer index, simulation.run(read_file(node.get_disk(), path + ".index")));
  EXPECT_EQ(index.as_string_view(), "0 4096 data\n");
  ASSERT_OK_AND_ASSIGN(const Buffer data, simulation.run(read_file(node.get_disk(), path + ".data")));
  EXPECT_TRUE(data.as_string_view() == get_write(1).get_data().as_string_view().substr(0, kBlockSize));
}

// This request precedes the emptying of its source.
TEST_F(LegacyDataTest, SalvageThatReadsDataCopiesOnlyBlocksWithTheStoredChecksum) {
  write_fork(1, 0);
  corrupt_block(0, kFlushedWrite);
  corrupt_block(0, get_write(1));
  upgrade_servers({0, 1});
  ASSERT_OK(admin.run(repair::ReplicaCaller(pool, log).recover_lost_extents(
      storage.get_server(0), storage.get_server(1), /*should_read_data=*/true)));
  storage.get_node(1).kill();
  wire::ReadPageRequest request;
  request.set_content(wire::PAGE_CONTENT_CHECKSUMS);
  request.set_max_data_size(kMiB);
  const auto count_lost_extents = [&](uint64_t offset) {
    request.set_offset(offset);
    request.set_length(kBlockSize);
    return std::ranges::count(second_host.call(0, wire::kReadPage, request).extents().kinds(),
                              static_cast<uint32_t>(ExtentKind::kLost));
  };
  EXPECT_EQ(count_lost_extents(get_write(1).range.offset), 0);
  EXPECT_EQ(count_lost_extents(kForkedRange.offset), 1);
}

TEST_F(LegacyDataTest, OlderVersionOnOneReplicaIsRepaired) {
  append_committed_record({0, 1, 2}, kLostWrite);
  const wire::Position previous = last;
  append_committed_record({0, 2}, kFlushedWrite);
  last = previous;
  append_committed_record({1}, {.seed = 0, .range = {0, kBlockSize}});
  simulation.run_for(5s);
  upgrade_servers({0, 1, 2});
  simulation.run_for(20s);
  expect_verified_data({0, 1, 2}, kFlushedWrite);
}

TEST_F(LegacyDataTest, TwoIncompleteReplicasWaitForTheThirdExceptForLaterWrites) {
  write_committed_records({0, 1, 2});
  for (const size_t index : {0, 1}) {
    restart_with_damage(index, {.max_end_offset = 3 * kMiB});
  }
  upgrade_servers({0, 1});
  append_committed_record({0, 1}, kFlushedWrite);
  for (const size_t index : {0, 1}) {
    expect_deferred_read(index, get_write(kRecordCount).range);
    EXPECT_TRUE(first_host.check_data(index, kFlushedWrite, last));
  }
  restart_with_damage(2, {.should_remove_verification = true});
  ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
  simulation.run_for(30s);
  expect_verified_data({0, 1, 2}, get_write(kRecordCount));
}

// Nothing starts a catch-up of server 2 in this test and the next ones.
TEST_F(LegacyDataTest, ReadsDoNotWaitForALaggingMember) {
  write_committed_records({0, 1, 2}, 2);
  append_committed_record({0, 1}, kFlushedWrite);
  simulation.run_for(5s);
  upgrade_servers({0, 1, 2});
  const TestWrite overwrite{.seed = 53, .range = get_write(2).range};
  append_committed_record({0, 1}, overwrite);
  const Duration start_time = simulation.get_elapsed_time();
  for (const size_t index : {0, 1}) {
    for (const TestWrite& write :
         {get_write(1), kFlushedWrite, overwrite, {.seed = 0, .range = {9 * kMiB, kMiB}}}) {
      EXPECT_TRUE(first_host.check_data(index, write, last)) << "offset=" << write.range.offset;
    }
  }
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 500ms);
  expect_deferred_read(2, get_write(1).range);
}

TEST_F(LegacyDataTest, ReadsDoNotWaitForAPartlyCopiedMember) {
  write_committed_records({0, 1, 2}, 2);
  const wire::Position stop_position = last;
  for (uint64_t index = 0; index < 40; ++index) {
    append_committed_record({0, 1}, {.seed = 200 + index, .range = {(index + 1) * kMiB, kMiB}});
  }
  simulation.run_for(5s);
  upgrade_servers({0, 1, 2});
  second_host.node.spawn([&](Runtime&) -> Task<> {
    wire::CatchUpRequest request;
    *request.mutable_source() = storage.get_server(0);
    std::ignore = co_await second_host.start_call(2, wire::kCatchUp, request);
  });
  ASSERT_TRUE(simulation.run_until(
      [&] { return storage.get_node(2).get_disk().get_statistics().written_bytes > 24 * kMiB; }, 10s));
  EXPECT_TRUE(first_host.check_data(1, get_write(1), last));
  EXPECT_TRUE(first_host.check_data(1, {.seed = 200, .range = {kMiB, kMiB}}, last));
  EXPECT_EQ(wire::decode_position(get_state(2).last()), stop_position);
}

TEST_F(LegacyDataTest, ReadsDoNotWaitForAQuarantinedMember) {
  write_committed_records({0, 1, 2});
  upgrade_servers({0, 1, 2});
  wire::ResolvePartialCopyRequest request;
  request.set_action(wire::PARTIAL_COPY_ACTION_DISCARD);
  request.set_log_id(log.log_id());
  ASSERT_OK(admin.run(
      repair::ReplicaCaller(pool, log).call(storage.get_server(2), wire::kResolvePartialCopy, request)));
  ASSERT_EQ(get_state(2).trust(), wire::REPLICA_TRUST_QUARANTINED);
  expect_all_data(0);
  EXPECT_EQ(storage.get_status(0).unverified_replica_count(), 1U);
}

TEST_F(LegacyDataTest, CompleteReplicaAnswersBesideAnIncompleteAndALaggingOne) {
  write_committed_records({0, 1, 2}, kRecordCount - 1);
  append_committed_record({0, 1}, get_write(kRecordCount));
  simulation.run_for(5s);
  restart_with_damage(1, {.max_end_offset = 2 * kMiB});
  upgrade_servers({0, 1, 2});
  expect_all_data(0);
  expect_no_wrong_data(1);
}

TEST_F(LegacyDataTest, VersionThatALaggingMemberHasYetToOverwriteIsNoConflict) {
  write_committed_records({0, 1, 2}, 2);
  append_committed_record({0, 1, 2}, {.seed = 50, .range = kForkedRange});
  append_committed_record({0, 1}, kFlushedWrite);
  simulation.run_for(5s);
  restart_with_damage(1, {.max_end_offset = 2 * kMiB});
  upgrade_servers({0, 1, 2});
  EXPECT_TRUE(first_host.check_data(0, kFlushedWrite, last));
}

TEST_F(LegacyDataTest, LaggingMemberRevealsAConflict) {
  write_fork(2, 2);
  upgrade_servers({0, 1, 2});
  append_committed_record({0, 1}, {.range = {30 * kMiB, kBlockSize}});
  EXPECT_ERROR(read_range(0, kForkedRange), ErrorCode::kCorruption);
}

TEST_F(LegacyDataTest, LaggingMemberSuppliesWhatTwoIncompleteReplicasLack) {
  write_committed_records({0, 1, 2});
  for (const size_t index : {0, 1}) {
    restart_with_damage(index, {.max_end_offset = 3 * kMiB});
  }
  upgrade_servers({0, 1});
  const TestWrite overwrite{.seed = 53, .range = get_write(kRecordCount - 1).range};
  append_committed_record({0, 1}, overwrite);
  restart_with_damage(2, {.should_remove_verification = true});
  expect_deferred_read(0, {overwrite.range.offset, 2 * kMiB});
  EXPECT_TRUE(first_host.check_data(0, get_write(kRecordCount), last));
  EXPECT_TRUE(first_host.check_data(0, overwrite, last));
}

TEST_F(LegacyDataTest, VerifiedPeerConfirmsReadsWhileTheThirdIsDown) {
  write_committed_records({0, 1, 2});
  storage.get_node(2).cut_power();
  restart_with_damage(0, {.should_remove_verification = true});
  expect_all_data(0);
}

// The learner stays unverified, so each of its transfers compares all data again.
TEST_F(LegacyDataTest, ReplacementEndsAlthoughEachVerificationOutlastsARequest) {
  write_fork(1, 2);
  upgrade_servers({0, 1, 2});
  storage.get_node(3).get_disk().get_options().read_latency = 40s;
  EXPECT_OK(admin.run(replace_server(0, 3)));
}

// The index of the forked replica, and that of the first member that is replaced.
class LegacyReplacementTest : public LegacyDataTest,
                              public testing::WithParamInterface<std::tuple<size_t, size_t>> {};

TEST_P(LegacyReplacementTest, ReplacementsDecideNoConflict) {
  const auto [forked_index, old_index] = GetParam();
  write_fork(forked_index, 2);
  upgrade_servers({0, 1, 2});
  ASSERT_OK(admin.run(replace_server(old_index, 3)));
  ASSERT_OK(admin.run(replace_server((old_index + 1) % 3, 4)));
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  expect_conflict({(old_index + 2) % 3, 3, 4});
}

TEST_P(LegacyReplacementTest, CopyOfTheLostBranchIsNoMajority) {
  const auto [forked_index, old_index] = GetParam();
  write_fork(forked_index, 2);
  const std::vector<size_t> remaining_indexes{(old_index + 1) % 3, (old_index + 2) % 3};
  upgrade_servers(remaining_indexes);
  ASSERT_OK(admin.run(replace_server(old_index, 3)));
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  if (forked_index == old_index) {
    expect_verified_data({remaining_indexes[0], remaining_indexes[1], 3}, kFlushedWrite);
  } else {
    expect_conflict({remaining_indexes[0], remaining_indexes[1], 3});
  }
}

INSTANTIATE_TEST_SUITE_P(Members, LegacyReplacementTest,
                         testing::Combine(testing::Range<size_t>(0, 3), testing::Range<size_t>(0, 3)));

}  // namespace
}  // namespace handoff::storage
