#include "controller/state/capacity_reservations.h"

namespace handoff::controller {
namespace {

int64_t get_memory_bytes(const CapacityReservations::Claim& claim) {
  return claim.group->demand.memory_bytes;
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
  if (std::ranges::adjacent_find(all_claims, std::not_equal_to(), get_memory_bytes) == all_claims.end()) {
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
    std::ranges::sort(claims, std::greater(), get_memory_bytes);
    for (const Claim& claim : claims) {
      const auto best_fit = std::find_if(open_hosts.lower_bound(get_memory_bytes(claim)), open_hosts.end(),
                                         [&](const auto& entry) {
                                           return claim.policy->accepts_host(*entry.second) &&
                                                  check_destination(*entry.second, claim.group->demand) &&
                                                  check_compatibility(*entry.second, claim.group->demand);
                                         });
      if (best_fit == open_hosts.end()) {
        is_complete = false;
        continue;
      }
      const Host& host = *open_hosts.extract(best_fit).mapped();
      host_names_[claim.group->get_id()] = host.get_name();
      ReservedLoad& reserved = reserved_loads_[host.get_name()];
      ++reserved.vm_count;
      reserved.memory_bytes += get_memory_bytes(claim);
      if (has_capacity(host, {.vm_count = reserved.vm_count + 1})) {
        open_hosts.emplace(get_free_memory_bytes(host) - reserved.memory_bytes, &host);
      }
    }
  }
  return is_complete;
}

void CapacityReservations::release_reservation(const Group& group) {
  if (const auto node = host_names_.extract(group.get_id())) {
    ReservedLoad& reserved = reserved_loads_.at(node.mapped());
    --reserved.vm_count;
    reserved.memory_bytes -= group.demand.memory_bytes;
  }
}

bool CapacityReservations::has_unreserved_capacity(const Host& host, const Group& group) const {
  const auto reserved = reserved_loads_.find(host.get_name());
  const auto own_host = host_names_.find(group.get_id());
  if (reserved == reserved_loads_.end() ||
      (own_host != host_names_.end() && own_host->second == host.get_name())) {
    return true;
  }
  return has_capacity(host, {.vm_count = reserved->second.vm_count + 1,
                             .memory_bytes = reserved->second.memory_bytes + group.demand.memory_bytes});
}

}  // namespace handoff::controller
