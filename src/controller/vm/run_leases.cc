#include "controller/vm/run_leases.h"

#include "protocol/cluster_id.h"
#include "protocol/run_lease.h"

namespace handoff::controller {
namespace {

// Hosts accept no longer lease.
constexpr Duration kMaxReportedDuration = 24h;

}  // namespace

bool is_successor(const stored::Host& record, const wire::HostStatus& status) {
  return record.incarnation() == 0 || record.incarnation() == status.incarnation() ||
         !status.has_predecessors() ||
         contains_value(status.predecessors().incarnations(), record.incarnation());
}

RunLeases::RunLeases(const TermContext& context)
    : inventory_(context.inventory),
      max_short_duration_(std::max(context.options.node_timeout, wire::kMaxUnrecordedRunLease)) {
  const ControllerOptions& options = context.options;
  const Duration duration = std::max(options.node_timeout, Duration(inventory_.cluster.run_lease_ns()));
  const Duration restart_duration =
      std::max(options.host_restart_timeout, Duration(inventory_.cluster.restart_run_lease_ns()));
  inherited_report_end_time_ = get_time() + std::max(duration, wire::kMaxUnrecordedRunLease);
  inherited_end_time_ = std::max(inherited_report_end_time_, get_time() + restart_duration);
  save_durations(duration, restart_duration);
  duration_batch_count_ = inventory_.get_batch_count();
  tasks_.spawn([this, &options]() -> Task<> {
    co_await sleep_until(inherited_end_time_);
    save_durations(options.node_timeout, options.host_restart_timeout);
  });
}

void RunLeases::save_durations(Duration duration, Duration restart_duration) {
  const stored::Cluster& cluster = inventory_.cluster;
  if (Duration(cluster.run_lease_ns()) != duration ||
      Duration(cluster.restart_run_lease_ns()) != restart_duration) {
    const auto record = inventory_.edit_cluster();
    record->set_run_lease_ns(duration.count());
    record->set_restart_run_lease_ns(restart_duration.count());
  }
}

void RunLeases::record_report(const stored::Host& record, const wire::HostStatus& status) {
  const auto [entry, is_first_report] = leases_.try_emplace(status.name(), get_lease(status.name()));
  Lease& lease = entry->second;
  if (!is_successor(record, status)) {
    lease.orphan_end_time = std::max(lease.orphan_end_time, lease.end_time);
  }
  // A new process shortens the deadlines of the guests that it adopts: see RunLease::end_restart_lease.
  const bool may_lack_restart = record.run_lease_bound() == stored::RUN_LEASE_BOUND_UNKNOWN;
  const bool has_restart_ended = record.incarnation() != status.incarnation() ||
                                 (is_first_report && may_lack_restart && !record.is_restarting());
  if (has_restart_ended && !status.is_restarting()) {
    lease.end_time = inherited_report_end_time_;
  }
  // The inverse of wire::subtract_drift_margin.
  const Duration remainder(std::min<uint64_t>(status.run_lease_remaining_ns(), kMaxReportedDuration.count()));
  record_grant(status.name(), remainder + remainder / 9);
}

void RunLeases::record_storage_report(const wire::StorageStatus& status) {
  if (wire::check_cluster_id("the server", ClusterId(status.cluster_id()),
                             ClusterId(inventory_.cluster.cluster_id()))) {
    const Duration duration(std::min<uint64_t>(status.max_run_lease_ns(), kMaxReportedDuration.count()));
    inherited_end_time_ = std::max(inherited_end_time_, term_start_time_ + duration);
  }
}

void RunLeases::record_grant(const std::string& host_name, Duration duration) {
  TimePoint& end_time = leases_.at(host_name).end_time;
  end_time = std::max(end_time, get_time() + duration);
}

stored::RunLeaseBound RunLeases::get_bound(const wire::HostStatus& status) const {
  const TimePoint short_end_time = std::max(get_time() + max_short_duration_, inherited_report_end_time_);
  return status.is_restarting() || get_end_time(status.name()) > short_end_time
             ? stored::RUN_LEASE_BOUND_LONG
             : stored::RUN_LEASE_BOUND_SHORT;
}

TimePoint RunLeases::get_end_time(const std::string& host_name) const {
  const Lease lease = get_lease(host_name);
  return std::max(lease.end_time, lease.orphan_end_time);
}

TimePoint RunLeases::get_orphan_end_time(const std::string& host_name) const {
  return get_lease(host_name).orphan_end_time;
}

RunLeases::Lease RunLeases::get_lease(const std::string& host_name) const {
  if (const auto entry = leases_.find(host_name); entry != leases_.end()) {
    return entry->second;
  }
  const auto host = inventory_.find_host(host_name);
  const stored::Host& record = host ? (*host)->record : stored::Host::default_instance();
  const TimePoint end_time = record.run_lease_bound() == stored::RUN_LEASE_BOUND_SHORT
                                 ? inherited_report_end_time_
                                 : inherited_end_time_;
  return {end_time, record.has_orphaned_run_lease() ? end_time : TimePoint::min()};
}

}  // namespace handoff::controller
