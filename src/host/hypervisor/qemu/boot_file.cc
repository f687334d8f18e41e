#include "host/hypervisor/qemu/boot_file.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <filesystem>
#include <fstream>

#include "base/common/names.h"
#include "base/common/sizes.h"

namespace handoff::qemu {
namespace {

namespace fs = std::filesystem;

// A key may follow a chain of certificates.
constexpr size_t kInspectedSize = 1 * kMiB;

bool is_kernel_file(const fs::path& path) {
  struct statfs status{};
  return statfs(path.c_str(), &status) == 0 &&
         (status.f_type == PROC_SUPER_MAGIC || status.f_type == SYSFS_MAGIC);
}

// A daemon's files are private to its user, and its data and socket directories have one of these markers.
bool is_daemon_file(const fs::path& path) {
  std::error_code error;
  if ((fs::status(path, error).permissions() & (fs::perms::group_read | fs::perms::others_read)) !=
      fs::perms::none) {
    return false;
  }
  for (fs::path directory = path; directory.has_relative_path();) {
    directory = directory.parent_path();
    if (fs::exists(directory / "daemon.lock", error) || fs::exists(directory / "socket-owner", error)) {
      return true;
    }
  }
  return false;
}

// Only the text before the first NUL byte counts, because an initial RAM disk may contain the guest's own
// keys.
bool is_private_key(const fs::path& path) {
  std::string text(kInspectedSize, '\0');
  std::ifstream(path, std::ios::binary).get(text.data(), static_cast<std::streamsize>(text.size()), '\0');
  return text.find("PRIVATE KEY-----") != std::string::npos;
}

}  // namespace

Result<> check_boot_file(const std::string& path) {
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "boot file {} {}", quote_text(path), cause);
  };
  std::error_code error;
  const fs::path resolved = fs::canonical(path, error);
  // QEMU would block on a FIFO, and read a device without end.
  if (error || !fs::is_regular_file(resolved, error) || is_kernel_file(resolved)) {
    return refuse("is not a regular file on this host");
  }
  if (is_daemon_file(resolved)) {
    return refuse("is a private file in a daemon's directory");
  }
  if (is_private_key(resolved)) {
    return refuse("is a private key");
  }
  return {};
}

}  // namespace handoff::qemu
