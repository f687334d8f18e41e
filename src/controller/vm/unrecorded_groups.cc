#include "controller/vm/unrecorded_groups.h"

#include "protocol/limits.h"

namespace handoff::controller {
namespace {

constexpr Duration kMinListedAge = 3 * wire::kReportInterval;

}  // namespace

void UnrecordedGroups::record_report(const wire::HostStatus& status) {
  auto previous = first_report_times_.extract(status.name());
  for (const wire::GroupStatus& group : status.groups()) {
    const GroupId group_id{group.group_id()};
    if (inventory_.groups.contains(group_id)) {
      continue;
    }
    first_report_times_[status.name()][group_id] =
        previous ? previous.mapped().try_emplace(group_id, get_time()).first->second : get_time();
    if (group.state() == wire::GROUP_STATE_INCOMING && group.migration_id() == 0 &&
        closing_group_ids_.insert(group_id).second) {
      tasks_.spawn([this, entry = Entry{status.name(), group_id}]() -> Task<> {
        // The next report repeats a failed close.
        std::ignore = co_await close_group(entry);
        closing_group_ids_.erase(entry.group_id);
      });
    }
  }
}

std::vector<UnrecordedGroups::Entry> UnrecordedGroups::list_groups() const {
  std::vector<Entry> entries;
  for (const auto& [host_name, report_times] : first_report_times_) {
    const auto host = inventory_.find_host(host_name);
    for (const auto& [group_id, report_time] : report_times) {
      if (host && !(*host)->is_timed_out &&
          (*host)->reports.get_last_report_time() >= report_time + kMinListedAge) {
        entries.push_back({host_name, group_id});
      }
    }
  }
  return entries;
}

Task<Result<>> UnrecordedGroups::close_group(Entry entry) {
  wire::CloseGroupRequest request;
  request.set_group_id(entry.group_id);
  co_await inventory_.confirm_leadership();
  CO_RETURN_IF_ERROR(co_await host_client_.call(entry.host_name, wire::kCloseGroup, request));
  if (const auto host = first_report_times_.find(entry.host_name); host != first_report_times_.end()) {
    host->second.erase(entry.group_id);
  }
  co_return {};
}

}  // namespace handoff::controller
