#pragma once

#include <map>
#include <set>

#include "controller/metadata/leader_election.h"
#include "protocol/witnesses.h"

namespace handoff::controller {

// Witnesses of storage servers in etcd, outside the catalog. They prove a rollback also to the next leader
// when the catalog cannot store them. An outdated witness is harmless.
class WitnessCache {
 public:
  explicit WitnessCache(LeaderElection& election) : election_(election) {}

  Task<Result<>> load_witnesses(MetadataStore& store);
  // Merges the stored witnesses of the server into `witnesses`.
  void copy_witnesses(ServerId server_id, wire::Witnesses& witnesses) const;
  // Merges `witnesses` into the stored ones, and writes those in the background if they have changed.
  void store_witnesses(ServerId server_id, const wire::Witnesses& witnesses);

 private:
  Task<> write_changed_witnesses();

  LeaderElection& election_;
  std::map<ServerId, wire::WitnessList> witnesses_;
  std::set<ServerId> changed_server_ids_;
  TaskScope writer_;
};

}  // namespace handoff::controller
