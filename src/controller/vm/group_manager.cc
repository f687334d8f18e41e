#include "controller/vm/group_manager.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/combinators.h"
#include "controller/state/confirmation.h"
#include "controller/state/group_record.h"
#include "controller/state/host_placement.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/state/vm_crashes.h"
#include "protocol/domain_blockers.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr Duration kOpenTimeout = 2min;
// The timeout of a close whose writeback makes no progress.
constexpr Duration kCloseTimeout = 2min;
constexpr Duration kReacquisitionTimeout = 10s;
constexpr Duration kReacquisitionPollInterval = 50ms;
constexpr size_t kMaxStartHostCount = 3;
constexpr size_t kMaxDomainSpecSize = wire::kMaxDomainContentsSize + 64 * kKiB;

struct Observation {
  std::string host_name;
  wire::GroupStatus status;
};

Task<bool> has_state(HostClient& host_client, std::string host_name, GroupId group_id,
                     wire::GroupState state) {
  const auto host_status = co_await host_client.fetch_status(std::move(host_name));
  const wire::GroupStatus* status = host_status ? find_group_status(**host_status, group_id) : nullptr;
  co_return status != nullptr && status->state() == state;
}

void erase_unanswered_incoming(stored::Group& record, const std::string& host_name) {
  auto& names = *record.mutable_unanswered_incoming_hosts();
  names.erase(std::remove(names.begin(), names.end(), host_name), names.end());
}

}  // namespace

GroupLock::~GroupLock() {
  if (group_) {
    for (const std::string& host_name : group_->hosts) {
      inventory_.notify_host_changed(host_name);
    }
    permit_.reset();
    known_ends_.request_probe(*group_);
  }
}

GroupManager::GroupManager(const TermContext& context, HostClient& host_client, OwnershipAuthority& authority,
                           RestartPlanner& restart_planner)
    : context_(context),
      inventory_(context.inventory),
      host_client_(host_client),
      authority_(authority),
      restart_planner_(restart_planner) {}

Task<std::vector<GroupId>> GroupManager::wait_for_lost_vms() {
  while (lost_vm_ids_.empty()) {
    co_await vm_lost_.wait();
  }
  co_return std::exchange(lost_vm_ids_, {});
}

Task<Result<GroupLock>> GroupManager::acquire_lock(std::shared_ptr<Group> group) {
  GroupLock lock(inventory_, authority_.get_known_ends(), group, co_await group->mutex.acquire());
  if (lock->is_erased) {
    co_return make_error(ErrorCode::kNotFound, "a concurrent command deleted or reassigned {} {}",
                         lock->get_kind(), lock->get_name());
  }
  CO_RETURN_IF_ERROR(check_is_confirmed(*lock));
  co_return std::move(lock);
}

Task<Result<GroupLock>> GroupManager::lock_migrating_group(Result<std::shared_ptr<Group>> group,
                                                           std::optional<Duration> timeout) {
  CO_RETURN_IF_ERROR(group);
  Task<Result<GroupLock>> acquisition = acquire_lock(*group);
  if (timeout && (*group)->is_locked()) {
    acquisition = run_with_timeout(std::move(acquisition), *timeout, "the wait");
  }
  Result<GroupLock> result = co_await acquisition;
  if (!result && result.error().code == ErrorCode::kTimeout) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} {} is still busy with an earlier operation, such as a flush; this "
                         "command had no effect",
                         (*group)->get_kind(), (*group)->get_name());
  }
  co_return std::move(result);
}

Task<Result<GroupLock>> GroupManager::lock_group(Result<std::shared_ptr<Group>> group,
                                                 std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(GroupLock lock, co_await lock_migrating_group(std::move(group), timeout));
  if (lock->migration) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} {} is migrating from host {} to host {}: migration_id={}", lock->get_kind(),
                         lock->get_name(), lock->migration->source_host(),
                         lock->migration->destination_host(), lock->migration->id());
  }
  co_return std::move(lock);
}

Task<std::optional<wire::GroupStatus>> GroupManager::refresh_group(Group& group) {
  std::set<std::string> host_names = std::exchange(group.conflicting_hosts, {});
  host_names.insert(group.hosts.begin(), group.hosts.end());
  std::vector<Task<Result<HostStatusPointer>>> fetches;
  fetches.reserve(host_names.size());
  for (const std::string& host_name : host_names) {
    fetches.push_back(host_client_.fetch_status(host_name));
  }
  const auto host_statuses = co_await collect_results(std::move(fetches));

  // An owner that reacquires reports its new epoch before that record, which withdraws an open, has
  // committed.
  const bool is_epoch_unconfirmed =
      group.record.has_owner() &&
      (has_outstanding_open(group.record) || !group.record.opening_host().empty()) &&
      !co_await authority_.get_reader().has_later_record(group, Epoch(group.record.max_open_epoch()));
  const bool had_owner = group.record.has_owner();
  std::vector<Observation> owners;
  std::optional<wire::GroupStatus> owner_status;
  {
    const auto record = inventory_.edit_if_changed(group);
    for (size_t index = 0; const std::string& host_name : host_names) {
      const auto& host_status = host_statuses[index++];
      const wire::GroupStatus* status =
          host_status ? find_group_status(**host_status, group.get_id()) : nullptr;
      if (const auto host = inventory_.find_host(host_name); !host || !host_status) {
        if (host && (*host)->is_timed_out && host_name != group.record.owner().host()) {
          record_absence(*record, host_name);
        }
      } else if (status == nullptr) {
        record_absence(*record, host_name);
      } else if (status->state() == wire::GROUP_STATE_OWNED) {
        owners.push_back({host_name, *status});
      } else if (!is_recorded(group.record, host_name, *status)) {
        record_incoming(*record, host_name, *status);
      }
    }
    std::ranges::sort(owners, {}, [](const Observation& owner) { return owner.status.epoch(); });
    if (!owners.empty() && owners.back().status.epoch() >= group.record.epoch()) {
      owner_status = owners.back().status;
      if (is_epoch_unconfirmed && owners.back().host_name == record->owner().host()) {
        owner_status->set_epoch(record->epoch());
      }
      record_owner(*record, owners.back().host_name, *owner_status);
      record->clear_unanswered_stop_epoch();
      owners.pop_back();
    }
  }

  if (owner_status && owner_status->domain_digest() != group.record.vm().qemu().domain().digest()) {
    if (const Result<> fetched = co_await fetch_domain(group); !fetched) {
      log_warning("cannot record a changed domain: vm={} error={}", group.get_name(),
                  fetched.error().message);
    }
  }
  if (had_owner && !group.record.has_owner() && group.record.should_run()) {
    lost_vm_ids_.push_back(group.get_id());
    vm_lost_.notify_all();
  }

  // Storage has fenced these hosts, but one that cannot reach storage does not know it.
  for (const Observation& stale : owners) {
    if (stale.status.migration_id() == 0) {
      log_warning("closing a stale-epoch copy: {}={} host={} epoch={} current_epoch={}", group.get_kind(),
                  group.get_name(), stale.host_name, stale.status.epoch(), group.record.epoch());
      // No flush of that copy can succeed, so the close must not wait for one before it removes the exports.
      std::ignore = co_await close_sender_.send_close(group, stale.host_name, kHostCallTimeout,
                                                      /*discard_if_full=*/true);
    }
  }
  co_return owner_status;
}

Task<Result<>> GroupManager::check_owner_answers(Group& group) {
  const auto owner_status = co_await refresh_group(group);
  const stored::Group& record = group.record;
  if (!owner_status && (is_attached(record) || record.is_abandoned())) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} {} is owned by host {}, which does not serve it",
                         group.get_kind(), group.get_name(),
                         is_attached(record) ? get_attached_host(record) : record.last_host());
  }
  co_return {};
}

Task<Result<wire::GroupStatus>> GroupManager::confirm_owner(Group& group) {
  const stored::Group& record = group.record;
  const std::string host_name = record.owner().host();
  if (!record.opening_host().empty()) {
    record_absence(*inventory_.edit_record(group), std::string(record.opening_host()));
  }
  for (const TimePoint deadline = get_time() + kReacquisitionTimeout;;) {
    const Epoch min_epoch{has_outstanding_open(record) ? record.max_open_epoch() + 1 : 0};
    CO_RETURN_IF_ERROR(co_await host_client_.fence_group(group, host_name, min_epoch));
    const std::optional<wire::GroupStatus> status = co_await refresh_group(group);
    if (!status || record.owner().host() != host_name) {
      co_return make_error(ErrorCode::kUnavailable, "host {} has not confirmed that it still has {} {}",
                           host_name, group.get_kind(), group.get_name());
    }
    if (!has_outstanding_open(record)) {
      co_return *status;
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "another host may still take {} {} over, and host {} has not started a new epoch",
                           group.get_kind(), group.get_name(), host_name);
    }
    co_await sleep_for(kReacquisitionPollInterval);
  }
}

Task<bool> GroupManager::withdraw_close(Group& group) {
  const std::string host_name = group.record.owner().host();
  if (!co_await host_client_.fence_group(group, host_name, /*min_epoch=*/Epoch())) {
    co_return false;
  }
  const auto host_status = co_await host_client_.fetch_status(host_name);
  const wire::GroupStatus* status = host_status ? find_group_status(**host_status, group.get_id()) : nullptr;
  co_return status != nullptr && status->state() != wire::GROUP_STATE_CLOSING;
}

Task<bool> GroupManager::withdraw_open(Group& group, std::string host_name, bool is_incoming) {
  const stored::Group& record = group.record;
  if (record.has_owner() && !is_incoming) {
    co_return record.owner().host() != host_name&& co_await confirm_owner(group);
  }
  if (!co_await host_client_.fence_group(group, host_name, /*min_epoch=*/Epoch())) {
    co_return false;
  }
  const auto host_status = co_await host_client_.fetch_status(host_name);
  if (!host_status || find_group_status(**host_status, group.get_id()) != nullptr) {
    co_return false;
  }
  erase_unanswered_incoming(*inventory_.edit_if_changed(group), host_name);
  co_return is_incoming || !co_await may_have_ended_owner(group);
}

Task<Result<>> GroupManager::withdraw_open_of_deleted_host(Group& group, std::string host_name,
                                                           bool is_incoming) {
  erase_unanswered_incoming(*inventory_.edit_if_changed(group), host_name);
  if (is_incoming || !group.record.has_unanswered_open()) {
    co_return {};
  }
  if (group.record.has_owner()) {
    CO_RETURN_IF_ERROR(co_await confirm_owner(group));
    co_return {};
  }
  if (co_await may_have_ended_owner(group)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the deleted host {} may have taken {} {} over; detach it, or attach it elsewhere",
                         host_name, group.get_kind(), group.get_name());
  }
  co_return co_await authority_.force_detachment(group);
}

// Whether the ownership record of an unanswered open may be what has ended the last owner.
Task<bool> GroupManager::may_have_ended_owner(Group& group) {
  if (!group.record.is_abandoned()) {
    co_return false;
  }
  const Result<Epoch> owner_epoch = co_await authority_.read_owner_epoch(group);
  co_return !owner_epoch || *owner_epoch > group.record.epoch();
}

Task<> GroupManager::resolve_unanswered_open(Group& group) {
  const stored::Group& record = group.record;
  if (!has_outstanding_open(record)) {
    co_await authority_.resolve_expired_open(group);
  } else if (record.has_vm() && record.has_owner() && record.opening_host().empty()) {
    // The owner's next report repeats this, or shows the new epoch.
    std::ignore =
        co_await host_client_.fence_group(group, record.owner().host(), Epoch(record.max_open_epoch() + 1));
  }
}

Task<Result<>> GroupManager::fetch_domain(Group& group) {
  const std::string host_name = group.record.owner().host();
  wire::DescribeGroupRequest request;
  request.set_group_id(group.get_id());
  CO_ASSIGN_OR_RETURN(const auto description,
                      co_await host_client_.call(host_name, wire::kDescribeGroup, request));
  if (group.is_erased || group.record.owner().host() != host_name || !group.record.vm().qemu().has_domain()) {
    co_return {};
  }
  co_return record_domain(group, description.vm());
}

Task<Result<wire::InspectDomainResponse>> GroupManager::inspect_domain(const Group& group,
                                                                       std::string host_name) {
  wire::InspectDomainRequest request;
  request.set_name(group.get_name());
  *request.mutable_recorded() = omit_domain_contents(group.record.vm()).qemu().domain();
  return host_client_.call(std::move(host_name), wire::kInspectDomain, std::move(request));
}

// The definition of a stopped domain may have been edited on its last host.
Task<Result<>> GroupManager::fetch_stopped_domain(Group& group) {
  CO_ASSIGN_OR_RETURN(const auto domain,
                      co_await inspect_domain(group, group.record.vm().qemu().domain().host_name()));
  co_return record_domain(group, domain.spec());
}

// `virsh migrate --offline` moves a definition, but neither the variable store nor any file. A definition
// with other disks may remain from an earlier stay on host_name.
Task<Result<>> GroupManager::fetch_moved_definition(Group& group, std::string host_name) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await inspect_domain(group, std::move(host_name)));
  const wire::LibvirtDomain& moved = response.spec().qemu().domain();
  wire::LibvirtDomain domain = group.record.vm().qemu().domain();
  if (!moved.blockers().empty() || !domain.blockers().empty() ||
      !std::ranges::equal(moved.disks(), domain.disks())) {
    co_return {};
  }
  domain.set_xml(moved.xml());
  wire::VmSpec spec = response.spec();
  *spec.mutable_qemu()->mutable_domain() = std::move(domain);
  co_return record_domain(group, spec);
}

Result<> GroupManager::record_domain(Group& group, const wire::VmSpec& reported) {
  RETURN_IF_ERROR(check_message_size(reported, kMaxDomainSpecSize));
  const auto record = inventory_.edit_record(group);
  wire::VmSpec& spec = *record->mutable_vm();
  spec.set_vcpu_count(reported.vcpu_count());
  spec.set_memory_bytes(reported.memory_bytes());
  if (!spec.has_external_management()) {
    *spec.mutable_qemu()->mutable_network_devices() = reported.qemu().network_devices();
  }
  *spec.mutable_qemu()->mutable_domain() = reported.qemu().domain();
  return {};
}

Task<Result<ownership::FinalPositions>> GroupManager::send_disks(Group& group, stored::Group record) {
  const std::string host_name = group.record.owner().host();
  wire::ReplaceDisksRequest request;
  *request.mutable_layout() = build_group_layout(inventory_, record);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_owner(group, wire::kReplaceDisks, request, kOpenTimeout));
  if (const Result<> check = check_message_size(response.status()); !check) {
    co_return make_error(ErrorCode::kPending, "{}", check.error().message);
  }
  record_owner(*inventory_.edit_record(group), host_name, response.status());
  co_return response.final_positions();
}

Task<Result<wire::GroupStatus>> GroupManager::send_open(Group& group, std::string host_name,
                                                        wire::OpenMode mode,
                                                        std::optional<AttachmentId> libvirt_attachment_id) {
  if (const Result<> deletion = co_await authority_.resume_deletion(group); !deletion) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "cannot finish deleting the ownership log of {} {}: {}", group.get_kind(),
                         group.get_name(), deletion.error().message);
  }
  wire::OpenGroupRequest request;
  if (mode != wire::OPEN_MODE_INCOMING) {
    const Result<Epoch> owner_epoch = co_await authority_.read_owner_epoch(group);
    if (!owner_epoch) {
      co_return make_error(ErrorCode::kFailedPrecondition, "cannot read the owner of {} {}: {}",
                           group.get_kind(), group.get_name(), owner_epoch.error().message);
    }
    request.set_max_owner_epoch(*owner_epoch);
  }
  if (const Result<> creation = co_await authority_.create_missing_logs(group); !creation) {
    co_return make_error(ErrorCode::kFailedPrecondition, "cannot create the logs of {} {}: {}",
                         group.get_kind(), group.get_name(), creation.error().message);
  }
  request.set_mode(mode);
  if (libvirt_attachment_id) {
    request.set_libvirt_attachment_id(*libvirt_attachment_id);
  }
  if (mode == wire::OPEN_MODE_INCOMING) {
    *request.mutable_layout() = build_group_layout(inventory_, group.record);
  } else if (auto layout = co_await authority_.get_known_ends().begin_ownership(group)) {
    *request.mutable_layout() = std::move(*layout);
  } else {
    co_return make_error(ErrorCode::kFailedPrecondition, "cannot reach the logs of {} {}: {}",
                         group.get_kind(), group.get_name(), layout.error().message);
  }
  CO_ASSIGN_OR_RETURN(const auto host, inventory_.find_host(host_name));
  *request.mutable_known_status() = host->known_status;
  if (group.record.has_vm()) {
    *request.mutable_vm() = group.record.vm();
    // Only a start by an operator accepts a smaller MTU or the loss of an uplink.
    if (!group.record.needs_restart() && group.record.vm().qemu().machine().has_boot()) {
      request.mutable_vm()->mutable_qemu()->mutable_machine()->mutable_boot()->clear_bridges();
    }
  }
  if (request.has_max_owner_epoch()) {
    // It is stored with the request's generation. A new ownership log starts above the group's epoch.
    Inventory::edit_without_saving(group).set_max_open_epoch(
        std::max({group.record.max_open_epoch(), group.record.epoch(), request.max_owner_epoch()}));
  }
  co_return co_await wait_for_open(group, host, std::move(request));
}

Task<Result<wire::GroupStatus>> GroupManager::wait_for_open(Group& group, std::shared_ptr<Host> host,
                                                            wire::OpenGroupRequest request) {
  const TimePoint deadline = get_time() + kOpenTimeout;
  for (bool may_take_effect = false;;) {
    bool has_answer = false;
    auto status = co_await host_client_.call_group(group, host->get_name(), wire::kOpenGroup, request,
                                                   kOpenTimeout, &has_answer);
    if (status) {
      CO_RETURN_IF_ERROR(check_message_size(*status));
      co_return status;
    }
    // After such an answer, the ownership record of a forced takeover may have ended the owner.
    may_take_effect |=
        !has_answer || (request.mode() == wire::OPEN_MODE_TAKEOVER && is_transient(status.error()));
    if (may_take_effect) {
      status.error().code = ErrorCode::kPending;
    }
    if (has_answer || request.mode() == wire::OPEN_MODE_INCOMING || get_time() >= deadline) {
      co_return status;
    }
    // The host continues an open whose connection was lost. A repetition waits for its result.
    const auto host_status = co_await host_client_.fetch_status(host->get_name());
    if (!host_status) {
      const auto reported = co_await wait_for_reported_open(group, *host, deadline);
      co_return reported ? *reported : status;
    }
    const wire::GroupStatus* current = find_group_status(**host_status, group.get_id());
    if (current == nullptr || current->state() != wire::GROUP_STATE_OPENING) {
      co_return status;
    }
  }
}

// Returns nullopt unless the reports show that an open has succeeded.
Task<std::optional<wire::GroupStatus>> GroupManager::wait_for_reported_open(const Group& group,
                                                                            const Host& host,
                                                                            TimePoint deadline) {
  // The first report may have been collected before the request arrived.
  HostStatusPointer report = co_await host_client_.wait_for_report(host.get_name(), host.known_status);
  while (report && get_time() < deadline &&
         (report = co_await host_client_.wait_for_report(host.get_name(), wire::get_status_id(*report)))) {
    const wire::GroupStatus* status = find_group_status(*report, group.get_id());
    if (status != nullptr && status->state() == wire::GROUP_STATE_OWNED &&
        status->epoch() > group.record.epoch() && check_message_size(*status)) {
      co_return *status;
    }
    if (status == nullptr || status->state() != wire::GROUP_STATE_OPENING) {
      break;
    }
  }
  co_return std::nullopt;
}

Task<Result<wire::GroupStatus>> GroupManager::open_group(Group& group, std::string host_name,
                                                         wire::OpenMode mode,
                                                         std::optional<AttachmentId> libvirt_attachment_id) {
  CO_ASSIGN_OR_RETURN(const auto host, inventory_.find_host(host_name));
  CO_RETURN_IF_ERROR(check_destination(*host, get_boot_demand(group)));
  if (host_name != group.record.vm().qemu().domain().host_name() && !libvirt_attachment_id) {
    CO_RETURN_IF_ERROR(check_vm_is_portable(group.record));
  }
  const bool is_incoming = mode == wire::OPEN_MODE_INCOMING;
  // That host has a run lease, so its guest may run although its storage lease has expired.
  if (const auto owner = inventory_.find_host(group.record.owner().host());
      group.record.has_vm() && owner && *owner != host && !(*owner)->is_timed_out) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is on host {}, which reports again",
                         group.get_name(), (*owner)->get_name());
  }
  const bool had_unanswered_incoming = contains_value(group.record.unanswered_incoming_hosts(), host_name);
  if (const auto record = inventory_.edit_record(group); is_incoming) {
    record_incoming(*record, host_name, {});
    if (!had_unanswered_incoming) {
      record->add_unanswered_incoming_hosts(host_name);
    }
  } else {
    if (!record->opening_host().empty()) {
      record_absence(*record, std::string(record->opening_host()));
    }
    record->set_opening_host(host_name);
    assign_missing_uuid(*record, inventory_.cluster.cluster_id());
  }

  auto status = co_await send_open(group, host_name, mode, libvirt_attachment_id);
  if (status) {
    log_info("group opened: {}={} host={} mode={} epoch={}", group.get_kind(), group.get_name(), host_name,
             wire::get_enum_name(mode), status->epoch());
    const auto record = inventory_.edit_record(group);
    (is_incoming ? record_incoming : record_owner)(*record, host_name, *status);
    erase_unanswered_incoming(*record, host_name);
  } else if (status.error().code == ErrorCode::kPending) {
    const auto owner_status = co_await refresh_group(group);
    if (owner_status && group.record.owner().host() == host_name) {
      status = *owner_status;
    } else if (group.record.opening_host() == host_name) {
      record_absence(Inventory::edit_without_saving(group), host_name);
    }
    inventory_.save_pending_changes(group);
  } else if (is_incoming) {
    const auto record = inventory_.edit_record(group);
    record_absence(*record, host_name);
    if (!had_unanswered_incoming) {
      erase_unanswered_incoming(*record, host_name);
    }
  } else {
    inventory_.edit_record(group)->clear_opening_host();
  }
  co_return status;
}

Result<std::string> GroupManager::select_start_host(const Group& group, StartCause cause) const {
  if (group.record.is_preferred_host_required()) {
    const auto host = inventory_.find_host(group.record.preferred_host());
    // A domain that is being adopted runs there without a run lease.
    if (group.record.vm().qemu().has_domain() || (host && !(*host)->is_timed_out)) {
      return group.record.preferred_host();
    }
  }
  if (const Result<> portable = check_vm_is_portable(group.record); !portable) {
    const auto host = inventory_.find_host(group.record.vm().qemu().domain().host_name());
    return host && (*host)->is_reporting() ? Result<std::string>((*host)->get_name())
                                           : Failure(portable.error());
  }
  PlacementHints hints{.failure_counts = group.failure_counts,
                       .preferred_host = group.record.preferred_host()};
  if (cause == StartCause::kCommand) {
    return select_any_host(group, hints);
  }
  if (!restart_planner_.may_fit(group)) {
    return restart_planner_.make_capacity_error(group);
  }
  restart_planner_.add_hints(group, hints);
  Result<std::string> host_name = select_any_host(group, hints);
  restart_planner_.record_selection(group, host_name.has_value());
  return host_name;
}

Result<std::string> GroupManager::select_any_host(const Group& group, const PlacementHints& hints) const {
  const ResourceRequest demand = get_boot_demand(inventory_.hosts, group);
  const auto selected = inventory_.host_selector.select_host(demand, hints);
  if (selected) {
    return (*selected)->get_name();
  }
  // A VM that does not run loses nothing on a host where others have failed.
  const auto get_rank = [&](const Host& host) {
    const auto failures = group.failure_counts.find(host.get_name());
    return std::pair(failures == group.failure_counts.end() ? 0 : failures->second, host.load.vm_count);
  };
  const Host* fallback = nullptr;
  for (const auto& [name, host] : inventory_.hosts) {
    if (host->state == v1::NODE_STATE_UNHEALTHY && check_destination(*host, demand) &&
        (fallback == nullptr || get_rank(*host) < get_rank(*fallback))) {
      fallback = host.get();
    }
  }
  return fallback != nullptr ? Result<std::string>(fallback->get_name()) : Failure(selected.error());
}

Task<Result<wire::OpenMode>> GroupManager::select_start_mode(Group& group, StartCause cause) {
  const Duration lease_timeout = cause == StartCause::kCommand ? kLeaseExpiryTimeout : 0s;
  const Result<wire::OpenMode> open_mode = co_await authority_.select_open_mode(group, lease_timeout);
  if (!open_mode) {
    // Its reservation would keep another VM down for as long as its owner lives, or its storage is down.
    restart_planner_.remove_vm(group.get_id());
    co_return open_mode;
  }
  const wire::OpenMode mode = *open_mode;
  if (cause == StartCause::kReconciliation && mode == wire::OPEN_MODE_ACQUIRE && group.record.epoch() != 0 &&
      group.record.unanswered_stop_epoch() == group.record.epoch()) {
    const auto record = inventory_.edit_record(group);
    record->set_should_run(false);
    record_detachment(*record);
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "host {} completed a stop of vm {} whose answer was lost", group.record.last_host(),
                         group.get_name());
  }
  CO_RETURN_IF_ERROR(co_await authority_.check_takeover(
      group, mode, cause == StartCause::kCommand ? GracePeriods::kSkip : GracePeriods::kApply));
  if (const auto owner = inventory_.find_host(group.record.owner().host());
      owner && !(*owner)->is_timed_out) {
    co_return make_error(ErrorCode::kUnavailable, "vm {} is on host {}, which reports again",
                         group.get_name(), (*owner)->get_name());
  }
  co_return mode;
}

Task<Result<>> GroupManager::start_vm(Group& group, std::string host_name, StartCause cause,
                                      std::optional<AttachmentId> libvirt_attachment_id) {
  if (group.record.is_releasing()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is being released", group.get_name());
  }
  bool is_definition_moved = false;
  // libvirt answers no call about a domain while it starts that.
  if (const wire::LibvirtDomain& domain = group.record.vm().qemu().domain();
      cause == StartCause::kCommand && !libvirt_attachment_id && domain.is_persistent() &&
      inventory_.find_host(domain.host_name())) {
    // The record suffices if that host is down.
    const Result<> fetched = co_await fetch_stopped_domain(group);
    is_definition_moved = !fetched && fetched.error().code == ErrorCode::kNotFound;
  }
  // The key is the host's name.
  std::map<std::string, Error> failures;
  while (true) {
    if (cause == StartCause::kReconciliation) {
      co_await restart_planner_.plan_restart(group);
    }
    CO_ASSIGN_OR_RETURN(const wire::OpenMode mode, co_await select_start_mode(group, cause));
    // A host that cannot boot the VM detaches it. Any other failure would recur on the next host.
    if (!failures.empty() && mode != wire::OPEN_MODE_ACQUIRE) {
      co_return Failure(failures.at(group.boot_host));
    }
    // Only storage shows that the guest has ended.
    if (group.record.needs_restart() && (group.record.has_owner() || group.record.is_abandoned())) {
      count_vm_crash(inventory_, group);
    }
    CO_ASSIGN_OR_RETURN(const std::string required_host, co_await apply_pin(group, host_name));
    CO_ASSIGN_OR_RETURN(group.boot_host,
                        required_host.empty() ? select_start_host(group, cause) : required_host);
    if (failures.contains(group.boot_host)) {
      co_return Failure(failures.at(group.boot_host));
    }
    if (is_definition_moved) {
      std::ignore = co_await fetch_moved_definition(group, group.boot_host);
    }
    const auto status = co_await open_group(group, group.boot_host, mode, libvirt_attachment_id);
    restart_planner_.remove_vm(group.get_id());
    if (status) {
      break;
    }
    // The host that an operator chose stays preferred while it is up.
    if (host_name.empty() || status.error().code != ErrorCode::kPending) {
      ++group.failure_counts[group.boot_host];
    }
    failures.emplace(group.boot_host, status.error());
    if (!host_name.empty() || is_transient(status.error()) || status.error().code == ErrorCode::kPending ||
        is_attached(group.record) || failures.size() == kMaxStartHostCount) {
      co_return Failure(status.error());
    }
  }
  for (const auto& [failed_name, error] : failures) {
    if (const auto host = inventory_.find_host(failed_name)) {
      (*host)->health.record_vm_failure(group.get_name(), error.message);
    }
  }
  if (group.crash_count == 0) {
    group.failure_counts.clear();
  }
  group.boot_time = get_time();
  group.reason.clear();
  co_return {};
}

Task<Result<>> GroupManager::close_on_host(Group& group, std::string host_name, bool discard_if_full) {
  if (discard_if_full) {
    erase_incomplete_snapshots(inventory_, group.record);
  }
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await close_sender_.send_close(group, host_name, kCloseTimeout, discard_if_full));
  {
    const auto record = inventory_.edit_record(group);
    if (record->owner().host() == host_name) {
      record_detachment(*record);
      group.reason.clear();
    }
    record_absence(*record, host_name);
    erase_unanswered_incoming(*record, host_name);
  }
  authority_.get_known_ends().end_ownership(group, response.final_positions());
  co_return {};
}

Task<Result<>> GroupManager::detach_group(Group& group, bool discard_if_full, GracePeriods grace_periods) {
  for (const std::string& host_name : {group.record.opening_host(), group.record.owner().host()}) {
    const auto host = inventory_.find_host(host_name);
    if (host && !(*host)->is_timed_out) {
      CO_RETURN_IF_ERROR(co_await close_on_host(group, host_name, discard_if_full));
    }
  }
  if (group.record.has_owner() || group.record.is_abandoned() ||
      (group.record.has_unanswered_open() && has_ownership_log(inventory_, group.record))) {
    co_return co_await authority_.force_detachment(group, grace_periods);
  }
  co_return {};
}

Task<bool> GroupManager::is_closing(const Group& group) {
  co_return group.record.has_owner() && co_await has_state(host_client_, group.record.owner().host(),
                                                           group.get_id(), wire::GROUP_STATE_CLOSING);
}

void GroupManager::add_standalone_group(const std::string& disk_name) {
  stored::Group record;
  record.set_id(context_.generate_id());
  record.add_disks(disk_name);
  inventory_.add_group(std::move(record));
}

Result<> GroupManager::validate_new_group(const stored::Group& record) const {
  const std::set<std::string> disk_names(record.disks().begin(), record.disks().end());
  const bool is_domain = record.vm().qemu().has_domain();
  if ((disk_names.empty() && !is_domain) || disk_names.size() > wire::kMaxDisksPerGroup ||
      std::ssize(disk_names) != record.disks_size()) {
    return make_error(
        disk_names.size() > wire::kMaxDisksPerGroup ? ErrorCode::kLimitExceeded : ErrorCode::kInvalidArgument,
        "a VM needs 1 to {} distinct disks: disk_count={} distinct_count={}", wire::kMaxDisksPerGroup,
        record.disks_size(), disk_names.size());
  }
  if (record.has_vm()) {
    RETURN_IF_ERROR(validate_name("vm", record.vm().name()));
    if (inventory_.vms.contains(record.vm().name())) {
      return make_error(ErrorCode::kAlreadyExists, "vm {} already exists", record.vm().name());
    }
  }
  return check_message_size(record.vm(), is_domain ? kMaxDomainSpecSize : kMaxStoredMessageSize);
}

Result<std::shared_ptr<Group>> GroupManager::merge_groups(stored::Group record) {
  RETURN_IF_ERROR(validate_new_group(record));
  std::vector<std::shared_ptr<Group>> old_groups;
  for (const std::string& disk_name : record.disks()) {
    ASSIGN_OR_RETURN(auto group, inventory_.find_disk_group(disk_name));
    if (group->record.has_vm() || has_ownership_log(inventory_, group->record)) {
      return make_error(ErrorCode::kFailedPrecondition, "disk {} is in use", disk_name);
    }
    old_groups.push_back(std::move(group));
  }
  const auto batch = inventory_.begin_batch();
  for (const auto& group : old_groups) {
    inventory_.erase_group(*group);
  }
  return inventory_.add_group(std::move(record));
}

Task<Result<>> GroupManager::add_disk(Group& group, Group& standalone, std::function<void()> on_added) {
  const std::string disk_name = standalone.get_name();
  CO_RETURN_IF_ERROR(co_await authority_.delete_ownership_log(standalone));
  if (group.record.has_owner()) {
    // Every later layout of the group has the disk, also that of a migration, and lets an owner append to it.
    CO_RETURN_IF_ERROR(co_await authority_.create_data_logs(standalone));
    CO_RETURN_IF_ERROR(co_await authority_.get_known_ends().begin_ownership(standalone));
  }
  const auto batch = inventory_.begin_batch();
  inventory_.erase_group(standalone);
  inventory_.edit_record(group)->add_disks(disk_name);
  on_added();
  co_return {};
}

void GroupManager::remove_disk(Group& group, const std::string& disk_name,
                               const ownership::FinalPositions& ends) {
  const auto batch = inventory_.begin_batch();
  erase_disk_name(*inventory_.edit_record(group), disk_name);
  add_standalone_group(disk_name);
  Disk& disk = inventory_.disks.at(disk_name);
  inventory_.edit_record(disk)->set_released_epoch(
      std::max(disk.record.released_epoch(), group.record.epoch()));
  const Group& standalone = *inventory_.groups.at(disk.group_id);
  authority_.get_known_ends().end_ownership(standalone, ends);
  authority_.get_known_ends().request_probe(standalone);
}

void GroupManager::split_group(Group& group) {
  const auto batch = inventory_.begin_batch();
  const auto disk_names = group.record.disks();
  inventory_.erase_group(group);
  for (const std::string& disk_name : disk_names) {
    add_standalone_group(disk_name);
  }
}

}  // namespace handoff::controller
