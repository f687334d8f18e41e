#pragma once

#include <string>
#include <vector>

#include "base/common/log.h"
#include "base/rpc/client_pool.h"
#include "protocol/methods/report_methods.h"

namespace handoff::wire {

// Calls whichever controller is the leader, among the configured ones and those that a controller has named
// last. Logs a failure unless the previous call failed in the same way.
class ControllerClient {
 public:
  ControllerClient(Runtime& runtime, std::vector<std::string> addresses)
      : clients_(runtime), configured_count_(addresses.size()), addresses_(std::move(addresses)) {}

  // Tries each address at most once, starting with the last leader. `timeout` applies to each attempt.
  template <typename Request, typename Response>
  Task<Result<Response>> call(const rpc::Method<Request, Response>& method, Request request,
                              Duration timeout) {
    Error error{ErrorCode::kUnavailable, "no controller address is configured"};
    for (size_t attempt = 0; attempt < addresses_.size(); ++attempt) {
      const std::string address = addresses_[leader_index_];
      rpc::Client& client = clients_.get_client({address, 0, {Role::kController, ""}});
      bool is_answered = false;
      auto reply = co_await client.call(method, request, timeout, {}, &is_answered);
      if (reply) {
        last_error_code_.reset();
        if constexpr (requires { reply->message.controller_addresses(); }) {
          record_addresses(reply->message.controller_addresses());
        }
        co_return std::move(reply->message);
      }
      error = std::move(reply.error());
      if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout) {
        break;
      }
      // A standby knows a leader that this node does not.
      if (is_answered && get_time() >= next_listing_time_) {
        next_listing_time_ = get_time() + kListingInterval;
        if (const auto list = co_await client.call(kListControllers, {}, timeout)) {
          record_addresses(list->message.controller_addresses());
        }
      }
      // A concurrent call may have moved on already.
      if (addresses_[leader_index_] == address) {
        leader_index_ = (leader_index_ + 1) % addresses_.size();
      }
    }
    if (std::exchange(last_error_code_, error.code) != error.code) {
      log_warning("no controller accepts reports: error={:?}", error.message);
    }
    co_return Failure(std::move(error));
  }

  // Whether the last call has failed.
  bool has_failed() const { return last_error_code_.has_value(); }

 private:
  static constexpr Duration kListingInterval = 5s;

  // Replaces the learned addresses, except for that of the last leader.
  void record_addresses(const google::protobuf::RepeatedPtrField<std::string>& learned_addresses) {
    if (learned_addresses.empty()) {
      return;
    }
    const std::string leader_address = addresses_[leader_index_];
    addresses_.resize(configured_count_);
    const auto add_address = [this](const std::string& address) -> size_t {
      const size_t index = std::ranges::find(addresses_, address) - addresses_.begin();
      if (index == addresses_.size()) {
        addresses_.push_back(address);
      }
      return index;
    };
    std::ranges::for_each(learned_addresses, add_address);
    leader_index_ = add_address(leader_address);
  }

  rpc::ClientPool clients_;
  const size_t configured_count_;
  // The configured addresses, then the learned ones.
  std::vector<std::string> addresses_;
  size_t leader_index_ = 0;
  TimePoint next_listing_time_ = TimePoint::min();
  std::optional<ErrorCode> last_error_code_;
};

}  // namespace handoff::wire
