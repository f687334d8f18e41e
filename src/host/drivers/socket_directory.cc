#include "host/drivers/socket_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <filesystem>
#include <optional>

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/file_util.h"
#include "base/process/process_list.h"
#include "base/uring/system_call.h"

namespace handoff::host {
namespace {

// Each daemon holds a memfd of this name, which no change to the file system affects.
std::string format_marker_name(const std::string& path) { return fmt::format("socket-dir={:.200}", path); }

// The lock of a running host does not cover a directory that has replaced its own at `path`.
Result<bool> is_replaced_directory_locked(const std::string& path) {
  std::error_code ignored;
  // The directory's own descriptor also shows a daemon without a marker, or with another spelling of `path`.
  for (const std::string& target :
       {"/memfd:" + format_marker_name(path), std::filesystem::canonical(path, ignored).string()}) {
    ASSIGN_OR_RETURN(const auto descriptors, uring::find_removed_file_descriptors("handoff-host", target));
    for (const uring::ForeignDescriptor& descriptor : descriptors) {
      if (uring::is_same_file_for_process(descriptor.pid, std::filesystem::absolute(path, ignored))) {
        return true;
      }
    }
  }
  return false;
}

struct DirectoryLock {
  explicit DirectoryLock(int directory_number) : directory(directory_number) {}

  uring::Descriptor directory;
  std::optional<uring::Descriptor> marker;
};

}  // namespace

Task<Result<uring::SharedDescriptor>> lock_socket_directory(FileSystem& file_system,
                                                            const HostOptions& options,
                                                            std::function<bool()> has_running_vms) {
  const std::string& path = options.socket_directory;
  CO_RETURN_IF_ERROR(co_await file_system.create_directories(path));
  // The lock is on the directory itself, which needs no free inode.
  const auto descriptors =
      std::make_shared<DirectoryLock>(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  uring::SharedDescriptor lock(descriptors, &descriptors->directory);
  CO_RETURN_IF_ERROR(uring::check_system_call(lock->get(), "open", path));
  CO_ASSIGN_OR_RETURN(const bool is_in_use, is_replaced_directory_locked(path));
  const int status = flock(lock->get(), LOCK_EX | LOCK_NB);
  if (is_in_use || (status < 0 && errno == EWOULDBLOCK)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "socket directory {} is in use by another process; each host needs its own", path);
  }
  CO_RETURN_IF_ERROR(uring::check_system_call(status, "lock", path));
  descriptors->marker.emplace(memfd_create(format_marker_name(path).c_str(), MFD_CLOEXEC));
  CO_RETURN_IF_ERROR(uring::check_system_call(descriptors->marker->get(), "create the memfd for", path));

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
