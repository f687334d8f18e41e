#include "host/supervisor/supervision.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <mutex>

#include "base/common/log.h"
#include "base/io/backoff.h"
#include "base/process/blocking_call.h"
#include "base/process/process_handle.h"
#include "base/process/process_list.h"
#include "base/process/spawn_process.h"
#include "base/uring/event_loop.h"
#include "base/uring/socket_address.h"
#include "base/uring/system_call.h"

namespace handoff::supervisor {
namespace {

using uring::check_system_call;
using uring::SharedDescriptor;
using uring::SocketAddress;

Result<SharedDescriptor> create_socket() {
  const int number = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  RETURN_IF_ERROR(check_system_call(number, "create a socket for", kProgramName));
  return std::make_shared<uring::Descriptor>(number);
}

Result<SharedDescriptor> replace_listener(const SocketAddress& address) {
  const char* path = address.get_unix_path();
  ASSIGN_OR_RETURN(SharedDescriptor listener, create_socket());
  unlink(path);
  RETURN_IF_ERROR(check_system_call(fchmod(listener->get(), S_IRUSR | S_IWUSR), "fchmod", path));
  RETURN_IF_ERROR(
      check_system_call(bind(listener->get(), address.as_sockaddr(), address.length), "bind", path));
  RETURN_IF_ERROR(check_system_call(listen(listener->get(), SOMAXCONN), "listen on", path));
  return listener;
}

// A second supervisor must not start beside one whose socket file was removed: that one would still enforce
// its last deadlines. Its O_PATH descriptor of the file still leads to its listener. Returns false without
// one.
Result<bool> connect_to_removed_socket(const uring::Descriptor& connection, const std::string& socket_path) {
  std::error_code ignored;
  const std::filesystem::path path = std::filesystem::weakly_canonical(socket_path, ignored);
  ASSIGN_OR_RETURN(const auto descriptors, uring::find_removed_file_descriptors(kProgramName, path));
  for (const auto& [pid, link_path] : descriptors) {
    ASSIGN_OR_RETURN(const auto addresses, uring::parse_numeric_address("unix:" + link_path));
    if (uring::is_same_file_for_process(pid, path.parent_path()) &&
        connect(connection.get(), addresses.front().as_sockaddr(), addresses.front().length) == 0) {
      return true;
    }
  }
  return false;
}

// A new supervisor inherits a listener that already has the connection, so nothing waits for its start.
// It is returned in `started`, which the caller must destroy on its shard.
Result<SharedDescriptor> connect_or_start_supervisor(const SupervisorOptions& options,
                                                     std::unique_ptr<Subprocess>& started) {
  ASSIGN_OR_RETURN(const auto addresses, uring::parse_numeric_address("unix:" + options.socket_path));
  const SocketAddress& address = addresses.front();
  ASSIGN_OR_RETURN(SharedDescriptor connection, create_socket());
  const auto try_connect = [&] { return connect(connection->get(), address.as_sockaddr(), address.length); };
  if (try_connect() == 0) {
    return connection;
  }
  // Two threads must not both start one.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (const int result = try_connect(); result == 0 || (errno != ENOENT && errno != ECONNREFUSED)) {
    RETURN_IF_ERROR(check_system_call(result, "connect to", options.socket_path));
    return connection;
  }
  if (errno == ENOENT) {
    ASSIGN_OR_RETURN(const bool is_connected, connect_to_removed_socket(*connection, options.socket_path));
    if (is_connected) {
      return connection;
    }
  }
  ASSIGN_OR_RETURN(const SharedDescriptor listener, replace_listener(address));
  const uring::Descriptor socket_file(open(options.socket_path.c_str(), O_PATH | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(socket_file.get(), "open", options.socket_path));
  RETURN_IF_ERROR(check_system_call(try_connect(), "connect to", options.socket_path));
  ASSIGN_OR_RETURN(const std::string program, options.program_path.empty()
                                                  ? uring::get_sibling_program_path(kProgramName)
                                                  : options.program_path);
  ASSIGN_OR_RETURN(started, Subprocess::start(
                                {.arguments = {program, std::to_string(listener->get()), options.socket_path},
                                 .inherited_descriptors = {listener->get(), socket_file.get()},
                                 .die_with_parent = false}));
  return connection;
}

}  // namespace

Task<Result<SharedDescriptor>> connect_to_supervisor(SupervisorOptions options) {
  const auto connect_or_start = [options] {
    std::unique_ptr<Subprocess> started;
    Result<SharedDescriptor> connection = connect_or_start_supervisor(options, started);
    return std::pair(std::move(connection), std::move(started));
  };
  co_return (co_await uring::call_on_worker(connect_or_start)).first;
}

Result<std::unique_ptr<Supervision>> Supervision::start(SupervisorOptions options, ProcessIdentity process,
                                                        std::shared_ptr<hypervisor::RunDeadline> deadline) {
  ASSIGN_OR_RETURN(DeadlineTimer timer, DeadlineTimer::create());
  std::unique_ptr<Supervision> supervision(
      new Supervision(std::move(options), {process, std::move(timer)}, std::move(deadline)));
  std::unique_ptr<Subprocess> started;
  ASSIGN_OR_RETURN(SharedDescriptor connection, connect_or_start_supervisor(supervision->options_, started));
  supervision->register_process(std::move(connection));
  supervision->tasks_.spawn(supervision->maintain_registration());
  return supervision;
}

Supervision::Supervision(SupervisorOptions options, Registration registration,
                         std::shared_ptr<hypervisor::RunDeadline> deadline)
    : options_(std::move(options)), registration_(std::move(registration)), deadline_(std::move(deadline)) {
  const auto update_timer = [this] { registration_.timer.set_deadline(deadline_->get_time()); };
  update_timer();
  deadline_->set_observer(update_timer);
}

// A failed send means that the supervisor has exited.
void Supervision::release_process() const {
  registration_.timer.set_deadline(kNoDeadline);
  send(connection_->get(), "", 1, MSG_NOSIGNAL);
}

void Supervision::register_process(SharedDescriptor connection) {
  connection_ = std::move(connection);
  registration_.timer.set_supervisor_pid(0);
  // This fails if the supervisor has just exited, which maintain_registration notices.
  if (!send_registration(*connection_, registration_)) {
    shutdown(connection_->get(), SHUT_RDWR);
  }
}

Task<> Supervision::maintain_registration() {
  const pid_t pid = registration_.process.pid;
  for (Backoff backoff(1ms, 250ms);;) {
    co_await uring::EventLoop::get_current().get_ring().wait_until_readable(connection_);
    co_await backoff.wait_for_retry();
    const auto process = uring::ProcessHandle::open(registration_.process);
    if (process ? process->has_exited() : process.error().code == ErrorCode::kNotFound) {
      co_return;
    }
    // A supervisor that is still exiting would stop the guest after the next one has continued it.
    if (const auto supervisor = uring::ProcessHandle::open(registration_.timer.get_supervisor_pid());
        supervisor && !supervisor->has_exited()) {
      continue;
    }
    log_warning("the connection to {} was lost: pid={}", kProgramName, pid);
    if (Result<SharedDescriptor> connection = co_await connect_to_supervisor(options_)) {
      register_process(std::move(*connection));
    } else {
      log_error("cannot supervise a guest: pid={} error={}", pid, connection.error().message);
    }
  }
}

}  // namespace handoff::supervisor
