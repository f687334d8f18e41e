#include "replication/credit_account.h"

#include "common/scope_exit.h"

namespace handoff::replication {
namespace {

constexpr Duration kCreditTimeout = 30s;
constexpr uint64_t kMaxRequestSize = 4 * kMiB;
// A grant that takes longer than a round trip plus this delay indicates contention.
constexpr Duration kMaxUncontendedDelay = 2ms;
// An account that is unused for longer loses its surplus, which would otherwise start the next storm unpaced.
constexpr Duration kIdleTimeout = 50ms;
constexpr Duration kPacingSuspension = 5s;

}  // namespace

bool CreditAccount::try_spend_credit(uint64_t cost) {
  const TimePoint now = get_time();
  if (waiting_cost_ > 0) {
    return false;
  }
  if (std::exchange(use_time_, now) < now - kIdleTimeout) {
    balance_ = std::min(balance_, kMinRequestSize);
    request_size_ = kMinRequestSize;
  }
  if (balance_ < cost) {
    return false;
  }
  withdraw_credit(cost);
  return true;
}

Task<bool> CreditAccount::spend_credit(uint64_t cost) {
  const uint64_t initial_failure_count = failure_count_;
  waiting_cost_ += cost;
  const ScopeExit stop_waiting([this, cost] { waiting_cost_ -= cost; });
  const Semaphore::Permit permit = co_await queue_.acquire();
  while (balance_ < cost) {
    if (failure_count_ != initial_failure_count) {
      co_return false;
    }
    start_request(std::max(request_size_, cost - balance_));
    co_await answered_.wait();
  }
  withdraw_credit(cost);
  co_return true;
}

void CreditAccount::suspend_pacing() { pacing_resume_time_ = get_time() + kPacingSuspension; }

void CreditAccount::withdraw_credit(uint64_t cost) {
  use_time_ = get_time();
  balance_ -= cost;
  if (request_size_ > kMinRequestSize && balance_ < request_size_) {
    start_request(request_size_);
  }
}

void CreditAccount::start_request(uint64_t size) {
  if (request_.empty()) {
    request_.spawn(request_credit(size));
  }
}

Task<> CreditAccount::request_credit(uint64_t size) {
  wire::CreditRequest request;
  *request.mutable_holder() = holder_;
  request.set_traffic_class(wire::TRAFFIC_CLASS_WRITEBACK);
  request.set_byte_count(size);
  const TimePoint send_time = get_time();
  // Bulk appends wait for this request, so no other traffic would reveal that the connection is dead.
  TaskScope connection_monitor;
  connection_monitor.spawn(shard_.monitor_connection(kBulkChannel));
  // The request queues behind the earlier bulk records, so a replica's link paces them as its device does.
  const auto reply = co_await shard_.call(wire::kRequestCredit, request, kBulkChannel, kCreditTimeout);
  answered_.notify_all();
  if (!reply) {
    ++failure_count_;
    co_return;
  }
  const TimePoint now = get_time();
  const bool is_streaming = std::exchange(grant_time_, now) >= now - kIdleTimeout;
  if (now - send_time > shard_.get_round_trip_time() + kMaxUncontendedDelay) {
    request_size_ = kMinRequestSize;
  } else if (is_streaming && waiting_cost_ > balance_) {
    request_size_ = std::min(2 * request_size_, kMaxRequestSize);
  }
  balance_ += size;
}

}  // namespace handoff::replication
