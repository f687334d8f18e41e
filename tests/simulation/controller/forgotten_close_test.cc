// A forced recovery while a host is stopping a VM that a restored etcd backup shows as stopped.

#include "host/nbd/client.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

class ForgottenCloseTest : public SeparateCatalogTest {
 protected:
  ForgottenCloseTest() : SeparateCatalogTest(5, 5) {}
};

// The host reaches no former member, so only the controller can tell it the new ones.
TEST_F(ForgottenCloseTest, ClosingOwnerReceivesTheRecoveredLayout) {
  create_vm("web", "host-0");
  const Indexes members = list_members("web");
  call("StopVm", "name: 'web'");
  simulation.run_for(5s);
  const auto backup = controllers.get_store().create_backup();
  ASSERT_EQ(call<v1::Vm>("StartVm", "name: 'web' host: 'host-0'").host(), "host-0");
  const v1::Attachment owner = call<v1::Disk>("GetDisk", "name: 'web'").owner();
  block.assign(4096, 'b');
  Node& host = hosts[0].get_node();
  ASSERT_OK(host.run([&](Runtime& runtime) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto device,
                        co_await nbd::connect_to_uri(runtime.get_network(), owner.nbd_uri()));
    co_return co_await device->write(0, Buffer::copy_from(block), false);
  }));
  storage.get_node(members[0]).kill();
  storage.get_node(members[1]).kill();
  start_call("StopVm", "name: 'web'");
  simulation.run_for(3s);
  simulation.get_topology().partition_nodes({&host}, {&storage.get_node(members[2])});

  restore_backup(backup);
  declare_servers_lost({members[0], members[1]});
  ASSERT_GT(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").recovered_log_count(), 0);
  simulation.run_for(20s);

  ASSERT_OK(try_call("StartVm", "name: 'web' host: 'host-1'"));
  call("StopVm", "name: 'web'");
  EXPECT_TRUE(export_volume("disk: 'web'") == (Chunks{{0, block}}));
}

}  // namespace
}  // namespace handoff::sim
