#include "api/rollout_state.h"

#include <fmt/core.h>

#include "protocol/enum_names.h"

namespace handoff::rollout {
namespace {

// A larger wave quadruples, which saves a third of the rounds before it has its size. A bad patch reaches no
// more hosts. journal/decisions/cell-rollout.md has the measurements.
constexpr size_t kMaxDoublingWaveSize = 64;

bool is_done_or_skipped(const v1::RolloutHost& host) {
  return host.state() == v1::ROLLOUT_HOST_STATE_DONE || host.state() == v1::ROLLOUT_HOST_STATE_SKIPPED;
}

size_t get_wave_size(const v1::Rollout& rollout, std::string_view role) {
  if (role == kHostRole) {
    return rollout.wave_size();
  }
  return role == "storage" ? std::max(rollout.storage_wave_size(), 1U) : 1;
}

}  // namespace

std::string_view get_role(const v1::RolloutHost& host) {
  const size_t separator = host.name().find('/');
  return separator == std::string::npos ? kHostRole : std::string_view(host.name()).substr(0, separator);
}

std::string get_node_name(const v1::RolloutHost& host) {
  return host.name().substr(is_daemon(host) ? get_role(host).size() + 1 : 0);
}

std::string_view get_current_role(const v1::Rollout& rollout) {
  const auto host = std::ranges::find_if_not(rollout.hosts(), is_done_or_skipped);
  return host == rollout.hosts().end() ? kHostRole : get_role(*host);
}

bool is_out_of_service(const v1::RolloutHost& host) {
  return host.state() == v1::ROLLOUT_HOST_STATE_DRAINING ||
         host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING ||
         host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH;
}

bool is_in_progress(const v1::RolloutHost& host) {
  return is_out_of_service(host) || host.state() == v1::ROLLOUT_HOST_STATE_SOAKING ||
         host.state() == v1::ROLLOUT_HOST_STATE_UNHEALTHY;
}

size_t count_hosts(const v1::Rollout& rollout, v1::RolloutHostState state) {
  return std::ranges::count(rollout.hosts(), state, &v1::RolloutHost::state);
}

size_t get_slot_count(const v1::Rollout& rollout) {
  const std::string_view role = get_current_role(rollout);
  const size_t tested_count = std::ranges::count_if(rollout.hosts(), [&](const v1::RolloutHost& host) {
    return host.state() == v1::ROLLOUT_HOST_STATE_DONE && !host.is_untested() && get_role(host) == role;
  });
  const size_t wave_size = get_wave_size(rollout, role);
  return std::min(wave_size, tested_count * (wave_size > kMaxDoublingWaveSize ? 3 : 1) + 1);
}

size_t count_free_slots(const v1::Rollout& rollout) {
  const size_t used_count = std::ranges::count_if(rollout.hosts(), is_in_progress) +
                            count_hosts(rollout, v1::ROLLOUT_HOST_STATE_FAILED);
  const size_t slot_count = get_slot_count(rollout);
  return slot_count - std::min(slot_count, used_count);
}

std::string find_stop_reason(const v1::Rollout& rollout) {
  if (rollout.is_cancelled()) {
    return "the rollout was cancelled";
  }
  return rollout.is_expired() ? "the end time has passed (see --end-time)" : "";
}

bool has_remaining_work(const v1::Rollout& rollout) {
  return std::ranges::any_of(rollout.hosts(), is_in_progress) ||
         std::ranges::any_of(rollout.hosts(), &v1::RolloutHost::is_retry_requested) ||
         (find_stop_reason(rollout).empty() && count_free_slots(rollout) > 0 &&
          !list_pending_indexes(rollout, get_current_role(rollout)).empty());
}

bool is_completed(const v1::Rollout& rollout) {
  return !rollout.is_cancelled() && std::ranges::all_of(rollout.hosts(), is_done_or_skipped);
}

bool is_closed(const v1::Rollout& rollout) {
  return is_completed(rollout) || (rollout.is_cancelled() && !has_remaining_work(rollout));
}

std::string get_state_name(const v1::Rollout& rollout) {
  if (is_completed(rollout)) {
    return "completed";
  }
  if (rollout.is_cancelled()) {
    return has_remaining_work(rollout) ? "cancelling" : "cancelled";
  }
  if (!has_remaining_work(rollout)) {
    return "incomplete";
  }
  if (rollout.is_paused()) {
    return "paused";
  }
  return rollout.lease_remaining_ns() > 0 ? "running" : "interrupted";
}

std::string format_progress(const v1::Rollout& rollout) {
  std::string text =
      fmt::format("{}/{} done", count_hosts(rollout, v1::ROLLOUT_HOST_STATE_DONE), rollout.hosts_size());
  for (int value = v1::ROLLOUT_HOST_STATE_DRAINING; value <= v1::RolloutHostState_MAX; ++value) {
    const auto state = static_cast<v1::RolloutHostState>(value);
    if (const size_t count = count_hosts(rollout, state); count > 0 && state != v1::ROLLOUT_HOST_STATE_DONE) {
      text += fmt::format(", {} {}", count, wire::get_enum_name(state));
    }
  }
  return text;
}

std::vector<int> list_pending_indexes(const v1::Rollout& rollout, std::string_view role) {
  std::vector<int> indexes;
  for (const bool is_deferred : {false, true}) {
    for (int index = 0; index < rollout.hosts_size(); ++index) {
      const v1::RolloutHost& host = rollout.hosts(index);
      if (host.state() == v1::ROLLOUT_HOST_STATE_PENDING && host.is_deferred() == is_deferred &&
          get_role(host) == role) {
        indexes.push_back(index);
      }
    }
  }
  return indexes;
}

std::vector<std::string> list_next_hosts(const v1::Rollout& rollout) {
  std::vector<std::string> names;
  if (rollout.is_paused() || !find_stop_reason(rollout).empty() || get_current_role(rollout) != kHostRole) {
    return names;
  }
  const size_t next_count = std::min<size_t>(
      rollout.wave_size(), get_slot_count(rollout) + std::ranges::count_if(rollout.hosts(), is_in_progress));
  for (const int index : list_pending_indexes(rollout, kHostRole)) {
    if (names.size() < next_count) {
      names.push_back(rollout.hosts(index).name());
    }
  }
  for (const v1::RolloutHost& host : rollout.hosts()) {
    if (host.state() == v1::ROLLOUT_HOST_STATE_DRAINING && host.drain_id() == 0) {
      names.push_back(host.name());
    }
  }
  return names;
}

}  // namespace handoff::rollout
