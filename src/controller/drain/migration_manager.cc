#include "controller/drain/migration_manager.h"

#include "base/common/log.h"
#include "base/common/units.h"
#include "controller/drain/drain_order.h"
#include "controller/state/group_record.h"
#include "controller/state/host_placement.h"
#include "controller/state/layouts.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

// The source answers at once when there is an outcome, so this delays only the progress metrics.
constexpr Duration kProgressInterval = 500ms;
// A drain uses the slot of a migration that has become idle, so one that may do so is polled sooner.
constexpr Duration kMinProgressInterval = 20ms;
constexpr uint64_t kMaxIdleDirtyBytes = 256 * kKiB;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kDestinationBackoff = 5s;
// For a source that reports but does not answer.
constexpr Duration kSourceTimeout = 30s;
constexpr Duration kCancellationTimeout = 2 * kSourceTimeout;
// For a destination that reports but does not resume its guest.
constexpr Duration kResumeTimeout = 30s;
// A source that reaches the destination or storage leaves the phase Commit much sooner.
constexpr Duration kInDoubtTimeout = 10s;
// Less than the timeout of the host's request. libvirt would not take part in a migration that starts later.
constexpr Duration kExternalStartTimeout = 4s;

wire::MigrationStatus make_final_status(const v1::Migration& migration, wire::MigrationOutcome outcome,
                                        const std::string& reason) {
  wire::MigrationStatus status = migration.status();
  status.set_outcome(outcome);
  status.set_reason(reason);
  return status;
}

bool is_start_unanswered(const v1::Migration& migration) {
  return migration.status().outcome() == wire::MIGRATION_OUTCOME_FAILED &&
         migration.status().phase() == wire::MIGRATION_PHASE_QUEUED;
}

// Returns nullopt unless the backlog is known to shrink.
std::optional<double> compute_remaining_seconds(uint64_t remaining_bytes, uint64_t send_rate,
                                                uint64_t dirty_rate) {
  if (remaining_bytes == 0) {
    return 0;
  }
  return send_rate > dirty_rate
             ? std::optional(static_cast<double>(remaining_bytes) / (send_rate - dirty_rate))
             : std::nullopt;
}

std::optional<double> estimate_remaining_seconds(const Group& group, const wire::MigrationStatus& status) {
  const auto disk_seconds = compute_remaining_seconds(
      status.dirty_bytes(), status.writeback_bytes_per_second(), status.dirty_bytes_per_second());
  if (!status.has_memory() && !group.record.vm().has_qemu()) {
    return status.dirty_bytes() == 0 ? std::nullopt : disk_seconds;
  }
  const wire::MemoryProgress& memory = status.memory();
  const auto memory_seconds = compute_remaining_seconds(
      memory.remaining_bytes(), memory.send_bytes_per_second(), memory.dirty_bytes_per_second());
  if (memory.pass_count() == 0 || !memory_seconds || has_unpredictable_end(memory)) {
    return std::nullopt;
  }
  // The rates of a converged disk are about equal.
  if (status.dirty_bytes() <= kMaxIdleDirtyBytes) {
    return memory_seconds;
  }
  return disk_seconds ? std::max(disk_seconds, memory_seconds) : std::nullopt;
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
  if (source_name == prototype.destination_host()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} {} is already on host {}", group.get_kind(),
                      group.get_name(), source_name);
  }
  if (!inventory_.hosts.at(source_name)->is_reporting()) {
    return make_error(ErrorCode::kFailedPrecondition, "source host {} is not up", source_name);
  }
  ASSIGN_OR_RETURN(const auto destination, inventory_.find_host(prototype.destination_host()));
  RETURN_IF_ERROR(check_destination(*destination, get_migration_demand(inventory_.hosts, group)));

  // Hosts remember migration IDs. Following the wall clock keeps a recovered catalog from reusing one.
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
  activate_migration(inventory_.groups.at(group.get_id()), options);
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
  co_await record_ownership(group, status);
  while (status.outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    record_progress(group, *group.migration, std::move(status));
    co_await sleep_for(kProgressInterval);
    status = co_await poll_source(group, co_await fetch_progress(group, 0s, kHostCallTimeout));
    co_await record_ownership(group, status);
  }
  cancellation.cancel_all();
  co_await add_response_delay(group, status);
  finish_migration(group, std::move(status));
  active.ended.set_value(true);
}

Task<Result<wire::MigrationStatus>> MigrationManager::send_start(Group& group,
                                                                 wire::MigrationOptions options) {
  const v1::Migration& migration = *group.migration;
  wire::StartMigrationRequest request;
  request.set_migration_id(migration.id());
  *request.mutable_layout() = build_group_layout(inventory_, group.record);
  request.set_destination_host(migration.destination_host());
  const Host& destination = *inventory_.hosts.at(migration.destination_host());
  request.set_destination_address(destination.record.address());
  *request.mutable_known_destination_status() = destination.known_status;
  const uint64_t source_limit = find_source_bandwidth_limit(inventory_, migration.source_host());
  request.set_source_max_bytes_per_second(source_limit);
  // A host of version 0.2.0 limits only each migration. The rollout that upgrades it still has to drain it.
  if (source_limit != 0 && !inventory_.hosts.at(migration.source_host())->link_bytes_per_second) {
    const uint64_t share = std::max<uint64_t>(1, source_limit / kDefaultMigrationLimit.max_busy);
    options.set_max_bytes_per_second(
        std::min(share, options.max_bytes_per_second() == 0 ? share : options.max_bytes_per_second()));
  }
  *request.mutable_options() = std::move(options);
  auto status = co_await host_client_.call_group(group, migration.source_host(), wire::kStartMigration,
                                                 std::move(request));
  if (status) {
    CO_RETURN_IF_ERROR(check_message_size(*status));
  } else if (!is_transient(status.error())) {
    co_return make_final_status(
        migration,
        migration.is_cancel_requested() ? wire::MIGRATION_OUTCOME_CANCELLED : wire::MIGRATION_OUTCOME_REFUSED,
        status.error().message);
  }
  co_return status;
}

Task<Result<wire::MigrationStatus>> MigrationManager::fetch_progress(const Group& group,
                                                                     Duration wait_duration,
                                                                     Duration timeout) {
  wire::GetMigrationRequest request;
  request.set_migration_id(group.migration->id());
  request.set_group_id(group.get_id());
  request.set_wait_ns(wait_duration.count());
  CO_ASSIGN_OR_RETURN(auto status,
                      co_await host_client_.call(group.migration->source_host(), wire::kGetMigration, request,
                                                 wait_duration + timeout));
  CO_RETURN_IF_ERROR(check_message_size(status));
  co_return status;
}

Task<Result<wire::Empty>> MigrationManager::send_cancellation(const v1::Migration& migration,
                                                              std::string host_name) {
  wire::CancelMigrationRequest request;
  request.set_migration_id(migration.id());
  request.set_group_id(migration.status().group_id());
  request.set_reason(migration.cancel_reason());
  return host_client_.call(std::move(host_name), wire::kCancelMigration, request);
}

// Returns a status with an outcome. `status` is the result of the first request.
Task<wire::MigrationStatus> MigrationManager::poll_source(const Group& group,
                                                          Result<wire::MigrationStatus> status) {
  const v1::Migration& migration = *group.migration;
  const Host& source = *inventory_.hosts.at(migration.source_host());
  const TimePoint start_time = get_time();
  TimePoint deadline = start_time + kSourceTimeout;
  bool is_start_prevented = false;
  TimePoint relay_time = kNoDeadline;
  while (!status || status->outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    Duration wait_duration = kProgressInterval;
    if (status) {
      deadline = get_time() + kSourceTimeout;
      if (group.demand.memory_bytes == 0) {
        const bool is_idle =
            status->phase() == wire::MIGRATION_PHASE_CONVERGE && status->dirty_bytes() <= kMaxIdleDirtyBytes;
        set_idle(migration, is_idle);
        if (!is_idle) {
          wait_duration = std::clamp((get_time() - start_time) / 2, kMinProgressInterval, kProgressInterval);
        }
      }
      const bool is_committing = status->phase() == wire::MIGRATION_PHASE_COMMIT;
      relay_time = is_committing ? std::min(relay_time, get_time() + kInDoubtTimeout) : kNoDeadline;
      record_progress(group, migration, std::move(*status));
      if (get_time() >= relay_time) {
        co_await relay_resumption(group);
      }
    } else if (const bool is_unknown = status.error().code == ErrorCode::kNotFound;
               (is_unknown && is_start_prevented) || source.is_timed_out || get_time() >= deadline) {
      co_return make_final_status(migration, wire::MIGRATION_OUTCOME_FAILED, status.error().message);
    } else if (is_unknown && co_await send_cancellation(migration, migration.source_host())) {
      is_start_prevented = true;
    } else {
      relay_time = kNoDeadline;
      co_await sleep_for(kRetryInterval);
    }
    status = co_await fetch_progress(group, wait_duration, kHostCallTimeout);
  }
  co_return std::move(*status);
}

// Reads the ownership log for a source in doubt that cannot. The source decides, because only it knows
// whether it has revoked its commit and runs the guest.
Task<> MigrationManager::relay_resumption(const Group& group) {
  if (co_await authority_.get_reader().has_committed_resumption(group, MigrationId(group.migration->id()))) {
    wire::GetMigrationRequest request;
    request.set_migration_id(group.migration->id());
    request.set_group_id(group.get_id());
    // The next poll repeats a failed request.
    std::ignore =
        co_await host_client_.call(group.migration->source_host(), wire::kReportResumption, request);
  }
}

void MigrationManager::record_progress(const Group& group, const v1::Migration& migration,
                                       wire::MigrationStatus status) {
  v1::Migration& record = inventory_.edit_without_saving(migration);
  record.clear_estimated_remaining_ns();
  if (const auto seconds = estimate_remaining_seconds(group, status);
      seconds && status.outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    record.set_estimated_remaining_ns(std::min(1e9 * *seconds, 1e18));
  }
  if (status.has_memory()) {
    // Two requests for the progress can overlap.
    const uint64_t previous_bytes = migration.status().memory().sent_bytes();
    status.mutable_memory()->set_sent_bytes(std::max(previous_bytes, status.memory().sent_bytes()));
    statistics_.memory_sent_bytes += status.memory().sent_bytes() - previous_bytes;
  }
  status.set_reason(sanitize_reason(status.reason()));
  status.clear_destination_group();
  *record.mutable_status() = std::move(status);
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

// A destination that does not answer may have the guest and be restarting its daemon. Ending the migration
// would remove the only record of that, and the VM would be restarted elsewhere.
Task<MigrationManager::OwnerSearch> MigrationManager::find_owner(Group& group) {
  const v1::Migration& migration = *group.migration;
  const Host& destination = *inventory_.hosts.at(migration.destination_host());
  const TimePoint deadline = get_time() + context_.options.host_restart_timeout;
  bool is_preparation_prevented = false;
  while (true) {
    if (std::optional<wire::GroupStatus> owner_status = co_await groups_.refresh_group(group)) {
      const bool is_in_progress = owner_status->migration_id() == migration.id() &&
                                  group.record.owner().host() == migration.source_host();
      co_return OwnerSearch{is_in_progress, std::move(owner_status)};
    }
    if (destination.is_timed_out || get_time() >= deadline) {
      co_return OwnerSearch{
          .is_in_progress = co_await is_handoff_reported(group) || co_await has_timed_out_lease_holder(group),
          .is_unconfirmed = true};
    }
    if (const auto host_status = co_await host_client_.fetch_status(destination.get_name())) {
      const wire::GroupStatus* status = find_group_status(**host_status, group.get_id());
      const bool is_incoming = status != nullptr && status->state() == wire::GROUP_STATE_INCOMING;
      if (is_incoming && status->migration_id() == migration.id()) {
        co_return OwnerSearch{.is_in_progress = true};
      }
      if (status == nullptr || is_incoming || status->state() == wire::GROUP_STATE_CLOSING) {
        // A source that does not answer may not have sent its first request to the destination yet.
        if (is_preparation_prevented || co_await host_client_.fetch_status(migration.source_host())) {
          co_return OwnerSearch();
        }
        is_preparation_prevented =
            (co_await send_cancellation(migration, destination.get_name())).has_value();
      }
    }
    co_await sleep_for(kRetryInterval);
  }
}

// Whether a host that cannot be reached still reports the handoff, or has completed it.
Task<bool> MigrationManager::is_handoff_reported(const Group& group) {
  const v1::Migration& migration = *group.migration;
  for (const std::string& name : {migration.source_host(), migration.destination_host()}) {
    const HostStatusPointer report =
        co_await host_client_.wait_for_report(name, inventory_.hosts.at(name)->known_status);
    const wire::GroupStatus* status = report ? find_group_status(*report, group.get_id()) : nullptr;
    if (status != nullptr &&
        (status->migration_id() == migration.id() ||
         (name == migration.destination_host() && status->state() == wire::GROUP_STATE_OWNED &&
          status->epoch() > group.record.epoch()))) {
      co_return true;
    }
  }
  co_return false;
}

// Whether a host of the migration that is down may have a storage lease, and thus be cut off only from here.
Task<bool> MigrationManager::has_timed_out_lease_holder(const Group& group) {
  const auto holders = co_await authority_.get_reader().list_lease_holders(group);
  if (!holders) {
    co_return is_transient(holders.error());
  }
  const auto is_timed_out_holder = [&](const std::string& name) {
    return inventory_.hosts.at(name)->is_timed_out && holders->contains(name);
  };
  co_return is_timed_out_holder(group.migration->source_host()) ||
      is_timed_out_holder(group.migration->destination_host());
}

// Only the destination sees when a guest with a network answers again. If the source has concluded from
// storage that the handoff completed, it has not seen the resume either.
Task<> MigrationManager::add_response_delay(const Group& group, wire::MigrationStatus& status) {
  if (status.outcome() != wire::MIGRATION_OUTCOME_COMPLETED ||
      (status.has_destination_group() && group.record.vm().qemu().network_devices().empty())) {
    co_return;
  }
  const Host& destination = *inventory_.hosts.at(group.migration->destination_host());
  wire::GetResponseDelayRequest request;
  request.set_group_id(group.get_id());
  for (const TimePoint deadline = get_time() + kResumeTimeout;
       !destination.is_timed_out && get_time() < deadline;) {
    const auto response =
        co_await host_client_.call(destination.get_name(), wire::kGetResponseDelay, request);
    if (response) {
      status.set_pause_ns(std::max(status.pause_ns(), response->pause_ns()) + response->delay_ns());
    }
    if (response || status.has_destination_group() || !is_transient(response.error())) {
      co_return;
    }
    co_await sleep_for(kRetryInterval);
  }
}

// A new leader repeats this step, possibly with records that already name a later owner.
Task<> MigrationManager::record_destination(Group& group, const wire::MigrationStatus& status) {
  const v1::Migration& migration = *group.migration;
  wire::GroupStatus destination = status.destination_group();
  if (!status.has_destination_group()) {
    if (co_await groups_.refresh_group(group) || group.record.last_host() != migration.source_host()) {
      co_return;
    }
    destination.set_epoch(group.record.epoch() + 1);
  }
  if (destination.epoch() > group.record.epoch()) {
    record_owner(*inventory_.edit_record(group), migration.destination_host(), destination);
  }
}

// Also corrects a FAILED outcome: to PENDING while the handoff may continue, or if one of the two hosts turns
// out to own the group.
Task<> MigrationManager::record_ownership(Group& group, wire::MigrationStatus& status) {
  const v1::Migration& migration = *group.migration;
  const bool is_completed = status.outcome() == wire::MIGRATION_OUTCOME_COMPLETED;
  // A restarted source gives this answer to a cancellation even if its earlier process completed the handoff.
  if (status.outcome() == wire::MIGRATION_OUTCOME_CANCELLED &&
      status.phase() == wire::MIGRATION_PHASE_QUEUED) {
    status = make_final_status(migration, wire::MIGRATION_OUTCOME_FAILED,
                               "the source host never started the migration, or has restarted");
  }
  if (is_completed) {
    co_await record_destination(group, status);
  } else if (status.outcome() == wire::MIGRATION_OUTCOME_FAILED) {
    const auto [is_in_progress, owner_status, is_unconfirmed] = co_await find_owner(group);
    if (is_in_progress) {
      status.set_outcome(wire::MIGRATION_OUTCOME_PENDING);
    } else if (is_unconfirmed) {
      // It is stored with the outcome.
      inventory_.edit_without_saving(migration).set_unconfirmed_epoch(group.record.epoch());
    } else if (owner_status && group.record.owner().host() == migration.destination_host()) {
      status.set_outcome(wire::MIGRATION_OUTCOME_COMPLETED);
    } else if (owner_status && owner_status->migration_id() == 0) {
      status.set_outcome(migration.is_cancel_requested() ? wire::MIGRATION_OUTCOME_CANCELLED
                                                         : wire::MIGRATION_OUTCOME_ABORTED);
    }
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
