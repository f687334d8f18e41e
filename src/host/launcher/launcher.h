#pragma once

#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/daemon/common_options.h"

namespace handoff::launcher {

// Runs this program again as a child, the daemon, with `arguments` after the program's path. It holds the
// daemon's DescriptorStore and the lock of the data directory, and replaces a daemon that has crashed or
// hangs. SIGTERM and SIGINT stop the daemon, and SIGUSR2 replaces it with the program that is installed now.
// Returns the exit code of this process. Precondition: the process has one thread.
Result<int> run_launcher(std::vector<std::string> arguments, const daemon::CommonOptions& options);

}  // namespace handoff::launcher
