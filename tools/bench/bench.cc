#include "tools/bench/bench.h"

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/uring/system_call.h"
#include "cli/client/atomic_file.h"
#include "cli/client/private_directory.h"
#include "tools/bench/execution.h"
#include "tools/bench/report/result.h"
#include "tools/bench/run/provisioning.h"
#include "tools/bench/scenario/parser.h"

namespace handoff::bench {
namespace {

constexpr uint32_t kRecordVersion = 1;

std::string get_record_path(const std::string& directory) { return directory + "/record.pb"; }

Result<RunRecord> load_record(const std::string& directory) {
  const std::string path = get_record_path(directory);
  std::ifstream file(path, std::ios::binary);
  RETURN_IF_ERROR(uring::check_system_call(file ? 0 : -1, "open", path));
  RunRecord record;
  const auto is_valid_sample = [&](const Sample& sample) {
    return sample.host_hit_counts_size() == record.host_names_size() &&
           sample.host_miss_counts_size() == record.host_names_size();
  };
  if (!record.ParseFromIstream(&file) || record.format_version() != kRecordVersion ||
      !std::ranges::all_of(record.samples(), is_valid_sample)) {
    return make_error(ErrorCode::kCorruption, "{} is not a run record of version {}", path, kRecordVersion);
  }
  if (record.name_prefix().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the run in {} used a cluster of its own; see its result.json", directory);
  }
  return record;
}

// /tmp is often a tmpfs, on which a sync costs nothing.
std::string get_temporary_parent() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

RunRecord make_initial_record(const RunContext& context) {
  RunRecord record;
  record.set_format_version(kRecordVersion);
  record.set_scenario_path(context.scenario.path);
  record.set_scenario_text(context.scenario.text);
  record.set_seed(context.plan.seed);
  record.set_name_prefix(context.plan.name_prefix);
  record.mutable_host_names()->Add(context.host_names.begin(), context.host_names.end());
  record.set_is_on_one_machine(context.testbed.get_local_cluster().has_value());
  return record;
}

bool needs_history(const Scenario& scenario) { return scenario.has_driver(wire::VmSpec::kWorkload); }

// Checks the run if that is possible, and saves its record and its result in `directory`.
Result<Json> compute_run_result(RunContext& context, const std::vector<std::string>& history_paths,
                                const std::string& directory) {
  const RunRecord record = *context.record.lock();
  RETURN_IF_ERROR(client::write_file_atomically(get_record_path(directory), record.SerializeAsString()));
  checker::History history;
  std::optional<AuditReport> audit;
  if (record.are_vms_stopped() && !needs_history(context.scenario)) {
    audit.emplace();
  } else if (record.warmup_end_time_ns() != 0 && !history_paths.empty()) {
    history = checker::History::load_files(history_paths);
    history.retain_vms_with_prefix(record.name_prefix());
    audit = audit_run(context, history);
  }
  Json result = make_result({context.scenario, record, history, std::move(audit)});
  const std::string text = result.dump(2, ' ', false, Json::error_handler_t::replace);
  RETURN_IF_ERROR(client::write_file_atomically(directory + "/result.json", text + "\n"));
  return result;
}

Result<Json> run_on_own_cluster(const Scenario& scenario, uint64_t seed, const std::string& directory,
                                const Options& options) {
  options.print_line(fmt::format("starting {} hosts and {} storage servers in {}",
                                 scenario.fleet.get_host_count(),
                                 scenario.fleet.node_counts.at(cluster::NodeRole::kStorage), directory));
  ASSIGN_OR_RETURN(const auto testbed, Testbed::start(scenario, directory, options.output_directory.empty(),
                                                      options.check_interrupt));
  const Plan plan = make_plan(scenario, seed, "");
  RunContext context{scenario,
                     plan,
                     *testbed,
                     options.print_line,
                     Cancellation(options.check_interrupt),
                     scenario.fleet.list_node_names(cluster::NodeRole::kHost)};
  *context.record.lock() = make_initial_record(context);
  execute_scenario(context, directory);
  if (const std::string source = testbed->get_history_directory();
      !options.output_directory.empty() && cluster::is_existing_path(source)) {
    std::error_code error;
    std::filesystem::copy(source, directory + "/history", error);
    if (error) {
      context.record.lock()->add_errors(
          fmt::format("copy the history to {}: {}", directory, error.message()));
    }
  }
  return compute_run_result(context, {testbed->get_history_directory()}, directory);
}

// The hosts were not cordoned when the run selected them.
Result<> uncordon_drained_hosts(const RunContext& context) {
  for (const Move& move : context.scenario.moves) {
    for (const size_t index : move.drained_hosts) {
      RETURN_IF_ERROR(
          context.client.call(client::kUncordonHost, client::make_name_request(context.host_names[index])));
    }
  }
  return {};
}

Result<Json> run_on_shared_cluster(const Scenario& scenario, const Plan& plan, const std::string& directory,
                                   const Options& options) {
  ASSIGN_OR_RETURN(const auto testbed, Testbed::connect(scenario, options.config_path));
  RETURN_IF_ERROR(testbed->check_capabilities(scenario));
  ASSIGN_OR_RETURN(auto host_names, testbed->select_hosts(scenario.fleet));
  RunContext context{scenario,
                     plan,
                     *testbed,
                     options.print_line,
                     Cancellation(options.check_interrupt),
                     std::move(host_names)};
  *context.record.lock() = make_initial_record(context);
  // If this process is killed, `bench clean` needs the record.
  RETURN_IF_ERROR(
      client::write_file_atomically(get_record_path(directory), context.record.lock()->SerializeAsString()));
  options.print_line(fmt::format("the names of this run's resources start with {}", plan.name_prefix));
  execute_scenario(context, directory);
  if (const Result<> uncordoned = uncordon_drained_hosts(context); !uncordoned) {
    context.record.lock()->add_errors(uncordoned.error().message);
  }
  Result<Json> result = compute_run_result(context, options.history_paths, directory);
  if (result && needs_history(scenario) && options.history_paths.empty() &&
      context.record.lock()->are_vms_stopped()) {
    options.print_line(fmt::format(
        "the stopped VMs remain for the audit. Copy each host's --history-dir to this machine, then run: "
        "handoff bench check {} --history PATH --config {}",
        directory, options.config_path));
    return result;
  }
  options.print_line("deleting the run's VMs, disks and images");
  RETURN_IF_ERROR(delete_resources(context.client, plan));
  return result;
}

}  // namespace

Result<Json> run_scenario(const std::string& scenario_path, std::optional<uint64_t> seed,
                          const Options& options) {
  ASSIGN_OR_RETURN(const Scenario scenario, load_scenario(scenario_path, has_metric));
  // The proxies need two descriptors for each connection between nodes.
  RETURN_IF_ERROR(uring::prepare_descriptor_table());
  std::random_device random;
  seed = seed.value_or(random());
  options.print_line(fmt::format("seed {}", *seed));
  const std::string run_name = fmt::format("bench-{:08x}", random());

  std::string directory = options.output_directory;
  if (directory.empty() && !options.config_path.empty() && options.history_paths.empty()) {
    directory = fmt::format("{}/handoff-{}", get_temporary_parent(), run_name);
  }
  std::unique_ptr<WorkDirectory> temporary_directory;
  if (directory.empty()) {
    ASSIGN_OR_RETURN(temporary_directory, WorkDirectory::create(get_temporary_parent()));
    directory = temporary_directory->get_path();
  }
  RETURN_IF_ERROR(create_output_directory(directory));
  if (options.config_path.empty()) {
    return run_on_own_cluster(scenario, *seed, directory, options);
  }
  return run_on_shared_cluster(scenario, make_plan(scenario, *seed, run_name + "-"), directory, options);
}

Result<Json> check_run(const Options& options) {
  ASSIGN_OR_RETURN(const RunRecord record, load_record(options.output_directory));
  if (!record.are_vms_stopped()) {
    return make_error(ErrorCode::kFailedPrecondition, "the run in {} ended early, so it cannot be checked",
                      options.output_directory);
  }
  ASSIGN_OR_RETURN(const Scenario scenario,
                   parse_scenario(record.scenario_text(), record.scenario_path(), has_metric));
  const Plan plan = make_plan(scenario, record.seed(), record.name_prefix());
  ASSIGN_OR_RETURN(const auto testbed, Testbed::connect(scenario, options.config_path));
  RunContext context{scenario, plan, *testbed, options.print_line, Cancellation(options.check_interrupt)};
  RETURN_IF_ERROR(
      add_error_context(context.call_api(client::kGetVm, client::make_name_request(plan.vms.front().name)),
                        "the audit needs the run's VMs, which a passed check deletes"));
  *context.record.lock() = record;
  ASSIGN_OR_RETURN(Json result, compute_run_result(context, options.history_paths, options.output_directory));
  if (result["verdict"] == "passed") {
    RETURN_IF_ERROR(delete_resources(context.client, plan));
  } else {
    options.print_line(fmt::format("the run's resources remain; to delete them: handoff bench clean {}",
                                   options.output_directory));
  }
  return result;
}

Result<> clean_run(const Options& options) {
  ASSIGN_OR_RETURN(const RunRecord record, load_record(options.output_directory));
  ASSIGN_OR_RETURN(const Scenario scenario,
                   parse_scenario(record.scenario_text(), record.scenario_path(), has_metric));
  ASSIGN_OR_RETURN(const auto testbed, Testbed::connect(scenario, options.config_path));
  return delete_resources(testbed->get_client(), make_plan(scenario, record.seed(), record.name_prefix()));
}

}  // namespace handoff::bench
