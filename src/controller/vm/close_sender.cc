#include "controller/vm/close_sender.h"

#include "controller/vm/close_timer.h"

namespace handoff::controller {
namespace {

constexpr Duration kCloseProgressInterval = 20s;

}  // namespace

// Returns the state in the last of the next report_count reports. It is unknown if the host is down or
// restarts.
Task<CloseSender::ReportedState> CloseSender::wait_for_reported_state(const Group& group,
                                                                      std::string host_name,
                                                                      wire::HostStatusId known_status,
                                                                      int report_count) {
  HostStatusPointer report = co_await host_client_.wait_for_report(host_name, known_status);
  while (report && --report_count > 0) {
    report = co_await host_client_.wait_for_report(host_name, wire::get_status_id(*report));
  }
  if (!report || report->is_restarting()) {
    co_return ReportedState::kUnknown;
  }
  const wire::GroupStatus* status = find_group_status(*report, group.get_id());
  if (status == nullptr) {
    co_return ReportedState::kClosed;
  }
  co_return status->state() == wire::GROUP_STATE_CLOSING ? ReportedState::kClosing : ReportedState::kOpen;
}

Task<Result<wire::CloseGroupResponse>> CloseSender::send_close(Group& group, std::string host_name,
                                                               Duration timeout, bool discard_if_full) {
  wire::CloseGroupRequest request;
  request.set_group_id(group.get_id());
  request.set_discard_if_full(discard_if_full);
  CO_ASSIGN_OR_RETURN(const auto host, inventory_.find_host(host_name));
  const bool is_owner = host_name == group.record.owner().host();
  CloseTimer timer(get_time(), timeout, is_owner);
  std::map<LogId, wire::Position> positions;
  for (TimePoint probe_time = get_time() + kCloseProgressInterval;;) {
    const wire::HostStatusId known_status = host->known_status;
    bool is_answered = false;
    auto response =
        co_await host_client_.call_group(group, host_name, wire::kCloseGroup, request, timeout, &is_answered);
    // The host answers kTimeout while it is still writing back, and when it is ready to begin the close.
    if (response || (is_answered && response.error().code != ErrorCode::kTimeout)) {
      co_return response;
    }
    const bool is_timeout_final = is_answered || get_time() >= timer.get_deadline(is_answered);
    if (is_answered) {
      timer.record_activity(get_time());
    } else {
      // The first report may have been collected before the request arrived.
      switch (co_await wait_for_reported_state(group, host_name, known_status, is_timeout_final ? 2 : 1)) {
        case ReportedState::kUnknown:
          co_return response;
        case ReportedState::kClosed:
          co_return {};
        case ReportedState::kClosing:
          timer.record_activity(get_time());
          response.error().message +=
              "; the disks are still being detached, which the host completes by itself";
          break;
        case ReportedState::kOpen:
          break;
      }
    }
    // Only the owner has data to write back.
    if (is_owner && get_time() >= probe_time) {
      probe_time = get_time() + kCloseProgressInterval;
      if (co_await reader_.update_positions(group, positions)) {
        timer.record_progress(get_time());
      }
    }
    if (is_timeout_final && get_time() >= timer.get_deadline(is_answered)) {
      co_return response;
    }
    // With late reports, the repetition to a host of version 0.2 would name a status that has expired.
    if (is_answered && host->known_status_time_ns &&
        host->command_expiry_time - get_time() < wire::kCommandLifetime / 2) {
      std::ignore = co_await host_client_.fetch_status(host_name);
    }
  }
}

}  // namespace handoff::controller
