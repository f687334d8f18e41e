#include "host/launcher/launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/common/log.h"
#include "base/common/log_thread.h"
#include "base/common/units.h"
#include "base/daemon/process_setup.h"
#include "base/process/process_handle.h"
#include "base/process/spawn_process.h"
#include "base/uring/system_call.h"
#include "host/launcher/restart_policy.h"
#include "host/launcher/shared_state.h"

namespace handoff::launcher {
namespace {

using uring::check_system_call;
using uring::Descriptor;
using uring::SharedDescriptor;

// For a daemon that replaces another. The first one has no guests that could wait for it.
constexpr Duration kStartTimeout = 30s;
// From SIGABRT to SIGKILL.
constexpr Duration kCoreDumpTimeout = 1s;
// For the daemon of a killed launcher, which releases its memory before its lock.
constexpr Duration kPreviousDaemonTimeout = 10s;
constexpr Duration kPollInterval = 5ms;

TimePoint read_time() { return TimePoint::clock::now(); }

// The daemon shares the flock. Unlike that, a record lock ends with this process.
Result<SharedDescriptor> lock_for_daemons(const std::string& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error); error) {
    return make_system_error(error.value(), "create directory " + path);
  }
  struct flock record_lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  const auto has_other_launcher = [&] {
    const Descriptor file(open(daemon::get_lock_path(path).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    struct flock holder = record_lock;
    return fcntl(file.get(), F_GETLK, &holder) != 0 || holder.l_type != F_UNLCK;
  };
  const TimePoint deadline = read_time() + kPreviousDaemonTimeout;
  Result<SharedDescriptor> lock = daemon::lock_data_directory(path);
  while (!lock && lock.error().code == ErrorCode::kFailedPrecondition && read_time() < deadline &&
         !has_other_launcher()) {
    std::this_thread::sleep_for(kPollInterval);
    lock = daemon::lock_data_directory(path);
  }
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(check_system_call(fcntl((*lock)->get(), F_SETLK, &record_lock), "lock", path));
  return lock;
}

Result<SharedDescriptor> open_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGUSR2, SIGCONT}) {
    sigaddset(&signals, number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  auto descriptor = std::make_shared<Descriptor>(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(descriptor->get(), "create", "a signalfd"));
  return descriptor;
}

std::string describe_exit(const ExitStatus& status) {
  if (!status.signal_number) {
    return fmt::format("the daemon exited with code {}", status.exit_code.value_or(-1));
  }
  const char* name = sigabbrev_np(*status.signal_number);
  return fmt::format("the daemon was ended by signal {} (SIG{})", *status.signal_number, name ? name : "RT");
}

// One start of the daemon. Its durations advance only while the launcher runs.
struct DaemonProcess {
  struct Progress {
    uint64_t heartbeat_count = 0;
    Duration silence{};
  };

  uring::ProcessHandle process;
  SharedDescriptor connection;
  TimePoint check_time = read_time();
  Duration start_duration{};
  Duration serving_duration{};
  // By shard index.
  std::map<size_t, Progress> progress;
  // Set when it gets SIGABRT.
  std::string hang_cause;
  TimePoint kill_time = kNoDeadline;
};

class Launcher {
 public:
  Launcher(std::vector<std::string> arguments, SharedDescriptor signals, SharedState& state,
           uring::NamedDescriptors descriptors)
      : arguments_(std::move(arguments)),
        signals_(std::move(signals)),
        state_(state),
        descriptors_(std::move(descriptors)) {}

  Result<int> run_daemons() {
    while (true) {
      const Result<ExitStatus> exit = run_one_daemon();
      const std::optional<DaemonProcess> ended = std::exchange(daemon_, std::nullopt);
      // A program that has not served has flushed nothing. An empty file also exits with code 0.
      if (exit && exit->exit_code == EXIT_SUCCESS && state_.is_serving) {
        return EXIT_SUCCESS;
      }
      RETURN_IF_ERROR(check_stop_not_forced());
      const bool has_hung = ended && !ended->hang_cause.empty();
      const std::string cause = !exit      ? exit.error().message
                                : has_hung ? ended->hang_cause
                                           : describe_exit(*exit);
      // Until then there is nothing to keep, and a failure is probably one of the options.
      if (!state_.has_clients) {
        return exit && exit->exit_code ? Result<int>(*exit->exit_code)
                                       : make_error(ErrorCode::kInternal, "{}", cause);
      }
      if (state_.is_serving.exchange(false)) {
        state_.exit_time_ns = read_time().time_since_epoch().count();
      }
      ++state_.start_count;
      state_.crash_cause.fill(0);
      if (!exit || exit->exit_code != kReloadExitCode) {
        const Duration serving_duration = ended ? ended->serving_duration : 0s;
        if (has_hung) {
          policy_.record_hang(serving_duration);
        }
        RETURN_IF_ERROR(handle_crash(cause, policy_.record_crash(serving_duration)));
      }
    }
  }

 private:
  Result<> handle_crash(const std::string& cause, Duration delay) {
    ++state_.crash_count;
    cause.copy(state_.crash_cause.data(), state_.crash_cause.size() - 1);
    log_error("restarting the daemon: cause={:?} crash_count={} delay={}", cause, state_.crash_count.load(),
              format_duration(delay));
    for (const TimePoint deadline = read_time() + delay; read_time() < deadline;) {
      wait_for_event(deadline - read_time());
    }
    return check_stop_not_forced();
  }

  Result<> check_stop_not_forced() const {
    if (stop_signal_count_ > 1) {
      return make_error(ErrorCode::kCancelled, "second signal: exiting before the shutdown is complete");
    }
    return {};
  }

  Result<ExitStatus> run_one_daemon() {
    RETURN_IF_ERROR(start_daemon());
    while (!daemon_->process.has_exited()) {
      wait_for_event(kHeartbeatInterval);
      check_progress();
      if (stop_signal_count_ > 1 || read_time() >= daemon_->kill_time) {
        std::ignore = daemon_->process.send_signal(SIGKILL);
      } else if (state_.needs_sigcont) {
        std::ignore = daemon_->process.send_signal(SIGCONT);
      }
    }
    uring::receive_store_updates(*daemon_->connection, descriptors_);
    return daemon_->process.reap_child();
  }

  Result<> start_daemon() {
    state_.needs_sigcont = false;
    for (Heartbeat& heartbeat : state_.heartbeats) {
      heartbeat.thread_id = 0;
    }
    std::array<int, 2> ends{};
    RETURN_IF_ERROR(check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
                                      "create", "the daemon's connection"));
    auto connection = std::make_shared<Descriptor>(ends[0]);
    uring::NamedDescriptors inherited = descriptors_;
    inherited[kConnectionName] = std::make_shared<Descriptor>(ends[1]);
    SubprocessOptions options{.arguments = arguments_,
                              .output_path = "",
                              .environment = {{kDescriptorsVariable, format_descriptors(inherited)}}};
    for (const auto& [name, descriptor] : inherited) {
      options.inherited_descriptors.push_back(descriptor->get());
    }
    const auto program = inherited.find(kRetainedProgramName);
    const bool is_retained = program != inherited.end() && state_.should_use_retained_files();
    ASSIGN_OR_RETURN(
        const pid_t pid,
        uring::spawn_process(options, is_retained ? uring::get_descriptor_path(*program->second) : ""));
    Result<uring::ProcessHandle> process = uring::ProcessHandle::open(pid);
    if (!process) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
      return Failure(process.error());
    }
    daemon_.emplace(std::move(*process), std::move(connection));
    if (stop_signal_count_ > 0) {
      send_command(Command::kStop);
    } else if (std::exchange(has_pending_reload_, false)) {
      send_command(Command::kReload);
    }
    return {};
  }

  // Without a daemon, start_daemon sends the command to the next one.
  void send_command(Command command) const {
    if (daemon_) {
      send(daemon_->connection->get(), &command, sizeof(command), MSG_NOSIGNAL | MSG_DONTWAIT);
    }
  }

  void wait_for_event(Duration timeout) {
    std::vector<pollfd> entries{{.fd = signals_->get(), .events = POLLIN}};
    if (daemon_) {
      entries.push_back({.fd = daemon_->process.get_descriptor()->get(), .events = POLLIN});
      entries.push_back({.fd = daemon_->connection->get(), .events = POLLIN});
    }
    poll(entries.data(), entries.size(), static_cast<int>(std::max<Duration>(timeout, 0s) / 1ms) + 1);
    if (daemon_) {
      uring::receive_store_updates(*daemon_->connection, descriptors_);
      // The connection closes shortly before the exit.
      if ((entries.back().revents & POLLHUP) != 0) {
        daemon_->process.has_exited(timeout);
      }
    }
    for (signalfd_siginfo signal{}; read(signals_->get(), &signal, sizeof(signal)) == sizeof(signal);) {
      handle_signal(static_cast<int>(signal.ssi_signo));
    }
  }

  void handle_signal(int signal_number) {
    if (signal_number == SIGUSR2) {
      has_pending_reload_ = !daemon_;
      send_command(Command::kReload);
    } else if (signal_number != SIGCONT) {
      ++stop_signal_count_;
      send_command(Command::kStop);
    } else if (daemon_) {
      std::ignore = daemon_->process.send_signal(SIGCONT);
    }
  }

  // A longer interval means that the launcher was stopped or had no CPU, which the daemon may have shared.
  void check_progress() {
    const TimePoint now = read_time();
    const Duration elapsed = std::min(now - std::exchange(daemon_->check_time, now), 2 * kHeartbeatInterval);
    (state_.is_serving ? daemon_->serving_duration : daemon_->start_duration) += elapsed;
    const Duration timeout =
        policy_.get_hang_timeout(Duration(state_.hang_timeout_ns), daemon_->serving_duration);
    if (timeout == 0s || !daemon_->hang_cause.empty()) {
      return;
    }
    const pid_t pid = daemon_->process.get_identity().pid;
    if (state_.start_count > 0 && daemon_->start_duration > std::max(kStartTimeout, timeout)) {
      return abort_daemon(pid, "the daemon did not start within " + format_duration(daemon_->start_duration));
    }
    for (size_t index = 0; index < state_.heartbeats.size(); ++index) {
      const pid_t thread_id = state_.heartbeats[index].thread_id;
      if (thread_id == 0) {
        continue;
      }
      DaemonProcess::Progress& progress = daemon_->progress[index];
      const uint64_t count = state_.heartbeats[index].count;
      progress.silence =
          std::exchange(progress.heartbeat_count, count) == count ? progress.silence + elapsed : 0s;
      if (progress.silence > timeout) {
        return abort_daemon(thread_id, fmt::format("the event loop of shard {} did not respond for {}", index,
                                                   format_duration(timeout)));
      }
    }
  }

  // The core dump has the stack of thread_id.
  void abort_daemon(pid_t thread_id, std::string cause) {
    daemon_->hang_cause = std::move(cause);
    daemon_->kill_time = read_time() + kCoreDumpTimeout;
    tgkill(daemon_->process.get_identity().pid, thread_id, SIGABRT);
    if (daemon_->process.is_stopped()) {
      daemon_->kill_time = read_time();
    }
  }

  const std::vector<std::string> arguments_;
  const SharedDescriptor signals_;
  SharedState& state_;
  uring::NamedDescriptors descriptors_;
  RestartPolicy policy_;
  int stop_signal_count_ = 0;
  bool has_pending_reload_ = false;
  std::optional<DaemonProcess> daemon_;
};

}  // namespace

Result<int> run_launcher(std::vector<std::string> arguments, const daemon::CommonOptions& options) {
  set_log_level(options.log_level);
  RETURN_IF_ERROR(daemon::prepare_process());
  ASSIGN_OR_RETURN(SharedDescriptor signals, open_signal_descriptor());
  start_log_thread();
  // The end of this thread kills the daemon. With a descriptor table of its own, it first closes the kill
  // pipes, so that no guest sees its connections close.
  RETURN_IF_ERROR(check_system_call(unshare(CLONE_FILES), "unshare", "the descriptor table"));
  uring::NamedDescriptors descriptors;
  ASSIGN_OR_RETURN(descriptors[make_lock_name(options.data_directory)],
                   lock_for_daemons(options.data_directory));
  const auto memory = std::make_shared<Descriptor>(memfd_create(kSharedMemoryName, MFD_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(memory->get(), "create", kSharedStateName));
  ASSIGN_OR_RETURN(SharedState* const state, map_shared_state(*memory));
  state->format_version = SharedState::kFormatVersion;
  descriptors[kSharedStateName] = memory;
  // Unlike /proc/self/exe, this path leads to the new program after an upgrade.
  arguments.insert(arguments.begin(),
                   reinterpret_cast<const char*>(getauxval(AT_EXECFN)));  // NOLINT(performance-no-int-to-ptr)
  return Launcher(std::move(arguments), std::move(signals), *state, std::move(descriptors)).run_daemons();
}

}  // namespace handoff::launcher
