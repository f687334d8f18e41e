#include "controller/drain/drain_preparer.h"

#include "api/rollout_state.h"
#include "controller/drain/drain_order.h"
#include "protocol/methods/drain_methods.h"

namespace handoff::controller {
namespace {

constexpr Duration kRequestInterval = 500ms;
// The logs that write back concurrently are spread at random, so fewer leave some servers idle, and more
// delay the first RAM copies. journal/decisions/wave-scheduling.md has the measurements.
constexpr size_t kSlotsPerServer = 8;
// A host with fewer dirty bytes is about to finish, so it does not compete for storage bandwidth.
constexpr uint64_t kMinCompetingDirtyBytes = 8 * kMiB;

using Requests = std::map<std::string, wire::PrepareDrainRequest>;

size_t count_dirty_hosts(const Inventory& inventory, const Requests& requests) {
  return std::ranges::count_if(requests, [&](const auto& entry) {
    const auto host = inventory.find_host(entry.first);
    return host && (*host)->is_reporting() && (*host)->cache.dirty_bytes() >= kMinCompetingDirtyBytes;
  });
}

void add_drain_requests(const Inventory& inventory, const Drain& drain, Requests& requests) {
  uint64_t max_memory_bytes = 0;
  for (const auto& [name, host] : drain.hosts) {
    max_memory_bytes = std::max(max_memory_bytes, host.record.status().memory_bytes_at_start());
  }
  for (const auto& [name, host] : drain.hosts) {
    if (host.record.status().is_finished()) {
      continue;
    }
    wire::PrepareDrainRequest& request = requests[name];
    request.set_max_bytes_per_second(drain.record.request().max_bytes_per_second());
    for (const GroupId group_id : inventory.hosts.at(name)->group_ids) {
      if (has_writeback_priority(*inventory.groups.at(group_id), max_memory_bytes)) {
        request.add_priority_group_ids(group_id);
      }
    }
  }
}

// Returns the request for each host, by name, without its group_ids.
Requests list_requests(const Inventory& inventory) {
  // A drain does not repeat: blocks that a guest overwrites would take the link from RAM again and again.
  Requests requests;
  for (const auto& [drain_id, drain] : inventory.drains) {
    if (drain->is_active() && drain->record.state() == v1::DRAIN_STATE_RUNNING) {
      add_drain_requests(inventory, *drain, requests);
    }
  }
  for (const auto& [rollout_name, rollout] : inventory.rollouts) {
    if (!rollout.has_runner()) {
      continue;
    }
    for (const std::string& name : rollout::list_next_hosts(rollout.record)) {
      if (const auto [entry, is_new] = requests.try_emplace(name); is_new) {
        entry->second.set_max_bytes_per_second(rollout.record.drain_options().max_bytes_per_second());
        entry->second.set_should_repeat(true);
      }
    }
  }
  const size_t host_count = std::max<size_t>(count_dirty_hosts(inventory, requests), 1);
  for (auto& [name, request] : requests) {
    request.set_slot_count(((kSlotsPerServer * inventory.servers.size()) + host_count - 1) / host_count);
  }
  return requests;
}

}  // namespace

DrainPreparer::DrainPreparer(const TermContext& context, HostClient& host_client)
    : context_(context), host_client_(host_client) {
  tasks_.spawn(prepare_forever());
}

Task<> DrainPreparer::prepare_forever() {
  while (true) {
    for (const auto& [name, request] : list_requests(context_.inventory)) {
      if (pending_names_.insert(name).second) {
        tasks_.spawn(prepare_host(name, request));
      }
    }
    co_await drain_started_.wait_until(get_time() + kRequestInterval);
  }
}

Task<> DrainPreparer::prepare_host(std::string host_name, wire::PrepareDrainRequest request) {
  if (const auto host = context_.inventory.find_host(host_name); host && (*host)->is_reporting()) {
    for (const Group* group : list_groups_in_drain_order(context_.inventory, **host)) {
      if (group->record.has_vm()) {
        request.add_group_ids(group->get_id());
      }
    }
    // After a failure, the VMs write back when they migrate.
    std::ignore = co_await host_client_.call(host_name, wire::kPrepareDrain, std::move(request));
  }
  pending_names_.erase(host_name);
}

}  // namespace handoff::controller
