#include "replication/repair/repair.h"
#include "storage/scrub/scrubber.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

constexpr TestWrite kWrite{.seed = 7, .range = {0, 64 * kKiB}};

class ScrubTest : public StorageTest {
 protected:
  void write_and_corrupt(const std::vector<size_t>& corrupt_indexes) {
    first_host.replicate_record({0, 1, 2}, kWrite);
    write_records({0, 1, 2}, 2, kWrite.get_position());
    simulation.run_for(20s);
    for (const size_t index : corrupt_indexes) {
      ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(
                    kWrite.get_data().as_string_view().substr(9000, 32)),
                0U);
    }
  }
};

TEST_F(ScrubTest, CorruptDataIsAnErrorUntilRepairedFromIntactPeer) {
  write_and_corrupt({0, 1});
  EXPECT_ERROR(
      first_host.try_call(0, wire::kRead, TestHost::make_read({Epoch(3), Sequence(1)}, kWrite.range)),
      ErrorCode::kCorruption);
  simulation.run_for(1s);
  EXPECT_TRUE(first_host.check_data(0, kWrite));
  EXPECT_TRUE(first_host.check_data(1, kWrite));
}

TEST_F(ScrubTest, BackgroundScrubRepairsDataThatNobodyReads) {
  write_and_corrupt({2});
  simulation.run_for(Scrubber::kFirstPassDelay);
  EXPECT_EQ(storage.get_status(2).repaired_range_count(), 1U);
  EXPECT_TRUE(first_host.check_data(2, kWrite));
}

TEST_F(ScrubTest, BackgroundScrubObeysItsRate) {
  write_records({0}, 24);
  simulation.run_for(Scrubber::kFirstPassDelay - simulation.get_elapsed_time());
  const sim::DiskStatistics& statistics = storage.get_node(0).get_disk().get_statistics();
  const uint64_t initial_bytes = statistics.read_bytes;
  // The log's shard has half of the server's 8 MiB/s.
  simulation.run_for(3s);
  EXPECT_NEAR(static_cast<double>(statistics.read_bytes - initial_bytes) / kMiB, 12, 1.5);
}

// The writes take 3 s, in which the scrub's rate allows 12 MiB.
TEST_F(ScrubTest, BackgroundScrubWaitsWhileWritesQueue) {
  const auto get_scrubbed_mebibytes = [&] {
    const MetricsSnapshot metrics = storage.collect_metrics(0);
    return metrics.get_families().at("handoff_storage_scrubbed_bytes_total").samples.at({}).value / kMiB;
  };
  const TestWrite last = write_records({0, 1, 2}, 24);
  simulation.run_for(Scrubber::kFirstPassDelay - simulation.get_elapsed_time());
  for (sim::Node* server : storage.get_nodes()) {
    server->get_disk().get_options().bytes_per_second = 16 * kMiB;
  }
  write_records({0, 1, 2}, 16, last.get_position());
  EXPECT_LT(get_scrubbed_mebibytes(), 3);

  simulation.run_for(3s);
  EXPECT_GT(get_scrubbed_mebibytes(), 8);
}

TEST_F(ScrubTest, ComparisonFindsDifferentBytesAtEqualPositions) {
  first_host.replicate_record({0, 1}, {.seed = 1});
  first_host.replicate_record({2}, {.seed = 2});
  ASSERT_OK_AND_ASSIGN(const auto comparison, admin.run(repair::compare_replicas(pool, log)));
  ASSERT_EQ(comparison.findings.size(), 1U);
  EXPECT_EQ(comparison.findings[0].kind(), wire::FINDING_KIND_DIFFERENT);
  EXPECT_EQ(comparison.findings[0].server_name(), "storage-2");
  EXPECT_EQ(comparison.findings[0].byte_count(), kBlockSize);
  EXPECT_TRUE(first_host.check_data(2, {.seed = 1}));
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(ScrubTest, ComparisonCommitsNoRecordThatALaterEpochMayDiscard) {
  first_host.replicate_record({0, 1}, {});
  second_host.fence_replica(1, Epoch(6));
  ASSERT_OK_AND_ASSIGN(const auto comparison, admin.run(repair::compare_replicas(pool, log)));
  EXPECT_EQ(comparison.position, wire::Position());
}

// The lowest rate would need hours for the 24 MiB.
class ScrubPeriodTest : public StorageTest {
 protected:
  static constexpr Duration kPeriod = 20min;

  ScrubPeriodTest() : StorageTest({.scrub_bytes_per_second = 2 * kKiB, .scrub_period = kPeriod}) {
    const TestWrite last = write_records({0, 1, 2}, 24);
    for (const size_t index : {0, 1, 2}) {
      EXPECT_TRUE(first_host.check_data(index, last));
    }
    simulation.run_for(5s);
    EXPECT_GT(storage.get_node(2).get_disk().corrupt_pattern(last.get_data().as_string_view().substr(0, 32)),
              0U);
  }
};

TEST_F(ScrubPeriodTest, PassEndsWithinThePeriodAndReportsItsProgress) {
  simulation.run_for(Scrubber::kFirstPassDelay + kPeriod / 4);
  const wire::StorageStatus status = storage.get_status(1);
  EXPECT_NEAR(static_cast<double>(status.scrub_remaining_bytes()) / kMiB, 12, 1.5);
  EXPECT_NEAR(static_cast<double>(status.scrub_remaining_ns()) / Duration(kPeriod).count(), 0.5, 0.1);
  EXPECT_EQ(storage.get_status(2).repaired_range_count(), 0U);
  simulation.run_for(kPeriod * 3 / 4);
  EXPECT_EQ(storage.get_status(2).repaired_range_count(), 1U);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(storage.get_status(index).scrub_remaining_bytes(), 0U);
  }
}

TEST_F(ScrubPeriodTest, ReachesTheEndAlthoughTheServersRestartMoreOften) {
  uint64_t repaired_count = 0;
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    simulation.run_for(Scrubber::kFirstPassDelay + kPeriod / 4);
    repaired_count += storage.get_status(2).repaired_range_count();
    for (const size_t index : {0, 1, 2}) {
      restart_server(index);
    }
  }
  EXPECT_EQ(repaired_count, 1U);
}

}  // namespace
}  // namespace handoff::storage
