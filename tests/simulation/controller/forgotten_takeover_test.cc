// A forced recovery of an ownership log whose surviving replica, like the catalog, lacks the last takeover.

#include "protocol/methods/host_methods.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

class ForgottenTakeoverTest : public SeparateCatalogTest {
 protected:
  ForgottenTakeoverTest() : SeparateCatalogTest(8, 8) {}

  bool has_group(size_t host_index, uint64_t group_id) {
    SimulatedHost& host = hosts[host_index];
    rpc::Client client(storage.get_admin_node().get_runtime(),
                       {host.get_address(), 0, {Role::kHost, host.get_node().get_name()}});
    const auto status = get_value(storage.get_admin_node().run(client.call(wire::kGetHostStatus, {}, 1s)));
    return std::ranges::any_of(status.message.groups(), [&](const wire::GroupStatus& group) {
      return group.group_id() == group_id && group.state() == wire::GROUP_STATE_OWNED;
    });
  }
};

TEST_F(ForgottenTakeoverTest, DeposedOwnerDoesNotRegainItsLease) {
  // Its data logs are on other servers too.
  call("CreateDisk", fmt::format("name: 'large' size: {}", 256 * kGiB));
  ASSERT_OK(write_disk(attach_disk("large"), 0, block));
  const wire::GroupLayout layout = call<v1::Disk>("GetDisk", "name: 'large'").layout();
  const auto& members = layout.ownership_log().membership().members();
  const size_t survivor_index = storage.get_server_index(members[2]);
  simulation.run_for(7s);
  ASSERT_TRUE(has_group(0, layout.group_id()));
  const auto backup = controllers.get_store().create_backup();
  hosts[0].get_node().freeze();
  storage.get_node(survivor_index).kill();
  const auto successor =
      call<v1::Attachment>("AttachDisk", "name: 'large' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  hosts[1].get_node().cut_power();
  replace_with_empty_server(storage.get_server_index(members[0]));
  replace_with_empty_server(storage.get_server_index(members[1]));
  storage.restart_server(survivor_index);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  simulation.run_for(15s);
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
  ASSERT_GT(recovery.recovered_log_count(), 0);
  const auto probe = storage.probe_replica(survivor_index, LogId(layout.ownership_log().log_id()));
  EXPECT_EQ(probe.value().state().promised_epoch(), successor.epoch());
  hosts[0].get_node().thaw();
  simulation.run_for(15s);

  EXPECT_FALSE(has_group(0, layout.group_id()));
}

}  // namespace
}  // namespace handoff::sim
