#pragma once

#include "base/common/identifiers.h"
#include "base/io/file_system.h"
#include "storage/messages/state.pb.h"

namespace handoff::storage {

// Of the whole directory. A server of version 1 would take overlapping batches for a torn end of the log.
inline constexpr uint32_t kFormatVersion = 2;

// Returns `error` as kCorruption if the file system has reported damage to its own structures. Only for
// errors from opening files: in a read, that code would blame a range.
Error classify_open_error(Error error);
// Whether `error` is an EIO although a new file in `directory` can be written and read back from the device.
// If that repeats, a stored block is unreadable.
Task<bool> is_error_on_working_device(FileSystem& file_system, std::string directory, Error error);

// The files of a storage server, apart from the engines' own. docs/reference/storage.md has the layout.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Restores a missing or invalid identity file from the names of the shard directories. Returns kNotFound if
  // there is no server's data, and kFailedPrecondition for another format version or for several servers.
  Task<Result<ServerIdentity>> load_identity() const;
  Task<Result<>> write_identity(const ServerIdentity& identity) const;

  std::string get_server_path(ServerId server_id) const;
  std::string get_shard_path(ServerId server_id, size_t shard_index) const;

  // Durably renames a shard's directory, if it exists, to a name that ends with unique_number.
  Task<Result<>> retain_damaged_shard(std::string shard_path, uint64_t unique_number) const;
  // Whether such a name exists for shard_path. False after an error.
  Task<bool> has_damaged_shard(std::string shard_path) const;
  // Returns such names, relative to get_server_path.
  Task<Result<std::vector<std::string>>> list_damaged_shards(ServerId server_id) const;

  // The earlier IDs of this directory. Version 1 of the server took a new ID at each quarantine.
  Task<Result<std::vector<ServerId>>> list_retained_ids() const;
  Task<Result<>> delete_retained_data(ServerId server_id) const;

  // Removes a file or a directory tree. A missing one is no error.
  Task<Result<>> delete_files(std::string path) const;

 private:
  std::string get_identity_path() const { return path_ + "/identity"; }
  std::string get_marker_path(ServerId server_id) const;
  Task<Result<ServerIdentity>> read_identity() const;
  // Returns the identities that the directories with data imply, except for retained IDs.
  Task<Result<std::vector<ServerIdentity>>> infer_identities() const;
  // Returns the IDs of the entries whose name is `prefix` and a server ID.
  Task<Result<std::vector<ServerId>>> list_server_ids(std::string_view prefix) const;

  FileSystem& file_system_;
  std::string path_;
};

}  // namespace handoff::storage
