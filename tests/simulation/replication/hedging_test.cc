#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

constexpr size_t kReadCount = 24;

class HedgingTest : public AttachedGroupTest {
 protected:
  void SetUp() override {
    AttachedGroupTest::SetUp();
    ASSERT_OK(first_host.run(first_host.write_back(1)));
    simulation.run_for(5s);
  }

  sim::Disk& get_device(size_t server_index) { return storage.get_node(server_index).get_disk(); }

  Task<Result<>> read_first_record() {
    CO_RETURN_IF_ERROR(co_await first_host.group->get_disk(0).read({0, kMiB}, wire::TRAFFIC_CLASS_GUEST));
    co_return {};
  }

  Result<> read_concurrently() {
    std::vector<Task<Result<>>> reads;
    while (reads.size() < kReadCount) {
      reads.push_back(read_first_record());
    }
    return first_host.run(run_all(std::move(reads)));
  }
};

TEST_F(HedgingTest, ABurstThatOverloadsEveryReplicaIsNotMultiplied) {
  for (size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().bytes_per_second = 40 * kMiB;
  }
  ASSERT_OK(read_concurrently());
  EXPECT_LE(first_host.pool->get_counters().hedged_read_count, kReadCount / 4);
}

TEST_F(HedgingTest, ReadsBeyondTheBudgetStillLeaveAStalledDevice) {
  get_device(0).get_options().bytes_per_second = 10 * kKiB;
  EXPECT_LT(measure_time([&] { ASSERT_OK(read_concurrently()); }), 600ms);
  EXPECT_GT(first_host.pool->get_counters().hedged_read_count, 0);
}

}  // namespace
}  // namespace handoff::replication
