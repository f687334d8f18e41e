#include "controller/state/host_placement.h"
#include "tests/support/known_bug.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

// Of equally loaded hosts, the selector prefers the lowest name.
class BootPlacementTest : public LeaderFixture {
 protected:
  void add_host(const std::string& name, uint32_t max_device_set_version) {
    Host& host = *(hosts[name] = std::make_shared<Host>());
    host.state = v1::NODE_STATE_UP;
    stored::Host& record = Inventory::edit_without_saving(host);
    record.set_name(name);
    wire::QemuSupport& support = *record.mutable_qemu();
    support.set_max_device_set_version(max_device_set_version);
    support.add_machine_types("pc-q35-7.2");
    wire::QemuAccelerator& accelerator = *support.add_accelerators();
    accelerator.set_name("kvm");
    accelerator.add_cpu_models("Nehalem");
    support.mutable_default_machine()->set_type("pc-q35-7.2");
    support.mutable_default_machine()->set_accelerator("kvm");
    support.mutable_default_machine()->set_cpu_model("Nehalem");
  }

  HostMap hosts;
};

// Only the device set 3 has disk serials and an SMBIOS UUID.
TEST_F(BootPlacementTest, ARestartPrefersAHostWithTheDeviceSetOfThePreviousBoot) {
  add_host("old", 2);
  add_host("upgraded", 3);
  Group group;
  group.demand.vm_count = 1;
  group.demand.machine.emplace().mutable_boot()->set_device_set_version(3);

  const auto host = simulation.run([&](Runtime& /*runtime*/) -> Task<Result<std::shared_ptr<Host>>> {
    co_return HostSelector(hosts, std::make_shared<HostNameSet>()).select_host(get_boot_demand(hosts, group));
  });

  ASSERT_OK(host);
  EXPECT_KNOWN_BUG("restart_on_old_host_drops_serials", "\"old\"",
                   EXPECT_EQ((*host)->get_name(), "upgraded"));
}

}  // namespace
}  // namespace handoff::controller
