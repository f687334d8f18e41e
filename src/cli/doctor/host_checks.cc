#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/common/sizes.h"
#include "base/common/units.h"
#include "base/uring/descriptor.h"
#include "cli/doctor/checks.h"

namespace handoff::doctor {
namespace {

constexpr char kBridgeRulesPath[] = "/etc/qemu/bridge.conf";

}  // namespace

Result<Finding> check_memory(const DaemonConfig& daemon) {
  const uint64_t machine_bytes = align_down(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), kMiB);
  if (!daemon.keys.contains("cache_size")) {
    return make_warning(fmt::format("cache_size is not set, and its default does not grow with the {} of RAM",
                                    format_size(machine_bytes)));
  }
  const uint64_t cache_bytes = daemon.keys.get_size("cache_size");
  const uint64_t vm_bytes = daemon.keys.get_size("vm_memory", 0);
  const std::string detail =
      fmt::format("cache_size={} vm_memory={} ram={}", format_size(cache_bytes),
                  vm_bytes == 0 ? "default" : format_size(vm_bytes), format_size(machine_bytes));
  // The cache's metadata needs up to a quarter more.
  const uint64_t daemon_bytes = cache_bytes + cache_bytes / 4;
  if (daemon_bytes >= machine_bytes) {
    return make_error(ErrorCode::kFailedPrecondition, "the cache does not fit: {}", detail);
  }
  return vm_bytes > machine_bytes - daemon_bytes
             ? make_warning("the VMs and the cache can exceed the RAM: " + detail)
             : make_success(detail);
}

Result<Finding> check_qemu(const DaemonConfig& daemon) {
  ASSIGN_OR_RETURN(const std::string version,
                   run_program({daemon.keys.get_string("qemu_program", "qemu-system-x86_64"), "--version"}));
  if (daemon.keys.get_string("qemu_accelerator", "") != "kvm") {
    return make_warning(version + ", with software emulation; set qemu_accelerator = \"kvm\"");
  }
  if (const uring::Descriptor device(open("/dev/kvm", O_RDWR | O_CLOEXEC)); device.get() < 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}; enable virtualization, and add the user to the group kvm",
                      make_system_error(errno, "open /dev/kvm").value().message);
  }
  return make_success(version + ", with KVM");
}

// Guests without a network need no helper.
Result<Finding> check_bridge_helper(const DaemonConfig& daemon) {
  const std::string path = daemon.keys.get_path("qemu_bridge_helper", "/usr/lib/qemu/qemu-bridge-helper");
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || access(path.c_str(), X_OK) != 0) {
    return make_warning(fmt::format("no guest can have a network: {} is not executable", path));
  }
  if (geteuid() != 0 && (status.st_mode & S_ISUID) == 0 &&
      getxattr(path.c_str(), "security.capability", nullptr, 0) <= 0) {
    return make_warning(fmt::format("no guest can have a network; run 'setcap cap_net_admin+ep {}'", path));
  }
  if (access(kBridgeRulesPath, R_OK) != 0) {
    return make_warning(
        fmt::format("no guest can have a network; add 'allow BRIDGE' to {}", kBridgeRulesPath));
  }
  return make_success(path);
}

}  // namespace handoff::doctor
