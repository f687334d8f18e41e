#include "tests/simulation/storage/copy_verification_test.h"

#include "protocol/methods/repair_methods.h"
#include "storage/messages/peer_methods.h"

namespace handoff::storage {
namespace {

TEST_F(CopyVerificationTest, RebuildIsCompleteWhicheverSourceHasLostIndexEntries) {
  write_committed_records({0, 1, 2});
  const size_t source_index = log.log_id() % 3;
  restart_with_damage(source_index, {.max_end_offset = 3 * kMiB});
  ASSERT_OK(admin.run(replace_server(source_index, 3)));
  for (const size_t index : {0, 1, 2}) {
    storage.get_node(index).kill();
  }
  expect_all_data(3);
  EXPECT_GT(storage.get_status(3).divergent_range_count(), 0U);
}

TEST_F(CopyVerificationTest, RebuildTakesWhatOnlyTheReplacedMemberHas) {
  write_committed_records({0, 1, 2});
  const size_t complete_index = (log.log_id() + 1) % 3;
  for (const size_t index : {(complete_index + 1) % 3, (complete_index + 2) % 3}) {
    restart_with_damage(index, {.max_end_offset = 3 * kMiB});
  }
  ASSERT_OK(admin.run(replace_server(complete_index, 3)));
  simulation.run_for(10s);
  for (const size_t index : {(complete_index + 1) % 3, (complete_index + 2) % 3, size_t{3}}) {
    expect_all_data(index);
  }
}

TEST_F(CopyVerificationTest, CatchUpFromIncompleteSourceIsVerifiedWhenTheThirdMemberReturns) {
  write_committed_records({0, 1});
  storage.get_node(1).kill();
  restart_with_damage(0, {.max_end_offset = 3 * kMiB});
  ASSERT_OK(catch_up_from(2, 0));
  simulation.run_for(30s);
  EXPECT_EQ(storage.get_status(2).unverified_replica_count(), 1U);

  restart_server(1);
  simulation.run_for(15s);
  EXPECT_EQ(storage.get_status(2).unverified_replica_count(), 0U);
  expect_all_data(2);
  expect_all_data(0);
}

class UpgradeVerificationTest : public CopyVerificationTest, public testing::WithParamInterface<size_t> {};

TEST_P(UpgradeVerificationTest, IncompleteReplicasGiveNoWrongAnswerAndAreRepaired) {
  write_committed_records({0, 1, 2});
  const size_t incomplete_count = GetParam();
  for (size_t index = 3; index-- > 0;) {
    restart_with_damage(index, {index < incomplete_count ? (index + 1) * kMiB : kMaxDiskSize, true});
    expect_no_wrong_data(index);
  }
  simulation.run_for(20s);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(storage.get_status(index).unverified_replica_count(), 0U);
    EXPECT_EQ(storage.get_status(index).divergent_range_count() > 0, index < incomplete_count);
    expect_all_data(index);
  }
  storage.get_node(0).cut_power();
  restart_server(0);
  EXPECT_EQ(storage.get_status(0).unverified_replica_count(), 0U);
  expect_all_data(0);
  EXPECT_TRUE(check_replicas_are_identical());
}

INSTANTIATE_TEST_SUITE_P(IncompleteCounts, UpgradeVerificationTest, testing::Values(1, 2));

TEST_F(CopyVerificationTest, UnverifiedReplicaAnswersWhileOnePeerIsDown) {
  write_committed_records({0, 1});
  storage.get_node(1).cut_power();
  ASSERT_OK(catch_up_from(2, 0));
  restart_with_damage(2, {.max_end_offset = 2 * kMiB});
  expect_no_wrong_data(2);
  simulation.run_for(1min);
  expect_all_data(2);
  EXPECT_EQ(storage.get_status(2).unverified_replica_count(), 1U);
}

TEST_F(CopyVerificationTest, ScrubRepairsDifferentBytesAndMissingExtentsOnEveryMember) {
  for (const size_t wrong_index : {0, 1, 2}) {
    const TestWrite write{.previous = last,
                          .range = {wrong_index * kMiB, kBlockSize},
                          .commit_sequence = Sequence(last.sequence + 1)};
    TestWrite wrong_write = write;
    wrong_write.seed = 2;
    first_host.replicate_record({(wrong_index + 1) % 3, (wrong_index + 2) % 3}, write);
    first_host.replicate_record({wrong_index}, wrong_write);
    last = write.get_position();
  }
  first_host.replicate_record({0, 1, 2}, {last, Epoch(3), 1, {3 * kMiB, kBlockSize}, last.sequence + 1});
  simulation.run_for(5s);
  restart_with_damage(0, {.max_end_offset = 3 * kMiB});
  simulation.run_for(Scrubber::kFirstPassDelay + 5s);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_GT(storage.get_status(index).divergent_range_count(), 0U);
    for (const uint64_t offset : {0 * kMiB, 1 * kMiB, 2 * kMiB, 3 * kMiB}) {
      EXPECT_TRUE(first_host.check_data(index, {.range = {offset, kBlockSize}}, last));
    }
  }
}

TEST_F(CopyVerificationTest, ConflictWithoutMajorityIsReportedAndKept) {
  for (const size_t index : {0, 1, 2}) {
    first_host.replicate_record({index}, {.seed = index + 1, .commit_sequence = Sequence(1)});
  }
  simulation.run_for(Scrubber::kFirstPassDelay + 5s);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 1);
    EXPECT_ERROR(first_host.try_call(index, wire::kRead, TestHost::make_read({Epoch(3), Sequence(1)})),
                 ErrorCode::kCorruption);
    wire::ReadPageRequest request;
    request.set_length(kBlockSize);
    request.set_content(wire::PAGE_CONTENT_DATA);
    ASSERT_OK_AND_ASSIGN(const auto page, first_host.try_call(index, wire::kReadPage, request));
    EXPECT_TRUE(concatenate_buffers(page.payload).as_string_view() ==
                TestWrite{.seed = index + 1}.get_data().as_string_view());
  }

  const TestWrite overwrite{.previous = {Epoch(3), Sequence(1)}, .seed = 9, .commit_sequence = Sequence(2)};
  first_host.replicate_record({0, 1, 2}, overwrite);
  simulation.run_for(2 * Scrubber::kDamageRetryInterval);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(first_host.check_data(index, overwrite));
    EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 0);
    EXPECT_EQ(storage.get_status(index).unverified_replica_count(), 0U);
  }
}

// Servers 0 and 1 differ in one block, and have been compared while server 2 was down.
class TiedConflictTest : public CopyVerificationTest {
 protected:
  TiedConflictTest() {
    first_host.replicate_record({0, 2}, write);
    first_host.replicate_record({1}, {.seed = 2, .commit_sequence = Sequence(1)});
    simulation.run_for(5s);
    storage.get_node(2).kill();
    wire::CompareReplicasRequest request;
    request.set_length(kMiB);
    first_host.call(0, wire::kCompareReplicas, request);
  }

  const TestWrite write{.commit_sequence = Sequence(1)};
};

TEST_F(TiedConflictTest, ReadsWaitUntilTheThirdMemberDecides) {
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(first_host.call(index, wire::kRead, TestHost::make_read({Epoch(3), Sequence(1)})).status(),
              wire::LOG_STATUS_BEHIND);
  }
  restart_server(2);
  simulation.run_for(2 * Scrubber::kDamageRetryInterval);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(first_host.check_data(index, write));
    EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 0);
    EXPECT_EQ(storage.get_status(index).unverified_replica_count(), 0U);
  }
}

TEST_F(TiedConflictTest, CopyOfOneSideMakesNoMajority) {
  ASSERT_OK(admin.run(replace_server(2, 3)));
  simulation.run_for(2 * Scrubber::kFirstPassDelay);
  for (const size_t index : {0, 1, 3}) {
    EXPECT_ERROR(first_host.try_call(index, wire::kRead, TestHost::make_read({Epoch(3), Sequence(1)})),
                 ErrorCode::kCorruption);
  }
}

class ForkTest : public CopyVerificationTest, public testing::WithParamInterface<uint64_t> {};

// Two replicas lost acknowledged records, and continued in a later epoch.
TEST_P(ForkTest, ReplicaWithLostRecordsServesNoLaterEpochAndIsCopiedAnew) {
  write_committed_records({0, 1, 2}, 2);
  wire::Position previous = last;
  for (uint64_t index = 0; index < 4; ++index) {
    const TestWrite write{
        previous, Epoch(3), 50 + index, {index * kMiB, kBlockSize}, Sequence(previous.sequence + 1)};
    first_host.replicate_record({2}, write);
    previous = write.get_position();
  }
  TestWrite write;
  previous = last;
  for (uint64_t index = 0; index < GetParam(); ++index) {
    write = {previous,
             Epoch(6),
             70 + index,
             {3 * kMiB + index * kBlockSize, kBlockSize},
             Sequence(previous.sequence + 1)};
    second_host.replicate_record({0, 1}, write);
    EXPECT_EQ(second_host.append_record(2, write), wire::LOG_STATUS_BEHIND);
    previous = write.get_position();
  }
  EXPECT_FALSE(second_host.check_data(2, write));

  ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
  EXPECT_TRUE(check_replicas_are_identical());
  EXPECT_TRUE(second_host.check_data(2, get_write(Sequence(1)), previous));
  EXPECT_TRUE(second_host.check_data(2, {.seed = 70, .range = {3 * kMiB, kBlockSize}}, previous));
  EXPECT_EQ(storage.get_status(2).divergent_range_count(), 1U);
}

INSTANTIATE_TEST_SUITE_P(LaterRecordCounts, ForkTest, testing::Values(1, 4, 9));

TEST_F(CopyVerificationTest, ComparisonOfALogInUseFindsOnlyRealDamage) {
  write_committed_records({0, 1, 2}, 24);
  corrupt_block(2, get_write(Sequence(24)));
  first_host.node.spawn([&](Runtime&) -> Task<> {
    while (true) {
      const TestWrite write{
          last, Epoch(3), last.sequence, {last.sequence * 37 % 4096 * kBlockSize, kBlockSize}, last.sequence};
      for (const size_t index : {0, 1, 2}) {
        CO_ASSERT_OK(co_await first_host.start_append(index, write));
      }
      last = write.get_position();
    }
  });
  ASSERT_OK_AND_ASSIGN(const auto report, admin.run(repair::compare_replicas(pool, log)));
  ASSERT_EQ(report.findings.size(), 1U);
  EXPECT_EQ(report.findings[0].kind(), wire::FINDING_KIND_CORRUPT);
  EXPECT_EQ(report.findings[0].server_name(), "storage-2");
  EXPECT_EQ(report.findings[0].first_offset(), 23 * kMiB);
  const Sequence initial_sequence = last.sequence;
  EXPECT_TRUE(check_replicas_are_identical());
  EXPECT_GT(last.sequence, initial_sequence + 10);
  first_host.node.kill();
}

TEST_F(CopyVerificationTest, ComparisonTimeFollowsTheDataAndNotItsSpread) {
  std::vector<Duration> durations;
  for (const uint64_t stride : {kBlockSize, kGiB}) {
    first_host.log = log = storage.create_log({0, 1, 2});
    for (uint64_t index = 0; index < 512; ++index) {
      first_host.replicate_record({0, 1, 2}, {{Epoch(index == 0 ? 0U : 3U), Sequence(index)},
                                              Epoch(3),
                                              1,
                                              {index * stride, kBlockSize},
                                              Sequence(index)});
    }
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_TRUE(check_replicas_are_identical());
    durations.push_back(simulation.get_elapsed_time() - start_time);
  }
  EXPECT_LT(durations[1], 2 * durations[0]);
}

TEST_F(CopyVerificationTest, BlockWithoutIntactCopyCostsOnlyThatBlockUntilAPeerReturns) {
  write_committed_records({0, 1});
  storage.get_node(1).kill();
  const TestWrite write = get_write(Sequence(3));
  corrupt_block(0, write);
  ASSERT_OK_AND_ASSIGN(const auto response, catch_up_from(2, 0));
  EXPECT_EQ(wire::decode_position(response.state().last()), last);
  const ByteRange remainder{write.range.offset + kBlockSize, kMiB - kBlockSize};
  for (const size_t index : {0, 2}) {
    EXPECT_ERROR(first_host.try_call(index, wire::kRead, TestHost::make_read(last, write.range)),
                 ErrorCode::kCorruption);
    ASSERT_OK_AND_ASSIGN(const auto reply,
                         first_host.try_call(index, wire::kRead, TestHost::make_read(last, remainder)));
    EXPECT_TRUE(concatenate_buffers(reply.payload).as_string_view() ==
                write.get_data().as_string_view().substr(kBlockSize));
    simulation.run_for(5s);
    EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 1);
  }

  restart_server(1);
  simulation.run_for(Scrubber::kDamageRetryInterval + 1s);
  for (const size_t index : {0, 2}) {
    EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 0);
    expect_all_data(index);
  }
}

TEST_F(CopyVerificationTest, RebuildSucceedsWithALostBlockAndAnOverwriteEndsTheDamage) {
  write_committed_records({0, 1, 2});
  for (const size_t index : {0, 1, 2}) {
    corrupt_block(index, get_write(Sequence(3)));
  }
  ASSERT_OK(admin.run(replace_server(0, 3)));
  ASSERT_OK_AND_ASSIGN(const auto report, admin.run(repair::compare_replicas(pool, log)));
  ASSERT_EQ(report.findings.size(), 1U);
  EXPECT_EQ(report.findings[0].kind(), wire::FINDING_KIND_LOST);
  EXPECT_EQ(report.findings[0].first_offset(), 2 * kMiB);
  EXPECT_EQ(report.findings[0].byte_count(), kBlockSize);

  first_host.replicate_record({1, 2, 3}, {last, Epoch(3), 5, {2 * kMiB, kBlockSize}, last.sequence + 1});
  simulation.run_for(Scrubber::kDamageRetryInterval + 1s);
  for (const size_t index : {1, 2, 3}) {
    EXPECT_EQ(storage.get_status(index).damaged_log_ids_size(), 0);
  }
  EXPECT_TRUE(check_replicas_are_identical());
}

}  // namespace
}  // namespace handoff::storage
