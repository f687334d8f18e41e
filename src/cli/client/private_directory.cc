#include "cli/client/private_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/uring/system_call.h"

namespace handoff::cluster {

using uring::check_system_call;

Result<> create_private_directory(const std::string& path) {
  // If this fails, so does mkdir.
  std::error_code ignored;
  std::filesystem::create_directories(std::filesystem::path(path).parent_path(), ignored);
  const int status = mkdir(path.c_str(), S_IRWXU);
  RETURN_IF_ERROR(check_system_call(status < 0 && errno == EEXIST ? 0 : status, "create directory", path));
  // A directory that is already in use for something else keeps its mode.
  if (std::filesystem::is_directory(std::filesystem::symlink_status(path, ignored)) &&
      std::filesystem::is_empty(path, ignored)) {
    RETURN_IF_ERROR(check_system_call(chmod(path.c_str(), S_IRWXU), "set the mode of", path));
  }
  return check_directory_owner(path);
}

Result<> check_directory_owner(const std::string& path) {
  struct stat status{};
  RETURN_IF_ERROR(check_system_call(lstat(path.c_str(), &status), "stat", path));
  if (!S_ISDIR(status.st_mode)) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is not a directory", path);
  }
  if (status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "another user can modify the directory {}: uid={} mode={:04o}", path, status.st_uid,
                      status.st_mode & ALLPERMS);
  }
  return {};
}

Result<uring::SharedDescriptor> lock_directory(const std::string& path) {
  auto directory =
      std::make_shared<const uring::Descriptor>(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(directory->get(), "open", path));
  RETURN_IF_ERROR(check_system_call(TEMP_FAILURE_RETRY(flock(directory->get(), LOCK_EX)), "lock", path));
  return directory;
}

bool is_existing_path(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace handoff::cluster
