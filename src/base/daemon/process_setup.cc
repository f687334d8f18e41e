#include "base/daemon/process_setup.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>

#include "base/common/log.h"
#include "base/common/log_thread.h"
#include "base/daemon/crash_report.h"
#include "base/uring/system_call.h"

namespace handoff::daemon {
namespace {

using uring::check_system_call;

sigset_t get_shutdown_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

Result<> prepare_process() {
  umask(S_IRWXG | S_IRWXO);
  replace_core_dumps();
  std::signal(SIGPIPE, SIG_IGN);
  // A write beyond RLIMIT_FSIZE then fails like any other.
  std::signal(SIGXFSZ, SIG_IGN);
  // Its default action would end a host without a flush, and kill its guests.
  std::signal(SIGHUP, SIG_IGN);
  const sigset_t signals = get_shutdown_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return uring::prepare_descriptor_table();
}

Result<uring::SharedDescriptor> lock_data_directory(const std::string& path) {
  const std::string lock_path = get_lock_path(path);
  auto descriptor = std::make_shared<const uring::Descriptor>(
      open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  RETURN_IF_ERROR(check_system_call(descriptor->get(), "open", lock_path));
  const int status = flock(descriptor->get(), LOCK_EX | LOCK_NB);
  if (status < 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kFailedPrecondition, "data directory {} is in use by another process", path);
  }
  RETURN_IF_ERROR(check_system_call(status, "lock", lock_path));
  return descriptor;
}

SignalWatcher::SignalWatcher(std::function<void()> request_shutdown)
    : thread_([this, request_shutdown = std::move(request_shutdown)] {
        if (!wait_for_signal()) {
          return;
        }
        log_info("shutdown requested by signal");
        request_shutdown();
        if (wait_for_signal()) {
          log_fatal_error("second signal: exiting before the shutdown is complete");
          std::_Exit(EXIT_FAILURE);
        }
      }) {}

SignalWatcher::~SignalWatcher() {
  is_stopping_ = true;
  pthread_kill(thread_.native_handle(), SIGINT);
}

bool SignalWatcher::wait_for_signal() {
  const sigset_t signals = get_shutdown_signals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  return !is_stopping_;
}

}  // namespace handoff::daemon
