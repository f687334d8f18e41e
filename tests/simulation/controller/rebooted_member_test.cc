// What the controller contributes when a member has rebooted.

#include "protocol/methods/controller_client.h"
#include "protocol/methods/host_methods.h"
#include "protocol/methods/report_methods.h"
#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class RebootedMemberTest : public RepairTest {
 protected:
  RebootedMemberTest() : RepairTest(3) {}

  void reboot_server(size_t index) {
    storage.get_node(index).cut_power();
    simulation.run_for(5s);
    storage.restart_server(index);
    simulation.run_for(5s);
  }
  Result<v1::Attachment> take_over_disk() {
    return try_call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  }
  // Servers 1 and 2 get an attachment and a write. After report_duration, its host and server 2 fail, and
  // both server 1 and etcd return to their state before it.
  void roll_back_server_and_etcd(Duration report_duration) {
    detach_disk("data");
    simulation.run_for(7s);
    const MemoryMetadataStore::Backup backup = controllers.get_store().create_backup();
    const DiskSnapshot snapshot = storage.get_node(1).get_disk().take_snapshot();
    storage.get_node(0).kill();
    attachment = attach_disk("data");
    write_block('b');
    simulation.run_for(report_duration);
    hosts[0].get_node().cut_power();
    storage.get_node(2).kill();
    storage.get_node(1).cut_power();
    storage.get_node(1).get_disk().restore_snapshot(snapshot);
    restore_backup(backup);
    storage.get_node(0).restart();
    storage.restart_server(1);
    simulation.run_for(30s);
  }
  // Sends a report of host-0 with this sum over log_ids, which a host of version 0.2 omits.
  int count_confirmations(uint64_t membership_number_sum, const std::vector<uint64_t>& log_ids = {}) {
    rpc::Client& host =
        storage.get_admin_pool().get_client({hosts[0].get_address(), 0, {Role::kHost, "host-0"}});
    wire::HostStatus status =
        get_value(storage.get_admin_node().run(host.call(wire::kGetHostStatus, {}, 1s))).message;
    status.mutable_groups(0)->set_membership_number_sum(membership_number_sum);
    status.mutable_groups(0)->mutable_owned_log_ids()->Assign(log_ids.begin(), log_ids.end());
    const auto report = [&](Runtime& runtime) -> Task<Result<wire::HostReportResponse>> {
      wire::ControllerClient client(runtime, controllers.get_addresses());
      co_return co_await client.call(wire::kReportHost, status, 1s);
    };
    return get_value(hosts[0].get_node().run(report)).confirmed_group_ids_size();
  }
  void expect_last_block() {
    detach_disk("data");
    EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, block}})) << "expected " << block.front();
  }
};

TEST_F(RebootedMemberTest, ControllerConfirmsNoOwnerThatLacksAMembership) {
  EXPECT_EQ(count_confirmations(2), 1);
  detach_disk("data");
  // The reinstatement raises the numbers of both logs from 1 to 3.
  reboot_server(0);
  ASSERT_TRUE(wait_until_healthy());
  attach_disk("data");

  EXPECT_EQ(count_confirmations(4), 0);
  EXPECT_EQ(count_confirmations(6), 1);
}

// Around a seal, a host owns the old overlay, both overlays or the new one, whichever the record names.
TEST_F(RebootedMemberTest, ControllerComparesTheMembershipsOfTheLogsThatTheHostOwns) {
  detach_disk("data");
  reboot_server(0);
  ASSERT_TRUE(wait_until_healthy());
  attach_disk("data");
  call("CreateSnapshot", "name: 'snapshot' disk: 'data'");
  const wire::GroupLayout layout = call<v1::Disk>("GetDisk", "name: 'data'").layout();
  // Their membership numbers are 3, 3 and 1.
  const uint64_t ownership_id = layout.ownership_log().log_id();
  const uint64_t old_id = layout.disks(0).layers(0).logs(0).log_id();
  const uint64_t new_id = layout.disks(0).overlay().logs(0).log_id();

  EXPECT_EQ(count_confirmations(4, {ownership_id, old_id}), 0);
  EXPECT_EQ(count_confirmations(6, {ownership_id, old_id}), 1);
  EXPECT_EQ(count_confirmations(5, {ownership_id, old_id, new_id}), 0);
  EXPECT_EQ(count_confirmations(7, {ownership_id, old_id, new_id}), 1);
  EXPECT_EQ(count_confirmations(4, {ownership_id, new_id}), 1);
  EXPECT_EQ(count_confirmations(3, {ownership_id}), 1);
}

TEST_F(RebootedMemberTest, DetachedDiskCanBeAttachedOnTwoServers) {
  storage.get_node(2).kill();
  detach_disk("data");
  reboot_server(1);

  ASSERT_OK(take_over_disk());
  expect_last_block();
}

TEST_F(RebootedMemberTest, DetachedDiskCanBeAttachedBesideAServerThatWasReplaced) {
  detach_disk("data");
  storage.get_node(1).cut_power();
  replace_with_empty_server(2);
  reboot_server(1);

  ASSERT_TRUE(wait_until_healthy());
  ASSERT_OK(take_over_disk());
  expect_last_block();
}

TEST_F(RebootedMemberTest, NextLeaderKnowsTheEnd) {
  detach_disk("data");
  storage.get_node(2).kill();
  restart_leader();
  simulation.run_for(15s);
  reboot_server(1);

  ASSERT_OK(take_over_disk());
  expect_last_block();
}

TEST_F(RebootedMemberTest, NewDiskCanBeAttachedOnTwoServers) {
  create_disk("new");
  storage.get_node(2).kill();
  reboot_server(1);

  EXPECT_OK(try_call<v1::Attachment>("AttachDisk", "name: 'new' host: 'host-1'"));
}

TEST_F(RebootedMemberTest, ImageIsReinstatedOnTwoServersByAnyLeader) {
  import_image("base", kMiB, {{0, block}});
  detach_disk("data");
  call("DeleteDisk", "name: 'data'");
  simulation.run_for(5s);
  storage.get_node(2).kill();
  storage.get_node(1).cut_power();
  restart_leader();
  reboot_server(1);

  EXPECT_TRUE(wait_until([&] { return storage.get_status(1).untrusted_replica_count() == 0; }, 1min));
  EXPECT_EQ(get_health().unavailable_log_count(), 0);
  EXPECT_TRUE(export_volume("image: 'base'") == (Chunks{{0, block}}));
}

// The two servers and etcd look as they do in the next test. Only host-1 has witnessed the later catalog.
TEST_F(RebootedMemberTest, FinalPositionOfARestoredBackupConfirmsNothing) {
  roll_back_server_and_etcd(/*report_duration=*/2s);

  EXPECT_FALSE(take_over_disk());
  storage.restart_server(2);
  ASSERT_TRUE(wait_until([&] { return take_over_disk().has_value(); }, 2min));
  expect_last_block();
}

// Only etcd's Raft log distinguishes this from the next test.
TEST_F(RebootedMemberTest, UnwitnessedRestoreAndRollbackAreReportedWhenTheThirdServerReturns) {
  roll_back_server_and_etcd(/*report_duration=*/0s);
  EXPECT_FALSE(take_over_disk());

  call("DeclareStorageServerLost", "name: 'storage-2' accepts_data_loss: true");
  ASSERT_OK(take_over_disk());
  storage.restart_server(2);
  simulation.run_for(1min);
  EXPECT_THAT(
      call<v1::ClusterStatus>("GetClusterStatus").warnings(),
      testing::Contains(testing::HasSubstr("the catalog lacks transactions that storage-2 has saved")));
}

TEST_F(RebootedMemberTest, DetachedDiskCanBeAttachedAfterARebootDuringAFailover) {
  detach_disk("data");
  storage.get_node(2).kill();
  storage.get_node(1).cut_power();
  restart_leader();
  reboot_server(1);

  ASSERT_OK(take_over_disk());
  expect_last_block();
}

}  // namespace
}  // namespace handoff::sim
