#include "tools/bench/run/testbed/work_directory.h"

#include <filesystem>

#include "base/common/log.h"
#include "cli/client/private_directory.h"

namespace handoff::bench {

Result<std::unique_ptr<WorkDirectory>> WorkDirectory::create(const std::string& parent_path) {
  std::string path = parent_path + "/handoff-bench-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return make_system_error(errno, "create a directory in " + parent_path);
  }
  return std::unique_ptr<WorkDirectory>(new WorkDirectory(std::move(path)));
}

WorkDirectory::~WorkDirectory() {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
  if (error) {
    log_warning("cannot remove a temporary directory: path={} error={}", path_, error.message());
  }
}

Result<> create_output_directory(const std::string& path) {
  RETURN_IF_ERROR(cluster::create_private_directory(path));
  if (std::error_code error; !std::filesystem::is_empty(path, error)) {
    return make_error(ErrorCode::kAlreadyExists, "the output directory {} is not empty", path);
  }
  return {};
}

}  // namespace handoff::bench
