#include "tools/bench/run/testbed/cleanup_watchdog.h"

#include <csignal>

#include "base/process/spawn_process.h"
#include "cli/client/private_directory.h"

namespace handoff::bench {
namespace {

constexpr const char* kCleanupScript =
    R"("$0" cluster down --dir "$1" --timeout 0 && shift && rm -rf -- "$@")";
constexpr Duration kExitTimeout = 10s;

}  // namespace

Result<std::unique_ptr<CleanupWatchdog>> CleanupWatchdog::start(
    const std::string& cluster_directory, const std::vector<std::string>& temporary_directories) {
  ASSIGN_OR_RETURN(const std::string program, uring::get_sibling_program_path("handoff"));
  // flock(1) runs the script once the kernel has released this process's lock.
  ASSIGN_OR_RETURN(auto lock, cluster::lock_directory(temporary_directories.front()));
  SubprocessOptions options{.arguments = {"flock", temporary_directories.front(), "sh", "-c", kCleanupScript,
                                          program, cluster_directory},
                            .die_with_parent = false};
  options.arguments.insert(options.arguments.end(), temporary_directories.begin(),
                           temporary_directories.end());
  ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
  ASSIGN_OR_RETURN(auto process, uring::ProcessHandle::open(pid));
  return std::unique_ptr<CleanupWatchdog>(new CleanupWatchdog(std::move(lock), std::move(process)));
}

CleanupWatchdog::~CleanupWatchdog() {
  if (process_.send_signal(SIGKILL) && process_.has_exited(kExitTimeout)) {
    std::ignore = process_.reap_child();
  }
}

}  // namespace handoff::bench
