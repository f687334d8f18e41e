#pragma once

#include "controller/context/host_client.h"
#include "controller/vm/run_leases.h"

namespace handoff::controller {

enum class GracePeriods { kApply, kSkip };

// Decides when a group may be taken from a host that has not detached it. Expired leases make a takeover
// safe, but after a network outage they have also expired for every host that is about to return.
class TakeoverGate {
 public:
  TakeoverGate(const TermContext& context, HostClient& host_client, const RunLeases& run_leases)
      : context_(context),
        inventory_(context.inventory),
        host_client_(host_client),
        run_leases_(run_leases) {}

  // Succeeds if the host is unknown, confirms that it does not hold the group, or has been down long enough.
  // For a VM, every run lease under which its guest may execute there must have ended as well.
  // Precondition: the caller holds the group's lock, and the group has an ownership log.
  Task<Result<>> check_takeover(Group& group, std::string host_name, GracePeriods grace_periods);
  // Succeeds if `group` has no VM, or no guest can execute on a host that has not reported in this term.
  Result<> check_inherited_run_leases(const Group& group) const;
  // The waits of an automatic restart that all VMs of a host share. Precondition: the host has timed out.
  Result<> check_host_waits(const Host& host);
  // If so, its waits do not end by themselves. Precondition: the host has timed out.
  bool has_vanished_with_most_hosts(const Host& host);
  // If the host does not answer, the takeovers of the next seconds need not each wait for a probe.
  // Precondition: check_host_waits has succeeded.
  Task<> probe_host(std::shared_ptr<Host> host);
  void notify_host_returned() { outages_expiry_time_ = TimePoint::min(); }

 private:
  // The hosts in service whose reports stopped at about the same time.
  struct Outage {
    size_t down_host_count = 0;
    // Without the empty hosts that may have failed long before this term.
    size_t recent_down_host_count = 0;
    TimePoint last_return_time = TimePoint::min();
  };

  Result<> check_waits(Group& group, const Host& host, GracePeriods grace_periods);
  Result<> check_outage_grace_periods(const Host& host);
  Result<> check_storage_grace_period(const Group& group, const Host& host) const;
  const Outage& find_outage(const Host& host);
  Task<bool> is_group_confirmed(const Group& group, const Host& host);

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  const RunLeases& run_leases_;
  // An outage may have caused the election, unless the cluster is new.
  TimePoint term_start_time_ = inventory_.hosts.empty() ? TimePoint::min() : get_time();
  // The key is the earliest start of an interruption in the outage.
  std::map<TimePoint, Outage> outages_;
  size_t reporting_host_count_ = 0;
  TimePoint outages_expiry_time_ = TimePoint::min();
  // When the last failure of probe_host expires, by host name.
  std::map<std::string, TimePoint> probe_expiry_times_;
};

}  // namespace handoff::controller
