#pragma once

#include "controller/metadata/lease_keeper.h"

namespace handoff::controller {

// Its value is a stored::CatalogMarker.
inline constexpr char kCatalogMarkerKey[] = "/handoff/catalog";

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

  // Both must precede acquire_leadership. The first adds a key that lasts as long as the registration.
  // Without the second, the caller's event loop renews the lease.
  void add_registration(Entry entry) { registrations_.push_back(std::move(entry)); }
  void set_lease_runner(LeaseRunner runner) { lease_runner_ = std::move(runner); }

  // Registers the controller and waits until it is the leader. If replaces_own_name is set, it deposes a
  // leader of the same name at once, because that is an earlier process of this controller. Until there
  // is a catalog, it does not campaign while a controller of version 0.2 is registered.
  Task<Result<>> acquire_leadership(bool replaces_own_name);
  Task<Error> wait_until_lost() const { return loss_.wait(); }
  // Ends the leadership as a loss does. release_lease must follow.
  void resign(Error cause) { loss_.set_value(std::move(cause)); }
  bool is_lost() const { return loss_.is_ready() || !lease_; }
  // Whether etcd cannot have expired the lease yet. A loss is learned only later, and without one the lease
  // can become valid again.
  bool is_lease_valid() const { return !is_lost() && lease_->is_valid(); }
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
  // Also returns if the leader has this controller's name.
  Task<Result<>> wait_until_leaderless();
  std::string format_leader_value(uint64_t commit_count) const;

  MetadataStore& store_;
  std::string name_;
  std::string address_;
  std::string description_;
  int64_t lease_id_ = 0;
  std::vector<Entry> registrations_;
  LeaseRunner lease_runner_ = [this](LeaseFunction function) -> Task<Result<>> {
    co_return co_await function(store_);
  };
  uint64_t commit_count_ = 0;
  Semaphore commit_mutex_{1};
  Future<Error> loss_;
  std::optional<LeaseKeeper> lease_;
};

}  // namespace handoff::controller
