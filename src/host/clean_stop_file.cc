#include "host/clean_stop_file.h"

#include "io/file_util.h"

namespace handoff::host {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string get_path(const std::string& data_directory) { return data_directory + "/clean-stop"; }

}  // namespace

Task<Result<>> write_clean_stop(FileSystem& file_system, std::string data_directory, CleanStop clean_stop) {
  clean_stop.set_format_version(kFormatVersion);
  return replace_file(file_system, get_path(data_directory),
                      Buffer::copy_from(clean_stop.SerializeAsString()));
}

Task<Result<CleanStop>> take_clean_stop(FileSystem& file_system, std::string data_directory) {
  const std::string path = get_path(data_directory);
  CleanStop clean_stop;
  const Result<Buffer> contents = co_await read_file(file_system, path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) {
    co_return clean_stop;
  }
  CO_RETURN_IF_ERROR(contents);
  if (!clean_stop.ParseFromArray(contents->data(), static_cast<int>(contents->size())) ||
      clean_stop.format_version() != kFormatVersion) {
    co_return make_error(
        ErrorCode::kCorruption,
        "{} is not a clean-stop record of format_version={}; remove it to start without the previous exports",
        path, kFormatVersion);
  }
  CO_RETURN_IF_ERROR(co_await file_system.remove_file(path));
  CO_RETURN_IF_ERROR(co_await file_system.sync_directory(data_directory));
  co_return clean_stop;
}

}  // namespace handoff::host
