#include "controller/handlers/handler_support.h"

namespace handoff::controller {
namespace {

bool has_final_outcome(const v1::Migration& migration) {
  return !is_pending(migration) && !migration.has_unconfirmed_epoch();
}

// Returns the migration that this attempt or an earlier one has started.
Task<Result<std::shared_ptr<const v1::Migration>>> start_migration(LeadershipTerm& term,
                                                                   const v1::MigrateRequest& request,
                                                                   CommandAttempt& attempt,
                                                                   Result<std::shared_ptr<Group>> named,
                                                                   Duration timeout) {
  if (attempt.is_continuation()) {
    co_return term.inventory.find_migration(MigrationId(attempt.get_claim().migration_id()));
  }
  CO_ASSIGN_OR_RETURN(const GroupLock lock, co_await term.groups.lock_group(std::move(named), timeout));
  CO_RETURN_IF_ERROR(validate_migration_options(request.options()));
  Group& group = *lock;
  // A VM's record says whether it may move, and a pending press of its power button follows it.
  if (!group.record.has_vm()) {
    CO_RETURN_IF_ERROR(attempt.check_unclaimed(group));
  }
  v1::Migration prototype;
  prototype.set_attempt(1);
  if (request.options().ByteSizeLong() > 0) {
    *prototype.mutable_options() = request.options();
  }
  prototype.set_is_awaiting_libvirt(request.options().is_external());
  prototype.set_requested_by(attempt.get_record().requested_by());
  prototype.set_destination_host(request.destination_host());
  if (request.destination_host().empty() && group.record.has_vm()) {
    const PlacementHints hints{.excluded_host = group.record.owner().host()};
    CO_ASSIGN_OR_RETURN(
        const auto destination,
        term.inventory.host_selector.select_host(get_migration_demand(term.inventory.hosts, group), hints));
    prototype.set_destination_host(destination->get_name());
  }
  const auto batch = term.inventory.begin_batch();
  CO_ASSIGN_OR_RETURN(auto migration,
                      term.migrations.start_migration(group, std::move(prototype), request.options()));
  attempt.claim_migration(group, MigrationId(migration->id()));
  co_return migration;
}

Task<Result<v1::Migration>> migrate_vm(LeadershipTerm& term, const v1::MigrateRequest& request,
                                       CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const auto migration,
                      co_await start_migration(term, request, attempt, term.inventory.find_vm(request.name()),
                                               kShortLockTimeout));
  co_return describe_migration(*migration);
}

Task<Result<v1::Migration>> transfer_disk(LeadershipTerm& term, const v1::MigrateRequest& request,
                                          CommandAttempt& attempt) {
  CO_ASSIGN_OR_RETURN(const auto migration,
                      co_await start_migration(term, request, attempt,
                                               find_standalone_disk(term, request.name()), kLockTimeout));
  co_await term.migrations.wait_for_outcome(migration, kNoDeadline);
  if (migration->has_unconfirmed_epoch()) {
    co_return make_error(ErrorCode::kPending, "{}", describe_migration(*migration).status().reason());
  }
  co_return *migration;
}

Result<v1::MigrationList> list_migrations(LeadershipTerm& term, const v1::ListMigrationsRequest& request) {
  ASSIGN_OR_RETURN(const uint64_t last_id, parse_page_token(request.page_token()));
  v1::MigrationList list;
  fill_page(term.inventory.migrations, MigrationId(last_id), list, [&](const auto& migration) {
    const bool is_match = (request.drain_id() == 0 || request.drain_id() == migration->drain_id()) &&
                          (request.vm().empty() || request.vm() == migration->vm()) &&
                          (!request.only_active() || !has_final_outcome(*migration));
    return is_match ? &(*list.add_migrations() = describe_migration(*migration)) : nullptr;
  });
  return list;
}

Task<Result<v1::Migration>> get_migration(LeadershipTerm& term, const v1::OperationRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto migration, term.inventory.find_migration(MigrationId(request.id())));
  const TimePoint deadline = get_wait_deadline(request);
  co_await term.migrations.wait_for_outcome(migration, deadline);
  co_await term.migrations.get_failure_confirmer().wait_for_confirmation(migration, deadline);
  co_return describe_migration(*migration);
}

Task<Result<v1::Migration>> cancel_migration(LeadershipTerm& term, const v1::OperationRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto migration, term.inventory.find_migration(MigrationId(request.id())));
  term.migrations.cancel_migration(*migration);
  co_return co_await get_migration(term, request);
}

Result<wire::Empty> delete_migration(LeadershipTerm& term, const v1::OperationRequest& request) {
  ASSIGN_OR_RETURN(const auto migration, term.inventory.find_migration(MigrationId(request.id())));
  if (!has_final_outcome(*migration)) {
    return make_error(ErrorCode::kFailedPrecondition, "migration {} has not ended; cancel it first",
                      request.id());
  }
  term.migrations.erase_migration(MigrationId(request.id()));
  return wire::Empty();
}

}  // namespace

void add_migration_methods(ApiRouter& router) {
  router.add_method("MigrateVm", migrate_vm);
  router.add_method("TransferDisk", transfer_disk);
  router.add_method("ListMigrations", list_migrations);
  router.add_method("GetMigration", get_migration);
  router.add_method("CancelMigration", cancel_migration);
  router.add_method("DeleteMigration", delete_migration);
}

}  // namespace handoff::controller
