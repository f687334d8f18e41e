#include "hypervisor/qemu/event_recording.h"

#include <fstream>

#include "hypervisor/qemu/monitor_connection.h"
#include "io/combinators.h"
#include "io/uring/blocking_call.h"
#include "io/uring/descriptor_passing.h"
#include "io/uring/socket_address.h"

namespace handoff::qemu {
namespace {

constexpr Duration kGreetingTimeout = 10s;
// QEMU then holds both ends of the connection, which therefore outlives this process.
constexpr std::string_view kStartCommands =
    R"({"execute": "qmp_capabilities"} {"execute": "getfd", "arguments": {"fdname": "events"}})";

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
  std::ifstream log(directory.get_event_log_path());
  for (std::string line; std::getline(log, line);) {
    if (Json message = Json::parse(line, nullptr, /*allow_exceptions=*/false); message.contains("QMP")) {
      messages.clear();
    } else if (message.is_object()) {
      messages.push_back(std::move(message));
    }
  }
  return messages;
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
  return uring::send_descriptor(*connection, std::as_bytes(std::span(kStartCommands)), connection->get(),
                                "QEMU");
}

Task<Result<std::vector<Json>>> stop_event_recording(QmpClient& monitor, InstanceDirectory directory) {
  // QEMU accepts this, and logs a greeting, when the recording's connection has ended. Only that revokes the
  // negotiation.
  CO_ASSIGN_OR_RETURN(const uring::SharedDescriptor connection, connect_to_event_monitor(directory));
  const auto read_messages = [directory] { return read_recording(directory); };
  std::vector<Json> messages = co_await uring::call_on_worker(read_messages);
  const Json instance{{"type", "chardev"}, {"id", kEventDevice}};
  const Json arguments{{"instances", Json::array({instance})}};
  CO_RETURN_IF_ERROR(co_await monitor.execute_command("yank", arguments, kNoCommandTimeout));
  std::ignore = co_await run_with_timeout(wait_for_greeting(connection), kGreetingTimeout, "the greeting");
  co_return std::move(messages);
}

}  // namespace handoff::qemu
