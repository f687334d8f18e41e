#include "rollout/transitions.h"

#include "client/drain_format.h"
#include "client/wall_time.h"
#include "common/units.h"
#include "rollout/host_command.h"
#include "rollout/record.h"

namespace handoff::rollout {
namespace {

using client::make_name_request;

// After the command's timeout and this margin, its supervisor must have been killed.
constexpr Duration kExitCodeMargin = 1min;

Duration get_elapsed_duration(int64_t start_time_ns) {
  return Duration(client::get_wall_time_ns() - start_time_ns);
}

void end_attempt(v1::RolloutHost& host, v1::RolloutHostState state, const std::string& reason) {
  host.set_state(state);
  host.set_reason(reason);
  host.set_end_time_ns(client::get_wall_time_ns());
}

void fail_host(v1::RolloutHost& host, const std::string& reason) {
  end_attempt(host, v1::ROLLOUT_HOST_STATE_FAILED, reason);
}

class Step {
 public:
  Step(const client::ApiClient& client, const std::string& output_directory, v1::Rollout& rollout,
       const v1::HostList& reported_hosts)
      : client_(client), output_directory_(output_directory), rollout_(rollout) {
    for (const v1::Host& host : reported_hosts.hosts()) {
      reported_hosts_[host.name()] = host;
    }
  }

  Result<> advance_hosts() {
    RETURN_IF_ERROR(apply_to_hosts(&Step::advance_host));
    admit_pending_hosts();
    return {};
  }

 private:
  // A permanent error fails only its host.
  Result<> apply_to_hosts(Result<> (Step::*apply)(v1::RolloutHost&)) {
    for (v1::RolloutHost& host : *rollout_.mutable_hosts()) {
      if (Result<> result = (this->*apply)(host); !result) {
        if (is_transient(result.error())) {
          return result;
        }
        fail_host(host, result.error().message);
      }
    }
    return {};
  }

  void admit_pending_hosts() {
    size_t slot_count = rollout_.is_paused() || rollout_.is_cancelled() ? 0 : count_free_slots(rollout_);
    for (v1::RolloutHost& host : *rollout_.mutable_hosts()) {
      if (slot_count > 0 && host.state() == v1::ROLLOUT_HOST_STATE_PENDING) {
        host.set_was_cordoned(reported_hosts_[host.name()].is_cordoned());
        begin_attempt(host);
        --slot_count;
      }
    }
  }

  Result<> advance_host(v1::RolloutHost& host) {
    switch (host.state()) {
      case v1::ROLLOUT_HOST_STATE_DRAINING:
        return host.drain_id() == 0 ? start_drain(host) : poll_drain(host);
      case v1::ROLLOUT_HOST_STATE_EXECUTING:
        if (HostCommand(host.output_path()).can_start()) {
          return start_command(host);
        }
        poll_command(host);
        return {};
      case v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH:
        return poll_health(host);
      default:
        return {};
    }
  }

  // Each host has its own drain, which ends, fails and is cancelled independently.
  Result<> start_drain(v1::RolloutHost& host) {
    v1::DrainRequest request = rollout_.drain_options();
    request.add_hosts(host.name());
    request.set_rollout(rollout_.name());
    for (const v1::RolloutHost& other : rollout_.hosts()) {
      if (other.state() == v1::ROLLOUT_HOST_STATE_DONE) {
        request.add_preferred_destinations(other.name());
      }
    }
    const Result<v1::Drain> drain = client_.call(client::kStartDrain, request);
    if (!drain && drain.error().code == ErrorCode::kFailedPrecondition) {
      // The host's cordon belongs to another drain.
      end_attempt(host, v1::ROLLOUT_HOST_STATE_BLOCKED, drain.error().message);
      return {};
    }
    RETURN_IF_ERROR(drain);
    host.set_drain_id(drain->id());
    return {};
  }

  Result<> poll_drain(v1::RolloutHost& host) {
    const Result<v1::Drain> drain =
        client_.call(rollout_.is_cancelled() ? client::kCancelDrain : client::kGetDrain,
                     client::make_operation_request(host.drain_id()));
    if (!drain && drain.error().code == ErrorCode::kNotFound) {
      host.clear_drain_id();
      return {};
    }
    RETURN_IF_ERROR(drain);
    const std::string blocker = client::format_first_blocker(drain->hosts(0));
    if (drain->end_time_ns() == 0) {
      host.set_reason(fmt::format("{} of {} VMs remain{}{}", drain->remaining_vm_count(),
                                  drain->vm_count_at_start(), blocker.empty() ? "" : "; ", blocker));
      return {};
    }
    if (!drain->hosts(0).is_safe_to_reboot() && !rollout_.is_cancelled()) {
      return return_to_service(host, v1::ROLLOUT_HOST_STATE_BLOCKED, blocker);
    }
    return prepare_command(host);
  }

  // Returns the host's current status if its command may start now. Otherwise it records the cause in `host`.
  Result<std::optional<v1::Host>> authorize_command(v1::RolloutHost& host) {
    if (rollout_.is_cancelled()) {
      RETURN_IF_ERROR(return_to_service(host, v1::ROLLOUT_HOST_STATE_PENDING, "the rollout was cancelled"));
      return std::nullopt;
    }
    if (rollout_.is_paused()) {
      host.set_reason("the host is empty, and the rollout is paused");
      return std::nullopt;
    }
    ASSIGN_OR_RETURN(v1::Host status, client_.call(client::kGetHost, make_name_request(host.name())));
    if (status.is_safe_to_reboot()) {
      host.clear_reason();
      host.set_command_start_time_ns(client::get_wall_time_ns());
      return status;
    }
    RETURN_IF_ERROR(return_to_service(
        host, v1::ROLLOUT_HOST_STATE_BLOCKED,
        fmt::format("no longer safe to reboot: is_cordoned={} is_answering={} disk_count={}",
                    status.is_cordoned(), status.is_fresh(), status.disk_count())));
    return std::nullopt;
  }

  Result<> prepare_command(v1::RolloutHost& host) {
    ASSIGN_OR_RETURN(const auto status, authorize_command(host));
    if (!status) {
      return {};
    }
    host.set_state(v1::ROLLOUT_HOST_STATE_EXECUTING);
    host.set_incarnation_before_command(status->incarnation());
    host.set_boot_id_before_command(status->boot_id());
    host.set_output_path(fmt::format("{}/{}.{}.log", output_directory_, host.name(), host.attempt_count()));
    return HostCommand(host.output_path()).prepare_start();
  }

  Result<> start_command(v1::RolloutHost& host) {
    ASSIGN_OR_RETURN(const auto status, authorize_command(host));
    if (!status) {
      return {};
    }
    if (status->incarnation() != host.incarnation_before_command()) {
      // This earlier restart must not be taken for the effect of the command.
      return prepare_command(host);
    }
    return HostCommand(host.output_path())
        .start_process(rollout_.command(),
                       {{"HANDOFF_HOST", host.name()},
                        {"HANDOFF_HOST_ADDRESS", status->address()},
                        {"HANDOFF_ROLLOUT", rollout_.name()}},
                       Duration(rollout_.command_timeout_ns()));
  }

  void poll_command(v1::RolloutHost& host) {
    const HostCommand command(host.output_path());
    const Duration timeout(rollout_.command_timeout_ns());
    const std::optional<int> exit_code = command.read_exit_code();
    if (!exit_code && command.has_started() &&
        get_elapsed_duration(host.command_start_time_ns()) - kExitCodeMargin < timeout) {
      return;
    }
    host.set_command_end_time_ns(client::get_wall_time_ns());
    if (exit_code == 0) {
      host.set_state(v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH);
    } else if (exit_code == HostCommand::kTimeoutExitCode) {
      fail_host(host, fmt::format("the command timed out after {}; see {}", format_duration(timeout),
                                  host.output_path()));
    } else if (exit_code) {
      fail_host(host, fmt::format("the command exited with code {}; see {}", *exit_code, host.output_path()));
    } else {
      fail_host(host, fmt::format("the command may have run, but this machine has no exit code beside {}",
                                  host.output_path()));
    }
  }

  // Returns what the host has yet to do, or an empty string if it is healthy.
  Result<std::string> find_unmet_condition(const v1::RolloutHost& host) {
    // The reports are checked first, because a call to a host that is down takes a whole timeout.
    const v1::Host& reported = reported_hosts_[host.name()];
    if (reported.state() != v1::NODE_STATE_UP) {
      return "handoff-host is not up";
    }
    if (rollout_.wait_for() != v1::ROLLOUT_CONDITION_EXIT &&
        reported.incarnation() == host.incarnation_before_command()) {
      return "handoff-host has not restarted (see --wait-for)";
    }
    ASSIGN_OR_RETURN(const v1::Host status, client_.call(client::kGetHost, make_name_request(host.name())));
    if (!status.is_fresh()) {
      return "handoff-host does not answer";
    }
    if (rollout_.wait_for() == v1::ROLLOUT_CONDITION_REBOOT &&
        status.boot_id() == host.boot_id_before_command()) {
      return "the machine has not rebooted (see --wait-for)";
    }
    return "";
  }

  Result<> poll_health(v1::RolloutHost& host) {
    ASSIGN_OR_RETURN(const std::string condition, find_unmet_condition(host));
    if (condition.empty()) {
      return return_to_service(host, v1::ROLLOUT_HOST_STATE_DONE, "");
    }
    host.set_reason(condition);
    if (const Duration timeout(rollout_.health_timeout_ns());
        get_elapsed_duration(host.command_end_time_ns()) > timeout) {
      fail_host(host, fmt::format("not healthy after {}: {}", format_duration(timeout), condition));
    }
    return {};
  }

  Result<> return_to_service(v1::RolloutHost& host, v1::RolloutHostState state, const std::string& reason) {
    end_attempt(host, state, reason);
    return {};
  }

  const client::ApiClient& client_;
  const std::string& output_directory_;
  v1::Rollout& rollout_;
  // A host that was deleted appears as down.
  std::map<std::string, v1::Host> reported_hosts_;
};

}  // namespace

Result<> advance_hosts(const client::ApiClient& client, const std::string& output_directory,
                       v1::Rollout& rollout) {
  ASSIGN_OR_RETURN(const v1::HostList reported_hosts, client.list_all(client::kListHosts));
  return Step(client, output_directory, rollout, reported_hosts).advance_hosts();
}

}  // namespace handoff::rollout
