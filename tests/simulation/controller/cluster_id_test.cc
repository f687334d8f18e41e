#include "controller/state/record_keys.h"
#include "protocol/controller_client.h"
#include "protocol/report_methods.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

class ClusterIdTest : public ControllerTest {
 protected:
  ClusterIdTest() : ControllerTest({.host_count = 1, .server_count = 4}) {}

  Result<wire::StorageReportResponse> send_version_1_report(size_t index) {
    wire::StorageStatus status = storage.get_status(index);
    status.clear_cluster_id();
    status.clear_incarnation();
    return storage.get_node(index).run([&](Runtime& runtime) -> Task<Result<wire::StorageReportResponse>> {
      wire::ControllerClient client(runtime, controllers.get_addresses());
      co_return co_await client.call(wire::kReportStorage, status, 1s);
    });
  }
};

// The host stands for one of another cluster, because the servers report no ID.
TEST_F(ClusterIdTest, UpgradeFromVersion1AdoptsNoIdOfAHost) {
  call("CreateDisk", "name: 'data' size: 4096");
  simulation.run_for(10s);
  const uint64_t host_cluster_id = storage.get_status(0).cluster_id();
  ASSERT_NE(host_cluster_id, 0);
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    storage.get_options(index).controller_addresses.clear();
    storage.restart_server(index);
  }
  restore_backup({});
  uint64_t cluster_id = 0;
  ASSERT_TRUE(wait_until([&] {
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      cluster_id = send_version_1_report(index).value_or(wire::StorageReportResponse()).cluster_id();
    }
    return cluster_id != 0;
  }));
  EXPECT_NE(cluster_id, host_cluster_id);
}

}  // namespace
}  // namespace handoff::sim
