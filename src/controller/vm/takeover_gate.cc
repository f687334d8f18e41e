#include "controller/vm/takeover_gate.h"

#include "base/common/units.h"
#include "controller/state/layouts.h"
#include "protocol/membership.h"

namespace handoff::controller {
namespace {

// Covers the restarts of a whole zone. A report of the host ends it.
constexpr Duration kFailedProbeLifetime = 30s;
// All VMs of a large outage share one pass over the hosts.
constexpr Duration kOutageCacheDuration = 250ms;

Result<> check_lease_has_ended(const std::string& host_name, TimePoint end_time) {
  if (get_time() < end_time) {
    return make_error(ErrorCode::kUnavailable,
                      "the guest may still execute on host {}, under a run lease that ends in {}", host_name,
                      format_duration(std::chrono::ceil<std::chrono::seconds>(end_time - get_time())));
  }
  return {};
}

Result<> check_run_lease(const Group& group, const std::string& host_name, TimePoint end_time) {
  return group.record.has_vm() ? check_lease_has_ended(host_name, end_time) : Result<>();
}

// A zone may have only one host in service.
bool has_vanished_with_server_of_zone(const Inventory& inventory, const Host& host) {
  return !host.record.zone().empty() && std::ranges::any_of(inventory.servers, [&](const auto& entry) {
    const StorageServer& server = entry.second;
    return server.get_descriptor().zone() == host.record.zone() && !server.is_retired() &&
           server.reports.is_interrupted() &&
           std::chrono::abs(server.reports.get_last_report_time() - host.reports.get_last_report_time()) <=
               ReportHistory::kMaxReportGap;
  });
}

}  // namespace

Task<Result<>> TakeoverGate::check_takeover(Group& group, std::string host_name, GracePeriods grace_periods) {
  const auto host = inventory_.find_host(host_name).value_or(nullptr);
  if (!host) {
    co_return check_run_lease(group, host_name, run_leases_.get_end_time(host_name));
  }
  if (!host->is_timed_out) {
    CO_ASSIGN_OR_RETURN(const auto host_status, co_await host_client_.fetch_status(host_name));
    const wire::GroupStatus* status = find_group_status(*host_status, group.get_id());
    if (status != nullptr && status->state() != wire::GROUP_STATE_INCOMING) {
      group.conflicting_hosts.insert(host_name);
      co_return make_error(ErrorCode::kUnavailable, "host {} still has the {}", host_name,
                           group.record.has_vm() ? "VM" : "disk");
    }
    co_return check_run_lease(group, host_name,
                              is_successor(host->record, *host_status)
                                  ? run_leases_.get_orphan_end_time(host_name)
                                  : run_leases_.get_end_time(host_name));
  }
  CO_RETURN_IF_ERROR(check_waits(group, *host, grace_periods));
  if (co_await is_group_confirmed(group, *host) || !host->is_timed_out) {
    co_return make_error(ErrorCode::kUnavailable, "host {} missed its reports, but still answers", host_name);
  }
  co_return check_waits(group, *host, grace_periods);
}

Result<> TakeoverGate::check_inherited_run_leases(const Group& group) const {
  return check_run_lease(group, "unknown (the source of an unrecorded migration)",
                         run_leases_.get_inherited_end_time());
}

Result<> TakeoverGate::check_waits(Group& group, const Host& host, GracePeriods grace_periods) {
  if (grace_periods == GracePeriods::kSkip) {
    return check_run_lease(group, host.get_name(), run_leases_.get_end_time(host.get_name()));
  }
  if (Result<> waits = group.record.has_vm() ? check_host_waits(host) : check_outage_grace_periods(host);
      !waits) {
    group.awaited_host = host.get_name();
    return waits;
  }
  return check_storage_grace_period(group, host);
}

Result<> TakeoverGate::check_host_waits(const Host& host) {
  RETURN_IF_ERROR(check_outage_grace_periods(host));
  return check_lease_has_ended(host.get_name(), run_leases_.get_end_time(host.get_name()));
}

bool TakeoverGate::has_vanished_with_most_hosts(const Host& host) {
  const Outage& outage = find_outage(host);
  return outage.recent_down_host_count > std::max<size_t>(reporting_host_count_, 1);
}

Result<> TakeoverGate::check_outage_grace_periods(const Host& host) {
  const Duration grace_period = context_.options.takeover_grace_period;
  if (get_time() < term_start_time_ + grace_period) {
    return make_error(ErrorCode::kUnavailable,
                      "host {} is down; the restart waits until the controller has led for {}",
                      host.get_name(), format_duration(grace_period));
  }
  const Outage outage = find_outage(host);
  if (has_vanished_with_most_hosts(host)) {
    return make_error(
        ErrorCode::kUnavailable,
        "host {} is down; no VM restarts by itself, because {} hosts vanished at once and only {} "
        "report; 'handoff vm start' restarts one",
        host.get_name(), outage.down_host_count, reporting_host_count_);
  }
  if (get_time() < outage.last_return_time + grace_period) {
    return make_error(ErrorCode::kUnavailable,
                      "host {} is down; the restart waits for {}, because hosts that vanished with it are "
                      "returning",
                      host.get_name(), format_duration(grace_period));
  }
  // The last report precedes the outage by up to kMaxReportGap.
  const Duration delay = grace_period + ReportHistory::kMaxReportGap;
  if (get_time() >= host.reports.get_last_report_time() + context_.options.node_timeout + delay) {
    return {};
  }
  if (outage.down_host_count > 1) {
    return make_error(ErrorCode::kUnavailable,
                      "host {} is down; the restart waits for {}, because {} hosts vanished at once",
                      host.get_name(), format_duration(delay), outage.down_host_count);
  }
  if (has_vanished_with_server_of_zone(inventory_, host)) {
    return make_error(
        ErrorCode::kUnavailable,
        "host {} is down; the restart waits for {}, because storage in zone {} vanished with it",
        host.get_name(), format_duration(delay), host.record.zone());
  }
  return {};
}

Result<> TakeoverGate::check_storage_grace_period(const Group& group, const Host& host) const {
  const Duration grace_period = context_.options.takeover_grace_period;
  const auto is_steady = [&](const wire::StorageServer& server) {
    return inventory_.servers.at(ServerId(server.server_id())).reports.is_uninterrupted_for(grace_period);
  };
  if (!wire::has_quorum(build_log_layout(inventory_, LogId(group.record.ownership_log_id())).membership(),
                        is_steady)) {
    return make_error(
        ErrorCode::kUnavailable,
        "host {} is down; the restart waits until the VM's storage servers have reported for {}",
        host.get_name(), format_duration(grace_period));
  }
  return {};
}

const TakeoverGate::Outage& TakeoverGate::find_outage(const Host& host) {
  if (get_time() >= outages_expiry_time_) {
    std::multimap<TimePoint, const Host*> interrupted_hosts;
    reporting_host_count_ = 0;
    for (const auto& [name, other] : inventory_.hosts) {
      reporting_host_count_ += other->reports.is_interrupted() ? 0 : 1;
      // A drained host and a restarting daemon are expected to stop reporting.
      if ((!other->record.is_cordoned() || !other->group_ids.empty()) && !other->record.is_restarting()) {
        interrupted_hosts.emplace(other->reports.get_interruption_start_time(), other.get());
      }
    }
    outages_ = {{TimePoint::min(), {}}};
    interrupted_hosts.erase(TimePoint::min());
    TimePoint previous_time = TimePoint::min();
    for (const auto& [start_time, other] : interrupted_hosts) {
      const bool is_separate =
          std::exchange(previous_time, start_time) + ReportHistory::kMaxReportGap < start_time;
      Outage& outage = is_separate ? outages_[start_time] : outages_.rbegin()->second;
      if (other->reports.is_interrupted()) {
        ++outage.down_host_count;
        const bool has_reported = other->platform.has_value();
        outage.recent_down_host_count += has_reported || !other->group_ids.empty() ? 1 : 0;
      }
      outage.last_return_time = std::max(outage.last_return_time, other->reports.get_resumption_time());
    }
    outages_expiry_time_ = get_time() + kOutageCacheDuration;
  }
  const TimePoint start_time =
      host.record.is_restarting() ? TimePoint::min() : host.reports.get_interruption_start_time();
  return std::prev(outages_.upper_bound(start_time))->second;
}

Task<> TakeoverGate::probe_host(std::shared_ptr<Host> host) {
  if (!co_await host_client_.probe_status(*host)) {
    probe_expiry_times_[host->get_name()] = get_time() + kFailedProbeLifetime;
  }
}

Task<bool> TakeoverGate::is_group_confirmed(const Group& group, const Host& host) {
  if (const auto expiry = probe_expiry_times_.find(host.get_name());
      expiry != probe_expiry_times_.end() && get_time() < expiry->second &&
      host.reports.get_last_report_time() + kFailedProbeLifetime < expiry->second) {
    co_return false;
  }
  const Result<wire::HostStatus> status = co_await host_client_.probe_status(host);
  co_return status && !status->is_restarting() && find_group_status(*status, group.get_id()) != nullptr;
}

}  // namespace handoff::controller
