#include "controller/drain/failure_confirmer.h"

#include "base/common/log.h"
#include "controller/state/group_record.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

FailureConfirmer::FailureConfirmer(const TermContext& context, HostClient& host_client,
                                   OwnershipAuthority& authority, CancelFunction send_cancellation)
    : inventory_(context.inventory),
      host_client_(host_client),
      authority_(authority),
      send_cancellation_(std::move(send_cancellation)) {
  for (const auto& [migration_id, migration] : inventory_.migrations) {
    start_confirmation(migration);
  }
}

void FailureConfirmer::start_confirmation(std::shared_ptr<const v1::Migration> migration) {
  if (migration->has_unconfirmed_epoch()) {
    tasks_.spawn(run_confirmation(std::move(migration)));
  }
}

Task<> FailureConfirmer::wait_for_confirmation(std::shared_ptr<const v1::Migration> migration,
                                               TimePoint deadline) {
  while (migration->has_unconfirmed_epoch() && get_time() < deadline) {
    co_await confirmed_.wait_until(deadline);
  }
}

Task<> FailureConfirmer::run_confirmation(std::shared_ptr<const v1::Migration> migration) {
  std::shared_ptr<Group> group;
  wire::MigrationOutcome outcome = wire::MIGRATION_OUTCOME_PENDING;
  while (outcome == wire::MIGRATION_OUTCOME_PENDING) {
    co_await sleep_for(kPollInterval);
    group = inventory_.find_group(GroupId(migration->status().group_id())).value_or(nullptr);
    outcome = wire::MIGRATION_OUTCOME_FAILED;
    if (group) {
      outcome = co_await find_outcome(*migration, *group);
    }
    if (!inventory_.migrations.contains(MigrationId(migration->id()))) {
      co_return;
    }
  }
  log_info("migration outcome confirmed: migration_id={} outcome={}", migration->id(),
           wire::get_enum_name(outcome));
  const auto record = inventory_.edit_record(*migration);
  record->clear_unconfirmed_epoch();
  if (outcome == wire::MIGRATION_OUTCOME_COMPLETED) {
    record->mutable_status()->set_outcome(outcome);
    record->mutable_status()->clear_reason();
    *record->mutable_nbd_uris() = group->record.owner().nbd_uris();
    record->set_epoch(group->record.epoch());
  }
  confirmed_.notify_all();
}

Task<wire::MigrationOutcome> FailureConfirmer::find_outcome(const v1::Migration& migration,
                                                            const Group& group) {
  const stored::Group& record = group.record;
  if (record.last_host() == migration.destination_host()) {
    // A restart or a takeover may have chosen the same host. Its open has raised max_open_epoch.
    const bool is_completed =
        record.max_open_epoch() < migration.unconfirmed_epoch() ||
        (co_await authority_.get_reader().has_committed_resumption(group, MigrationId(migration.id())))
            .value_or(false);
    co_return is_completed ? wire::MIGRATION_OUTCOME_COMPLETED : wire::MIGRATION_OUTCOME_FAILED;
  }
  const bool is_excluded = record.last_host() != migration.source_host() || !may_have_owner(record) ||
                           co_await has_source_kept_group(migration, group);
  co_return is_excluded ? wire::MIGRATION_OUTCOME_FAILED : wire::MIGRATION_OUTCOME_PENDING;
}

// Whether the source owns the group, and has ended the migration or will never start it.
Task<bool> FailureConfirmer::has_source_kept_group(const v1::Migration& migration, const Group& group) {
  const auto source = inventory_.find_host(migration.source_host());
  if (!source || !(*source)->is_reporting() || group.record.owner().host() != migration.source_host() ||
      !co_await send_cancellation_(migration, migration.source_host())) {
    co_return false;
  }
  const auto host_status = co_await host_client_.fetch_status(migration.source_host());
  const wire::GroupStatus* status = host_status ? find_group_status(**host_status, group.get_id()) : nullptr;
  co_return status != nullptr && status->state() == wire::GROUP_STATE_OWNED &&
      status->migration_id() != migration.id();
}

v1::Migration describe_migration(const v1::Migration& migration) {
  v1::Migration description = migration;
  if (migration.has_unconfirmed_epoch()) {
    description.clear_end_time_ns();
    description.mutable_status()->set_outcome(wire::MIGRATION_OUTCOME_PENDING);
    description.mutable_status()->set_reason(
        fmt::format("the handoff can still run if hosts {} and {} return before a restart or takeover: {}",
                    migration.source_host(), migration.destination_host(), migration.status().reason()));
  }
  return description;
}

}  // namespace handoff::controller
