#pragma once

#include <functional>
#include <map>
#include <string>

#include "api/commands.h"
#include "controller/handlers/audit_log.h"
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

Result<stored::Command> make_command_record(const ApiStream& stream, const std::string& method_name,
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

<<<<<<< released
  // `handler` returns Result<Response> or Task<Result<Response>>. Its result is sent once everything that
  // it may have read or written is durable. Only a command waits for that while the catalog is read-only.
  template <typename Request, typename Return>
  void add_method(std::string name, Return (*handler)(LeadershipTerm&, const Request&)) {
    if (api::is_recorded_command(name)) {
      return add_command<Request>(std::move(name),
                                  [handler](LeadershipTerm& term, const Request& request,
                                            CommandAttempt& /*attempt*/) { return handler(term, request); });
    }
    const Access access = get_method_access(name);
    add_streaming_method(std::move(name),
                         [handler, access](LeadershipTerm& term, ApiStream& stream) -> Task<Result<>> {
                           Request request;
                           CO_RETURN_IF_ERROR(co_await stream.read_message(request));
                           auto response = co_await make_task(handler(term, request));
                           co_await sync_inventory(term, access);
                           CO_ASSIGN_OR_RETURN(const auto message, std::move(response));
                           co_return co_await stream.write_message(message);
                         });
||||||| 3101ec1
  // `handler` returns Result<Response> or Task<Result<Response>>. Its result is sent once everything that
  // it may have read or written is durable.
  template <typename Request, typename Return>
  void add_method(std::string name, Return (*handler)(LeadershipTerm&, const Request&)) {
    add_streaming_method(std::move(name),
                         [handler](LeadershipTerm& term, ApiStream& stream) -> Task<Result<>> {
                           Request request;
                           CO_RETURN_IF_ERROR(co_await stream.read_message(request));
                           auto response = co_await make_task(handler(term, request));
                           co_await sync_inventory(term);
                           CO_ASSIGN_OR_RETURN(const auto message, std::move(response));
                           co_return co_await stream.write_message(message);
                         });
=======
  // `handler` returns Result<Response> or Task<Result<Response>>, and may take the Caller as its third
  // parameter. Its result is sent once everything that it may have read or written is durable.
  template <typename Request, typename Return, typename... OptionalCaller>
  void add_method(const std::string& name,
                  Return (*handler)(LeadershipTerm&, const Request&, const OptionalCaller&...)) {
    add_streaming_method(name, [name, handler](LeadershipTerm& term, ApiStream& stream) -> Task<Result<>> {
      Request request;
      CO_RETURN_IF_ERROR(co_await stream.read_message(request));
      const Caller caller = stream.get_caller();
      const uint64_t event_id =
          is_audited(name) ? record_call_start(term, caller, name, request.ShortDebugString()) : 0;
      auto response =
          co_await make_task(handler(term, request, static_cast<const OptionalCaller&>(caller)...));
      record_call_end(term, event_id, response ? nullptr : &response.error());
      co_await sync_inventory(term);
      CO_ASSIGN_OR_RETURN(const auto message, std::move(response));
      co_return co_await stream.write_message(message);
    });
>>>>>>> f59c5a9
  }

  // For a command that needs to know of its earlier attempts. Any other one is repeated as it is after a
  // failover.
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
  void add_command(std::string name, auto handler) {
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
  static Task<> sync_inventory(LeadershipTerm& term, Access access);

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
void add_vm_methods(ApiRouter& router);
void add_migration_methods(ApiRouter& router);
void add_drain_methods(ApiRouter& router);
void add_rollout_methods(ApiRouter& router);
void add_history_methods(ApiRouter& router);

}  // namespace handoff::controller
