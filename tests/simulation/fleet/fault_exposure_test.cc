// The evidence that the random runs' check of reboots and kNoSpace errors can fail.

#include "tests/fault_simulation/fault_exposure.h"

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
