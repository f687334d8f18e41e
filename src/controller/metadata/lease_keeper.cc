#include "controller/metadata/lease_keeper.h"

#include "base/common/units.h"
#include "base/io/combinators.h"

namespace handoff::controller {
namespace {

constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kRenewalRetryInterval = 100ms;

}  // namespace

LeaseKeeper::LeaseKeeper(const LeaseRunner& runner, int64_t lease_id, TimePoint grant_time,
                         Future<Error> loss) {
  times_->renewal_time = grant_time;
  times_->holder_time = get_time();
  tasks_.spawn([this, runner, lease_id, loss = std::move(loss)]() -> Task<> {
    loss.set_value((co_await runner(std::bind_front(renew_until_lost, times_, lease_id))).error());
  });
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(kRenewalInterval);
      times_->holder_time = get_time();
    }
  });
}

// Returns only an error.
Task<Result<>> LeaseKeeper::renew_until_lost(std::shared_ptr<Times> times, int64_t lease_id,
                                             MetadataStore& store) {
  for (Duration delay = kRenewalInterval;;) {
    co_await sleep_for(delay);
    const TimePoint send_time = get_time();
    if (send_time > times->holder_time.load() + kMaxHolderStallDuration) {
      co_return make_error(ErrorCode::kTimeout, "the controller's event loop has not run for {}",
                           format_duration(kMaxHolderStallDuration));
    }
    const TimePoint deadline = times->renewal_time.load() + kMaxLeaseRenewalGap;
    const Result<> renewal = co_await run_with_timeout(
        store.renew_lease(lease_id), std::max<Duration>(0s, deadline - send_time), "lease renewal");
    if (renewal) {
      times->renewal_time = send_time;
    } else if (renewal.error().code == ErrorCode::kNotFound ||
               get_time() + kRenewalRetryInterval >= deadline) {
      co_return renewal;
    }
    delay = renewal ? kRenewalInterval : kRenewalRetryInterval;
  }
}

}  // namespace handoff::controller
