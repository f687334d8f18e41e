#include "tests/simulation/scenario/simulated_run.h"

#include <nlohmann/json.hpp>

#include "tools/bench/report/result.h"
#include "tools/checker/format/sector.h"

namespace handoff::sim {
namespace {

using bench::PlannedVm;

constexpr Duration kPollInterval = 100ms;

Result<> check_support(const bench::Scenario& scenario) {
  const auto is_plain_drain = [](const bench::Move& move) {
    return move.migrated_vms.empty() && move.wave_size == move.drained_hosts.size() && !move.should_reboot &&
           !move.should_uncordon && !move.cancel_delay && move.destinations.empty();
  };
  if (scenario.has_driver(wire::VmSpec::kQemu) || !scenario.faults.empty() ||
      !std::ranges::all_of(scenario.moves, is_plain_drain)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: the simulator plays stand-in guests and drains in one wave, without faults and "
                      "without the keys to, reboot, uncordon, return, repeat and cancel_after",
                      scenario.path);
  }
  return {};
}

v1::NameRequest make_name_request(const std::string& name) {
  v1::NameRequest request;
  request.set_name(name);
  return request;
}

class SimulatedRun {
 public:
  SimulatedRun(const bench::Scenario& scenario, Hardware hardware, uint64_t seed)
      : scenario_(scenario),
        plan_(bench::make_plan(scenario, seed, "")),
        fleet_(scenario.fleet, hardware, seed) {
    record_.set_seed(seed);
    record_.set_is_on_one_machine(true);
    for (const SimulatedHost& host : fleet_.hosts) {
      record_.add_host_names(host.get_name());
    }
    record_.mutable_storage_bandwidths()->Resize(static_cast<int>(fleet_.storage.get_server_count()),
                                                 fleet_.get_device_bandwidth());
  }

  client::Json run_and_check() {
    if (const Result<> result = fleet_.get_operator_node().run(run_steps(), {.timeout = 24h}); !result) {
      record_.add_errors(result.error().message);
    }
    checker::History history;
    history.add_log(fleet_.history.get_log());
    const checker::CheckReport check = checker::check_history(history, make_check_options());
    client::Json result = bench::make_result(
        {scenario_, record_, history,
         bench::AuditReport{check.violations, check.request_count, check.checked_read_count}});
    result["notes"].push_back("Simulated: computation takes no time, and the disks were not audited.");
    return result;
  }

 private:
  Task<Result<>> run_steps() {
    for (const bench::PlannedImage& image : plan_.images) {
      CO_RETURN_IF_ERROR(co_await import_image(image));
    }
    for (const PlannedVm& vm : plan_.vms) {
      CO_RETURN_IF_ERROR(co_await create_vm(vm));
    }
    CO_RETURN_IF_ERROR(co_await run_load());
    CO_RETURN_IF_ERROR(co_await record_migrations());
    for (const PlannedVm& vm : plan_.vms) {
      CO_RETURN_IF_ERROR(co_await fleet_.call_api("StopVm", make_name_request(vm.name)));
    }
    record_.set_are_vms_stopped(true);
    CO_ASSIGN_OR_RETURN(*record_.mutable_replicas(),
                        co_await fleet_.call_api<v1::StorageVerification>("VerifyStorage"));
    co_return {};
  }

  Task<Result<>> run_load() {
    for (const PlannedVm& vm : plan_.vms) {
      if (!get_class(vm).boot_time) {
        CO_RETURN_IF_ERROR(co_await start_vm(vm));
      }
    }
    for (const PlannedVm& vm : plan_.vms) {
      if (!get_class(vm).boot_time) {
        CO_RETURN_IF_ERROR(co_await run_with_timeout(wait_for_initial_data(vm), scenario_.step_timeout,
                                                     "write the initial data"));
      }
    }
    record_.set_warmup_start_time_ns(fleet_.get_wall_time_ns());
    co_await sleep_for(scenario_.warmup_duration);
    record_.set_warmup_end_time_ns(fleet_.get_wall_time_ns());
    const TimePoint origin = get_time();
    TaskScope boots;
    for (const PlannedVm& vm : plan_.vms) {
      if (get_class(vm).boot_time) {
        boots.spawn(start_vm_at(vm, origin + *get_class(vm).boot_time));
      }
    }
    for (const bench::Move& move : scenario_.moves) {
      co_await sleep_until(std::max(get_time(), origin + move.timing.start_time.value_or(0s)) +
                           move.timing.delay);
      CO_RETURN_IF_ERROR(co_await drain_hosts(move));
    }
    while (!boots.empty()) {
      co_await sleep_for(kPollInterval);
    }
    co_await sleep_for(scenario_.cooldown_duration);
    record_.set_load_end_time_ns(fleet_.get_wall_time_ns());
    co_return {};
  }

  const bench::VmClass& get_class(const PlannedVm& vm) const { return scenario_.vm_classes[vm.class_index]; }

  Task<Result<>> import_image(const bench::PlannedImage& image) {
    v1::ImportImageRequest request;
    request.mutable_header()->set_name(image.name);
    request.mutable_header()->set_size(image.size);
    SimulatedControllers::Messages requests{request.SerializeAsString()};
    for (uint64_t offset = 0; offset < image.size; offset += kMiB) {
      request.mutable_chunk()->set_offset(offset);
      std::string& data = *request.mutable_chunk()->mutable_data();
      data.resize(std::min(kMiB, image.size - offset));
      checker::fill_base_image(std::as_writable_bytes(std::span(data)), image.image_id, offset);
      requests.push_back(request.SerializeAsString());
    }
    request.set_finish(true);
    requests.push_back(request.SerializeAsString());
    CO_RETURN_IF_ERROR(co_await fleet_.controllers.call_leader("ImportImage", std::move(requests)));
    co_return {};
  }

  Task<Result<>> create_vm(const PlannedVm& vm) {
    v1::CreateVmRequest request;
    request.set_is_stopped(true);
    wire::VmSpec& spec = *request.mutable_spec() = get_class(vm).spec;
    spec.set_name(vm.name);
    spec.mutable_workload()->set_seed(plan_.seed);
    for (const std::string& disk_name : vm.disk_names) {
      v1::CreateDiskRequest disk;
      disk.set_name(disk_name);
      disk.set_size(get_class(vm).disk_size);
      if (vm.image_index && disk_name == vm.get_root_disk_name()) {
        disk.set_base_image(plan_.images[*vm.image_index].name);
        spec.mutable_workload()->set_base_hot_set_bytes(scenario_.images[*vm.image_index].hot_set_size);
      }
      CO_RETURN_IF_ERROR(co_await fleet_.call_api("CreateDisk", disk));
      request.add_disks(disk_name);
    }
    CO_RETURN_IF_ERROR(co_await fleet_.call_api("CreateVm", request));
    co_return {};
  }

  // A VM whose host is cordoned boots wherever the controller places it.
  Task<Result<>> start_vm(const PlannedVm& vm) {
    v1::StartVmRequest request;
    request.set_name(vm.name);
    request.set_host(fleet_.hosts[vm.host_index].get_name());
    Result<wire::Empty> started = co_await fleet_.call_api("StartVm", request);
    if (!started && started.error().code == ErrorCode::kFailedPrecondition) {
      request.clear_host();
      started = co_await fleet_.call_api("StartVm", request);
    }
    co_return bench::add_error_context(started, "start vm " + vm.name);
  }

  Task<> start_vm_at(const PlannedVm& vm, TimePoint time) {
    co_await sleep_until(time);
    if (const Result<> started = co_await start_vm(vm); !started) {
      record_.add_errors(started.error().message);
    }
  }

  Task<Result<>> wait_for_initial_data(const PlannedVm& vm) {
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto console, co_await fleet_.call_api<wire::ReadConsoleResponse>(
                                                  "ReadConsole", make_name_request(vm.name)));
      if (console.output().find("initial_dirty=done") != std::string::npos) {
        co_return {};
      }
      co_await sleep_for(kPollInterval);
    }
  }

  Task<Result<>> drain_hosts(const bench::Move& move) {
    bench::Wave& wave = *record_.add_waves();
    wave.set_move_name(move.name);
    v1::DrainRequest request = move.request;
    std::set<std::string> sorted_names;
    for (const size_t index : move.drained_hosts) {
      sorted_names.insert(fleet_.hosts[index].get_name());
    }
    request.mutable_hosts()->Assign(sorted_names.begin(), sorted_names.end());
    if (move.has_dry_run) {
      v1::DrainRequest dry_run = request;
      dry_run.set_should_measure(true);
      CO_ASSIGN_OR_RETURN(const auto plan, co_await fleet_.call_api<v1::DrainPlan>("PlanDrain", dry_run));
      wave.set_estimated_duration_ns(plan.estimated_duration_ns());
    }
    for (const std::string& name : sorted_names) {
      CO_ASSIGN_OR_RETURN(const auto host,
                          co_await fleet_.call_api<v1::Host>("GetHost", make_name_request(name)));
      wave.add_host_dirty_bytes(host.cache().dirty_bytes());
    }
    wave.set_start_time_ns(fleet_.get_wall_time_ns());
    v1::Drain& drain = *wave.mutable_drain();
    CO_ASSIGN_OR_RETURN(drain, co_await fleet_.call_api<v1::Drain>("StartDrain", request));
    v1::OperationRequest operation;
    operation.set_id(drain.id());
    operation.set_wait_ns(kPollInterval.count());
    while (drain.state() == v1::DRAIN_STATE_RUNNING) {
      CO_ASSIGN_OR_RETURN(drain, co_await fleet_.call_api<v1::Drain>("GetDrain", operation));
    }
    wave.set_end_time_ns(fleet_.get_wall_time_ns());
    record_.set_moves_start_time_ns(record_.waves(0).start_time_ns());
    record_.set_moves_end_time_ns(wave.end_time_ns());
    co_return {};
  }

  Task<Result<>> record_migrations() {
    v1::ListMigrationsRequest request;
    do {
      CO_ASSIGN_OR_RETURN(const auto page,
                          co_await fleet_.call_api<v1::MigrationList>("ListMigrations", request));
      for (const v1::Migration& migration : page.migrations()) {
        (*record_.mutable_migrations())[migration.id()] = migration;
      }
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
    co_return {};
  }

  checker::CheckOptions make_check_options() const {
    checker::CheckOptions options{.clock_tolerance = 0s, .allow_io_errors = scenario_.allows_io_errors};
    for (const PlannedVm& vm : plan_.vms) {
      for (const std::string& disk_name : vm.disk_names) {
        const bool is_clone = vm.image_index && disk_name == vm.get_root_disk_name();
        options.fresh_disks[disk_name] = is_clone ? plan_.images[*vm.image_index].image_id : 0;
      }
    }
    return options;
  }

  const bench::Scenario& scenario_;
  const bench::Plan plan_;
  bench::RunRecord record_;
  ScenarioFleet fleet_;
};

}  // namespace

Result<client::Json> simulate_scenario(const bench::Scenario& scenario, Hardware hardware, uint64_t seed) {
  RETURN_IF_ERROR(check_support(scenario));
  return SimulatedRun(scenario, hardware, seed).run_and_check();
}

}  // namespace handoff::sim
