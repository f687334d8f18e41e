#pragma once

#include <functional>
#include <map>
#include <string>

#include "api/commands.h"
#include "base/common/log.h"
#include "controller/handlers/api_stream.h"
#include "controller/vm/command_runner.h"

namespace handoff::controller {

struct LeadershipTerm;

// What a method needs from the catalog.
enum class Access {
  // A writable catalog.
  kCommand,
  // Records that are not known to be outdated.
  kQuery,
  kAlways,
};

Access get_method_access(std::string_view method_name);

Result<CommandRequest> make_command_request(const ApiStream& stream, const std::string& method_name,
                                            const google::protobuf::Message& request);

// The methods of the service handoff.v1.Controller, independent of the transport.
class ApiRouter {
 public:
  using StreamHandler = std::function<Task<Result<>>(LeadershipTerm&, ApiStream&)>;
  using CommandHandler = std::function<Task<Result<std::string>>(LeadershipTerm&, CommandAttempt&)>;

  ApiRouter();

  // method_name is unqualified: "CreateDisk".
  Task<Result<>> dispatch_call(LeadershipTerm& term, std::string method_name, ApiStream& stream) const;

  void add_streaming_method(std::string name, StreamHandler handler);

  // `handler` returns Result<Response> or Task<Result<Response>>. Its result is sent once everything that
  // it may have read or written is durable. Only a command waits for that while the catalog is read-only.
  template <typename Request, typename Return>
  void add_method(std::string name, Return (*handler)(LeadershipTerm&, const Request&)) {
    if (api::is_recorded_command(name)) {
      return add_command<Request>(std::move(name),
                                  [handler](LeadershipTerm& term, const Request& request,
                                            CommandAttempt& /*attempt*/) { return handler(term, request); });
    }
    add_call<Request>(name, [handler](LeadershipTerm& term, const Request& request,
                                      const Caller& /*caller*/) { return handler(term, request); });
  }

  // For a method that is no recorded command, and needs its caller.
  template <typename Request, typename Return>
  void add_method(const std::string& name,
                  Return (*handler)(LeadershipTerm&, const Request&, const Caller&)) {
    add_call<Request>(name, handler);
  }

  // For a command that needs to know of its earlier attempts, or its caller. Any other one is repeated as it
  // is after a failover.
  template <typename Request, typename Return>
  void add_method(std::string name, Return (*handler)(LeadershipTerm&, const Request&, CommandAttempt&)) {
    add_command<Request>(std::move(name), handler);
  }

  // `handler` continues a command of that method after a failover.
  void add_resumption(std::string name, CommandHandler handler) {
    command_handlers_.emplace(std::move(name), std::move(handler));
  }
  // Must precede the term's first call.
  void resume_commands(LeadershipTerm& term) const;

 private:
  template <typename Request>
  void add_call(const std::string& name, auto handler) {
    HANDOFF_CHECK(!api::is_recorded_command(name), "a command is registered as a call: name={}", name);
    add_streaming_method(name, [name, handler](LeadershipTerm& term, ApiStream& stream) -> Task<Result<>> {
      Request request;
      CO_RETURN_IF_ERROR(co_await stream.read_message(request));
      const Caller caller = stream.get_caller();
      const uint64_t event_id = begin_call(term, caller, name, request);
      auto response = co_await make_task(handler(term, request, caller));
      co_await end_call(term, event_id, get_method_access(name), response ? nullptr : &response.error());
      CO_ASSIGN_OR_RETURN(const auto message, std::move(response));
      co_return co_await stream.write_message(message);
    });
  }
  // Returns the ID of the call's audit event, or 0.
  static uint64_t begin_call(LeadershipTerm& term, const Caller& caller, const std::string& method_name,
                             const google::protobuf::Message& request);
  static Task<> end_call(LeadershipTerm& term, uint64_t event_id, Access access, const Error* error);

  template <typename Request>
  void add_command(std::string name, auto handler) {
    HANDOFF_CHECK(api::is_recorded_command(name), "a call is registered as a command: name={}", name);
    const CommandHandler run_attempt = [handler](LeadershipTerm& term,
                                                 CommandAttempt& attempt) -> Task<Result<std::string>> {
      Request request;
      request.ParseFromString(attempt.get_record().request());
      CO_ASSIGN_OR_RETURN(const auto response, co_await make_task(handler(term, request, attempt)));
      co_return response.SerializeAsString();
    };
    add_resumption(name, run_attempt);
    add_streaming_method(name,
                         [name, run_attempt](LeadershipTerm& term, ApiStream& stream) -> Task<Result<>> {
                           Request request;
                           CO_RETURN_IF_ERROR(co_await stream.read_message(request));
                           co_return co_await serve_command(term, stream, name, request, run_attempt);
                         });
  }
  static Task<Result<>> serve_command(LeadershipTerm& term, ApiStream& stream, std::string method_name,
                                      const google::protobuf::Message& request, CommandHandler handler);

  template <typename T>
  static Task<T> make_task(Task<T> task) {
    return task;
  }
  template <typename T>
  static Task<Result<T>> make_task(Result<T> result) {
    co_return std::move(result);
  }

  std::map<std::string, StreamHandler> handlers_;
  std::map<std::string, CommandHandler> command_handlers_;
};

void add_cluster_methods(ApiRouter& router);
void add_command_methods(ApiRouter& router);
void add_catalog_methods(ApiRouter& router);
void add_confirmation_methods(ApiRouter& router);
void add_unrecorded_methods(ApiRouter& router);
void add_host_methods(ApiRouter& router);
void add_storage_methods(ApiRouter& router);
void add_recovery_methods(ApiRouter& router);
void add_image_methods(ApiRouter& router);
void add_disk_methods(ApiRouter& router);
void add_disk_traffic_methods(ApiRouter& router);
void add_snapshot_methods(ApiRouter& router);
void add_vm_methods(ApiRouter& router);
void add_adoption_methods(ApiRouter& router);
void add_domain_methods(ApiRouter& router);
void add_migration_methods(ApiRouter& router);
void add_drain_methods(ApiRouter& router);
void add_rollout_methods(ApiRouter& router);
void add_history_methods(ApiRouter& router);

}  // namespace handoff::controller
