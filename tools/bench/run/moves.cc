#include "tools/bench/run/moves.h"

#include <numeric>

#include "base/common/scope_exit.h"
#include "base/common/units.h"
#include "cli/client/operation_watch.h"
#include "protocol/enum_names.h"
#include "tools/bench/run/rollout_move.h"

namespace handoff::bench {
namespace {

using HostNames = std::vector<std::string>;

constexpr Duration kWatchInterval = 250ms;
constexpr Duration kProgressInterval = 5s;
constexpr Duration kCancelTimeout = 5s;
// Concurrent single migrations.
constexpr size_t kMigrationsPerHost = 8;
constexpr size_t kMaxMigrationThreadCount = 512;

template <typename Operation>
struct OperationKind {
  std::set<uint64_t> MoveActivity::* active_ids;
  const client::Method<v1::OperationRequest, Operation>& cancel_method;
  Result<Operation> (*watch)(const client::ApiClient&, uint64_t, const client::WatchOptions<Operation>&);
};

const OperationKind<v1::Drain> kDrain{&MoveActivity::drain_ids, client::kCancelDrain, client::watch_drain};
const OperationKind<v1::Migration> kMigration{&MoveActivity::migration_ids, client::kCancelMigration,
                                              client::watch_migration};

class MoveRunner {
 public:
  MoveRunner(RunContext& context, const Move& move) : context_(context), move_(move) {}

  Result<> migrate_vms() {
    const std::vector<std::string>& vms = move_.migrated_vms;
    return run_concurrently(vms.size(), kMigrationsPerHost, [&](size_t index) -> Result<> {
      ASSIGN_OR_RETURN(const v1::Migration migration, migrate_vm(context_.plan.name_prefix + vms[index],
                                                                 list_destinations(), move_.cancel_delay));
      context_.report_progress("migration of {} from {} to {}: {} {}", migration.vm(),
                               migration.source_host(), migration.destination_host(),
                               wire::get_enum_name(migration.status().outcome()),
                               migration.status().reason());
      return move_.should_return ? return_vm(migration) : Result<>();
    });
  }

  Result<> drain_waves() {
    const HostNames hosts = get_host_names(move_.drained_hosts);
    if (is_rollout(move_)) {
      ASSIGN_OR_RETURN(const auto drains, run_rollout(context_, move_, make_drain_request(hosts)));
      return move_.should_return ? return_drained_vms(drains) : Result<>();
    }
    for (size_t first = 0; first < hosts.size(); first += move_.wave_size) {
      RETURN_IF_ERROR(run_wave(make_drain_request(
          {hosts.begin() + first, hosts.begin() + std::min(hosts.size(), first + move_.wave_size)})));
    }
    return {};
  }

 private:
  HostNames get_host_names(const HostIndexes& indexes) const {
    HostNames names(indexes.size());
    std::ranges::transform(indexes, names.begin(), [&](size_t index) { return context_.host_names[index]; });
    return names;
  }

  // Empty if the controller may select any host.
  HostNames list_destinations() const {
    return move_.destinations.empty() && !context_.testbed.is_exclusive()
               ? context_.host_names
               : get_host_names(move_.destinations);
  }

  v1::DrainRequest make_drain_request(const HostNames& hosts) const {
    v1::DrainRequest request = move_.request;
    const HostNames destinations = list_destinations();
    request.mutable_hosts()->Add(hosts.begin(), hosts.end());
    // As in Drain.hosts, which Wave.host_dirty_bytes follows.
    std::sort(request.mutable_hosts()->begin(), request.mutable_hosts()->end());
    request.mutable_allowed_destinations()->Add(destinations.begin(), destinations.end());
    return request;
  }

  template <typename Operation>
  Result<Operation> watch_operation(
      const OperationKind<Operation>& kind, uint64_t id, std::optional<Duration> cancel_delay,
      const std::type_identity_t<std::function<void(const Operation&)>>& report_state = {}) {
    ((*context_.activities.lock())[move_.name].*kind.active_ids).insert(id);
    const ScopeExit unregister(
        [&] { ((*context_.activities.lock())[move_.name].*kind.active_ids).erase(id); });
    TimePoint cancel_time = cancel_delay ? TimePoint::clock::now() + *cancel_delay : kNoDeadline;
    const auto handle_state = [&](const Operation& operation) -> Result<> {
      if (TimePoint::clock::now() >= cancel_time) {
        cancel_time = kNoDeadline;
        RETURN_IF_ERROR(context_.call_api(kind.cancel_method, client::make_operation_request(id)));
      }
      if (report_state) {
        report_state(operation);
      }
      return context_.cancellation.check_cancelled();
    };
    const Duration interval =
        std::clamp<Duration>(cancel_delay.value_or(kWatchInterval), 1ms, kWatchInterval);
    Result<Operation> ended =
        kind.watch(context_.client, id, {handle_state, interval, context_.scenario.step_timeout});
    if (!ended && !context_.testbed.is_exclusive()) {
      // The watch's error is the one to report.
      std::ignore =
          context_.client.call(kind.cancel_method, client::make_operation_request(id, kCancelTimeout));
    }
    return ended;
  }

  // Rotates through `destinations`, skipping the VM's own host.
  Result<v1::Migration> start_migration(const std::string& vm_name, HostNames destinations) {
    v1::MigrateRequest request;
    request.set_name(vm_name);
    *request.mutable_options() = move_.request.options();
    if (destinations.size() > 1) {
      ASSIGN_OR_RETURN(const v1::Vm vm,
                       context_.client.call(client::kGetVm, client::make_name_request(vm_name)));
      std::erase(destinations, vm.host());
    }
    if (!destinations.empty()) {
      request.set_destination_host(destinations[start_count_++ % destinations.size()]);
    }
    return context_.client.call(client::kMigrateVm, request);
  }

  // Waits while a fault keeps the migration from starting.
  Result<v1::Migration> migrate_vm(const std::string& vm_name, const HostNames& destinations,
                                   std::optional<Duration> cancel_delay) {
    Result<v1::Migration> started;
    RETURN_IF_ERROR(context_.wait_until([&] {
      started = start_migration(vm_name, destinations);
      return add_error_context(started, "migrate vm " + vm_name);
    }));
    ASSIGN_OR_RETURN(v1::Migration migration, watch_operation(kMigration, started->id(), cancel_delay));
    (*context_.record.lock()->mutable_migrations())[migration.id()] = migration;
    return migration;
  }

  Result<> return_vm(const v1::Migration& migration) {
    if (migration.status().outcome() != wire::MIGRATION_OUTCOME_COMPLETED) {
      return {};
    }
    ASSIGN_OR_RETURN(const v1::Vm vm,
                     context_.call_api(client::kGetVm, client::make_name_request(migration.vm())));
    if (vm.host() != migration.source_host()) {
      RETURN_IF_ERROR(migrate_vm(vm.name(), {migration.source_host()}, std::nullopt));
    }
    return {};
  }

  // Returns each VM to the source of its first completed migration in `drains`.
  Result<> return_drained_vms(const std::vector<v1::Drain>& drains) {
    std::set<uint64_t> drain_ids;
    size_t host_count = 0;
    for (const v1::Drain& drain : drains) {
      drain_ids.insert(drain.id());
      host_count += drain.hosts_size();
    }
    std::vector<v1::Migration> migrations;
    for (const auto record = context_.record.lock(); const auto& [id, migration] : record->migrations()) {
      if (drain_ids.contains(migration.drain_id()) &&
          migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
        migrations.push_back(migration);
      }
    }
    std::ranges::sort(migrations, {}, &v1::Migration::id);
    std::set<std::string> vm_names;
    std::erase_if(migrations,
                  [&](const v1::Migration& migration) { return !vm_names.insert(migration.vm()).second; });
    context_.report_progress("returning {} VMs", migrations.size());
    const size_t thread_count = std::min(kMigrationsPerHost * host_count, kMaxMigrationThreadCount);
    return run_concurrently(migrations.size(), thread_count,
                            [&](size_t index) { return return_vm(migrations[index]); });
  }

  Result<> run_wave(const v1::DrainRequest& request) {
    ASSIGN_OR_RETURN(const v1::Drain drain, drain_hosts(request));
    v1::ListMigrationsRequest filter;
    filter.set_drain_id(drain.id());
    RETURN_IF_ERROR(record_migrations(context_, filter));
    RETURN_IF_ERROR(run_concurrently(drain.hosts_size(), kApiThreadCount, [&](size_t index) -> Result<> {
      const v1::DrainHost& host = drain.hosts(static_cast<int>(index));
      if (move_.should_reboot && host.is_safe_to_reboot()) {
        RETURN_IF_ERROR(add_error_context(reboot_host(context_, host.name(), move_.reboot_duration),
                                          "reboot " + host.name()));
      }
      if (move_.should_uncordon) {
        RETURN_IF_ERROR(context_.call_api(client::kUncordonHost, client::make_name_request(host.name())));
      }
      return {};
    }));
    return move_.should_return ? return_drained_vms({drain}) : Result<>();
  }

  Result<v1::Drain> drain_hosts(const v1::DrainRequest& request) {
    Wave wave;
    wave.set_move_name(move_.name);
    if (move_.has_dry_run) {
      v1::DrainRequest dry_run = request;
      dry_run.set_should_measure(true);
      ASSIGN_OR_RETURN(const v1::DrainPlan plan, context_.call_api(client::kPlanDrain, dry_run));
      wave.set_estimated_duration_ns(plan.estimated_duration_ns());
    }
    auto& dirty_bytes = *wave.mutable_host_dirty_bytes();
    dirty_bytes.Resize(request.hosts_size(), 0);
    RETURN_IF_ERROR(run_concurrently(request.hosts_size(), kApiThreadCount, [&](int index) -> Result<> {
      ASSIGN_OR_RETURN(const v1::Host host,
                       context_.call_api(client::kGetHost, client::make_name_request(request.hosts(index))));
      dirty_bytes[index] = host.cache().dirty_bytes();
      return {};
    }));
    context_.report_progress("draining {} hosts, starting at {}, with {} dirty", request.hosts_size(),
                             request.hosts(0),
                             format_size(std::reduce(dirty_bytes.begin(), dirty_bytes.end())));
    wave.set_start_time_ns(get_wall_time_ns());
    ASSIGN_OR_RETURN(const v1::Drain started, context_.call_api(client::kStartDrain, request));
    next_progress_time_ = TimePoint::clock::now() + kProgressInterval;
    ASSIGN_OR_RETURN(*wave.mutable_drain(),
                     watch_operation(kDrain, started.id(), move_.cancel_delay,
                                     std::bind_front(&MoveRunner::report_drain_state, this)));
    wave.set_end_time_ns(get_wall_time_ns());
    *context_.record.lock()->add_waves() = wave;
    return wave.drain();
  }

  void report_drain_state(const v1::Drain& drain) {
    if (TimePoint::clock::now() < next_progress_time_ && drain.state() == v1::DRAIN_STATE_RUNNING) {
      return;
    }
    next_progress_time_ = TimePoint::clock::now() + kProgressInterval;
    context_.report_progress("drain {} {}: {} of {} VMs remain, {} dirty", drain.id(),
                             wire::get_enum_name(drain.state()), drain.remaining_vm_count(),
                             drain.vm_count_at_start(), format_size(drain.dirty_bytes()));
  }

  RunContext& context_;
  const Move& move_;
  std::atomic<size_t> start_count_ = 0;
  TimePoint next_progress_time_;
};

}  // namespace

Result<> run_move(RunContext& context, const Move& move) {
  if (const auto record = context.record.lock(); record->moves_start_time_ns() == 0) {
    record->set_moves_start_time_ns(get_wall_time_ns());
  }
  (*context.activities.lock())[move.name].start_time = TimePoint::clock::now();
  MoveRunner runner(context, move);
  const Result<> result = move.drained_hosts.empty() ? runner.migrate_vms() : runner.drain_waves();
  context.record.lock()->set_moves_end_time_ns(get_wall_time_ns());
  ++(*context.activities.lock())[move.name].ended_repetition_count;
  return add_error_context(result, "move " + move.name);
}

Result<> record_migrations(RunContext& context, const v1::ListMigrationsRequest& filter) {
  ASSIGN_OR_RETURN(const v1::MigrationList list, context.call_api(client::kListMigrations, filter));
  const auto record = context.record.lock();
  for (const v1::Migration& migration : list.migrations()) {
    if (migration.vm().starts_with(context.plan.name_prefix) &&
        migration.status().outcome() != wire::MIGRATION_OUTCOME_PENDING) {
      (*record->mutable_migrations())[migration.id()] = migration;
    }
  }
  return {};
}

}  // namespace handoff::bench
