#include "storage/data_directory.h"

#include <google/protobuf/text_format.h>

#include <charconv>

#include "io/file_util.h"

namespace handoff::storage {
namespace {

constexpr std::string_view kQuarantinedPrefix = "quarantined-";

}  // namespace

Task<Result<ServerIdentity>> DataDirectory::read_identity() const {
  const std::string path = get_identity_path();
  CO_ASSIGN_OR_RETURN(const Buffer text, co_await read_file(file_system_, path, kMiB));
  ServerIdentity identity;
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  const bool is_parsed = parser.ParseFromString(std::string(text.as_string_view()), &identity);
  if (is_parsed && identity.format_version() > kFormatVersion) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{}: format_version={} is newer than the supported version {}", path,
                         identity.format_version(), kFormatVersion);
  }
  if (!is_parsed || identity.format_version() == 0 || identity.server_id() == 0 ||
      identity.shard_count() == 0) {
    co_return make_error(ErrorCode::kCorruption,
                         "{}: expected nonzero format_version, server_id and shard_count", path);
  }
  co_return std::move(identity);
}

Task<Result<>> DataDirectory::write_identity(const ServerIdentity& identity) const {
  std::string text;
  google::protobuf::TextFormat::PrintToString(identity, &text);
  return replace_file(file_system_, get_identity_path(), Buffer::copy_from(text));
}

Task<Result<>> DataDirectory::quarantine_identity(uint64_t server_id) const {
  Result<> renamed = co_await file_system_.rename_path(get_identity_path(), get_quarantined_path(server_id));
  if (!renamed && renamed.error().code != ErrorCode::kNotFound) {
    co_return std::move(renamed);
  }
  CO_ASSIGN_OR_RETURN(const auto stored_ids, co_await list_server_ids(""));
  for (const uint64_t stored_id : stored_ids) {
    CO_RETURN_IF_ERROR(co_await file_system_.open_file(get_quarantined_path(stored_id), {.create = true}));
  }
  co_return co_await file_system_.sync_directory(path_);
}

Task<Result<std::vector<uint64_t>>> DataDirectory::list_quarantined_ids() const {
  return list_server_ids(kQuarantinedPrefix);
}

Task<Result<std::vector<uint64_t>>> DataDirectory::list_server_ids(std::string_view prefix) const {
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_directory(path_));
  std::vector<uint64_t> server_ids;
  for (const std::string& name : names) {
    uint64_t server_id = 0;
    if (name.starts_with(prefix)) {
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), server_id, 16);
    }
    if (server_id != 0 && name == fmt::format("{}{:016x}", prefix, server_id)) {
      server_ids.push_back(server_id);
    }
  }
  co_return std::move(server_ids);
}

Task<Result<>> DataDirectory::delete_quarantined_data(uint64_t server_id) const {
  CO_RETURN_IF_ERROR(co_await delete_shard_files(server_id));
  CO_RETURN_IF_ERROR(co_await file_system_.remove_file(get_quarantined_path(server_id)));
  co_return co_await file_system_.sync_directory(path_);
}

std::string DataDirectory::get_shard_path(uint64_t server_id, size_t shard_index) const {
  return fmt::format("{}/shard-{}", get_server_path(server_id), shard_index);
}

std::string DataDirectory::get_quarantined_path(uint64_t server_id) const {
  return fmt::format("{}/{}{:016x}", path_, kQuarantinedPrefix, server_id);
}

std::string DataDirectory::get_server_path(uint64_t server_id) const {
  return fmt::format("{}/{:016x}", path_, server_id);
}

Task<Result<>> DataDirectory::delete_files(std::string path) const {
  const auto names = co_await file_system_.list_directory(path);
  if (!names) {
    Result<> removed = co_await file_system_.remove_file(path);
    co_return !removed && removed.error().code == ErrorCode::kNotFound ? Result<>() : std::move(removed);
  }
  for (const std::string& name : *names) {
    CO_RETURN_IF_ERROR(co_await delete_files(fmt::format("{}/{}", path, name)));
  }
  co_return co_await file_system_.sync_directory(path);
}

}  // namespace handoff::storage
