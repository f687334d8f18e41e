#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

// The parameter is the number of the command's etcd transactions after which the leader crashes.
class InterruptedCommandTest : public testing::WithParamInterface<int>, public OwnershipTest {
 protected:
  InterruptedCommandTest() {
    create_vm("web", "host-0");
    simulation.run_for(6s);
  }

  // If the command has fewer transactions, the leader crashes after its end.
  void interrupt_command(const std::string& method_name, const std::string& request_text) {
    start_call(method_name, request_text);
    for (int count = 0; count < GetParam(); ++count) {
      const Backup previous = create_backup();
      std::ignore = simulation.run_until([&] { return create_backup() != previous; }, 200ms);
    }
    restart_leader();
    simulation.run_for(20s);
  }
};

TEST_P(InterruptedCommandTest, MigrationKeepsTheGuest) {
  interrupt_command("MigrateVm", "name: 'web' destination_host: 'host-1'");
  expect_running("web", 1);
  const auto list = call<v1::MigrationList>("ListMigrations");
  ASSERT_EQ(list.migrations_size(), 1);
  const wire::MigrationOutcome outcome = list.migrations(0).status().outcome();
  EXPECT_NE(outcome, wire::MIGRATION_OUTCOME_PENDING);
  EXPECT_EQ(get_vm("web").host(), outcome == wire::MIGRATION_OUTCOME_COMPLETED ? "host-1" : "host-0");
}

TEST_P(InterruptedCommandTest, StopCompletesAndSurvivesARestore) {
  const Backup backup = create_backup();
  interrupt_command("StopVm", "name: 'web'");
  expect_stopped("web", 1);
  restore_backup(backup);
  simulation.run_for(80s);
  expect_stopped("web", 1);
}

TEST_P(InterruptedCommandTest, StartBootsOneGuest) {
  call("StopVm", "name: 'web'");
  interrupt_command("StartVm", "name: 'web'");
  expect_running("web", 2);
}

TEST_P(InterruptedCommandTest, DeletionCanBeRepeated) {
  interrupt_command("DeleteVm", "name: 'web'");
  if (try_call("GetVm", "name: 'web'")) {
    expect_stopped("web", 1);
    call("DeleteVm", "name: 'web'");
  }
  call("CreateVm", "spec { name: 'web' workload {} } disks: 'web'");
  expect_running("web", 2);
}

TEST_P(InterruptedCommandTest, CreationOnAUsedDiskBootsOneGuest) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-1'");
  call("DetachDisk", "name: 'd'");
  const std::string request = "spec { name: 'new' workload {} } disks: 'd'";
  interrupt_command("CreateVm", request);
  if (!try_call("GetVm", "name: 'new'")) {
    call("CreateVm", request);
  }
  expect_running("new", 1);
}

INSTANTIATE_TEST_SUITE_P(TransactionCounts, InterruptedCommandTest, testing::Range(1, 10));

}  // namespace
}  // namespace handoff::sim
