#include "controller/metadata/leader_election.h"

#include <algorithm>

#include "base/common/log.h"
#include "base/io/combinators.h"

namespace handoff::controller {
namespace {

constexpr char kLeaderKey[] = "/handoff/leader";
// Never written.
constexpr char kAbsentKey[] = "/handoff/absent";
constexpr std::string_view kControllerPrefix = "/handoff/controllers/";
// Version 0.2 lacks this second registration.
constexpr std::string_view kCatalogReaderPrefix = "/handoff/catalog-readers/";
constexpr Duration kCampaignInterval = 50ms;
constexpr Duration kRetryInterval = 200ms;

}  // namespace

// Every transaction compares and advances commit_count, so a delayed duplicate has no effect.
std::string LeaderElection::format_leader_value(uint64_t commit_count) const {
  return fmt::format("{} {:x} {}", name_, lease_id_, commit_count);
}

Task<Result<>> LeaderElection::acquire_leadership(bool replaces_own_name) {
  const TimePoint grant_time = get_time();
  CO_ASSIGN_OR_RETURN(lease_id_, co_await store_.grant_lease(kLeaderLeaseDuration));
  lease_.emplace(lease_runner_, lease_id_, grant_time, loss_);

  // Unconditional, because the registration of an earlier lease can expire at any time.
  Transaction registration{kAbsentKey,
                           std::nullopt,
                           {{std::string(kControllerPrefix) + name_, address_, lease_id_},
                            {std::string(kCatalogReaderPrefix) + name_, description_, lease_id_}}};
  for (const Entry& entry : registrations_) {
    registration.mutations.push_back({entry.key, entry.value, lease_id_});
  }
  CO_RETURN_IF_ERROR(co_await store_.commit(registration));
  CO_RETURN_IF_ERROR(co_await wait_for_controller_upgrades());

  Transaction campaign{kLeaderKey, std::nullopt, {{kLeaderKey, format_leader_value(0), lease_id_}}};
  while (!loss_.is_ready()) {
    CO_ASSIGN_OR_RETURN(const auto leader, co_await store_.commit(campaign));
    if (leader == format_leader_value(0)) {
      co_return {};
    }
    const bool is_earlier_process = replaces_own_name && leader && leader->starts_with(name_ + ' ');
    campaign.expected_value = is_earlier_process ? leader : std::nullopt;
    if (leader && !is_earlier_process) {
      CO_RETURN_IF_ERROR(co_await wait_until_leaderless());
    }
  }
  co_return Failure(co_await loss_.wait());
}

// Unlike a campaign, a read costs etcd no write to its log.
Task<Result<>> LeaderElection::wait_until_leaderless() {
  while (!loss_.is_ready()) {
    co_await sleep_for(kCampaignInterval);
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await store_.read_page(kLeaderKey, std::string(kLeaderKey) + '\0'));
    if (entries.empty() || entries.front().value.starts_with(name_ + ' ')) {
      break;
    }
  }
  co_return {};
}

// Its first term would create the catalog, and so leave the earlier version's controllers unable to lead.
Task<Result<>> LeaderElection::wait_for_controller_upgrades() {
  std::string logged_name;
  while (!loss_.is_ready()) {
    const std::string marker_key(kCatalogMarkerKey);
    CO_ASSIGN_OR_RETURN(const auto markers, co_await store_.read_page(marker_key, marker_key + '\0'));
    if (!markers.empty()) {
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const auto controllers, co_await list_controllers());
    const auto old_controller = std::ranges::find_if(
        controllers, [](const StoreMember& controller) { return !controller.description; });
    if (old_controller == controllers.end()) {
      co_return {};
    }
    if (std::exchange(logged_name, old_controller->name) != old_controller->name) {
      log_info("not campaigning until every controller is upgraded: old_controller={}", logged_name);
    }
    co_await sleep_for(kRetryInterval);
  }
  co_return Failure(co_await loss_.wait());
}

Task<> LeaderElection::release_lease() {
  lease_.reset();
  if (lease_id_ != 0) {
    // After a failure the lease expires by itself.
    std::ignore = co_await run_with_timeout(store_.revoke_lease(lease_id_), 1s, "lease revocation");
  }
}

Task<Result<>> LeaderElection::commit_as_leader(std::vector<Mutation> mutations) {
  const Semaphore::Permit lock = co_await commit_mutex_.acquire();
  Transaction transaction{kLeaderKey, format_leader_value(commit_count_), std::move(mutations)};
  const std::string next_value = format_leader_value(++commit_count_);
  transaction.mutations.push_back({kLeaderKey, next_value, lease_id_});
  const TimePoint deadline = get_time() + 2 * kMaxLeaseRenewalGap;
  while (!loss_.is_ready()) {
    const auto leader = co_await store_.commit(transaction);
    if (leader && *leader == next_value) {
      co_return {};
    }
    if (leader) {
      loss_.set_value({ErrorCode::kNotOwner, "the leader key is now " + leader->value_or("absent")});
    } else if (get_time() >= deadline) {
      loss_.set_value(leader.error());
    } else {
      co_await sleep_for(kRetryInterval);
    }
  }
  co_return Failure(co_await loss_.wait());
}

Task<Result<std::vector<StoreMember>>> LeaderElection::list_controllers() {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await read_prefix(store_, std::string(kControllerPrefix)));
  CO_ASSIGN_OR_RETURN(const auto readers, co_await read_prefix(store_, std::string(kCatalogReaderPrefix)));
  std::vector<StoreMember> controllers;
  for (const Entry& entry : entries) {
    const std::string name = entry.key.substr(kControllerPrefix.size());
    controllers.push_back({.name = name, .address = entry.value, .is_up = true, .is_leader = name == name_});
    const auto reader = std::ranges::find(readers, std::string(kCatalogReaderPrefix) + name, &Entry::key);
    if (reader != readers.end()) {
      controllers.back().description = reader->value;
    }
  }
  co_return controllers;
}

}  // namespace handoff::controller
