#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/io/runtime.h"
#include "base/rpc/frame.h"
#include "base/rpc/method.h"

namespace handoff::rpc {

struct ServerLimits {
  // Further connections are closed at once. A closed connection counts until its handlers have ended.
  size_t max_connection_count = 65536;
  // Per connection. At either limit the server stops reading from it, so a handler that waits for a
  // later request of the same connection needs a deadline.
  size_t max_in_flight_request_count = 4096;
  // Applies separately to the requests being handled and to the unsent replies.
  uint64_t max_in_flight_bytes = 128 * kMiB;
};

// Serves the connections routed to one shard; each shard of a daemon has its own Server.
// Handlers start in arrival order and run concurrently. They continue if their connection closes, and are
// cancelled when the server is destroyed, so declare it after the members that they use.
class Server {
 public:
  explicit Server(Runtime& runtime, ServerLimits limits = {}) : runtime_(runtime), limits_(limits) {}

  // `handler` is a copyable callable (Call<Request>) -> Task<Result<Reply<Response>>>. The server keeps
  // it alive, so it may be a coroutine lambda with captures. Precondition: method.id has no handler.
  template <typename Request, typename Response, typename Handler>
  void register_handler(const Method<Request, Response>& method, Handler handler) {
    auto handle_frame = [handler = std::move(handler)](
                            Frame frame,
                            std::optional<PeerIdentity> peer) mutable -> Task<Result<BufferList>> {
      Call<Request> call{Request(), std::move(frame.payload), std::move(peer)};
      CO_RETURN_IF_ERROR(parse_message(std::exchange(frame.message, {}), call.message));
      CO_ASSIGN_OR_RETURN(Reply<Response> reply, co_await handler(std::move(call)));
      co_return encode_reply(frame.header.call_id, reply.message, std::move(reply.payload));
    };
    add_method(method.id, {method.name, method.allowed_roles, std::move(handle_frame)});
  }

  // Starts accepting connections, and returns the bound address.
  Result<std::string> listen(const std::string& address);
  // Accepts connections from a listener that may outlive the server.
  void accept_from(std::shared_ptr<Listener> listener) {
    tasks_.spawn(accept_connections(std::move(listener)));
  }

 private:
  class Connection;

  struct RegisteredMethod {
    std::string_view name;
    RoleSet allowed_roles;
    // Returns the encoded reply.
    std::function<Task<Result<BufferList>>(Frame, std::optional<PeerIdentity>)> handle_frame;
  };

  void add_method(uint16_t method_id, RegisteredMethod method);
  Result<const RegisteredMethod*> find_method(uint16_t method_id,
                                              const std::optional<PeerIdentity>& peer) const;
  Task<> accept_connections(std::shared_ptr<Listener> listener);
  Task<> serve_connection(std::unique_ptr<Stream> stream);

  Runtime& runtime_;
  ServerLimits limits_;
  std::map<uint16_t, RegisteredMethod> methods_;
  size_t connection_count_ = 0;
  TaskScope tasks_;
};

}  // namespace handoff::rpc
