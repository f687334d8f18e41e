#pragma once

#include <functional>
#include <memory>
#include <type_traits>

#include "base/io/runtime.h"
#include "base/rpc/frame.h"
#include "base/rpc/method.h"

namespace handoff::rpc {

// Precedes each request, which is sent once the gate has succeeded. The gate must return by `deadline`.
using CallGate = std::function<Task<Result<>>(uint16_t method_id, TimePoint deadline)>;

// One multiplexed connection to a shard of another daemon. It connects on the first call and after
// a failure, and has no timer while idle. It must be used and destroyed on the shard of `runtime`.
class Client {
 public:
  // `gate`, if given, must outlive the calls.
  Client(Runtime& runtime, Endpoint endpoint, const CallGate* gate = nullptr);
  // Calls that are still pending fail with kUnavailable.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Sends the request at most once, and returns the handler's reply or error, or:
  //   kUnavailable    the connection failed, or could not be established;
  //   kTimeout        no reply arrived within `timeout` (see TimeoutKind), connecting and queueing included;
  //   kLimitExceeded  the request or the reply is too large, or the send queue is full.
  // After kUnavailable, kTimeout or cancellation the request may still be executed, even after a later
  // request. Otherwise handlers start in the order in which the calls started (were first awaited).
  // A request that is unsent when its call ends is dropped. *is_answered, if given, is set to true once the
  // handler's reply or error has arrived.
  template <typename Request, typename Response>
  Task<Result<Reply<Response>>> call(const Method<Request, Response>& method,
                                     std::type_identity_t<Request> request, Duration timeout,
                                     BufferList payload = {}, bool* is_answered = nullptr) {
    return run_call<Request, Response>(
        connection_,
        {method.id, method.name, timeout, method.timeout_kind, std::move(payload), is_answered, gate_},
        std::move(request));
  }

  const Endpoint& get_endpoint() const;
  // Closes the connection unless a call is pending. The next call connects again.
  void disconnect_if_idle();

 private:
  class Connection;

  struct CallParameters {
    uint16_t method_id;
    std::string_view method_name;
    Duration timeout;
    TimeoutKind timeout_kind;
    BufferList payload;
    bool* is_answered;
    const CallGate* gate;
  };

  template <typename Request, typename Response>
  static Task<Result<Reply<Response>>> run_call(std::shared_ptr<Connection> connection,
                                                CallParameters parameters, Request request) {
    Reply<Response> reply;
    CO_ASSIGN_OR_RETURN(reply.payload,
                        co_await exchange_messages(*connection, parameters, request, reply.message));
    co_return std::move(reply);
  }

  // Returns the payload of the reply.
  static Task<Result<BufferList>> exchange_messages(Connection& connection, CallParameters& parameters,
                                                    const ProtobufMessage& request,
                                                    ProtobufMessage& response);

  std::shared_ptr<Connection> connection_;
  const CallGate* gate_;
};

}  // namespace handoff::rpc
