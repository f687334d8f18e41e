// A lock manager for libvirtd that locks nothing. It is the only code for which libvirt waits before it gives
// a running guest another image, so it commits the pin of an adopted domain then. Unlike the hook `started`,
// it also precedes the first instruction of a guest that libvirt boots.
// See journal/decisions/libvirt-lock-driver.md.

#include <libvirt/virterror.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <pugixml.hpp>
#include <span>
#include <string>
#include <vector>

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" void virReportErrorHelper(int domain, int code, const char* file, const char* function,
                                     size_t line, const char* format, ...);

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
  std::vector<std::string> writable_paths;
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

// libvirt also acquires at the first resume of a process, with the images that the domain already has. It
// names no network image, so a snapshot is recognized by its job.
bool needs_pin(const Request& request, const pugi::xml_document& status) {
  const pugi::xpath_node_set used_paths = status.select_nodes("//disk//source/@*");
  const auto is_used = [&](const std::string& path) {
    return std::ranges::any_of(used_paths,
                               [&](const auto& used) { return used.attribute().value() == path; });
  };
  return status.select_node("/domstatus/job[@async='snapshot']") ||
         !std::ranges::all_of(request.writable_paths, is_used);
}

bool run_hook(std::string domain_name, std::string operation) {
  std::string program = "/etc/libvirt/hooks/qemu.d/handoff";
  const std::array<char*, 4> arguments{program.data(), domain_name.data(), operation.data(), nullptr};
  pid_t pid = 0;
  int status = 0;
  return posix_spawn(&pid, program.c_str(), nullptr, nullptr, arguments.data(), environ) == 0 &&
         TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid && status == 0;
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

int add_resource(Manager* manager, unsigned resource_type, const char* path, size_t /*parameter_count*/,
                 const Parameter* /*parameters*/, unsigned flags) {
  if (resource_type == kDiskResource && (flags & kReadOnlyResource) == 0) {
    manager->request->writable_paths.emplace_back(path);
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
    return run_hook(request.domain_name, "supervise")
               ? 0
               : report_error("handoff-host does not supervise domain " + request.domain_name +
                              ", so its guest must not run; libvirtd's log has the cause");
  }
  if (marker.empty() || !needs_pin(request, status) || run_hook(request.domain_name, "pin")) {
    return 0;
  }
  return report_error(
      "handoff-host did not pin domain " + request.domain_name +
      " to this host, so it cannot get an image outside handoff; libvirtd's log has the cause");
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
