#include "host/hypervisor/qemu/event_recording.h"

#include <fcntl.h>
#include <poll.h>

#include <chrono>
#include <fstream>

#include "base/common/sizes.h"
#include "base/io/combinators.h"
#include "base/process/blocking_call.h"
#include "base/uring/descriptor_passing.h"
#include "base/uring/socket_address.h"
#include "host/hypervisor/qemu/monitor/monitor_connection.h"

namespace handoff::qemu {
namespace {

constexpr Duration kGreetingTimeout = 10s;
// A stopping daemon waits this long for a QEMU that does not answer.
constexpr Duration kRecordingStartTimeout = 2s;
// A guest can cause any number of events, and the latest decide its state.
constexpr std::streamoff kMaxReadSize = 256 * kKiB;
// QEMU then holds both ends of the connection, which therefore outlives this process.
constexpr std::string_view kStartCommands =
    R"({"execute": "qmp_capabilities"} {"execute": "getfd", "arguments": {"fdname": "events"}, "id": "last"})";
constexpr std::string_view kLastCommandId = R"("last")";

Result<uring::SharedDescriptor> connect_to_event_monitor(const InstanceDirectory& directory) {
  const std::string path = directory.get_event_monitor_path();
  ASSIGN_OR_RETURN(const auto addresses, uring::parse_numeric_address("unix:" + path));
  auto connection =
      std::make_shared<uring::Descriptor>(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  RETURN_IF_ERROR(uring::check_system_call(connection->get(), "create a socket for", path));
  RETURN_IF_ERROR(uring::check_system_call(
      connect(connection->get(), addresses.front().as_sockaddr(), addresses.front().length), "connect to",
      path));
  return connection;
}

// Returns the messages after the last greeting. There are some if and only if a recording is in progress.
std::vector<Json> read_recording(const InstanceDirectory& directory) {
  std::vector<Json> messages;
  std::ifstream log(directory.get_event_log_path(), std::ios::ate);
  log.seekg(std::max<std::streamoff>(log.tellg() - kMaxReadSize, 0));
  for (std::string line; std::getline(log, line);) {
    if (Json message = Json::parse(line, nullptr, /*allow_exceptions=*/false); message.contains("QMP")) {
      messages.clear();
    } else if (message.is_object()) {
      messages.push_back(std::move(message));
    }
  }
  return messages;
}

// QEMU keeps its offset in the log, so the size must not change.
void free_unread_log_prefix(const InstanceDirectory& directory) {
  const uring::Descriptor log(
      open(directory.get_event_log_path().c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (const off_t size = lseek(log.get(), 0, SEEK_END); size > kMaxReadSize) {
    std::ignore = fallocate(log.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size - kMaxReadSize);
  }
}

// Once the socket is full, QEMU would keep all its output, and log all of it again at each event. It drops
// what the socket refuses, but disconnects if that happens while it executes a command.
Result<> refuse_further_output(const uring::Descriptor& connection,
                               std::chrono::steady_clock::time_point deadline) {
  std::array<char, kKiB> buffer{};
  for (std::string output; output.find(kLastCommandId) == std::string::npos;) {
    const int64_t timeout = (deadline - std::chrono::steady_clock::now()) / 1ms;
    pollfd request{.fd = connection.get(), .events = POLLIN};
    const bool is_readable = timeout > 0 && poll(&request, 1, static_cast<int>(timeout)) > 0;
    const ssize_t size = is_readable ? read(connection.get(), buffer.data(), buffer.size()) : 0;
    if (size <= 0) {
      return make_error(ErrorCode::kTimeout, "QEMU has not confirmed the recording of its events");
    }
    output.append(buffer.data(), size);
  }
  return uring::check_system_call(shutdown(connection.get(), SHUT_RD), "shut down", "the event monitor");
}

Task<Result<>> wait_for_greeting(uring::SharedDescriptor connection) {
  co_await uring::EventLoop::get_current().get_ring().wait_until_readable(connection);
  co_return {};
}

}  // namespace

Task<Result<>> stop_initial_recording(InstanceDirectory directory, Task<std::string> exit_description) {
  CO_ASSIGN_OR_RETURN(
      const uring::ConnectedSocket connection,
      co_await connect_to_monitor(directory.get_event_monitor_path(), std::move(exit_description)));
  co_return co_await run_with_timeout(wait_for_greeting(connection.descriptor), kGreetingTimeout,
                                      "the greeting");
}

Result<> start_event_recording(const InstanceDirectory& directory) {
  // An interrupted adoption has left the previous recording running.
  if (!read_recording(directory).empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const uring::SharedDescriptor connection, connect_to_event_monitor(directory));
  RETURN_IF_ERROR(uring::send_descriptor(*connection, std::as_bytes(std::span(kStartCommands)),
                                         connection->get(), "QEMU"));
  const auto refuse_output = [connection,
                              deadline = std::chrono::steady_clock::now() + kRecordingStartTimeout] {
    return refuse_further_output(*connection, deadline);
  };
  // An event loop does not stop before its blocking functions have returned.
  uring::EventLoop::get_current().get_background_scope().spawn(
      [refuse_output]() -> Task<> { std::ignore = co_await uring::call_on_worker(refuse_output); });
  return {};
}

Task<Result<std::vector<Json>>> stop_event_recording(QmpClient& monitor, InstanceDirectory directory) {
  // QEMU accepts this, and logs a greeting, when the recording's connection has ended. Only that revokes the
  // negotiation.
  CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor connection, connect_to_event_monitor(directory));
  const auto read_messages = [directory] {
    free_unread_log_prefix(directory);
    return read_recording(directory);
  };
  std::vector<Json> messages = co_await uring::call_on_worker(read_messages);
  const Json instance{{"type", "chardev"}, {"id", kEventDevice}};
  const Json arguments{{"instances", Json::array({instance})}};
  CO_RETURN_IF_ERROR(co_await monitor.execute_command("yank", arguments, kNoCommandTimeout));
  std::ignore = co_await run_with_timeout(wait_for_greeting(connection), kGreetingTimeout, "the greeting");
  co_return std::move(messages);
}

}  // namespace handoff::qemu
