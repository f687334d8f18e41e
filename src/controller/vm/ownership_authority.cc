#include "controller/vm/ownership_authority.h"

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "ownership/ownership_group.h"

namespace handoff::controller {
namespace {

constexpr Duration kLeaseProbeInterval = 100ms;
constexpr Duration kStorageTimeout = 30s;

}  // namespace

// No owner can use a disk whose first log cannot regain a quorum.
Task<Result<>> OwnershipAuthority::check_disks_are_lost(const Group& group, Error probe_error) {
  for (const std::string& disk_name : group.record.disks()) {
    const wire::LogLayout layout =
        build_log_layout(inventory_, LogId(inventory_.disks.at(disk_name).record.volume().log_ids(0)));
    const repair::ReplicaCaller caller(context_.clients, layout);
    const repair::ReplicaReplies replies = co_await caller.probe_servers(layout.membership());
    const auto may_vote = [&](const wire::StorageServer& member) {
      const repair::ReplicaReply& reply = repair::find_reply(replies, member);
      const auto server = inventory_.servers.find(ServerId(member.server_id()));
      return reply.is_ok() ||
             (!reply.response && server != inventory_.servers.end() && !server->second.is_lost);
    };
    if (wire::has_quorum(layout.membership(), may_vote)) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "disk {} may still have an owner; repeat the command when its "
                           "servers are up or declared lost: {}",
                           disk_name, probe_error.message);
    }
  }
  co_return {};
}

Task<Result<>> OwnershipAuthority::check_disks_are_unused(Group& group) {
  if (!may_have_owner(group.record) || !has_ownership_log(inventory_, group.record)) {
    co_return {};
  }
  const Result<wire::OpenMode> mode = co_await select_open_mode(group, kLeaseExpiryTimeout);
  if (!mode && is_transient(mode.error())) {
    co_return co_await check_disks_are_lost(group, mode.error());
  }
  CO_RETURN_IF_ERROR(mode);
  co_return {};
}

Task<Result<>> OwnershipAuthority::create_data_logs(const Group& group) {
  return logs_.create_logs(list_data_log_ids(inventory_, group.record));
}

Task<Result<>> OwnershipAuthority::create_missing_logs(Group& group) {
  std::vector<LogId> log_ids = list_data_log_ids(inventory_, group.record);
  if (!has_ownership_log(inventory_, group.record)) {
    CO_RETURN_IF_ERROR(co_await logs_.create_logs(log_ids));
    const auto batch = inventory_.begin_batch();
    stored::Log prototype;
    prototype.set_group_id(group.get_id());
    // On the first data log's servers, so that a small VM depends on one replica set only.
    CO_ASSIGN_OR_RETURN(const LogId log_id,
                        logs_.allocate_log(prototype, log_ids.empty() ? LogId() : log_ids.front()));
    inventory_.edit_record(group)->set_ownership_log_id(log_id);
  }
  log_ids.push_back(LogId(group.record.ownership_log_id()));
  co_return co_await logs_.create_logs(std::move(log_ids));
}

Task<Result<LeaseState>> OwnershipAuthority::probe_leases(Group& group) {
  const LogId log_id{group.record.ownership_log_id()};
  if (!has_ownership_log(inventory_, group.record)) {
    co_return LeaseState{.is_detached = true};
  }
  // A failover can interrupt the creation.
  const Result<> creation = co_await logs_.create_logs({log_id});
  const auto replies = co_await logs_.probe_log(log_id);
  if (!replies && replies.error().code == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await logs_.delete_log_at_quorum(log_id));
    co_return LeaseState{.is_detached = true};
  }
  CO_RETURN_IF_ERROR(creation);
  CO_RETURN_IF_ERROR(replies);
  co_return reader_.parse_leases(log_id, *replies);
}

bool OwnershipAuthority::is_deletion_started(const Group& group) const {
  const auto log = logs_.find_live_log(LogId(group.record.ownership_log_id()));
  return log && (*log)->record.is_deletion_started();
}

Task<Result<Epoch>> OwnershipAuthority::read_owner_epoch(Group& group) {
  CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
  co_return leases.owner_epoch;
}

Task<Result<>> OwnershipAuthority::drop_deleted_log(Group& group) {
  CO_RETURN_IF_ERROR(co_await probe_leases(group));
  co_return {};
}

Task<Result<>> OwnershipAuthority::check_takeover(Group& group, wire::OpenMode mode,
                                                  GracePeriods grace_periods) {
  // A standalone disk has no run lease.
  if (mode == wire::OPEN_MODE_ACQUIRE || (!group.record.has_vm() && grace_periods == GracePeriods::kSkip)) {
    co_return {};
  }
  // If the outcome of a migration was lost, these are its source and its destination. Either may have the VM.
  CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
  std::vector<std::string> names;
  if ((group.record.has_owner() || group.record.is_abandoned()) &&
      group.record.last_host() != leases.owner_name) {
    names.push_back(group.record.last_host());
  }
  // Any other name is that of a controller or of a deleted host.
  if (!leases.is_detached && inventory_.hosts.contains(leases.owner_name)) {
    names.push_back(leases.owner_name);
  }
  std::erase_if(group.releasing_hosts, [&](const std::string& name) {
    const auto host = inventory_.find_host(name);
    return !host || !(*host)->released_group_ids.contains(group.get_id());
  });
  for (const std::string& name : group.releasing_hosts) {
    if (!contains_value(names, name)) {
      names.push_back(name);
    }
  }
  for (const std::string& name : names) {
    CO_RETURN_IF_ERROR(logs_.find_live_log(LogId(group.record.ownership_log_id())));
    if (const Result<> result = co_await takeover_gate_.check_takeover(group, name, grace_periods); !result) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", result.error().message);
    }
  }
  co_return {};
}

Task<Result<wire::DomainPin>> OwnershipAuthority::read_pin(Group& group) {
  CO_ASSIGN_OR_RETURN(const LeaseState leases, co_await probe_leases(group));
  co_return leases.pin;
}

// One heartbeat renews all leases of a holder, so a lease can stay live after the holder has dropped `group`.
Task<bool> OwnershipAuthority::have_holders_dropped(Group& group, const LeaseState& leases) {
  for (const auto& [holder, incarnations] : leases.holders) {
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
    // The lease may be that of another process with the host's name.
    const auto& own_incarnations = (*status)->holder_incarnations();
    const auto is_own = [&](Incarnation incarnation) {
      return contains_value(own_incarnations, incarnation) ||
             incarnation == context_.storage_pool.get_incarnation();
    };
    if (!own_incarnations.empty() && !std::ranges::all_of(incarnations, is_own)) {
      co_return false;
    }
  }
  // The holder may have handed the group off after the first probe.
  const auto later_leases = co_await probe_leases(group);
  co_return later_leases && later_leases->promised_epoch == leases.promised_epoch;
}

Task<Result<>> OwnershipAuthority::resume_deletion(Group& group) {
  if (is_deletion_started(group)) {
    CO_RETURN_IF_ERROR(co_await delete_ownership_log(group));
  }
  co_return {};
}

Task<Result<wire::OpenMode>> OwnershipAuthority::select_open_mode(Group& group, Duration timeout) {
  CO_RETURN_IF_ERROR(co_await resume_deletion(group));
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
                           group.get_name(), sanitize_reason(leases.holders.rbegin()->first));
    }
    co_await sleep_for(kLeaseProbeInterval);
  }
}

Task<Result<std::unique_ptr<ownership::OwnershipGroup>>> OwnershipAuthority::acquire_group(
    Group& group, wire::OpenMode mode) {
  CO_RETURN_IF_ERROR(co_await create_missing_logs(group));
  CO_ASSIGN_OR_RETURN(wire::GroupLayout layout, co_await get_known_ends().begin_ownership(group));
  auto ownership = std::make_unique<ownership::OwnershipGroup>(context_.storage_pool, std::move(layout));
  co_await inventory_.sync();
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(ownership->acquire_ownership(mode), kStorageTimeout, "log recovery"));
  record_sealed_positions(inventory_, ownership->get_layout());
  co_return std::move(ownership);
}

Task<> OwnershipAuthority::resolve_expired_open(Group& group) {
  const stored::Group& record = group.record;
  // A command of the previous leader may be valid until then.
  if (!record.has_unanswered_open() || !record.has_owner() || !record.opening_host().empty() ||
      get_time() < term_start_time_ + wire::kCommandLifetime) {
    co_return;
  }
  const auto replies = co_await logs_.probe_log(LogId(record.ownership_log_id()));
  if (replies && repair::get_max_promised_epoch(*replies) == record.epoch()) {
    inventory_.edit_record(group)->clear_has_unanswered_open();
  }
}

Task<Result<>> OwnershipAuthority::adopt_unknown_detachment(Group& group) {
  const stored::Group& record = group.record;
  if (!record.is_abandoned() || is_attached(record) || record.has_unanswered_open() ||
      !has_ownership_log(inventory_, record)) {
    co_return {};
  }
  const auto replies = co_await logs_.probe_log(LogId(record.ownership_log_id()));
  if (!replies && replies.error().code == ErrorCode::kNotFound) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(replies);
  const LeaseState leases = reader_.parse_leases(LogId(record.ownership_log_id()), *replies);
  if (!leases.is_detached || leases.owner_epoch < record.epoch()) {
    co_return {};
  }
  // A later owner also detaches for a graceful restart, and then acquires the disk again.
  if (leases.owner_epoch > record.epoch() && inventory_.hosts.contains(leases.owner_name)) {
    const auto status = co_await host_client_.fetch_status(leases.owner_name);
    if (!status || find_group_status(**status, group.get_id()) != nullptr) {
      co_return {};
    }
  }
  // The host may have detached for a restart, and may yet start on the directory that has the group. Only a
  // later epoch keeps it from reacquiring the disk, and from writing beyond the known ends.
  co_return co_await force_detachment(group, GracePeriods::kApply);
}

Task<Result<wire::OpenMode>> OwnershipAuthority::select_detachment_mode(Group& group,
                                                                        GracePeriods grace_periods) {
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await select_open_mode(group, kLeaseExpiryTimeout));
  if (const Result<> result = co_await check_takeover(group, mode, grace_periods); !result) {
    co_return make_error(result.error().code, "cannot flush {} {}, nor take it over yet: {}",
                         group.get_kind(), group.get_name(), result.error().message);
  }
  co_return mode;
}

Task<Result<>> OwnershipAuthority::force_detachment(Group& group, GracePeriods grace_periods,
                                                    std::optional<wire::DomainPin> pin) {
  if (group.record.has_unanswered_open() && !has_outstanding_open(group.record)) {
    // The open of a controller of version 0.2 may lack max_owner_epoch, and be valid until then.
    co_await sleep_until(term_start_time_ + wire::kCommandLifetime);
  }
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await select_detachment_mode(group, grace_periods));
  CO_ASSIGN_OR_RETURN(const auto ownership, co_await acquire_group(group, mode));
  if (pin) {
    ownership->set_pin(std::move(*pin));
  }
  const Epoch epoch = ownership->get_epoch();
  CO_RETURN_IF_ERROR(co_await run_with_timeout(ownership->detach_disks(), kStorageTimeout, "detachment"));
  if (mode != wire::OPEN_MODE_ACQUIRE && (group.record.has_owner() || group.record.is_abandoned())) {
    group.reason =
        fmt::format("host {} was down, so the unflushed writes may be lost", group.record.last_host());
    log_warning("detached without a flush: {}={} host={}", group.get_kind(), group.get_name(),
                group.record.last_host());
  } else if (group.record.has_owner() || group.record.is_abandoned()) {
    group.reason.clear();
  }
  {
    const auto record = inventory_.edit_record(group);
    record->clear_has_unanswered_open();
    record->set_epoch(epoch);
    record_detachment(*record);
  }
  get_known_ends().end_ownership(group, ownership->get_final_positions());
  co_return {};
}

Task<Result<>> OwnershipAuthority::delete_ownership_log(Group& group) {
  CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await wait_for_open_mode(group, kLeaseExpiryTimeout));
  if (!has_ownership_log(inventory_, group.record)) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await check_takeover(group, mode, GracePeriods::kSkip));
  // The acquisition recovers the data logs, and its lease refuses delayed commands during the deletion.
  CO_ASSIGN_OR_RETURN(const auto ownership, co_await acquire_group(group, mode));
  for (const std::string& disk_name : group.record.disks()) {
    inventory_.edit_record(inventory_.disks.at(disk_name))->set_released_epoch(ownership->get_epoch());
  }
  CO_RETURN_IF_ERROR(co_await logs_.delete_log_at_quorum(LogId(group.record.ownership_log_id())));
  // The deletion raises released_epoch if a delayed command has acquired the group meanwhile.
  if (!group.record.disks().empty() &&
      inventory_.disks.at(group.record.disks(0)).record.released_epoch() == ownership->get_epoch()) {
    get_known_ends().end_ownership(group, ownership->list_committed_positions());
  }
  co_return {};
}

}  // namespace handoff::controller
