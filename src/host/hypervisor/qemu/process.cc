#include "host/hypervisor/qemu/process.h"

#include <csignal>

#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/event_recording.h"
#include "host/hypervisor/qemu/monitor/monitor_connection.h"
#include "host/supervisor/oom_score.h"

namespace handoff::qemu {

namespace {

// The default pause deadline.
constexpr Duration kPriorityBoostTimeout = 250ms;

}  // namespace

Process::~Process() {
  // Freeing the guest's RAM is not urgent.
  restore_priority();
  if (is_detached_) {
    return;
  }
  kill();
  directory_.start_removal();
}

void Process::kill() const {
  if (subprocess_) {
    std::ignore = subprocess_->send_signal(SIGKILL);
  }
}

ProcessRecord Process::make_record() const {
  ProcessRecord record;
  record.set_pid(subprocess_->get_identity().pid);
  record.set_start_time(subprocess_->get_identity().start_time);
  record.set_boot_id(uring::read_boot_id());
  return record;
}

Task<Result<>> Process::start(std::vector<std::string> arguments,
                              std::vector<uring::SharedDescriptor> inherited_descriptors) {
  SubprocessOptions options{
      .arguments = std::move(arguments), .output_path = directory_.get_log_path(), .die_with_parent = false};
  for (const uring::SharedDescriptor& descriptor : inherited_descriptors) {
    options.inherited_descriptors.push_back(descriptor->get());
  }
  // The worker arms the pipe, whose destruction ends the process if this call has been cancelled.
  const auto start_armed = [options, inherited_descriptors] {
    Result<std::unique_ptr<Subprocess>> subprocess = Subprocess::start(options);
    supervisor::KillPipe kill_pipe;
    Result<> armed = subprocess ? kill_pipe.arm((*subprocess)->get_identity().pid) : Result<>();
    return std::tuple(std::move(subprocess), std::move(kill_pipe), std::move(armed));
  };
  auto [subprocess, kill_pipe, armed] = co_await uring::call_on_worker(start_armed);
  CO_ASSIGN_OR_RETURN(subprocess_, std::move(subprocess));
  kill_pipe_ = std::move(kill_pipe);
  co_return armed;
}

Result<> Process::adopt(bool is_owned) {
  is_detached_ = !is_owned;
  ASSIGN_OR_RETURN(const uring::ProcessHandle process, directory_.find_process());
  ASSIGN_OR_RETURN(subprocess_, Subprocess::adopt(process.get_identity()));
  return is_detached_ ? Result<>() : kill_pipe_.arm(subprocess_->get_identity().pid);
}

Task<Result<>> Process::supervise(std::string supervisor_socket_path,
                                  std::shared_ptr<hypervisor::RunDeadline> deadline) {
  // While this connection is open, the supervisor runs, and the next one needs no write to the file system.
  CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor connection,
                      co_await supervisor::connect_to_supervisor({supervisor_socket_path}));
  co_return supervise_now(std::move(supervisor_socket_path), std::move(deadline));
}

Result<> Process::supervise_now(std::string supervisor_socket_path,
                                std::shared_ptr<hypervisor::RunDeadline> deadline) {
  if (is_detached_) {
    RETURN_IF_ERROR(kill_pipe_.arm(subprocess_->get_identity().pid));
    is_detached_ = false;
  }
  if (supervision_) {
    return {};
  }
  supervisor::prefer_as_oom_victim(subprocess_->get_identity().pid);
  ASSIGN_OR_RETURN(supervision_,
                   supervisor::Supervision::start({std::move(supervisor_socket_path)},
                                                  subprocess_->get_identity(), std::move(deadline)));
  return {};
}

Task<Result<uring::ConnectedSocket>> Process::supervise_and_connect(
    std::string supervisor_socket_path, std::shared_ptr<hypervisor::RunDeadline> deadline) {
  CO_RETURN_IF_ERROR(supervise_now(std::move(supervisor_socket_path), deadline));
  co_return co_await detach_if_cancelled(
      reconnect_to_monitor(directory_.get_monitor_path(), wait_for_exit(), deadline));
}

Result<> Process::detach() {
  RETURN_IF_ERROR(disown());
  std::ignore = start_event_recording(directory_);
  return {};
}

Result<> Process::release() {
  if (const auto supervision = std::exchange(supervision_, nullptr)) {
    supervision->release_process();
  }
  return disown();
}

Result<> Process::disown() {
  RETURN_IF_ERROR(kill_pipe_.disarm());
  is_detached_ = true;
  return {};
}

void Process::raise_priority() {
  priority_boost_.start(subprocess_->get_identity().pid, kPriorityBoostTimeout);
}

Task<std::string> Process::wait_for_exit() {
  ExitStatus status;
  if (subprocess_) {
    status = (co_await subprocess_->wait_for_exit()).value_or(ExitStatus());
  }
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
