#include "controller/host/host_registry.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/common/log.h"
#include "base/common/names.h"
#include "controller/context/address_probe.h"
#include "controller/placement/storage_sample.h"
#include "controller/state/cordons.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/state/vm_crashes.h"
#include "protocol/cluster_id.h"
#include "protocol/enum_names.h"
#include "protocol/host_reporter.h"
#include "protocol/run_lease.h"

namespace handoff::controller {
namespace {

constexpr Duration kTimeoutCheckInterval = 250ms;
// Less than the timeout of the report that waits for it.
constexpr Duration kFirstProbeTimeout = 250ms;

stored::Host make_host_record(const wire::HostStatus& status) {
  stored::Host record;
  record.set_name(status.name());
  record.set_address(status.address());
  record.set_incarnation(status.incarnation());
  *record.mutable_labels() = status.labels();
  record.set_zone(status.zone());
  record.set_vm_memory_capacity_bytes(status.vm_memory_capacity_bytes());
  record.set_max_vm_count(status.max_vm_count());
  record.set_is_restarting(status.is_restarting());
  *record.mutable_qemu() = status.qemu();
  return record;
}

// An open that was never answered may have taken the group over.
bool is_only_owner(const stored::Group& record, const std::string& host_name) {
  return record.opening_host() == host_name ||
         (record.owner().host() == host_name && !record.has_unanswered_open());
}

// A rollback may have erased the newer membership from the replica that the host would confirm.
bool has_outdated_membership(const Inventory& inventory, const stored::Group& record,
                             const wire::GroupStatus& reported) {
  if (!reported.has_membership_number_sum()) {
    return false;
  }
  std::vector<LogId> log_ids = decode_ids<LogId>(reported.owned_log_ids());
  if (log_ids.empty()) {
    log_ids = list_data_log_ids(inventory, record);
    log_ids.emplace_back(record.ownership_log_id());
  }
  uint64_t sum = 0;
  for (const LogId log_id : log_ids) {
    if (const auto log = inventory.logs.find(log_id); log != inventory.logs.end()) {
      sum += log->second.record.membership_number();
    }
  }
  return reported.membership_number_sum() < sum;
}

// A controller whose etcd was lost learns the ID only from storage servers. A new one would lock out a host
// that had adopted the former.
bool is_cluster_id_stored(const Inventory& inventory) {
  return !inventory.has_unsynced_cluster_id && std::ranges::any_of(inventory.servers, [&](const auto& entry) {
    return entry.second.record.status().cluster_id() == inventory.cluster.cluster_id();
  });
}

void adopt_lost_cluster_id(Inventory& inventory, ClusterId host_cluster_id) {
  if (inventory.cluster.cluster_id() != 0 || host_cluster_id == 0) {
    return;
  }
  inventory.host_cluster_id = host_cluster_id;
  const auto may_report_id = [](const auto& entry) {
    return entry.second.state == v1::NODE_STATE_DOWN && !entry.second.is_lost;
  };
  if (inventory.get_lost_cluster_id() != 0 && std::ranges::none_of(inventory.servers, may_report_id)) {
    inventory.edit_cluster()->set_cluster_id(host_cluster_id);
  }
}

std::shared_ptr<wire::HostStatus> complete_report(const Inventory& inventory, wire::HostStatus report) {
  if (report.base_sequence() == 0) {
    return std::make_shared<wire::HostStatus>(std::move(report));
  }
  const std::shared_ptr<wire::HostStatus>& base = inventory.hosts.at(report.name())->last_status;
  // The handler of an earlier report may still use it.
  auto status = base.use_count() == 1 ? base : std::make_shared<wire::HostStatus>(*base);
  wire::swap_volatile_fields(*status, report);
  return status;
}

void record_group_states(Host& host, const wire::HostStatus& status) {
  host.stall_reasons.clear();
  host.vm_conditions.clear();
  host.ended_guest_epochs.clear();
  host.released_group_ids.clear();
  host.running_group_ids.clear();
  host.unmanaged_domains.assign(status.unmanaged_domains().begin(), status.unmanaged_domains().end());
  for (const wire::GroupStatus& group : status.groups()) {
    // A stopping daemon closes its groups, and leaves their guests running.
    if (!status.is_restarting() && (group.state() == wire::GROUP_STATE_CLOSING || has_guest_exited(group))) {
      host.ended_guest_epochs[GroupId(group.group_id())] = Epoch(group.epoch());
    }
    if (group.state() == wire::GROUP_STATE_SWITCHING && group.is_vm_running()) {
      host.released_group_ids.emplace(group.group_id());
    }
    if (group.state() == wire::GROUP_STATE_OWNED && group.is_vm_running()) {
      host.running_group_ids.emplace(group.group_id());
    }
    if (group.vm_condition() != wire::VM_CONDITION_NORMAL) {
      host.vm_conditions[GroupId(group.group_id())] = {group.vm_condition(),
                                                       sanitize_reason(group.vm_reason())};
    }
    if (!group.io_stall_reason().empty()) {
      host.stall_reasons[GroupId(group.group_id())] = sanitize_reason(group.io_stall_reason());
    }
  }
}

}  // namespace

HostRegistry::HostRegistry(const TermContext& context, HostClient& host_client, RunLeases& run_leases,
                           TakeoverGate& takeover_gate, Reconciler& reconciler)
    : context_(context),
      host_client_(host_client),
      run_leases_(run_leases),
      takeover_gate_(takeover_gate),
      reconciler_(reconciler) {
  tasks_.spawn(detect_timeouts());
}

// An expired report only shows that the host is alive. One in each node_timeout is handled nevertheless, so
// that the records follow a host whose reports are all late.
std::optional<wire::HostReportResponse> HostRegistry::check_report(const wire::HostStatus& report) {
  const auto host = context_.inventory.find_host(report.name()).value_or(nullptr);
  const bool is_known_process =
      host && host->last_status && host->last_status->incarnation() == report.incarnation();
  wire::HostReportResponse response = make_empty_response();
  if ((report.term_id() != 0 && report.term_id() != term_id_) ||
      (report.base_sequence() != 0 && (!is_known_process || report.base_sequence() != host->base_sequence))) {
    response.set_refusal(wire::REPORT_REFUSAL_UNKNOWN_BASE);
    return response;
  }
  if (report.deadline_ns() != 0 && response.time_ns() > report.deadline_ns() && is_known_process &&
      host->is_reporting() && !host->reports.is_interrupted() &&
      get_time() < host->last_status_time + context_.options.node_timeout) {
    host->reports.record_report();
    response.set_refusal(wire::REPORT_REFUSAL_EXPIRED);
    return response;
  }
  return std::nullopt;
}

Task<Result<wire::HostReportResponse>> HostRegistry::handle_report(wire::HostStatus report) {
  const bool has_changed = report.base_sequence() == 0;
  const std::shared_ptr<wire::HostStatus> complete_status =
      complete_report(context_.inventory, std::move(report));
  const wire::HostStatus& status = *complete_status;
  if (has_changed) {
    CO_RETURN_IF_ERROR(validate_name("host", status.name()));
    CO_RETURN_IF_ERROR(check_message_size(make_host_record(status)));
  }
  CO_RETURN_IF_ERROR(wire::check_cluster_id("the data directory of host " + status.name(),
                                            ClusterId(status.cluster_id()),
                                            ClusterId(context_.inventory.cluster.cluster_id())));
  adopt_lost_cluster_id(context_.inventory, ClusterId(status.cluster_id()));
  const Result<> first_probe = co_await probe_new_process(status);
  CO_RETURN_IF_ERROR(co_await check_name_is_free(status));

  std::shared_ptr<Host>& host = context_.inventory.hosts[status.name()];
  ReportOrder& order = report_orders_[status.name()];
  if (!host) {
    host = std::make_shared<Host>();
    Inventory::edit_without_saving(*host).set_name(status.name());
    order = {};
    if (context_.inventory.deleted_host_names.erase(status.name()) == 1) {
      log_warning("a deleted host has rejoined, and is cordoned: host={}", status.name());
      add_cordon(context_.inventory, *host, kOperatorOwner);
    }
  }
  const bool is_same_incarnation = status.incarnation() == host->record.incarnation();
  const bool is_outdated = is_same_incarnation ? status.status_sequence() < order.last_sequence
                                               : status.incarnation() == order.previous_incarnation;
  if (is_outdated && host->state != v1::NODE_STATE_DOWN) {
    co_return wire::HostReportResponse();
  }
  if (!is_same_incarnation) {
    order.previous_incarnation = Incarnation(host->record.incarnation());
    host->health = {};
    if (!first_probe) {
      host->health.get_address_check().require_probe(first_probe.error().message);
    }
    host->unconfirmed_group_ids = host->group_ids;
    host->min_status_time_ns = 0;
  } else if (get_time() >= host->reports.get_last_report_time() + context_.options.node_timeout) {
    host->min_status_time_ns = std::max(host->min_status_time_ns, status.time_ns());
  }
  if (host->reports.record_report()) {
    takeover_gate_.notify_host_returned();
  }
  run_leases_.record_report(host->record, status);
  update_host(*host, status, has_changed);
  host->last_status = complete_status;
  host->base_sequence = has_changed ? status.status_sequence() : host->base_sequence;
  host->last_status_time = get_time();
  // A host applies a lease only to the groups of its report.
  run_leases_.record_grant(status.name(),
                           status.groups().empty() ? context_.options.node_timeout : get_timeout(*host));
  order.last_sequence = status.status_sequence();
  if (!status.is_restarting() || !is_same_incarnation) {
    order.restart_batch_count.reset();
  }
  if (status.is_restarting() && !order.restart_batch_count) {
    order.restart_batch_count = context_.inventory.get_batch_count();
  }
  host_client_.record_report(status);
  if (host->is_reporting()) {
    if (host->health.get_address_check().begin_probe()) {
      tasks_.spawn(probe_address(host));
    }
    if (has_changed || !host->matching_report_hash) {
      reconciler_.compare_report(*host, status);
    }
  }
  wire::HostReportResponse response = make_response(*host, status);
  // The next leader must know the duration of the lease, and whether it is that of a restart.
  if (!co_await context_.inventory.try_sync(
          std::max(run_leases_.get_duration_batch_count(), order.restart_batch_count.value_or(0)))) {
    response.set_run_lease_ns(
        std::min<uint64_t>(response.run_lease_ns(), wire::kMaxUnrecordedRunLease.count()));
  }
  co_return std::move(response);
}

wire::HostReportResponse HostRegistry::make_empty_response() const {
  wire::HostReportResponse response;
  response.set_term_id(term_id_);
  response.set_time_ns(get_time().time_since_epoch().count());
  return response;
}

wire::HostReportResponse HostRegistry::make_response(Host& host, const wire::HostStatus& status) const {
  wire::HostReportResponse response = make_empty_response();
  response.set_needs_group_loads(host.record.is_cordoned());
  if (status.cluster_id() != 0 || is_cluster_id_stored(context_.inventory)) {
    response.set_cluster_id(context_.inventory.cluster.cluster_id());
  }
  response.set_run_lease_ns(get_timeout(host).count());
  response.set_min_status_time_ns(host.min_status_time_ns);
  if (host.confirmation && host.confirmation->is_current) {
    response.mutable_confirmed_group_ids()->Add(host.confirmation->group_ids.begin(),
                                                host.confirmation->group_ids.end());
  } else {
    add_group_verdicts(host, status, response);
  }
  for (const StorageServer* server : sample_servers(context_.inventory, host.get_name())) {
    *response.add_check_servers() = server->get_descriptor();
  }
  return response;
}

void HostRegistry::add_group_verdicts(Host& host, const wire::HostStatus& status,
                                      wire::HostReportResponse& response) const {
  std::vector<Group*> settled_groups;
  for (const wire::GroupStatus& reported : status.groups()) {
    const auto group = context_.inventory.find_group(GroupId(reported.group_id()));
    if (group && reported.state() == wire::GROUP_STATE_OPENING &&
        (*group)->record.opening_host() != host.get_name()) {
      response.add_unrequested_group_ids(reported.group_id());
    }
    if (!group || (*group)->record.needs_confirmation()) {
      continue;
    }
    const stored::Group& record = (*group)->record;
    const bool has_competing_open = record.opening_host().empty() ? has_outstanding_open(record)
                                                                  : record.opening_host() != host.get_name();
    if (record.epoch() > reported.epoch() || has_competing_open) {
      response.add_excluded_group_ids(reported.group_id());
    } else if (is_only_owner(record, host.get_name()) &&
               !has_outdated_membership(context_.inventory, record, reported)) {
      response.add_confirmed_group_ids(reported.group_id());
      // Only these verdicts depend on nothing but the group's record.
      if (reported.state() == wire::GROUP_STATE_OWNED && !reported.has_membership_number_sum() &&
          !record.has_unanswered_open()) {
        settled_groups.push_back(group->get());
      }
    }
    if (record.owner().host() == host.get_name() && record.has_unanswered_open() && !(*group)->is_busy()) {
      reconciler_.request_reconciliation((*group)->get_id());
    }
  }
  if (std::ssize(settled_groups) == status.groups_size()) {
    host.confirmation = std::make_shared<GroupConfirmation>();
    host.confirmation->group_ids.assign(response.confirmed_group_ids().begin(),
                                        response.confirmed_group_ids().end());
    for (Group* group : settled_groups) {
      group->revoke_confirmation();
      group->confirmation = host.confirmation;
    }
  }
}

// Two live processes with one name would each appear to have lost the other's VMs.
Task<Result<>> HostRegistry::check_name_is_free(const wire::HostStatus& status) {
  const auto host = context_.inventory.find_host(status.name()).value_or(nullptr);
  if (!host || host->record.incarnation() == status.incarnation() ||
      (host->record.address() == status.address() && is_successor(host->record, status))) {
    co_return {};
  }
  const Result<wire::HostStatus> current = co_await host_client_.probe_status(*host);
  if (current && current->name() == status.name()) {
    if (current->incarnation() == status.incarnation()) {
      co_return {};
    }
    co_return make_error(ErrorCode::kAlreadyExists, "host {} is already running at {}", status.name(),
                         current->address());
  }
  if (host->record.address() != status.address() && !is_successor(host->record, status) &&
      get_time() < run_leases_.get_end_time(status.name())) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "host {} may still be running at {}; a process with another data directory is accepted "
        "when its run lease has ended",
        status.name(), host->record.address());
  }
  co_return {};
}

// Succeeds at once for the recorded process.
Task<Result<>> HostRegistry::probe_new_process(const wire::HostStatus& status) {
  const auto host = context_.inventory.find_host(status.name());
  if (host && (*host)->record.incarnation() == status.incarnation()) {
    co_return {};
  }
  co_return co_await probe_host_address(context_, status.name(), status.address(), kFirstProbeTimeout);
}

Task<> HostRegistry::probe_address(std::shared_ptr<Host> host) {
  const uint64_t incarnation = host->record.incarnation();
  const Result<> result = co_await probe_host_address(context_, host->get_name(), host->record.address(),
                                                      AddressCheck::kProbeTimeout);
  if (host->record.incarnation() == incarnation) {
    host->health.get_address_check().end_probe(result);
  }
}

void HostRegistry::update_record(Host& host, const wire::HostStatus& status) {
  stored::Host record = make_host_record(status);
  record.set_is_cordoned(host.record.is_cordoned());
  *record.mutable_cordon_owners() = host.record.cordon_owners();
  record.set_has_orphaned_run_lease(get_time() < run_leases_.get_orphan_end_time(status.name()));
  record.set_run_lease_bound(run_leases_.get_bound(status));
  const bool has_stopped =
      host.record.is_restarting() || contains_value(status.stopped_incarnations(), host.record.incarnation());
  const bool has_crashed = host.record.incarnation() != 0 &&
                           host.record.incarnation() != status.incarnation() &&
                           (!has_stopped || !status.crash_cause().empty());
  record.set_crash_count(host.record.crash_count() + (has_crashed ? 1 : 0));
  record.set_last_crash(host.record.last_crash());
  if (has_crashed) {
    record.set_last_crash(status.crash_cause().empty()
                              ? "the machine or the launcher of handoff-host ended without a graceful stop"
                              : sanitize_reason(status.crash_cause()));
    log_warning("host has crashed: host={} cause={:?}", status.name(), record.last_crash());
  }
  *record.mutable_vm_crashes() = host.record.vm_crashes();
  if (!google::protobuf::util::MessageDifferencer::Equals(record, host.record)) {
    *context_.inventory.edit_record(host) = std::move(record);
  }
  count_guest_faults(context_.inventory, host, status);
}

void HostRegistry::update_host(Host& host, const wire::HostStatus& status, bool has_changed) {
  // Only the record's fields about run leases change without the status. An orphan needs another process.
  if (has_changed || host.record.has_orphaned_run_lease() ||
      host.record.run_lease_bound() != run_leases_.get_bound(status)) {
    update_record(host, status);
  }
  if (has_changed) {
    host.confirmation.reset();
    record_group_states(host, status);
  }
  host.platform = status.platform();
  base_read_bytes_ +=
      host.base_reads.record_value(status.cache().base_storage_read_bytes(), status.incarnation());
  host.certificate_expiry_time_ns = status.certificate_expiry_time_ns();
  host.software_version = status.software_version();
  host.boot_id = status.boot_id();
  host.cache = status.cache();
  context_.inventory.record_group_loads(status);
  host.writeback.record_value(status.cache().storage_write_bytes(), status.incarnation());
  host.storage_reads.record_value(status.cache().storage_read_bytes(), status.incarnation());
  host.link_bytes_per_second =
      status.has_link_bytes_per_second() ? std::optional(status.link_bytes_per_second()) : std::nullopt;
  host.update_known_status(status);
  host.is_timed_out = false;
  update_state(host, status);
}

void HostRegistry::update_state(Host& host, const wire::HostStatus& status) {
  const size_t unconfirmed_count = host.unconfirmed_group_ids.size();
  std::erase_if(host.unconfirmed_group_ids, [&](GroupId group_id) {
    const wire::GroupStatus* group = find_group_status(status, group_id);
    return !host.group_ids.contains(group_id) ||
           (group != nullptr && group->state() == wire::GROUP_STATE_OWNED);
  });
  if (host.unconfirmed_group_ids.size() != unconfirmed_count) {
    context_.inventory.notify_host_changed(host.get_name());
  }
  for (const GroupId group_id : host.released_group_ids) {
    if (const auto released = context_.inventory.find_group(group_id)) {
      (*released)->releasing_hosts.insert(host.get_name());
    }
  }
  host.health.record_unreachable_servers(list_denying_servers(context_.inventory, status));
  host.diagnosis = status.is_restarting() ? HostHealth::Diagnosis() : host.health.diagnose_host();
  v1::NodeState state = status.is_restarting() ? v1::NODE_STATE_RESTARTING : v1::NODE_STATE_UP;
  if (host.diagnosis.cause != HostHealth::Cause::kNone) {
    state = v1::NODE_STATE_UNHEALTHY;
  }
  if (std::exchange(host.state, state) != state) {
    log_info("host state changed: host={} state={} reason={:?}", host.get_name(), wire::get_enum_name(state),
             host.describe_state());
    context_.inventory.notify_host_changed(host.get_name());
  }
}

Duration HostRegistry::get_timeout(const Host& host) const {
  return host.record.is_restarting() ? context_.options.host_restart_timeout : context_.options.node_timeout;
}

Task<> HostRegistry::detect_timeouts() {
  while (true) {
    for (const auto& [name, host] : context_.inventory.hosts) {
      if (!host->is_timed_out && get_time() > host->reports.get_last_report_time() + get_timeout(*host)) {
        log_warning("host is down: host={} group_count={}", name, host->group_ids.size());
        host->is_timed_out = true;
        host->timed_out.notify_all();
        host->state = v1::NODE_STATE_DOWN;
        context_.inventory.notify_host_changed(name);
        for (const GroupId group_id : host->group_ids) {
          reconciler_.request_reconciliation(group_id);
        }
      }
    }
    co_await wait_for_timeout_check(kTimeoutCheckInterval);
  }
}

}  // namespace handoff::controller
