#pragma once

#include "controller/operations/context.h"
#include "io/race.h"
#include "protocol/host_methods.h"

namespace handoff::controller {

inline constexpr Duration kHostCallTimeout = 3s;

using HostStatusPointer = std::shared_ptr<const wire::HostStatus>;

// Sends requests to hosts by name.
class HostClient {
 public:
  explicit HostClient(const Context& context) : context_(context) {}

  // Also fails, with kUnavailable, as soon as the host has timed out.
  template <typename Request, typename Response>
  Task<Result<Response>> call(std::string host_name, const rpc::Method<Request, Response>& method,
                              std::type_identity_t<Request> request, Duration timeout = kHostCallTimeout) {
    CO_ASSIGN_OR_RETURN(const auto host, context_.inventory.find_host(host_name));
    rpc::Client& client = context_.clients.get_client({host->record.address(), 0, {Role::kHost, host_name}});
    const auto fail_when_down = [&]() -> Task<Result<rpc::Reply<Response>>> {
      while (!host->is_timed_out) {
        co_await host->timed_out.wait();
      }
      co_return make_error(ErrorCode::kUnavailable, "the host is down");
    };
    auto attempt = host->is_timed_out
                       ? fail_when_down()
                       : race_tasks(client.call(method, std::move(request), timeout), fail_when_down());
    auto reply = co_await attempt;
    if (!reply) {
      co_return make_error(reply.error().code, "host {}: {}", host_name,
                           sanitize_reason(reply.error().message));
    }
    co_return std::move(reply->message);
  }

  // Returns a status that the host started after this call, so it reflects every command answered earlier.
  // If the host is cordoned, no earlier command can add a group to it afterwards.
  // Concurrent calls share a request. Fails if the host is restarting.
  Task<Result<HostStatusPointer>> fetch_status(std::string host_name);

 private:
  Task<Result<HostStatusPointer>> request_status(std::string host_name);
  Task<> serve_status_waiters(std::string host_name);

  const Context& context_;
  // Has an entry while a request is in flight. The value is the result of the request after that one.
  std::map<std::string, std::optional<Future<Result<HostStatusPointer>>>> next_statuses_;
  TaskScope tasks_;
};

// Returns nullptr if the host does not have the group.
const wire::GroupStatus* find_group_status(const wire::HostStatus& status, uint64_t group_id);

}  // namespace handoff::controller
