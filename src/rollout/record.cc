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
