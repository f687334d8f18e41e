#include "storage/directory_check.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "io/uring/descriptor.h"
#include "io/uring/system_call.h"

namespace handoff::storage {

Result<DirectoryCheck> make_directory_check(const std::string& path) {
  // The descriptor keeps the device and inode numbers from being reused.
  const auto directory = std::make_shared<const uring::Descriptor>(open(path.c_str(), O_PATH | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(directory->get(), "open", path));
  struct stat expected{};
  RETURN_IF_ERROR(uring::check_system_call(fstat(directory->get(), &expected), "stat", path));
  return [path, directory, expected]() -> Result<> {
    struct stat actual{};
    if (stat(path.c_str(), &actual) != 0 && errno != ENOENT) {
      return make_system_error(errno, "stat " + path);
    }
    if (actual.st_dev != expected.st_dev || actual.st_ino != expected.st_ino) {
      return make_error(ErrorCode::kUnavailable,
                        "{} is no longer the directory that the server locked; mount that again, or restart "
                        "the server",
                        path);
    }
    return {};
  };
}

}  // namespace handoff::storage
