#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <type_traits>

#include "cli/client/client_config.h"
#include "cli/client/methods.h"

namespace grpc {
class Channel;
class ClientContext;
class CompletionQueue;
}  // namespace grpc

namespace handoff::client {

// A blocking, thread-safe client of the controllers' API.
//
// Besides the configured controllers, it uses those that any controller names.
//
// Each call first finds the leader with a request that has no effect, so a standby or an unreachable
// controller never makes its outcome uncertain. If the leader or the connection then fails during a
// change, it repeats the call with the same command ID. A change whose outcome stays unknown fails with
// kPending.
class ApiClient {
 public:
  // Its error ends a call. A change that was already sent is then pending.
  using InterruptCheck = std::function<Result<>()>;

  // Reads the TLS files, and does not connect yet.
  static Result<std::unique_ptr<ApiClient>> create(const ClientConfig& config);

  template <typename Request, typename Response>
  Result<Response> call(
      const Method<Request, Response>& method, const std::type_identity_t<Request>& request = {},
      std::optional<Duration> timeout = std::nullopt,
      const InterruptCheck& check_interrupt = [] { return Result<>(); }) const {
    Response response;
    RETURN_IF_ERROR(call_leader({method.name, method.retry, timeout.value_or(method.timeout)}, request,
                                response, check_interrupt));
    return response;
  }

  // Calls visit_page with each page, whose next_page_token is cleared. Another thread fetches the next page
  // meanwhile.
  template <typename Request, typename Response>
  Result<> visit_pages(const Method<Request, Response>& method, std::type_identity_t<Request> request,
                       const std::invocable<const Response&> auto& visit_page) const {
    ASSIGN_OR_RETURN(Response page, call(method, request));
    if constexpr (requires { request.page_token(); }) {
      while (!page.next_page_token().empty()) {
        request.set_page_token(std::exchange(*page.mutable_next_page_token(), ""));
        auto next_page = std::async(std::launch::async, [&] { return call(method, request); });
        visit_page(std::exchange(page, Response()));
        ASSIGN_OR_RETURN(page, next_page.get());
      }
    }
    visit_page(page);
    return {};
  }

  // Returns the concatenation of all pages.
  template <typename Request, typename Response>
  Result<Response> list_all(const Method<Request, Response>& method,
                            std::type_identity_t<Request> request = {}) const {
    Response list;
    RETURN_IF_ERROR(
        visit_pages(method, std::move(request), [&](const Response& page) { list.MergeFrom(page); }));
    return list;
  }

  // Returns the leader's channel, for streaming calls. kUnavailable after the failover timeout.
  // *command_id, if given, becomes an unused ID, or 0 if the controller has version 0.2.
  Result<std::shared_ptr<grpc::Channel>> find_leader(uint64_t* command_id = nullptr) const;
  // Fails if `leader` does not answer as the leader, and another controller does.
  Result<> check_is_not_replaced(const std::shared_ptr<grpc::Channel>& leader) const;
  // Waits at most `timeout` for the outcome of a pending command.
  bool has_ended_without_success(uint64_t command_id, Duration timeout = {}) const;

 private:
  struct Controller {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
  };

  explicit ApiClient(ClientConfig config) : config_(std::move(config)) {}

  // The list only grows, so an index stays valid.
  std::vector<Controller> list_controllers() const;
  // Has no effect for a known address.
  Result<> add_controller(const std::string& address) const;

  Result<> call_leader(const MethodProperties& method, const google::protobuf::Message& request,
                       google::protobuf::Message& response, const InterruptCheck& check_interrupt) const;
  // Sets command_id if it is 0 and the controller records the method's calls.
  Result<> attempt_call(const MethodProperties& method, const google::protobuf::Message& request,
                        google::protobuf::Message& response, const InterruptCheck& check_interrupt,
                        uint64_t& command_id) const;

  const ClientConfig config_;
  mutable std::mutex controllers_mutex_;
  mutable std::vector<Controller> controllers_;
  mutable std::atomic<size_t> leader_index_ = 0;
};

// Whether the failed call may have taken effect, or may succeed when it is repeated.
inline bool is_undecided(const Error& error) {
  return is_transient(error) || error.code == ErrorCode::kPending;
}

// Fails with kUnavailable if `host`, a result of GetHost, lacks a fresh status through no fault of the host.
Result<> check_host_was_asked(const v1::Host& host);

// Names the user, the machine and, unless it is 0, command_id.
void add_metadata(grpc::ClientContext& context, uint64_t command_id);
// For a change whose answer was lost. Without a command ID, only its repetition shows the outcome.
Failure make_unknown_outcome_error(std::string_view method_name, uint64_t command_id, const Error& cause);

// Waits for the only operation on `queue`, and returns whether gRPC completed it successfully. Calls
// check_progress once a second meanwhile. If that fails, it cancels the call and returns the error.
Result<bool> wait_for_completion(grpc::ClientContext& context, grpc::CompletionQueue& queue,
                                 const std::function<Result<>()>& check_progress);

v1::NameRequest make_name_request(const std::string& name);
v1::OperationRequest make_operation_request(uint64_t id, Duration wait_duration = 0s);

}  // namespace handoff::client
