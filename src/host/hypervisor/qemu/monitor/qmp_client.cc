#include "host/hypervisor/qemu/monitor/qmp_client.h"

#include <sys/socket.h>

#include <array>

#include "base/common/names.h"
#include "base/common/scope_exit.h"
#include "base/common/sizes.h"
#include "base/common/units.h"
#include "base/uring/descriptor_passing.h"
#include "base/uring/system_call.h"

namespace handoff::qemu {
namespace {

constexpr size_t kReceiveBufferSize = 16 * kKiB;
constexpr size_t kMaxMessageSize = 1 * kMiB;
constexpr size_t kMaxQueuedBytes = 64 * kKiB;

const Json* find_value(const Json& message, const std::string& path) {
  const Json::json_pointer pointer(path);
  return message.contains(pointer) ? &message[pointer] : nullptr;
}

uring::SharedDescriptor get_socket(const MonitorConnection& connection) {
  const auto* socket = std::get_if<uring::ConnectedSocket>(&connection);
  return socket != nullptr ? socket->descriptor : nullptr;
}

std::unique_ptr<Stream> make_stream(MonitorConnection connection) {
  auto* socket = std::get_if<uring::ConnectedSocket>(&connection);
  return socket != nullptr ? uring::make_socket_stream(std::move(*socket))
                           : std::get<std::unique_ptr<Stream>>(std::move(connection));
}

}  // namespace

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string get_string(const Json& message, const std::string& path) {
  const Json* value = find_value(message, path);
  return value != nullptr && value->is_string() ? value->get<std::string>() : "";
}

uint64_t get_integer(const Json& message, const std::string& path) {
  const Json* value = find_value(message, path);
  return value != nullptr && value->is_number_unsigned() ? value->get<uint64_t>() : 0;
}

const Json::array_t& get_array(const Json& message, const std::string& path) {
  static const Json::array_t kEmptyArray;
  const Json* value = find_value(message, path);
  return value != nullptr && value->is_array() ? value->get_ref<const Json::array_t&>() : kEmptyArray;
}

QmpClient::QmpClient(MonitorConnection connection, std::function<void(const Json&)> handle_event)
    : socket_(get_socket(connection)),
      stream_(make_stream(std::move(connection))),
      writer_(*stream_),
      handle_event_(std::move(handle_event)) {
  receiver_.spawn([this]() -> Task<> {
    connection_status_ = co_await receive_messages();
    for (const auto& [id, response] : pending_responses_) {
      response.set_value(Failure(connection_status_.error()));
    }
  });
}

Task<Result<std::unique_ptr<Stream>>> QmpClient::open_stream(std::string name) {
  if (!can_pass_descriptors()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "a relayed monitor cannot pass descriptor {}", name);
  }
  std::array<int, 2> ends{};
  CO_RETURN_IF_ERROR(uring::check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()),
                                              "create a socket pair for", name));
  auto stream = uring::make_socket_stream({std::make_shared<uring::Descriptor>(ends[0]), "QEMU"});
  const uring::Descriptor remote_end(ends[1]);
  // The descriptor accompanies a space, which must not divide a command.
  while (writer_.get_queued_bytes() > 0) {
    CO_RETURN_IF_ERROR(co_await writer_.flush());
  }
  CO_RETURN_IF_ERROR(
      uring::send_descriptor(*socket_, std::as_bytes(std::span(" ", 1)), remote_end.get(), "QEMU"));
  const Json arguments{{"fdname", name}};
  CO_RETURN_IF_ERROR(co_await execute_command("getfd", arguments));
  co_return std::move(stream);
}

Task<Result<Json>> QmpClient::execute_command(std::string command, Json arguments, Duration timeout) {
  CO_RETURN_IF_ERROR(connection_status_);
  if (pending_responses_.empty()) {
    wait_start_time_ = get_time();
  }
  const uint64_t id = ++last_command_id_;
  const Future<Result<Json>> response = pending_responses_[id];
  const ScopeExit remove_response([this, id] { pending_responses_.erase(id); });
  // If QEMU has stopped reading, the command times out unsent.
  if (writer_.get_queued_bytes() < kMaxQueuedBytes) {
    Json request{{"execute", command}, {"id", id}};
    if (!arguments.empty()) {
      request["arguments"] = std::move(arguments);
    }
    writer_.enqueue(Buffer::copy_from(format_json(request)));
  }
  std::optional<Result<Json>> result = co_await response.wait_until(get_time() + timeout);
  if (!result) {
    co_return make_error(ErrorCode::kTimeout, "QEMU did not answer {} within {}", command,
                         format_duration(timeout));
  }
  if (!*result) {
    co_return make_error(result->error().code, "QEMU command {} failed: {}", command,
                         result->error().message);
  }
  co_return std::move(*result);
}

void QmpClient::send_out_of_band(const std::string& command, Json arguments) {
  writer_.enqueue(
      Buffer::copy_from(format_json({{"exec-oob", command}, {"arguments", std::move(arguments)}})));
}

Duration QmpClient::get_response_delay() const {
  return pending_responses_.empty() ? Duration() : get_time() - wait_start_time_;
}

Task<Result<>> QmpClient::receive_messages() {
  const Buffer buffer = Buffer::allocate(kReceiveBufferSize);
  std::string input;
  while (input.size() <= kMaxMessageSize) {
    CO_ASSIGN_OR_RETURN(const size_t size, co_await stream_->read_some(buffer));
    input += buffer.as_string_view().substr(0, size);
    for (size_t end = input.find('\n'); end != std::string::npos; end = input.find('\n')) {
      CO_RETURN_IF_ERROR(dispatch_message(std::string_view(input).substr(0, end)));
      input.erase(0, end + 1);
    }
  }
  co_return make_error(ErrorCode::kProtocolError, "a QMP message exceeds {}", format_size(kMaxMessageSize));
}

Result<> QmpClient::dispatch_message(std::string_view line) {
  const Json message = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!message.is_object()) {
    return make_error(ErrorCode::kProtocolError, "QMP message {} is not a JSON object", quote_text(line));
  }
  if (message.contains("event")) {
    handle_event_(message);
    return {};
  }
  wait_start_time_ = get_time();
  const auto pending = pending_responses_.find(get_integer(message, "/id"));
  if (pending == pending_responses_.end()) {
    return {};
  }
  if (message.contains("return")) {
    pending->second.set_value(Result<Json>(tl::in_place, message["return"]));
  } else {
    pending->second.set_value(
        make_error(ErrorCode::kFailedPrecondition, "{}", get_string(message, "/error/desc")));
  }
  return {};
}

}  // namespace handoff::qemu
