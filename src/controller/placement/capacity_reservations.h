#pragma once

#include <span>

#include "controller/state/host_placement.h"

namespace handoff::controller {

// Keeps capacity on some host for each VM that drains have yet to move, or that waits for a restart. A VM may
// go to any host where it takes no capacity that is reserved for another, so spreading small VMs cannot
// strand a large one.
class CapacityReservations {
 public:
  struct Claim {
    const Group* group = nullptr;
    const PlacementPolicy* policy = nullptr;
    bool is_restart = false;
  };
  using Claims = std::vector<Claim>;

  // Replaces all reservations by a best-fit-decreasing packing, which keeps VMs in their zones and restarts
  // on their preferred hosts unless that omits a VM. If every packing does, earlier lists have priority.
  // Drains of VMs of one size without anti-affinity groups need no reservations, and get none.
  void reserve_capacity(const HostMap& hosts, std::vector<Claims> claims_by_priority);
  void release_reservation(const Group& group);

  // Whether the last packing has omitted no claim.
  bool is_complete() const { return is_complete_; }
  bool has_reservation(const Group& group) const { return reservations_.contains(group.get_id()); }
  // Precondition: has_reservation(group).
  const std::string& get_reserved_host(const Group& group) const {
    return reservations_.at(group.get_id()).host_name;
  }
  bool has_unreserved_capacity(const Host& host, const Group& group) const;
  // Returns the memory of the largest VM that fits beside the host's reservations, or a negative value.
  int64_t get_unreserved_memory_bytes(const Host& host) const;

 private:
  class OpenHosts;
  enum class Locality { kPreferred, kIgnored };
  struct Reservation {
    std::string host_name;
    // Both as they were at the reservation.
    int64_t memory_bytes = 0;
    std::vector<std::string> anti_affinity_groups;
  };
  struct ReservedLoad {
    int64_t vm_count = 0;
    int64_t memory_bytes = 0;
    std::set<std::string> anti_affinity_groups;
  };

  bool has_conflicting_reservation(const Host& host, const ResourceRequest& demand) const;
  bool can_reserve(const Host& host, const Claim& claim, const ResourceRequest& demand) const;
  void add_reservation(const Host& host, const Group& group, OpenHosts& open_hosts);
  // Both add to the reservations. The second returns whether the claim has one.
  void reserve_preferred_hosts(const HostMap& hosts, const Claims& claims, OpenHosts& open_hosts);
  bool reserve_best_fit(const HostMap& hosts, const Claim& claim, Locality locality, OpenHosts& open_hosts);
  // Replaces the reservations, and returns whether every claim of the first list got one. Unless
  // is_best_effort, it ends at the first claim that gets none. Precondition: each list is in packing order.
  bool pack_claims(const HostMap& hosts, std::span<const Claims> claims_by_priority, Locality locality,
                   bool is_best_effort);

  bool is_complete_ = true;
  // The key is the group ID.
  std::map<GroupId, Reservation> reservations_;
  // The key is the host's name.
  std::map<std::string, ReservedLoad> reserved_loads_;
};

// The capacity reservations of all drains and restarts. Drains have priority, so a zone's loss stops none.
struct SharedReservations {
  // Returns claims in descending priority.
  using ClaimSource = std::function<std::vector<CapacityReservations::Claims>()>;

  void update_reservations(const HostMap& hosts);

  CapacityReservations capacity;
  // A VM lacks a reservation that it may need.
  bool is_outdated = false;
  ClaimSource list_drain_claims;
  ClaimSource list_restart_claims;
};

}  // namespace handoff::controller
