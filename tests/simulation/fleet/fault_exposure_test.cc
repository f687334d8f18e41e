// The evidence that the random runs' check of reboots and kNoSpace errors can fail.

#include "tests/simulation/random_faults/fault_exposure.h"

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class FaultExposureTest : public testing::Test, public TestFleet {
 protected:
  FaultExposureTest() { exposure.watch_vm(vm); }

  // Crashes the VM's host during a fault of exposed_host.
  Result<> check_reboot(const SimulatedHost& exposed_host) {
    {
      const auto guard = exposure.expose_nodes({&exposed_host.get_node()});
      source.get_node().restart();
    }
    EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed));
    return exposure.check_boots();
  }

  FaultExposure exposure{*this};
  VmOracle& vm = create_vm(0, kIdleGuest);
};

TEST_F(FaultExposureTest, FaultOfTheVmsHostExcusesAReboot) { EXPECT_OK(check_reboot(source)); }

TEST_F(FaultExposureTest, FaultOfAnotherHostExcusesNoReboot) {
  EXPECT_ERROR(check_reboot(destination), ErrorCode::kCorruption);
}

TEST_F(FaultExposureTest, FaultOfADestinationWithoutTheVmsStateExcusesNoReboot) {
  hold_migration(vm, wire::MIGRATION_PHASE_ADMIT, 1s);
  ASSERT_EQ(vm.guests.size(), 2);
  EXPECT_ERROR(check_reboot(destination), ErrorCode::kCorruption);
}

TEST_F(FaultExposureTest, FaultOfADestinationWithTheVmsStateExcusesAReboot) {
  vm.options.final_memory_duration = 50ms;
  hold_migration(vm, wire::MIGRATION_PHASE_RELEASE, 5ms);
  ASSERT_TRUE(simulation.run_until([&] { return vm.guests.back()->get_boot_epoch() != 0; }, 1s));
  {
    const auto guard = exposure.expose_nodes({&destination.get_node()});
    // Otherwise the guest would continue on the destination.
    destination.get_node().restart();
    source.get_node().restart();
  }
  EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed));
  EXPECT_OK(exposure.check_boots());
  // check_boots ignores the last one, which check_recovery causes.
  EXPECT_EQ(vm.get_boot_count(), 3);
}

TEST_F(FaultExposureTest, FaultBeforeACompletedMigrationExcusesNoReboot) {
  std::ignore = exposure.expose_nodes({&source.get_node()});
  simulation.run_for(10s);
  ASSERT_THAT(migrate_to(vm, destination), has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  destination.get_node().restart();
  EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed));
  EXPECT_ERROR(exposure.check_boots(), ErrorCode::kCorruption);
}

TEST_F(FaultExposureTest, StopOfTheVmExcusesNoLostWrite) {
  Guest& guest = *vm.guests.front();
  run(guest.spawn(guest.get_disk(0).write({0, kBlockSize}, false, false)).wait());
  const auto guard = exposure.expose_vm(vm);
  source.get_node().restart();
  const Result<> verdict = check_recovery(*this, VmRestarts::kAllowed);
  ASSERT_FALSE(verdict);
  EXPECT_THAT(verdict.error().message, testing::HasSubstr("read returned a wrong version"));
}

TEST_F(FaultExposureTest, BootAfterASuccessfulStopIsAViolation) {
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  vm.record_stop();
  ASSERT_OK(get_verdict());
  ASSERT_OK(run(call_with_name("StartVm", vm.name)));
  EXPECT_ERROR(get_verdict(), ErrorCode::kCorruption);
}

TEST_F(FaultExposureTest, NoSpaceIsExcusedOnlyForARequestThatOverlapsAFullPool) {
  EXPECT_FALSE(vm.accepts_no_space(1min));
  {
    const auto guard = exposure.expose_pool_to_no_space();
    EXPECT_TRUE(vm.accepts_no_space(0s));
  }
  simulation.run_for(10s);
  EXPECT_FALSE(vm.accepts_no_space(1s));
  EXPECT_TRUE(vm.accepts_no_space(10s));
}

}  // namespace
}  // namespace handoff::sim
