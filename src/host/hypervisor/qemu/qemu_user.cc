#include "host/hypervisor/qemu/qemu_user.h"

#include <pwd.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "base/uring/system_call.h"

namespace handoff::qemu {
namespace {

Result<> set_group_and_mode(const std::string& path, gid_t group_id, mode_t mode) {
  RETURN_IF_ERROR(uring::check_system_call(chown(path.c_str(), -1, group_id), "chown", path));
  return uring::check_system_call(chmod(path.c_str(), mode), "chmod", path);
}

}  // namespace

Result<std::optional<QemuUser>> find_user(const std::string& name) {
  if (name.empty()) {
    return std::nullopt;
  }
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> buffer(16 * kKiB);
  getpwnam_r(name.c_str(), &entry, buffer.data(), buffer.size(), &found);
  if (found == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "user {} does not exist", quote_text(name));
  }
  // A kill pipe reaches another user's process only for root, whatever the capabilities.
  if (geteuid() != 0) {
    return make_error(ErrorCode::kInvalidArgument, "only root can supervise the guests of user {}",
                      quote_text(name));
  }
  return QemuUser{entry.pw_uid, entry.pw_gid};
}

Result<> share_directory(const std::optional<QemuUser>& user, const InstanceDirectory& directory) {
  if (!user) {
    return {};
  }
  const std::filesystem::path parent = std::filesystem::path(directory.path).parent_path();
  RETURN_IF_ERROR(set_group_and_mode(parent.parent_path(), user->group_id, S_IRWXU | S_IXGRP));
  RETURN_IF_ERROR(set_group_and_mode(parent, user->group_id, S_IRWXU | S_IXGRP));
  // The sticky bit keeps QEMU from replacing the daemon's files.
  return set_group_and_mode(directory.path, user->group_id, S_ISGID | S_ISVTX | S_IRWXU | S_IRWXG);
}

Result<> share_disks(const std::optional<QemuUser>& user,
                     const std::vector<hypervisor::DiskAttachment>& disks) {
  if (!user || disks.empty()) {
    return {};
  }
  return set_group_and_mode(disks.front().socket_path, user->group_id, S_IRUSR | S_IWUSR | S_IRGRP | S_IWGRP);
}

void add_user_switch(const std::optional<QemuUser>& user, std::vector<std::string>& arguments) {
  if (user) {
    arguments.insert(arguments.begin(), {"setpriv", fmt::format("--reuid={}", user->user_id),
                                         fmt::format("--regid={}", user->group_id), "--init-groups", "--"});
  }
}

}  // namespace handoff::qemu
