#include "controller/drain/drain_order.h"

namespace handoff::controller {
namespace {

// 10 Gbit/s.
constexpr double kAssumedBytesPerSecond = 1.25e9;
// A guest that writes faster than this share of the copy is throttled.
constexpr double kMaxDirtyRateShare = 0.6;
// A VM is clean if its dirty data is at most this share of its RAM.
constexpr double kMaxCleanShare = 1.0 / 8;
// A RAM copy with a smaller share of its source's RAM adds little to the drain, even if it comes last.
constexpr double kMinPriorityShare = 1.0 / 8;

}  // namespace

uint64_t get_populated_memory_bytes(const Group& group) {
  return group.load.has_memory() ? group.load.memory().populated_bytes() : group.demand.memory_bytes;
}

double estimate_copied_memory_bytes(const Group& group, double bytes_per_second) {
  const double dirty_rate_share = group.load.memory().dirty_bytes_per_second() /
                                  (bytes_per_second == 0 ? kAssumedBytesPerSecond : bytes_per_second);
  return get_populated_memory_bytes(group) / (1 - std::min(dirty_rate_share, kMaxDirtyRateShare));
}

bool has_unpredictable_end(double dirty_bytes_per_second, double bytes_per_second) {
  return bytes_per_second > 0 && dirty_bytes_per_second > kMaxDirtyRateShare * bytes_per_second;
}

// During its first pass, a guest has not yet been given the whole link.
bool has_unpredictable_end(const wire::MemoryProgress& progress) {
  return progress.throttle_percentage() > 0 ||
         (progress.pass_count() > 1 &&
          has_unpredictable_end(progress.dirty_bytes_per_second(), progress.send_bytes_per_second()));
}

std::vector<Group*> list_groups_in_drain_order(const Inventory& inventory, const Host& host) {
  uint64_t total_memory_bytes = 0;
  for (const GroupId group_id : host.group_ids) {
    total_memory_bytes += get_populated_memory_bytes(*inventory.groups.at(group_id));
  }
  // The lowest rank goes first.
  std::multimap<std::tuple<int, double, double>, Group*> groups_by_rank;
  for (const GroupId group_id : host.group_ids) {
    Group* const group = inventory.groups.at(group_id).get();
    const double memory_bytes = estimate_copied_memory_bytes(*group, host.link_bytes_per_second.value_or(0));
    const double dirty_bytes = group->load.dirty_bytes();
    if (dirty_bytes >= memory_bytes) {
      groups_by_rank.emplace(std::tuple(2, -memory_bytes, -dirty_bytes), group);
    } else {
      const bool is_clean = dirty_bytes <= kMaxCleanShare * memory_bytes;
      const int stage = has_writeback_priority(*group, total_memory_bytes) ? 0 : 1;
      groups_by_rank.emplace(std::tuple(stage, is_clean ? 0 : dirty_bytes, -memory_bytes), group);
    }
  }
  std::vector<Group*> groups;
  groups.reserve(groups_by_rank.size());
  for (const auto& [rank, group] : groups_by_rank) {
    groups.push_back(group);
  }
  return groups;
}

bool has_writeback_priority(const Group& group, uint64_t source_memory_bytes) {
  const uint64_t memory_bytes = get_populated_memory_bytes(group);
  return memory_bytes > group.load.dirty_bytes() && memory_bytes >= kMinPriorityShare * source_memory_bytes;
}

uint64_t find_source_bandwidth_limit(const Inventory& inventory, const std::string& host_name) {
  for (const auto& [drain_id, drain] : inventory.drains) {
    if (drain->is_active() && drain->hosts.contains(host_name) &&
        !drain->hosts.at(host_name).record.status().is_finished()) {
      return drain->record.request().max_bytes_per_second();
    }
  }
  return 0;
}

}  // namespace handoff::controller
