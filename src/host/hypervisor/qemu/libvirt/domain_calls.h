#pragma once

// What the driver asks of libvirt. Every function blocks, so it runs on the thread of a Client.

#include "host/hypervisor/qemu/libvirt/client.h"
#include "host/hypervisor/qemu/libvirt/domain_xml.h"

namespace handoff::qemu {

struct DomainState {
  wire::VmSpec spec;
  bool is_running = false;
  bool is_copying = false;
  // The devices of the running guest whose top image or one of its backing images is a handoff disk.
  std::vector<DomainDisk> handoff_disks;
  // As in wire::InspectDomainResponse.
  std::map<std::string, std::string> resize_blockers;
};

Result<std::string> find_domain_uuid(Session& session, const std::string& name);
// `previous` has the UUID and the host's name. Its variable store is reused if the file has not changed.
Result<DomainState> read_domain(Session& session, const wire::LibvirtDomain& previous);
// Waits for the end of a hot plug or of the start of a block job, like every query of QEMU.
Result<bool> has_snapshot_job(Session& session, const std::string& uuid);
// It may also fail because of that job.
Result<bool> has_incoming_job(Session& session, const std::string& uuid);
// Changes LibvirtDomain.digest to match the rest of `spec`.
void update_digest(wire::VmSpec& spec);
// Fails if the domain has a managed save image. A boot would change the disks and leave that image, which a
// later `virsh start` would resume. It succeeds if the domain does not exist.
Result<> check_no_saved_state(Session& session, const std::string& uuid);
// Returns LibvirtDomain.xml.
Result<std::string> read_definition_xml(Session& session, const std::string& uuid);
// Returns LibvirtDomain.live_xml.
Result<std::string> read_migratable_xml(Session& session, const std::string& uuid);
Result<DomainDescription> describe_running_domain(Session& session, const std::string& uuid);
// Returns nullopt unless the domain exists and is active.
Result<std::optional<pid_t>> find_qemu_pid(Session& session, const std::string& uuid);
// Waits until libvirt has noticed the end of the domain's process. Returns whether a client of libvirt or the
// guest had requested that end.
Result<bool> wait_until_inactive(Session& session, const std::string& uuid);

Result<> define_domain(Session& session, const std::string& xml);
// Makes a persistent definition name `exports`. A pivot or a snapshot updates the definition only if that has
// the running guest's source; the next boot would otherwise use the outdated disk.
Result<> bind_definition(Session& session, const std::string& uuid,
                         const std::vector<hypervisor::DiskAttachment>& exports);
// The same for an externally managed VM: see make_bound_definition.
Result<> bind_managed_definition(Session& session, const std::string& uuid, const std::string& vm_name,
                                 const hypervisor::ExportBinding& binding);
// Keeps the variable store, whose file other hosts may share.
Result<> undefine_domain(Session& session, const std::string& uuid);
// Fails if another domain of this host has the path of the variable store, or the name from which libvirt
// derives the default path.
Result<> check_variable_store_is_unused(Session& session, const wire::LibvirtDomain& domain);
// Calls remove_private_variable_store, unless the domain is still defined or active.
Result<> remove_abandoned_variable_store(Session& session, const std::string& uuid, const std::string& path);
// Starts a paused QEMU. An existing definition stays unchanged.
Result<> create_domain(Session& session, const std::string& xml);
Result<> resume_domain(Session& session, const std::string& uuid);
// An empty vm_name removes the marker.
Result<> set_marker(Session& session, const std::string& uuid, const std::string& vm_name);

// Both change the running guest and the definition, as far as they are not yet in the requested state.
Result<> plug_disk(Session& session, const std::string& uuid, const hypervisor::DiskAttachment& disk,
                   const std::string& target);
// Fails without a change if the disk is an image of a device, but not its top image.
Result<> unplug_disk(Session& session, const std::string& uuid, const std::string& disk_name);

}  // namespace handoff::qemu
