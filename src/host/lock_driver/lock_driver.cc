// A lock manager for libvirtd that locks nothing. It is the only code for which libvirt waits before it gives
// a running guest another image, so it commits the pin of an adopted domain then. Unlike the hook `started`,
// it also precedes the first instruction of a guest that libvirt boots.
// See journal/decisions/libvirt-lock-driver.md.

#include <libvirt/virterror.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <pugixml.hpp>
#include <span>
#include <string>

#include "host/hook/exit_code.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" void virReportErrorHelper(int domain, int code, const char* file, const char* function,
                                     size_t line, const char* format, ...);
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* virThreadJobGet();

namespace {

// The next declarations follow version 1 of the plugin ABI, whose header libvirt does not install.
constexpr unsigned kAbiVersion = 1'000'000;
constexpr unsigned kAbiMajorUnit = 1'000'000;
constexpr unsigned kDiskResource = 0;
constexpr unsigned kReadOnlyResource = 1;

struct Parameter {
  int type;
  const char* key;
  union {
    const char* text;
    std::array<unsigned char, 16> uuid;
  };
};

struct Request {
  std::string domain_name;
  // Of the local images. libvirt names no network image, such as a handoff disk.
  size_t image_count = 0;
  size_t read_only_count = 0;
};

struct Manager {
  const void* driver;
  Request* request;
};

int report_error(const std::string& message) {
  virReportErrorHelper(VIR_FROM_LOCKING, VIR_ERR_OPERATION_FAILED, __FILE__, __func__, __LINE__, "%s",
                       message.c_str());
  return -1;
}

// The resume of `virsh reboot` has neither a job nor a state, and libvirt kills QEMU if it fails. libvirt
// runs it on a thread of its own, which opens no image.
bool is_reboot_thread() {
  constexpr size_t kThreadNameSize = 16;
  std::array<char, kThreadNameSize> name{};
  return prctl(PR_GET_NAME, name.data()) == 0 && std::string_view(name.data()).starts_with("reboot-");
}

// libvirt also acquires at the first resume of a process. Outside its jobs, only the host can recognize that.
bool needs_pin(const Request& request, const pugi::xml_document& status) {
  const std::string_view job = status.select_node("/domstatus/job/@async").attribute().value();
  const bool is_read_only = request.image_count != 0 && request.read_only_count == request.image_count;
  return job != "start" && !job.starts_with("migration") && !is_read_only && !is_reboot_thread();
}

// The status file does not distinguish a block copy from a hot plug, but the name of the thread's RPC does.
bool is_replacing_image() {
  const char* job_name = virThreadJobGet();
  const std::string_view name = job_name != nullptr ? job_name : "";
  return name.ends_with("DomainSnapshotCreateXML") || name.ends_with("DomainBlockCopy") ||
         name.ends_with("DomainBlockRebase");
}

// An adopted domain's export is DISK.0.ATTACHMENT_ID, and a definition may have only DISK.
std::string_view get_disk_name(std::string_view export_name) {
  constexpr size_t kSuffixSize = 19;
  const size_t size = export_name.size() - std::min(export_name.size(), kSuffixSize);
  return export_name.substr(size).starts_with(".0.") ? export_name.substr(0, size) : export_name;
}

// A snapshot updates the persistent definition only where that has the running guest's export. After a
// migration or an edit it has another export of the same disk, until handoff-host has read it.
bool is_definition_unbound(const Request& request, const pugi::xml_document& status) {
  pugi::xml_document definition;
  definition.load_file(("/etc/libvirt/qemu/" + request.domain_name + ".xml").c_str());
  for (const pugi::xpath_node& live : status.select_nodes("//disk/source[@protocol='nbd']/@name")) {
    for (const pugi::xpath_node& next : definition.select_nodes("//disk/source[@protocol='nbd']/@name")) {
      const std::string_view live_name = live.attribute().value();
      const std::string_view next_name = next.attribute().value();
      if (live_name != next_name && get_disk_name(live_name) == get_disk_name(next_name)) {
        return true;
      }
    }
  }
  return false;
}

// Returns the hook's exit code, or -1 if it has none.
int run_hook(std::string domain_name, std::string operation) {
  std::string program = "/etc/libvirt/hooks/qemu.d/handoff";
  const std::array<char*, 4> arguments{program.data(), domain_name.data(), operation.data(), nullptr};
  pid_t pid = 0;
  int status = 0;
  const bool has_ended =
      posix_spawn(&pid, program.c_str(), nullptr, nullptr, arguments.data(), environ) == 0 &&
      TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid;
  return has_ended && WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

int check_version(unsigned version, const char* /*config_path*/, unsigned /*flags*/) {
  return version / kAbiMajorUnit == kAbiVersion / kAbiMajorUnit
             ? 0
             : report_error("handoff's lock driver does not support ABI version " + std::to_string(version));
}

int create_request(Manager* manager, unsigned /*object_type*/, size_t parameter_count,
                   const Parameter* parameters, unsigned /*flags*/) {
  manager->request = new Request;
  for (const Parameter& parameter : std::span(parameters, parameter_count)) {
    if (std::string_view(parameter.key) == "name") {
      manager->request->domain_name = parameter.text;
    }
  }
  return 0;
}

int add_resource(Manager* manager, unsigned resource_type, const char* /*path*/, size_t /*parameter_count*/,
                 const Parameter* /*parameters*/, unsigned flags) {
  if (resource_type == kDiskResource) {
    ++manager->request->image_count;
    manager->request->read_only_count += (flags & kReadOnlyResource) != 0 ? 1 : 0;
  }
  return 0;
}

// Only the start of a process has flags, and only the resume after a pause has a state.
int acquire_resources(Manager* manager, const char* state, unsigned flags, int /*failure_action*/,
                      int* /*descriptor*/) {
  const Request& request = *manager->request;
  if (flags != 0 || state != nullptr) {
    return 0;
  }
  pugi::xml_document status;
  status.load_file(("/run/libvirt/qemu/" + request.domain_name + ".xml").c_str());
  const pugi::xml_node marker =
      status.select_node("/domstatus/domain/metadata/*[namespace-uri()='urn:handoff:domain:1']").node();
  if (!marker.attribute("attachment").empty() &&
      status.select_node("/domstatus/job[@async='start']") != nullptr) {
    return run_hook(request.domain_name, "supervise") == 0
               ? 0
               : report_error("handoff-host does not supervise domain " + request.domain_name +
                              ", so its guest must not run; libvirtd's log has the cause");
  }
  if (marker.empty() || !needs_pin(request, status)) {
    return 0;
  }
  const bool replaces_image = is_replacing_image();
  const int exit_code = run_hook(request.domain_name, replaces_image ? "pin-replacement" : "pin");
  if (replaces_image && exit_code == handoff::host::kRefusalExitCode) {
    return report_error("a migration has turned on a write cache of domain " + request.domain_name +
                        " that its guest does not flush, so a snapshot or block copy could lose writes; "
                        "stop and start the domain first");
  }
  if (exit_code != 0) {
    return report_error("handoff-host did not pin domain " + request.domain_name +
                        " to this host, so it cannot get another image; libvirtd's log has the cause");
  }
  if (status.select_node("/domstatus/job[@async='snapshot']") != nullptr &&
      is_definition_unbound(request, status)) {
    return report_error("handoff-host has not yet updated the definition of domain " + request.domain_name +
                        ", which would miss the snapshot; repeat the command");
  }
  return 0;
}

// libvirt asks for a state only when it pauses the guest, and frees it.
int release_resources(Manager* /*manager*/, char** state, unsigned /*flags*/) {
  if (state != nullptr) {
    *state = strdup("paused");
  }
  return 0;
}

int return_no_state(Manager* /*manager*/, char** state, unsigned /*flags*/) {
  if (state != nullptr) {
    *state = nullptr;
  }
  return 0;
}

}  // namespace

struct LockDriver {
  unsigned version = kAbiVersion;
  unsigned flags = 0;
  decltype(&check_version) initialize = check_version;
  int (*unload)() = [] { return 0; };
  decltype(&create_request) create = create_request;
  void (*destroy)(Manager*) = [](Manager* manager) { delete manager->request; };
  decltype(&add_resource) add = add_resource;
  decltype(&acquire_resources) acquire = acquire_resources;
  decltype(&release_resources) release = release_resources;
  decltype(&return_no_state) inquire = return_no_state;
};

extern "C" constinit const LockDriver virLockDriverImpl{};
