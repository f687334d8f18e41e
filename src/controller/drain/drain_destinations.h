#pragma once

#include "controller/drain/destination_ranking.h"
#include "controller/placement/capacity_reservations.h"

namespace handoff::controller {

// Chooses the destinations of one drain's migrations.
class DrainDestinations {
 public:
  DrainDestinations(Inventory& inventory, SharedReservations& reservations, DestinationRankings& rankings,
                    const v1::DrainRequest& request);

  const PlacementPolicy& get_policy() const { return ranking_->get_policy(); }
  bool has_reservation(const Group& group) const { return reservations_.capacity.has_reservation(group); }

  // Fails like HostSelector::select_host. With kLimitExceeded, it lowers wake_time to the time at which a
  // retry may succeed although no host has changed.
  Result<std::shared_ptr<Host>> select_host(const Group& group, PlacementHints hints, TimePoint& wake_time);
  void record_start(const Group& group);
  void record_end(bool is_completed);

 private:
  const HostMap& hosts_;
  SharedReservations& reservations_;
  std::shared_ptr<DestinationRanking> ranking_;
  bool is_part_of_rollout_;
  size_t migration_count_ = 0;
  // Since when the best destination has had no free slot.
  std::optional<TimePoint> wait_start_time_;
};

}  // namespace handoff::controller
