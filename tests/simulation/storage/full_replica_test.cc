#include <random>

#include "base/io/combinators.h"
#include "replication/repair/repair.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

using FullReplicaTest = StorageTest;

// A catch-up copies in ascending order, so the data that does not fit precedes the discard.
TEST_F(FullReplicaTest, AppliesTheDiscardsThatItMissed) {
  storage.get_options(2).capacity_bytes = 64 * kMiB;
  restart_server(2);
  TestWrite write;
  const auto write_next_record = [&](const std::vector<size_t>& server_indexes, ByteRange range,
                                     uint64_t seed) {
    write.range = range;
    write.seed = seed;
    write.commit_sequence = write.previous.sequence;
    first_host.replicate_record(server_indexes, write);
    write.previous = write.get_position();
  };
  for (uint64_t index = 0; index < 48; ++index) {
    write_next_record({0, 1, 2}, {kGiB + index * kMiB, kMiB}, 1 + index);
  }
  for (uint64_t index = 0; index < 24; ++index) {
    write_next_record({0, 1}, {index * kMiB, kMiB}, 1 + index);
  }
  write_next_record({0, 1}, {kGiB, 48 * kMiB}, 0);
  write_next_record({0, 1}, {0, kBlockSize}, 1);

  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().failed_server_ids.size(), 0);
  simulation.run_for(3s);
  EXPECT_FALSE(storage.get_status(2).is_full());
  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().failed_server_ids.size(), 0);
  EXPECT_TRUE(check_replicas_are_identical());
}

// The number of records that the host sends at once.
class OverwriteBurstTest : public StorageTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Counts, OverwriteBurstTest, testing::Values(24, 96));

TEST_P(OverwriteBurstTest, ServerThatIs75PercentLiveNeverBecomesFull) {
  constexpr uint64_t kCapacity = 192 * kMiB;
  constexpr uint64_t kRecordSize = 256 * kKiB;
  constexpr uint64_t kRangeCount = kCapacity * 3 / 4 / kRecordSize;
  storage.get_options(0).capacity_bytes = kCapacity;
  storage.get_node(0).get_disk().get_options().bytes_per_second = 200 * kMiB;
  restart_server(0);
  std::mt19937_64 random(1);
  for (wire::Position last; last.sequence < 2 * kRangeCount;) {
    std::vector<Task<Result<rpc::Reply<wire::LogResponse>>>> appends;
    while (appends.size() < GetParam()) {
      const uint64_t index = last.sequence < kRangeCount ? last.sequence : random() % kRangeCount;
      const TestWrite write{last, Epoch(3), 1, {index * kRecordSize, kRecordSize}, last.sequence};
      appends.push_back(first_host.start_append(0, write));
      last = write.get_position();
    }
    for (const auto& reply : first_host.node.run(collect_results(std::move(appends)))) {
      ASSERT_OK(reply) << "sequence=" << last.sequence;
      ASSERT_EQ(reply->message.status(), wire::LOG_STATUS_OK);
      ASSERT_FALSE(reply->message.stamp().is_full()) << "sequence=" << last.sequence;
    }
  }
}

}  // namespace
}  // namespace handoff::storage
