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

Task<Result<CleanStop>> take_clean_stop(FileSystem& file_system, std::string data_directory,
                                        std::function<Result<>(const CleanStop&)> check) {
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
  CO_RETURN_IF_ERROR(check ? check(clean_stop) : Result<>());
  CO_RETURN_IF_ERROR(co_await file_system.remove_file(path));
  CO_RETURN_IF_ERROR(co_await file_system.sync_directory(data_directory));
  co_return clean_stop;
}

ClientSettings get_client_settings(const HostOptions& options, size_t shard_count) {
  ClientSettings settings;
  settings.set_boot_id(options.boot_id);
  settings.set_name(options.name);
  settings.set_socket_directory(options.socket_directory);
  settings.set_shard_count(shard_count);
  return settings;
}

Result<> check_client_settings(const CleanStop& clean_stop, const ClientSettings& settings) {
  const ClientSettings& previous = clean_stop.settings();
  if (clean_stop.groups().empty() || previous.boot_id() != settings.boot_id() ||
      previous.SerializeAsString() == settings.SerializeAsString()) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} VMs or disks were suspended with name={} shards={} socket_dir={}, and their clients "
      "cannot reach a host with name={} shards={} socket_dir={}; start with the previous values, "
      "and drain the host before you change them",
      clean_stop.groups_size(), previous.name(), previous.shard_count(), previous.socket_directory(),
      settings.name(), settings.shard_count(), settings.socket_directory());
}

}  // namespace handoff::host
