#pragma once

#include "controller/vm/ownership_authority.h"

namespace handoff::controller {

// Decides the outcome of a migration that has ended as FAILED while neither host answered. Paused hosts would
// continue the handoff, so that outcome holds only once the source has cancelled it, or a later ownership
// record excludes it. Until then the record has unconfirmed_epoch, and the API reports it as pending.
class FailureConfirmer {
 public:
  using CancelFunction =
      std::function<Task<Result<wire::Empty>>(const v1::Migration&, std::string host_name)>;

  FailureConfirmer(const TermContext& context, HostClient& host_client, OwnershipAuthority& authority,
                   CancelFunction send_cancellation);

  // Does nothing unless the migration has unconfirmed_epoch.
  void start_confirmation(std::shared_ptr<const v1::Migration> migration);
  // Returns when the migration has no unconfirmed_epoch, or at `deadline`.
  Task<> wait_for_confirmation(std::shared_ptr<const v1::Migration> migration, TimePoint deadline);

 private:
  Task<> run_confirmation(std::shared_ptr<const v1::Migration> migration);
  Task<wire::MigrationOutcome> find_outcome(const v1::Migration& migration, const Group& group);
  Task<bool> has_source_kept_group(const v1::Migration& migration, const Group& group);

  Inventory& inventory_;
  HostClient& host_client_;
  OwnershipAuthority& authority_;
  CancelFunction send_cancellation_;
  Condition confirmed_;
  TaskScope tasks_;
};

// Returns the record as the API reports it.
v1::Migration describe_migration(const v1::Migration& migration);

}  // namespace handoff::controller
