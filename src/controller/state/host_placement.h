#pragma once

#include <functional>

#include "base/common/result.h"
#include "controller/state/entities.h"

namespace handoff::controller {

struct PlacementPolicy {
  // If not empty, no other host is considered.
  std::set<std::string> allowed_hosts;
  std::set<std::string> preferred_hosts;
  std::set<std::string> excluded_hosts;
  // Ranked after all other hosts, and among themselves by the value, of which the lowest wins. It is
  // positive.
  std::map<std::string, int> avoidance_ranks;
  MigrationLimit incoming_limit;

  // Whether the host is up, not cordoned, and permitted by this policy.
  bool accepts_host(const Host& host) const;
};

// What applies to one VM, in addition to the policy.
struct PlacementHints {
  // The key is the host's name.
  std::map<std::string, int> failure_counts;
  std::string preferred_host;
  std::string excluded_host;
  // If set, a host must satisfy it.
  std::function<bool(const Host&)> is_allowed;
  // A host at the policy's incoming_limit ranks as not preferred.
  bool skips_busy_preferred_hosts = false;
  // Replaces the policy's limit for the best host, but not for the ranking.
  std::optional<MigrationLimit> incoming_limit;
};

// Whether `demand` is within the host's limits of VMs and memory.
bool has_capacity(const Host& host, const ResourceRequest& demand);

// Returns the host's VM count, or 64 times the used share of its memory if that is higher. `change` is added
// to its load first.
double compute_load_score(const Host& host, const ResourceRequest& change = {});

// Copies what placement reads, so that a plan can add its moves to the loads.
HostMap copy_hosts(const HostMap& hosts);

// Fails, naming the other VM, if the host has one that shares an anti-affinity group with `demand`.
Result<> check_anti_affinity(const Host& host, const ResourceRequest& demand);

// Returns the demand of a VM that is about to boot, and so does not depend on its previous boot.
ResourceRequest get_boot_demand(const Group& group);
// Likewise, with the zone of the VM's preferred host.
ResourceRequest get_boot_demand(const HostMap& hosts, const Group& group);
// Returns the demand of a group that is about to migrate from its owner.
ResourceRequest get_migration_demand(const HostMap& hosts, const Group& group);

// Fails, naming the cause, unless the host reports, reaches storage, is not cordoned, has capacity for
// `demand` and satisfies its anti-affinity groups. Unlike a selector, it accepts a host that is unhealthy
// because VMs have failed on it, and leaves the check of the bridges to the host, whose answer is current.
Result<> check_destination(const Host& host, const ResourceRequest& demand);

// Fails, naming the cause, unless the host satisfies the anti-affinity groups of `demand`, and its last
// report has the hardware and the bridges.
Result<> check_compatibility(const Host& host, const ResourceRequest& demand);

// Keeps the hosts that a policy accepts sorted by their rank as a destination.
class HostSelector {
 public:
  // `hosts` must outlive this object. Whoever adds, changes or erases a host adds its name to changed_names.
  HostSelector(const HostMap& hosts, std::shared_ptr<HostNameSet> changed_names, PlacementPolicy policy = {});
  HostSelector(const HostSelector&) = delete;
  HostSelector& operator=(const HostSelector&) = delete;

  // Returns the least loaded host with capacity; one that already has the base images counts as less loaded.
  // Before the load, it compares the failure counts, the hosts' backoff, and whether they are preferred,
  // avoided or in the demand's zone.
  // Fails with kLimitExceeded if the best hosts are all at incoming_limit, and with kFailedPrecondition if no
  // host has capacity. It takes logarithmic time for each changed host, and constant time for each better
  // host that lacks the memory, has failed, or has only some of several base images.
  // It selects only a compatible host, except that a boot falls back to hosts without the bridges.
  // Precondition: demand.vm_count is 1.
  Result<std::shared_ptr<Host>> select_host(const ResourceRequest& demand, const PlacementHints& hints = {});

 private:
  // The lowest rank wins.
  struct Rank {
    int failure_count = 0;
    bool is_in_backoff = false;
    bool is_not_preferred = false;
    bool is_avoided = false;
    bool is_in_other_zone = false;
    bool is_at_migration_limit = false;
    int avoidance_rank = 0;
    double score = 0;
    std::string_view name;

    auto operator<=>(const Rank&) const = default;
  };
  struct Entry {
    std::shared_ptr<Host> host;
    // For a VM without hints, zone or base images.
    Rank rank;
    std::string zone;
    // The keys of the rankings that contain the host.
    std::vector<VolumeId> ranking_keys;
  };
  using Ranking = std::map<Rank, const Entry*>;

  // No volume has this ID.
  static constexpr VolumeId kAnyImage{};

  Result<std::shared_ptr<Host>> select_compatible_host(const ResourceRequest& demand,
                                                       const PlacementHints& hints);
  void apply_changes();
  void erase_entry(const std::string& name);
  void add_entry(const std::string& name, const std::shared_ptr<Host>& host);

  const HostMap& hosts_;
  std::shared_ptr<HostNameSet> changed_names_;
  PlacementPolicy policy_;
  // The hosts that the policy accepts.
  std::map<std::string, Entry> entries_;
  // Those below their VM limit, by zone, and then by the volume ID of a base image that they have and under
  // kAnyImage.
  std::map<std::string, std::map<VolumeId, Ranking>> rankings_;
  std::set<std::pair<TimePoint, std::string>> backoff_ends_;
};

}  // namespace handoff::controller
