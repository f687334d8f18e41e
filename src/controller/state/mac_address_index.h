#pragma once

#include "base/common/result.h"
#include "controller/state/entities.h"

namespace handoff::controller {

// The VMs by the bridge and MAC address of each network device.
class MacAddressIndex {
 public:
  // `group` must be removed before it is destroyed.
  void add_group(const Group& group);
  void remove_group(const Group& group);

  // Fails if two devices of the VM share an address, or another VM that runs or should run has one of them.
  Result<> check_addresses_are_free(const stored::Group& record) const;

 private:
  // The key is the bridge and the address in lower case.
  std::map<std::pair<std::string, std::string>, std::map<GroupId, const Group*>> groups_by_address_;
};

}  // namespace handoff::controller
