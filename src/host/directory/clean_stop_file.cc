#include "host/directory/clean_stop_file.h"

#include "base/io/file_util.h"

namespace handoff::host {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string get_path(const std::string& data_directory) { return data_directory + "/clean-stop"; }

// Also the temporary file of replace_file.
std::string get_reserved_path(const std::string& data_directory) { return get_path(data_directory) + ".tmp"; }

// Makes the serialized record at least `size` bytes long, and as little longer as its encoding allows.
void add_padding(CleanStop& clean_stop, uint64_t size) {
  constexpr uint64_t kMaxFieldHeaderSize = 6;
  std::string& padding = *clean_stop.mutable_padding();
  padding.resize(size - std::min(size, clean_stop.ByteSizeLong() + kMaxFieldHeaderSize));
  while (clean_stop.ByteSizeLong() < size) {
    padding.push_back(0);
  }
}

}  // namespace

Task<Result<>> CleanStopWriter::reserve_space(uint64_t size) {
  if (size <= reserved_size_) {
    co_return {};
  }
  reserved_size_ = 0;
  reserved_file_.reset();
  CO_ASSIGN_OR_RETURN(auto file, co_await file_system_.open_file(get_reserved_path(data_directory_),
                                                                 {.create = true, .truncate = true}));
  CO_RETURN_IF_ERROR(co_await file->write_at(0, BufferList(1, Buffer::allocate_zeroed(size))));
  CO_RETURN_IF_ERROR(co_await file->sync_data());
  reserved_size_ = size;
  reserved_file_ = std::move(file);
  co_return {};
}

Task<Result<>> CleanStopWriter::write_record(CleanStop clean_stop) {
  clean_stop.set_format_version(kFormatVersion);
  add_padding(clean_stop, std::exchange(reserved_size_, 0));
  const Buffer contents = Buffer::copy_from(clean_stop.SerializeAsString());
  const std::unique_ptr<File> file = std::move(reserved_file_);
  if (!file) {
    co_return co_await replace_file(file_system_, get_path(data_directory_), contents);
  }
  CO_RETURN_IF_ERROR(co_await file->write_at(0, BufferList(1, contents)));
  CO_RETURN_IF_ERROR(co_await file->sync_data());
  CO_RETURN_IF_ERROR(
      co_await file_system_.rename_path(get_reserved_path(data_directory_), get_path(data_directory_)));
  co_return co_await file_system_.sync_directory(data_directory_);
}

Task<Result<CleanStop>> read_clean_stop(FileSystem& file_system, std::string data_directory) {
  const std::string path = get_path(data_directory);
  CleanStop clean_stop;
  const Result<Buffer> contents = co_await read_file(file_system, path, kGiB);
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
  co_return clean_stop;
}

Task<Result<>> remove_clean_stop(FileSystem& file_system, std::string data_directory) {
  if (Result<> removed = co_await file_system.remove_file(get_path(data_directory)); !removed) {
    co_return removed.error().code == ErrorCode::kNotFound ? Result<>() : removed;
  }
  co_return co_await file_system.sync_directory(data_directory);
}

Result<> merge_stored_records(RecordStore& store, CleanStop& clean_stop) {
  const std::map<uint64_t, std::string> records = store.take_initial_records();
  for (auto* groups : {clean_stop.mutable_groups(), clean_stop.mutable_incoming_groups()}) {
    const auto is_stored = [&](const SuspendedGroup& group) {
      return records.contains(group.definition().layout().group_id());
    };
    groups->erase(std::remove_if(groups->begin(), groups->end(), is_stored), groups->end());
  }
  for (const auto& [key, contents] : records) {
    const bool is_group = key != kHostRecordKey && key != kRevocationRecordKey;
    CleanStop host_record;
    if (!(is_group ? clean_stop.add_groups()->ParseFromString(contents)
                   : host_record.ParseFromString(contents))) {
      return make_error(ErrorCode::kCorruption, "cannot parse a stored record: key={}", key);
    }
    if (key == kHostRecordKey) {
      clean_stop.clear_stopped_incarnations();
    } else if (key == kRevocationRecordKey) {
      clean_stop.clear_revoked_tokens();
    }
    clean_stop.MergeFrom(host_record);
  }
  auto& groups = *clean_stop.mutable_groups();
  for (auto group = groups.begin(); group != groups.end();) {
    if (group->incoming_token() != 0 &&
        std::ranges::count(clean_stop.revoked_tokens(), group->incoming_token()) > 0) {
      store.erase_record(group->definition().layout().group_id());
      group = groups.erase(group);
    } else {
      ++group;
    }
  }
  return {};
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
