#include "tests/simulation/random_faults/random_run.h"

#include "base/common/log.h"
#include "base/common/threshold.h"
#include "protocol/enum_names.h"
#include "tests/simulation/random_faults/command_operator.h"
#include "tests/simulation/random_faults/data_loss.h"
#include "tests/simulation/random_faults/disk_operator.h"
#include "tests/simulation/random_faults/resize_operator.h"
#include "tests/simulation/random_faults/snapshot_operator.h"
#include "tests/simulation/random_faults/standalone_disk.h"
#include "tests/support/fleet/recovery_check.h"

namespace handoff::sim {
namespace {

// A handoff is too short for uniformly timed faults to hit it often.
constexpr double kShareOfFaultsInHandoff = 0.6;
constexpr uint64_t kStepsPerHandoff = 6;

FleetConfig get_fleet_config(const RunConfig& config) {
  FleetConfig fleet = config.fleet;
  fleet.has_launchers = std::ranges::any_of(config.fault_kinds, &FaultKind::needs_launchers);
  return fleet;
}

class RandomRun {
 public:
  explicit RandomRun(const RunConfig& config) : config_(config), fleet_(get_fleet_config(config)) {}

  RunReport run() {
    fleet_.simulation.get_topology().set_default_link_options(config_.link);
    fleet_.controllers.get_store().delay = config_.etcd_delay;
    for (const GuestOptions& options : config_.vms) {
      VmOracle& vm = fleet_.create_vm(random_.generate_below(fleet_.hosts.size()), options);
      context_.exposure.watch_vm(vm);
      if (config_.has_snapshots) {
        snapshot_operators_.emplace_back(context_, vm, report_.counts);
      }
      if (config_.has_resizes) {
        resize_operators_.emplace_back(context_, vm, report_.counts);
      }
    }
    if (config_.disk_operator) {
      disk_operator_.emplace(context_, *config_.disk_operator, report_.counts);
    }
    report_.verdict = run_faults_and_migrations();
    log_info("faults ended: time={:.6f}", to_seconds(random_.get_elapsed_time()));
    if (report_.verdict) {
      report_.verdict = check_recovery(
          fleet_, may_restart_vms_ ? VmRestarts::kAllowed : VmRestarts::kForbidden, list_data_loss_servers(),
          [this] { return check_records(); },
          config_.has_data_loss ? [this] { return lose_data(); } : FinalFault());
    }
    if (report_.verdict) {
      report_.verdict = context_.exposure.check_boots();
    }
    for (const auto& [name, vm] : fleet_.vms) {
      report_.counts["guests.boots"] += vm.get_boot_count();
      report_.counts["guests.requests"] += vm.completed_request_count;
      for (const DiskOracle& disk : vm.disks) {
        report_.counts["losses.sectors"] += disk.get_lost_sector_count();
      }
    }
    if (commands_) {
      for (const auto& [outcome, count] : commands_->get_counts()) {
        report_.counts["commands." + outcome] = count;
      }
    }
    report_.counts["logs.recovered"] = fleet_.recovered_log_count;
    report_.trace_hash = fleet_.simulation.get_trace_hash();
    return report_;
  }

 private:
  Task<Result<>> lose_data() {
    CO_RETURN_IF_ERROR(context_.exposure.check_boots());
    DataLoss loss(context_, report_.counts);
    CO_RETURN_IF_ERROR(co_await loss.start_vms());
    {
      TaskScope migrations;
      for (const auto& [name, vm] : fleet_.vms) {
        migrations.spawn(migrate_repeatedly(vm));
      }
      co_await loss.damage_two_servers();
    }
    CO_RETURN_IF_ERROR(co_await loss.recover_logs());
    co_return co_await check_disks();
  }

  Task<Result<>> check_records() {
    if (commands_) {
      CO_RETURN_IF_ERROR(co_await commands_->check_names());
    }
    co_return co_await check_disks();
  }

  Task<Result<>> check_disks() {
    if (disk_operator_) {
      CO_RETURN_IF_ERROR(co_await disk_operator_->check_disks());
    }
    for (ResizeOperator& resizes : resize_operators_) {
      co_await resizes.check_sizes();
    }
    for (SnapshotOperator& snapshots : snapshot_operators_) {
      CO_RETURN_IF_ERROR(co_await snapshots.check_snapshots());
    }
    co_return {};
  }

  DataLossServers list_data_loss_servers() const {
    DataLossServers names;
    for (const Damage& damage : context_.damages) {
      if (damage.affects_whole_replicas && !damage.is_repaired) {
        names.insert(damage.server.name());
      }
    }
    return names;
  }

  Result<> run_faults_and_migrations() {
    std::optional<StandaloneDisk> disk;
    if (config_.standalone_disk) {
      disk.emplace(context_, *config_.standalone_disk);
    }
    if (config_.command_operator) {
      commands_.emplace(context_, *config_.command_operator, /*has_cordons=*/!config_.has_fault("drain"));
    }
    TaskScope tasks;
    fleet_.get_operator_node().call([&] {
      tasks.spawn(inject_faults());
      if (commands_) {
        commands_->start_commands(config_.max_migration_interval);
      }
      if (disk) {
        tasks.spawn(disk->run_commands(config_.max_migration_interval));
      }
      for (SnapshotOperator& snapshots : snapshot_operators_) {
        tasks.spawn(snapshots.run_commands(2 * config_.max_migration_interval + 1s));
      }
      for (ResizeOperator& resizes : resize_operators_) {
        tasks.spawn(resizes.run_commands(config_.duration / 5));
      }
      if (disk_operator_) {
        disk_operator_->start_commands(config_.max_migration_interval + 500ms);
      }
      for (const auto& [name, vm] : fleet_.vms) {
        tasks.spawn(migrate_repeatedly(vm));
      }
    });
    const Duration end_time = random_.get_elapsed_time() + config_.duration;
    while (fleet_.get_verdict() && (!commands_ || commands_->get_verdict()) &&
           random_.get_elapsed_time() < end_time) {
      fleet_.simulation.run_for(100ms);
    }
    report_.counts["disks.transfers"] = disk ? disk->get_transfer_count() : 0;
    if (disk_operator_) {
      disk_operator_->stop_commands();
    }
    if (commands_) {
      commands_->stop_commands();
      RETURN_IF_ERROR(commands_->get_verdict());
    }
    return disk ? disk->get_verdict() : Result<>();
  }

  Task<> migrate_repeatedly(const VmOracle& vm) {
    while (true) {
      // A migration that directly follows another one races with the cleanup of that one.
      const bool is_immediate = random_.generate_bool(0.3);
      co_await sleep_for(is_immediate ? 0s : random_.generate_duration(config_.max_migration_interval));
      const std::string& destination = context_.select_element(fleet_.hosts).get_name();
      if (const auto migration = co_await fleet_.migrate_vm(vm, destination, generate_migration_options())) {
        ++report_.counts["migrations.all"];
        report_.counts["migrations.external"] += migration->is_external() ? 1 : 0;
        ++report_.counts["migrations." + wire::get_enum_name(migration->status().outcome())];
      }
    }
  }

  wire::MigrationOptions generate_migration_options() {
    wire::MigrationOptions options;
    options.set_converge_timeout_ns(context_.generate_fault_duration().count());
    if (random_.generate_bool(0.1)) {
      options.set_pause_deadline_ns((10 * get_commit_latency() + random_.generate_duration(20ms)).count());
    }
    if (random_.generate_bool(0.1)) {
      options.set_hold_phase(
          static_cast<wire::MigrationPhase>(random_.generate_below(wire::MigrationPhase_ARRAYSIZE)));
      options.set_hold_duration_ns(random_.generate_duration(100ms).count());
    }
    if (random_.generate_bool(0.05)) {
      options.set_max_bytes_per_second(2 * kMiB);
    }
    options.set_is_external(random_.generate_bool(0.25));
    return options;
  }

  Task<> inject_faults() {
    Semaphore fault_slots(config_.max_concurrent_fault_count);
    TaskScope faults;
    while (true) {
      co_await sleep_for(random_.generate_duration(config_.max_fault_interval));
      const FaultKind& kind = context_.select_element(config_.fault_kinds);
      Semaphore::Permit permit = co_await fault_slots.acquire(kind.is_exclusive ? UINT64_MAX : 1);
      if (random_.generate_bool(kShareOfFaultsInHandoff)) {
        co_await wait_for_handoff_step();
      }
      ++report_.counts["faults.all"];
      ++report_.counts[fmt::format("faults.{}", kind.name)];
      may_restart_vms_ = may_restart_vms_ || kind.may_restart_vms;
      faults.spawn([this, &kind, permit = std::move(permit)] { return kind.inject(context_); });
    }
  }

  Task<> wait_for_handoff_step() {
    VmOracle& vm = context_.select_vm();
    const TimePoint deadline = get_time() + 2 * config_.max_migration_interval;
    for (uint64_t step_count = 1 + random_.generate_below(kStepsPerHandoff); step_count > 0; --step_count) {
      co_await vm.step_started.wait_until(deadline);
    }
    context_.preferred_host = vm.last_step_node;
    if (random_.generate_bool(0.5)) {
      co_await sleep_for(random_.generate_duration(2 * get_commit_latency()));
    }
  }

  Duration get_commit_latency() const {
    return 2 * config_.link.delay + config_.link.jitter + config_.fleet.storage.disk.sync_latency + 100us;
  }

  const RunConfig& config_;
  Fleet fleet_;
  FaultContext context_{fleet_};
  Scheduler& random_ = context_.random;
  std::optional<CommandOperator> commands_;
  std::deque<SnapshotOperator> snapshot_operators_;
  std::deque<ResizeOperator> resize_operators_;
  bool may_restart_vms_ = false;
  RunReport report_;
  std::optional<DiskOperator> disk_operator_;
};

}  // namespace

RunReport run_random_faults(const RunConfig& config) {
  const ScopedThresholdSeed threshold_seed(config.threshold_seed);
  return RandomRun(config).run();
}

}  // namespace handoff::sim
