#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class SilentServerTest : public RepairTest {
 protected:
  SilentServerTest() : RepairTest(5) {}
};

TEST_F(SilentServerTest, RebuildWaitsForNoTimeoutOfTheLostServer) {
  for (int index = 0; index < 400; ++index) {
    create_disk(fmt::format("disk-{}", index));
  }
  const auto count_assigned_replicas = [&] {
    return call<v1::StorageServer>("GetStorageServer", "name: 'storage-4'").replica_count();
  };
  const uint64_t replica_count = count_assigned_replicas();
  ASSERT_GT(replica_count, 200);
  storage.get_node(4).freeze();
  simulation.run_for(20s);
  call_for_server("DeclareStorageServerLost", 4);
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_TRUE(wait_until([&] { return count_assigned_replicas() == 0; }));
  const double logs_per_second = replica_count / to_seconds(simulation.get_elapsed_time() - start_time);
  fmt::print("replica_count={} simulated_logs_per_second={:.0f}\n", replica_count, logs_per_second);
  EXPECT_GT(logs_per_second, 200);
}

}  // namespace
}  // namespace handoff::sim
