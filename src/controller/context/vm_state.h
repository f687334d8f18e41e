#pragma once

#include "api/volume.pb.h"
#include "controller/context/context.h"

namespace handoff::controller {

v1::VmState get_vm_state(const TermContext& context, const Group& group);
// Like get_vm_state, but never VM_STATE_MIGRATING, which says nothing about the guest's health.
v1::VmState get_guest_state(const TermContext& context, const Group& group);
std::string get_vm_reason(const TermContext& context, const Group& group);

// Returns at least the VMs whose guest is neither running, stopping nor stopped, and those in a crash loop.
// It takes time proportional to their number and to that of the hosts.
std::vector<const Group*> list_possibly_down_vms(const TermContext& context);

}  // namespace handoff::controller
