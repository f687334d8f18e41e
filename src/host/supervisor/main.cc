#include <sys/mman.h>
#include <unistd.h>

#include <charconv>
#include <cstdlib>

#include "host/supervisor/supervisor.h"

// The second argument is unused. It shows in a process list which host the supervisor belongs to.
int main(int argc, char** argv) {
  constexpr int kUsageExitCode = 2;
  const std::string_view text = argc == 3 ? argv[1] : "";
  int descriptor = -1;
  if (std::from_chars(text.data(), text.data() + text.size(), descriptor).ec != std::errc()) {
    fmt::print(stderr,
               "Usage: handoff-supervisor LISTENING_DESCRIPTOR SOCKET_PATH\n"
               "Stops the guests whose leases have expired. handoff-host starts this program.\n");
    return kUsageExitCode;
  }
  // Leaves the daemon's process tree, so that a tool which stops that tree does not stop the supervisor.
  // After a failure it supervises as the daemon's child.
  std::ignore = daemon(/*nochdir=*/1, /*noclose=*/1);
  // Under memory pressure a page fault could delay a stop. RLIMIT_MEMLOCK may forbid the lock.
  mlockall(MCL_CURRENT | MCL_ONFAULT);
  handoff::supervisor::supervise_processes(handoff::uring::Descriptor(descriptor));
  return EXIT_SUCCESS;
}
