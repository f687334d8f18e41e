#pragma once

#include "base/io/race.h"
#include "controller/context/context.h"
#include "protocol/limits.h"
#include "protocol/methods/host_methods.h"

namespace handoff::controller {

inline constexpr Duration kHostCallTimeout = 3s;

using HostStatusPointer = std::shared_ptr<const wire::HostStatus>;

// Sends requests to hosts by name.
class HostClient {
 public:
  explicit HostClient(const TermContext& context) : context_(context) {}

  // Also fails, with kUnavailable, as soon as the host has timed out. *has_answer, if given, is false if the
  // request may still be executed. On a host of version 0.2, it has expired by then.
  template <typename Request, typename Response>
  Task<Result<Response>> call(std::string host_name, const rpc::Method<Request, Response>& method,
                              std::type_identity_t<Request> request, Duration timeout = kHostCallTimeout,
                              bool* has_answer = nullptr) {
    CO_ASSIGN_OR_RETURN(const auto host, context_.inventory.find_host(host_name));
    std::optional<TimePoint> expiry_time;
    if constexpr (requires { request.status_time_ns(); }) {
      if (host->known_status_time_ns) {
        request.set_status_time_ns(*host->known_status_time_ns);
        expiry_time = host->command_expiry_time;
      }
    }
    const Incarnation incarnation{host->known_status.incarnation()};
    bool is_answered = host->is_timed_out;
    rpc::Client& client = context_.clients.get_client({host->record.address(), 0, {Role::kHost, host_name}});
    const auto fail_when_down = [&]() -> Task<Result<rpc::Reply<Response>>> {
      while (!host->is_timed_out) {
        co_await host->timed_out.wait();
      }
      co_return make_error(ErrorCode::kUnavailable, "the host is down");
    };
    auto attempt = host->is_timed_out
                       ? fail_when_down()
                       : race_tasks(client.call(method, std::move(request), timeout, {}, &is_answered),
                                    fail_when_down());
    auto reply = co_await attempt;
    // The requests to a process end with it.
    while (!is_answered && expiry_time > get_time() && host->known_status.incarnation() == incarnation) {
      co_await sleep_until(std::min(*expiry_time, get_time() + kIncarnationPollInterval));
    }
    if (has_answer != nullptr) {
      *has_answer = is_answered;
    }
    if (!reply) {
      co_return make_error(reply.error().code, "host {}: {}", host_name,
                           sanitize_reason(reply.error().message));
    }
    co_return std::move(reply->message);
  }

  // Sends a request that changes `group`, with a new generation. Once the host has it, it refuses every
  // earlier request for the group.
  template <typename Request, typename Response>
  Task<Result<Response>> call_group(Group& group, std::string host_name,
                                    const rpc::Method<Request, Response>& method,
                                    std::type_identity_t<Request> request,
                                    Duration timeout = kHostCallTimeout, bool* has_answer = nullptr) {
    for (int attempt = 1;; ++attempt) {
      if (has_answer != nullptr) {
        *has_answer = true;
      }
      CO_ASSIGN_OR_RETURN(*request.mutable_generation(), co_await issue_generation(group, host_name));
      Result<Response> response = co_await call(host_name, method, request, timeout, has_answer);
      if (response || response.error().code != ErrorCode::kStaleEpoch || attempt == kMaxGenerationCount) {
        co_return response;
      }
      // The host may have a new process that has not reported yet.
      CO_RETURN_IF_ERROR(co_await fetch_status(host_name));
    }
  }
  // Succeeds once the host will begin no earlier request for `group`. See FenceGroupRequest.
  Task<Result<>> fence_group(Group& group, std::string host_name, Epoch min_epoch);

  // Returns a status that the host started after this call, so it reflects every command answered earlier.
  // If the host is cordoned, no earlier command can add a group to it afterwards.
  // Concurrent calls share a request. Fails if the host is restarting.
  Task<Result<HostStatusPointer>> fetch_status(std::string host_name);
  // Asks the host's recorded address in every state of the host. It uses a new connection, which is not in a
  // retransmission backoff.
  Task<Result<wire::HostStatus>> probe_status(const Host& host);

  // A host that cannot be reached may still report. The answers renew its leases, so its commands and
  // handoffs continue. Returns the next report of the process `known_status` that is newer than that status.
  // Returns nullptr if another process reports, or once the lease for the host's last report has ended.
  Task<HostStatusPointer> wait_for_report(std::string host_name, wire::HostStatusId known_status);
  void record_report(const wire::HostStatus& status);

 private:
  static constexpr Duration kProbeTimeout = 500ms;
  static constexpr Duration kIncarnationPollInterval = 50ms;
  static constexpr int kMaxGenerationCount = 3;

  Task<Result<wire::Generation>> issue_generation(Group& group, std::string host_name);
  Task<Result<HostStatusPointer>> request_status(std::string host_name);
  Task<> serve_status_waiters(std::string host_name);

  const TermContext& context_;
  // When the requests of earlier leaders to hosts of version 0.2 have expired.
  const TimePoint predecessor_expiry_time_ = get_time() + wire::kCommandLifetime;
  // Has an entry while a request is in flight. The value is the result of the request after that one.
  std::map<std::string, std::optional<Future<Result<HostStatusPointer>>>> next_statuses_;
  std::map<std::string, Future<HostStatusPointer>> next_reports_;
  TaskScope tasks_;
};

// Returns nullptr if the host does not have the group.
const wire::GroupStatus* find_group_status(const wire::HostStatus& status, GroupId group_id);

}  // namespace handoff::controller
