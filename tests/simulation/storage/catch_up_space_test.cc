#include "replication/repair/repair.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

// Server 2 has 40 of its 64 MiB in use, and has missed another 40 MiB at lower offsets.
class CatchUpSpaceTest : public StorageTest {
 protected:
  CatchUpSpaceTest() {
    storage.get_options(2).capacity_bytes = 64 * kMiB;
    restart_server(2);
    for (uint64_t index = 0; index < 40; ++index) {
      write_next_record({0, 1, 2}, {kGiB + index * kMiB, kMiB}, 1 + index);
    }
    for (uint64_t index = 0; index < 40; ++index) {
      write_next_record({0, 1}, {index * kMiB, kMiB}, 1 + index);
    }
  }

  void write_next_record(const std::vector<size_t>& server_indexes, ByteRange range, uint64_t seed) {
    const TestWrite write{.previous = last, .seed = seed, .range = range, .commit_sequence = last.sequence};
    first_host.replicate_record(server_indexes, write);
    last = write.get_position();
  }
  void start_catch_up() {
    admin.spawn([this](Runtime& /*runtime*/) -> Task<> {
      has_caught_up = (co_await repair::synchronize_log(pool, log)).value().failed_server_ids.empty();
    });
  }

  std::optional<bool> has_caught_up;
  wire::Position last;
};

TEST_F(CatchUpSpaceTest, DiscardsThatFollowTheDataKeepTheServerFromBecomingFull) {
  write_next_record({0, 1}, {kGiB, 40 * kMiB}, 0);
  write_next_record({0, 1}, {0, kBlockSize}, 1);
  start_catch_up();
  while (!has_caught_up.has_value()) {
    ASSERT_FALSE(storage.get_status(2).is_full());
    simulation.run_for(1ms);
  }
  EXPECT_EQ(has_caught_up, true);
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(CatchUpSpaceTest, MemberUsesTheLastSpaceOnlyAfterAGracePeriod) {
  write_next_record({0, 1}, {20 * kMiB, 20 * kMiB}, 0);
  write_next_record({0, 1}, {0, kBlockSize}, 1);
  storage.get_options(2).capacity_bytes = 72 * kMiB;
  restart_server(2);
  simulation.run_for(1s);
  start_catch_up();
  simulation.run_for(9s);
  EXPECT_EQ(has_caught_up, std::nullopt);
  simulation.run_for(5s);
  EXPECT_EQ(has_caught_up, true);
  EXPECT_TRUE(check_replicas_are_identical());
}

}  // namespace
}  // namespace handoff::storage
