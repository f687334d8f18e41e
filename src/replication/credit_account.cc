#include "replication/credit_account.h"

namespace handoff::replication {
namespace {

constexpr Duration kCreditTimeout = 30s;
constexpr uint64_t kMaxAdvanceBytes = 4 * kMiB;
// A grant that takes longer than a round trip plus this delay indicates contention.
constexpr Duration kMaxUncontendedDelay = 2ms;
constexpr Duration kAdvanceValidity = 50ms;
constexpr Duration kPacingSuspension = 5s;

}  // namespace

bool CreditAccount::try_spend_in_advance(const wire::CreditRequest& request) {
  const uint64_t cost = std::max(request.byte_count(), (request.extent_count() + 1) * kSectorSize);
  if (get_time() >= advance_deadline_ || advance_bytes_ + cost > kMaxAdvanceBytes) {
    return false;
  }
  advance_bytes_ += cost;
  background_requests_.spawn([this, request, cost]() -> Task<> {
    co_await request_credit(request);
    advance_bytes_ -= cost;
  });
  return true;
}

Task<bool> CreditAccount::request_credit(wire::CreditRequest request) {
  const TimePoint send_time = get_time();
  const auto reply =
      co_await shard_.call(wire::kRequestCredit, std::move(request), kUrgentChannel, kCreditTimeout);
  const TimePoint now = get_time();
  const bool is_uncontended = reply && now - send_time <= shard_.get_round_trip_time() + kMaxUncontendedDelay;
  advance_deadline_ = is_uncontended ? now + kAdvanceValidity : now;
  co_return reply.has_value();
}

void CreditAccount::suspend_pacing() { pacing_resume_time_ = get_time() + kPacingSuspension; }

}  // namespace handoff::replication
