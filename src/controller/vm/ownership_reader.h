#pragma once

#include "controller/storage/log_manager.h"
#include "protocol/domain_pin.h"

namespace handoff::controller {

// What the replicas of an ownership log show.
struct LeaseState {
  bool is_detached = false;
  bool is_expired_at_quorum = false;
  Epoch promised_epoch;
  Epoch owner_epoch;
  std::string owner_name;
  wire::DomainPin pin;
  // The holder incarnations of the live leases, by host name. An empty name stands for an unknown holder.
  std::map<std::string, std::set<Incarnation>> holders;
};

// Reads a group's logs on storage. It changes nothing, and needs no lock.
class OwnershipReader {
 public:
  OwnershipReader(const Inventory& inventory, LogManager& logs) : inventory_(inventory), logs_(logs) {}

  LeaseState parse_leases(LogId log_id, const repair::ReplicaReplies& replies) const;
  // Returns the names of the holders of live leases.
  Task<Result<std::set<std::string>>> list_lease_holders(const Group& group);

  // Whether a quorum of the ownership log has a record above `epoch`.
  Task<bool> has_later_record(const Group& group, Epoch epoch);
  // Whether storage shows that the destination of that migration has become the owner.
  Task<Result<bool>> has_committed_resumption(const Group& group, MigrationId migration_id);

  // Raises the entries of `positions`, whose key is the log ID, to the ends of the group's data logs that
  // have a quorum. Returns whether an existing entry has risen.
  Task<bool> update_positions(const Group& group, std::map<LogId, wire::Position>& positions);

 private:
  const Inventory& inventory_;
  LogManager& logs_;
};

}  // namespace handoff::controller
