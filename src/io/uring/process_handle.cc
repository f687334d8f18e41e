#include "io/uring/process_handle.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <sstream>

#include "io/uring/system_call.h"

namespace handoff::uring {
namespace {

// proc(5) numbers the fields from 1. The command name is in parentheses and may contain any character.
constexpr int kStateField = 3;
constexpr int kStartTimeField = 22;

template <typename T>
Result<T> read_status_field(pid_t pid, int field_number) {
  const std::string path = fmt::format("/proc/{}/stat", pid);
  std::ifstream file(path);
  RETURN_IF_ERROR(check_system_call(file || errno == ESRCH ? 0 : -1, "open", path));
  std::string text;
  std::getline(file, text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped;
  for (int field = kStateField; field < field_number; ++field) {
    fields >> skipped;
  }
  T value{};
  if (!(fields >> value)) {
    return make_error(ErrorCode::kNotFound, "{} has no field {}", path, field_number);
  }
  return value;
}

}  // namespace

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
  ASSIGN_OR_RETURN(const auto start_time, read_status_field<uint64_t>(pid, kStartTimeField));
  return ProcessHandle({pid, start_time}, std::move(pidfd));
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
  return read_status_field<char>(identity_.pid, kStateField).value_or(' ') == 'T';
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
