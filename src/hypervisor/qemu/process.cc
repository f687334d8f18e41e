#include "hypervisor/qemu/process.h"

#include <csignal>

#include "supervisor/oom_score.h"

namespace handoff::qemu {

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
  return kill_pipe_.arm(subprocess_->get_identity().pid);
}

Result<> Process::adopt() {
  ASSIGN_OR_RETURN(const uring::ProcessHandle process, directory_.find_process());
  ASSIGN_OR_RETURN(subprocess_, Subprocess::adopt(process.get_identity()));
  return kill_pipe_.arm(subprocess_->get_identity().pid);
}

Result<> Process::supervise(std::string supervisor_socket_path,
                            std::shared_ptr<hypervisor::RunDeadline> deadline) {
  supervisor::prefer_as_oom_victim(subprocess_->get_identity().pid);
  ASSIGN_OR_RETURN(supervision_,
                   supervisor::Supervision::start({std::move(supervisor_socket_path)},
                                                  subprocess_->get_identity(), std::move(deadline)));
  return {};
}

Result<> Process::detach() {
  RETURN_IF_ERROR(kill_pipe_.disarm());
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

}  // namespace handoff::qemu
