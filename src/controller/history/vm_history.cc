#include "controller/history/vm_history.h"

#include <ranges>

#include "base/common/units.h"
#include "controller/context/vm_state.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxDescriptionSize = 300;

std::string_view describe_cause(wire::IoWaitCause cause) {
  switch (cause) {
    case wire::IO_WAIT_CAUSE_STORAGE:
      return "storage";
    case wire::IO_WAIT_CAUSE_LEASE:
      return "the host to renew its expired storage lease";
    case wire::IO_WAIT_CAUSE_DIRTY_LIMIT:
      return "writeback, at the cache's limit of dirty data";
    case wire::IO_WAIT_CAUSE_MIGRATION_THROTTLE:
      return "the writeback of a migration";
    case wire::IO_WAIT_CAUSE_PAUSE:
      return "the pause of a migration or of a change of disks";
    case wire::IO_WAIT_CAUSE_HOST_RESTART:
      return "a restart of handoff-host";
    case wire::IO_WAIT_CAUSE_HOST_STALL:
      return "handoff-host, which was stopped or had no CPU time";
    default:
      return "a cause that this controller does not know";
  }
}

// Adds the fields that are not stored, because they follow from event.io_wait.
void complete_io_wait_event(v1::VmEvent& event) {
  const wire::IoWaitPeriod& period = event.io_wait();
  const wire::IoWait& longest = period.longest();
  event.set_start_time_ns(period.start_time_ns());
  event.set_end_time_ns(period.end_time_ns());
  event.set_description(fmt::format(
      "requests waited for {}{}", describe_cause(period.cause()),
      longest.disk().empty()
          ? ""
          : fmt::format("; the slowest was a {} of disk {}", longest.operation(), longest.disk())));
}

v1::VmEvent make_migration_event(const v1::Migration& migration) {
  const wire::MigrationStatus& status = migration.status();
  v1::VmEvent event;
  event.set_kind(v1::VM_EVENT_KIND_MIGRATION);
  event.set_start_time_ns(migration.start_time_ns());
  event.set_end_time_ns(migration.end_time_ns());
  event.set_host(migration.source_host());
  event.set_migration_id(migration.id());
  event.set_pause_ns(status.pause_ns());
  std::string text = "to host " + migration.destination_host();
  if (migration.drain_id() != 0) {
    text += fmt::format(" in drain {}", migration.drain_id());
  }
  text += ": " + wire::get_enum_name(status.outcome());
  if (const uint32_t percentage = status.memory().throttle_percentage(); percentage > 0) {
    text += fmt::format(", with the vCPUs throttled by {}%", percentage);
  }
  if (!status.reason().empty()) {
    text += ": " + status.reason();
  }
  event.set_description(sanitize_reason(text.substr(0, kMaxDescriptionSize)));
  return event;
}

std::string describe_state(const TermContext& context, const Group& group, v1::VmState state) {
  std::string reason = state == v1::VM_STATE_RUNNING ? "" : get_vm_reason(context, group);
  if (state == v1::VM_STATE_UNKNOWN) {
    reason = "the host does not report";
  } else if (state == v1::VM_STATE_STARTING &&
             ((group.record.has_owner() && !group.record.opening_host().empty()) ||
              group.record.is_abandoned())) {
    reason = fmt::format("host {} has lost the VM", group.record.last_host());
  }
  return wire::get_enum_name(state) +
         (reason.empty() ? "" : ": " + sanitize_reason(reason.substr(0, kMaxDescriptionSize)));
}

bool is_valid_period(const wire::IoWaitPeriod& period) {
  return period.ByteSizeLong() <= kMaxDescriptionSize && period.start_time_ns() > 0 &&
         period.start_time_ns() <= period.end_time_ns() && period.end_time_ns() < INT64_MAX / 2 &&
         period.longest().duration_ns() >= 0;
}

}  // namespace

VmHistory::VmHistory(const TermContext& context)
    : context_(context), inventory_(context.inventory), events_(context.inventory) {
  inventory_.set_group_observer([this](const Group& group) {
    record_state(group);
    events_.write_events(group.get_id());
  });
  tasks_.spawn(record_states_forever());
}

VmHistory::~VmHistory() { inventory_.set_group_observer(nullptr); }

void VmHistory::record_migration_end(const v1::Migration& migration) {
  if (const auto group = inventory_.find_vm(migration.vm())) {
    events_.add_event((*group)->get_id(), make_migration_event(migration));
    events_.write_events((*group)->get_id());
  }
}

void VmHistory::record_io_waits(const wire::HostStatus& status) {
  for (const wire::GroupIoWaits& waits : status.io_waits()) {
    const auto group = inventory_.find_group(GroupId(waits.group_id()));
    for (const wire::IoWaitPeriod& period : waits.periods()) {
      if (group && (*group)->record.has_vm() && is_valid_period(period)) {
        v1::VmEvent event;
        event.set_kind(v1::VM_EVENT_KIND_IO_WAIT);
        event.set_host(status.name());
        *event.mutable_io_wait() = period;
        events_.add_event((*group)->get_id(), std::move(event));
      }
    }
  }
}

void VmHistory::record_state(const Group& group) {
  const stored::Group& record = group.record;
  if (!record.has_vm()) {
    return;
  }
  const v1::VmState state = get_guest_state(context_, group);
  if (state != v1::VM_STATE_RUNNING && state != v1::VM_STATE_STOPPED) {
    unsettled_group_ids_.insert(group.get_id());
  }
  const auto owner = record.has_owner() ? *inventory_.find_host(record.owner().host()) : nullptr;
  const bool is_owner_down = owner && owner->is_timed_out;
  // Without is_owner_down, a new leader has not yet heard from the host.
  if ((state == v1::VM_STATE_UNKNOWN && !is_owner_down) || state == v1::VM_STATE_STOPPING ||
      events_.has_state(group.get_id(), state)) {
    return;
  }
  // The reconciler has yet to tell a crash from a power-off.
  if (state == v1::VM_STATE_STARTING && owner && has_guest_ended(*owner, group) && !record.needs_restart()) {
    return;
  }
  const auto add_state = [&](v1::VmState added_state, Duration age) {
    v1::VmEvent event;
    event.set_start_time_ns(context_.get_wall_time_ns() - age.count());
    event.set_host(owner && added_state != v1::VM_STATE_STARTING ? owner->get_name() : record.opening_host());
    event.set_state(added_state);
    event.set_description(describe_state(context_, group, added_state));
    events_.add_event(group.get_id(), std::move(event));
  };
  // The outage began with the host's last report. The restart can begin before any other call sees it.
  if (is_owner_down) {
    add_state(v1::VM_STATE_UNKNOWN, get_time() - owner->reports.get_last_report_time());
  }
  add_state(state, 0s);
}

// The states that follow from a host's report or timeout change no record. After one pass over all VMs, only
// a VM that is new, was last neither running nor stopped, or may be down now can have such a state.
Task<> VmHistory::record_states_forever() {
  co_await sleep_for(wire::kReportInterval);
  events_.erase_orphans();
  std::vector<GroupId> group_ids;
  std::ranges::copy(inventory_.groups | std::views::keys, std::back_inserter(group_ids));
  while (true) {
    std::ranges::copy(inventory_.take_added_and_erased_group_ids(), std::back_inserter(group_ids));
    std::ranges::copy(std::exchange(unsettled_group_ids_, {}), std::back_inserter(group_ids));
    std::ranges::transform(list_possibly_down_vms(context_), std::back_inserter(group_ids), &Group::get_id);
    RecordPacer pacer;
    for (const GroupId group_id : std::exchange(group_ids, {})) {
      if (const auto group = inventory_.groups.find(group_id); group != inventory_.groups.end()) {
        record_state(*group->second);
      } else {
        events_.erase_events(group_id);
      }
      co_await pacer.count_record();
    }
    co_await sleep_for(wire::kReportInterval);
  }
}

Task<Result<v1::VmHistory>> VmHistory::read_history(v1::VmHistoryRequest request) {
  const int64_t end_time_ns = request.end_time_ns() == 0 ? INT64_MAX : request.end_time_ns();
  if (request.start_time_ns() > end_time_ns) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the interval ends before it starts: start_time_ns={} end_time_ns={}",
                         request.start_time_ns(), end_time_ns);
  }
  CO_ASSIGN_OR_RETURN(const auto group, inventory_.find_vm(request.name()));
  record_state(*group);
  VmEventStore::Events stored = events_.list_events(group->get_id());
  if (const auto& migration = group->migration;
      migration && std::ranges::count(stored.events, migration->id(), &v1::VmEvent::migration_id) == 0) {
    stored.events.push_back(make_migration_event(*migration));
  }
  for (v1::VmEvent* state = nullptr; v1::VmEvent & event : stored.events) {
    if (event.has_io_wait()) {
      complete_io_wait_event(event);
    } else if (v1::VmEvent* previous = event.has_state() ? std::exchange(state, &event) : nullptr) {
      event.set_start_time_ns(std::max(event.start_time_ns(), previous->start_time_ns()));
      previous->set_end_time_ns(event.start_time_ns());
    }
  }
  v1::VmHistory history;
  history.set_retention_start_time_ns(stored.is_truncated ? stored.events.front().start_time_ns() : 0);
  stored.events.sort(
      [](const auto& first, const auto& second) { return first.start_time_ns() < second.start_time_ns(); });
  for (v1::VmEvent& event : stored.events) {
    if (event.start_time_ns() <= end_time_ns &&
        (event.end_time_ns() == 0 || event.end_time_ns() >= request.start_time_ns())) {
      history.set_longest_io_wait_ns(
          std::max<uint64_t>(history.longest_io_wait_ns(), event.io_wait().longest().duration_ns()));
      history.set_longest_pause_ns(std::max(history.longest_pause_ns(), event.pause_ns()));
      *history.add_events() = std::move(event);
    }
  }
  co_return history;
}

}  // namespace handoff::controller
