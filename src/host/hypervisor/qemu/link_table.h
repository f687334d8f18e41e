#pragma once

#include <map>
#include <string>

#include "base/uring/descriptor.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// The states of a bridge's port. kDelayed covers those in which the spanning tree protocol holds it back.
enum class PortState { kDisabled, kDelayed, kForwarding };

// A network interface.
struct Link {
  std::string name;
  // Such as "bridge" or "tun". Empty for hardware.
  std::string kind;
  bool is_up = false;
  uint32_t mtu = 0;
  // The interface of which this one is a port, or 0.
  int master_index = 0;
  PortState port_state = PortState::kDisabled;
};

// The network interfaces of this process's namespace at one time. All keys are interface indexes.
class LinkTable {
 public:
  explicit LinkTable(std::map<int, Link> links = {});

  // Both return null for an unknown index.
  const Link* find_link(int index) const;
  const wire::Bridge* find_bridge(int index) const;
  // Returns 0 for an unknown name.
  int find_index(const std::string& name) const;
  // They have no helper_error.
  const std::map<int, wire::Bridge>& get_bridges() const { return bridges_; }

 private:
  std::map<int, Link> links_;
  std::map<int, wire::Bridge> bridges_;
};

// Asks the kernel, which needs no capability. It can block while another process changes an interface.
Result<LinkTable> read_link_table();

// Returns a socket that becomes readable when an interface or a bridge's port changes.
Result<uring::SharedDescriptor> subscribe_to_link_changes();

}  // namespace handoff::qemu
