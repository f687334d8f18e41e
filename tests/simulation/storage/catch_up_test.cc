#include "replication/repair/repair.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

class CatchUpTest : public StorageTest {
 protected:
  CatchUpTest() : StorageTest({.device_bytes_per_second = 100 * kMiB}) {}

  // Makes server 2 copy from server 0.
  auto start_catch_up(TestHost& host) {
    wire::CatchUpRequest request;
    *request.mutable_source() = storage.get_server(0);
    return host.start_call(2, wire::kCatchUp, request);
  }

  void spawn_synchronization(const wire::LogLayout& layout) {
    admin.spawn(
        [this, layout](Runtime&) -> Task<> { std::ignore = co_await repair::synchronize_log(pool, layout); });
  }

  // Runs until server 2 has written byte_count more bytes.
  void wait_for_transfer(uint64_t byte_count) {
    const sim::DiskStatistics& statistics = storage.get_node(2).get_disk().get_statistics();
    const uint64_t expected_bytes = statistics.written_bytes + byte_count;
    ASSERT_TRUE(simulation.run_until([&] { return statistics.written_bytes >= expected_bytes; }, 10s));
  }
};

TEST_F(CatchUpTest, CopiesExtentsDiscardsAndTailOfUnattachedLog) {
  const TestWrite discard{.previous = {Epoch(3), Sequence(2)}, .seed = 0, .range = {kSectorSize, kMiB}};
  write_records({0, 1, 2}, 2);
  first_host.replicate_record({0, 1}, discard);
  const TestWrite last = write_records({0, 1}, 10, discard.get_position());

  ASSERT_OK_AND_ASSIGN(const auto report, admin.run(repair::synchronize_log(pool, log)));
  EXPECT_EQ(report.catch_up_count, 1U);
  EXPECT_EQ(report.current_server_ids.size(), 3U);
  storage.get_node(2).cut_power();
  restart_server(2);
  EXPECT_TRUE(first_host.check_data(2, last));
  EXPECT_TRUE(first_host.check_data(2, discard));
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(CatchUpTest, PartlyCopiedReplicaServesNoReadAndAcceptsNoLaterRecord) {
  const TestWrite last = write_records({0, 1}, 24);
  spawn_synchronization(log);
  wait_for_transfer(8 * kMiB);
  EXPECT_EQ(first_host.call(2, wire::kRead, TestHost::make_read({})).status(), wire::LOG_STATUS_BEHIND);
  EXPECT_EQ(first_host.append_record(2, {.previous = last.get_position()}), wire::LOG_STATUS_BEHIND);

  storage.get_node(2).cut_power();
  simulation.run_for(1min);
  restart_server(2);
  EXPECT_EQ(first_host.call(2, wire::kRead, TestHost::make_read({})).status(), wire::LOG_STATUS_BEHIND);
  EXPECT_EQ(get_state(2).last().sequence(), 0U);
  EXPECT_OK(admin.run(repair::synchronize_log(pool, log)));
  EXPECT_TRUE(check_replicas_are_identical());
}

class ResumedCatchUpTest : public StorageTest {
 protected:
  static constexpr uint64_t kRecordCount = 48;

  ResumedCatchUpTest() : StorageTest({.device_bytes_per_second = 4 * kMiB, .scrub_bytes_per_second = 0}) {}

  // Makes server 2 copy about half of the log from server 0.
  void start_catch_up() {
    last = write_records({0, 1}, kRecordCount);
    second_host.node.spawn([this](Runtime&) -> Task<> { std::ignore = co_await call_catch_up(0); });
    simulation.run_for(7s);
    first_bytes = get_copied_bytes();
    ASSERT_GT(first_bytes, 16 * kMiB);
    ASSERT_LT(first_bytes, 32 * kMiB);
  }

  // Overwrites a block that is already copied, and continues from server 1.
  void finish_catch_up() {
    const TestWrite overwrite{last.get_position(), Epoch(3), 7, {0, kBlockSize}, Sequence(kRecordCount + 1)};
    first_host.replicate_record({1}, overwrite);
    first_host.replicate_record(
        {1}, {overwrite.get_position(), Epoch(3), 8, {kMiB, kBlockSize}, Sequence(kRecordCount + 1)});
    ASSERT_OK(second_host.node.run(call_catch_up(1)));
    EXPECT_TRUE(first_host.check_data(2, overwrite));
    for (uint64_t index = 2; index < kRecordCount; ++index) {
      EXPECT_TRUE(first_host.check_data(2, {.seed = 100 + index, .range = {index * kMiB, kMiB}},
                                        overwrite.get_position()));
    }
  }

  Task<Result<rpc::Reply<wire::LogResponse>>> call_catch_up(size_t source_index) {
    wire::CatchUpRequest request;
    *request.mutable_source() = storage.get_server(source_index);
    return second_host.start_call(2, wire::kCatchUp, request);
  }

  uint64_t get_copied_bytes() { return storage.get_status(2).appended_bytes(); }

  TestWrite last;
  uint64_t first_bytes = 0;
};

TEST_F(ResumedCatchUpTest, ContinuesFromAnotherSource) {
  start_catch_up();
  storage.get_node(0).kill();
  simulation.run_for(1s);
  finish_catch_up();
  EXPECT_LT(get_copied_bytes(), (kRecordCount + 1) * kMiB);
}

TEST_F(ResumedCatchUpTest, ContinuesAfterPowerLoss) {
  start_catch_up();
  storage.get_node(2).cut_power();
  restart_server(2);
  finish_catch_up();
  // The cursor is stored every 2 s.
  EXPECT_LT(first_bytes + get_copied_bytes(), (kRecordCount + 10) * kMiB);
}

class TwoSourceCatchUpTest : public StorageTest {
 protected:
  static constexpr uint64_t kRecordCount = 48;

  TwoSourceCatchUpTest() : StorageTest({.device_bytes_per_second = 16 * kMiB, .scrub_bytes_per_second = 0}) {}

  // Makes server 2 copy from server 0, with server 1 as the second source.
  Result<> run_catch_up() {
    wire::CatchUpRequest request;
    *request.mutable_source() = storage.get_server(0);
    *request.mutable_second_source() = storage.get_server(1);
    RETURN_IF_ERROR(second_host.try_call(2, wire::kCatchUp, request));
    return {};
  }

  void check_copy(const TestWrite& last) {
    for (uint64_t index = 0; index < kRecordCount; ++index) {
      EXPECT_TRUE(first_host.check_data(2, {.seed = 100 + index, .range = {index * kMiB, kMiB}},
                                        last.get_position()));
    }
  }

  uint64_t get_read_bytes(size_t server_index) { return storage.get_status(server_index).read_bytes(); }
};

TEST_F(TwoSourceCatchUpTest, ReadsEachPageOnceAndFromBothSources) {
  const TestWrite last = write_records({0, 1}, kRecordCount);
  ASSERT_OK(run_catch_up());
  check_copy(last);
  EXPECT_GT(std::min(get_read_bytes(0), get_read_bytes(1)), kRecordCount * kMiB / 4);
  EXPECT_LE(storage.get_status(2).appended_bytes(), kRecordCount * kMiB);
}

TEST_F(TwoSourceCatchUpTest, IgnoresASecondSourceThatIsBehind) {
  const TestWrite middle = write_records({0, 1}, kRecordCount / 2);
  const TestWrite last = write_records({0}, kRecordCount / 2, middle.get_position());
  ASSERT_OK(run_catch_up());
  check_copy(last);
}

TEST_F(TwoSourceCatchUpTest, ReadsFromTheFirstSourceWhatTheSecondHasLost) {
  const TestWrite last = write_records({0, 1}, kRecordCount);
  for (uint64_t index = 8; index + 1 < kRecordCount; ++index) {
    const Buffer data = TestWrite{.seed = 100 + index, .range = {0, kMiB}}.get_data();
    ASSERT_GT(storage.get_node(1).get_disk().corrupt_pattern(data.as_string_view().substr(0, 32)), 0U);
  }
  ASSERT_OK(run_catch_up());
  check_copy(last);
}

// The second source alone has applied an overwrite, whose sequence a later epoch uses again.
TEST_F(TwoSourceCatchUpTest, CopiesNoVersionThatOnlyTheSecondSourceHas) {
  const TestWrite last = write_records({0, 1}, kRecordCount);
  wire::Position position = last.get_position();
  for (uint64_t index = 0; index + 1 < kRecordCount; ++index) {
    const TestWrite lost{position, Epoch(3), 7, {index * kMiB, kMiB}, position.sequence + 1};
    first_host.replicate_record({1}, lost);
    position = lost.get_position();
  }
  ASSERT_OK(run_catch_up());
  storage.get_node(1).kill();
  check_copy(last);
}

TEST_F(TwoSourceCatchUpTest, SurvivesTheLossOfTheSecondSource) {
  const TestWrite last = write_records({0, 1}, kRecordCount);
  admin.spawn([this](Runtime&) -> Task<> {
    co_await sleep_for(1500ms);
    storage.get_node(1).kill();
  });
  ASSERT_OK(run_catch_up());
  check_copy(last);
  EXPECT_LT(get_read_bytes(0), (kRecordCount - 2) * kMiB);
}

TEST_F(CatchUpTest, KeepsItsIntactTailCopyOfARecordThatTheSourceHasLost) {
  const TestWrite write{.seed = 7};
  first_host.replicate_record({0, 2}, write);
  write_records({0}, 2, write.get_position());
  ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(write.get_data().as_string_view().substr(0, 32)),
            0U);
  ASSERT_OK(second_host.node.run(start_catch_up(second_host)));
  EXPECT_TRUE(first_host.check_data(2, write));
}

TEST_F(CatchUpTest, IgnoresLongerLogOfEarlierEpoch) {
  const TestWrite newer{.epoch = Epoch(6), .seed = 9};
  first_host.replicate_record({0}, {});
  first_host.replicate_record({0}, {.previous = {Epoch(3), Sequence(1)}});
  second_host.replicate_record({1, 2}, newer);
  EXPECT_OK(first_host.node.run(start_catch_up(first_host)));
  EXPECT_EQ(get_state(2).promised_epoch(), 6U);
  EXPECT_TRUE(second_host.check_data(2, newer));
}

TEST_F(CatchUpTest, CopiedRecordsFenceEarlierEpochs) {
  const TestWrite newer{.epoch = Epoch(6), .seed = 9};
  first_host.replicate_record({2}, {});
  second_host.replicate_record({0, 1}, newer);
  EXPECT_OK(second_host.node.run(start_catch_up(second_host)));
  EXPECT_EQ(first_host.append_record(2, {}), wire::LOG_STATUS_STALE_EPOCH);
  EXPECT_TRUE(second_host.check_data(2, newer));
}

TEST_F(CatchUpTest, ConvergesUnderContinuousWrites) {
  wire::Position last = write_records({0, 1}, 40).get_position();
  first_host.node.spawn([&](Runtime&) -> Task<> {
    for (TimePoint next_time = get_time();; next_time += 10ms) {
      co_await sleep_until(next_time);
      const TestWrite write{.previous = last,
                            .seed = last.sequence,
                            .range = {last.sequence * 7 % 200 * 256 * kKiB, 256 * kKiB},
                            .commit_sequence = last.sequence};
      CO_ASSERT_OK(co_await first_host.start_append(0, write));
      last = write.get_position();
    }
  });
  ASSERT_OK_AND_ASSIGN(const auto reply, second_host.node.run(start_catch_up(second_host)));
  EXPECT_GT(last.sequence, 80U);
  EXPECT_LE(last.sequence - reply.message.state().last().sequence(), 16U);

  first_host.node.kill();
  simulation.run_for(1s);
  EXPECT_OK(admin.run(repair::synchronize_log(pool, log)));
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(CatchUpTest, ShortTransferDoesNotWaitForLongOnes) {
  std::vector<wire::LogLayout> large_logs;
  for (int index = 0; index < 12; ++index) {
    first_host.log = large_logs.emplace_back(storage.create_log({0, 1, 2}));
    write_records({0, 1}, 12);
  }
  second_host.replicate_record({0, 1}, {});
  second_host.replicate_record({0, 1}, {.previous = {Epoch(3), Sequence(1)}, .commit_sequence = Sequence(1)});
  for (const wire::LogLayout& large_log : large_logs) {
    spawn_synchronization(large_log);
  }
  wait_for_transfer(64 * kMiB);

  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_OK_AND_ASSIGN(const auto reply, second_host.node.run(start_catch_up(second_host)));
  EXPECT_EQ(reply.message.state().last().sequence(), 2U);
  EXPECT_LT(to_milliseconds(simulation.get_elapsed_time() - start_time), 100);
  simulation.run_for(10s);
  for (const wire::LogLayout& large_log : large_logs) {
    EXPECT_EQ(storage.probe_replica(2, LogId(large_log.log_id())).value().state().last().sequence(), 12U);
  }
}

}  // namespace
}  // namespace handoff::storage
