#include "host/launcher/launcher_client.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdlib>

#include "base/common/log.h"
#include "base/config/document.h"
#include "base/uring/system_call.h"

namespace handoff::launcher {
namespace {

constexpr Duration kLauncherCheckInterval = 50ms;

// `stat_file` stays open, so that the check needs no free descriptor.
bool is_process_stopped(const uring::Descriptor& stat_file) {
  std::array<char, 64> buffer{};
  const std::string_view text(buffer.data(),
                              std::max<ssize_t>(pread(stat_file.get(), buffer.data(), buffer.size(), 0), 0));
  const size_t name_end = text.rfind(')');
  return name_end != std::string_view::npos && text.substr(name_end).starts_with(") T");
}

}  // namespace

bool LauncherClient::has_launcher() { return std::getenv(kDescriptorsVariable) != nullptr; }

Result<> LauncherClient::connect() {
  ASSIGN_OR_RETURN(uring::NamedDescriptors descriptors, parse_descriptors(std::getenv(kDescriptorsVariable)));
  unsetenv(kDescriptorsVariable);
  // The retained program is executed by its descriptor, whose number would be the process's name.
  prctl(PR_SET_NAME, program_invocation_short_name);
  // A tool that signals by name reaches both processes.
  std::signal(SIGUSR2, SIG_IGN);
  const auto connection = descriptors.extract(kConnectionName);
  const auto memory = descriptors.extract(kSharedStateName);
  if (!connection || !memory) {
    return make_error(ErrorCode::kInvalidArgument, "{} lacks the launcher's descriptors",
                      kDescriptorsVariable);
  }
  connection_ = connection.mapped();
  ASSIGN_OR_RETURN(state_, map_shared_state(*memory.mapped()));
  if (state_->format_version != SharedState::kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "the launcher has format_version={}, not {}",
                      state_->format_version, SharedState::kFormatVersion);
  }
  const std::string path = fmt::format("/proc/{}/stat", getppid());
  launcher_stat_ = std::make_shared<uring::Descriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(launcher_stat_->get(), "open", path));
  uring::DescriptorStore::get_instance().connect(connection_, std::move(descriptors));
  return {};
}

Result<std::string> LauncherClient::read_config(const std::string& path) {
  const uring::SharedDescriptor retained =
      uring::DescriptorStore::get_instance().claim_descriptor(kRetainedConfigName);
  const bool is_retained = retained && state_->should_use_retained_files();
  ASSIGN_OR_RETURN(config_text_,
                   config::read_text_file(is_retained ? uring::get_descriptor_path(*retained) : path));
  return *config_text_;
}

Result<> LauncherClient::retain_files() const {
  uring::DescriptorStore& store = uring::DescriptorStore::get_instance();
  RETURN_IF_ERROR(config_text_ ? store.add_file(kRetainedConfigName, *config_text_) : Result<>());
  const uring::Descriptor program(open("/proc/self/exe", O_PATH | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(program.get(), "open", "/proc/self/exe"));
  return store.add_descriptor(kRetainedProgramName, program);
}

Result<> LauncherClient::check_lock(const std::string& data_directory) const {
  if (!uring::DescriptorStore::get_instance().list_unclaimed("").contains(make_lock_name(data_directory))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a reload cannot change the data directory to {}; restore the previous value",
                      data_directory);
  }
  return {};
}

void LauncherClient::refuse_reload(std::string_view cause) const {
  state_->refusal_cause.fill(0);
  cause.copy(state_->refusal_cause.data(), state_->refusal_cause.size() - 1);
  ++state_->refusal_count;
}

std::jthread LauncherClient::start_monitoring(std::vector<Runtime*> runtimes, Duration hang_timeout,
                                              std::function<void(Command)> handle_command) const {
  const auto send_heartbeat = [](Heartbeat& heartbeat) {
    heartbeat.thread_id = gettid();
    ++heartbeat.count;
  };
  state_->hang_timeout_ns = hang_timeout.count();
  // An event loop that hangs before its first heartbeat is monitored too.
  for (size_t index = 0; index < runtimes.size(); ++index) {
    state_->heartbeats.at(index).thread_id = getpid();
  }
  if (const Result<> retained = retain_files(); !retained) {
    log_warning("a crash would start the installed program and config: error={}", retained.error().message);
    uring::DescriptorStore::get_instance().remove_descriptor(kRetainedConfigName);
    uring::DescriptorStore::get_instance().remove_descriptor(kRetainedProgramName);
  }
  state_->is_serving = true;
  const TimePoint stable_time = TimePoint::clock::now() + kStableDuration;
  return std::jthread([=, this](const std::stop_token& stop) {
    for (TimePoint heartbeat_time; !stop.stop_requested();) {
      if (const TimePoint now = TimePoint::clock::now(); now >= heartbeat_time) {
        heartbeat_time = now + kHeartbeatInterval;
        if (now >= stable_time) {
          state_->stable_crash_count = state_->crash_count.load();
        }
        for (size_t index = 0; index < runtimes.size(); ++index) {
          runtimes[index]->post(std::bind_front(send_heartbeat, std::ref(state_->heartbeats[index])));
        }
      }
      pollfd request{.fd = connection_->get(), .events = POLLIN};
      poll(&request, 1, kLauncherCheckInterval / 1ms);
      if (Command received{}; recv(connection_->get(), &received, sizeof(received), MSG_DONTWAIT) > 0) {
        runtimes[0]->post(std::bind_front(handle_command, received));
      }
      // SIGSTOP cannot be caught and forwarded, and must still freeze the host.
      if (is_process_stopped(*launcher_stat_)) {
        state_->needs_sigcont = true;
        raise(SIGSTOP);
        state_->needs_sigcont = false;
      }
    }
    state_->hang_timeout_ns = 0;
  });
}

}  // namespace handoff::launcher
