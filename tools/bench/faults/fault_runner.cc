#include "tools/bench/faults/fault_runner.h"

#include <fmt/format.h>

#include <future>

#include "protocol/enum_names.h"
#include "tools/bench/faults/phase_watcher.h"
#include "tools/bench/run/final_checks.h"
#include "tools/bench/run/guest_status.h"
#include "tools/bench/run/moves.h"

namespace handoff::bench {
namespace {

// A migration can be aborted before the phase by the aftermath of an earlier fault.
constexpr size_t kMaxOwnMigrationCount = 10;
// After a takeover, storage rejects the held writeback, if there is any.
constexpr Duration kRejectionTimeout = 10s;

}  // namespace

FaultRunner::FaultRunner(RunContext& context, Sampler& sampler, size_t fault_index)
    : context_(context),
      sampler_(sampler),
      fault_index_(fault_index),
      fault_(context.scenario.faults[fault_index]),
      label_(fmt::format("fault[{}] {}", fault_index, get_fault_name(fault_.kind))),
      random_(context.plan.seed + fault_index + 1) {}

Result<> FaultRunner::run_repetition(const std::function<void()>& report_start) {
  report_start_ = report_start;
  if (!fault_.trigger) {
    return add_error_context(run_fault({}), label_);
  }
  return add_error_context(fault_.trigger->move_index ? run_during_move() : run_during_own_migration(),
                           label_);
}

Result<> FaultRunner::restart_remaining_nodes() {
  for (const auto& injection : std::exchange(remaining_injections_, {})) {
    RETURN_IF_ERROR(injection->revert_fault());
  }
  return {};
}

Result<> FaultRunner::run_during_move() {
  const Move& move = context_.scenario.moves[*fault_.trigger->move_index];
  PhaseWatcher watcher(context_, *fault_.trigger, move.name);
  ASSIGN_OR_RETURN(const auto migration, watcher.wait_for_hold(move.timing.repetition_count));
  if (migration) {
    return run_fault(*migration);
  }
  context_.record.lock()->add_errors(
      fmt::format("{} never fired: move {} ended without a migration in the phase {}", label_, move.name,
                  wire::get_enum_name(fault_.trigger->phase)));
  return {};
}

Result<> FaultRunner::run_during_own_migration() {
  Move move{.name = label_};
  move.request.mutable_options()->set_hold_phase(fault_.trigger->phase);
  move.request.mutable_options()->set_hold_duration_ns(fault_.trigger->hold_duration.count());
  for (size_t attempt = 0; attempt < kMaxOwnMigrationCount; ++attempt) {
    RETURN_IF_ERROR(context_.wait_until([&]() -> Result<> {
      ASSIGN_OR_RETURN(const auto vm_names,
                       list_vms_on({context_.host_names.begin(), context_.host_names.end()}));
      if (vm_names.empty()) {
        return make_error(ErrorCode::kUnavailable, "no VM is running");
      }
      move.migrated_vms = {vm_names[random_() % vm_names.size()].substr(context_.plan.name_prefix.size())};
      return {};
    }));
    context_.activities.lock()->erase(move.name);
    PhaseWatcher watcher(context_, *fault_.trigger, move.name);
    auto moved = std::async(std::launch::async, [&] { return run_move(context_, move); });
    const auto migration = watcher.wait_for_hold(1);
    Result<> result =
        migration ? (*migration ? run_fault(**migration) : Result<>()) : Failure(migration.error());
    if (!result) {
      context_.cancellation.abort_run();
      return result;
    }
    RETURN_IF_ERROR(moved.get());
    if (*migration) {
      return {};
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "never fired: {} migrations ended without being seen in the phase {}",
                    kMaxOwnMigrationCount, wire::get_enum_name(fault_.trigger->phase));
}

Result<> FaultRunner::run_fault(const v1::Migration& migration) {
  FaultEvent event;
  event.set_fault_index(fault_index_);
  event.set_migration_id(migration.id());
  event.set_start_time_ns(get_wall_time_ns());
  if (fault_.trigger) {
    context_.report_progress("{}: {} is in the phase {}", label_, migration.vm(),
                             wire::get_enum_name(fault_.trigger->phase));
  }
  RETURN_IF_ERROR(fault_.kind == FaultKind::kCancel ? cancel_operations(migration)
                                                    : inject_fault(migration, event));
  event.set_end_time_ns(fault_.should_restart ? get_wall_time_ns() : 0);
  *context_.record.lock()->add_fault_events() = std::move(event);
  return {};
}

Result<> FaultRunner::cancel_operations(const v1::Migration& migration) {
  MoveActivity selected;
  if (fault_.trigger) {
    selected.migration_ids = {migration.id()};
  } else {
    for (const auto activities = context_.activities.lock();
         const auto& [move_name, activity] : *activities) {
      selected.drain_ids.insert(activity.drain_ids.begin(), activity.drain_ids.end());
      selected.migration_ids.insert(activity.migration_ids.begin(), activity.migration_ids.end());
    }
  }
  if (selected.drain_ids.empty() && selected.migration_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "never fired: no drain or migration is running");
  }
  for (const uint64_t id : selected.drain_ids) {
    RETURN_IF_ERROR(context_.call_api(client::kCancelDrain, client::make_operation_request(id)));
  }
  for (const uint64_t id : selected.migration_ids) {
    RETURN_IF_ERROR(context_.call_api(client::kCancelMigration, client::make_operation_request(id)));
  }
  report_start_();
  return {};
}

Result<> FaultRunner::inject_fault(const v1::Migration& migration, FaultEvent& event) {
  ASSIGN_OR_RETURN(const NodeNames targets, select_nodes(context_, fault_.targets, migration, random_));
  ASSIGN_OR_RETURN(NodeNames peers, select_nodes(context_, fault_.peers, migration, random_));
  std::erase_if(peers, [&](const std::string& name) { return targets.contains(name); });
  if (peers.empty() && fault_.affects_network() && !fault_.kills_targets()) {
    return make_error(ErrorCode::kFailedPrecondition, "never fired: every peer is also a target");
  }
  std::vector<std::string> displaced_vms;
  if (fault_.waits_for_takeover) {
    ASSIGN_OR_RETURN(displaced_vms, list_vms_on(targets));
  }
  auto injection = std::make_unique<Injection>(context_, fault_, targets, std::move(peers));
  event.set_start_time_ns(get_wall_time_ns());
  RETURN_IF_ERROR(injection->apply_fault());
  report_start_();
  event.mutable_targets()->Add(targets.begin(), targets.end());
  context_.report_progress("{}: started on {}", label_, fmt::join(targets, ", "));
  if (!fault_.should_restart) {
    remaining_injections_.push_back(std::move(injection));
    return {};
  }

  if (fault_.waits_for_takeover) {
    RETURN_IF_ERROR(wait_for_takeover(displaced_vms, targets, event));
  }
  RETURN_IF_ERROR(context_.cancellation.sleep_for(fault_.duration));
  RETURN_IF_ERROR(fault_.kind == FaultKind::kDelayedDelivery ? deliver_held_data(*injection, event)
                                                             : injection->revert_fault());
  // Until the rebuild has finished, the next fault would exceed the one lost server that is tolerated.
  if (fault_.kind == FaultKind::kWipe) {
    RETURN_IF_ERROR(context_.cancellation.sleep_for(kReportDelay));
    RETURN_IF_ERROR(context_.wait_until([&] { return check_replica_health(context_); }));
  }
  context_.report_progress("{}: ended", label_);
  return {};
}

Result<> FaultRunner::deliver_held_data(Injection& injection, FaultEvent& event) {
  if (fault_.should_restart_peers) {
    context_.report_progress("{}: restarting the peers", label_);
    RETURN_IF_ERROR(injection.restart_peers());
  }
  // The reports must include the takeover's own rejections, and the restarted counters.
  if (fault_.waits_for_takeover || fault_.should_restart_peers) {
    RETURN_IF_ERROR(context_.cancellation.sleep_for(kReportDelay));
  }
  const uint64_t earlier_rejection_count = sampler_.count_stale_epoch_rejections();
  const DeliveryCounters earlier = context_.testbed.get_network().get_counters();
  RETURN_IF_ERROR(injection.revert_fault());
  const TimePoint deadline = TimePoint::clock::now() + (fault_.waits_for_takeover ? kRejectionTimeout : 0s);
  while (TimePoint::clock::now() < deadline &&
         sampler_.count_stale_epoch_rejections() == earlier_rejection_count) {
    RETURN_IF_ERROR(context_.cancellation.sleep_for(kReportDelay));
  }
  RETURN_IF_ERROR(context_.cancellation.sleep_for(2 * kReportDelay));
  const DeliveryCounters later = context_.testbed.get_network().get_counters();
  event.set_delayed_bytes(later.delayed_bytes - earlier.delayed_bytes);
  event.set_replayed_bytes(later.replayed_bytes - earlier.replayed_bytes);
  event.set_stale_epoch_rejection_count(sampler_.count_stale_epoch_rejections() - earlier_rejection_count);
  return {};
}

Result<std::vector<std::string>> FaultRunner::list_vms_on(const NodeNames& hosts) const {
  ASSIGN_OR_RETURN(const v1::VmList list, context_.call_api(client::kListVms));
  std::vector<std::string> names;
  for (const v1::Vm& vm : list.vms()) {
    if (hosts.contains(vm.host()) && vm.name().starts_with(context_.plan.name_prefix)) {
      names.push_back(vm.name());
    }
  }
  return names;
}

Result<> FaultRunner::wait_until_running_elsewhere(const std::string& vm_name,
                                                   const NodeNames& former_hosts) const {
  return context_.wait_until([&]() -> Result<> {
    ASSIGN_OR_RETURN(const v1::Vm vm,
                     context_.client.call(client::kGetVm, client::make_name_request(vm_name)));
    if (vm.state() != v1::VM_STATE_RUNNING || former_hosts.contains(vm.host())) {
      return make_error(ErrorCode::kUnavailable,
                        "no other host has taken over vm {}: host={} state={} reason={}", vm_name, vm.host(),
                        wire::get_enum_name(vm.state()), vm.reason());
    }
    return {};
  });
}

Result<> FaultRunner::wait_for_takeover(const std::vector<std::string>& vm_names,
                                        const NodeNames& former_hosts, FaultEvent& event) const {
  // A VM may have arrived on a target between the first listing and the fault.
  ASSIGN_OR_RETURN(const std::vector<std::string> later_names, list_vms_on(former_hosts));
  std::set<std::string> displaced_names(vm_names.begin(), vm_names.end());
  displaced_names.insert(later_names.begin(), later_names.end());
  for (const std::string& name : displaced_names) {
    RETURN_IF_ERROR(wait_until_running_elsewhere(name, former_hosts));
    event.add_displaced_vms(name);
  }
  event.set_takeover_end_time_ns(get_wall_time_ns());
  for (const std::string& name : displaced_names) {
    RETURN_IF_ERROR(context_.wait_until([&] { return check_initial_dirty_data(context_, name); }));
  }
  return {};
}

}  // namespace handoff::bench
