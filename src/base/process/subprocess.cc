#include "base/process/subprocess.h"

#include <sys/wait.h>

#include <csignal>

#include "base/process/process_handle.h"
#include "base/process/spawn_process.h"
#include "base/uring/event_loop.h"

namespace handoff {
namespace {

using uring::ProcessHandle;

// Shared with pending waits, which may outlive the Subprocess.
struct ProcessState {
  ProcessHandle handle;
  bool is_child = false;
  std::optional<ExitStatus> exit_status;
};

Task<Result<ExitStatus>> wait_for_process(std::shared_ptr<ProcessState> process) {
  while (!process->handle.has_exited()) {
    co_await uring::EventLoop::get_current().get_ring().wait_until_readable(process->handle.get_descriptor());
  }
  if (process->is_child && !process->exit_status) {
    CO_ASSIGN_OR_RETURN(process->exit_status, process->handle.reap_child());
  }
  co_return process->exit_status.value_or(ExitStatus{});
}

class PidfdSubprocess final : public Subprocess {
 public:
  PidfdSubprocess(ProcessState process, bool kill_on_destruction)
      : process_(std::make_shared<ProcessState>(std::move(process))),
        kill_on_destruction_(kill_on_destruction) {}

  ~PidfdSubprocess() override {
    if (kill_on_destruction_) {
      std::ignore = send_signal(SIGKILL);
    }
    if (process_->is_child && !process_->exit_status) {
      uring::EventLoop::get_current().get_background_scope().spawn(
          [process = process_]() -> Task<> { std::ignore = co_await wait_for_process(process); });
    }
  }

  ProcessIdentity get_identity() const override { return process_->handle.get_identity(); }
  Result<> send_signal(int signal_number) override { return process_->handle.send_signal(signal_number); }
  Task<Result<ExitStatus>> wait_for_exit() override { return wait_for_process(process_); }

 private:
  std::shared_ptr<ProcessState> process_;
  bool kill_on_destruction_;
};

}  // namespace

Result<std::unique_ptr<Subprocess>> Subprocess::start(const SubprocessOptions& options) {
  ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
  auto handle = ProcessHandle::open(pid);
  if (!handle) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    return Failure(std::move(handle.error()));
  }
  return std::make_unique<PidfdSubprocess>(ProcessState{.handle = std::move(*handle), .is_child = true},
                                           options.die_with_parent);
}

Result<std::unique_ptr<Subprocess>> Subprocess::adopt(ProcessIdentity identity) {
  ASSIGN_OR_RETURN(ProcessHandle handle, ProcessHandle::open(identity));
  if (handle.has_exited()) {
    return make_error(ErrorCode::kNotFound, "process has ended: pid={} start_time={}", identity.pid,
                      identity.start_time);
  }
  return std::make_unique<PidfdSubprocess>(ProcessState{std::move(handle)}, /*kill_on_destruction=*/false);
}

}  // namespace handoff
