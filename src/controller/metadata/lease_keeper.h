#pragma once

#include <atomic>
#include <functional>

#include "base/io/sync.h"
#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// A standby takes over this long after the leader's last renewal.
inline constexpr Duration kLeaderLeaseDuration = 3s;
// The holder gives a lease up this long after its last renewal. etcd extends all leases when it elects its
// own leader, so a renewal can succeed after more than kLeaderLeaseDuration.
inline constexpr Duration kMaxLeaseRenewalGap = 5s;
// The renewals end if the holder's event loop has not run for this long.
inline constexpr Duration kMaxHolderStallDuration = 10s;

// Runs a function on the event loop that renews leases, with a store that belongs to that loop.
using LeaseFunction = std::function<Task<Result<>>(MetadataStore&)>;
using LeaseRunner = std::function<Task<Result<>>(LeaseFunction)>;

// Renews a lease until it is destroyed. If `runner` has its own thread, the work in the holder's event loop
// delays no renewal.
class LeaseKeeper {
 public:
  // The lease was requested at grant_time. `loss` receives the cause when it has ended or is given up.
  LeaseKeeper(const LeaseRunner& runner, int64_t lease_id, TimePoint grant_time, Future<Error> loss);

  // Whether etcd cannot have expired the lease yet.
  bool is_valid() const { return executor_.get_time() < times_->renewal_time.load() + kLeaderLeaseDuration; }

 private:
  // Shared by the two threads.
  struct Times {
    // When the last successful request was sent.
    std::atomic<TimePoint> renewal_time;
    std::atomic<TimePoint> holder_time;
  };

  static Task<Result<>> renew_until_lost(std::shared_ptr<Times> times, int64_t lease_id,
                                         MetadataStore& store);

  const Executor& executor_ = Executor::get_current();
  const std::shared_ptr<Times> times_ = std::make_shared<Times>();
  TaskScope tasks_;
};

}  // namespace handoff::controller
