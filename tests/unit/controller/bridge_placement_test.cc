#include <gmock/gmock.h>

#include "controller/state/host_placement.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

// Of equally loaded hosts, the selector prefers the lowest name.
class BridgePlacementTest : public LeaderFixture {
 protected:
  BridgePlacementTest() {
    wire::BridgeRequirement& requirement = demand.bridges.emplace_back();
    requirement.set_name("br0");
    requirement.set_mtu(1500);
    requirement.set_needs_uplink(true);
    requirement.set_needs_helper(true);
  }

  stored::Host& edit_host(const std::string& name) { return Inventory::edit_without_saving(*hosts.at(name)); }

  // Returns the host's only bridge, which meets the requirement.
  wire::Bridge& add_host(const std::string& name) {
    Host& host = *(hosts[name] = std::make_shared<Host>());
    edit_host(name).set_name(name);
    host.state = v1::NODE_STATE_UP;
    wire::Bridge& bridge = *edit_host(name).mutable_qemu()->mutable_bridge_list()->add_bridges();
    bridge.set_name("br0");
    bridge.set_mtu(1500);
    bridge.set_has_uplink(true);
    return bridge;
  }

  // Returns the host's name, or the error.
  std::string select_host() {
    return simulation.run([this](Runtime& /*runtime*/) -> Task<std::string> {
      const auto host = HostSelector(hosts, std::make_shared<HostNameSet>()).select_host(demand);
      co_return host ? (*host)->get_name() : host.error().message;
    });
  }

  HostMap hosts;
  ResourceRequest demand{.vm_count = 1};
};

TEST_F(BridgePlacementTest, AMigrationGoesOnlyToAHostWhoseBridgeServesTheGuest) {
  add_host("a").set_name("br1");
  EXPECT_THAT(select_host(), testing::HasSubstr("there is no bridge"));
  add_host("b").set_mtu(1280);
  add_host("c").set_has_uplink(false);
  add_host("d").set_error("it is down");
  add_host("e").set_helper_error("access denied");
  EXPECT_THAT(select_host(), testing::HasSubstr("no destination host with capacity is compatible"));
  add_host("f").set_mtu(9000);
  EXPECT_EQ(select_host(), "f");
  demand.bridges[0].clear_needs_helper();
  EXPECT_EQ(select_host(), "e");
}

TEST_F(BridgePlacementTest, EveryNetworkDeviceNeedsItsBridge) {
  add_host("a");
  add_host("b");
  edit_host("b").mutable_qemu()->mutable_bridge_list()->add_bridges()->set_name("br1");
  demand.bridges.emplace_back().set_name("br1");
  EXPECT_EQ(select_host(), "b");
}

TEST_F(BridgePlacementTest, AHostThatReportsNoBridgesStaysADestination) {
  add_host("a");
  edit_host("a").mutable_qemu()->clear_bridge_list();
  EXPECT_EQ(select_host(), "a");
}

TEST_F(BridgePlacementTest, AGuestWithoutRecordedRequirementsPrefersABridgeWithAnUplink) {
  demand.bridges[0].clear_mtu();
  demand.bridges[0].clear_needs_uplink();
  // No host has an uplink on br1.
  demand.bridges.emplace_back().set_name("br1");
  const auto add_host_with_both_bridges = [&](const std::string& name, bool has_uplink) {
    add_host(name).set_has_uplink(has_uplink);
    edit_host(name).mutable_qemu()->mutable_bridge_list()->add_bridges()->set_name("br1");
  };
  add_host_with_both_bridges("a", /*has_uplink=*/false);
  EXPECT_EQ(select_host(), "a");
  add_host_with_both_bridges("b", /*has_uplink=*/true);
  for (const bool is_boot : {false, true}) {
    demand.is_boot = is_boot;
    EXPECT_EQ(select_host(), "b");
  }
  edit_host("b").set_is_cordoned(true);
  EXPECT_EQ(select_host(), "a");
}

TEST_F(BridgePlacementTest, ABootPrefersThePreviousNetworkAndThenAnyWorkingBridge) {
  demand.is_boot = true;
  add_host("a").set_error("it is down");
  EXPECT_EQ(select_host(), "a");
  add_host("b").set_mtu(1280);
  EXPECT_EQ(select_host(), "b");
  add_host("c");
  EXPECT_EQ(select_host(), "c");
}

}  // namespace
}  // namespace handoff::controller
