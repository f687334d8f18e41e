#pragma once

#include "controller/drain/drain_preparer.h"
#include "controller/drain/host_drain.h"
#include "controller/drain/source_queue.h"
#include "controller/host/host_registry.h"

namespace handoff::controller {

inline constexpr size_t kMaxFinishedDrainCount = 100;
inline constexpr uint32_t kDefaultMaxAttempts = 8;

// Runs the active drains. Whenever a migration slot may have become free, it gives it to the draining host
// that has the fewest migrations. It examines a host only when that has changed or its timer has expired.
class DrainScheduler {
 public:
  DrainScheduler(const TermContext& context, HostClient& host_client, const HostRegistry& host_registry,
                 MigrationManager& migrations, SharedReservations& reservations);

  // `co_await` yields false if no drain starts or ends before `deadline`.
  [[nodiscard]] Waiter wait_for_start_or_end(TimePoint deadline) {
    return started_or_ended_.wait_until(deadline);
  }

  // Returns a running drain of the same hosts instead, unless the request has other options.
  // Preconditions: request.hosts exist and are sorted, and the defaults are filled in.
  Result<std::shared_ptr<Drain>> start_drain(const v1::DrainRequest& request,
                                             const std::string& requested_by);
  // Cancels the drain's migrations. It then ends in `state`, unless every host is empty by then.
  void stop_drain(Drain& drain, v1::DrainState state, const std::string& cancelled_by = "");
  Task<> wait_for_end(std::shared_ptr<Drain> drain, TimePoint deadline);
  // Precondition: the drain is not active.
  void record_migration_end(const v1::Migration& migration);
  // Withdraws is_safe_to_reboot in the active drains that have finished with the host.
  void record_uncordon(const std::string& host_name);

  v1::Drain describe_drain(const Drain& drain) const;
  // Fails if an active drain has not finished with the host.
  Result<> check_not_draining(const std::string& host_name) const;
  size_t get_active_count() const { return active_drains_.size(); }

 private:
  struct ActiveDrain {
    ActiveDrain(Inventory& inventory, SharedReservations& reservations, DestinationRankings& rankings,
                std::shared_ptr<Drain> activated_drain);

    std::shared_ptr<Drain> drain;
    DrainDestinations destinations;
    TimePoint deadline = kNoDeadline;
    uint64_t counted_base_read_bytes = 0;
    TimePoint activation_time = get_time();
    uint64_t initial_other_writeback_bytes = 0;
    // The hosts that are not finished.
    std::map<std::string, HostDrain> hosts;
    // The hosts that have a free slot. Between iterations, they wait for a destination. The key is their
    // zone, whose busy destinations must not delay the other zones.
    std::map<std::string, SourceQueue> sources;
  };

  void activate_drain(const std::shared_ptr<Drain>& drain);
  // Drains the hosts again that were uncordoned after `drain` had finished with them.
  Result<> restart_uncordoned_hosts(const std::shared_ptr<Drain>& drain);
  HostDrain* find_host_drain(const v1::Migration& migration);
  Task<> schedule_forever();
  // Lowers wake_time to the time of an update that it postpones.
  void update_reservations(TimePoint& wake_time);
  std::vector<CapacityReservations::Claims> list_claims() const;
  void examine_all_hosts(const Drain& drain);
  void update_source(ActiveDrain& active, const std::string& name);
  void set_timer(const std::string& name, TimePoint wake_time);
  // Adds the hosts that it examines to examined_names.
  void start_migrations(HostNameSet& examined_names);
  void update_drain(ActiveDrain& active, const HostNameSet& examined_names);
  void finish_drain(const ActiveDrain& active);

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  const HostRegistry& host_registry_;
  MigrationManager& migrations_;
  Condition started_or_ended_;
  DrainPreparer preparer_{context_, host_client_};
  SharedReservations& reservations_;
  DestinationRankings rankings_;
  TimePoint next_reservation_time_ = TimePoint::min();
  std::map<DrainId, ActiveDrain> active_drains_;
  std::shared_ptr<HostNameSet> changed_names_ = inventory_.watch_hosts();
  // When each host must be examined again. An outdated entry only causes an extra examination.
  std::set<std::pair<TimePoint, std::string>> timers_;
  Condition drain_ended_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
