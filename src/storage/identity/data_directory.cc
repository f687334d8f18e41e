#include "storage/identity/data_directory.h"

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <system_error>

#include "base/common/log.h"
#include "base/io/file_util.h"
#include "protocol/text_format.h"

namespace handoff::storage {
namespace {

constexpr std::string_view kMarkerPrefix = "quarantined-";
constexpr std::string_view kShardPrefix = "shard-";
constexpr std::string_view kDamagedInfix = ".damaged-";

Result<> ignore_missing_path(Result<> result) {
  return !result && result.error().code == ErrorCode::kNotFound ? Result<>() : std::move(result);
}

// RocksDB keeps only the text of an errno.
bool has_error_number(const Error& error, int error_number) {
  return error.code == ErrorCode::kIoError &&
         error.message.find(std::generic_category().message(error_number)) != std::string::npos;
}

Task<Result<>> write_and_read_block(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await file_system.open_file(std::move(path), {.create = true, .direct = true}));
  Buffer block = Buffer::allocate_aligned(kBlockSize);
  std::ranges::fill(block.as_span(), std::byte{1});
  CO_RETURN_IF_ERROR(co_await file->write_durably_at(0, {block}));
  CO_RETURN_IF_ERROR(co_await file->read_at(0, Buffer::allocate_aligned(kBlockSize)));
  co_return {};
}

}  // namespace

Error classify_open_error(Error error) {
  if (has_error_number(error, EBADMSG) || has_error_number(error, EUCLEAN)) {
    error.code = ErrorCode::kCorruption;
  }
  return error;
}

Task<bool> is_error_on_working_device(FileSystem& file_system, std::string directory, Error error) {
  if (!has_error_number(error, EIO)) {
    co_return false;
  }
  const std::string path = directory + "/device-test";
  const Result<> tested = co_await write_and_read_block(file_system, path);
  const Result<> removed = co_await file_system.remove_file(path);
  co_return tested.has_value() && removed.has_value();
}

Task<Result<ServerIdentity>> DataDirectory::load_identity() const {
  CO_RETURN_IF_ERROR(co_await create_directories_durably(file_system_, path_));
  // A killed process may have left an identity that is visible and not durable.
  CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(path_));
  Result<ServerIdentity> stored = co_await read_identity();
  if (!stored && co_await is_error_on_working_device(file_system_, path_, stored.error())) {
    stored = co_await read_identity();
    if (!stored && co_await is_error_on_working_device(file_system_, path_, stored.error())) {
      stored.error().code = ErrorCode::kCorruption;
    }
  }
  if (!stored) {
    stored = Failure(classify_open_error(stored.error()));
  }
  if (!stored && stored.error().code != ErrorCode::kNotFound &&
      stored.error().code != ErrorCode::kCorruption) {
    co_return std::move(stored);
  }
  if (stored && stored->is_formatting()) {
    CO_RETURN_IF_ERROR(co_await delete_files(get_server_path(ServerId(stored->server_id()))));
    co_return make_error(ErrorCode::kNotFound, "the format of {} was interrupted", path_);
  }
  if (stored) {
    CO_RETURN_IF_ERROR(ignore_missing_path(
        co_await file_system_.remove_file(get_marker_path(ServerId(stored->server_id())))));
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ServerIdentity> inferred, co_await infer_identities());
  if (stored && (inferred.empty() ||
                 std::ranges::count(inferred, stored->server_id(), &ServerIdentity::server_id) > 0)) {
    co_return std::move(stored);
  }
  if (inferred.empty()) {
    co_return make_error(ErrorCode::kNotFound, "{} has no data", path_);
  }
  const std::string cause = stored ? "it names a server without data" : stored.error().message;
  if (inferred.size() > 1) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} has the data of {} servers and no valid identity file ({}); keep only the "
                         "subdirectory of this server's ID",
                         path_, inferred.size(), cause);
  }
  log_warning("restoring the identity file: server_id={:016x} cause={}", inferred.front().server_id(), cause);
  co_return inferred.front();
}

Task<Result<ServerIdentity>> DataDirectory::read_identity() const {
  const std::string path = get_identity_path();
  CO_ASSIGN_OR_RETURN(const Buffer text, co_await read_file(file_system_, path, kMiB));
  ServerIdentity identity;
  const bool is_parsed = wire::parse_text_message(text.as_string_view(), identity);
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

Task<Result<std::vector<ServerIdentity>>> DataDirectory::infer_identities() const {
  CO_ASSIGN_OR_RETURN(const auto retained_ids, co_await list_retained_ids());
  CO_ASSIGN_OR_RETURN(const auto server_ids, co_await list_server_ids(""));
  std::vector<ServerIdentity> identities;
  for (const ServerId server_id : server_ids) {
    ServerIdentity identity;
    identity.set_format_version(kFormatVersion);
    identity.set_server_id(server_id);
    bool has_data = false;
    CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_directory(get_server_path(server_id)));
    for (const std::string& name : names) {
      uint32_t shard_index = 0;
      if (name.starts_with(kShardPrefix) &&
          std::from_chars(name.data() + kShardPrefix.size(), name.data() + name.size(), shard_index).ec ==
              std::errc()) {
        identity.set_shard_count(std::max(identity.shard_count(), shard_index + 1));
        const auto is_empty = co_await file_system_.is_directory_empty(
            fmt::format("{}/{}/data", get_server_path(server_id), name));
        has_data |= is_empty ? !*is_empty : is_empty.error().code != ErrorCode::kNotFound;
      }
    }
    if (has_data && std::ranges::count(retained_ids, server_id) == 0) {
      identities.push_back(std::move(identity));
    }
  }
  co_return std::move(identities);
}

Task<Result<>> DataDirectory::write_identity(const ServerIdentity& identity) const {
  std::string text;
  google::protobuf::TextFormat::PrintToString(identity, &text);
  return replace_file(file_system_, get_identity_path(), Buffer::copy_from(text));
}

Task<Result<>> DataDirectory::retain_damaged_shard(std::string shard_path, uint64_t unique_number) const {
  CO_RETURN_IF_ERROR(ignore_missing_path(co_await file_system_.rename_path(
      shard_path, fmt::format("{}{}{:016x}", shard_path, kDamagedInfix, unique_number))));
  co_return ignore_missing_path(co_await file_system_.sync_directory(get_parent_directory(shard_path)));
}

Task<bool> DataDirectory::has_damaged_shard(std::string shard_path) const {
  const std::string server_path = get_parent_directory(shard_path);
  const auto names = co_await file_system_.list_directory(server_path);
  const std::string prefix = fmt::format("{}{}", shard_path.substr(server_path.size() + 1), kDamagedInfix);
  co_return names&& std::ranges::any_of(*names,
                                        [&](const std::string& name) { return name.starts_with(prefix); });
}

Task<Result<std::vector<std::string>>> DataDirectory::list_damaged_shards(ServerId server_id) const {
  CO_ASSIGN_OR_RETURN(auto names, co_await file_system_.list_directory(get_server_path(server_id)));
  std::erase_if(names, [](const std::string& name) {
    return !name.starts_with(kShardPrefix) || name.find(kDamagedInfix) == std::string::npos;
  });
  co_return std::move(names);
}

Task<Result<std::vector<ServerId>>> DataDirectory::list_retained_ids() const {
  return list_server_ids(kMarkerPrefix);
}

Task<Result<std::vector<ServerId>>> DataDirectory::list_server_ids(std::string_view prefix) const {
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_directory(path_));
  std::vector<ServerId> server_ids;
  for (const std::string& name : names) {
    uint64_t server_id = 0;
    if (name.starts_with(prefix)) {
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), server_id, 16);
    }
    if (server_id != 0 && name == fmt::format("{}{:016x}", prefix, server_id)) {
      server_ids.emplace_back(server_id);
    }
  }
  co_return std::move(server_ids);
}

Task<Result<>> DataDirectory::delete_retained_data(ServerId server_id) const {
  CO_RETURN_IF_ERROR(co_await delete_files(get_server_path(server_id)));
  co_return co_await delete_files(get_marker_path(server_id));
}

std::string DataDirectory::get_shard_path(ServerId server_id, size_t shard_index) const {
  return fmt::format("{}/{}{}", get_server_path(server_id), kShardPrefix, shard_index);
}

std::string DataDirectory::get_marker_path(ServerId server_id) const {
  return fmt::format("{}/{}{:016x}", path_, kMarkerPrefix, server_id);
}

std::string DataDirectory::get_server_path(ServerId server_id) const {
  return fmt::format("{}/{:016x}", path_, server_id);
}

// A symbolic link is removed at the first step, so its target is never entered.
Task<Result<>> DataDirectory::delete_files(std::string path) const {
  if (ignore_missing_path(co_await file_system_.remove_file(path))) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_directory(path));
  // An entry with a corrupt inode must not keep the others from being deleted.
  Result<> result;
  for (const std::string& name : names) {
    if (Result<> deleted = co_await delete_files(fmt::format("{}/{}", path, name)); !deleted) {
      result = std::move(deleted);
    }
  }
  CO_RETURN_IF_ERROR(result);
  CO_RETURN_IF_ERROR(co_await file_system_.remove_file(path));
  co_return co_await file_system_.sync_directory(get_parent_directory(path));
}

}  // namespace handoff::storage
