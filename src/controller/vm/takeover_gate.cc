#include "controller/vm/takeover_gate.h"

#include "base/common/units.h"
#include "controller/state/layouts.h"
#include "protocol/membership.h"

namespace handoff::controller {
namespace {

// Bounds the delay after the failure of a rack.
constexpr size_t kMaxGracePeriodCount = 6;
// All VMs of a large outage share one pass over the hosts.
constexpr Duration kOutageCacheDuration = 250ms;

Result<> check_run_lease(const Group& group, const std::string& host_name, TimePoint end_time) {
  if (group.record.has_vm() && get_time() < end_time) {
    return make_error(ErrorCode::kUnavailable,
                      "the guest may still execute on host {}, under a run lease that ends in {}", host_name,
                      format_duration(std::chrono::ceil<std::chrono::seconds>(end_time - get_time())));
  }
  return {};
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
  const auto check_waits = [&]() -> Result<> {
    RETURN_IF_ERROR(grace_periods == GracePeriods::kApply ? check_grace_periods(group, *host) : Result<>());
    return check_run_lease(group, host_name, run_leases_.get_end_time(host_name));
  };
  CO_RETURN_IF_ERROR(check_waits());
  if (co_await is_group_confirmed(group, *host) || !host->is_timed_out) {
    co_return make_error(ErrorCode::kUnavailable, "host {} missed its reports, but still answers", host_name);
  }
  co_return check_waits();
}

Result<> TakeoverGate::check_inherited_run_leases(const Group& group) const {
  return check_run_lease(group, "unknown (the source of an unrecorded migration)",
                         run_leases_.get_inherited_end_time());
}

Result<> TakeoverGate::check_grace_periods(const Group& group, const Host& host) {
  const Duration grace_period = context_.options.takeover_grace_period;
  if (get_time() < term_start_time_ + grace_period) {
    return make_error(ErrorCode::kUnavailable,
                      "host {} is down; the restart waits until the controller has led for {}",
                      host.get_name(), format_duration(grace_period));
  }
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
  const Outage& outage = find_outage(host);
  if (get_time() < outage.last_return_time + grace_period) {
    return make_error(ErrorCode::kUnavailable,
                      "host {} is down; the restart waits for {}, because hosts that vanished with it are "
                      "returning",
                      host.get_name(), format_duration(grace_period));
  }
  const Duration delay =
      grace_period * (std::clamp<size_t>(outage.down_host_count, 1, kMaxGracePeriodCount + 1) - 1);
  if (get_time() < host.reports.get_last_report_time() + context_.options.node_timeout + delay) {
    return make_error(ErrorCode::kUnavailable,
                      "host {} is down; the restart waits for {}, because {} hosts vanished at once",
                      host.get_name(), format_duration(delay), outage.down_host_count);
  }
  return {};
}

const TakeoverGate::Outage& TakeoverGate::find_outage(const Host& host) {
  if (get_time() >= outages_expiry_time_) {
    std::multimap<TimePoint, const Host*> interrupted_hosts;
    for (const auto& [name, other] : inventory_.hosts) {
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
      outage.down_host_count += other->reports.is_interrupted() ? 1 : 0;
      outage.last_return_time = std::max(outage.last_return_time, other->reports.get_resumption_time());
    }
    outages_expiry_time_ = get_time() + kOutageCacheDuration;
  }
  const TimePoint start_time =
      host.record.is_restarting() ? TimePoint::min() : host.reports.get_interruption_start_time();
  return std::prev(outages_.upper_bound(start_time))->second;
}

Task<bool> TakeoverGate::is_group_confirmed(const Group& group, const Host& host) {
  const Result<wire::HostStatus> status = co_await host_client_.probe_status(host);
  co_return status && !status->is_restarting() && find_group_status(*status, group.get_id()) != nullptr;
}

}  // namespace handoff::controller
