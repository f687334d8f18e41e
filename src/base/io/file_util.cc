#include "base/io/file_util.h"

#include <filesystem>

namespace handoff {

std::string get_parent_directory(const std::string& path) {
  const std::filesystem::path parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent.string();
}

Task<Result<Buffer>> read_file(FileSystem& file_system, std::string path, uint64_t max_size) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.open_file(path, {}));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  if (size > max_size) {
    co_return make_error(ErrorCode::kLimitExceeded, "file is too large: path={} size={} max_size={}", path,
                         size, max_size);
  }
  const Buffer contents = Buffer::allocate(size);
  CO_ASSIGN_OR_RETURN(const size_t read_size, co_await file->read_at(0, contents));
  co_return contents.slice(0, read_size);
}

Task<Result<>> replace_file(FileSystem& file_system, std::string path, Buffer contents) {
  const std::string temporary_path = path + ".tmp";
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await file_system.open_file(temporary_path, {.create = true, .truncate = true}));
  CO_RETURN_IF_ERROR(co_await file->write_at(0, {std::move(contents)}));
  CO_RETURN_IF_ERROR(co_await file->sync_data());
  CO_RETURN_IF_ERROR(co_await file_system.rename_path(temporary_path, path));
  co_return co_await file_system.sync_directory(get_parent_directory(path));
}

Task<Result<>> create_directories_durably(FileSystem& file_system, std::string path) {
  CO_RETURN_IF_ERROR(co_await file_system.create_directories(path));
  for (std::filesystem::path child = path; child.has_relative_path(); child = child.parent_path()) {
    Result<> synced = co_await file_system.sync_directory(get_parent_directory(child));
    // An unreadable ancestor was not created by this process, and neither were those above it.
    if (!synced && synced.error().code == ErrorCode::kPermissionDenied) {
      break;
    }
    CO_RETURN_IF_ERROR(std::move(synced));
  }
  co_return {};
}

}  // namespace handoff
