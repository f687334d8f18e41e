#include "io/uring/subprocess.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "io/uring/event_loop.h"
#include "io/uring/spawn_process.h"
#include "io/uring/system_call.h"

namespace handoff {
namespace {

using uring::check_system_call;

// Shared with pending waits, which may outlive the Subprocess.
struct ProcessState {
  ProcessIdentity identity;
  uring::SharedDescriptor pidfd;
  bool is_child = false;
  std::optional<ExitStatus> exit_status;
};

Result<uint64_t> read_start_time(pid_t pid) {
  // proc(5) numbers the fields from 1. The command name is in parentheses and may contain any character.
  constexpr int kCommandField = 2;
  constexpr int kStartTimeField = 22;
  const std::string path = fmt::format("/proc/{}/stat", pid);
  std::ifstream file(path);
  RETURN_IF_ERROR(check_system_call(file ? 0 : -1, "open", path));
  std::string text;
  std::getline(file, text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped;
  for (int field = kCommandField + 1; field < kStartTimeField; ++field) {
    fields >> skipped;
  }
  uint64_t start_time = 0;
  if (!(fields >> start_time)) {
    return make_error(ErrorCode::kNotFound, "{} contains no start time", path);
  }
  return start_time;
}

// Opens the pidfd first: if the start time then matches, the pidfd cannot refer to a later process.
Result<std::shared_ptr<ProcessState>> open_process(pid_t pid, bool is_child) {
  const std::string subject = fmt::format("pid={}", pid);
  const auto number = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  // EINVAL also means that the PID now belongs to a thread.
  if (number < 0 && (errno == ESRCH || errno == EINVAL)) {
    return make_error(ErrorCode::kNotFound, "no such process: {}", subject);
  }
  RETURN_IF_ERROR(check_system_call(number, "pidfd_open", subject));
  auto pidfd = std::make_shared<uring::Descriptor>(number);
  ASSIGN_OR_RETURN(const uint64_t start_time, read_start_time(pid));
  return std::make_shared<ProcessState>(ProcessIdentity{pid, start_time}, std::move(pidfd), is_child);
}

bool has_exited(const ProcessState& process) {
  pollfd request{.fd = process.pidfd->get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

Result<ExitStatus> reap_process(const ProcessState& process) {
  if (!process.is_child) {
    return ExitStatus{};
  }
  const std::string subject = fmt::format("pid={}", process.identity.pid);
  siginfo_t information{};
  RETURN_IF_ERROR(
      check_system_call(waitid(P_PIDFD, process.pidfd->get(), &information, WEXITED), "waitid", subject));
  return information.si_code == CLD_EXITED ? ExitStatus{.exit_code = information.si_status}
                                           : ExitStatus{.signal_number = information.si_status};
}

Task<Result<ExitStatus>> wait_for_process(std::shared_ptr<ProcessState> process) {
  while (!has_exited(*process)) {
    co_await uring::EventLoop::get_current().get_ring().wait_until_readable(process->pidfd);
  }
  if (!process->exit_status) {
    CO_ASSIGN_OR_RETURN(process->exit_status, reap_process(*process));
  }
  co_return *process->exit_status;
}

class PidfdSubprocess final : public Subprocess {
 public:
  PidfdSubprocess(std::shared_ptr<ProcessState> process, bool kill_on_destruction)
      : process_(std::move(process)), kill_on_destruction_(kill_on_destruction) {}

  ~PidfdSubprocess() override {
    if (kill_on_destruction_) {
      std::ignore = send_signal(SIGKILL);
    }
    if (process_->is_child && !process_->exit_status) {
      uring::EventLoop::get_current().get_background_scope().spawn(
          [process = process_]() -> Task<> { std::ignore = co_await wait_for_process(process); });
    }
  }

  ProcessIdentity get_identity() const override { return process_->identity; }

  Result<> send_signal(int signal_number) override {
    const std::string subject =
        fmt::format("signal_number={} to pid={}", signal_number, process_->identity.pid);
    const long result = syscall(SYS_pidfd_send_signal, process_->pidfd->get(), signal_number, nullptr, 0);
    return result < 0 && errno == ESRCH ? Result<>() : check_system_call(result, "send", subject);
  }

  Task<Result<ExitStatus>> wait_for_exit() override { return wait_for_process(process_); }

 private:
  std::shared_ptr<ProcessState> process_;
  bool kill_on_destruction_;
};

}  // namespace

Result<std::unique_ptr<Subprocess>> Subprocess::start(const SubprocessOptions& options) {
  ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
  auto process = open_process(pid, /*is_child=*/true);
  if (!process) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    return Failure(std::move(process.error()));
  }
  return std::make_unique<PidfdSubprocess>(std::move(*process), options.die_with_parent);
}

Result<std::unique_ptr<Subprocess>> Subprocess::adopt(ProcessIdentity identity) {
  ASSIGN_OR_RETURN(auto process, open_process(identity.pid, /*is_child=*/false));
  if (process->identity.start_time != identity.start_time || has_exited(*process)) {
    return make_error(ErrorCode::kNotFound, "process has ended: pid={} start_time={}", identity.pid,
                      identity.start_time);
  }
  return std::make_unique<PidfdSubprocess>(std::move(process), /*kill_on_destruction=*/false);
}

}  // namespace handoff
