#include "controller/state/record_keys.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

class ClusterIdTest : public ControllerTest {
 protected:
  ClusterIdTest() : ControllerTest({.host_count = 1, .server_count = 4}) {}
};

// The parameter is the delay of the declaration in milliseconds, which decides who reports next.
class LostServerClusterIdTest : public ClusterIdTest, public testing::WithParamInterface<int> {};

TEST_P(LostServerClusterIdTest, HostRestoresTheIdThatTheRemainingServersHaveLost) {
  call("CreateDisk", "name: 'data' size: 4096");
  const wire::StorageServer lost_server =
      call<v1::Disk>("GetDisk", "name: 'data'").layout().disks(0).overlay().logs(0).membership().members(0);
  simulation.run_for(10s);
  const uint64_t cluster_id = storage.get_status(0).cluster_id();
  for (Node* node : storage.get_nodes()) {
    node->kill();
    ASSERT_OK(node->get_disk().corrupt_byte("/storage/identity", 0));
  }
  // The backup has no ID. Its record of the absent server blocks both the adoption and a new ID.
  auto backup = controllers.get_store().create_backup();
  stored::Cluster cluster;
  ASSERT_TRUE(cluster.ParseFromString(backup.at("/handoff/cluster/state")));
  cluster.clear_cluster_id();
  backup["/handoff/cluster/state"] = cluster.SerializeAsString();
  restore_backup(backup);
  const size_t lost_index = storage.get_server_index(lost_server);
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    if (index != lost_index) {
      storage.restart_server(index);
      simulation.run_for(300ms);
    }
  }
  simulation.run_for(10s + GetParam() * 1ms);
  call("DeclareStorageServerLost", fmt::format("name: '{}'", lost_server.name()));
  simulation.run_for(15s);
  EXPECT_EQ(storage.get_status((lost_index + 1) % storage.get_server_count()).cluster_id(), cluster_id);
  EXPECT_EQ(get_host("host-0").state(), v1::NODE_STATE_UP);
}

INSTANTIATE_TEST_SUITE_P(, LostServerClusterIdTest, testing::Values(0, 500));

}  // namespace
}  // namespace handoff::sim
