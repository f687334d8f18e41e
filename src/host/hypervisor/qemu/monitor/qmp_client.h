#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <variant>

#include "base/io/stream_writer.h"
#include "base/uring/socket_stream.h"

namespace handoff::qemu {

using Json = nlohmann::json;

// Replaces invalid UTF-8 instead of throwing.
std::string format_json(const Json& value);

// Both return an empty value if `message` has no value of that type at the JSON pointer `path`.
std::string get_string(const Json& message, const std::string& path);
uint64_t get_integer(const Json& message, const std::string& path);

// Returns the elements of the array at `path`, or none.
const Json::array_t& get_array(const Json& message, const std::string& path = "");

// For a caller that has its own deadline, or that reports the wait.
inline constexpr Duration kNoCommandTimeout = std::chrono::days(3650);

// A socket, or a stream that libvirt relays.
using MonitorConnection = std::variant<uring::ConnectedSocket, std::unique_ptr<Stream>>;

// A connection to a QEMU monitor.
class QmpClient {
 public:
  // handle_event is called for each event, before any command that was answered later returns.
  QmpClient(MonitorConnection connection, std::function<void(const Json&)> handle_event);

  // Returns the command's return value. QEMU executes commands in order, even after a timeout or a
  // cancellation. An error response is kFailedPrecondition.
  Task<Result<Json>> execute_command(std::string command, Json arguments = Json::object(),
                                     Duration timeout = 30s);
  // Gives QEMU one end of a new socket pair as the descriptor `name`, and returns the other. Unlike a socket
  // with a path, that needs nothing of the file system. It fails unless can_pass_descriptors().
  Task<Result<std::unique_ptr<Stream>>> open_stream(std::string name);
  bool can_pass_descriptors() const { return socket_ != nullptr; }
  // Sends a command that QEMU executes even while its main thread is blocked, and ignores the response.
  void send_out_of_band(const std::string& command, Json arguments);
  // Returns for how long QEMU has answered no command although one is awaited.
  Duration get_response_delay() const;

 private:
  Task<Result<>> receive_messages();
  Result<> dispatch_message(std::string_view line);

  uring::SharedDescriptor socket_;
  std::unique_ptr<Stream> stream_;
  StreamWriter writer_;
  std::function<void(const Json&)> handle_event_;
  uint64_t last_command_id_ = 0;
  std::map<uint64_t, Future<Result<Json>>> pending_responses_;
  // The last response, or the last command that was sent while none was awaited.
  TimePoint wait_start_time_;
  Result<> connection_status_;
  TaskScope receiver_;
};

}  // namespace handoff::qemu
