#include "host/hypervisor/qemu/instance_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/process/blocking_call.h"
#include "base/uring/system_call.h"

namespace handoff::qemu {
namespace {

constexpr off_t kLogTailSize = 400;
constexpr std::string_view kShutdownTracePrefix = "qemu_system_shutdown_request reason=";
// QEMU's ShutdownCause guest-shutdown.
constexpr std::string_view kPowerOffReason = "6";
constexpr char kRecordName[] = "/process";
constexpr char kUnsupervisedName[] = "/unsupervised";

// QEMU can create files in the directory, but not as the daemon's user.
bool is_own_file(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && status.st_uid == geteuid();
}

Result<> create_own_file(const std::string& path, const std::string& contents) {
  unlink(path.c_str());
  const uring::Descriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  RETURN_IF_ERROR(uring::check_system_call(file.get(), "create", path));
  return uring::check_system_call(write(file.get(), contents.data(), contents.size()), "write", path);
}

}  // namespace

std::string read_cached_tail(const uring::Descriptor& file) {
  const off_t offset = std::max<off_t>(lseek(file.get(), 0, SEEK_END) - kLogTailSize, 0);
  std::string text(kLogTailSize, '\0');
  const iovec buffer{text.data(), text.size()};
  ssize_t size = preadv2(file.get(), &buffer, 1, offset, RWF_NOWAIT);
  if (size < 0 && errno == EOPNOTSUPP) {
    size = preadv(file.get(), &buffer, 1, offset);
  }
  text.resize(std::max<ssize_t>(size, 0));
  return text;
}

Result<> InstanceDirectory::record_process(pid_t pid) const {
  ASSIGN_OR_RETURN(const auto process, uring::ProcessHandle::open(pid));
  return create_own_file(path + kRecordName, fmt::format("{} {} {}\n", pid, process.get_identity().start_time,
                                                         uring::read_boot_id()));
}

bool InstanceDirectory::has_recorded_process() const { return is_own_file(path + kRecordName); }

Result<> InstanceDirectory::set_unsupervised(bool is_unsupervised) const {
  if (is_unsupervised == this->is_unsupervised()) {
    return {};
  }
  const std::string marker_path = path + kUnsupervisedName;
  return is_unsupervised ? create_own_file(marker_path, "")
                         : uring::check_system_call(unlink(marker_path.c_str()), "remove", marker_path);
}

bool InstanceDirectory::is_unsupervised() const { return is_own_file(path + kUnsupervisedName); }

Result<uring::ProcessHandle> InstanceDirectory::find_process() const {
  if (has_recorded_process()) {
    ProcessIdentity identity;
    std::string boot_id;
    std::ifstream(path + kRecordName) >> identity.pid >> identity.start_time >> boot_id;
    if (boot_id != uring::read_boot_id()) {
      return make_error(ErrorCode::kNotFound, "the QEMU process of {} ended with an earlier boot", path);
    }
    return uring::ProcessHandle::open(identity);
  }
  const std::string pid_path = get_pid_path();
  const uring::Descriptor file(open(pid_path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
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
  std::string text = read_cached_tail(log);
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  return text;
}

bool InstanceDirectory::has_guest_powered_off() const {
  std::ifstream trace(get_trace_path());
  for (std::string line; std::getline(trace, line);) {
    if (const size_t offset = line.find(kShutdownTracePrefix); offset != std::string::npos) {
      return line.substr(offset + kShutdownTracePrefix.size()) == kPowerOffReason;
    }
  }
  return false;
}

void InstanceDirectory::kill_process() const {
  if (const auto process = find_process()) {
    std::ignore = process->send_signal(SIGKILL);
  }
}

void InstanceDirectory::kill_process_and_remove_files() const {
  kill_process();
  remove_files();
}

void InstanceDirectory::remove_files() const {
  // The next start of the host tries again.
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

void InstanceDirectory::remove_unneeded_files() const {
  if (const auto process = find_process();
      has_recorded_process() || (!process && process.error().code == ErrorCode::kNotFound)) {
    remove_files();
  }
}

void InstanceDirectory::start_removal_of_unneeded_files() const {
  uring::get_process_workers().enqueue([directory = *this] { directory.remove_unneeded_files(); });
}

void InstanceDirectory::start_removal() const {
  uring::get_process_workers().enqueue([directory = *this] { directory.kill_process_and_remove_files(); });
}

}  // namespace handoff::qemu
