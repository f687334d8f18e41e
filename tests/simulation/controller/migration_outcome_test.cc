#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

// The VM "web" runs on host-0, and migrates to host-1.
class MigrationOutcomeTest : public OwnershipTest {
 protected:
  MigrationOutcomeTest() { create_vm("web", "host-0"); }

  // Holds the migration in `phase` for 20 s.
  uint64_t start_slow_migration(const std::string& phase = "CONVERGE") {
    const auto migration = call<v1::Migration>(
        "MigrateVm",
        fmt::format("name: 'web' destination_host: 'host-1' options {{ converge_timeout_ns: "
                    "60000000000 hold_phase: MIGRATION_PHASE_{} hold_duration_ns: 20000000000 }}",
                    phase));
    simulation.run_for(1s);
    return migration.id();
  }

  void expect_final_state(uint64_t migration_id, wire::MigrationOutcome outcome, const std::string& host) {
    topology.heal_partitions();
    simulation.run_for(40s);
    const auto migration = call<v1::Migration>("GetMigration", fmt::format("id: {}", migration_id));
    EXPECT_EQ(migration.status().outcome(), outcome) << migration.status().reason();
    EXPECT_EQ(get_vm("web").host(), host);
    expect_running("web", 1);
  }
};

TEST_F(MigrationOutcomeTest, NewLeaderRecordsTheDestinationOnlyOnce) {
  const uint64_t migration_id = start_slow_migration();
  const Backup pending_backup = create_backup();
  // The state in which the owner is stored, and the outcome is not.
  Backup backup = wait_for_record<stored::Group>(
      [](const stored::Group& group) { return group.last_host() == "host-1"; });
  const std::string key = fmt::format("/handoff/migrations/{}", migration_id);
  backup.at(key) = pending_backup.at(key);
  restore_backup(backup);
  expect_final_state(migration_id, wire::MIGRATION_OUTCOME_COMPLETED, "host-1");
}

TEST_F(MigrationOutcomeTest, StaysPendingWhileTheSourceIsCutOffFromTheController) {
  const uint64_t migration_id = start_slow_migration();
  disconnect_from_controllers({&hosts[0].get_node()});
  simulation.run_for(12s);
  EXPECT_EQ(get_vm("web").state(), v1::VM_STATE_MIGRATING);
  expect_final_state(migration_id, wire::MIGRATION_OUTCOME_COMPLETED, "host-1");
}

TEST_F(MigrationOutcomeTest, StaysPendingWhileBothHostsAreCutOffFromTheController) {
  const uint64_t migration_id = start_slow_migration();
  disconnect_from_controllers({&hosts[0].get_node(), &hosts[1].get_node()});
  simulation.run_for(30s);
  expect_final_state(migration_id, wire::MIGRATION_OUTCOME_COMPLETED, "host-1");
}

TEST_F(MigrationOutcomeTest, CanBeCancelledAfterTheSourceHasReturned) {
  const uint64_t migration_id = start_slow_migration();
  disconnect_from_controllers({&hosts[0].get_node()});
  simulation.run_for(8s);
  topology.heal_partitions();
  start_call("CancelMigration", fmt::format("id: {}", migration_id));
  expect_final_state(migration_id, wire::MIGRATION_OUTCOME_CANCELLED, "host-0");
}

TEST_F(MigrationOutcomeTest, DestinationRefusesAMigrationThatFailedBeforeItsPreparation) {
  const uint64_t migration_id = start_slow_migration("PREPARE");
  disconnect_from_controllers({&hosts[0].get_node()});
  simulation.run_for(12s);
  expect_final_state(migration_id, wire::MIGRATION_OUTCOME_FAILED, "host-0");
}

TEST_F(MigrationOutcomeTest, FailsIfBothHostsAreDead) {
  const uint64_t migration_id = start_slow_migration();
  hosts[0].get_node().cut_power();
  hosts[1].get_node().cut_power();
  simulation.run_for(10s);
  EXPECT_EQ(get_vm("web").migration_id(), 0);
  // Until the restart, the hosts may only be paused.
  const std::string request = fmt::format("id: {}", migration_id);
  EXPECT_EQ(call<v1::Migration>("GetMigration", request).status().outcome(), wire::MIGRATION_OUTCOME_PENDING);
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
  EXPECT_EQ(call<v1::Migration>("GetMigration", request + " wait_ns: 1000000000").status().outcome(),
            wire::MIGRATION_OUTCOME_FAILED);
}

TEST_F(MigrationOutcomeTest, NextLeaderReportsAFailureForFifteenMinutes) {
  const auto get_failure_count = [&] {
    const MetricsSnapshot metrics = controllers.get_controller(*controllers.find_leader()).collect_metrics();
    return metrics.get_families().at("handoff_controller_recent_failed_migrations").samples.at({}).value;
  };
  const uint64_t migration_id = start_slow_migration("PREPARE");
  EXPECT_EQ(get_failure_count(), 0);
  disconnect_from_controllers({&hosts[0].get_node()});
  simulation.run_for(12s);
  expect_final_state(migration_id, wire::MIGRATION_OUTCOME_FAILED, "host-0");
  restart_leader();
  simulation.run_for(13min);
  EXPECT_EQ(get_failure_count(), 1);
  simulation.run_for(2min);
  EXPECT_EQ(get_failure_count(), 0);
}

TEST_F(MigrationOutcomeTest, SurvivesAPauseOfTheLeader) {
  for (Duration pause = 3500ms; pause < 5s; pause += 250ms) {
    const uint64_t migration_id = start_slow_migration();
    Node& leader = controllers.get_node(*controllers.find_leader());
    leader.freeze();
    simulation.run_for(pause);
    leader.thaw();
    expect_final_state(migration_id, wire::MIGRATION_OUTCOME_COMPLETED, "host-1");
    call("MigrateVm", "name: 'web' destination_host: 'host-0'");
    simulation.run_for(2s + pause);
  }
}

}  // namespace
}  // namespace handoff::sim
