// How MigrationManager determines the owner and the outcome after the source has returned a final status.

#include "controller/drain/migration_manager.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

// For a destination that reports but does not resume its guest.
constexpr Duration kResumeTimeout = 30s;

// Whether the host's restarted daemon is reacquiring the group, or has done so since refresh_group.
bool has_unobserved_ownership(const wire::HostStatus& host_status, const Group& group) {
  const wire::GroupStatus* status = find_group_status(host_status, group.get_id());
  return status != nullptr && status->epoch() >= group.record.epoch() &&
         (status->state() == wire::GROUP_STATE_OPENING || status->state() == wire::GROUP_STATE_OWNED);
}

}  // namespace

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
        const auto source_status = co_await host_client_.fetch_status(migration.source_host());
        if (source_status ? !has_unobserved_ownership(**source_status, group) : is_preparation_prevented) {
          co_return OwnerSearch();
        }
        // A source that does not answer may not have sent its first request to the destination yet.
        if (!source_status) {
          is_preparation_prevented =
              (co_await send_cancellation(migration, destination.get_name())).has_value();
        }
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
// out to own the group or to have owned it.
Task<> MigrationManager::record_ownership(Group& group, wire::MigrationStatus& status, bool is_inherited) {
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
    // An earlier leader may have reported a completion that it could not store, and that both hosts have
    // forgotten.
    Result<bool> has_resumed = false;
    if (is_inherited && !is_in_progress && !owner_status) {
      has_resumed =
          co_await authority_.get_reader().has_committed_resumption(group, MigrationId(migration.id()));
    }
    if (is_in_progress || (!has_resumed && is_transient(has_resumed.error()))) {
      status.set_outcome(wire::MIGRATION_OUTCOME_PENDING);
    } else if (has_resumed.value_or(false)) {
      status.set_outcome(wire::MIGRATION_OUTCOME_COMPLETED);
      status.clear_reason();
      co_await record_destination(group, status);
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

}  // namespace handoff::controller
