// Cases in which the outcome of a command does not match its effect, or the command has no outcome.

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

  // Also stops the host's clocks.
  void pause_host(size_t index) {
    hosts[index].get_node().freeze();
    hosts[index].get_node().get_clock().set_drift(-999'999);
  }

  void resume_host(size_t index) {
    hosts[index].get_node().get_clock().set_drift(0);
    hosts[index].get_node().thaw();
  }

  wire::MigrationOutcome get_outcome(const v1::Migration& migration) {
    return call<v1::Migration>("GetMigration", fmt::format("id: {}", migration.id())).status().outcome();
  }

  v1::CommandState wait_for_state(const std::string& method_name, Duration timeout = 1min) {
    return controllers.wait_for_command(method_name, timeout).state();
  }
};

TEST_F(CommandOutcomeTest, SupersededIncomingAttachmentCreatesNoExport) {
  attach_after_host_1();
  pause_host(1);
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING"),
               ErrorCode::kPending);
  wait_until_down("host-1");
  ASSERT_EQ(call<v1::Disk>("DetachDisk", "name: 'd'").incoming_size(), 0);
  ASSERT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_SUPERSEDED);
  resume_host(1);
  simulation.run_for(30s);
  const int export_count = call<v1::Disk>("GetDisk", "name: 'd'").incoming_size();
  EXPECT_KNOWN_BUG("superseded_attach_creates_export", "export_count", EXPECT_EQ(export_count, 0));
  EXPECT_EQ(call<v1::Disk>("DetachDisk", "name: 'd'").incoming_size(), 0);
}

TEST_F(CommandOutcomeTest, FailedTransferDoesNotRunLater) {
  attach_after_host_1();
  pause_host(0);
  pause_host(1);
  const auto migration = call<v1::Migration>("TransferDisk", "name: 'd' destination_host: 'host-1'");
  ASSERT_TRUE(wait_until([&] { return get_outcome(migration) != wire::MIGRATION_OUTCOME_PENDING; }, 5min));
  ASSERT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_FAILED);
  disconnect_from_controllers({&hosts[0].get_node(), &hosts[1].get_node()});
  resume_host(0);
  resume_host(1);
  simulation.run_for(30s);
  topology.heal_partitions();
  simulation.run_for(30s);
  EXPECT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_FAILED);
  EXPECT_KNOWN_BUG("failed_migration_runs_later", "host-1", EXPECT_EQ(get_owner("d").host(), "host-0"));
}

TEST_F(CommandOutcomeTest, RejectedDetachmentCancelsNoTransfer) {
  const v1::Attachment attachment = attach_new_disk("host-0");
  start_call("TransferDisk",
             fmt::format("name: 'd' destination_host: 'host-1' options {{ converge_timeout_ns: {} "
                         "hold_phase: MIGRATION_PHASE_CONVERGE hold_duration_ns: {} }}",
                         Duration(20min).count(), Duration(10min).count()));
  simulation.run_for(1s);
  const auto migrations = call<v1::MigrationList>("ListMigrations").migrations();
  ASSERT_EQ(migrations.size(), 1);
  const v1::Migration& migration = migrations[0];
  ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  ASSERT_EQ(get_outcome(migration), wire::MIGRATION_OUTCOME_PENDING);
  ASSERT_FALSE(try_call("DetachDisk", "name: 'd'"));
  ASSERT_EQ(wait_for_state("DetachDisk"), v1::COMMAND_STATE_REJECTED);
  EXPECT_KNOWN_BUG("rejected_detach_cancels_transfer", "MIGRATION_OUTCOME_CANCELLED",
                   EXPECT_NE(get_outcome(migration), wire::MIGRATION_OUTCOME_CANCELLED));
  EXPECT_EQ(get_owner("d").host(), "host-0");
}

TEST_F(CommandOutcomeTest, PendingCreationEndsOnTheRequestedHostWhileThatIsUp) {
  call("CreateDisk", "name: 'd' size: 4096");
  Node& node = hosts[1].get_node();
  for (Node* controller : controllers.get_nodes()) {
    node.get_sockets().refused_clients.insert(controller);
    topology.reset_connections(*controller, node);
  }
  node.spawn([&](Runtime&) -> Task<> {
    co_await sleep_for(6s);
    node.get_sockets().refused_clients.clear();
  });
  start_call("CreateVm", "spec { name: 'web' workload {} } disks: 'd' host: 'host-1'");
  bool was_always_up = true;
  ASSERT_TRUE(wait_until([&] {
    was_always_up &= get_host("host-1").state() == v1::NODE_STATE_UP;
    return guests.boot_counts["web"] > 0;
  }));
  ASSERT_EQ(wait_for_state("CreateVm"), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_TRUE(was_always_up);
  const std::string vm_host = get_vm("web").host();
  EXPECT_KNOWN_BUG("pending_create_ignores_host", "vm_host", EXPECT_EQ(vm_host, "host-1"));
}

TEST_F(CommandOutcomeTest, PendingAttachmentIsRejectedOnceItsHostIsDeleted) {
  call("CreateDisk", "name: 'd' size: 4096");
  hosts[0].get_node().kill();
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-0'"), ErrorCode::kPending);
  wait_until_down("host-0");
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteHost", "name: 'host-0'").has_value(); }));
  simulation.run_for(5min);
  const v1::CommandState state = wait_for_state("AttachDisk");
  EXPECT_KNOWN_BUG("attach_to_deleted_host_stays_pending", "COMMAND_STATE_PENDING",
                   EXPECT_NE(state, v1::COMMAND_STATE_PENDING));
  call("DetachDisk", "name: 'd'");
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_SUPERSEDED);
}

}  // namespace
}  // namespace handoff::sim
