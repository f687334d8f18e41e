#pragma once

// Reads and rewrites libvirt's domain XML, without I/O.
//
// A handoff disk is an NBD source on a Unix socket. In a definition, the socket is kDefinitionSocket and the
// export is the disk's name. In a running domain and its definition, they are those of the current
// attachment.
//
// No hook can change the XML of a domain that libvirt starts. The definition of an externally managed VM is
// therefore always bound: it has the exports, the marker and the QEMU arguments for its next start.

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {

// Nothing listens there, so libvirt cannot start a definition by itself.
inline constexpr char kDefinitionSocket[] = "/run/handoff/handoff.sock";
// Of the metadata element that marks a running domain as a handoff VM.
inline constexpr char kMarkerNamespace[] = "urn:handoff:domain:1";

// One <source> element of a device.
struct DiskImage {
  // kBacking includes the external data file of a qcow2 image. kMirror is the destination of a block copy or
  // of an active commit, or one of its backing images.
  enum class Role { kTop, kBacking, kMirror };

  Role role = Role::kTop;
  // Empty unless the image is a handoff disk.
  std::string disk_name;
  // The path, or the name of the export or the volume.
  std::string location;
  std::string format;
  // QEMU holds requests while it reconnects. libvirt supports that since version 9.2.
  bool has_reconnect_delay = false;

  // Whether the guest's requests can reach a handoff disk through this image.
  bool serves_guest_from_handoff() const { return role != Role::kMirror && !disk_name.empty(); }
};

struct DomainDisk {
  std::string target;
  // In the order of the XML, so the top image is the first. A drive without a medium has none.
  std::vector<DiskImage> images;
  bool is_removable = false;
  bool is_virtio = false;
  // QEMU pauses the guest after any failed request, and can repeat it.
  bool stops_on_error = false;
  // The <disk> element.
  std::string xml;
  // The ID of QEMU's device. Only a running domain has it.
  std::string device_id;
  // The chain ends in a handoff disk whose format can name a backing file, and the XML does not exclude that.
  bool may_have_hidden_image = false;

  // Returns null unless disk_name is one of the images.
  const DiskImage* find_image(const std::string& disk_name) const;
  // Returns the handoff disks among the top image and its backing images.
  std::vector<std::string> list_handoff_disks() const;
};

struct DomainDescription {
  std::string name;
  std::string uuid;
  uint32_t vcpu_count = 0;
  uint64_t memory_bytes = 0;
  wire::QemuMachine machine;
  bool has_uefi = false;
  std::string nvram_path;
  std::vector<DomainDisk> disks;
  // As in wire::LibvirtDomain.
  std::vector<std::string> blockers;
  std::vector<std::string> required_files;
  // The interfaces on a Linux bridge that the XML names. A libvirt network may use another one on each host.
  std::vector<wire::NetworkDevice> network_devices;
  // As in wire::InspectDomainResponse.
  std::map<std::string, std::string> resize_blockers;
};

// Returns the blocker of a device with a backing image outside handoff. A known location follows it.
std::string format_backing_blocker(const std::string& target);

// `xml` is an output of libvirt.
Result<DomainDescription> describe_domain(const std::string& xml);

// Removes everything that belongs to one QEMU process or one attachment, except for `exports`.
Result<std::string> make_definition_xml(const std::string& xml,
                                        const std::vector<hypervisor::DiskAttachment>& exports = {});

// Returns the XML for a new QEMU process, from a definition or from the XML of a running domain. It has the
// marker, the exports of `config`, a PID file and monitors in `directory`, and extra_arguments.
Result<std::string> rewrite_domain_xml(const std::string& xml, const hypervisor::VmConfig& config,
                                       const InstanceDirectory& directory,
                                       const std::vector<std::string>& extra_arguments);

// The path that a bound definition has for its instance directory. It is a link while libvirt starts QEMU.
InstanceDirectory get_start_link(const hypervisor::ExportBinding& binding);
// A definition without a handoff disk loses its binding instead, so that it does not depend on handoff.
Result<std::string> make_bound_definition(const std::string& xml, const std::string& vm_name,
                                          const hypervisor::ExportBinding& binding);
// Whether libvirt's `xml` has all that make_bound_definition would set.
Result<bool> is_definition_bound(const std::string& xml, const hypervisor::ExportBinding& binding);

// Returns target_xml with the top-level element `name` of source_xml instead of its own.
Result<std::string> copy_element(const char* name, const std::string& source_xml,
                                 const std::string& target_xml);

// Removes what a running guest changes by itself, and QEMU migrates.
Result<std::string> omit_guest_state(const std::string& xml);

// A device whose write cache is off.
struct WriteThroughDevice {
  std::string device_id;
  // A machine type before 5.1 would not offer the flush feature, which the guest has accepted.
  bool needs_flush_feature = false;
};
// Makes the destination of a handoff start `devices` with their write caches off. rewrite_domain_xml applies
// that from LibvirtDomain.live_xml, and no definition keeps it.
Result<std::string> set_write_through_devices(const std::string& live_xml,
                                              const std::vector<WriteThroughDevice>& devices);

// Returns a <disk> element. Without a target, it is the destination of a block copy.
std::string make_disk_xml(const hypervisor::DiskAttachment& disk, const std::string& target);
// Returns the element of a removable drive with `disk` as its medium, or with none if that is null.
Result<std::string> replace_medium(const std::string& drive_xml, const hypervisor::DiskAttachment* disk);
// Returns the disk as a definition names it: its element of `exports`, or else one on kDefinitionSocket.
hypervisor::DiskAttachment make_definition_disk(const std::string& disk_name,
                                                const std::vector<hypervisor::DiskAttachment>& exports = {});

}  // namespace handoff::qemu
