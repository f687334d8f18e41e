#pragma once

#include <string>
#include <vector>

#include "base/common/log.h"
#include "base/rpc/client_pool.h"

namespace handoff::wire {

// Calls whichever controller is the leader. Logs a failure unless the previous call failed in the same way.
class ControllerClient {
 public:
  ControllerClient(Runtime& runtime, std::vector<std::string> addresses)
      : clients_(runtime), addresses_(std::move(addresses)) {}

  // Tries each address at most once, starting with the last leader. `timeout` applies to each attempt.
  template <typename Request, typename Response>
  Task<Result<Response>> call(const rpc::Method<Request, Response>& method, Request request,
                              Duration timeout) {
    Error error{ErrorCode::kUnavailable, "no controller address is configured"};
    for (size_t attempt = 0; attempt < addresses_.size(); ++attempt) {
      rpc::Client& client = clients_.get_client({addresses_[leader_index_], 0, {Role::kController, ""}});
      auto reply = co_await client.call(method, request, timeout);
      if (reply) {
        last_error_code_.reset();
        co_return std::move(reply->message);
      }
      error = std::move(reply.error());
      if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout) {
        break;
      }
      leader_index_ = (leader_index_ + 1) % addresses_.size();
    }
    if (std::exchange(last_error_code_, error.code) != error.code) {
      log_warning("no controller accepts reports: error={:?}", error.message);
    }
    co_return Failure(std::move(error));
  }

 private:
  rpc::ClientPool clients_;
  std::vector<std::string> addresses_;
  size_t leader_index_ = 0;
  std::optional<ErrorCode> last_error_code_;
};

}  // namespace handoff::wire
