// Handoffs that libvirt drives. phase_failure_test.cc has the failures of the other participants.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class ExternalMigrationTest : public testing::Test, protected TestFleet {
 protected:
  ExternalMigrationTest() { simulation.run_for(1s); }

  void TearDown() override { EXPECT_OK(check_recovery(*this, VmRestarts::kForbidden)); }

  Result<> run_libvirt_job(const SimulatedHost& host) {
    return run(start_libvirt_job(vm, host.get_name()).wait());
  }

  wire::MigrationStatus finish_migration_at(int index) {
    const auto list = get_value(run(call_api<v1::MigrationList>("ListMigrations")));
    return finish_migration(list.migrations().at(index).id());
  }

  VmOracle& vm = create_vm(0, {.disk_count = 2, .memory_size = 1 * kMiB});
};

TEST_F(ExternalMigrationTest, TheControllerLearnsTheNewHost) {
  ASSERT_OK(run_libvirt_job(destination));

  EXPECT_THAT(finish_migration_at(0), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_EQ(get_value(run(call_with_name<v1::Vm>("GetVm", vm.name))).host(), destination.get_name());
  EXPECT_TRUE(is_served_on(vm, destination));
}

TEST_F(ExternalMigrationTest, ACatalogOutageIsRefusedBeforeLibvirtStartsAVm) {
  storage.get_node(0).freeze();
  storage.get_node(1).freeze();

  const Result<> result = run_libvirt_job(destination);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("controller: "));
  EXPECT_EQ(vm.guests.size(), 1);
}

TEST_F(ExternalMigrationTest, AStorageOutageIsRefusedBeforeLibvirtStartsAVm) {
  topology.partition_nodes(get_host_nodes(), {&storage.get_node(0), &storage.get_node(1)});

  const Result<> result = run_libvirt_job(destination);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr(finish_migration_at(0).reason()));
  EXPECT_EQ(finish_migration_at(0).pause_ns(), 0);
  EXPECT_EQ(vm.guests.size(), 1);
}

TEST_F(ExternalMigrationTest, AStorageOutageDuringTheCopyPreventsTheStop) {
  start_libvirt_job(vm, destination.get_name());
  run(vm.libvirt_job.copy_started.wait());
  vm.options.memory_size = 8 * kMiB;
  storage.get_node(0).freeze();
  storage.get_node(1).freeze();

  const wire::MigrationStatus status = finish_migration_at(0);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_EQ(status.pause_ns(), 0);
}

TEST_F(ExternalMigrationTest, ADestinationThatDropsTheGuestsPacketsDoesNotResumeIt) {
  vm.network_faults[destination.get_name()] = {ErrorCode::kFailedPrecondition, "the bridge drops packets"};
  ASSERT_OK(run_libvirt_job(destination));

  const wire::MigrationStatus status = finish_migration_at(0);
  EXPECT_NE(status.outcome(), wire::MIGRATION_OUTCOME_COMPLETED);
  EXPECT_THAT(status.reason(), HasSubstr("the bridge drops packets"));
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_F(ExternalMigrationTest, AFailureOfLibvirtAfterTheLastByteResumesTheSource) {
  vm.options.libvirt_failure_probability = 1;
  ASSERT_OK(run_libvirt_job(destination));

  EXPECT_THAT(finish_migration_at(0), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_F(ExternalMigrationTest, AFrozenLibvirtCannotExtendThePause) {
  start_libvirt_job(vm, destination.get_name());
  run(vm.libvirt_job.copy_started.wait());
  vm.options.max_libvirt_delay = 10'000h;

  const wire::MigrationStatus status = finish_migration_at(0);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_LT(status.pause_ns(), Duration(300ms).count());
  EXPECT_TRUE(is_served_on(vm, source));
}

TEST_F(ExternalMigrationTest, ANewJobReplacesOneThatLibvirtHasAbandoned) {
  vm.options.max_libvirt_delay = 10'000h;
  start_libvirt_job(vm, destination.get_name());
  simulation.run_for(2s);
  vm.options.max_libvirt_delay = 1ms;
  ASSERT_OK(run_libvirt_job(hosts[2]));

  EXPECT_THAT(finish_migration_at(0), has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));
  EXPECT_THAT(finish_migration_at(1), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

TEST_F(ExternalMigrationTest, AJobDoesNotReplaceTheMigrationOfADrain) {
  const MigrationId migration_id{hold_migration(vm, wire::MIGRATION_PHASE_CONVERGE, 1s)};

  const Result<> result = run_libvirt_job(destination);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("is migrating"));
  EXPECT_THAT(finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
}

}  // namespace
}  // namespace handoff::sim
