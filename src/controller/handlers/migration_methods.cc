#include <charconv>

#include "common/names.h"
#include "controller/handlers/handler_support.h"

namespace handoff::controller {
namespace {

Result<std::shared_ptr<v1::Migration>> start_migration(Term& term, const Result<GroupLock>& lock,
                                                       const v1::MigrateRequest& request) {
  if (!lock) {
    return Failure(lock.error());
  }
  RETURN_IF_ERROR(validate_migration_options(request.options()));
  Group& group = **lock;
  v1::Migration prototype;
  prototype.set_attempt(1);
  if (request.options().ByteSizeLong() > 0) {
    *prototype.mutable_options() = request.options();
  }
  prototype.set_destination_host(request.destination_host());
  if (request.destination_host().empty() && group.record.has_vm()) {
    const PlacementHints hints{.excluded_host = group.record.owner().host()};
    ASSIGN_OR_RETURN(const auto destination, term.inventory.host_selector.select_host(group.demand, hints));
    prototype.set_destination_host(destination->get_name());
  }
  return term.migrations.start_migration(group, std::move(prototype), request.options());
}

Task<Result<v1::Migration>> migrate_vm(Term& term, const v1::MigrateRequest& request) {
  const auto lock =
      co_await term.groups.lock_group(term.inventory.find_vm(request.name()), kShortLockTimeout);
  CO_ASSIGN_OR_RETURN(const auto migration, start_migration(term, lock, request));
  co_return *migration;
}

Task<Result<v1::Migration>> transfer_disk(Term& term, const v1::MigrateRequest& request) {
  if (const auto group = find_standalone_disk(term, request.name())) {
    co_await term.groups.wait_for_predecessor_closes(**group);
  }
  CO_ASSIGN_OR_RETURN(const auto migration,
                      start_migration(term, co_await lock_standalone_disk(term, request.name()), request));
  co_await term.migrations.wait_for_outcome(migration, kNoDeadline);
  co_return *migration;
}

Result<v1::MigrationList> list_migrations(Term& term, const v1::ListMigrationsRequest& request) {
  const std::string& token = request.page_token();
  uint64_t last_id = 0;
  if (std::from_chars(token.data(), token.data() + token.size(), last_id).ptr !=
      token.data() + token.size()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid page_token {}", quote_text(token));
  }
  v1::MigrationList list;
  fill_page(term.inventory.migrations, last_id, list, [&](const auto& migration) {
    const bool is_match = (request.drain_id() == 0 || request.drain_id() == migration->drain_id()) &&
                          (request.vm().empty() || request.vm() == migration->vm()) &&
                          (!request.only_active() || is_pending(*migration));
    return is_match ? &(*list.add_migrations() = *migration) : nullptr;
  });
  return list;
}

Task<Result<v1::Migration>> get_migration(Term& term, const v1::OperationRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto migration, term.inventory.find_migration(request.id()));
  co_await term.migrations.wait_for_outcome(migration, get_wait_deadline(request));
  co_return *migration;
}

Task<Result<v1::Migration>> cancel_migration(Term& term, const v1::OperationRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto migration, term.inventory.find_migration(request.id()));
  term.migrations.cancel_migration(*migration);
  co_return co_await get_migration(term, request);
}

Result<wire::Empty> delete_migration(Term& term, const v1::OperationRequest& request) {
  ASSIGN_OR_RETURN(const auto migration, term.inventory.find_migration(request.id()));
  if (is_pending(*migration)) {
    return make_error(ErrorCode::kFailedPrecondition, "migration {} has not ended; cancel it first",
                      request.id());
  }
  term.migrations.erase_migration(request.id());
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
