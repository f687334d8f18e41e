#include "hypervisor/qemu/instance_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "io/uring/blocking_call.h"
#include "io/uring/system_call.h"

namespace handoff::qemu {
namespace {

constexpr off_t kLogTailSize = 400;
// QEMU's ShutdownCause guest-shutdown.
constexpr std::string_view kPowerOffTrace = "qemu_system_shutdown_request reason=6";

}  // namespace

Result<uring::ProcessHandle> InstanceDirectory::find_process() const {
  const std::string pid_path = get_pid_path();
  const uring::Descriptor file(open(pid_path.c_str(), O_RDONLY | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(file.get(), "open", pid_path));
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  RETURN_IF_ERROR(uring::check_system_call(fcntl(file.get(), F_GETLK, &lock), "query the lock of", pid_path));
  if (lock.l_type == F_UNLCK) {
    return make_error(ErrorCode::kNotFound, "no QEMU process has locked {}", pid_path);
  }
  return uring::ProcessHandle::open(lock.l_pid);
}

std::string InstanceDirectory::read_log_tail() const {
  const uring::Descriptor log(open(get_log_path().c_str(), O_RDONLY | O_CLOEXEC | O_NOATIME));
  const off_t offset = std::max<off_t>(lseek(log.get(), 0, SEEK_END) - kLogTailSize, 0);
  std::string text(kLogTailSize, '\0');
  const iovec buffer{text.data(), text.size()};
  ssize_t size = preadv2(log.get(), &buffer, 1, offset, RWF_NOWAIT);
  if (size < 0 && errno == EOPNOTSUPP) {
    size = preadv(log.get(), &buffer, 1, offset);
  }
  text.resize(std::max<ssize_t>(size, 0));
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  return text;
}

bool InstanceDirectory::has_guest_powered_off() const {
  std::string first_line;
  std::getline(std::ifstream(get_shutdown_trace_path()), first_line);
  return first_line.ends_with(kPowerOffTrace);
}

void InstanceDirectory::kill_process_and_remove_files() const {
  if (const auto process = find_process()) {
    std::ignore = process->send_signal(SIGKILL);
  }
  // The next start of the host tries again.
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

void InstanceDirectory::start_removal() const {
  uring::get_process_workers().enqueue([directory = *this] { directory.kill_process_and_remove_files(); });
}

}  // namespace handoff::qemu
