#include "host/hypervisor/qemu/libvirt/domain_xml.h"

#include <filesystem>
#include <pugixml.hpp>
#include <regex>
#include <set>
#include <sstream>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "host/hypervisor/qemu/command_line.h"
#include "protocol/guest_identity.h"

namespace handoff::qemu {
namespace {

using hypervisor::DiskAttachment;
using pugi::xml_node;

constexpr char kQemuNamespace[] = "http://libvirt.org/schemas/domain/qemu/1.0";

// Devices with state that QEMU does not migrate, or that libvirt activates only in its own migrations.
constexpr std::array<std::pair<const char*, const char*>, 9> kLocalDevices{{
    {"devices/hostdev | devices/interface[@type='hostdev' or @type='vdpa']",
     "a host device is passed through"},
    {"devices/input[@type='passthrough' or @type='evdev']", "a host input device is passed through"},
    {"devices/interface[@type='direct']", "a network interface uses macvtap"},
    {"devices/filesystem", "a host directory is shared with the guest"},
    {"devices/tpm", "the state of the TPM is on the host"},
    {"devices/shmem | devices/memory[@model='nvdimm' or @model='virtio-pmem']",
     "a memory device maps a host file"},
    {"devices/disk[target/@bus='scsi']"
     "[address/@controller = ../controller[@type='scsi' and @model='lsilogic']/@index]",
     "a SCSI controller has the model lsilogic, whose requests QEMU cannot migrate; use virtio-scsi"},
    {"os/nvram[@type and @type!='file']", "the UEFI variable store is not a file"},
    {"cpu[@migratable='off'] | cpu/feature[@name='invtsc' and @policy='require'][not(//timer/@frequency)]",
     "the CPU has features that cannot migrate"},
}};

// Within a <disk>. An empty drive may have a <source> with only an index or a startup policy.
constexpr char kImageSources[] =
    ".//source[not(parent::reservations)][* or @*[name()!='index' and name()!='startupPolicy']]";

// Within a <domain>: what set_write_through_devices adds.
constexpr char kWriteCacheProperties[] =
    "qemu:override/qemu:device/qemu:frontend/qemu:property"
    "[(@name='write-cache' and @value='off') or @name='x-enable-wce-if-config-wce']";

// Within a <domain>. A migratable definition has only the aliases that a user has chosen.
constexpr char kWriteThroughUsbDevices[] =
    "qemu:override/qemu:device[*/*[@name='write-cache' and @value='off']]"
    "[starts-with(@alias, 'usb-disk') or @alias = /domain/devices/disk[target/@bus='usb']/alias/@name]";

// Conditions on the <source> of a handoff disk under which block_resize fails, or resizes another image.
constexpr std::array<std::pair<const char*, const char*>, 5> kFixedSizeSources{{
    {"ancestor::backingStore", "is the backing image of"},
    {"parent::mirror", "is the destination of a block copy of"},
    {"../mirror", "is the source of a block copy of"},
    // A boot opens it with the new size.
    {"../readonly and /domain/@id", "is read-only as"},
    {"slices or ../throttlefilters or ../driver[@copy_on_read='on' or (@type!='raw' and @type!='qcow2')]",
     "has a slice, a filter or a format other than raw and qcow2 as"},
}};

Result<pugi::xml_document> parse_xml(const std::string& xml) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result result = document.load_buffer(xml.data(), xml.size()); !result) {
    return make_error(ErrorCode::kInvalidArgument, "the domain's XML is malformed at offset {}: {}",
                      result.offset, result.description());
  }
  return document;
}

std::string format_xml(xml_node node) {
  std::ostringstream text;
  node.print(text, "  ");
  return text.str();
}

std::string get_text(xml_node node, const char* xpath) {
  return pugi::xpath_query(xpath).evaluate_string(node);
}

void set_attributes(xml_node node, std::initializer_list<std::pair<const char*, std::string>> attributes) {
  for (const auto& [name, value] : attributes) {
    (node.attribute(name).empty() ? node.append_attribute(name) : node.attribute(name))
        .set_value(value.c_str());
  }
}

xml_node ensure_child(xml_node parent, const char* name) {
  return parent.child(name).empty() ? parent.append_child(name) : parent.child(name);
}

void remove_nodes(xml_node root, const char* xpath) {
  for (const pugi::xpath_node& match : root.select_nodes(xpath)) {
    match.parent().remove_child(match.node());
  }
}

// Returns an empty string unless the <source> element names a handoff disk.
std::string get_disk_name(xml_node source) {
  static const std::regex kAttachedSource(R"(.*/nbd-\d+\.sock (.+)\.\d+\.[0-9a-f]{16})");
  const std::string socket_path = get_text(source, "self::*[@protocol='nbd']/host/@socket");
  std::string export_name = source.attribute("name").value();
  if (socket_path == kDefinitionSocket) {
    return export_name;
  }
  const std::string text = (socket_path + " " + export_name).substr(0, PATH_MAX);
  std::smatch match;
  return std::regex_match(text, match, kAttachedSource) ? match.str(1) : "";
}

void set_source(xml_node source, const DiskAttachment& disk) {
  set_attributes(source, {{"protocol", "nbd"}, {"name", disk.export_name}});
  set_attributes(ensure_child(source, "host"), {{"transport", "unix"}, {"socket", disk.socket_path}});
  // libvirt ignores it before version 9.2.
  set_attributes(ensure_child(source, "reconnect"), {{"delay", std::to_string(kReconnectDelay.count())}});
}

void set_default_error_policy(xml_node source) {
  xml_node driver = source.select_node("ancestor::disk/driver").node();
  // QEMU fails an assertion when it repeats a read of a SATA CD-ROM.
  if (!source.select_nodes("ancestor::disk[@device='cdrom']/target[@bus='sata']").empty()) {
    set_attributes(driver, {{"error_policy", "report"}});
    driver.remove_attribute("rerror_policy");
  } else if (driver.attribute("error_policy").empty()) {
    set_attributes(driver, {{"error_policy", "stop"}});
  }
}

// Returns the <source> of each handoff disk, with the export that `binding` gives it.
std::vector<std::pair<xml_node, DiskAttachment>> list_bound_sources(
    xml_node domain, const hypervisor::ExportBinding& binding) {
  std::vector<std::pair<xml_node, DiskAttachment>> sources;
  for (const pugi::xpath_node& source : domain.select_nodes("devices/disk//source")) {
    if (const std::string disk_name = get_disk_name(source.node()); !disk_name.empty()) {
      sources.emplace_back(source.node(), DiskAttachment{.socket_path = binding.socket_path,
                                                         .export_name = hypervisor::format_export_name(
                                                             disk_name, 0, binding.attachment_id)});
    }
  }
  return sources;
}

std::string format_attachment_id(const hypervisor::ExportBinding& binding) {
  return fmt::format("0x{:016x}", binding.attachment_id);
}

DiskImage describe_image(xml_node source) {
  DiskImage image{.disk_name = get_disk_name(source),
                  .location = get_text(source, "@file | @dev | @dir | @name | @volume"),
                  .format = get_text(source, "../driver/@type | ../format/@type"),
                  .has_reconnect_delay = source.child("reconnect").attribute("delay").as_ullong() > 0};
  if (!source.select_nodes("ancestor::mirror").empty()) {
    image.role = DiskImage::Role::kMirror;
  } else if (source.select_nodes("parent::disk").empty()) {
    image.role = DiskImage::Role::kBacking;
  }
  return image;
}

// A read-only medium that is entirely outside handoff is no blocker, but one of required_files.
std::optional<std::string> find_disk_blocker(xml_node node, const DomainDisk& disk) {
  if (!node.child("mirror").empty()) {
    return fmt::format("disk {} is being copied", disk.target);
  }
  const auto outside = std::ranges::find_if(disk.images, &std::string::empty, &DiskImage::disk_name);
  const bool is_read_only = !node.child("readonly").empty();
  if (outside == disk.images.end() || (is_read_only && disk.list_handoff_disks().empty())) {
    return std::nullopt;
  }
  if (outside->role == DiskImage::Role::kBacking) {
    return format_backing_blocker(disk.target) + ": " + outside->location;
  }
  return fmt::format("disk {} is {} and not a handoff disk: {}", disk.target,
                     is_read_only ? "an overlay" : "writable", outside->location);
}

void describe_disk(xml_node node, DomainDescription& description) {
  const std::string write_policy = get_text(node, "driver/@error_policy");
  const std::string read_policy = get_text(node, "driver/@rerror_policy");
  DomainDisk disk{.target = get_text(node, "target/@dev"),
                  .is_removable = get_text(node, "@device") == "cdrom",
                  .is_virtio = get_text(node, "target/@bus") == "virtio",
                  .stops_on_error = write_policy == "stop" && (read_policy.empty() || read_policy == "stop"),
                  .xml = format_xml(node),
                  .device_id = get_text(node, "alias/@name")};
  for (const pugi::xpath_node& source : node.select_nodes(kImageSources)) {
    const DiskImage& image = disk.images.emplace_back(describe_image(source.node()));
    disk.may_have_hidden_image |= image.serves_guest_from_handoff() && image.format != "raw" &&
                                  source.parent().child("backingStore").empty();
    for (const auto& [condition, relation] : kFixedSizeSources) {
      if (!image.disk_name.empty() && pugi::xpath_query(condition).evaluate_boolean(source)) {
        description.resize_blockers.emplace(image.disk_name, fmt::format("it {} {}", relation, disk.target));
      }
    }
  }
  if (std::optional<std::string> blocker = find_disk_blocker(node, disk)) {
    description.blockers.push_back(std::move(*blocker));
  }
  description.disks.push_back(std::move(disk));
}

// Returns the element whose children override properties of QEMU's device `alias`.
xml_node ensure_device_override(xml_node domain, const char* alias) {
  xml_node overrides = ensure_child(domain, "qemu:override");
  xml_node device = overrides.find_child_by_attribute("qemu:device", "alias", alias);
  if (device.empty()) {
    device = overrides.append_child("qemu:device");
    set_attributes(device, {{"alias", alias}});
  }
  return ensure_child(device, "qemu:frontend");
}

void remove_write_cache_properties(xml_node domain) {
  remove_nodes(domain, kWriteCacheProperties);
  remove_nodes(domain, "qemu:override/qemu:device[not(*/*)]");
  remove_nodes(domain, "qemu:override[not(*)]");
}

Result<> copy_write_cache_properties(const std::string& live_xml, xml_node domain) {
  ASSIGN_OR_RETURN(const auto source, parse_xml(live_xml));
  for (const pugi::xpath_node& property : source.document_element().select_nodes(kWriteCacheProperties)) {
    ensure_device_override(domain, property.parent().parent().attribute("alias").value())
        .append_copy(property.node());
  }
  return {};
}

// The arguments of this driver follow the user's, and begin with -pidfile.
void remove_process_settings(xml_node domain) {
  remove_nodes(domain,
               "qemu:commandline/qemu:arg[@value='-pidfile' or preceding-sibling::*/@value='-pidfile']");
  remove_nodes(domain, "qemu:commandline/qemu:env[@name='HANDOFF_LOCAL_CLUSTER'] | metadata/handoff:vm");
  remove_nodes(domain, "qemu:commandline[not(*)] | metadata[not(*)]");
  remove_write_cache_properties(domain);
}

void add_process_settings(xml_node domain, const std::string& vm_name,
                          const std::vector<std::string>& arguments) {
  set_attributes(domain, {{"xmlns:qemu", kQemuNamespace}});
  set_attributes(ensure_child(domain, "metadata").append_child("handoff:vm"),
                 {{"xmlns:handoff", kMarkerNamespace}, {"name", vm_name}});
  xml_node command_line = ensure_child(domain, "qemu:commandline");
  for (const std::string& argument : arguments) {
    set_attributes(command_line.append_child("qemu:arg"), {{"value", argument}});
  }
  // QEMU does not inherit this process's environment, in which `cluster down` looks for the variable.
  if (const char* cluster_id = secure_getenv("HANDOFF_LOCAL_CLUSTER")) {
    set_attributes(command_line.append_child("qemu:env"),
                   {{"name", "HANDOFF_LOCAL_CLUSTER"}, {"value", cluster_id}});
  }
}

}  // namespace

std::string format_backing_blocker(const std::string& target) {
  return fmt::format("disk {} has a backing image outside handoff", target);
}

const DiskImage* DomainDisk::find_image(const std::string& disk_name) const {
  const auto image = std::ranges::find(images, disk_name, &DiskImage::disk_name);
  return image == images.end() ? nullptr : &*image;
}

std::vector<std::string> DomainDisk::list_handoff_disks() const {
  std::vector<std::string> disk_names;
  for (const DiskImage& image : images) {
    if (image.serves_guest_from_handoff()) {
      disk_names.push_back(image.disk_name);
    }
  }
  return disk_names;
}

Result<DomainDescription> describe_domain(const std::string& xml) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(xml));
  const xml_node domain = document.document_element();
  DomainDescription description{
      .name = domain.child_value("name"),
      .uuid = domain.child_value("uuid"),
      .vcpu_count = domain.child("vcpu").text().as_uint(),
      .memory_bytes = domain.child("memory").text().as_ullong() * kKiB,
      .has_uefi = !domain.select_nodes("os[@firmware='efi' or nvram][not(loader/@stateless='yes')]").empty(),
      .nvram_path = get_text(domain, "os/nvram/text() | os/nvram/source/@file")};
  description.machine.set_is_libvirt_domain(true);
  description.machine.set_type(get_text(domain, "os/type/@machine"));
  description.machine.set_cpu_model(get_text(domain, "cpu/model | cpu[not(model)]/@mode"));
  description.machine.set_accelerator(get_text(domain, "@type") == "kvm" ? "kvm" : "tcg");
  description.machine.mutable_boot();
  for (const xml_node disk : domain.child("devices").children("disk")) {
    describe_disk(disk, description);
  }
  for (const pugi::xpath_node& file :
       domain.select_nodes("os/kernel | os/initrd | devices/disk[readonly]//source[@file or @dev]")) {
    description.required_files.push_back(get_text(file.node(), "text() | @file | @dev"));
  }
  for (const pugi::xpath_node& interface :
       domain.select_nodes("devices/interface[@type='bridge'][not(virtualport or source/@network)]")) {
    wire::NetworkDevice& device = description.network_devices.emplace_back();
    device.set_bridge(get_text(interface.node(), "source/@bridge"));
    device.set_mac_address(get_text(interface.node(), "mac/@address"));
  }
  for (const auto& [xpath, blocker] : kLocalDevices) {
    if (!domain.select_nodes(xpath).empty()) {
      description.blockers.emplace_back(blocker);
    }
  }
  // Such a domain is not supervised, so a second copy could start.
  if (description.blockers.empty() && std::ranges::all_of(description.disks, &std::vector<std::string>::empty,
                                                          &DomainDisk::list_handoff_disks)) {
    description.blockers.emplace_back("the domain has no handoff disk");
  }
  return description;
}

Result<std::string> make_definition_xml(const std::string& xml, const std::vector<DiskAttachment>& exports) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(xml));
  remove_process_settings(document.document_element());
  for (const pugi::xpath_node& source : document.select_nodes("/domain/devices/disk//source")) {
    if (const std::string disk_name = get_disk_name(source.node()); !disk_name.empty()) {
      set_source(source.node(), make_definition_disk(disk_name, exports));
    }
  }
  return format_xml(document);
}

Result<std::string> rewrite_domain_xml(const std::string& xml, const hypervisor::VmConfig& config,
                                       const InstanceDirectory& directory,
                                       const std::vector<std::string>& extra_arguments) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(xml));
  for (const pugi::xpath_node& source : document.select_nodes("/domain/devices/disk//source")) {
    const std::string disk_name = get_disk_name(source.node());
    if (disk_name.empty()) {
      continue;
    }
    const auto disk = std::ranges::find(config.disks, disk_name, &DiskAttachment::disk_name);
    if (disk == config.disks.end()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the domain uses disk {}, which vm {} does not have; add it with 'vm attach-disk'",
                        quote_text(disk_name), config.spec.name());
    }
    set_source(source.node(), *disk);
    set_default_error_policy(source.node());
  }
  std::vector<std::string> arguments = make_control_arguments(directory);
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  remove_process_settings(document.document_element());
  if (const std::string& live_xml = config.spec.qemu().domain().live_xml(); !live_xml.empty()) {
    RETURN_IF_ERROR(copy_write_cache_properties(live_xml, document.document_element()));
  }
  // QEMU 7.2 does not pass the property of usb-storage on to the SCSI disk that it contains.
  if (!document.document_element().select_nodes(kWriteThroughUsbDevices).empty()) {
    arguments.insert(arguments.end(), {"-global", "scsi-hd.write-cache=off"});
  }
  add_process_settings(document.document_element(), config.spec.name(), arguments);
  return format_xml(document);
}

InstanceDirectory get_start_link(const hypervisor::ExportBinding& binding) {
  return {std::filesystem::path(binding.socket_path)
              .replace_filename(fmt::format("link-{:016x}", binding.attachment_id))};
}

Result<std::string> make_bound_definition(const std::string& xml, const std::string& vm_name,
                                          const hypervisor::ExportBinding& binding) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(xml));
  const xml_node domain = document.document_element();
  remove_process_settings(domain);
  const auto sources = list_bound_sources(domain, binding);
  for (const auto& [source, disk] : sources) {
    set_source(source, disk);
    set_default_error_policy(source);
  }
  if (!sources.empty()) {
    add_process_settings(domain, vm_name, make_control_arguments(get_start_link(binding)));
    set_attributes(domain.child("metadata").child("handoff:vm"),
                   {{"attachment", format_attachment_id(binding)}});
  }
  return format_xml(document);
}

Result<bool> is_definition_bound(const std::string& xml, const hypervisor::ExportBinding& binding) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(xml));
  const xml_node domain = document.document_element();
  const auto sources = list_bound_sources(domain, binding);
  if (sources.empty()) {
    return domain.select_nodes("metadata/handoff:vm").empty();
  }
  const auto is_bound = [](const auto& entry) {
    const auto& [source, disk] = entry;
    return get_text(source, "@name") == disk.export_name &&
           get_text(source, "host/@socket") == disk.socket_path &&
           source.select_nodes("ancestor::disk/driver[not(@error_policy)]").empty();
  };
  return std::ranges::all_of(sources, is_bound) &&
         get_text(domain, "metadata/handoff:vm/@attachment") == format_attachment_id(binding) &&
         get_text(domain, "qemu:commandline/qemu:arg[@value='-pidfile']/following-sibling::*/@value") ==
             get_start_link(binding).get_pid_path();
}

Result<std::string> copy_element(const char* name, const std::string& source_xml,
                                 const std::string& target_xml) {
  ASSIGN_OR_RETURN(const auto source, parse_xml(source_xml));
  ASSIGN_OR_RETURN(const auto document, parse_xml(target_xml));
  document.document_element().remove_child(name);
  document.document_element().append_copy(source.document_element().child(name));
  return format_xml(document);
}

Result<std::string> omit_guest_state(const std::string& xml) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(xml));
  remove_nodes(document.document_element(), "currentMemory | clock");
  for (const pugi::xpath_node& match :
       document.select_nodes("//target/@state | //target/@tray | //mac/@currentAddress")) {
    match.parent().remove_attribute(match.attribute());
  }
  return format_xml(document);
}

Result<std::string> set_write_through_devices(const std::string& live_xml,
                                              const std::vector<WriteThroughDevice>& devices) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(live_xml));
  const xml_node domain = document.document_element();
  std::set<std::string> devices_with_flush_feature;
  for (const pugi::xpath_node& property : domain.select_nodes(kWriteCacheProperties)) {
    if (get_text(property.node(), "@name") != "write-cache") {
      devices_with_flush_feature.insert(get_text(property.node(), "../../@alias"));
    }
  }
  remove_write_cache_properties(domain);
  for (const WriteThroughDevice& device : devices) {
    set_attributes(domain, {{"xmlns:qemu", kQemuNamespace}});
    xml_node properties = ensure_device_override(domain, device.device_id.c_str());
    set_attributes(properties.append_child("qemu:property"),
                   {{"name", "write-cache"}, {"type", "string"}, {"value", "off"}});
    if (device.needs_flush_feature || devices_with_flush_feature.contains(device.device_id)) {
      set_attributes(properties.append_child("qemu:property"),
                     {{"name", "x-enable-wce-if-config-wce"}, {"type", "bool"}, {"value", "true"}});
    }
  }
  return format_xml(document);
}

std::string make_disk_xml(const DiskAttachment& disk, const std::string& target) {
  pugi::xml_document document;
  xml_node node = document.append_child("disk");
  set_attributes(node, {{"type", "network"}, {"device", "disk"}});
  set_attributes(
      node.append_child("driver"),
      {{"name", "qemu"}, {"type", "raw"}, {"cache", "none"}, {"error_policy", "stop"}, {"discard", "unmap"}});
  set_source(node.append_child("source"), disk);
  if (!target.empty()) {
    set_attributes(node.append_child("target"), {{"dev", target}});
    node.append_child("serial").text().set(wire::make_disk_serial(disk.disk_name).c_str());
  }
  return format_xml(document);
}

Result<std::string> replace_medium(const std::string& drive_xml, const DiskAttachment* disk) {
  ASSIGN_OR_RETURN(const auto document, parse_xml(drive_xml));
  xml_node drive = document.document_element();
  remove_nodes(drive, "source | backingStore | alias");
  set_attributes(drive, {{"type", disk == nullptr ? "file" : "network"}});
  if (disk != nullptr) {
    set_attributes(ensure_child(drive, "driver"), {{"type", "raw"}});
    set_source(drive.append_child("source"), *disk);
  }
  return format_xml(document);
}

DiskAttachment make_definition_disk(const std::string& disk_name,
                                    const std::vector<DiskAttachment>& exports) {
  if (const auto disk = std::ranges::find(exports, disk_name, &DiskAttachment::disk_name);
      disk != exports.end()) {
    return *disk;
  }
  return {.disk_name = disk_name, .socket_path = kDefinitionSocket, .export_name = disk_name};
}

}  // namespace handoff::qemu
