// Replacements of a member while the log is being written.

#include "replication/repair/replica_calls.h"
#include "tests/simulation/storage/copy_verification_test.h"

namespace handoff::storage {
namespace {

constexpr uint64_t kWrittenSize = 8 * kMiB;

class BusyRebuildTest : public CopyVerificationTest {
 protected:
  // Overwrites kWrittenSize bytes on servers 0 and 1 repeatedly, until second_host is killed.
  void start_writer() {
    second_host.holder = first_host.holder;
    second_host.node.spawn([this](Runtime&) -> Task<> {
      for (;; co_await sleep_for(100ms)) {
        const TestWrite write{
            last, Epoch(3), 1, {last.sequence * kMiB % kWrittenSize, kMiB}, last.sequence + 1};
        for (const size_t index : {0, 1}) {
          EXPECT_OK(co_await second_host.start_append(index, write));
        }
        last = write.get_position();
      }
    });
  }

  uint64_t get_copied_bytes() { return storage.get_node(3).get_disk().get_statistics().written_bytes; }
};

// Each record that the new member applies fails the transfer that runs beside it.
TEST_F(BusyRebuildTest, AppendsThatOvertakeTheLastCatchUpDoNotRollTheReplacementBack) {
  constexpr uint64_t kBacklogCount = 40;
  write_committed_records({0, 1, 2}, 2);
  storage.get_node(2).kill();
  const auto make_committed_write = [](uint64_t sequence) {
    TestWrite write = get_write(sequence);
    write.commit_sequence = Sequence(sequence);
    return write;
  };
  const auto write_backlog = [&](wire::Membership joint) -> Task<> {
    for (uint64_t sequence = 3; sequence <= kBacklogCount; ++sequence) {
      for (const size_t index : {0, 1}) {
        EXPECT_OK(co_await first_host.start_append(index, make_committed_write(sequence)));
      }
    }
    *first_host.log.mutable_membership() = std::move(joint);
  };
  const auto resend_backlog = [&]() -> Task<> {
    for (uint64_t sequence = 3; sequence <= kBacklogCount; co_await sleep_for(20ms)) {
      const auto reply = co_await first_host.start_append(3, make_committed_write(sequence));
      sequence += reply && reply->message.status() == wire::LOG_STATUS_OK ? 1 : 0;
    }
  };
  bool is_backlog_written = false;
  const auto store_membership = [&](wire::Membership next) -> Task<Result<>> {
    if (!next.next_members().empty()) {
      first_host.node.spawn([&, next](Runtime&) -> Task<> {
        co_await write_backlog(next);
        is_backlog_written = true;
        co_await resend_backlog();
      });
      while (!is_backlog_written) {
        co_await sleep_for(1ms);
      }
    } else {
      *first_host.log.mutable_membership() = std::move(next);
    }
    co_return {};
  };
  EXPECT_OK(admin.run(repair::replace_member(pool, log, ServerId(storage.get_server(2).server_id()),
                                             storage.get_server(3), store_membership)));
  last = {Epoch(3), Sequence(kBacklogCount)};
  expect_all_data(3);
  first_host.node.kill();
}

TEST_F(BusyRebuildTest, CopyToAServerThatIsSlowerThanTheWriterStopsRepeatingItsPasses) {
  write_committed_records({0, 1, 2});
  storage.get_node(2).kill();
  storage.get_node(3).get_disk().get_options().bytes_per_second = 4 * kMiB;
  start_writer();
  EXPECT_OK(admin.run(replace_server(2, 3)));
  second_host.node.kill();
  // Two transfers of four passes as a learner, and the last catch-up.
  EXPECT_LT(get_copied_bytes(), 12 * kWrittenSize);
}

TEST_F(BusyRebuildTest, PassInTheGuestClassWaitsForASaturatedSource) {
  write_committed_records({0, 1, 2});
  storage.get_node(2).kill();
  storage.get_node(3).get_disk().get_options().bytes_per_second = 4 * kMiB;
  start_writer();
  bool has_delayed_reads = false;
  first_host.node.spawn([&](Runtime&) -> Task<> {
    // The third pass is the first in the guest class.
    while (get_copied_bytes() < 5 * kWrittenSize / 2) {
      co_await sleep_for(10ms);
    }
    Duration& latency = storage.get_node(0).get_disk().get_options().read_latency;
    const Duration normal_latency = std::exchange(latency, 4s);
    co_await sleep_for(2s);
    latency = normal_latency;
    has_delayed_reads = true;
  });
  const repair::ReplicaCaller caller(pool, log);
  ASSERT_OK(admin.run(caller.create_replica(storage.get_server(3), log.membership())));
  const repair::ReplicaReplies sources{
      {storage.get_server(0), storage.probe_replica(0, LogId(log.log_id()))}};
  EXPECT_OK(admin.run(caller.catch_up_replica(storage.get_server(3), sources)));
  EXPECT_TRUE(has_delayed_reads);
  first_host.node.kill();
  second_host.node.kill();
}

// While a log is being written, often only one member is at the highest position that the probes find.
TEST_F(BusyRebuildTest, LearnerKeepsItsCopyWhileItsOnlySourceRestarts) {
  write_committed_records({0, 2});
  storage.get_node(3).get_disk().get_options().bytes_per_second = kMiB;
  storage.get_node(2).kill();
  first_host.node.spawn([&](Runtime&) -> Task<> {
    while (get_copied_bytes() < kWrittenSize * 3 / 4) {
      co_await sleep_for(10ms);
    }
    storage.get_node(0).kill();
    co_await sleep_for(5s);
    storage.get_node(0).restart();
  });
  ASSERT_OK(admin.run(replace_server(2, 3)));
  EXPECT_LT(get_copied_bytes(), kWrittenSize * 3 / 2);
  expect_all_data(3);
}

// The urgent transfers saturate the slow server for longer than an export lasts.
TEST_F(BusyRebuildTest, LearnerKeepsItsCopyBesideUrgentTransfers) {
  write_committed_records({0, 1, 2}, 6);
  std::vector<wire::LogLayout> urgent_logs;
  while (urgent_logs.size() < 3) {
    first_host.log = storage.create_log({0, 1, 3});
    if (first_host.log.log_id() % 2 == log.log_id() % 2) {
      EXPECT_TRUE(first_host.check_data(0, write_records({0, 1}, 50)));
      urgent_logs.push_back(first_host.log);
    }
  }
  storage.get_node(2).kill();
  storage.get_node(3).get_disk().get_options().bytes_per_second = 2 * kMiB;
  wire::CatchUpRequest request;
  *request.mutable_source() = storage.get_server(0);
  request.set_urgency(wire::CatchUpUrgency_MAX);
  for (const wire::LogLayout& urgent_log : urgent_logs) {
    second_host.log = urgent_log;
    second_host.node.spawn([&](Runtime&) -> Task<> {
      std::ignore = co_await second_host.start_call(3, wire::kCatchUp, request);
    });
    simulation.run_for(100ms);
  }
  // Only one source, because a replacement discards the copy once each of its sources has failed.
  const repair::ReplicaCaller caller(pool, log);
  ASSERT_OK(admin.run(caller.create_replica(storage.get_server(3), log.membership())));
  const repair::ReplicaReplies sources{
      {storage.get_server(0), storage.probe_replica(0, LogId(log.log_id()))}};
  EXPECT_OK(admin.run(caller.catch_up_replica(storage.get_server(3), sources)));
}

// The transfers share one window, which admits one page at a time on such a device.
TEST_F(BusyRebuildTest, ExportsDoNotExpireWhileTheirPagesWaitForTheWindow) {
  std::vector<wire::LogLayout> logs;
  while (logs.size() < 32) {
    first_host.log = storage.create_log({0, 1, 3});
    if (first_host.log.log_id() % 2 == log.log_id() % 2) {
      first_host.replicate_record({0, 1}, {.range = {0, 512 * kKiB}, .commit_sequence = Sequence(1)});
      logs.push_back(first_host.log);
    }
  }
  storage.get_node(3).get_disk().get_options().bytes_per_second = 32 * kKiB;
  wire::CatchUpRequest request;
  *request.mutable_source() = storage.get_server(0);
  for (const wire::LogLayout& layout : logs) {
    second_host.log = layout;
    second_host.node.spawn([&](Runtime&) -> Task<> {
      std::ignore = co_await second_host.start_call(3, wire::kCatchUp, request);
    });
    simulation.run_for(10ms);
  }
  simulation.run_for(20min);
  for (const wire::LogLayout& layout : logs) {
    EXPECT_EQ(storage.probe_replica(3, LogId(layout.log_id())).value().state().last().sequence(), 1U)
        << "log_id=" << layout.log_id();
  }
}

}  // namespace
}  // namespace handoff::storage
