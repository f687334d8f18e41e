#include "host/launcher/reload_command.h"

#include <fcntl.h>

#include <csignal>
#include <filesystem>

#include "base/process/proc_files.h"
#include "base/process/process_handle.h"
#include "base/uring/system_call.h"
#include "host/launcher/shared_state.h"

namespace handoff::launcher {
namespace {

constexpr Duration kReloadTimeout = 1min;
constexpr Duration kStatePollInterval = 5ms;

Result<const SharedState*> open_shared_state(pid_t pid) {
  const std::string directory = fmt::format("/proc/{}/fd", pid);
  ASSIGN_OR_RETURN(const std::vector<int> numbers, uring::list_numeric_entries(directory));
  for (const int number : numbers) {
    const std::string path = fmt::format("{}/{}", directory, number);
    std::error_code ignored;
    if (std::filesystem::read_symlink(path, ignored) ==
        fmt::format("/memfd:{} (deleted)", kSharedMemoryName)) {
      const uring::Descriptor memory(open(path.c_str(), O_RDWR | O_CLOEXEC));
      RETURN_IF_ERROR(uring::check_system_call(memory.get(), "open", path));
      return map_shared_state(memory);
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "pid={} is not the launcher of a handoff-host; restart version 0.2.0 instead", pid);
}

}  // namespace

Result<> reload_daemon(pid_t pid) {
  ASSIGN_OR_RETURN(const uring::ProcessHandle launcher, uring::ProcessHandle::open(pid));
  ASSIGN_OR_RETURN(const SharedState* const state, open_shared_state(pid));
  const TimePoint deadline = TimePoint::clock::now() + kReloadTimeout;
  const auto wait_until = [&](const auto& predicate) -> Result<> {
    while (!predicate()) {
      if (launcher.has_exited(kStatePollInterval) || TimePoint::clock::now() > deadline) {
        return make_error(ErrorCode::kTimeout, "no new daemon of pid={} has started to serve; see its log",
                          pid);
      }
    }
    return {};
  };
  // Fails once both the retained and the installed files have been tried.
  const auto wait_until_serving = [&]() -> Result<> {
    const uint64_t max_crash_count = state->crash_count + kCrashLoopPeriod;
    RETURN_IF_ERROR(wait_until([&] { return state->is_serving || state->crash_count > max_crash_count; }));
    if (state->crash_count > max_crash_count) {
      return make_error(ErrorCode::kInternal,
                        "the daemon has failed, and the launcher keeps restarting it; its log has the cause");
    }
    return {};
  };
  // The counters below describe this reload only if a daemon serves at its start.
  RETURN_IF_ERROR(wait_until_serving());
  const uint64_t initial_start_count = state->start_count;
  const uint64_t initial_crash_count = state->crash_count;
  const uint64_t initial_refusal_count = state->refusal_count;
  const auto is_refused = [&] { return state->refusal_count != initial_refusal_count; };
  RETURN_IF_ERROR(launcher.send_signal(SIGUSR2));
  RETURN_IF_ERROR(wait_until([&] { return state->start_count != initial_start_count || is_refused(); }));
  if (is_refused()) {
    return make_error(ErrorCode::kFailedPrecondition, "the daemon has refused the reload, and serves on: {}",
                      state->refusal_cause.data());
  }
  RETURN_IF_ERROR(wait_until_serving());
  if (state->crash_count != initial_crash_count) {
    return make_error(
        ErrorCode::kInternal,
        "the new daemon has failed, and the previous one was started again; its log has the cause");
  }
  return {};
}

}  // namespace handoff::launcher
