#include "host/supervisor/kill_pipe.h"

#include <fcntl.h>

#include <csignal>

#include "base/uring/system_call.h"

namespace handoff::supervisor {

using uring::check_system_call;

// When one end of a pipe is closed, the kernel sends the O_ASYNC signal of the other end to that end's owner.
Result<> KillPipe::arm(pid_t pid) {
  const std::string subject = fmt::format("the kill pipe of pid={}", pid);
  std::array<int, 2> ends{};
  RETURN_IF_ERROR(check_system_call(pipe2(ends.data(), O_CLOEXEC), "create", subject));
  ends_ = {std::make_shared<uring::Descriptor>(ends[0]), std::make_shared<uring::Descriptor>(ends[1])};
  const std::array<std::pair<int, int>, 3> settings{
      {{F_SETOWN, pid}, {F_SETSIG, SIGKILL}, {F_SETFL, O_ASYNC}}};
  for (const int end : ends) {
    for (const auto& [command, value] : settings) {
      RETURN_IF_ERROR(check_system_call(fcntl(end, command, value), "configure", subject));
    }
  }
  return {};
}

Result<> KillPipe::disarm() {
  for (const uring::SharedDescriptor& end : ends_) {
    if (end) {
      RETURN_IF_ERROR(check_system_call(fcntl(end->get(), F_SETFL, 0), "clear O_ASYNC of", "a kill pipe"));
    }
  }
  return {};
}

}  // namespace handoff::supervisor
