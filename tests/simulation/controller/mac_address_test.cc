#include "protocol/qemu_machine.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class MacAddressTest : public ControllerTest {
 protected:
  MacAddressTest() {
    for (const std::string name : {"first", "second", "third"}) {
      call("CreateDisk", "name: '" + name + "' size: 4096");
    }
  }

  static std::string format_request(const std::string& name, const std::vector<std::string>& addresses,
                                    const std::string& bridge = "br0") {
    std::string devices;
    for (const std::string& address : addresses) {
      devices += fmt::format("network_devices {{ bridge: '{}' mac_address: '{}' }} ", bridge, address);
    }
    return fmt::format("spec {{ name: '{0}' qemu {{ {1} }} }} disks: '{0}' ", name, devices);
  }

  const std::string address = "52:54:00:aa:bb:cc";
};

TEST_F(MacAddressTest, OneVmAtATimeUsesAnAddressOnABridge) {
  call("CreateVm", format_request("first", {address}));
  restart_leader();
  const std::string request = format_request("second", {"52:54:00:00:00:01", "52:54:00:AA:BB:CC"});
  EXPECT_TRUE(is_refused("CreateVm", request, kFailedPrecondition, "vm first already uses"));
  call("CreateVm", format_request("third", {address}, "br1"));
  call("CreateVm", request + "is_stopped: true");
  EXPECT_TRUE(is_refused("StartVm", "name: 'second'", kFailedPrecondition, "vm first already uses"));
  simulation.run_for(5s);
  EXPECT_EQ(get_vm("second").state(), v1::VM_STATE_STOPPED);

  call("StopVm", "name: 'first'");
  call("StartVm", "name: 'second'");
  EXPECT_TRUE(is_refused("StartVm", "name: 'first'", kFailedPrecondition, "vm second already uses"));
  call("DeleteVm", "name: 'second'");
  EXPECT_OK(try_call("StartVm", "name: 'first'"));
}

TEST_F(MacAddressTest, CoversDefaultAddressesAndTheDevicesOfOneVm) {
  const auto first = call<v1::Vm>("CreateVm", format_request("first", {""}));
  EXPECT_TRUE(is_refused("CreateVm", format_request("second", {wire::get_mac_address(first.spec(), 0)}),
                         kFailedPrecondition, "vm first already uses"));
  EXPECT_TRUE(is_refused("CreateVm", format_request("second", {address, address}), kInvalidArgument,
                         "two network devices"));
}

TEST_F(MacAddressTest, ConcurrentCreationsStartOneVm) {
  for (const std::string name : {"first", "second", "third"}) {
    start_call("CreateVm", format_request(name, {address}));
  }
  simulation.run_for(10s);
  EXPECT_EQ(guests.running_guests.size(), 1);
  EXPECT_EQ(call<v1::VmList>("ListVms").vms_size(), 1);
}

}  // namespace
}  // namespace handoff::sim
