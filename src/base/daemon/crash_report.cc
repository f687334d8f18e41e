#include "base/daemon/crash_report.h"

#include <execinfo.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string_view>
#include <tuple>

namespace handoff::daemon {
namespace {

// It is too small for a file. Unlike 0, it also keeps the kernel from starting the program of a core_pattern.
constexpr rlim_t kNoCoreLimit = 1;
constexpr unsigned kStackTraceTimeoutSeconds = 1;

void report_crash(int signal_number) {
  // With a hard limit of 0, kNoCoreLimit could not be set. An operator may have raised the limit.
  if (rlimit limit{}; getrlimit(RLIMIT_CORE, &limit) != 0 || limit.rlim_cur <= kNoCoreLimit) {
    prctl(PR_SET_DUMPABLE, 0);
  }
  // Neither a blocked stderr nor a lock that the unwinder needs may keep the process alive.
  alarm(kStackTraceTimeoutSeconds);
  if (pollfd output{.fd = STDERR_FILENO, .events = POLLOUT}; poll(&output, 1, 0) > 0) {
    constexpr std::string_view kHeading = "fatal signal; the stack of its thread, for addr2line:\n";
    std::ignore = write(STDERR_FILENO, kHeading.data(), kHeading.size());
    std::array<void*, 64> addresses{};
    backtrace_symbols_fd(addresses.data(), backtrace(addresses.data(), addresses.size()), STDERR_FILENO);
  }
  std::signal(signal_number, SIG_DFL);
  raise(signal_number);
}

}  // namespace

void replace_core_dumps() {
  if (rlimit limit{}; getrlimit(RLIMIT_CORE, &limit) == 0) {
    limit.rlim_cur = kNoCoreLimit;
    setrlimit(RLIMIT_CORE, &limit);
  }
  // The first call loads the unwinder, which allocates.
  std::array<void*, 1> address{};
  backtrace(address.data(), address.size());
  for (const int signal_number :
       {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU}) {
    // A sanitizer keeps its own handlers.
    if (struct sigaction previous{};
        sigaction(signal_number, nullptr, &previous) == 0 && previous.sa_handler == SIG_DFL) {
      std::signal(signal_number, report_crash);
    }
  }
}

}  // namespace handoff::daemon
