#include "controller/operations/ownership_authority.h"

#include "common/names.h"
#include "controller/operations/unknown_logs.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "io/combinators.h"
#include "replication/ownership_group.h"

namespace handoff::controller {
namespace {

constexpr Duration kLeaseProbeInterval = 100ms;
constexpr Duration kStorageTimeout = 30s;

}  // namespace

// A group's first owner starts its epoch on every data log before it serves, so a disk that is still at
// released_epoch has had no owner since. For any other disk, only a search shows whether that owner's
// ownership log still exists. Fails with kUnavailable only if neither the disk's epoch nor the search is
// available.
Task<Result<>> OwnershipAuthority::check_disks_are_unclaimed(const Group& group) {
  for (const std::string& disk_name : group.record.disks()) {
    const stored::Disk& disk = inventory_.disks.at(disk_name).record;
    const auto replies = co_await logs_.probe_log(disk.volume().log_ids(0));
    if (replies ? repair::get_max_promised_epoch(*replies) <= disk.released_epoch()
                : replies.error().code == ErrorCode::kNotFound) {
      continue;
    }
    const auto unknown_logs = co_await find_unknown_logs(context_);
    if (!unknown_logs) {
      CO_RETURN_IF_ERROR(replies);
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "disk {} may have an owner that etcd does not record, and {}; repeat the command "
                           "when they are up",
                           disk_name, unknown_logs.error().message);
    }
    for (const auto& [log_id, log] : *unknown_logs) {
      if (log.label.has_group() && contains_value(log.label.volume_ids(), disk.volume().id())) {
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "disk {} was opened after the etcd backup was made; repeat the command when the "
                             "controller has rebuilt the record of its owner: ownership_log_id={} vm={}",
                             disk_name, log_id, quote_text(log.label.group().vm().name()));
      }
    }
  }
  co_return {};
}

Task<Result<>> OwnershipAuthority::check_disks_are_unused(Group& group) {
  // A backup can be older than the creation of a log that it records.
  if (has_ownership_log(inventory_, group.record) &&
      co_await logs_.create_logs({group.record.ownership_log_id()})) {
    const Result<wire::OpenMode> mode = co_await select_open_mode(group, kLeaseExpiryTimeout);
    // A disk leaves a group only after the deletion of the ownership log, which the probe would have found.
    if (has_ownership_log(inventory_, group.record) && (mode || !is_transient(mode.error()))) {
      CO_RETURN_IF_ERROR(mode);
      co_return {};
    }
  }
  const Result<> result = co_await check_disks_are_unclaimed(group);
  co_return result || is_transient(result.error()) ? Result<>() : result;
}

Task<Result<>> OwnershipAuthority::create_missing_logs(Group& group) {
  std::vector<uint64_t> log_ids;
  for (const std::string& disk_name : group.record.disks()) {
    const auto& disk_log_ids = inventory_.disks.at(disk_name).record.volume().log_ids();
    log_ids.insert(log_ids.end(), disk_log_ids.begin(), disk_log_ids.end());
  }
  if (!has_ownership_log(inventory_, group.record)) {
    CO_RETURN_IF_ERROR(co_await check_disks_are_unclaimed(group));
    const auto batch = inventory_.begin_batch();
    stored::Log prototype;
    prototype.set_group_id(group.get_id());
    // On the first data log's servers, so that a small VM depends on one replica set only.
    CO_ASSIGN_OR_RETURN(const uint64_t log_id, logs_.allocate_log(prototype, log_ids.front()));
    group.record.set_ownership_log_id(log_id);
    inventory_.save_record(group.record);
  }
  log_ids.push_back(group.record.ownership_log_id());
  co_return co_await logs_.create_logs(std::move(log_ids));
}

Task<Result<OwnershipAuthority::LeaseState>> OwnershipAuthority::probe_leases(Group& group) {
  const uint64_t log_id = group.record.ownership_log_id();
  if (!has_ownership_log(inventory_, group.record) || !inventory_.logs.at(log_id).record.is_created()) {
    co_return LeaseState{.is_detached = true};
  }
  const auto replies = co_await logs_.probe_log(log_id);
  if (!replies && replies.error().code == ErrorCode::kNotFound) {
    const bool is_expected = is_deletion_started(group) || !has_ownership_log(inventory_, group.record);
    CO_RETURN_IF_ERROR(co_await logs_.delete_log_at_quorum(log_id));
    if (is_expected) {
      co_return LeaseState{.is_detached = true};
    }
    record_detachment(group.record);
    group.record.set_should_run(false);
    inventory_.save_group(group);
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the ownership log of {} {} was deleted after the etcd "
                         "backup was made; repeat the command if no other VM uses the disks",
                         group.get_kind(), group.get_name());
  }
  CO_RETURN_IF_ERROR(replies);

  LeaseState leases{.promised_epoch = repair::get_max_promised_epoch(*replies),
                    .owner_epoch = repair::get_most_advanced_position(*replies).epoch};
  std::vector<uint64_t> expired_server_ids;
  for (const repair::ReplicaReply& reply : *replies) {
    const wire::ReplicaState& state = reply.response->state();
    if (reply.get_last_position() == repair::get_most_advanced_position(*replies)) {
      wire::OwnershipRecord ownership;
      leases.is_detached =
          ownership.ParseFromString(state.metadata()) && ownership.state() == wire::OWNERSHIP_STATE_DETACHED;
      leases.is_vm_stopped = ownership.is_vm_stopped();
      leases.owner_name = ownership.host_name();
    }
    if (state.previous_leases_remaining_ns() > 0) {
      leases.holders.insert("");
    }
    if (state.lease_remaining_ns() > 0) {
      leases.holders.insert(state.holder().host_name());
    } else {
      expired_server_ids.push_back(reply.server.server_id());
    }
  }
  leases.is_expired_at_quorum = wire::has_quorum(
      build_log_layout(inventory_, log_id).membership(), [&](const wire::StorageServer& server) {
        return contains_value(expired_server_ids, server.server_id());
      });
  co_return leases;
}

bool OwnershipAuthority::is_deletion_started(const Group& group) const {
  const auto log = logs_.find_live_log(group.record.ownership_log_id());
  return log && (*log)->record.is_deletion_started();
}

Task<Result<uint64_t>> OwnershipAuthority::read_owner_epoch(Group& group) {
  CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
  co_return leases.owner_epoch;
}

Task<Result<std::string>> OwnershipAuthority::read_owner_name(Group& group) {
  CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
  co_return leases.owner_name;
}

// One heartbeat renews all leases of a holder, so a lease can stay live although its group is gone.
Task<bool> OwnershipAuthority::have_holders_dropped(Group& group, const LeaseState& leases) {
  for (const std::string& holder : leases.holders) {
    if (holder == context_.options.name && !inventory_.hosts.contains(holder)) {
      continue;
    }
    const auto status = co_await host_client_.fetch_status(holder);
    if (!status || find_group_status(**status, group.get_id()) != nullptr) {
      // Reports are ignored while the group is locked, so repeated commands could hide this holder forever.
      if (status) {
        group.conflicting_hosts.insert(holder);
      }
      co_return false;
    }
  }
  // The holder may have handed the group off after the first probe.
  const auto later_leases = co_await probe_leases(group);
  co_return later_leases && later_leases->promised_epoch == leases.promised_epoch;
}

Task<Result<wire::OpenMode>> OwnershipAuthority::select_open_mode(Group& group, Duration timeout) {
  // A request of an interrupted deletion may still arrive, so the log must not get a new owner.
  if (is_deletion_started(group)) {
    CO_RETURN_IF_ERROR(co_await delete_ownership_log(group));
  }
  co_return co_await wait_for_open_mode(group, timeout);
}

Task<Result<wire::OpenMode>> OwnershipAuthority::wait_for_open_mode(Group& group, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  while (true) {
    const bool is_last_probe = get_time() >= deadline;
    CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
    if (leases.is_detached) {
      co_return wire::OPEN_MODE_ACQUIRE;
    }
    if (!leases.holders.empty() && co_await have_holders_dropped(group, leases)) {
      co_return wire::OPEN_MODE_TAKEOVER;
    }
    if (leases.holders.empty() || (is_last_probe && leases.is_expired_at_quorum)) {
      co_return wire::OPEN_MODE_TAKEOVER_IF_EXPIRED;
    }
    if (is_last_probe) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{} {} is owned by host {}, whose storage lease is live", group.get_kind(),
                           group.get_name(), sanitize_reason(*leases.holders.rbegin()));
    }
    co_await sleep_for(kLeaseProbeInterval);
  }
}

Task<Result<std::unique_ptr<replication::OwnershipGroup>>> OwnershipAuthority::acquire_group(
    Group& group, wire::OpenMode mode) {
  CO_RETURN_IF_ERROR(co_await create_missing_logs(group));
  auto ownership = std::make_unique<replication::OwnershipGroup>(
      context_.storage_pool, build_group_layout(inventory_, group.record));
  co_await inventory_.sync();
  CO_RETURN_IF_ERROR(co_await run_with_timeout(ownership->acquire(mode), kStorageTimeout, "log recovery"));
  co_return std::move(ownership);
}

Task<Result<>> OwnershipAuthority::adopt_unknown_stop(Group& group) {
  CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
  if (!leases.is_vm_stopped || leases.owner_epoch <= group.record.epoch()) {
    co_return {};
  }
  group.record.set_should_run(false);
  group.record.set_epoch(leases.owner_epoch);
  record_detachment(group.record);
  inventory_.save_group(group);
  co_return make_error(ErrorCode::kFailedPrecondition, "vm {} was stopped after the etcd backup was made",
                       group.get_name());
}

Task<Result<>> OwnershipAuthority::force_detachment(Group& group) {
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await select_open_mode(group, kLeaseExpiryTimeout));
  CO_ASSIGN_OR_RETURN(const auto ownership, co_await acquire_group(group, mode));
  const uint64_t epoch = ownership->get_epoch();
  const bool is_vm_stopped = group.record.has_vm() && !group.record.should_run();
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(ownership->detach(is_vm_stopped), kStorageTimeout, "detachment"));
  group.record.clear_has_unrecorded_stop();
  group.record.set_epoch(epoch);
  record_detachment(group.record);
  inventory_.save_group(group);
  co_return {};
}

Task<Result<>> OwnershipAuthority::delete_ownership_log(Group& group) {
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await wait_for_open_mode(group, kLeaseExpiryTimeout));
  if (!has_ownership_log(inventory_, group.record)) {
    co_return {};
  }
  // The acquisition recovers the data logs, and its lease refuses delayed commands during the deletion.
  CO_ASSIGN_OR_RETURN(const auto ownership, co_await acquire_group(group, mode));
  for (const std::string& disk_name : group.record.disks()) {
    stored::Disk& disk = inventory_.disks.at(disk_name).record;
    disk.set_released_epoch(ownership->get_epoch());
    inventory_.save_record(disk);
  }
  co_return co_await logs_.delete_log_at_quorum(group.record.ownership_log_id());
}

}  // namespace handoff::controller
