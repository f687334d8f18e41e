#pragma once

#include <string>

#include "base/common/result.h"
#include "base/uring/descriptor.h"

namespace handoff::cluster {

// Creates `path` with mode 0700, and its ancestors. Fails if another user could modify an existing `path`.
Result<> create_private_directory(const std::string& path);
// Fails unless `path` is a directory that belongs to this user, and that no other user can modify.
Result<> check_directory_owner(const std::string& path);

// Blocks until it has the exclusive lock of the directory, which is held as long as the result exists.
Result<uring::SharedDescriptor> lock_directory(const std::string& path);

bool is_existing_path(const std::string& path);

}  // namespace handoff::cluster
