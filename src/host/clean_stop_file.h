#pragma once

#include "host/clean_stop.pb.h"
#include "io/file_system.h"

namespace handoff::host {

Task<Result<>> write_clean_stop(FileSystem& file_system, std::string data_directory, CleanStop clean_stop);

// Reads the record and durably removes it, so that it is used at most once. After a crash it has no groups.
Task<Result<CleanStop>> take_clean_stop(FileSystem& file_system, std::string data_directory);

}  // namespace handoff::host
