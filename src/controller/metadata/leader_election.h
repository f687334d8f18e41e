#pragma once

#include "base/io/sync.h"
#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

inline constexpr Duration kLeaderLeaseDuration = 5s;

// One controller's candidacy under one lease. Once the lease or the leadership is lost, it never returns:
// use a new object.
class LeaderElection {
 public:
  // list_controllers returns `description` as StoreMember::description.
  LeaderElection(MetadataStore& store, std::string name, std::string address, std::string description = "")
      : store_(store),
        name_(std::move(name)),
        address_(std::move(address)),
        description_(std::move(description)) {}

  // Registers the controller and waits until it is the leader. If replaces_own_name is set, it deposes a
  // leader of the same name at once, because that is an earlier process of this controller. Until there
  // is a catalog, it does not campaign while a controller of version 0.2 is registered.
  Task<Result<>> acquire_leadership(bool replaces_own_name);
  Task<Error> wait_until_lost() const { return loss_.wait(); }
  // Whether etcd cannot have expired the lease yet. A process that was frozen learns of a loss only later.
  bool is_lease_valid() const { return !loss_.is_ready() && get_time() < lease_expiry_time_; }
  // Lets a standby take over without waiting for the lease to expire.
  Task<> release_lease();

  // Applies up to kMaxTransactionMutationCount - 1 mutations exactly once, and only while this controller
  // is the leader. It retries until the leadership is lost. Calls run one at a time. Once one is
  // cancelled, the next may end the leadership.
  Task<Result<>> commit_as_leader(std::vector<Mutation> mutations);

  // Returns the controllers that have a live lease. It names this one as the leader.
  Task<Result<std::vector<StoreMember>>> list_controllers();

 private:
  Task<Result<>> wait_for_controller_upgrades();
  Task<> renew_lease_periodically();
  std::string format_leader_value(uint64_t commit_count) const;

  MetadataStore& store_;
  std::string name_;
  std::string address_;
  std::string description_;
  int64_t lease_id_ = 0;
  TimePoint lease_expiry_time_ = TimePoint::min();
  uint64_t commit_count_ = 0;
  Semaphore commit_mutex_{1};
  Future<Error> loss_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
