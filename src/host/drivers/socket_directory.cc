#include "host/drivers/socket_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>

#include "common/log.h"
#include "common/names.h"
#include "io/file_util.h"
#include "io/uring/process_list.h"
#include "io/uring/system_call.h"

namespace handoff::host {
namespace {

// The lock of a running host does not cover a directory that was created again after its removal.
Result<bool> is_removed_directory_locked(const std::string& path) {
  std::error_code error;
  const std::string expected_target = std::filesystem::canonical(path, error).string() + " (deleted)";
  ASSIGN_OR_RETURN(const std::vector<pid_t> pids, uring::list_signalable_pids());
  for (const pid_t pid : pids) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", pid)) >> name;
    if (name != "handoff-host") {
      continue;
    }
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
         entry.increment(error)) {
      if (std::filesystem::read_symlink(entry->path(), error) == expected_target) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

Task<Result<uring::SharedDescriptor>> lock_socket_directory(FileSystem& file_system,
                                                            const HostOptions& options,
                                                            std::function<bool()> has_running_vms) {
  const std::string& path = options.socket_directory;
  CO_RETURN_IF_ERROR(co_await file_system.create_directories(path));
  // The lock is on the directory itself, which needs no free inode.
  auto lock =
      std::make_shared<const uring::Descriptor>(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CO_RETURN_IF_ERROR(uring::check_system_call(lock->get(), "open", path));
  CO_ASSIGN_OR_RETURN(const bool is_in_use, is_removed_directory_locked(path));
  const int status = flock(lock->get(), LOCK_EX | LOCK_NB);
  if (is_in_use || (status < 0 && errno == EWOULDBLOCK)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "socket directory {} is in use by another process; each host needs its own", path);
  }
  CO_RETURN_IF_ERROR(uring::check_system_call(status, "lock", path));

  const std::string owner_path = path + "/socket-owner";
  const Buffer contents = (co_await read_file(file_system, owner_path, kKiB)).value_or(Buffer());
  const std::string_view owner_name = contents.as_string_view();
  if (owner_name == options.name) {
    co_return lock;
  }
  if (!owner_name.empty() && has_running_vms()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "socket directory {} has running VMs of host {}; {} needs its own", path,
                         quote_text(owner_name), options.name);
  }
  if (const Result<> stored = co_await replace_file(file_system, owner_path, Buffer::copy_from(options.name));
      !stored) {
    log_warning("cannot record the owner of the socket directory: error={}", stored.error().message);
  }
  co_return lock;
}

}  // namespace handoff::host
