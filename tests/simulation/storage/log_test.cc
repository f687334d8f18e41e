#include "protocol/extents.h"
#include "protocol/limits.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

using LogTest = StorageTest;

constexpr TestWrite kFirstWrite{.seed = 1};
constexpr TestWrite kSecondWrite{
    .previous = {Epoch(3), Sequence(1)}, .seed = 2, .commit_sequence = Sequence(1)};

TEST_F(LogTest, AcknowledgedRecordSurvivesPowerLoss) {
  wire::Position previous;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const TestWrite write{.previous = previous, .seed = seed};
    first_host.replicate_record({0}, write);
    storage.get_node(0).cut_power();
    restart_server(0);
    EXPECT_TRUE(first_host.check_data(0, write));
    previous = write.get_position();
  }
}

TEST_F(LogTest, NeitherProbeNorRepetitionReportsRecordThatIsNotDurable) {
  first_host.replicate_record({0}, kFirstWrite);
  storage.get_node(0).get_disk().set_stalled(true);
  int acknowledgement_count = 0;
  for (int copy_index = 0; copy_index < 2; ++copy_index) {
    first_host.node.spawn([&](Runtime&) -> Task<> {
      if (co_await first_host.start_append(0, kSecondWrite)) {
        ++acknowledgement_count;
      }
    });
  }
  simulation.run_for(100ms);
  EXPECT_EQ(get_state(0).last().sequence(), 1U);

  storage.get_node(0).cut_power();
  storage.get_node(0).get_disk().set_stalled(false);
  restart_server(0);
  EXPECT_EQ(acknowledgement_count, 0);
  EXPECT_EQ(first_host.append_record(0, {.previous = {Epoch(3), Sequence(2)}, .seed = 3}),
            wire::LOG_STATUS_BEHIND);
}

TEST_F(LogTest, LaggingReplicaRefusesReadsAndAppendsAfterItsGap) {
  first_host.replicate_record({0, 1, 2}, kFirstWrite);
  first_host.replicate_record({0, 1}, kSecondWrite);
  EXPECT_EQ(first_host.call(2, wire::kRead, TestHost::make_read({Epoch(3), Sequence(2)})).status(),
            wire::LOG_STATUS_BEHIND);
  EXPECT_EQ(
      first_host.append_record(2, {.previous = {Epoch(3), Sequence(2)}, .commit_sequence = Sequence(2)}),
      wire::LOG_STATUS_BEHIND);
}

TEST_F(LogTest, DivergentTailIsNeverReadableAndIsTruncated) {
  const TestWrite replacement{
      .previous = {Epoch(3), Sequence(1)}, .epoch = Epoch(6), .seed = 3, .range = {kMiB, kBlockSize}};
  first_host.replicate_record({0}, kFirstWrite);
  first_host.replicate_record({0}, kSecondWrite);
  EXPECT_EQ(second_host.call(0, wire::kRead, TestHost::make_read({Epoch(6), Sequence(2)})).status(),
            wire::LOG_STATUS_BEHIND);

  wire::AppendRequest commit_notice = TestHost::make_append(
      {.previous = {Epoch(3), Sequence(1)}, .epoch = Epoch(6), .commit_sequence = Sequence(2)});
  commit_notice.clear_records();
  EXPECT_EQ(second_host.call(0, wire::kAppend, commit_notice).status(), wire::LOG_STATUS_OK);
  EXPECT_TRUE(second_host.check_data(0, kFirstWrite));

  second_host.replicate_record({0}, replacement);
  EXPECT_TRUE(second_host.check_data(0, replacement));
  EXPECT_TRUE(second_host.check_data(0, kFirstWrite, replacement.get_position()));
}

TEST_F(LogTest, LateDuplicateUndoesNeitherWriteNorDiscard) {
  const TestWrite discard{.previous = {Epoch(3), Sequence(2)}, .seed = 0};
  first_host.replicate_record({0}, kFirstWrite);
  first_host.replicate_record({0}, kSecondWrite);
  first_host.replicate_record({0}, kFirstWrite);
  EXPECT_TRUE(first_host.check_data(0, kSecondWrite));

  first_host.replicate_record({0}, discard);
  first_host.replicate_record({0}, kSecondWrite);
  EXPECT_TRUE(first_host.check_data(0, discard));
}

TEST_F(LogTest, RecoveryCopiesTailFromFencedReplica) {
  first_host.replicate_record({0, 1}, kFirstWrite);
  first_host.replicate_record({0}, kSecondWrite);
  wire::ReadTailRequest request;
  request.set_epoch(6);
  request.set_first_sequence(1);
  EXPECT_ERROR(second_host.try_call(0, wire::kReadTail, request), ErrorCode::kFailedPrecondition);

  ASSERT_EQ(second_host.fence_replica(0, Epoch(6)).state().last().sequence(), 2U);
  ASSERT_OK_AND_ASSIGN(const auto tail, second_host.try_call(0, wire::kReadTail, request));
  wire::AppendRequest copy;
  copy.set_epoch(6);
  *copy.mutable_previous() = tail.message.previous();
  *copy.mutable_records() = tail.message.records();
  EXPECT_EQ(second_host.call(1, wire::kAppend, copy, tail.payload).status(), wire::LOG_STATUS_OK);
  EXPECT_TRUE(second_host.check_data(1, kSecondWrite));
}

TEST_F(LogTest, InvalidAppendHasNoEffect) {
  using Change = std::function<void(wire::AppendRequest&, wire::LogRecord&)>;
  const std::vector<std::pair<ErrorCode, Change>> cases = {
      {ErrorCode::kCorruption, [](auto&, auto& record) { record.set_payload_crc32c(1); }},
      {ErrorCode::kInvalidArgument, [](auto& request, auto&) { request.set_epoch(0); }},
      {ErrorCode::kInvalidArgument, [](auto& request, auto&) { request.set_epoch(~uint64_t{0}); }},
      {ErrorCode::kInvalidArgument, [](auto& request, auto&) { request.clear_records(); }},
      {ErrorCode::kInvalidArgument,
       [](auto& request, auto&) { request.set_traffic_class(wire::TrafficClass{9}); }},
      {ErrorCode::kInvalidArgument, [](auto&, auto& record) { record.mutable_position()->set_sequence(2); }},
      {ErrorCode::kInvalidArgument, [](auto&, auto& record) { record.mutable_position()->set_epoch(4); }},
      {ErrorCode::kInvalidArgument, [](auto&, auto& record) { record.mutable_extents()->set_offsets(0, 1); }},
      {ErrorCode::kInvalidArgument,
       [](auto&, auto& record) { record.mutable_extents()->set_offsets(0, kMaxDiskSize); }},
      {ErrorCode::kInvalidArgument,
       [](auto&, auto& record) { record.mutable_extents()->set_lengths(0, kMiB); }},
      {ErrorCode::kInvalidArgument, [](auto&, auto& record) { record.mutable_extents()->set_kinds(0, 0); }},
      {ErrorCode::kLimitExceeded,
       [](auto&, auto& record) { record.mutable_extents()->set_lengths(0, 2 * kMiB); }},
      {ErrorCode::kLimitExceeded,
       [](auto&, auto& record) { record.set_metadata(std::string(wire::kMaxMetadataSize + 1, 'x')); }},
  };
  for (size_t index = 0; index < cases.size(); ++index) {
    wire::AppendRequest request = TestHost::make_append(kFirstWrite);
    cases[index].second(request, *request.mutable_records(0));
    EXPECT_ERROR(first_host.try_call(0, wire::kAppend, request, {kFirstWrite.get_data()}), cases[index].first)
        << "index=" << index;
  }
  EXPECT_EQ(get_state(0).promised_epoch(), 0U);
  EXPECT_EQ(get_state(0).last().sequence(), 0U);
}

TEST_F(LogTest, RejectsInvalidReads) {
  EXPECT_ERROR(first_host.try_call(0, wire::kRead, TestHost::make_read({}, {1, kBlockSize})),
               ErrorCode::kInvalidArgument);
  EXPECT_ERROR(first_host.try_call(0, wire::kRead, TestHost::make_read({}, {0, 8 * kMiB})),
               ErrorCode::kLimitExceeded);
  first_host.log.set_log_id(0);
  EXPECT_ERROR(first_host.try_call(0, wire::kRead, TestHost::make_read({})), ErrorCode::kInvalidArgument);
}

TEST_F(LogTest, OnlyTheControllerCreatesReplicas) {
  EXPECT_EQ(first_host.append_record(3, kFirstWrite), wire::LOG_STATUS_UNKNOWN_LOG);
  EXPECT_EQ(first_host.fence_replica(3, Epoch(3)).status(), wire::LOG_STATUS_UNKNOWN_LOG);
  EXPECT_EQ(first_host.call(3, wire::kRead, TestHost::make_read({})).status(), wire::LOG_STATUS_UNKNOWN_LOG);
}

}  // namespace
}  // namespace handoff::storage
