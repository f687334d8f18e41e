#include "base/process/process_handle.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <climits>
#include <fstream>

#include "base/process/proc_files.h"
#include "base/uring/system_call.h"

namespace handoff::uring {

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

// Opens the pidfd first: if the start time then matches, the pidfd cannot refer to a later process.
Result<ProcessHandle> ProcessHandle::open(pid_t pid) {
  const std::string subject = fmt::format("pid={}", pid);
  const auto number = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  // EINVAL also means that the PID now belongs to a thread.
  if (number < 0 && (errno == ESRCH || errno == EINVAL)) {
    return make_error(ErrorCode::kNotFound, "no such process: {}", subject);
  }
  RETURN_IF_ERROR(check_system_call(number, "pidfd_open", subject));
  auto pidfd = std::make_shared<Descriptor>(number);
  ASSIGN_OR_RETURN(const ProcessStat stat, read_process_stat(pid));
  return ProcessHandle({pid, stat.start_time}, std::move(pidfd));
}

Result<ProcessHandle> ProcessHandle::open(ProcessIdentity identity) {
  Result<ProcessHandle> process = open(identity.pid);
  if (process && process->identity_.start_time != identity.start_time) {
    return make_error(ErrorCode::kNotFound, "another process uses pid={}", identity.pid);
  }
  return process;
}

bool ProcessHandle::has_exited(Duration timeout) const {
  const auto timeout_ms = static_cast<int>(std::clamp<double>(to_milliseconds(timeout), 0, INT_MAX));
  pollfd request{.fd = pidfd_->get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
}

bool ProcessHandle::is_stopped() const {
  const Result<ProcessStat> stat = read_process_stat(identity_.pid);
  return stat && stat->state == 'T';
}

Result<> ProcessHandle::send_signal(int signal_number) const {
  const std::string subject = fmt::format("signal_number={} to pid={}", signal_number, identity_.pid);
  const long result = syscall(SYS_pidfd_send_signal, pidfd_->get(), signal_number, nullptr, 0);
  return result < 0 && errno == ESRCH ? Result<>() : check_system_call(result, "send", subject);
}

Result<ExitStatus> ProcessHandle::reap_child() const {
  const std::string subject = fmt::format("pid={}", identity_.pid);
  siginfo_t information{};
  RETURN_IF_ERROR(
      check_system_call(waitid(P_PIDFD, pidfd_->get(), &information, WEXITED), "waitid", subject));
  return information.si_code == CLD_EXITED ? ExitStatus{.exit_code = information.si_status}
                                           : ExitStatus{.signal_number = information.si_status};
}

}  // namespace handoff::uring
