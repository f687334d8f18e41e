#pragma once

#include <string>

#include "base/common/result.h"

namespace handoff::qemu {

// Fails unless QEMU may copy the file at `path` into a guest: it must be a regular file, and neither a
// private key, nor a daemon's own file, nor one that the kernel generates. It blocks.
Result<> check_boot_file(const std::string& path);

}  // namespace handoff::qemu
