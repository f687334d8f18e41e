#include <grpcpp/server_builder.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/common/units.h"
#include "cli/rollout/transitions.h"
#include "tests/simulation/rollout/fleet_model.h"
#include "tests/support/temporary_directory.h"

namespace handoff::sim {
namespace {

struct RolloutConfig {
  FleetModelConfig fleet;
  uint32_t wave_size = 200;
  Duration soak_duration = 5min;
  // A real runner's is shorter, so each change of a host's state is noticed later here.
  Duration step_duration = 5s;
  Duration max_duration = 6h;
  double max_moves_per_vm = 1.2;
};

v1::Rollout make_rollout(const RolloutConfig& config, const FleetModel& fleet) {
  v1::Rollout rollout;
  rollout.set_name("night");
  rollout.set_command("true");
  rollout.set_wave_size(config.wave_size);
  rollout.set_soak_duration_ns(config.soak_duration.count());
  rollout.set_command_timeout_ns(Duration(1h).count());
  rollout.set_health_timeout_ns((config.fleet.reboot_duration + 10min).count());
  for (const std::string& name : fleet.list_host_names()) {
    rollout.add_hosts()->set_name(name);
  }
  return rollout;
}

// The commands are real processes, whose time must not count.
void wait_for_commands(const v1::Rollout& rollout) {
  for (const v1::RolloutHost& host : rollout.hosts()) {
    const rollout::HostCommand command(host.output_path());
    while (host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING && command.has_started() &&
           !command.read_exit_code()) {
      std::this_thread::sleep_for(1ms);
    }
  }
}

Result<> simulate_rollout(const RolloutConfig& config) {
  FleetModel fleet(config.fleet);
  int port = 0;
  grpc::ServerBuilder builder;
  const auto server = builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                          .RegisterService(&fleet)
                          .BuildAndStart();
  ASSIGN_OR_RETURN(const auto client,
                   client::ApiClient::create({.controller_addresses = {fmt::format("127.0.0.1:{}", port)}}));
  const test::TemporaryDirectory directory;
  const std::string& output_directory = directory.get_path();
  v1::Rollout record = make_rollout(config, fleet);
  rollout::Observations observations;
  for (Duration report_time = 30min;
       rollout::has_remaining_work(record) && fleet.get_elapsed_time() < 2 * config.max_duration;) {
    observations.next_admission_time = {};
    rollout::RolloutStep step{*client, output_directory, record, observations, config.step_duration};
    RETURN_IF_ERROR(rollout::advance_hosts(step));
    wait_for_commands(record);
    fleet.advance_time(record, config.step_duration);
    if (fleet.get_elapsed_time() >= report_time) {
      fmt::print(stderr, "{} min: {}; {}\n", report_time / 1min, rollout::format_progress(record),
                 record.reason());
      report_time += 30min;
    }
  }
  const double moves_per_vm = static_cast<double>(fleet.get_move_count()) / fleet.get_vm_count();
  fmt::print(
      "simulated_hours={:.2f} vm_count={} moves_per_vm={:.3f} cross_zone_move_count={} "
      "deferred_host_count={} "
      "plan_count={} listed_vm_count={} cpu_seconds={}\n",
      to_seconds(fleet.get_elapsed_time()) / 3600, fleet.get_vm_count(), moves_per_vm,
      fleet.get_cross_zone_move_count(), std::ranges::count_if(record.hosts(), &v1::RolloutHost::is_deferred),
      fleet.get_plan_count(), fleet.get_listed_vm_count(), std::clock() / CLOCKS_PER_SEC);
  if (!rollout::is_completed(record)) {
    return make_error(ErrorCode::kFailedPrecondition, "the rollout has not completed: {}",
                      rollout::format_progress(record));
  }
  if (fleet.get_elapsed_time() > config.max_duration || moves_per_vm > config.max_moves_per_vm) {
    return make_error(ErrorCode::kLimitExceeded, "the rollout has exceeded --max-duration or --max-moves");
  }
  return fleet.check_reboots();
}

}  // namespace
}  // namespace handoff::sim

int main(int argc, char** argv) {
  using namespace handoff;
  sim::RolloutConfig config;
  CLI::App app("Runs the production rollout against a model of a fleet, in simulated time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", config.fleet.seed, "Determines the VMs' sizes and their first hosts");
  app.add_option("--hosts", config.fleet.host_count, "Each has 2 TiB and about 30 VMs")
      ->check(CLI::Range(6, 10'000));
  app.add_option("--wave-size", config.wave_size)->check(CLI::Range(1, 10'000));
  app.add_option("--allocated", config.fleet.allocated_share, "Share of the RAM that VMs have")
      ->check(CLI::Range(0.01, 0.95));
  const CLI::AsSizeValue size_parser(/*kb_is_1000=*/true);
  app.add_option("--max-vm-memory", config.fleet.max_vm_memory_bytes)
      ->transform(size_parser)
      ->check(CLI::Range(kGiB, kTiB));
  app.add_option("--link-bandwidth", config.fleet.link_bytes_per_second, "Bytes per second of each host")
      ->transform(size_parser)
      ->check(CLI::PositiveNumber);
  app.add_option("--max-moves", config.max_moves_per_vm, "Fail above this many moves for each VM");
  const auto add_duration = [&](const char* name, Duration& duration, const char* description) {
    const auto assign = [name, &duration](const std::string& text) {
      duration = parse_duration(text).value_or(0s);
      if (duration < 1s) {
        throw CLI::ValidationError(name, "expected a duration of at least 1s");
      }
    };
    app.add_option_function<std::string>(name, assign, description)->default_str(format_duration(duration));
  };
  add_duration("--reboot", config.fleet.reboot_duration, "From the end of a command until its host is up");
  add_duration("--soak", config.soak_duration, "The rollout's --soak");
  add_duration("--step", config.step_duration, "Between the runner's steps");
  add_duration("--max-duration", config.max_duration, "Fail if the rollout takes longer");
  CLI11_PARSE(app, argc, argv);
  const Result<> verdict = sim::simulate_rollout(config);
  fmt::print("{}\n", verdict ? "passed" : "FAILED: " + verdict.error().message);
  return verdict ? 0 : 1;
}
