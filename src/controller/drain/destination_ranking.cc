#include "controller/drain/destination_ranking.h"

#include "api/rollout_state.h"
#include "controller/drain/drain_report.h"

namespace handoff::controller {
namespace {

// The preferences distinguish only pending hosts, done hosts and the others.
std::vector<v1::RolloutHostState> list_preference_states(const v1::Rollout& rollout) {
  std::vector<v1::RolloutHostState> states;
  for (const v1::RolloutHost& host : rollout.hosts()) {
    const bool is_ranked =
        host.state() == v1::ROLLOUT_HOST_STATE_PENDING || host.state() == v1::ROLLOUT_HOST_STATE_DONE;
    states.push_back(is_ranked ? host.state() : v1::ROLLOUT_HOST_STATE_DRAINING);
  }
  return states;
}

}  // namespace

void add_rollout_preferences(const v1::Rollout& rollout, const HostMap& hosts, PlacementPolicy& policy) {
  // The operator's own preferences take precedence over hosts that the rollout does not cover.
  std::set<std::string> names;
  if (policy.preferred_hosts.empty()) {
    for (const auto& [name, host] : hosts) {
      names.insert(names.end(), name);
    }
  }
  for (const v1::RolloutHost& host : rollout.hosts()) {
    if (host.state() == v1::ROLLOUT_HOST_STATE_DONE) {
      names.insert(host.name());
    } else {
      names.erase(host.name());
    }
  }
  policy.preferred_hosts.merge(names);
  const std::vector<int> indexes = rollout::list_pending_indexes(rollout, rollout::kHostRole);
  for (int rank = static_cast<int>(indexes.size()); const int index : indexes) {
    policy.avoidance_ranks[rollout.hosts(index).name()] = rank--;
  }
}

DestinationRanking::DestinationRanking(Inventory& inventory, const v1::DrainRequest& request)
    : inventory_(inventory), rollout_name_(request.rollout()), policy_(make_placement_policy(request)) {}

HostSelector& DestinationRanking::get_selector() {
  const auto entry = inventory_.rollouts.find(rollout_name_);
  const v1::Rollout* const rollout = entry == inventory_.rollouts.end() ? nullptr : &entry->second.record;
  if (rollout != nullptr && std::exchange(rollout_revision_, rollout->revision()) != rollout->revision()) {
    if (auto states = list_preference_states(*rollout); states != preference_states_) {
      preference_states_ = std::move(states);
      selector_.reset();
    }
  }
  if (!selector_) {
    PlacementPolicy policy = policy_;
    if (rollout != nullptr) {
      add_rollout_preferences(*rollout, inventory_.hosts, policy);
    }
    selector_.emplace(inventory_.hosts, inventory_.watch_hosts(), std::move(policy));
  }
  return *selector_;
}

std::shared_ptr<DestinationRanking> DestinationRankings::share_ranking(Inventory& inventory,
                                                                       v1::DrainRequest request) {
  std::erase_if(rankings_, [](const auto& entry) { return entry.second.expired(); });
  request.clear_hosts();
  request.clear_selector();
  std::weak_ptr<DestinationRanking>& entry = rankings_[request.SerializeAsString()];
  auto ranking = entry.expired() ? std::make_shared<DestinationRanking>(inventory, request) : entry.lock();
  entry = ranking;
  return ranking;
}

}  // namespace handoff::controller
