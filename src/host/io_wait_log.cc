#include "host/io_wait_log.h"

namespace handoff::host {
namespace {

// A stall is underestimated by at most this much.
constexpr Duration kStallCheckInterval = 200ms;
// Both bound a report after an outage of the controllers.
constexpr size_t kMaxGroupCount = 1024;
constexpr size_t kMaxPeriodCount = 32;

}  // namespace

IoWaitLog::IoWaitLog(Runtime& runtime, std::function<std::vector<GroupId>()> list_group_ids)
    : runtime_(runtime), list_group_ids_(std::move(list_group_ids)) {}

void IoWaitLog::start_stall_checks() {
  if (tasks_.empty()) {
    next_check_time_ = get_time();
    tasks_.spawn(check_for_stalls());
  }
}

void IoWaitLog::record_wait(GroupId group_id, wire::IoWaitCause cause, TimePoint start_time,
                            const std::string& operation, const std::string& disk_name) {
  // The response of storage may have been in the socket throughout a stall.
  check_for_stall();
  if (2 * (stall_end_time_ - std::max(stall_start_time_, start_time)) > get_time() - start_time) {
    cause = wire::IO_WAIT_CAUSE_HOST_STALL;
  }
  wire::IoWait wait;
  wait.set_operation(operation);
  wait.set_disk(disk_name);
  add_period(group_id, cause, start_time, std::move(wait));
}

void IoWaitLog::add_period(GroupId group_id, wire::IoWaitCause cause, TimePoint start_time,
                           wire::IoWait wait) {
  if (entries_.size() == kMaxGroupCount && !entries_.contains(group_id)) {
    return;
  }
  wire::IoWaitPeriod period;
  period.set_cause(cause);
  period.set_end_time_ns(Duration(runtime_.get_wall_time().time_since_epoch()).count());
  wait.set_duration_ns((get_time() - start_time).count());
  wait.set_start_time_ns(period.end_time_ns() - wait.duration_ns());
  period.set_start_time_ns(wait.start_time_ns());
  *period.mutable_longest() = std::move(wait);

  std::vector<Entry>& entries = entries_[group_id];
  for (Entry& entry : entries) {
    if (wire::try_merge_periods(entry.period, period)) {
      entry.update_time = get_time();
      return;
    }
  }
  entries.push_back({std::move(period), get_time()});
  if (entries.size() > kMaxPeriodCount) {
    entries.erase(std::ranges::min_element(
        entries, {}, [](const Entry& entry) { return entry.period.longest().duration_ns(); }));
  }
}

void IoWaitLog::add_status(wire::HostStatus& status) const {
  for (const auto& [group_id, entries] : entries_) {
    wire::GroupIoWaits& waits = *status.add_io_waits();
    waits.set_group_id(group_id);
    for (const Entry& entry : entries) {
      *waits.add_periods() = entry.period;
    }
  }
}

void IoWaitLog::erase_reported_waits(TimePoint status_time) {
  for (auto& [group_id, entries] : entries_) {
    std::erase_if(entries, [&](const Entry& entry) { return entry.update_time < status_time; });
  }
  std::erase_if(entries_, [](const auto& group) { return group.second.empty(); });
}

Task<> IoWaitLog::check_for_stalls() {
  while (true) {
    check_for_stall();
    co_await sleep_until(next_check_time_);
  }
}

// Requests that arrive during a stall wait in their sockets, where no RequestTimer sees them.
void IoWaitLog::check_for_stall() {
  const TimePoint now = get_time();
  if (now >= next_check_time_ + wire::kMinRecordedIoWait) {
    stall_start_time_ = next_check_time_;
    stall_end_time_ = now;
    for (const GroupId group_id : list_group_ids_()) {
      add_period(group_id, wire::IO_WAIT_CAUSE_HOST_STALL, stall_start_time_, {});
    }
  }
  next_check_time_ = now + kStallCheckInterval;
}

}  // namespace handoff::host
