#pragma once

#include <memory>
#include <vector>

#include "base/common/result.h"
#include "tools/guest/history_sink.h"

namespace handoff::guest {

// Creates `directory` and file_count history files in it. Each is a shared mapping, so an append needs no
// system call and survives SIGKILL, though not a power loss.
// They share limit_bytes with the earlier files of host_name. A file that reaches its part of the limit, or
// cannot grow, is marked as truncated and records nothing more.
Result<std::vector<std::unique_ptr<HistorySink>>> create_history_files(const std::string& directory,
                                                                       const std::string& host_name,
                                                                       size_t file_count,
                                                                       uint64_t limit_bytes);

}  // namespace handoff::guest
