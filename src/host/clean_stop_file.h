#pragma once

#include "host/clean_stop.pb.h"
#include "host/host_options.h"
#include "io/file_system.h"

namespace handoff::host {

Task<Result<>> write_clean_stop(FileSystem& file_system, std::string data_directory, CleanStop clean_stop);

// Reads the record and durably removes it, so that it is used at most once. After a crash it has no groups.
// If `check` is set and fails, the record stays.
Task<Result<CleanStop>> take_clean_stop(FileSystem& file_system, std::string data_directory,
                                        std::function<Result<>(const CleanStop&)> check = {});

ClientSettings get_client_settings(const HostOptions& options, size_t shard_count);
// Fails if the clients of `clean_stop` may still run, and could not reach a host with `settings`.
Result<> check_client_settings(const CleanStop& clean_stop, const ClientSettings& settings);

}  // namespace handoff::host
