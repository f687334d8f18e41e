#include "controller/drain/drain_destinations.h"

namespace handoff::controller {
namespace {

// The wait for a free migration slot. Slots that stay occupied for longer belong to long migrations.
constexpr Duration kSlotTimeout = 2s;

}  // namespace

DrainDestinations::DrainDestinations(Inventory& inventory, SharedReservations& reservations,
                                     DestinationRankings& rankings, const v1::DrainRequest& request)
    : hosts_(inventory.hosts),
      reservations_(reservations),
      ranking_(rankings.share_ranking(inventory, request)),
      is_part_of_rollout_(!request.rollout().empty()) {}

Result<std::shared_ptr<Host>> DrainDestinations::select_host(const Group& group, PlacementHints hints,
                                                             TimePoint& wake_time) {
  hints.is_allowed = [&](const Host& host) {
    return reservations_.capacity.has_unreserved_capacity(host, group);
  };
  const ResourceRequest demand = get_migration_demand(hosts_, group);
  auto host = ranking_->get_selector().select_host(demand, hints);
  if (host || host.error().code != ErrorCode::kLimitExceeded) {
    reservations_.is_outdated |= !host;
    wait_start_time_.reset();
    return host;
  }
  wait_start_time_ = wait_start_time_.value_or(get_time());
  if (get_time() < *wait_start_time_ + kSlotTimeout) {
    wake_time = std::min(wake_time, *wait_start_time_ + kSlotTimeout);
    return host;
  }
  // In a rollout, a VM that goes to another host may have to move twice.
  hints.skips_busy_preferred_hosts = !is_part_of_rollout_;
  // Other drains must not stop this one completely. An explicit limit is also max_total, so it still holds.
  if (migration_count_ == 0) {
    hints.incoming_limit = {get_policy().incoming_limit.max_total, 2 * get_policy().incoming_limit.max_busy};
  }
  return ranking_->get_selector().select_host(demand, hints);
}

void DrainDestinations::record_start(const Group& group) {
  reservations_.capacity.release_reservation(group);
  ++migration_count_;
}

void DrainDestinations::record_end(bool is_completed) {
  reservations_.is_outdated |= !is_completed;
  --migration_count_;
}

}  // namespace handoff::controller
