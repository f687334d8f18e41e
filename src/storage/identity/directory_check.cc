#include "storage/identity/directory_check.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "base/uring/descriptor.h"
#include "base/uring/system_call.h"

namespace handoff::storage {
namespace {

// Detects the unmount of a file system that is mounted inside the data directory.
class DeviceTable {
 public:
  Result<> check_device(const std::string& path, bool is_new) {
    std::error_code error;
    const bool has_files = !std::filesystem::is_empty(path, error) && !error;
    // An engine would create a missing directory on the device of its nearest ancestor.
    struct stat status{};
    for (std::filesystem::path ancestor = path; stat(ancestor.c_str(), &status) != 0;
         ancestor = ancestor.parent_path()) {
      if (errno != ENOENT || !ancestor.has_relative_path()) {
        // The engine reports and classifies this error.
        return {};
      }
    }
    const std::scoped_lock lock(mutex_);
    if (is_new) {
      devices_.erase(path);
      return {};
    }
    const auto entry = has_files ? devices_.try_emplace(path, status.st_dev).first : devices_.find(path);
    if (entry != devices_.end() && entry->second != status.st_dev) {
      return make_error(ErrorCode::kUnavailable,
                        "{} is no longer on the same device; mount that again, or restart the server", path);
    }
    return {};
  }

 private:
  std::mutex mutex_;
  std::map<std::string, dev_t> devices_;
};

}  // namespace

Result<DirectoryCheck> make_directory_check(const std::string& path) {
  // The descriptor keeps the device and inode numbers from being reused.
  const auto directory = std::make_shared<const uring::Descriptor>(open(path.c_str(), O_PATH | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(directory->get(), "open", path));
  struct stat expected{};
  RETURN_IF_ERROR(uring::check_system_call(fstat(directory->get(), &expected), "stat", path));
  const auto devices = std::make_shared<DeviceTable>();
  return [path, directory, expected, devices](const std::string& shard_directory, bool is_new) -> Result<> {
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
    RETURN_IF_ERROR(devices->check_device(shard_directory + "/data", is_new));
    return devices->check_device(shard_directory + "/index", is_new);
  };
}

}  // namespace handoff::storage
