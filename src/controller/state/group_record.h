#pragma once

// The transitions of a group's stored ownership.

#include "base/common/result.h"
#include "controller/state/records.pb.h"

namespace handoff::controller {

// Command.admission_epoch for a group that could have no owner, and thus no unflushed write.
inline constexpr uint64_t kEpochWithoutOwner = UINT64_MAX;

// `host` owns the group, with the epoch and the exports of `status`.
void record_owner(stored::Group& group, const std::string& host, const wire::GroupStatus& status);
void record_incoming(stored::Group& group, const std::string& host, const wire::GroupStatus& status);
// `host` does not have the group, and has not said that it detached it.
void record_absence(stored::Group& group, const std::string& host);
// Storage records the group as detached.
void record_detachment(stored::Group& group);

// Whether the record already contains what `host` reports in `status`.
bool is_recorded(const stored::Group& group, const std::string& host, const wire::GroupStatus& status);

// Whether a host owns the group or may be acquiring it.
inline bool is_attached(const stored::Group& group) {
  return group.has_owner() || !group.opening_host().empty();
}
// Whether storage may also have an owner that the record does not name.
inline bool may_have_owner(const stored::Group& group) {
  return is_attached(group) || group.is_abandoned() || group.has_unanswered_open();
}
// Whether an open that no host has answered can still acquire the group, at any later time.
inline bool has_outstanding_open(const stored::Group& group) {
  return group.has_unanswered_open() && group.has_max_open_epoch();
}
inline const std::string& get_attached_host(const stored::Group& group) {
  return group.has_owner() ? group.owner().host() : group.opening_host();
}

// Such a VM starts only on its preferred_host, and only if libvirt asks for that.
inline bool is_externally_managed(const stored::Group& group) { return group.vm().has_external_management(); }
// Names the command that takes over a domain which libvirt runs without a handoff disk.
inline const char* get_takeover_command(const stored::Group& group) {
  return is_externally_managed(group) ? "vm adopt --external" : "vm start";
}

// Precondition: the group is a VM.
inline bool has_guest_exited(const wire::GroupStatus& status) {
  return status.state() == wire::GROUP_STATE_OWNED && status.migration_id() == 0 && !status.is_vm_running();
}

// Precondition: the VM does not run. A VM of version 0.1 has no UUID until its next boot.
void assign_missing_uuid(stored::Group& group, uint64_t cluster_id);
// Removes the XML and the variable store of an adopted domain, which are large and may hold secrets.
wire::VmSpec omit_domain_contents(wire::VmSpec spec);
// Fails, naming the blockers, if an adopted domain cannot leave its host.
Result<> check_vm_is_portable(const stored::Group& group);
// Fails if only the VM's manager may start or migrate it.
Result<> check_not_externally_managed(const stored::Group& group);

}  // namespace handoff::controller
