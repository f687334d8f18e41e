#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// A VM stays on a host that is done, or that the rollout does not cover, so `policy` prefers those. On a
// pending host it moves again, and the later that is, the more likely a done host has capacity for it.
void add_rollout_preferences(const v1::Rollout& rollout, const HostMap& hosts, PlacementPolicy& policy);

// The hosts in their order as the destinations of a drain. It follows the progress of the drain's rollout.
class DestinationRanking {
 public:
  DestinationRanking(Inventory& inventory, const v1::DrainRequest& request);

  // Without the rollout's preferences.
  const PlacementPolicy& get_policy() const { return policy_; }
  // The result is valid until the caller suspends.
  HostSelector& get_selector();

 private:
  Inventory& inventory_;
  const std::string rollout_name_;
  const PlacementPolicy policy_;
  // What selector_ was created from.
  uint64_t rollout_revision_ = 0;
  std::vector<v1::RolloutHostState> preference_states_;
  std::optional<HostSelector> selector_;
};

// Gives one ranking to all drains that differ only in their hosts, as those of a rollout do. With one for
// each drain, every migration would update as many rankings as the wave has hosts.
class DestinationRankings {
 public:
  std::shared_ptr<DestinationRanking> share_ranking(Inventory& inventory, v1::DrainRequest request);

 private:
  // The key is the serialized request.
  std::map<std::string, std::weak_ptr<DestinationRanking>> rankings_;
};

}  // namespace handoff::controller
