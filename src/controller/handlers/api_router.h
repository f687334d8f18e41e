#pragma once

#include <functional>
#include <map>
#include <string>

#include "controller/handlers/audit_log.h"

namespace handoff::controller {

struct LeadershipTerm;

// The methods of the service handoff.v1.Controller, independent of the transport.
class ApiRouter {
 public:
  using StreamHandler = std::function<Task<Result<>>(LeadershipTerm&, ApiStream&)>;

  ApiRouter();

  // method_name is unqualified: "CreateDisk".
  Task<Result<>> dispatch_call(LeadershipTerm& term, std::string method_name, ApiStream& stream) const;

  void add_streaming_method(std::string name, StreamHandler handler);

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
  }

 private:
  template <typename T>
  static Task<T> make_task(Task<T> task) {
    return task;
  }
  template <typename T>
  static Task<Result<T>> make_task(Result<T> result) {
    co_return std::move(result);
  }
  static Task<> sync_inventory(LeadershipTerm& term);

  std::map<std::string, StreamHandler> handlers_;
};

void add_cluster_methods(ApiRouter& router);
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
