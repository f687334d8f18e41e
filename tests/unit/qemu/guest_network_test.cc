#include "host/hypervisor/qemu/guest_network.h"

#include <gmock/gmock.h>

#include "tests/support/simulator/assertions.h"

namespace handoff::qemu {
namespace {

using testing::HasSubstr;

class GuestNetworkTest : public testing::Test {
 protected:
  static constexpr int kBridgeIndex = 1;
  static constexpr int kUplinkIndex = 2;
  static constexpr int kTapIndex = 3;

  GuestNetworkTest() {
    port.requirement.set_name("br0");
    port.requirement.set_mtu(1500);
    port.requirement.set_needs_uplink(true);
  }

  static Link make_port(std::string name, std::string kind) {
    return {std::move(name), std::move(kind), true, 1500, kBridgeIndex, PortState::kForwarding};
  }

  Result<> check_port() const { return check_tap_port(LinkTable(links), port); }

  void expect_fault(const std::string& cause, ErrorCode code = ErrorCode::kFailedPrecondition) const {
    const Result<> result = check_port();
    ASSERT_TRUE(sim::check_error(result, code)) << cause;
    EXPECT_THAT(result.error().message, testing::AllOf(HasSubstr(cause), HasSubstr("br0")));
  }

  std::map<int, Link> links{{kBridgeIndex, {.name = "br0", .kind = "bridge", .is_up = true, .mtu = 1500}},
                            {kUplinkIndex, make_port("eth0", "")},
                            {kTapIndex, make_port("tap0", "tun")}};
  TapPort port{.tap_index = kTapIndex, .bridge_name = "br0"};
};

TEST_F(GuestNetworkTest, EachInterfaceOfThePathLimitsTheMtu) {
  for (auto& [index, link] : links) {
    link.mtu = 1280;
    expect_fault("above 1280 bytes");
    link.mtu = 9000;
    EXPECT_OK(check_port());
  }
}

TEST_F(GuestNetworkTest, ATapDeviceMustBeAnEnabledPortOfItsBridge) {
  links[kTapIndex].port_state = PortState::kDisabled;
  expect_fault("is down");
  links[4] = {.name = "br1", .kind = "bridge", .is_up = true, .mtu = 1500};
  for (const int master_index : {0, kUplinkIndex, 4}) {
    links[kTapIndex].master_index = master_index;
    expect_fault("is not a port");
  }
  links.erase(kTapIndex);
  expect_fault("has been deleted");
}

TEST_F(GuestNetworkTest, ABridgeMustBeUp) {
  links[kBridgeIndex].is_up = false;
  expect_fault("it is down");
}

TEST_F(GuestNetworkTest, OneUplinkMustForward) {
  links[4] = make_port("tap1", "tun");
  links[kUplinkIndex].port_state = PortState::kDisabled;
  expect_fault("has no carrier");
  links[kUplinkIndex].mtu = 1280;
  links[5] = make_port("eth1", "");
  EXPECT_OK(check_port());
}

TEST_F(GuestNetworkTest, OnlyAGuestThatBootedWithAnUplinkNeedsOne) {
  links.erase(kUplinkIndex);
  expect_fault("has no uplink");
  port.requirement.clear_needs_uplink();
  EXPECT_OK(check_port());
}

TEST_F(GuestNetworkTest, OnlyADelayOfTheSpanningTreeProtocolIsTransient) {
  for (const int index : {kTapIndex, kUplinkIndex}) {
    links[index].port_state = PortState::kDelayed;
    expect_fault("spanning tree", ErrorCode::kUnavailable);
  }
  links[kUplinkIndex].mtu = 1280;
  expect_fault("above 1280 bytes");
}

}  // namespace
}  // namespace handoff::qemu
