// Ends the state of controller/state/confirmation.h.

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/combinators.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/storage/stored_volumes.h"
#include "controller/vm/chain_check.h"
#include "controller/vm/record_check.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentCheckCount = 64;

// What servers and hosts show, collected once for a command.
struct Evidence {
  LogSearch search;
  UnrecordedChains chains;
  // The latest creation time in the labels of unrecorded logs, by kind and name.
  std::map<std::pair<std::string, std::string>, int64_t> create_times_ns;
  // The host that owns each group, by group ID.
  std::map<GroupId, std::string> owner_names;
  // The ID and name of the adopted domain that has each volume. The label of its ownership log lists none.
  std::map<VolumeId, std::pair<GroupId, std::string>> domains_by_volume;
};

Task<> add_domain_volumes(LeadershipTerm& term, Evidence& evidence, GroupId group_id) {
  wire::DescribeGroupRequest request;
  request.set_group_id(group_id);
  const auto description =
      co_await term.host_client.call(evidence.owner_names.at(group_id), wire::kDescribeGroup, request);
  if (description) {
    for (const wire::DiskLayout& disk : description->layout().disks()) {
      evidence.domains_by_volume[VolumeId(disk.overlay().volume_id())] = {group_id, description->vm().name()};
    }
  }
}

Task<Evidence> collect_evidence(LeadershipTerm& term) {
  Evidence evidence{co_await search_unrecorded_logs(term.context)};
  evidence.chains = index_unrecorded_chains(evidence.search);
  const auto add_name = [&](const char* kind, const std::string& name, int64_t create_time_ns) {
    int64_t& time_ns = evidence.create_times_ns[{kind, name}];
    time_ns = std::max(time_ns, create_time_ns);
  };
  for (const auto& [log_id, log] : evidence.search.logs) {
    add_name("image", log.label.image().name(), log.label.image().create_time_ns());
    add_name("disk", log.label.disk().name(), log.label.disk().create_time_ns());
    add_name("vm", log.label.group().vm().name(), log.label.group().create_time_ns());
  }
  std::vector<Task<Result<HostStatusPointer>>> fetches;
  for (const auto& [name, host] : term.inventory.hosts) {
    fetches.push_back(term.host_client.fetch_status(name));
  }
  std::vector<GroupId> domain_ids;
  // The takeover of a host that does not answer waits for its leases, as it always does.
  for (const auto& status : co_await collect_results(std::move(fetches))) {
    if (!status) {
      continue;
    }
    for (const wire::GroupStatus& group : (*status)->groups()) {
      if (group.state() != wire::GROUP_STATE_INCOMING) {
        evidence.owner_names[GroupId(group.group_id())] = (*status)->name();
        if (group.domain_digest() != 0) {
          domain_ids.emplace_back(group.group_id());
        }
      }
    }
  }
  co_await run_for_each(std::move(domain_ids), kMaxConcurrentCheckCount,
                        std::bind_front(add_domain_volumes, std::ref(term), std::ref(evidence)));
  co_return std::move(evidence);
}

// The deletion of the recorded object may have left its tombstones only on servers that are lost.
Result<> check_name_is_current(const Evidence& evidence, const std::string& kind, const std::string& name,
                               int64_t create_time_ns) {
  const auto entry = evidence.create_times_ns.find({kind, name});
  if (entry != evidence.create_times_ns.end() && entry->second > create_time_ns) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "storage has a later {} with the name {}; see 'handoff storage list-unrecorded'", kind,
                      name);
  }
  return {};
}

// Fails if a confirmation would stop a VM that was started later, or start one that was stopped.
Task<Result<>> check_vm_state_is_current(LeadershipTerm& term, const Group& group, const Evidence& evidence) {
  const auto owner = evidence.owner_names.find(group.get_id());
  const bool is_running = owner != evidence.owner_names.end();
  if (is_running && !group.record.should_run()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "vm {} is recorded as stopped, but host {} runs it; --force stops it",
                         group.get_name(), owner->second);
  }
  if (is_running || !group.record.should_run() || !has_ownership_log(term.inventory, group.record)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await term.logs.probe_log(LogId(group.record.ownership_log_id())));
  if (repair::ends_with_detachment(replies)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "vm {} is recorded as running, but its host has stopped it; --force starts it",
                         group.get_name());
  }
  co_return {};
}

Task<Result<>> check_group_is_current(LeadershipTerm& term, const Group& group, const Evidence& evidence) {
  for (const std::string& name : group.record.disks()) {
    CO_RETURN_IF_ERROR(
        check_name_is_current(evidence, "disk", name, term.inventory.disks.at(name).record.create_time_ns()));
  }
  if (!group.record.has_vm()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_name_is_current(evidence, "vm", group.get_name(), group.record.create_time_ns()));
  co_return co_await check_vm_state_is_current(term, group, evidence);
}

// The catalog may have lost an AttachVmDisk.
Result<> check_no_domain_has_disks(const Inventory& inventory, const Group& group, const Evidence& evidence) {
  for (const std::string& name : group.record.disks()) {
    const auto domain =
        evidence.domains_by_volume.find(VolumeId(inventory.disks.at(name).record.volume().id()));
    if (domain != evidence.domains_by_volume.end() && domain->second.first != group.get_id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the running vm {} has disk {}, which its record lacks; stop that VM first",
                        sanitize_reason(domain->second.second), name);
    }
  }
  return {};
}

// The logs keep their data, and become unrecorded.
void forget_disk(LeadershipTerm& term, Group& group) {
  const stored::Disk& disk = term.inventory.disks.at(group.get_name()).record;
  term.logs.forget_logs(disk.volume().log_ids());
  term.logs.forget_logs(disk.next_volume().log_ids());
  term.logs.forget_logs(disk.reserved_log_ids());
  erase_disk(term, group);
}

// Removes the records that storage has outdated, and deletes no data. Returns whether the group is erased.
// The disks of a VM still need a confirmation then.
Task<bool> remove_outdated_records(LeadershipTerm& term, Group& group, const Evidence& evidence) {
  Inventory& inventory = term.inventory;
  bool has_outdated_disk = false;
  for (const std::string& name : group.record.disks()) {
    const stored::Disk& disk = inventory.disks.at(name).record;
    has_outdated_disk |= !check_has_no_later_volume(evidence.chains, disk);
    has_outdated_disk |= co_await has_tombstone(term.context, LogId(disk.volume().log_ids(0)));
    const Result<> chain = co_await check_disk_chain_is_current(term.context, term.logs, disk);
    has_outdated_disk |= !chain && chain.error().code == ErrorCode::kNotFound;
  }
  const LogId ownership_log_id{group.record.ownership_log_id()};
  bool may_be_owned = ownership_log_id != 0 && !co_await has_tombstone(term.context, ownership_log_id);
  if (!has_outdated_disk && (ownership_log_id == 0 || may_be_owned)) {
    co_return false;
  }
  if (may_be_owned && !evidence.owner_names.contains(group.get_id())) {
    const auto replies = co_await term.logs.probe_log(ownership_log_id);
    may_be_owned = !replies || !repair::ends_with_detachment(*replies);
  }
  const auto batch = inventory.begin_batch();
  // Its deletion would end the guest, and drop the unflushed writes.
  if (may_be_owned) {
    term.logs.forget_log(ownership_log_id);
  }
  term.logs.delete_log(ownership_log_id);
  if (group.record.has_vm()) {
    const auto disk_names = group.record.disks();
    term.groups.split_group(group);
    for (const std::string& name : disk_names) {
      Group& standalone = *inventory.groups.at(inventory.disks.at(name).group_id);
      inventory.edit_record(standalone)->set_needs_confirmation(true);
    }
  } else if (has_outdated_disk) {
    forget_disk(term, group);
  } else {
    const auto record = inventory.edit_record(group);
    record_detachment(*record);
    record->clear_incoming();
  }
  co_return group.is_erased;
}

// These three return false if they have removed the record instead.
Task<Result<bool>> confirm_group(LeadershipTerm& term, std::shared_ptr<Group> group, const Evidence& evidence,
                                 bool is_forced) {
  const Semaphore::Permit permit = co_await group->mutex.acquire();
  if (group->is_erased || !group->record.needs_confirmation()) {
    co_return !group->is_erased;
  }
  if (is_forced && co_await remove_outdated_records(term, *group, evidence)) {
    co_return false;
  }
  for (const std::string& name : group->record.disks()) {
    CO_RETURN_IF_ERROR(check_has_no_later_volume(evidence.chains, term.inventory.disks.at(name).record));
  }
  CO_RETURN_IF_ERROR(check_no_domain_has_disks(term.inventory, *group, evidence));
  Result<> is_current =
      co_await check_record_is_current(term.context, term.logs, term.takeover_gate, *group, evidence.search);
  if (!is_current && is_transient(is_current.error())) {
    co_await sleep_until(term.run_leases.get_inherited_end_time());
    is_current = co_await check_record_is_current(term.context, term.logs, term.takeover_gate, *group,
                                                  evidence.search);
  }
  CO_RETURN_IF_ERROR(is_current);
  if (!is_forced) {
    CO_RETURN_IF_ERROR(co_await check_group_is_current(term, *group, evidence));
  }
  for (const std::string& name : group->record.disks()) {
    CO_RETURN_IF_ERROR(
        co_await check_disk_chain_is_current(term.context, term.logs, term.inventory.disks.at(name).record));
  }
  for (const std::string& name : group->record.disks()) {
    Disk& disk = term.inventory.disks.at(name);
    if (disk.record.has_next_volume() && co_await find_successor_id(term.logs, disk.record) != 0) {
      term.sealer.record_seal(*group, {name});
    }
    CO_RETURN_IF_ERROR(co_await term.resizer.adopt_stored_size(disk));
    confirm_chain(term.inventory, LayerId(disk.record.parent_layer_id()));
  }
  erase_incomplete_snapshots(term.inventory, group->record);
  if (const auto owner = evidence.owner_names.find(group->get_id()); owner != evidence.owner_names.end()) {
    group->conflicting_hosts.insert(owner->second);
  }
  term.inventory.edit_record(*group)->clear_needs_confirmation();
  term.reconciler.request_reconciliation(group->get_id());
  co_return true;
}

Task<Result<bool>> confirm_image(LeadershipTerm& term, stored::Image record, const Evidence& evidence,
                                 bool is_forced) {
  const bool is_deleted = co_await has_tombstone(term.context, LogId(record.volume().log_ids(0)));
  const auto entry = term.inventory.images.find(record.name());
  if (entry == term.inventory.images.end() || entry->second.record.volume().id() != record.volume().id()) {
    co_return false;
  }
  Image& image = entry->second;
  if (is_deleted && is_forced && !image.is_referenced()) {
    term.images.delete_image(record.name());
    co_return false;
  }
  if (is_deleted) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "storage has deleted image {}; --force removes its record after those of its clones",
                         record.name());
  }
  if (!is_forced) {
    CO_RETURN_IF_ERROR(check_name_is_current(evidence, "image", record.name(), record.create_time_ns()));
  }
  term.inventory.edit_record(image)->clear_needs_confirmation();
  co_return true;
}

Task<Result<bool>> confirm_snapshot(LeadershipTerm& term, stored::Snapshot record, bool is_forced) {
  Inventory& inventory = term.inventory;
  Result<> is_current;
  for (const stored::SnapshotDisk& disk : record.disks()) {
    if (is_current) {
      is_current = co_await check_chain_is_current(term.context, term.logs, LayerId(disk.layer_id()));
    }
  }
  const auto entry = inventory.snapshots.find(record.name());
  if (entry == inventory.snapshots.end() || entry->second.record.command_id() != record.command_id()) {
    co_return false;
  }
  // The outcome of its command is lost.
  if (!is_complete(inventory, record) ||
      (is_forced && !is_current && is_current.error().code == ErrorCode::kNotFound)) {
    inventory.erase_snapshot(record.name());
    co_return false;
  }
  CO_RETURN_IF_ERROR(is_current);
  for (const stored::SnapshotDisk& disk : record.disks()) {
    confirm_chain(inventory, LayerId(disk.layer_id()));
  }
  inventory.edit_record(entry->second)->clear_needs_confirmation();
  co_return true;
}

void add_outcome(v1::RecordConfirmation& confirmation, const std::string& kind, const std::string& name,
                 const Result<bool>& is_confirmed) {
  if (!is_confirmed) {
    confirmation.set_refused_count(confirmation.refused_count() + 1);
    if (confirmation.refused_size() < kMaxListedRecordCount) {
      v1::UnconfirmedRecord& refusal = *confirmation.add_refused();
      refusal.set_kind(kind);
      refusal.set_name(name);
      refusal.set_reason(sanitize_reason(is_confirmed.error().message));
    }
  } else if (*is_confirmed) {
    confirmation.set_confirmed_count(confirmation.confirmed_count() + 1);
  } else {
    log_warning("removed the record of an object that storage has deleted or changed: {}={}", kind, name);
    confirmation.set_removed_count(confirmation.removed_count() + 1);
  }
}

Task<Result<v1::RecordConfirmation>> confirm_records(LeadershipTerm& term,
                                                     const v1::ConfirmRecordsRequest& request) {
  const Inventory& inventory = term.inventory;
  const std::string& name = request.name();
  if (request.all() ? request.force() : name.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a confirmation needs `name`, or `all` without `force`");
  }
  if (!request.all() && !inventory.vms.contains(name) && !inventory.disks.contains(name) &&
      !inventory.images.contains(name) && !inventory.snapshots.contains(name)) {
    co_return make_error(ErrorCode::kNotFound, "no vm, disk, snapshot or image has the name {}",
                         quote_text(name));
  }
  std::vector<GroupId> group_ids;
  for (const auto& [group_id, group] : inventory.groups) {
    if (group->record.needs_confirmation() &&
        (request.all() || group->get_name() == name || contains_value(group->record.disks(), name))) {
      group_ids.push_back(group_id);
    }
  }
  std::vector<stored::Image> images;
  for (const auto& [image_name, image] : inventory.images) {
    if (image.record.needs_confirmation() && image.is_complete() && (request.all() || image_name == name)) {
      images.push_back(image.record);
    }
  }
  std::vector<stored::Snapshot> snapshots;
  for (const auto& [snapshot_name, snapshot] : inventory.snapshots) {
    if (snapshot.record.needs_confirmation() && (request.all() || snapshot_name == name)) {
      snapshots.push_back(snapshot.record);
    }
  }
  v1::RecordConfirmation confirmation;
  if (group_ids.empty() && images.empty() && snapshots.empty()) {
    co_return confirmation;
  }
  const Evidence evidence = co_await collect_evidence(term);
  for (const stored::Snapshot& snapshot : snapshots) {
    add_outcome(confirmation, "snapshot", snapshot.name(),
                co_await confirm_snapshot(term, snapshot, request.force()));
  }
  co_await run_for_each(std::move(group_ids), kMaxConcurrentCheckCount, [&](GroupId group_id) -> Task<> {
    if (const auto group = inventory.find_group(group_id)) {
      const Result<bool> outcome = co_await confirm_group(term, *group, evidence, request.force());
      add_outcome(confirmation, (*group)->get_kind(), (*group)->get_name(), outcome);
    }
  });
  for (const stored::Image& image : images) {
    add_outcome(confirmation, "image", image.name(),
                co_await confirm_image(term, image, evidence, request.force()));
  }
  term.unrecorded_readers.request_search();
  // `cluster status` names the unrecorded logs of the last scan, and a removal adds some.
  if (confirmation.removed_count() > 0) {
    co_await term.scanner.request_scan().wait();
  }
  co_return confirmation;
}

}  // namespace

void add_confirmation_methods(ApiRouter& router) { router.add_method("ConfirmRecords", confirm_records); }

}  // namespace handoff::controller
