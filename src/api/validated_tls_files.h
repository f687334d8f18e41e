#pragma once

#include "base/common/result.h"
#include "base/security/tls_files.h"

namespace handoff::api {

// A change passes two polls: that of the copy, and that of gRPC.
inline constexpr std::chrono::seconds kTlsPollInterval = security::kTlsReloadInterval / 2;

// Returns the paths of a copy of `files` in this process's memory. A thread keeps it current for the rest of
// the process, and ignores changes that peers would reject or that name another node. gRPC would use a file
// that is only partly written, and aborts on an empty one. Blocks. Fails if the files cannot be loaded at the
// first call.
Result<security::TlsFiles> get_validated_tls_files(const security::TlsFiles& files);

}  // namespace handoff::api
