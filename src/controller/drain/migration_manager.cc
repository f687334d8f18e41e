#include "controller/drain/migration_manager.h"

#include "base/common/log.h"
#include "base/common/units.h"
#include "controller/state/group_record.h"
#include "controller/state/host_placement.h"
#include "controller/state/layer_chain.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr Duration kDestinationBackoff = 5s;
// Less than the timeout of the host's request. libvirt would not take part in a migration that starts later.
constexpr Duration kExternalStartTimeout = 4s;
// A cloud manager has its own timeout, and may pause a guest that does not converge.
constexpr Duration kManagedConvergeTimeout = 10min;

wire::MigrationOptions add_vm_defaults(const wire::MigrationOptions& options, const stored::Group& record) {
  wire::MigrationOptions merged;
  if (is_externally_managed(record)) {
    const wire::ExternalManagement& management = record.vm().external_management();
    merged.set_pause_deadline_ns(management.pause_deadline_ns());
    merged.set_converge_timeout_ns(management.converge_timeout_ns() != 0 ? management.converge_timeout_ns()
                                                                         : kManagedConvergeTimeout.count());
  }
  merged.MergeFrom(options);
  return merged;
}

bool is_start_unanswered(const v1::Migration& migration) {
  return migration.status().outcome() == wire::MIGRATION_OUTCOME_FAILED &&
         migration.status().phase() == wire::MIGRATION_PHASE_QUEUED;
}

}  // namespace

MigrationManager::MigrationManager(const TermContext& context, HostClient& host_client,
                                   OwnershipAuthority& authority, GroupManager& groups,
                                   Reconciler& reconciler, VmHistory& vm_history, EndCallback on_end)
    : context_(context),
      inventory_(context.inventory),
      host_client_(host_client),
      authority_(authority),
      groups_(groups),
      reconciler_(reconciler),
      vm_history_(vm_history),
      on_end_(std::move(on_end)) {
  for (const auto& [migration_id, migration] : inventory_.migrations) {
    if (!is_pending(*migration)) {
      finished_ids_.insert(migration_id);
    }
    if (is_start_unanswered(*migration)) {
      unanswered_ids_[migration->source_host()].insert(migration_id);
    }
  }
  for (const auto& [group_id, group] : inventory_.groups) {
    if (group->migration) {
      activate_migration(group, std::nullopt);
    }
  }
}

Result<std::shared_ptr<const v1::Migration>> MigrationManager::start_migration(
    Group& group, v1::Migration prototype, const wire::MigrationOptions& options) {
  const std::string& source_name = group.record.owner().host();
  if (!group.record.has_owner() || !group.record.opening_host().empty() ||
      (group.record.has_vm() && !group.record.should_run())) {
    return make_error(ErrorCode::kFailedPrecondition, "{} {} is not {}", group.get_kind(), group.get_name(),
                      group.record.has_vm() ? "running" : "attached");
  }
  if (options.is_external() && !group.record.has_vm()) {
    return make_error(ErrorCode::kInvalidArgument, "is_external needs a VM, not disk {}", group.get_name());
  }
  if (!options.is_external()) {
    RETURN_IF_ERROR(check_not_externally_managed(group.record));
  }
  if (source_name == prototype.destination_host()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} {} is already on host {}", group.get_kind(),
                      group.get_name(), source_name);
  }
  if (!inventory_.hosts.at(source_name)->is_reporting()) {
    return make_error(ErrorCode::kFailedPrecondition, "source host {} is not up", source_name);
  }
  RETURN_IF_ERROR(check_is_not_sealing(inventory_, group));
  ASSIGN_OR_RETURN(const auto destination, inventory_.find_host(prototype.destination_host()));
  RETURN_IF_ERROR(check_destination(*destination, get_migration_demand(inventory_.hosts, group)));

  // Hosts retain migration IDs. Following the wall clock keeps a recovered catalog from reusing one.
  const uint64_t wall_time_ms = context_.get_wall_time_ns() / 1'000'000;
  uint64_t next_id = inventory_.cluster.last_migration_id() + 1;
  // If the clock is behind, the IDs that follow the stored one may have been used in lost transactions.
  if (!std::exchange(has_issued_id_, true) && wall_time_ms < next_id) {
    constexpr uint64_t kMaxIdGap = uint64_t{1} << 30;
    next_id += context_.runtime.generate_random() % kMaxIdGap;
  }
  inventory_.edit_cluster()->set_last_migration_id(std::max(next_id, wall_time_ms));
  prototype.set_id(inventory_.cluster.last_migration_id());
  *(group.record.has_vm() ? prototype.mutable_vm() : prototype.mutable_disk()) = group.get_name();
  prototype.set_source_host(source_name);
  prototype.set_is_external(options.is_external());
  prototype.set_start_time_ns(context_.get_wall_time_ns());
  prototype.mutable_status()->set_migration_id(prototype.id());
  prototype.mutable_status()->set_group_id(group.get_id());
  inventory_.add_migration(group, std::move(prototype));
  auto migration = group.migration;
  activate_migration(inventory_.groups.at(group.get_id()), add_vm_defaults(options, group.record));
  return migration;
}

Task<Result<wire::MigrationStatus>> MigrationManager::request_external_migration(
    wire::ExternalMigrationRequest request) {
  if (request.migration_id() != 0) {
    CO_ASSIGN_OR_RETURN(const auto migration, inventory_.find_migration(MigrationId(request.migration_id())));
    co_return migration->status();
  }
  const TimePoint deadline = get_time() + kExternalStartTimeout;
  CO_ASSIGN_OR_RETURN(const auto group, inventory_.find_vm(request.vm_name()));
  if (const auto pending = group->migration; pending && pending->is_external()) {
    if (pending->is_awaiting_libvirt() && pending->destination_host() == request.destination_host()) {
      inventory_.edit_record(*pending)->set_is_awaiting_libvirt(false);
      co_return pending->status();
    }
    // libvirt runs one migration of a domain at a time, so it has abandoned the pending one.
    cancel_migration(*pending, "libvirt has started another migration");
    const Future<bool> ended = active_migrations_.at(MigrationId(pending->id())).ended;
    co_await ended.wait_until(deadline);
  }
  CO_ASSIGN_OR_RETURN(const GroupLock lock, co_await groups_.lock_group(group, deadline - get_time()));
  v1::Migration prototype;
  prototype.set_attempt(1);
  prototype.set_requested_by("libvirt");
  prototype.set_destination_host(request.destination_host());
  wire::MigrationOptions options;
  options.set_is_external(true);
  CO_ASSIGN_OR_RETURN(const auto migration, start_migration(*lock, std::move(prototype), options));
  co_return migration->status();
}

void MigrationManager::activate_migration(std::shared_ptr<Group> group,
                                          std::optional<wire::MigrationOptions> start_options) {
  ++inventory_.hosts.at(group->migration->source_host())->outgoing_migrations.total;
  ++inventory_.hosts.at(group->migration->destination_host())->incoming_migrations.total;
  inventory_.notify_host_changed(group->migration->destination_host());
  ++statistics_.active_count;
  ActiveMigration& active = active_migrations_[MigrationId(group->migration->id())];
  if (group->migration->is_cancel_requested()) {
    active.cancel_requested.set_value(true);
  }
  active.group = std::move(group);
  tasks_.spawn(run_migration(active, std::move(start_options)));
}

void MigrationManager::cancel_migration(const v1::Migration& migration, const std::string& reason) {
  if (is_pending(migration) && !migration.is_cancel_requested()) {
    {
      const auto record = inventory_.edit_record(migration);
      record->set_is_cancel_requested(true);
      record->set_cancel_reason(reason);
    }
    active_migrations_.at(MigrationId(migration.id())).cancel_requested.set_value(true);
  }
}

Task<Result<>> MigrationManager::end_migration(Group& group, std::string reason) {
  if (const std::shared_ptr<const v1::Migration> migration = group.migration) {
    cancel_migration(*migration, reason);
    co_await wait_for_outcome(migration, get_time() + kCancellationTimeout);
    if (is_pending(*migration)) {
      co_return make_error(ErrorCode::kTimeout,
                           "migration {} of {} {} was cancelled, but has no outcome after {}: {}",
                           migration->id(), group.get_kind(), group.get_name(),
                           format_duration(kCancellationTimeout), migration->status().reason());
    }
  }
  co_return {};
}

Task<> MigrationManager::wait_for_outcome(std::shared_ptr<const v1::Migration> migration,
                                          TimePoint deadline) {
  if (!is_pending(*migration)) {
    co_return;
  }
  const ActiveMigration active = active_migrations_.at(MigrationId(migration->id()));
  if (!co_await active.ended.wait_until(deadline)) {
    auto status = co_await fetch_progress(*active.group, 0s, kProgressInterval);
    if (status && status->outcome() == wire::MIGRATION_OUTCOME_PENDING && is_pending(*migration)) {
      record_progress(*active.group, *migration, std::move(*status));
    }
  }
}

// Two hosts that were cut off together have kept their handoff, but not their leases.
void MigrationManager::cancel_ended_migrations(const wire::HostStatus& status) {
  std::set<MigrationId> migration_ids;
  if (auto unanswered = unanswered_ids_.extract(status.name())) {
    migration_ids = std::move(unanswered.mapped());
  }
  for (const wire::MigrationStatus& reported : status.migrations()) {
    migration_ids.emplace(reported.migration_id());
  }
  for (const MigrationId migration_id : migration_ids) {
    const auto migration = inventory_.find_migration(migration_id).value_or(nullptr);
    if (migration && migration->status().outcome() == wire::MIGRATION_OUTCOME_FAILED &&
        migration->source_host() == status.name()) {
      tasks_.spawn([this, migration]() -> Task<> {
        if (!co_await send_cancellation(*migration, migration->source_host())) {
          unanswered_ids_[migration->source_host()].emplace(migration->id());
        }
      });
    }
  }
}

void MigrationManager::erase_migration(MigrationId migration_id) {
  inventory_.erase_migration(migration_id);
  finished_ids_.erase(migration_id);
}

Task<> MigrationManager::run_migration(ActiveMigration active,
                                       std::optional<wire::MigrationOptions> start_options) {
  Group& group = *active.group;
  TaskScope cancellation;
  cancellation.spawn([&]() -> Task<> {
    co_await active.cancel_requested.wait();
    co_await inventory_.sync();
    while (!co_await send_cancellation(*group.migration, group.migration->source_host())) {
      co_await sleep_for(kRetryInterval);
    }
  });
  // A new leader never repeats the start: the source may have finished the migration and erased its status.
  auto first_request =
      start_options ? send_start(group, *start_options) : fetch_progress(group, 0s, kHostCallTimeout);
  wire::MigrationStatus status = co_await poll_source(group, co_await first_request);
  if (status.outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
    // The next migration need not wait until the guest has answered on its network.
    release_slots(*group.migration);
  }
  co_await record_ownership(group, status, /*is_inherited=*/!start_options);
  while (status.outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    record_progress(group, *group.migration, std::move(status));
    co_await sleep_for(kProgressInterval);
    status = co_await poll_source(group, co_await fetch_progress(group, 0s, kHostCallTimeout));
    co_await record_ownership(group, status, /*is_inherited=*/!start_options);
  }
  cancellation.cancel_all();
  co_await add_response_delay(group, status);
  finish_migration(group, std::move(status));
  active.ended.set_value(true);
}

std::vector<const v1::Migration*> MigrationManager::list_active_migrations() const {
  std::vector<const v1::Migration*> migrations;
  migrations.reserve(active_migrations_.size());
  for (const auto& [migration_id, active] : active_migrations_) {
    migrations.push_back(active.group->migration.get());
  }
  return migrations;
}

void MigrationManager::release_slots(const v1::Migration& migration) {
  set_idle(migration, false);
  if (std::exchange(active_migrations_.at(MigrationId(migration.id())).has_slots, false)) {
    --inventory_.hosts.at(migration.source_host())->outgoing_migrations.total;
    --inventory_.hosts.at(migration.destination_host())->incoming_migrations.total;
    inventory_.notify_host_changed(migration.source_host());
    inventory_.notify_host_changed(migration.destination_host());
  }
}

void MigrationManager::set_idle(const v1::Migration& migration, bool is_idle) {
  if (std::exchange(active_migrations_.at(MigrationId(migration.id())).is_idle, is_idle) != is_idle) {
    const int change = is_idle ? 1 : -1;
    inventory_.hosts.at(migration.source_host())->outgoing_migrations.idle += change;
    inventory_.hosts.at(migration.destination_host())->incoming_migrations.idle += change;
    inventory_.notify_host_changed(migration.source_host());
    inventory_.notify_host_changed(migration.destination_host());
  }
}

void MigrationManager::finish_migration(Group& group, wire::MigrationStatus status) {
  const std::shared_ptr<const v1::Migration> migration = group.migration;
  Host& destination = *inventory_.hosts.at(migration->destination_host());
  release_slots(*migration);
  inventory_.clear_migration(group);
  active_migrations_.erase(MigrationId(migration->id()));

  const bool is_completed = status.outcome() == wire::MIGRATION_OUTCOME_COMPLETED;
  const int64_t end_time_ns = context_.get_wall_time_ns();
  --statistics_.active_count;
  ++statistics_.outcome_counts[status.outcome()];
  if (status.pause_ns() > 0) {
    statistics_.pauses.record(status.pause_ns());
  }
  if (status.brownout().cpu_throttle_ns() > 0) {
    statistics_.cpu_throttle_durations.record(status.brownout().cpu_throttle_ns());
  }
  if (status.brownout().write_throttle_ns() > 0) {
    statistics_.write_throttle_durations.record(status.brownout().write_throttle_ns());
  }
  if (is_completed) {
    statistics_.completed_durations.record(Duration(end_time_ns - migration->start_time_ns()));
  }
  if (status.phase() == wire::MIGRATION_PHASE_PREPARE && status.outcome() != wire::MIGRATION_OUTCOME_FAILED &&
      !migration->is_cancel_requested()) {
    destination.backoff_end_time = get_time() + kDestinationBackoff;
    inventory_.notify_host_changed(destination.get_name());
  }
  // Without an owner, no host's report would ever mention the group.
  if (!is_completed || destination.is_timed_out || !group.record.has_owner() ||
      migration->is_cancel_requested()) {
    reconciler_.request_reconciliation(group.get_id());
  }
  if (status.outcome() == wire::MIGRATION_OUTCOME_CANCELLED &&
      status.phase() == wire::MIGRATION_PHASE_QUEUED && !migration->cancel_reason().empty()) {
    status.set_reason(migration->cancel_reason());
  }
  record_progress(group, *migration, std::move(status));
  log_info("migration ended: migration_id={} {}={} source={} destination={} epoch={} outcome={} reason={}",
           migration->id(), group.get_kind(), group.get_name(), migration->source_host(),
           migration->destination_host(), group.record.epoch(),
           wire::get_enum_name(migration->status().outcome()), migration->status().reason());

  const auto batch = inventory_.begin_batch();
  for (int count = 0; count < 2 && finished_ids_.size() >= context_.options.max_finished_migration_count;
       ++count) {
    erase_migration(*finished_ids_.begin());
  }
  finished_ids_.insert(MigrationId(migration->id()));
  {
    const auto record = inventory_.edit_record(*migration);
    record->set_end_time_ns(end_time_ns);
    if (is_completed) {
      *record->mutable_nbd_uris() = group.record.owner().nbd_uris();
      record->set_epoch(group.record.epoch());
    }
  }
  if (is_start_unanswered(*migration)) {
    unanswered_ids_[migration->source_host()].emplace(migration->id());
  }
  failure_confirmer_.start_confirmation(migration);
  vm_history_.record_migration_end(*migration);
  on_end_(*migration);
}

}  // namespace handoff::controller
