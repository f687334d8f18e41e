#pragma once

#include <functional>
#include <string>

#include "base/common/result.h"

namespace handoff::storage {

// Blocks, and may run on any thread.
using DirectoryCheck = std::function<Result<>(const std::string& shard_directory, bool is_new)>;

// Returns a function that fails with kUnavailable while `path` does not name the directory that it names now,
// as after an unmount. It also fails while the shard's data log or index is on another device than the one
// on which it first found their files. is_new resets those devices, for an engine that replaces them.
Result<DirectoryCheck> make_directory_check(const std::string& path);

}  // namespace handoff::storage
