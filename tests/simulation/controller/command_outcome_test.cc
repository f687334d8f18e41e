// The outcome of a command matches its effect, also if a host is paused or deleted.

#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/known_bug.h"
#include "tests/support/simulator/network/socket_table.h"

namespace handoff::sim {
namespace {

class CommandOutcomeTest : public OwnershipTest {
 protected:
  v1::Attachment attach_new_disk(const std::string& host_name) {
    call("CreateDisk", "name: 'd' size: 4096");
    return call<v1::Attachment>("AttachDisk", "name: 'd' host: '" + host_name + "'");
  }

  // The leader then has a connection to host-1, in which a request can wait.
  void attach_after_host_1() {
    attach_new_disk("host-1");
    call("DetachDisk", "name: 'd'");
    call("AttachDisk", "name: 'd' host: 'host-0'");
  }

  // The start request waits in the socket of host-0, and the controller has given the transfer up.
  v1::Migration start_transfer_of_paused_hosts() {
    attach_after_host_1();
    pause_host(0);
    pause_host(1);
    EXPECT_ERROR(try_call("TransferDisk", "name: 'd' destination_host: 'host-1'"), ErrorCode::kPending);
    return call<v1::MigrationList>("ListMigrations", "only_active: true").migrations().at(0);
  }

  // host-0 and host-1 run for 30 s without the controllers, and then for 30 s with them.
  void resume_hosts_during_partition() {
    disconnect_from_controllers({&hosts[0].get_node(), &hosts[1].get_node()});
    resume_host(0);
    resume_host(1);
    simulation.run_for(30s);
    topology.heal_partitions();
    simulation.run_for(30s);
  }

  // The host keeps reporting.
  void refuse_controller_connections(size_t index, Duration duration) {
    Node& node = hosts[index].get_node();
    for (Node* controller : controllers.get_nodes()) {
      node.get_sockets().refused_clients.insert(controller);
      topology.reset_connections(*controller, node);
    }
    node.spawn([&node, duration](Runtime&) -> Task<> {
      co_await sleep_for(duration);
      node.get_sockets().refused_clients.clear();
    });
  }

  wire::MigrationOutcome get_outcome(const v1::Migration& migration) {
    return call<v1::Migration>("GetMigration", fmt::format("id: {}", migration.id())).status().outcome();
  }
};

TEST_F(CommandOutcomeTest, SupersededIncomingAttachmentCreatesNoExport) {
  attach_after_host_1();
  pause_host(1);
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING"),
               ErrorCode::kPending);
  wait_until_down("host-1");
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd'"), ErrorCode::kPending);
  EXPECT_EQ(get_owner("d").host(), "");
  restart_leader();
  ASSERT_EQ(wait_for_state("AttachDisk", 30s), v1::COMMAND_STATE_PENDING);
  resume_host(1);
  ASSERT_EQ(wait_for_state("DetachDisk"), v1::COMMAND_STATE_SUCCEEDED);
  ASSERT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_SUPERSEDED);
  EXPECT_FALSE(wait_until([&] { return call<v1::Disk>("GetDisk", "name: 'd'").incoming_size() > 0; }, 30s));
}

TEST_F(CommandOutcomeTest, DeletionOfTheHostEndsTheWaitForItsUnansweredIncomingAttachment) {
  attach_after_host_1();
  hosts[1].get_node().kill();
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING"),
               ErrorCode::kPending);
  wait_until_down("host-1");
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd'"), ErrorCode::kPending);
  call("DeleteHost", "name: 'host-1'");
  EXPECT_EQ(wait_for_state("DetachDisk"), v1::COMMAND_STATE_SUCCEEDED);
  call("DeleteDisk", "name: 'd'");
}

TEST_F(CommandOutcomeTest, DeletedHostThatWasOnlyPausedCreatesNoExportOfADetachedDisk) {
  attach_after_host_1();
  pause_host(1);
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING"),
               ErrorCode::kPending);
  wait_until_down("host-1");
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd'"), ErrorCode::kPending);
  call("DeleteHost", "name: 'host-1'");
  ASSERT_EQ(wait_for_state("DetachDisk"), v1::COMMAND_STATE_SUCCEEDED);
  resume_host(1);
  const bool has_incoming_export =
      wait_until([&] { return call<v1::Disk>("GetDisk", "name: 'd'").incoming_size() > 0; }, 30s);
  EXPECT_KNOWN_BUG("incoming_export_reappears", "has_incoming_export", EXPECT_FALSE(has_incoming_export));
}

TEST_F(CommandOutcomeTest, TransferOfPausedHostsIsPendingUntilItHasRun) {
  const v1::Migration migration = start_transfer_of_paused_hosts();
  restart_leader();
  simulation.run_for(1min);
  ASSERT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_PENDING);
  EXPECT_TRUE(is_refused("DeleteMigration", fmt::format("id: {}", migration.id()),
                         ErrorCode::kFailedPrecondition, "has not ended"));
  resume_hosts_during_partition();
  EXPECT_EQ(get_outcome(migration), get_owner("d").host() == "host-1" ? wire::MIGRATION_OUTCOME_COMPLETED
                                                                      : wire::MIGRATION_OUTCOME_FAILED);
  EXPECT_EQ(wait_for_state("TransferDisk"), v1::COMMAND_STATE_SUCCEEDED);
}

TEST_F(CommandOutcomeTest, TransferCompletesIfItsPausedHostsReachStorageFirst) {
  const v1::Migration migration = start_transfer_of_paused_hosts();
  disconnect_from_controllers({&hosts[0].get_node(), &hosts[1].get_node()});
  resume_host(0);
  resume_host(1);
  simulation.run_for(30s);
  EXPECT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_PENDING);
  topology.heal_partitions();
  simulation.run_for(30s);
  EXPECT_EQ(get_owner("d").host(), "host-1");
  EXPECT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_COMPLETED);
}

TEST_F(CommandOutcomeTest, FailedTransferDoesNotRunLater) {
  const v1::Migration migration = start_transfer_of_paused_hosts();
  call("AttachDisk", "name: 'd' host: 'host-2' mode: ATTACH_MODE_TAKEOVER");
  ASSERT_TRUE(wait_until([&] { return get_outcome(migration) != wire::MIGRATION_OUTCOME_PENDING; }));
  ASSERT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_FAILED);
  resume_hosts_during_partition();
  EXPECT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_FAILED);
  EXPECT_EQ(get_owner("d").host(), "host-2");
}

TEST_F(CommandOutcomeTest, TransferFailsOnceItsSourceHasCancelledIt) {
  const v1::Migration migration = start_transfer_of_paused_hosts();
  resume_host(0);
  ASSERT_TRUE(wait_until([&] { return get_outcome(migration) != wire::MIGRATION_OUTCOME_PENDING; }));
  resume_host(1);
  simulation.run_for(30s);
  EXPECT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_FAILED);
  EXPECT_EQ(get_owner("d").host(), "host-0");
}

TEST_F(CommandOutcomeTest, DetachmentThatHasCancelledATransferIsNotRejected) {
  const v1::Attachment attachment = attach_new_disk("host-0");
  start_call("TransferDisk",
             fmt::format("name: 'd' destination_host: 'host-1' options {{ converge_timeout_ns: {} "
                         "hold_phase: MIGRATION_PHASE_CONVERGE hold_duration_ns: {} }}",
                         Duration(20min).count(), Duration(10min).count()));
  simulation.run_for(1s);
  const auto migrations = call<v1::MigrationList>("ListMigrations").migrations();
  ASSERT_EQ(migrations.size(), 1);
  const v1::Migration& migration = migrations[0];
  const std::string data(kSectorSize, 'x');
  ASSERT_OK(write_without_flush(attachment, data));
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  ASSERT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_PENDING);
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd'"), ErrorCode::kPending);
  EXPECT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_CANCELLED);
  restart_leader();
  EXPECT_EQ(wait_for_state("DetachDisk", 5min), v1::COMMAND_STATE_PENDING);
  EXPECT_EQ(get_owner("d").host(), "host-0");
  topology.heal_partitions();
  EXPECT_EQ(wait_for_state("DetachDisk", 5min), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(get_owner("d").host(), "");
  EXPECT_EQ(export_volume("disk: 'd'"), (Chunks{{0, data}}));
}

TEST_F(CommandOutcomeTest, PendingCreationEndsOnTheRequestedHostWhileThatIsUp) {
  call("CreateDisk", "name: 'd' size: 4096");
  refuse_controller_connections(1, 6s);
  start_call("CreateVm", "spec { name: 'web' workload {} } disks: 'd' host: 'host-1'");
  bool was_always_up = true;
  ASSERT_TRUE(wait_until([&] {
    was_always_up &= get_host("host-1").state() == v1::NODE_STATE_UP;
    return guests.boot_counts["web"] > 0;
  }));
  ASSERT_EQ(wait_for_state("CreateVm"), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_TRUE(was_always_up);
  EXPECT_EQ(get_vm("web").host(), "host-1");
}

TEST_F(CommandOutcomeTest, PendingStartRequiresItsHostOnlyUntilItHasSucceeded) {
  create_vm("web", "host-0");
  call("StopVm", "name: 'web'");
  refuse_controller_connections(1, 6s);
  start_call("StartVm", "name: 'web' host: 'host-1'");
  simulation.run_for(1s);
  ASSERT_EQ(wait_for_state("StartVm"), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(get_vm("web").host(), "host-1");
  call("CordonHost", "name: 'host-1'");
  guests.running_guests.find("web")->second.exit.set_value({.reason = "injected crash"});
  ASSERT_TRUE(wait_until([&] { return guests.boot_counts["web"] == 3; }));
  EXPECT_NE(get_vm("web").host(), "host-1");
}

TEST_F(CommandOutcomeTest, PendingAttachmentIsRejectedOnceItsHostIsDeleted) {
  call("CreateDisk", "name: 'd' size: 4096");
  hosts[0].get_node().kill();
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-0'"), ErrorCode::kPending);
  wait_until_down("host-0");
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteHost", "name: 'host-0'").has_value(); }));
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_REJECTED);
  call("DeleteDisk", "name: 'd'");
}

TEST_F(CommandOutcomeTest, RejectedAttachmentDoesNotRunWhenItsDeletedHostResumes) {
  attach_new_disk("host-1");
  call("DetachDisk", "name: 'd'");
  pause_host(1);
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1'"), ErrorCode::kPending);
  wait_until_down("host-1");
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteHost", "name: 'host-1'").has_value(); }));
  ASSERT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_REJECTED);
  resume_host(1);
  EXPECT_FALSE(wait_until([&] { return !get_owner("d").host().empty(); }, 30s));
  call("AttachDisk", "name: 'd' host: 'host-0'");
}

}  // namespace
}  // namespace handoff::sim
