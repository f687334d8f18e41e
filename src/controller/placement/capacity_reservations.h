#pragma once

#include "controller/state/host_placement.h"

namespace handoff::controller {

// Keeps capacity on some host for each VM that drains have yet to move. A VM may go to any host where it
// takes no capacity that is reserved for another, so spreading small VMs cannot strand a large one.
class CapacityReservations {
 public:
  struct Claim {
    const Group* group = nullptr;
    const PlacementPolicy* policy = nullptr;
  };
  using Claims = std::vector<Claim>;

  // Replaces all reservations by a best-fit-decreasing packing. If that omits a VM, earlier drains have
  // priority. VMs of one size without anti-affinity groups need no reservations, and get none.
  void reserve_capacity(const HostMap& hosts, std::vector<Claims> claims_by_drain);
  void release_reservation(const Group& group);

  bool has_reservation(const Group& group) const { return reservations_.contains(group.get_id()); }
  bool has_unreserved_capacity(const Host& host, const Group& group) const;

 private:
  struct Reservation {
    std::string host_name;
    // As it was at the reservation.
    ResourceRequest demand;
  };
  struct ReservedLoad {
    int64_t vm_count = 0;
    int64_t memory_bytes = 0;
    std::set<std::string> anti_affinity_groups;
  };

  bool has_conflicting_reservation(const Host& host, const ResourceRequest& demand) const;
  // Returns whether every claim got a reservation.
  bool pack_claims(const HostMap& hosts, std::vector<Claims> claims_by_priority);

  // The key is the group ID.
  std::map<GroupId, Reservation> reservations_;
  // The key is the host's name.
  std::map<std::string, ReservedLoad> reserved_loads_;
};

}  // namespace handoff::controller
