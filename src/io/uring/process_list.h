#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/result.h"

namespace handoff::uring {

// Returns the other processes to which this one may send a signal. Both functions block.
Result<std::vector<pid_t>> list_signalable_pids();
// Returns no arguments if the process has ended or is hidden from this user.
Result<std::vector<std::string>> read_process_arguments(pid_t pid);

}  // namespace handoff::uring
