#include "host/early_writeback.h"

#include <algorithm>
#include <array>

namespace handoff::host {
namespace {

// Nothing announces that a group has converged.
constexpr Duration kPollInterval = 5ms;
// A group whose dirty data does not shrink for this long continues without its slot.
constexpr Duration kProgressTimeout = 1s;
// A migration needs no slot if it has at most this share of what must be written until one is free.
constexpr double kMaxBypassShare = 1.0 / 8;
// The queue at a server grows by at most this factor, if all hosts have priority.
constexpr double kPriorityWeight = 8;

cache::WritebackStatus get_writeback_status(HostedGroup& group) {
  return group.get_attachment().get_disks().get_writeback_status();
}

}  // namespace

void EarlyWriteback::set_schedule(Schedule schedule) {
  schedule_ = std::move(schedule);
  has_pending_repetition_ = schedule_.should_repeat;
  changed_.notify_all();
  if (!is_active()) {
    scheduler_.spawn(run_schedule());
  }
}

Task<> EarlyWriteback::run_schedule() {
  while (get_time() < schedule_.end_time) {
    release_slots();
    start_groups();
    groups_.get_environment().storage_pool.set_writeback_weight(get_weight());
    co_await changed_.wait_until(slots_.empty() ? schedule_.end_time : get_time() + kPollInterval);
  }
  stop_groups();
}

void EarlyWriteback::release_slots() {
  for (auto entry = slots_.begin(); entry != slots_.end();) {
    HostedGroup* const group = groups_.find_group(entry->first).value_or(nullptr);
    bool is_in_use = false;
    if (Slot& slot = entry->second; group != nullptr) {
      const cache::WritebackStatus status = get_writeback_status(*group);
      if (status.dirty_bytes < slot.lowest_dirty_bytes) {
        slot = {status.dirty_bytes, get_time()};
      }
      is_in_use =
          (group->get_convergence_gate().is_writing_back_early() || group->get_outgoing() != nullptr) &&
          !status.is_converged && get_time() < slot.progress_time + kProgressTimeout;
    }
    entry = is_in_use ? std::next(entry) : slots_.erase(entry);
  }
}

bool EarlyWriteback::has_priority_slot() const {
  return std::ranges::any_of(slots_, [this](const auto& entry) { return has_priority(entry.first); });
}

double EarlyWriteback::get_weight() const {
  // A host that repeats its writeback is not draining yet, and must not delay those that are.
  if (schedule_.should_repeat && !slots_.empty()) {
    return 1 / kPriorityWeight;
  }
  return has_priority_slot() ? kPriorityWeight : 1;
}

// Groups with priority come first, and then those that are migrating.
std::vector<GroupId> EarlyWriteback::list_waiting_group_ids() const {
  std::array<std::vector<GroupId>, 3> ids_by_rank;
  for (const GroupId group_id : schedule_.group_ids) {
    const auto entry = groups_.get_groups().find(group_id);
    if (entry != groups_.get_groups().end() && !started_group_ids_.contains(group_id) &&
        !slots_.contains(group_id)) {
      const size_t rank = entry->second->get_outgoing() != nullptr ? 1 : 2;
      ids_by_rank[has_priority(group_id) ? 0 : rank].push_back(group_id);
    }
  }
  std::vector<GroupId> group_ids;
  for (const std::vector<GroupId>& ids : ids_by_rank) {
    group_ids.insert(group_ids.end(), ids.begin(), ids.end());
  }
  return group_ids;
}

void EarlyWriteback::start_groups() {
  uint64_t min_remaining_bytes = UINT64_MAX;
  for (const auto& [group_id, slot] : slots_) {
    min_remaining_bytes = std::min(min_remaining_bytes, slot.lowest_dirty_bytes);
  }
  bool is_any_group_waiting = false;
  for (const GroupId group_id : list_waiting_group_ids()) {
    HostedGroup* const group = groups_.get_groups().at(group_id).get();
    if (slots_.size() < schedule_.slot_count && (has_priority(group_id) || !has_priority_slot())) {
      if (const cache::WritebackStatus status = get_writeback_status(*group); !status.is_converged) {
        slots_[group_id] = {status.dirty_bytes, get_time()};
        min_remaining_bytes = std::min(min_remaining_bytes, status.dirty_bytes);
      }
    } else if (group->get_outgoing() == nullptr ||
               get_writeback_status(*group).dirty_bytes > kMaxBypassShare * min_remaining_bytes) {
      if (!schedule_.should_repeat) {
        group->get_convergence_gate().defer_convergence();
      }
      is_any_group_waiting = true;
      continue;
    }
    group->start_early_writeback(schedule_.limiter);
    started_group_ids_.insert(group_id);
  }
  if (!is_any_group_waiting && std::exchange(has_pending_repetition_, false)) {
    started_group_ids_.clear();
  }
}

void EarlyWriteback::stop_groups() {
  groups_.get_environment().storage_pool.set_writeback_weight(1);
  slots_.clear();
  started_group_ids_.clear();
  for (const auto& [group_id, group] : groups_.get_groups()) {
    group->get_convergence_gate().stop_early_writeback();
  }
}

}  // namespace handoff::host
