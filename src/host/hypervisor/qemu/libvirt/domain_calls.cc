#include "host/hypervisor/qemu/libvirt/domain_calls.h"

#include <libvirt/libvirt-qemu.h>

#include <set>
#include <thread>

#include "base/common/units.h"
#include "base/memory/checksum.h"
#include "base/process/proc_files.h"
#include "host/hypervisor/qemu/libvirt/variable_store.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kCleanupTimeout = 10s;
constexpr Duration kUnplugTimeout = 30s;

// Repeats is_done(), which returns Result<bool>, until it is true or fails.
Result<> poll_until(const auto& is_done, Duration timeout, std::string_view description) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;
       std::chrono::steady_clock::now() < deadline;) {
    ASSIGN_OR_RETURN(const bool has_finished, is_done());
    if (has_finished) {
      return {};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} after {}", description, format_duration(timeout));
}

Result<std::string> read_xml(const DomainHandle& domain, unsigned flags) {
  return take_string(virDomainGetXMLDesc(domain.get(), flags | VIR_DOMAIN_XML_SECURE),
                     "read the domain's XML");
}

// A scope is VIR_DOMAIN_AFFECT_LIVE or VIR_DOMAIN_AFFECT_CONFIG. The running guest comes first.
Result<std::vector<unsigned>> list_scopes(const DomainHandle& domain) {
  std::vector<unsigned> scopes;
  for (const auto& [scope, has_scope] : {std::pair(VIR_DOMAIN_AFFECT_LIVE, &virDomainIsActive),
                                         std::pair(VIR_DOMAIN_AFFECT_CONFIG, &virDomainIsPersistent)}) {
    const int answer = has_scope(domain.get());
    RETURN_IF_ERROR(check_libvirt_call(answer, "read the domain's state"));
    scopes.insert(scopes.end(), answer, scope);
  }
  return scopes;
}

Result<DomainDescription> describe_scope(const DomainHandle& domain, unsigned scope) {
  ASSIGN_OR_RETURN(const std::string xml,
                   read_xml(domain, scope == VIR_DOMAIN_AFFECT_CONFIG ? VIR_DOMAIN_XML_INACTIVE : 0));
  return describe_domain(xml);
}

// Returns null unless disk_name is an image of a device.
const DomainDisk* find_device_of_disk(const DomainDescription& description, const std::string& disk_name) {
  const auto user = std::ranges::find_if(
      description.disks, [&](const DomainDisk& device) { return device.find_image(disk_name) != nullptr; });
  return user == description.disks.end() ? nullptr : &*user;
}

Result<> check_is_only_top_image(const DomainDescription& description, const std::string& disk_name) {
  for (const DomainDisk& device : description.disks) {
    const DiskImage* image = device.find_image(disk_name);
    if (image != nullptr && image->role == DiskImage::Role::kBacking) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "disk {} is in use as a backing image of {}; merge the chain with 'virsh blockpull' or "
          "'virsh blockcommit' first",
          disk_name, device.target);
    }
    if (image != nullptr && image->role == DiskImage::Role::kMirror) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "disk {} is in use by a block copy of {}; end it with 'virsh blockjob' first",
                        disk_name, device.target);
    }
  }
  return {};
}

Result<> change_medium(const DomainHandle& domain, unsigned scope, const DomainDisk& drive,
                       const hypervisor::DiskAttachment* disk) {
  ASSIGN_OR_RETURN(const std::string xml, replace_medium(drive.xml, disk));
  return check_libvirt_call(virDomainUpdateDeviceFlags(domain.get(), xml.c_str(), scope),
                            "change the medium");
}

Result<bool> has_job(Session& session, const std::string& uuid, int expected_operation) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  int job_type = VIR_DOMAIN_JOB_NONE;
  virTypedParameterPtr parameters = nullptr;
  int parameter_count = 0;
  const Result<> read =
      check_libvirt_call(virDomainGetJobStats(domain.get(), &job_type, &parameters, &parameter_count, 0),
                         "read the domain's job");
  if (!read && virDomainIsActive(domain.get()) == 0) {
    return false;
  }
  RETURN_IF_ERROR(read);
  int operation = VIR_DOMAIN_JOB_OPERATION_UNKNOWN;
  virTypedParamsGetInt(parameters, parameter_count, VIR_DOMAIN_JOB_OPERATION, &operation);
  virTypedParamsFree(parameters, parameter_count);
  return operation == expected_operation;
}

}  // namespace

Result<std::string> find_domain_uuid(Session& session, const std::string& name) {
  ASSIGN_OR_RETURN(const auto connection, session.get_connection());
  ASSIGN_OR_RETURN(const auto domain,
                   take_domain(virDomainLookupByName(connection.get(), name.c_str()), "find the domain"));
  std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
  RETURN_IF_ERROR(check_libvirt_call(virDomainGetUUIDString(domain.get(), uuid.data()), "read the UUID"));
  return uuid.data();
}

Result<DomainState> read_domain(Session& session, const wire::LibvirtDomain& previous) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(previous.uuid()));
  RETURN_IF_ERROR(session.watch_for_stop(domain));
  ASSIGN_OR_RETURN(const auto scopes, list_scopes(domain));
  // Each falls back to the other scope.
  ASSIGN_OR_RETURN(const auto current, describe_scope(domain, VIR_DOMAIN_AFFECT_LIVE));
  ASSIGN_OR_RETURN(const std::string inactive_xml, read_xml(domain, VIR_DOMAIN_XML_INACTIVE));
  ASSIGN_OR_RETURN(const auto definition, describe_domain(inactive_xml));

  DomainState state{.is_running = std::ranges::count(scopes, VIR_DOMAIN_AFFECT_LIVE) != 0,
                    .resize_blockers = current.resize_blockers};
  std::ranges::copy_if(current.disks, std::back_inserter(state.handoff_disks), [&](const DomainDisk& disk) {
    return state.is_running && !disk.list_handoff_disks().empty();
  });
  state.spec.set_name(current.name);
  state.spec.set_vcpu_count(current.vcpu_count);
  state.spec.set_memory_bytes(current.memory_bytes);
  state.spec.mutable_qemu()->set_uses_libvirt(true);
  state.spec.mutable_qemu()->set_uuid(current.uuid);
  *state.spec.mutable_qemu()->mutable_machine() = current.machine;
  state.spec.mutable_qemu()->mutable_network_devices()->Assign(current.network_devices.begin(),
                                                               current.network_devices.end());

  wire::LibvirtDomain& record = *state.spec.mutable_qemu()->mutable_domain() = previous;
  ASSIGN_OR_RETURN(*record.mutable_xml(), make_definition_xml(inactive_xml));
  record.set_is_persistent(std::ranges::count(scopes, VIR_DOMAIN_AFFECT_CONFIG) != 0);
  std::set<std::string> blockers;
  std::set<std::string> disk_names;
  for (const DomainDescription* description : {&current, &definition}) {
    blockers.insert(description->blockers.begin(), description->blockers.end());
    for (const DomainDisk& device : description->disks) {
      std::ranges::copy(device.list_handoff_disks(), std::inserter(disk_names, disk_names.end()));
    }
  }
  // Only QEMU knows a hidden image, so a stopped domain keeps what its last run has shown.
  for (const DomainDisk& device : current.disks) {
    const std::string blocker = format_backing_blocker(device.target);
    const auto is_same = [&](const std::string& other) { return other.starts_with(blocker); };
    if (device.may_have_hidden_image && std::ranges::any_of(previous.blockers(), is_same)) {
      blockers.insert(blocker);
    }
  }
  // libvirt may choose the path only at the boot.
  if (!current.nvram_path.empty() || !current.has_uefi) {
    record.set_nvram_path(current.nvram_path);
  } else if (record.nvram_path().empty()) {
    blockers.insert("the UEFI variable store is unknown until the domain has run");
  }
  if (const Result<> read = read_variable_store(record); !read) {
    blockers.insert(read.error().message);
  } else if (state.is_running && current.has_uefi && record.nvram().empty()) {
    blockers.insert("handoff-host does not see the UEFI variable store " + record.nvram_path());
  }
  record.mutable_blockers()->Assign(blockers.begin(), blockers.end());
  record.mutable_disks()->Assign(disk_names.begin(), disk_names.end());
  record.mutable_required_files()->Assign(current.required_files.begin(), current.required_files.end());
  state.is_copying = std::ranges::any_of(current.disks, [](const DomainDisk& disk) {
    return std::ranges::count(disk.images, DiskImage::Role::kMirror, &DiskImage::role) != 0;
  });
  update_digest(state.spec);
  return state;
}

Result<bool> has_snapshot_job(Session& session, const std::string& uuid) {
  return has_job(session, uuid, VIR_DOMAIN_JOB_OPERATION_SNAPSHOT);
}

Result<bool> has_incoming_job(Session& session, const std::string& uuid) {
  return has_job(session, uuid, VIR_DOMAIN_JOB_OPERATION_MIGRATION_IN);
}

void update_digest(wire::VmSpec& spec) {
  wire::LibvirtDomain& domain = *spec.mutable_qemu()->mutable_domain();
  domain.clear_digest();
  const std::string serialized = spec.SerializeAsString();
  domain.set_digest(compute_crc32c(std::as_bytes(std::span(serialized))));
}

Result<> check_no_saved_state(Session& session, const std::string& uuid) {
  const Result<DomainHandle> domain = session.find_domain(uuid);
  if (!domain && domain.error().code == ErrorCode::kNotFound) {
    return {};
  }
  RETURN_IF_ERROR(domain);
  const int has_image = virDomainHasManagedSaveImage(domain->get(), 0);
  RETURN_IF_ERROR(check_libvirt_call(has_image, "look for a managed save image"));
  if (has_image != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "domain {} has a managed save image; resume it with 'virsh start', or discard it with "
                      "'virsh managedsave-remove'",
                      virDomainGetName(domain->get()));
  }
  return {};
}

Result<std::string> read_definition_xml(Session& session, const std::string& uuid) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  ASSIGN_OR_RETURN(const std::string xml, read_xml(domain, VIR_DOMAIN_XML_INACTIVE));
  return make_definition_xml(xml);
}

Result<std::string> read_migratable_xml(Session& session, const std::string& uuid) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  ASSIGN_OR_RETURN(const std::string migratable_xml, read_xml(domain, VIR_DOMAIN_XML_MIGRATABLE));
  ASSIGN_OR_RETURN(const std::string live_xml, read_xml(domain, 0));
  // The migratable XML has the CPU that was requested, not the one that the guest got.
  return copy_element("cpu", live_xml, migratable_xml);
}

Result<DomainDescription> describe_running_domain(Session& session, const std::string& uuid) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  return describe_scope(domain, VIR_DOMAIN_AFFECT_LIVE);
}

// libvirt's API has no PIDs, but QEMU reports the IDs of its threads.
Result<std::optional<pid_t>> find_qemu_pid(Session& session, const std::string& uuid) {
  const Result<DomainHandle> domain = session.find_domain(uuid);
  if (domain ? virDomainIsActive(domain->get()) == 0 : domain.error().code == ErrorCode::kNotFound) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(domain);
  char* response = nullptr;
  virDomainQemuMonitorCommand(domain->get(), R"({"execute": "query-cpus-fast"})", &response, 0);
  ASSIGN_OR_RETURN(const std::string text, take_string(response, "query QEMU's threads"));
  const uint64_t thread_id =
      get_integer(Json::parse(text, nullptr, /*allow_exceptions=*/false), "/return/0/thread-id");
  if (const auto pid = uring::read_status_field(static_cast<pid_t>(thread_id), "Tgid")) {
    return static_cast<pid_t>(*pid);
  }
  return make_error(ErrorCode::kFailedPrecondition, "QEMU's thread {} is not visible to handoff-host",
                    thread_id);
}

Result<bool> wait_until_inactive(Session& session, const std::string& uuid) {
  int state = 0;
  int reason = 0;
  const auto is_inactive = [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
    RETURN_IF_ERROR(
        check_libvirt_call(virDomainGetState(domain.get(), &state, &reason, 0), "read the domain's state"));
    return state == VIR_DOMAIN_SHUTOFF;
  };
  const Result<> result =
      poll_until(is_inactive, kCleanupTimeout, "another copy of the domain is still active");
  // libvirt forgets a transient domain, and sends the event afterwards.
  if (!result && result.error().code == ErrorCode::kNotFound) {
    const std::optional<int> detail = session.wait_for_stop_event();
    return detail == VIR_DOMAIN_EVENT_STOPPED_SHUTDOWN || detail == VIR_DOMAIN_EVENT_STOPPED_DESTROYED;
  }
  RETURN_IF_ERROR(result);
  return reason == VIR_DOMAIN_SHUTOFF_SHUTDOWN || reason == VIR_DOMAIN_SHUTOFF_DESTROYED ||
         reason == VIR_DOMAIN_SHUTOFF_SAVED;
}

Result<> define_domain(Session& session, const std::string& xml) {
  ASSIGN_OR_RETURN(const auto connection, session.get_connection());
  RETURN_IF_ERROR(take_domain(virDomainDefineXML(connection.get(), xml.c_str()), "define the domain"));
  return {};
}

Result<> bind_definition(Session& session, const std::string& uuid,
                         const std::vector<hypervisor::DiskAttachment>& exports) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  ASSIGN_OR_RETURN(const std::string xml, read_xml(domain, VIR_DOMAIN_XML_INACTIVE));
  ASSIGN_OR_RETURN(const auto definition, describe_domain(xml));
  const auto is_bound = [&](const DomainDisk& device) {
    return std::ranges::all_of(device.images, [&](const DiskImage& image) {
      return image.disk_name.empty() ||
             image.location == make_definition_disk(image.disk_name, exports).export_name;
    });
  };
  if (std::ranges::all_of(definition.disks, is_bound) || virDomainIsPersistent(domain.get()) != 1) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::string bound_xml, make_definition_xml(xml, exports));
  return define_domain(session, bound_xml);
}

Result<> bind_managed_definition(Session& session, const std::string& uuid, const std::string& vm_name,
                                 const hypervisor::ExportBinding& binding) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  ASSIGN_OR_RETURN(const std::string xml, read_xml(domain, VIR_DOMAIN_XML_INACTIVE));
  ASSIGN_OR_RETURN(const bool is_bound, is_definition_bound(xml, binding));
  if (is_bound || virDomainIsPersistent(domain.get()) != 1) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::string bound_xml, make_bound_definition(xml, vm_name, binding));
  return define_domain(session, bound_xml);
}

Result<> undefine_domain(Session& session, const std::string& uuid) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  const unsigned flags = VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | VIR_DOMAIN_UNDEFINE_SNAPSHOTS_METADATA |
                         VIR_DOMAIN_UNDEFINE_CHECKPOINTS_METADATA;
  return check_libvirt_call(virDomainUndefineFlags(domain.get(), flags), "undefine the domain");
}

Result<> check_variable_store_is_unused(Session& session, const wire::LibvirtDomain& domain) {
  if (domain.nvram_path().empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto own, describe_domain(domain.xml()));
  ASSIGN_OR_RETURN(const auto candidates, session.list_domains(/*flags=*/0));
  for (const DomainHandle& candidate : candidates) {
    for (const unsigned scope : {VIR_DOMAIN_AFFECT_LIVE, VIR_DOMAIN_AFFECT_CONFIG}) {
      const Result<DomainDescription> other = describe_scope(candidate, scope);
      if (!other && other.error().code == ErrorCode::kNotFound) {
        continue;
      }
      RETURN_IF_ERROR(other);
      if (other->uuid != domain.uuid() &&
          (other->nvram_path == domain.nvram_path() || other->name == own.name)) {
        return make_error(
            ErrorCode::kFailedPrecondition,
            "another domain of this host has the name or the UEFI variable store {}; rename it or "
            "move its store: name={} uuid={}",
            domain.nvram_path(), other->name, other->uuid);
      }
    }
  }
  return {};
}

Result<> remove_abandoned_variable_store(Session& session, const std::string& uuid, const std::string& path) {
  RETURN_IF_ERROR(wait_until_inactive(session, uuid));
  if (const auto domain = session.find_domain(uuid); !domain && domain.error().code == ErrorCode::kNotFound) {
    remove_private_variable_store(path);
  }
  return {};
}

Result<> create_domain(Session& session, const std::string& xml) {
  ASSIGN_OR_RETURN(const auto connection, session.get_connection());
  RETURN_IF_ERROR(take_domain(virDomainCreateXML(connection.get(), xml.c_str(), VIR_DOMAIN_START_PAUSED),
                              "start the domain"));
  return {};
}

Result<> resume_domain(Session& session, const std::string& uuid) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  return check_libvirt_call(virDomainResume(domain.get()), "resume the domain");
}

Result<> set_marker(Session& session, const std::string& uuid, const std::string& vm_name) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  const std::string element = fmt::format(R"(<vm name="{}"/>)", vm_name);
  return check_libvirt_call(virDomainSetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT,
                                                 vm_name.empty() ? nullptr : element.c_str(), "handoff",
                                                 kMarkerNamespace, VIR_DOMAIN_AFFECT_LIVE),
                            "set the domain's metadata");
}

Result<> plug_disk(Session& session, const std::string& uuid, const hypervisor::DiskAttachment& disk,
                   const std::string& target) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  ASSIGN_OR_RETURN(const auto scopes, list_scopes(domain));
  for (const unsigned scope : scopes) {
    const auto source = scope == VIR_DOMAIN_AFFECT_LIVE ? disk : make_definition_disk(disk.disk_name);
    ASSIGN_OR_RETURN(const auto description, describe_scope(domain, scope));
    const std::vector<DomainDisk>& devices = description.disks;
    const auto drive = std::ranges::find(devices, target, &DomainDisk::target);
    if (const DomainDisk* user = find_device_of_disk(description, disk.disk_name)) {
      if (user->target != target) {
        return make_error(ErrorCode::kFailedPrecondition, "disk {} already has the target {}", disk.disk_name,
                          user->target);
      }
    } else if (drive != devices.end() && drive->is_removable) {
      RETURN_IF_ERROR(change_medium(domain, scope, *drive, &source));
    } else {
      RETURN_IF_ERROR(check_libvirt_call(
          virDomainAttachDeviceFlags(domain.get(), make_disk_xml(source, target).c_str(), scope),
          "attach the disk"));
    }
  }
  return {};
}

Result<> unplug_disk(Session& session, const std::string& uuid, const std::string& disk_name) {
  ASSIGN_OR_RETURN(const auto domain, session.find_domain(uuid));
  ASSIGN_OR_RETURN(const auto scopes, list_scopes(domain));
  for (const unsigned scope : scopes) {
    ASSIGN_OR_RETURN(const auto description, describe_scope(domain, scope));
    RETURN_IF_ERROR(check_is_only_top_image(description, disk_name));
  }
  for (const unsigned scope : scopes) {
    ASSIGN_OR_RETURN(const auto description, describe_scope(domain, scope));
    // An overlay may have been added since.
    RETURN_IF_ERROR(check_is_only_top_image(description, disk_name));
    for (const DomainDisk& disk : description.disks) {
      if (disk.find_image(disk_name) != nullptr) {
        RETURN_IF_ERROR(disk.is_removable ? change_medium(domain, scope, disk, nullptr)
                                          : check_libvirt_call(virDomainDetachDeviceFlags(
                                                                   domain.get(), disk.xml.c_str(), scope),
                                                               "detach the disk"));
      }
    }
    const auto is_unplugged = [&]() -> Result<bool> {
      ASSIGN_OR_RETURN(const auto later, describe_scope(domain, scope));
      return find_device_of_disk(later, disk_name) == nullptr;
    };
    RETURN_IF_ERROR(poll_until(is_unplugged, kUnplugTimeout, "the guest has not released the device"));
  }
  return {};
}

}  // namespace handoff::qemu
