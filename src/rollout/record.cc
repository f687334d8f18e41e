#include "rollout/record.h"

#include "client/wall_time.h"
#include "protocol/enum_names.h"

namespace handoff::rollout {
namespace {

Result<v1::RolloutHost*> find_host(v1::Rollout& rollout, const std::string& name, std::string_view action,
                                   std::initializer_list<v1::RolloutHostState> allowed_states) {
  for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
    if (host.name() != name) {
      continue;
    }
    if (std::ranges::count(allowed_states, host.state()) == 0) {
      return make_error(ErrorCode::kFailedPrecondition, "cannot {} host {} in the state {}", action, name,
                        wire::get_enum_name(host.state()));
    }
    return &host;
  }
  return make_error(ErrorCode::kNotFound, "host {} is not part of {}", name, rollout.name());
}

}  // namespace

bool is_in_progress(const v1::RolloutHost& host) {
  return host.state() == v1::ROLLOUT_HOST_STATE_DRAINING ||
         host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING ||
         host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH;
}

size_t count_hosts(const v1::Rollout& rollout, v1::RolloutHostState state) {
  return std::ranges::count(rollout.hosts(), state, &v1::RolloutHost::state);
}

size_t count_free_slots(const v1::Rollout& rollout) {
  const size_t used_count = std::ranges::count_if(rollout.hosts(), is_in_progress) +
                            count_hosts(rollout, v1::ROLLOUT_HOST_STATE_FAILED);
  return rollout.wave_size() - std::min<size_t>(rollout.wave_size(), used_count);
}

bool has_remaining_work(const v1::Rollout& rollout) {
  return std::ranges::any_of(rollout.hosts(), is_in_progress) ||
         (!rollout.is_cancelled() && count_free_slots(rollout) > 0 &&
          count_hosts(rollout, v1::ROLLOUT_HOST_STATE_PENDING) > 0);
}

bool is_completed(const v1::Rollout& rollout) {
  return std::ranges::all_of(rollout.hosts(), [](const v1::RolloutHost& host) {
    return host.state() == v1::ROLLOUT_HOST_STATE_DONE || host.state() == v1::ROLLOUT_HOST_STATE_SKIPPED;
  });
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

void copy_options(const v1::Rollout& source, v1::Rollout& destination) {
  destination.set_wave_size(source.wave_size());
  destination.set_wait_for(source.wait_for());
  destination.set_command_timeout_ns(source.command_timeout_ns());
  destination.set_health_timeout_ns(source.health_timeout_ns());
  *destination.mutable_drain_options() = source.drain_options();
}

void begin_attempt(v1::RolloutHost& host) {
  v1::RolloutHost attempt;
  attempt.set_name(host.name());
  attempt.set_was_cordoned(host.was_cordoned());
  attempt.set_attempt_count(host.attempt_count() + 1);
  attempt.set_state(v1::ROLLOUT_HOST_STATE_DRAINING);
  attempt.set_start_time_ns(client::get_wall_time_ns());
  host = std::move(attempt);
}

Result<> prepare_resumption(v1::Rollout& rollout, const std::vector<std::string>& retried_hosts,
                            const std::vector<std::string>& skipped_hosts) {
  if (rollout.is_cancelled()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is cancelled", rollout.name());
  }
  for (const std::string& name : skipped_hosts) {
    ASSIGN_OR_RETURN(v1::RolloutHost* const host,
                     find_host(rollout, name, "skip",
                               {v1::ROLLOUT_HOST_STATE_PENDING, v1::ROLLOUT_HOST_STATE_BLOCKED,
                                v1::ROLLOUT_HOST_STATE_FAILED, v1::ROLLOUT_HOST_STATE_SKIPPED}));
    host->set_state(v1::ROLLOUT_HOST_STATE_SKIPPED);
  }
  for (const std::string& name : retried_hosts) {
    ASSIGN_OR_RETURN(v1::RolloutHost* const host,
                     find_host(rollout, name, "retry", {v1::ROLLOUT_HOST_STATE_FAILED}));
    begin_attempt(*host);
  }
  for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
    if (host.state() == v1::ROLLOUT_HOST_STATE_BLOCKED) {
      host.set_state(v1::ROLLOUT_HOST_STATE_PENDING);
    }
  }
  rollout.set_is_paused(false);
  if (has_remaining_work(rollout)) {
    rollout.clear_end_time_ns();
  }
  return {};
}

}  // namespace handoff::rollout
