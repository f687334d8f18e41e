#pragma once

#include <span>

#include "controller/state/inventory.h"

namespace handoff::controller {

// Counts the machines that run storage servers, up to max_count.
size_t count_storage_machines(const Inventory& inventory, size_t max_count = SIZE_MAX);

// Decides which storage servers can fail together. In a pool with at least three zones, two servers with
// zones do so if those are equal. Otherwise two servers with labels do so if their labels are equal, and any
// other two if they are on one machine. In a pool with only one machine, only zones and labels count.
class FailureDomains {
 public:
  explicit FailureDomains(const Inventory& inventory);

  // Whether the operator has declared that they are in one domain.
  bool have_same_label(const StorageServer& first, const StorageServer& second) const;
  bool are_in_same_domain(const StorageServer& first, const StorageServer& second) const;
  // Counts the other servers of peer_ids that are in the domain of `server`.
  size_t count_conflicts(const StorageServer& server, std::span<const ServerId> peer_ids) const;
  // Whether two members of `log` are in one domain.
  bool is_misplaced(const stored::Log& log) const;
  // With two machines, every replica set has two servers on one of them.
  bool has_two_machines() const { return machine_count_ == 2 && !uses_zones_; }

 private:
  bool have_zones(const StorageServer& first, const StorageServer& second) const;

  const Inventory& inventory_;
  // At most 3.
  const size_t machine_count_;
  const bool uses_zones_;
};

}  // namespace handoff::controller
