#pragma once

#include <string>
#include <vector>

#include "rpc/client_pool.h"

namespace handoff::wire {

// Calls whichever controller is the leader.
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
        co_return std::move(reply->message);
      }
      error = std::move(reply.error());
      if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout) {
        break;
      }
      leader_index_ = (leader_index_ + 1) % addresses_.size();
    }
    co_return Failure(std::move(error));
  }

 private:
  rpc::ClientPool clients_;
  std::vector<std::string> addresses_;
  size_t leader_index_ = 0;
};

}  // namespace handoff::wire
