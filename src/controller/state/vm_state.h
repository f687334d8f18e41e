#pragma once

#include "api/volume.pb.h"
#include "controller/state/inventory.h"

namespace handoff::controller {

v1::VmState get_vm_state(const Inventory& inventory, const Group& group);
// Like get_vm_state, but ignores a migration.
v1::VmState get_guest_state(const Inventory& inventory, const Group& group);
std::string get_vm_reason(const Inventory& inventory, const Group& group);

}  // namespace handoff::controller
