#include "controller/placement/capacity_reservations.h"

namespace handoff::controller {
namespace {

int64_t get_memory_bytes(const CapacityReservations::Claim& claim) {
  return claim.group->demand.memory_bytes;
}

// Claims with a higher value are packed first.
std::pair<int64_t, size_t> get_packing_rank(const CapacityReservations::Claim& claim) {
  return {get_memory_bytes(claim), claim.group->demand.anti_affinity_groups.size()};
}

// The sort is stable, so that successive packings omit the same VMs. It reads each group only once.
void sort_claims(CapacityReservations::Claims& claims) {
  std::map<std::pair<int64_t, size_t>, CapacityReservations::Claims, std::greater<>> claims_by_rank;
  for (const CapacityReservations::Claim& claim : claims) {
    claims_by_rank[get_packing_rank(claim)].push_back(claim);
  }
  claims.clear();
  for (const auto& [rank, equal_claims] : claims_by_rank) {
    claims.insert(claims.end(), equal_claims.begin(), equal_claims.end());
  }
}

int64_t get_free_memory_bytes(const Host& host) {
  const uint64_t capacity = host.record.vm_memory_capacity_bytes();
  return (capacity == 0 ? INT64_MAX : std::min<uint64_t>(capacity, INT64_MAX)) - host.load.memory_bytes;
}

}  // namespace

// The hosts that have a free VM slot, by zone and by unreserved memory.
class CapacityReservations::OpenHosts {
 public:
  bool contains(const Host& host) const { return positions_.contains(&host); }
  bool has_host_with(int64_t memory_bytes) const {
    return std::ranges::any_of(hosts_by_zone_, [&](const auto& entry) {
      return !entry.second.empty() && entry.second.rbegin()->first >= memory_bytes;
    });
  }

  // A negative value removes the host.
  void set_unreserved_memory(const Host& host, int64_t memory_bytes) {
    HostsByMemory& hosts = hosts_by_zone_[host.record.zone()];
    if (const auto position = positions_.extract(&host)) {
      hosts.erase(position.mapped());
    }
    if (memory_bytes >= 0) {
      positions_[&host] = hosts.emplace(memory_bytes, &host);
    }
  }

  // Returns the allowed host that the VM leaves the least memory, or null. It is in preferred_zone if
  // possible.
  const Host* find_best_fit(int64_t memory_bytes, const std::string& preferred_zone,
                            const std::function<bool(const Host&)>& is_allowed) const {
    const Host* best_host = nullptr;
    std::pair<bool, int64_t> best_rank;
    for (const auto& [zone, hosts] : hosts_by_zone_) {
      const auto fit = std::find_if(hosts.lower_bound(memory_bytes), hosts.end(),
                                    [&](const auto& entry) { return is_allowed(*entry.second); });
      if (fit == hosts.end()) {
        continue;
      }
      const std::pair rank(!preferred_zone.empty() && zone != preferred_zone, fit->first);
      if (best_host == nullptr || rank < best_rank) {
        best_host = fit->second;
        best_rank = rank;
      }
    }
    return best_host;
  }

 private:
  using HostsByMemory = std::multimap<int64_t, const Host*>;

  std::map<std::string, HostsByMemory> hosts_by_zone_;
  std::map<const Host*, HostsByMemory::iterator> positions_;
};

void CapacityReservations::reserve_capacity(const HostMap& hosts, std::vector<Claims> claims_by_priority) {
  std::erase_if(claims_by_priority, std::mem_fn(&Claims::empty));
  Claims all_claims;
  for (Claims& claims : claims_by_priority) {
    all_claims.insert(all_claims.end(), claims.begin(), claims.end());
    sort_claims(claims);
  }
  if (std::ranges::all_of(all_claims, [&](const Claim& claim) {
        return !claim.is_restart &&
               get_packing_rank(claim) == std::pair(get_memory_bytes(all_claims.front()), size_t{0});
      })) {
    *this = {};
    return;
  }
  sort_claims(all_claims);
  std::ignore = pack_claims(hosts, {&all_claims, 1}, Locality::kPreferred, /*is_best_effort=*/false) ||
                pack_claims(hosts, {&all_claims, 1}, Locality::kIgnored, /*is_best_effort=*/false) ||
                pack_claims(hosts, claims_by_priority, Locality::kPreferred, /*is_best_effort=*/true) ||
                pack_claims(hosts, claims_by_priority, Locality::kIgnored, /*is_best_effort=*/true);
}

bool CapacityReservations::pack_claims(const HostMap& hosts, std::span<const Claims> claims_by_priority,
                                       Locality locality, bool is_best_effort) {
  *this = {};
  std::vector<const PlacementPolicy*> policies;
  for (const Claims& claims : claims_by_priority) {
    for (const Claim& claim : claims) {
      if (!contains_value(policies, claim.policy)) {
        policies.push_back(claim.policy);
      }
    }
  }
  // Every claim would have to skip a host that no policy accepts.
  OpenHosts open_hosts;
  for (const auto& [name, host] : hosts) {
    if (std::ranges::any_of(policies, [&](const auto* policy) { return policy->accepts_host(*host); })) {
      open_hosts.set_unreserved_memory(*host, get_unreserved_memory_bytes(*host));
    }
  }
  bool is_first_list_complete = true;
  for (const Claims& claims : claims_by_priority) {
    if (locality == Locality::kPreferred) {
      reserve_preferred_hosts(hosts, claims, open_hosts);
    }
    for (const Claim& claim : claims) {
      if (reserve_best_fit(hosts, claim, locality, open_hosts)) {
        continue;
      }
      is_complete_ = false;
      is_first_list_complete &= &claims != &claims_by_priority.front();
      if (!is_best_effort) {
        return false;
      }
    }
  }
  return is_first_list_complete;
}

void CapacityReservations::reserve_preferred_hosts(const HostMap& hosts, const Claims& claims,
                                                   OpenHosts& open_hosts) {
  for (const Claim& claim : claims) {
    const bool may_fit = claim.is_restart && open_hosts.has_host_with(get_memory_bytes(claim));
    const auto entry = may_fit ? hosts.find(claim.group->record.preferred_host()) : hosts.end();
    if (entry != hosts.end() && open_hosts.contains(*entry->second) &&
        get_memory_bytes(claim) <= get_unreserved_memory_bytes(*entry->second) &&
        can_reserve(*entry->second, claim, get_boot_demand(*claim.group))) {
      add_reservation(*entry->second, *claim.group, open_hosts);
    }
  }
}

bool CapacityReservations::reserve_best_fit(const HostMap& hosts, const Claim& claim, Locality locality,
                                            OpenHosts& open_hosts) {
  const Group& group = *claim.group;
  if (const bool is_reserved = has_reservation(group);
      is_reserved || !open_hosts.has_host_with(get_memory_bytes(claim))) {
    return is_reserved;
  }
  ResourceRequest demand =
      claim.is_restart ? get_boot_demand(hosts, group) : get_migration_demand(hosts, group);
  const auto find_host = [&] {
    return open_hosts.find_best_fit(demand.memory_bytes, locality == Locality::kPreferred ? demand.zone : "",
                                    [&](const Host& host) { return can_reserve(host, claim, demand); });
  };
  const Host* host = find_host();
  // As in HostSelector::select_host.
  if (host == nullptr && demand.is_boot && !demand.bridges.empty()) {
    demand.bridges.clear();
    host = find_host();
  }
  if (host != nullptr) {
    add_reservation(*host, group, open_hosts);
  }
  return host != nullptr;
}

bool CapacityReservations::can_reserve(const Host& host, const Claim& claim,
                                       const ResourceRequest& demand) const {
  return claim.policy->accepts_host(host) && !has_conflicting_reservation(host, demand) &&
         check_destination(host, demand) && check_compatibility(host, demand);
}

void CapacityReservations::add_reservation(const Host& host, const Group& group, OpenHosts& open_hosts) {
  const ResourceRequest& demand = group.demand;
  reservations_[group.get_id()] = {host.get_name(), demand.memory_bytes, demand.anti_affinity_groups};
  ReservedLoad& reserved = reserved_loads_[host.get_name()];
  ++reserved.vm_count;
  reserved.memory_bytes += demand.memory_bytes;
  reserved.anti_affinity_groups.insert(demand.anti_affinity_groups.begin(),
                                       demand.anti_affinity_groups.end());
  open_hosts.set_unreserved_memory(host, get_unreserved_memory_bytes(host));
}

void CapacityReservations::release_reservation(const Group& group) {
  if (const auto node = reservations_.extract(group.get_id())) {
    const auto& [host_name, memory_bytes, anti_affinity_groups] = node.mapped();
    ReservedLoad& reserved = reserved_loads_.at(host_name);
    --reserved.vm_count;
    reserved.memory_bytes -= memory_bytes;
    for (const std::string& name : anti_affinity_groups) {
      reserved.anti_affinity_groups.erase(name);
    }
  }
}

bool CapacityReservations::has_conflicting_reservation(const Host& host,
                                                       const ResourceRequest& demand) const {
  return std::ranges::any_of(demand.anti_affinity_groups, [&](const std::string& name) {
    const auto reserved = reserved_loads_.find(host.get_name());
    return reserved != reserved_loads_.end() && reserved->second.anti_affinity_groups.contains(name);
  });
}

bool CapacityReservations::has_unreserved_capacity(const Host& host, const Group& group) const {
  const auto reserved = reserved_loads_.find(host.get_name());
  const auto own_reservation = reservations_.find(group.get_id());
  if (reserved == reserved_loads_.end() ||
      (own_reservation != reservations_.end() && own_reservation->second.host_name == host.get_name())) {
    return true;
  }
  return !has_conflicting_reservation(host, group.demand) &&
         has_capacity(host, {.vm_count = reserved->second.vm_count + 1,
                             .memory_bytes = reserved->second.memory_bytes + group.demand.memory_bytes});
}

int64_t CapacityReservations::get_unreserved_memory_bytes(const Host& host) const {
  const auto entry = reserved_loads_.find(host.get_name());
  const bool is_reserved = entry != reserved_loads_.end();
  if (!has_capacity(host, {.vm_count = 1 + (is_reserved ? entry->second.vm_count : 0)})) {
    return -1;
  }
  return get_free_memory_bytes(host) - (is_reserved ? entry->second.memory_bytes : 0);
}

void SharedReservations::update_reservations(const HostMap& hosts) {
  std::vector<CapacityReservations::Claims> claims = list_drain_claims();
  std::ranges::move(list_restart_claims(), std::back_inserter(claims));
  capacity.reserve_capacity(hosts, std::move(claims));
  is_outdated = false;
}

}  // namespace handoff::controller
