#include "controller/host/deferred_restarts.h"

#include "base/common/log.h"

namespace handoff::controller {
namespace {

constexpr Duration kHostWaitCheckInterval = 250ms;
constexpr Duration kCapacityCheckInterval = 1s;

}  // namespace

DeferredRestarts::DeferredRestarts(Inventory& inventory, TakeoverGate& takeover_gate, RestartPlanner& planner,
                                   std::function<void(GroupId)> request_reconciliation)
    : inventory_(inventory),
      takeover_gate_(takeover_gate),
      planner_(planner),
      request_reconciliation_(std::move(request_reconciliation)) {
  tasks_.spawn(check_waits_forever());
}

bool DeferredRestarts::try_defer_attempt(Group& group) {
  const auto host = inventory_.find_host(group.record.owner().host()).value_or(nullptr);
  // A daemon that stops gracefully may have detached the disks, and such a VM waits for nothing.
  if (!host || !host->is_timed_out || host->record.is_restarting()) {
    return false;
  }
  const Result<> waits = takeover_gate_.check_host_waits(*host);
  if (waits) {
    return false;
  }
  record_host_wait(group, *host, waits.error());
  group.awaited_host = host->get_name();
  return try_defer_restart(group);
}

// The reservation of a VM that waits for an operator would keep another VM down.
void DeferredRestarts::record_host_wait(Group& group, const Host& host, const Error& cause) {
  group.reason = cause.message;
  if (takeover_gate_.has_vanished_with_most_hosts(host)) {
    planner_.remove_vm(group.get_id());
  } else {
    planner_.add_vm(group);
  }
}

bool DeferredRestarts::try_defer_restart(const Group& group) {
  if (!is_without_host(inventory_, group) || !group.record.opening_host().empty()) {
    return false;
  }
  if (!group.awaited_host.empty()) {
    if (!ids_by_host_.contains(group.awaited_host)) {
      log_info("restarts wait: host={} reason={:?}", group.awaited_host, group.reason);
    }
    ids_by_host_[group.awaited_host].insert(group.get_id());
  } else if (!planner_.may_fit(group)) {
    ids_without_capacity_.insert(group.get_id());
  } else {
    return false;
  }
  vm_added_.notify_all();
  return true;
}

Task<> DeferredRestarts::check_waits_forever() {
  for (TimePoint capacity_check_time = get_time();;) {
    if (ids_by_host_.empty() && ids_without_capacity_.empty()) {
      co_await vm_added_.wait();
    }
    co_await sleep_for(kHostWaitCheckInterval);
    check_host_waits();
    if (!ids_without_capacity_.empty() && get_time() >= capacity_check_time) {
      capacity_check_time = get_time() + kCapacityCheckInterval;
      planner_.refresh_plan();
      end_waits(ids_without_capacity_, [this](const Group& group) { return !planner_.may_fit(group); });
    }
  }
}

void DeferredRestarts::check_host_waits() {
  for (auto entry = ids_by_host_.begin(); entry != ids_by_host_.end();) {
    auto& [host_name, group_ids] = *entry;
    const auto host = inventory_.find_host(host_name).value_or(nullptr);
    if (!host || !host->is_timed_out) {
      std::ranges::for_each(std::exchange(group_ids, {}), request_reconciliation_);
    } else if (const Result<> waits = takeover_gate_.check_host_waits(*host); !waits) {
      end_waits(group_ids, [&](Group& group) {
        record_host_wait(group, *host, waits.error());
        return true;
      });
    } else {
      // New hosts end an outage of most hosts without a grace period, in which its VMs would join the plan.
      end_waits(group_ids, [this](const Group& group) {
        planner_.add_vm(group);
        return true;
      });
      tasks_.spawn(end_host_wait(host, std::exchange(group_ids, {})));
    }
    entry = group_ids.empty() ? ids_by_host_.erase(entry) : std::next(entry);
  }
}

Task<> DeferredRestarts::end_host_wait(std::shared_ptr<Host> host, GroupIds group_ids) {
  co_await takeover_gate_.probe_host(std::move(host));
  planner_.refresh_plan();
  end_waits(group_ids, [this](Group& group) {
    if (planner_.may_fit(group)) {
      return false;
    }
    group.reason = planner_.make_capacity_error(group).value().message;
    return true;
  });
  ids_without_capacity_.merge(group_ids);
  vm_added_.notify_all();
}

void DeferredRestarts::end_waits(GroupIds& group_ids, const std::function<bool(Group&)>& keeps_waiting) {
  std::erase_if(group_ids, [&](GroupId group_id) {
    const auto entry = inventory_.groups.find(group_id);
    if (entry != inventory_.groups.end() && is_without_host(inventory_, *entry->second) &&
        keeps_waiting(*entry->second)) {
      return false;
    }
    request_reconciliation_(group_id);
    return true;
  });
}

}  // namespace handoff::controller
