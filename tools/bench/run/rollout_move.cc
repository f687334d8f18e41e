#include "tools/bench/run/rollout_move.h"

#include <fmt/format.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>

#include "api/rollout_state.h"
#include "base/common/scope_exit.h"
#include "base/process/process_handle.h"
#include "base/process/spawn_process.h"
#include "protocol/enum_names.h"
#include "tools/bench/run/moves.h"

namespace handoff::bench {
namespace {

constexpr Duration kRolloutPollInterval = 100ms;
constexpr Duration kRolloutCancelTimeout = 15s;

std::vector<std::string> format_options(const RunContext& context, const Move& move,
                                        const v1::DrainRequest& request) {
  const auto format_ns = [](uint64_t count) { return count == 0 ? "" : fmt::format("{}ns", count); };
  const auto format_count = [](uint64_t count) { return count == 0 ? "" : std::to_string(count); };
  std::vector<std::string> arguments(request.hosts().begin(), request.hosts().end());
  for (const auto& [name, value] : std::initializer_list<std::pair<const char*, std::string>>{
           {"--wave-size", format_count(move.wave_size)},
           {"--wait-for", "restart"},
           {"--soak", "0s"},
           {"--health-timeout", format_ns((move.reboot_duration + context.scenario.step_timeout).count())},
           {"--to", fmt::to_string(fmt::join(request.allowed_destinations(), ","))},
           {"--timeout", format_ns(request.timeout_ns())},
           {"--max-per-source", format_count(request.max_per_source())},
           {"--max-per-destination", format_count(request.max_per_destination())},
           {"--max-attempts", format_count(request.max_attempts())},
           {"--bandwidth", format_count(request.max_bytes_per_second())},
           {"--pause-deadline", format_ns(request.options().pause_deadline_ns())},
           {"--converge-timeout", format_ns(request.options().converge_timeout_ns())},
           {"--end-time",
            format_ns(move.cancel_delay ? std::max<Duration>(*move.cancel_delay, 1ms).count() : 0)}}) {
    if (!value.empty()) {
      arguments.insert(arguments.end(), {name, value});
    }
  }
  return arguments;
}

class RolloutRun {
 public:
  RolloutRun(RunContext& context, const Move& move, std::string directory)
      : context_(context), move_(move), directory_(std::move(directory)) {}

  Result<std::vector<v1::Drain>> run(const v1::DrainRequest& request) {
    std::vector<std::string> arguments = format_options(context_, move_, request);
    arguments.insert(arguments.begin(), {"start", "--exec", command_});
    Result<> result = run_command(arguments);
    if (result && rollout_.name().empty()) {
      std::string line;
      std::getline(std::ifstream(get_output_path()), line);
      return make_error(ErrorCode::kFailedPrecondition, "handoff rollout did not start: {}", line);
    }
    // An open rollout would keep its hosts from later moves.
    if (!rollout_.name().empty() && !rollout::is_closed(rollout_) &&
        (result || !context_.testbed.is_exclusive())) {
      const Result<> cancelled = run_command({"cancel", rollout_.name()});
      result = result ? cancelled : result;
    }
    for (auto& [name, reboot] : reboots_) {
      const Result<> rebooted = add_error_context(reboot.get(), "reboot " + name);
      result = result ? rebooted : result;
    }
    (*context_.activities.lock())[move_.name].drain_ids.clear();
    RETURN_IF_ERROR(result);
    context_.report_progress("{} {}: {}", rollout_.name(), rollout::get_state_name(rollout_),
                             rollout::format_progress(rollout_));
    return std::move(drains_);
  }

 private:
  std::string get_output_path() const { return directory_ + "/output"; }

  // Follows the rollout until `handoff rollout` exits.
  Result<> run_command(const std::vector<std::string>& arguments) {
    ASSIGN_OR_RETURN(const std::string program, uring::get_sibling_program_path("handoff"));
    SubprocessOptions options{
        .arguments = {program, "--config", context_.testbed.get_local_cluster()->get_config_path(),
                      "rollout"},
        .output_path = get_output_path()};
    options.arguments.insert(options.arguments.end(), arguments.begin(), arguments.end());
    options.arguments.insert(options.arguments.end(), {"--log-dir", directory_});
    ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
    ASSIGN_OR_RETURN(const auto process, uring::ProcessHandle::open(pid));
    const ScopeExit end_process([&] {
      if (process.send_signal(SIGKILL) && process.has_exited(context_.scenario.step_timeout)) {
        std::ignore = process.reap_child();
      }
    });
    for (bool has_exited = false; !has_exited;) {
      has_exited = process.has_exited(kRolloutPollInterval);
      if (Result<> polled = poll_rollout(); !polled) {
        // Lets a cancellation store its request, although the run is interrupted.
        std::ignore = process.has_exited(arguments.front() == "cancel" ? kRolloutCancelTimeout : 0s);
        return polled;
      }
    }
    return {};
  }

  Result<> poll_rollout() {
    ASSIGN_OR_RETURN(const v1::RolloutList list, context_.call_api(client::kListRollouts));
    if (const auto found = std::ranges::find(list.rollouts(), command_, &v1::Rollout::command);
        found != list.rollouts().end()) {
      rollout_ = *found;
    }
    for (const v1::RolloutHost& host : rollout_.hosts()) {
      if (host.drain_id() != 0 && seen_drain_ids_.insert(host.drain_id()).second) {
        running_drain_ids_.insert(host.drain_id());
      }
      if (host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH && !reboots_.contains(host.name())) {
        reboots_[host.name()] = std::async(std::launch::async, reboot_host, std::cref(context_), host.name(),
                                           move_.reboot_duration);
      }
    }
    for (const uint64_t drain_id : std::set(running_drain_ids_)) {
      RETURN_IF_ERROR(poll_drain(drain_id));
    }
    (*context_.activities.lock())[move_.name].drain_ids = running_drain_ids_;
    return context_.cancellation.check_cancelled();
  }

  Result<> poll_drain(uint64_t drain_id) {
    ASSIGN_OR_RETURN(const v1::Drain drain,
                     context_.call_api(client::kGetDrain, client::make_operation_request(drain_id)));
    // The controller's clock may differ from the benchmark's.
    const int64_t start_time_ns =
        start_times_ns_.try_emplace(drain_id, get_wall_time_ns() - drain.elapsed_ns()).first->second;
    if (drain.end_time_ns() == 0) {
      return {};
    }
    Wave wave;
    wave.set_move_name(move_.name);
    wave.set_start_time_ns(start_time_ns);
    wave.set_end_time_ns(start_time_ns + drain.elapsed_ns());
    wave.add_host_dirty_bytes(drain.dirty_bytes_at_start());
    *wave.mutable_drain() = drain;
    *context_.record.lock()->add_waves() = std::move(wave);
    context_.report_progress("drain {} of {} {} after {:.2f} s; rollout: {}", drain_id,
                             drain.request().hosts(0), wire::get_enum_name(drain.state()),
                             to_seconds(Duration(drain.elapsed_ns())), rollout::format_progress(rollout_));
    running_drain_ids_.erase(drain_id);
    drains_.push_back(drain);
    v1::ListMigrationsRequest filter;
    filter.set_drain_id(drain_id);
    return record_migrations(context_, filter);
  }

  RunContext& context_;
  const Move& move_;
  const std::string directory_;
  // It only identifies this rollout. The benchmark reboots the host, as an operator's command would.
  const std::string command_ = fmt::format("true # benchmark {} {}", move_.name, get_wall_time_ns());
  v1::Rollout rollout_;
  std::set<uint64_t> seen_drain_ids_;
  std::set<uint64_t> running_drain_ids_;
  std::map<uint64_t, int64_t> start_times_ns_;
  std::vector<v1::Drain> drains_;
  std::map<std::string, std::future<Result<>>> reboots_;
};

}  // namespace

Result<std::vector<v1::Drain>> run_rollout(RunContext& context, const Move& move,
                                           const v1::DrainRequest& request) {
  ASSIGN_OR_RETURN(const auto directory,
                   WorkDirectory::create(context.testbed.get_local_cluster()->get_directory()));
  return RolloutRun(context, move, directory->get_path()).run(request);
}

Result<> reboot_host(const RunContext& context, const std::string& name, Duration duration) {
  const v1::NameRequest request = client::make_name_request(name);
  ASSIGN_OR_RETURN(const v1::Host previous, context.call_api(client::kGetHost, request));
  RETURN_IF_ERROR(context.testbed.get_local_cluster()->stop_node(name));
  // An interrupted run must not leave a host of a shared cluster down.
  std::ignore = context.cancellation.sleep_for(duration);
  RETURN_IF_ERROR(context.testbed.start_nodes({name}));
  return context.wait_until([&]() -> Result<> {
    ASSIGN_OR_RETURN(const v1::Host host, context.client.call(client::kGetHost, request));
    const bool is_registered =
        host.state() == v1::NODE_STATE_UP && host.incarnation() != previous.incarnation();
    return is_registered ? Result<>()
                         : make_error(ErrorCode::kUnavailable, "the new process has not registered");
  });
}

}  // namespace handoff::bench
