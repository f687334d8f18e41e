#include "repair/repair.h"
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

  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().failed_server_ids.size(), 1);
  simulation.run_for(3s);
  EXPECT_FALSE(storage.get_status(2).is_full());
  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().failed_server_ids.size(), 0);
  EXPECT_TRUE(check_replicas_are_identical());
}

}  // namespace
}  // namespace handoff::storage
