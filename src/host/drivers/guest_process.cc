#include "host/drivers/guest_process.h"

#include <csignal>
#include <filesystem>

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "base/io/cross_shard.h"
#include "base/process/blocking_call.h"
#include "base/process/process_handle.h"
#include "base/process/spawn_process.h"
#include "host/supervisor/oom_score.h"

namespace handoff::host {
namespace {

constexpr char kProgramName[] = "handoff-guest";
constexpr Duration kStartTimeout = 30s;
constexpr Duration kConnectRetryInterval = 5ms;

}  // namespace

GuestProcess::GuestProcess(std::vector<Runtime*> runtimes, const HostOptions& host,
                           const GuestProcessOptions& options)
    : runtimes_(std::move(runtimes)) {
  command_.output_path = host.data_directory + "/guest.log";
  command_.die_with_parent = false;
  std::vector<std::string>& arguments = command_.arguments;
  arguments = {options.program_path.empty()
                   ? uring::get_sibling_program_path(kProgramName).value_or(kProgramName)
                   : options.program_path,
               "serve", "--host-name=" + host.name};
  for (size_t shard_index = 0; shard_index < runtimes_.size(); ++shard_index) {
    socket_paths_.push_back(fmt::format("{}/guest-{}.sock", host.socket_directory, shard_index));
    arguments.push_back("--listen=" + get_address(shard_index));
  }
  if (!options.history_directory.empty()) {
    arguments.push_back("--history-dir=" + options.history_directory);
    arguments.push_back(fmt::format("--history-limit={}", options.history_limit_bytes));
  }
}

GuestProcess::~GuestProcess() {
  if (process_) {
    std::ignore = process_->send_signal(SIGKILL);
  }
}

Result<> GuestProcess::adopt_process() {
  const pid_t pid = supervisor::KillPipe::find_inherited_target(kProgramName);
  if (pid == 0) {
    return {};
  }
  const auto adopt = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const uring::ProcessHandle handle, uring::ProcessHandle::open(pid));
    ASSIGN_OR_RETURN(process_, Subprocess::adopt(handle.get_identity()));
    tasks_->spawn(watch_process());
    return kill_pipe_.arm(pid, kProgramName);
  };
  const Result<> adopted = adopt();
  return !adopted && adopted.error().code == ErrorCode::kNotFound ? Result<>() : adopted;
}

Task<Result<>> GuestProcess::ensure_running(size_t calling_shard_index) {
  return run_on_shard(*runtimes_[calling_shard_index], *runtimes_[0], tasks_, [this] {
    return run_with_timeout(start_and_connect(), kStartTimeout, "the start of handoff-guest");
  });
}

Task<Result<>> GuestProcess::start_and_connect() {
  for (bool has_started = false;; co_await sleep_for(kConnectRetryInterval)) {
    if (!process_ && std::exchange(has_started, true)) {
      co_return make_error(ErrorCode::kInternal, "handoff-guest exited during its start: log={}",
                           command_.output_path);
    }
    if (!process_) {
      CO_RETURN_IF_ERROR(co_await start_process());
    }
    // The process listens on its addresses in order.
    if (co_await runtimes_[0]->get_network().connect(get_address(runtimes_.size() - 1))) {
      co_return {};
    }
  }
}

Task<Result<>> GuestProcess::start_process() {
  const Semaphore::Permit permit = co_await start_mutex_.acquire();
  if (process_) {
    co_return {};
  }
  const auto start_program = [socket_paths = socket_paths_, command = command_] {
    // The kernel tears down an io_uring asynchronously, so the sockets of a dead process may still be
    // listening.
    for (const std::string& path : socket_paths) {
      std::error_code error;
      std::filesystem::remove(path, error);
    }
    // The destruction of the pipe ends the process if this call has been cancelled.
    Result<std::unique_ptr<Subprocess>> process = Subprocess::start(command);
    supervisor::KillPipe kill_pipe;
    Result<> armed = process ? kill_pipe.arm((*process)->get_identity().pid, kProgramName) : Result<>();
    return std::tuple(std::move(process), std::move(kill_pipe), std::move(armed));
  };
  auto [process, kill_pipe, armed] = co_await uring::call_on_worker(start_program);
  CO_ASSIGN_OR_RETURN(process_, std::move(process));
  kill_pipe_ = std::move(kill_pipe);
  if (!armed) {
    std::ignore = std::exchange(process_, nullptr)->send_signal(SIGKILL);
    co_return armed;
  }
  supervisor::prefer_as_oom_victim(process_->get_identity().pid);
  tasks_->spawn(watch_process());
  co_return {};
}

Task<> GuestProcess::watch_process() {
  const ExitStatus status = (co_await process_->wait_for_exit()).value_or(ExitStatus());
  log_warning("handoff-guest exited: exit_code={} signal_number={} log={}", status.exit_code.value_or(-1),
              status.signal_number.value_or(0), command_.output_path);
  process_.reset();
  kill_pipe_ = {};
}

}  // namespace handoff::host
