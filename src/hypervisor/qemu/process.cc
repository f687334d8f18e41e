#include "hypervisor/qemu/process.h"

#include <fcntl.h>

#include <csignal>

#include "io/uring/system_call.h"

namespace handoff::qemu {

using uring::check_system_call;

Process::~Process() {
  if (is_detached_) {
    return;
  }
  if (subprocess_) {
    std::ignore = subprocess_->send_signal(SIGKILL);
  }
  directory_.kill_process_and_remove_files();
}

Result<> Process::start(std::vector<std::string> arguments, std::vector<int> inherited_descriptors) {
  ASSIGN_OR_RETURN(subprocess_, Subprocess::start({.arguments = std::move(arguments),
                                                   .output_path = directory_.get_log_path(),
                                                   .inherited_descriptors = std::move(inherited_descriptors),
                                                   .die_with_parent = false}));
  return enable_kill_on_close();
}

Result<> Process::adopt() {
  ASSIGN_OR_RETURN(const uring::ProcessHandle process, directory_.find_process());
  ASSIGN_OR_RETURN(subprocess_, Subprocess::adopt(process.get_identity()));
  return enable_kill_on_close();
}

Result<> Process::detach() {
  for (const uring::SharedDescriptor& end : kill_pipe_) {
    RETURN_IF_ERROR(check_system_call(fcntl(end->get(), F_SETFL, 0), "clear O_ASYNC for", directory_.path));
  }
  is_detached_ = true;
  return {};
}

Task<std::string> Process::wait_for_exit() {
  const ExitStatus status = (co_await subprocess_->wait_for_exit()).value_or(ExitStatus());
  std::string description = "QEMU exited";
  if (status.exit_code) {
    description += fmt::format(" with code {}", *status.exit_code);
  } else if (status.signal_number) {
    description += fmt::format(" on signal {}", *status.signal_number);
  }
  const std::string output = directory_.read_log_tail();
  co_return output.empty() ? description : description + ": " + output;
}

// When one end of a pipe is closed, the kernel sends the O_ASYNC signal of the other end to that end's owner.
// Unlike PR_SET_PDEATHSIG, this can be revoked for a graceful restart and set on an adopted process.
Result<> Process::enable_kill_on_close() {
  std::array<int, 2> ends{};
  RETURN_IF_ERROR(check_system_call(pipe2(ends.data(), O_CLOEXEC), "create a pipe for", directory_.path));
  kill_pipe_ = {std::make_shared<uring::Descriptor>(ends[0]), std::make_shared<uring::Descriptor>(ends[1])};
  const std::array<std::pair<int, int>, 3> settings{
      {{F_SETOWN, subprocess_->get_identity().pid}, {F_SETSIG, SIGKILL}, {F_SETFL, O_ASYNC}}};
  for (const int end : ends) {
    for (const auto& [command, value] : settings) {
      RETURN_IF_ERROR(
          check_system_call(fcntl(end, command, value), "configure the pipe of", directory_.path));
    }
  }
  return {};
}

}  // namespace handoff::qemu
