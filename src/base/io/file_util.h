#pragma once

#include "base/common/sizes.h"
#include "base/io/file_system.h"

namespace handoff {

// Returns "." for a path without a directory.
std::string get_parent_directory(const std::string& path);

// Returns the contents of `path`: kNotFound if it is missing, kLimitExceeded if it exceeds max_size.
Task<Result<Buffer>> read_file(FileSystem& file_system, std::string path, uint64_t max_size = 64 * kMiB);

// Creates or replaces `path` durably. After a crash it has either its old or its new contents.
// Uses the temporary file "<path>.tmp", so calls for the same path must not overlap.
Task<Result<>> replace_file(FileSystem& file_system, std::string path, Buffer contents);

// Creates `path` and its missing ancestors, and syncs the parent of each.
Task<Result<>> create_directories_durably(FileSystem& file_system, std::string path);

}  // namespace handoff
