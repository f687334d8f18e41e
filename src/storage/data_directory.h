#pragma once

#include "io/file_system.h"
#include "storage/state.pb.h"

namespace handoff::storage {

inline constexpr uint32_t kFormatVersion = 1;

// The files of a storage server, apart from the engines' own. docs/storage.md has the layout.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Returns kNotFound without an identity, kCorruption for an invalid one, and kFailedPrecondition for
  // another format version.
  Task<Result<ServerIdentity>> read_identity() const;
  Task<Result<>> write_identity(const ServerIdentity& identity) const;
  // Durably renames the identity file, if there is one, and keeps the data. server_id is 0 if it is unknown.
  // A corrupt identity may not name its data, so every ID that has a directory is quarantined too.
  Task<Result<>> quarantine_identity(uint64_t server_id) const;

  Task<Result<std::vector<uint64_t>>> list_quarantined_ids() const;
  Task<Result<>> delete_shard_files(uint64_t server_id) const {
    return delete_files(get_server_path(server_id));
  }
  Task<Result<>> delete_quarantined_data(uint64_t server_id) const;

  std::string get_shard_path(uint64_t server_id, size_t shard_index) const;

 private:
  std::string get_identity_path() const { return path_ + "/identity"; }
  std::string get_quarantined_path(uint64_t server_id) const;
  std::string get_server_path(uint64_t server_id) const;
  // Returns the IDs of the entries whose name is `prefix` and a server ID.
  Task<Result<std::vector<uint64_t>>> list_server_ids(std::string_view prefix) const;
  Task<Result<>> delete_files(std::string path) const;

  FileSystem& file_system_;
  std::string path_;
};

}  // namespace handoff::storage
