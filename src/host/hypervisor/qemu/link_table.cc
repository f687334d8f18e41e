#include "host/hypervisor/qemu/link_table.h"

#include <libmnl/libmnl.h>
#include <linux/if_bridge.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <vector>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "base/uring/system_call.h"

namespace handoff::qemu {
namespace {

// The kernel's largest message of a dump.
constexpr size_t kBufferSize = 32 * kKiB;
// A dump fails if an interface is added or removed meanwhile.
constexpr int kMaxDumpCount = 100;

// By attribute type.
using Attributes = std::map<uint16_t, const nlattr*>;

int add_attribute(const nlattr* attribute, void* attributes) {
  (*static_cast<Attributes*>(attributes))[mnl_attr_get_type(attribute)] = attribute;
  return MNL_CB_OK;
}

Attributes parse_nested_attributes(const nlattr* parent) {
  Attributes attributes;
  if (parent != nullptr) {
    mnl_attr_parse_nested(parent, add_attribute, &attributes);
  }
  return attributes;
}

std::string get_text(const nlattr* attribute) {
  return attribute == nullptr ? "" : mnl_attr_get_str(attribute);
}

uint32_t get_number(const nlattr* attribute) {
  return attribute == nullptr ? 0 : mnl_attr_get_u32(attribute);
}

PortState get_port_state(const nlattr* attribute) {
  const uint8_t state = attribute == nullptr ? BR_STATE_DISABLED : mnl_attr_get_u8(attribute);
  if (state == BR_STATE_DISABLED) {
    return PortState::kDisabled;
  }
  return state == BR_STATE_FORWARDING ? PortState::kForwarding : PortState::kDelayed;
}

int add_link(const nlmsghdr* message, void* links) {
  const auto* header = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(message));
  Attributes attributes;
  mnl_attr_parse(message, sizeof(ifinfomsg), add_attribute, &attributes);
  Attributes details = parse_nested_attributes(attributes[IFLA_LINKINFO]);
  const bool is_bridge_port = get_text(details[IFLA_INFO_SLAVE_KIND]) == "bridge";
  Attributes port = parse_nested_attributes(is_bridge_port ? details[IFLA_INFO_SLAVE_DATA] : nullptr);
  (*static_cast<std::map<int, Link>*>(links))[header->ifi_index] = {
      .name = get_text(attributes[IFLA_IFNAME]),
      .kind = get_text(details[IFLA_INFO_KIND]),
      .is_up = (header->ifi_flags & IFF_UP) != 0,
      .mtu = get_number(attributes[IFLA_MTU]),
      .master_index = static_cast<int>(get_number(attributes[IFLA_MASTER])),
      .port_state = get_port_state(port[IFLA_BRPORT_STATE])};
  return MNL_CB_OK;
}

Result<uring::SharedDescriptor> open_route_socket(uint32_t groups) {
  auto descriptor =
      std::make_shared<uring::Descriptor>(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  RETURN_IF_ERROR(uring::check_system_call(descriptor->get(), "create", "a netlink socket"));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = groups};
  RETURN_IF_ERROR(uring::check_system_call(
      bind(descriptor->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind",
      "a netlink socket"));
  return descriptor;
}

Result<std::map<int, Link>> dump_links() {
  ASSIGN_OR_RETURN(const uring::SharedDescriptor descriptor, open_route_socket(/*groups=*/0));
  std::vector<char> buffer(kBufferSize);
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = RTM_GETLINK;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
  ssize_t result = send(descriptor->get(), request, request->nlmsg_len, 0);
  std::map<int, Link> links;
  while (result > 0) {
    result = recv(descriptor->get(), buffer.data(), buffer.size(), 0);
    if (result > 0) {
      result = mnl_cb_run(buffer.data(), result, /*seq=*/0, /*portid=*/0, add_link, &links);
    }
  }
  RETURN_IF_ERROR(uring::check_system_call(result, "list", "the network interfaces"));
  return links;
}

wire::Bridge describe_bridge(const Link& link, const std::vector<const Link*>& uplinks) {
  wire::Bridge bridge;
  bridge.set_name(link.name);
  bridge.set_mtu(link.mtu);
  bridge.set_has_uplink(!uplinks.empty());
  for (const Link* uplink : uplinks) {
    if (uplink->port_state != PortState::kDisabled) {
      bridge.set_mtu(std::min(bridge.mtu(), uplink->mtu));
    }
  }
  const auto best_uplink = std::ranges::max_element(uplinks, {}, &Link::port_state);
  if (!link.is_up) {
    bridge.set_error("it is down");
  } else if (best_uplink != uplinks.end() && (*best_uplink)->port_state != PortState::kForwarding) {
    const Link& uplink = **best_uplink;
    bridge.set_is_pending(uplink.port_state == PortState::kDelayed);
    const char* const fault = uplink.is_up ? "has no carrier" : "is down";
    bridge.set_error(fmt::format("its uplink {} {}", quote_text(uplink.name),
                                 bridge.is_pending() ? "waits for the spanning tree protocol" : fault));
  }
  return bridge;
}

}  // namespace

LinkTable::LinkTable(std::map<int, Link> links) : links_(std::move(links)) {
  std::map<int, std::vector<const Link*>> uplinks_by_master;
  for (const auto& [index, link] : links_) {
    if (link.kind != "tun") {
      uplinks_by_master[link.master_index].push_back(&link);
    }
  }
  for (const auto& [index, link] : links_) {
    if (link.kind == "bridge") {
      bridges_[index] = describe_bridge(link, uplinks_by_master[index]);
    }
  }
}

const Link* LinkTable::find_link(int index) const {
  const auto found = links_.find(index);
  return found == links_.end() ? nullptr : &found->second;
}

const wire::Bridge* LinkTable::find_bridge(int index) const {
  const auto found = bridges_.find(index);
  return found == bridges_.end() ? nullptr : &found->second;
}

int LinkTable::find_index(const std::string& name) const {
  const auto found =
      std::ranges::find_if(links_, [&](const auto& entry) { return entry.second.name == name; });
  return found == links_.end() ? 0 : found->first;
}

Result<LinkTable> read_link_table() {
  Result<std::map<int, Link>> links = dump_links();
  for (int dump_count = 1; !links && dump_count < kMaxDumpCount; ++dump_count) {
    links = dump_links();
  }
  RETURN_IF_ERROR(links);
  return LinkTable(std::move(*links));
}

Result<uring::SharedDescriptor> subscribe_to_link_changes() { return open_route_socket(RTMGRP_LINK); }

}  // namespace handoff::qemu
