#pragma once

// Changes of an adopted domain's disks. The record gets a disk before the host does and loses it after the
// host, so a disk that a host serves is never free for another owner.

#include "controller/handlers/handler_support.h"

namespace handoff::controller {

// Longer than the host's own timeouts for calls of libvirt.
inline constexpr Duration kDomainCallTimeout = 90s;

// Also refreshes the record. Fails unless the VM is an adopted domain that is either running or stopped.
Task<Result<GroupLock>> lock_adopted_vm(LeadershipTerm& term, std::string name);
// Sends `request` to the group's owner, and records the changed definition.
Task<Result<wire::ChangeDomainResponse>> change_domain(LeadershipTerm& term, Group& group,
                                                       wire::ChangeDomainRequest request);

Task<Result<wire::ChangeDomainResponse>> attach_vm_disk(LeadershipTerm& term,
                                                        const v1::VmDiskRequest& request);
Task<Result<wire::Empty>> detach_vm_disk(LeadershipTerm& term, const v1::VmDiskRequest& request);

}  // namespace handoff::controller
