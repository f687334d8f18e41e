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

int64_t get_free_memory_bytes(const Host& host) {
  const uint64_t capacity = host.record.vm_memory_capacity_bytes();
  return (capacity == 0 ? INT64_MAX : std::min<uint64_t>(capacity, INT64_MAX)) - host.load.memory_bytes;
}

}  // namespace

void CapacityReservations::reserve_capacity(const HostMap& hosts, std::vector<Claims> claims_by_drain) {
  Claims all_claims;
  for (const Claims& claims : claims_by_drain) {
    all_claims.insert(all_claims.end(), claims.begin(), claims.end());
  }
  if (std::ranges::all_of(all_claims, [&](const Claim& claim) {
        return get_packing_rank(claim) == std::pair(get_memory_bytes(all_claims.front()), size_t{0});
      })) {
    *this = {};
  } else if (!pack_claims(hosts, {std::move(all_claims)}) && claims_by_drain.size() > 1) {
    pack_claims(hosts, std::move(claims_by_drain));
  }
}

bool CapacityReservations::pack_claims(const HostMap& hosts, std::vector<Claims> claims_by_priority) {
  *this = {};
  std::vector<const PlacementPolicy*> policies;
  for (const Claims& claims : claims_by_priority) {
    for (const Claim& claim : claims) {
      if (policies.empty() || policies.back() != claim.policy) {
        policies.push_back(claim.policy);
      }
    }
  }
  // By unreserved memory. Every claim would have to skip a host that no policy accepts.
  std::multimap<int64_t, const Host*> open_hosts;
  for (const auto& [name, host] : hosts) {
    if (has_capacity(*host, {.vm_count = 1}) &&
        std::ranges::any_of(policies, [&](const auto* policy) { return policy->accepts_host(*host); })) {
      open_hosts.emplace(get_free_memory_bytes(*host), host.get());
    }
  }
  bool is_complete = true;
  for (Claims& claims : claims_by_priority) {
    std::ranges::sort(claims, std::greater(), get_packing_rank);
    for (const Claim& claim : claims) {
      const ResourceRequest demand = get_migration_demand(hosts, *claim.group);
      const auto best_fit = std::find_if(
          open_hosts.lower_bound(get_memory_bytes(claim)), open_hosts.end(), [&](const auto& entry) {
            return claim.policy->accepts_host(*entry.second) && check_destination(*entry.second, demand) &&
                   check_compatibility(*entry.second, demand) &&
                   !has_conflicting_reservation(*entry.second, demand);
          });
      if (best_fit == open_hosts.end()) {
        is_complete = false;
        continue;
      }
      const Host& host = *open_hosts.extract(best_fit).mapped();
      reservations_[claim.group->get_id()] = {host.get_name(), demand};
      ReservedLoad& reserved = reserved_loads_[host.get_name()];
      ++reserved.vm_count;
      reserved.memory_bytes += get_memory_bytes(claim);
      reserved.anti_affinity_groups.insert(demand.anti_affinity_groups.begin(),
                                           demand.anti_affinity_groups.end());
      if (has_capacity(host, {.vm_count = reserved.vm_count + 1})) {
        open_hosts.emplace(get_free_memory_bytes(host) - reserved.memory_bytes, &host);
      }
    }
  }
  return is_complete;
}

void CapacityReservations::release_reservation(const Group& group) {
  if (const auto node = reservations_.extract(group.get_id())) {
    const auto& [host_name, demand] = node.mapped();
    ReservedLoad& reserved = reserved_loads_.at(host_name);
    --reserved.vm_count;
    reserved.memory_bytes -= demand.memory_bytes;
    for (const std::string& name : demand.anti_affinity_groups) {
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

}  // namespace handoff::controller
