#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "controller/context/context.h"

namespace handoff::controller {

// Whether the process that sent `status` is the recorded one, or has adopted or killed that one's guests.
bool is_successor(const stored::Host& record, const wire::HostStatus& status);

// Bounds the time for which the guests of each host may execute without a storage lease. That can exceed
// the host's timeout: the lease may stem from another leader, from a record that the catalog has lost, or
// from a process whose guests the current one does not know. A long lease is granted only once the host's
// record has RUN_LEASE_BOUND_LONG, so a new leader assumes none for a host with RUN_LEASE_BOUND_SHORT.
// specs/lease_guest.pml checks these rules.
class RunLeases {
 public:
  explicit RunLeases(const TermContext& context);

  // Once this many batches are durable, the next leader knows the durations of this one's grants.
  uint64_t get_duration_batch_count() const { return duration_batch_count_; }
  // Precondition: `record` does not reflect `status` yet.
  void record_report(const stored::Host& record, const wire::HostStatus& status);
  // The servers remember the durations of earlier leaders, which the catalog may have lost.
  void record_storage_report(const wire::StorageStatus& status);
  void record_grant(const std::string& host_name, Duration duration);
  // Returns the bound that the host's record must have before `status` is answered.
  // Precondition: record_report has been called with `status`.
  stored::RunLeaseBound get_bound(const wire::HostStatus& status) const;

  // For any guest of the host, which need not have a record.
  TimePoint get_end_time(const std::string& host_name) const;
  // For any guest of any host that has not reported in this term.
  TimePoint get_inherited_end_time() const { return inherited_end_time_; }
  // For the guests that are unknown to the recorded process.
  TimePoint get_orphan_end_time(const std::string& host_name) const;

 private:
  struct Lease {
    TimePoint end_time;
    TimePoint orphan_end_time;
  };

  Lease get_lease(const std::string& host_name) const;
  void save_durations(Duration duration, Duration restart_duration);

  Inventory& inventory_;
  // The longest lease that this leader grants to a host that is not restarting.
  const Duration max_short_duration_;
  TimePoint term_start_time_ = get_time();
  // The ends of the leases that earlier leaders may have granted for a report, and for any cause.
  TimePoint inherited_report_end_time_;
  TimePoint inherited_end_time_;
  uint64_t duration_batch_count_ = 0;
  // Of the hosts that have reported in this term.
  boost::unordered_flat_map<std::string, Lease> leases_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
