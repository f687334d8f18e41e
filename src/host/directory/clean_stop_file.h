#pragma once

#include "base/io/file_system.h"
#include "host/directory/clean_stop.pb.h"
#include "host/directory/record_store.h"
#include "host/host_options.h"

namespace handoff::host {

// Writes the record into space that was reserved while the guests were still served.
class CleanStopWriter {
 public:
  CleanStopWriter(FileSystem& file_system, std::string data_directory)
      : file_system_(file_system), data_directory_(std::move(data_directory)) {}

  // On success, `size` bytes of the file have been written and synced.
  Task<Result<>> reserve_space(uint64_t size);
  // The first call uses the reserved space, if there is any.
  Task<Result<>> write_record(CleanStop clean_stop);

 private:
  FileSystem& file_system_;
  std::string data_directory_;
  std::unique_ptr<File> reserved_file_;
  uint64_t reserved_size_ = 0;
};

// After a crash the record has no groups.
Task<Result<CleanStop>> read_clean_stop(FileSystem& file_system, std::string data_directory);
// A record that outlives this call is harmless: storage refuses a second reacquisition with the same epoch.
Task<Result<>> remove_clean_stop(FileSystem& file_system, std::string data_directory);

// The RecordStore has a CleanStop without groups under this key, and a SuspendedGroup under each group's ID.
inline constexpr uint64_t kHostRecordKey = 0;
// A CleanStop with only revoked_tokens.
inline constexpr uint64_t kRevocationRecordKey = UINT64_MAX;
// Adds the initial records of `store`, which are newer than the file of `clean_stop`. It erases those of
// revoked handoffs.
Result<> merge_stored_records(RecordStore& store, CleanStop& clean_stop);

ClientSettings get_client_settings(const HostOptions& options, size_t shard_count);
// Fails if the clients of `clean_stop` may still run, and could not reach a host with `settings`.
Result<> check_client_settings(const CleanStop& clean_stop, const ClientSettings& settings);

}  // namespace handoff::host
