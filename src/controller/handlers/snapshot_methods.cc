// The methods for snapshots, and those that give a disk other layers.

#include "base/common/guards.h"
#include "base/common/log.h"
#include "base/common/names.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/group_limits.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/storage/volume_usage.h"
#include "protocol/domain_blockers.h"

namespace handoff::controller {
namespace {

constexpr Duration kChainReleaseTimeout = 10s;
constexpr Duration kChainReleasePollInterval = 5ms;
constexpr Duration kDiskGraphTimeout = 5s;

uint64_t count_clones(const Inventory& inventory, const Layer& layer) {
  return std::ranges::count_if(
      list_readers(inventory, layer.get_id()).disk_names, [&](const std::string& name) {
        return get_disk_id(inventory.disks.at(name).record) != layer.record.disk_id();
      });
}

v1::Snapshot describe_snapshot(const Inventory& inventory, const stored::Snapshot& record) {
  v1::Snapshot description;
  description.set_name(record.name());
  description.set_vm(record.vm());
  description.set_create_time_ns(record.create_time_ns());
  description.set_needs_confirmation(record.needs_confirmation());
  for (const stored::SnapshotDisk& disk : record.disks()) {
    const Layer& layer = inventory.layers.at(LayerId(disk.layer_id()));
    v1::SnapshotDisk& part = *description.add_disks();
    part.set_name(disk.name());
    part.set_size(layer.record.volume().size());
    part.set_clone_count(count_clones(inventory, layer));
    part.set_used_bytes(sum_used_bytes(inventory, list_charged_log_ids(inventory, layer.record)));
    description.set_used_bytes(description.used_bytes() + part.used_bytes());
    description.set_size(description.size() + part.size());
  }
  return description;
}

Task<> refresh_snapshot_usage(LeadershipTerm& term, std::string name) {
  if (const auto snapshot = resolve_snapshot(term.inventory, name)) {
    co_await term.usage.refresh_for_query(list_charged_log_ids(term.inventory, (*snapshot)->record));
  }
}

Result<> check_name_is_unused(const Inventory& inventory, const std::string& name) {
  RETURN_IF_ERROR(validate_name("snapshot", name));
  if (inventory.snapshots.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "snapshot {} already exists", name);
  }
  return {};
}

// After a snapshot, every write to the disk needs new space.
Result<> check_servers_have_space(const Inventory& inventory, const std::vector<std::string>& disk_names) {
  for (const std::string& name : disk_names) {
    const stored::Disk& disk = inventory.disks.at(name).record;
    for (const stored::Volume* volume : {&disk.volume(), &disk.next_volume()}) {
      for (const LogId log_id : decode_ids<LogId>(volume->log_ids())) {
        for (const ServerId server_id : inventory.logs.at(log_id).indexed_server_ids) {
          if (const StorageServer& server = inventory.servers.at(server_id);
              server.is_up() && server.record.status().is_full()) {
            return make_error(ErrorCode::kNoSpace,
                              "storage server {} is full, and a snapshot of disk {} would need more space",
                              server.get_name(), name);
          }
        }
      }
    }
  }
  return {};
}

int64_t count_overlay_logs(const Inventory& inventory, const std::vector<std::string>& disk_names) {
  int64_t log_count = 0;
  for (const std::string& name : disk_names) {
    log_count += inventory.disks.at(name).record.volume().log_ids_size();
  }
  return log_count;
}

// Waits for the end of a migration. Fails if the VM restarts meanwhile, which loses its unflushed writes. The
// seal would not show that after a takeover by a host of version 0.3.0.
Task<Result<GroupLock>> lock_between_migrations(LeadershipTerm& term, std::shared_ptr<Group> group) {
  const uint64_t restart_count = group->record.restart_count();
  while (true) {
    if (const std::shared_ptr<const v1::Migration> migration = group->migration) {
      co_await term.migrations.wait_for_outcome(migration, get_time() + kMaxWaitDuration);
      continue;
    }
    CO_ASSIGN_OR_RETURN(GroupLock lock, co_await term.groups.lock_migrating_group(group, kLockTimeout));
    if (group->record.restart_count() != restart_count) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "vm {} has restarted since the request, and may have lost unflushed writes",
                           group->get_name());
    }
    if (!group->migration) {
      co_return std::move(lock);
    }
  }
}

Task<Result<std::vector<std::string>>> select_disks(LeadershipTerm& term, Group& group,
                                                    const v1::CreateSnapshotRequest& request) {
  if (request.has_disk()) {
    CO_RETURN_IF_ERROR(check_group_has_disk(group, request.disk()));
    co_return std::vector{request.disk()};
  }
  CO_RETURN_IF_ERROR(co_await term.groups.check_disk_graph(group, kDiskGraphTimeout));
  // An overlay file above a handoff disk, as from `virsh snapshot-create-as`, has all of the later writes.
  for (const std::string& blocker : group.record.vm().qemu().domain().blockers()) {
    if (wire::is_disk_blocker(blocker)) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "a snapshot of vm {} could lack some of its writes, because {}; --disk takes a snapshot "
          "of one handoff disk",
          group.get_name(), blocker);
    }
  }
  if (group.record.disks().empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} has no disk", group.get_name());
  }
  co_return std::vector<std::string>(group.record.disks().begin(), group.record.disks().end());
}

void add_snapshot_record(LeadershipTerm& term, const v1::CreateSnapshotRequest& request,
                         CommandAttempt& attempt, const std::vector<LayerId>& layer_ids) {
  stored::Snapshot record;
  record.set_name(request.name());
  record.set_vm(request.vm());
  record.set_create_time_ns(term.context.get_wall_time_ns());
  record.set_command_id(attempt.get_record().status().id());
  record.set_admission_epoch(attempt.get_record().admission_epoch());
  for (const LayerId layer_id : layer_ids) {
    const auto layer = term.inventory.edit_record(term.inventory.layers.at(layer_id));
    layer->set_is_from_snapshot(true);
    stored::SnapshotDisk& disk = *record.add_disks();
    disk.set_name(layer->disk());
    disk.set_layer_id(layer_id);
  }
  term.inventory.add_snapshot(std::move(record));
  attempt.claim_volume(layer_ids.front());
}

// The LayerCollector repeats the seal. `cause` is the last known obstacle, or empty.
Result<v1::Snapshot> check_snapshot_is_complete(const Inventory& inventory, const std::string& name,
                                                const CommandAttempt& attempt, const std::string& cause) {
  const auto entry = inventory.snapshots.find(name);
  if (entry == inventory.snapshots.end() ||
      entry->second.record.command_id() != attempt.get_record().status().id()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot {} was not created, because it could lack acknowledged writes: {}", name,
                      cause.empty() ? "the owner of its disks was interrupted" : cause);
  }
  if (!is_complete(inventory, entry->second.record)) {
    return make_error(ErrorCode::kPending, "{}", cause.empty() ? "the disks are not sealed yet" : cause);
  }
  return describe_snapshot(inventory, entry->second.record);
}

Task<Result<v1::Snapshot>> create_snapshot(LeadershipTerm& term, const v1::CreateSnapshotRequest& request,
                                           CommandAttempt& attempt) {
  Inventory& inventory = term.inventory;
  if (attempt.is_continuation()) {
    co_return check_snapshot_is_complete(inventory, request.name(), attempt,
                                         attempt.get_record().status().reason());
  }
  CO_RETURN_IF_ERROR(check_name_is_unused(inventory, request.name()));
  if (request.source_case() == v1::CreateSnapshotRequest::SOURCE_NOT_SET) {
    co_return make_error(ErrorCode::kInvalidArgument, "a snapshot needs `disk` or `vm`");
  }
  CO_ASSIGN_OR_RETURN(const auto named, request.has_vm() ? inventory.find_vm(request.vm())
                                                         : inventory.find_disk_group(request.disk()));
  attempt.record_admission(*named);
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await lock_between_migrations(term, named));
  CO_RETURN_IF_ERROR(
      attempt.check_unclaimed(*group, [](const std::string& scope) { return scope != kPowerButtonScope; }));
  CO_ASSIGN_OR_RETURN(const auto disk_names, co_await select_disks(term, *group, request));
  CO_RETURN_IF_ERROR(check_servers_have_space(inventory, disk_names));
  CO_RETURN_IF_ERROR(check_group_fits(inventory, group->record, count_overlay_logs(inventory, disk_names)));
  Result<> result = co_await term.sealer.prepare_seal(*group, disk_names, kMaxSnapshotDepth);
  if (result) {
    result = check_name_is_unused(inventory, request.name());
  }
  if (result) {
    result = check_servers_have_space(inventory, disk_names);
  }
  if (!result) {
    term.sealer.delete_next_volumes(disk_names);
    // This command has changed nothing, so it need not wait for an earlier seal.
    co_return make_error(
        result.error().code == ErrorCode::kPending ? ErrorCode::kFailedPrecondition : result.error().code,
        "{}", result.error().message);
  }
  log_info("creating a snapshot: snapshot={} {}={}", request.name(), group->get_kind(), group->get_name());
  term.sealer.record_seal(
      *group, disk_names,
      std::bind_front(add_snapshot_record, std::ref(term), std::cref(request), std::ref(attempt)));
  result = co_await term.sealer.apply_seal(*group);
  // An overlay from just before the seal has frozen one disk earlier than the others.
  if (result && disk_names.size() > 1) {
    const auto confirmed_names = co_await select_disks(term, *group, request);
    if (!confirmed_names && check_snapshot_is_complete(inventory, request.name(), attempt, "")) {
      inventory.erase_snapshot(request.name());
      result = Failure(confirmed_names.error());
    }
  }
  if (const auto snapshot = resolve_snapshot(inventory, request.name())) {
    term.usage.refresh_after_seal(list_charged_log_ids(inventory, (*snapshot)->record));
  }
  co_await refresh_snapshot_usage(term, request.name());
  co_return check_snapshot_is_complete(inventory, request.name(), attempt,
                                       result ? "" : result.error().message);
}

Result<v1::SnapshotList> list_snapshots(LeadershipTerm& term, const v1::ListSnapshotsRequest& request) {
  v1::SnapshotList list;
  fill_page(term.inventory.snapshots, request.page_token(), list, [&](const Snapshot& snapshot) {
    const stored::Snapshot& record = snapshot.record;
    const bool is_match = (request.vm().empty() || record.vm() == request.vm()) &&
                          (request.disk().empty() || std::ranges::count(record.disks(), request.disk(),
                                                                        &stored::SnapshotDisk::name) > 0) &&
                          is_complete(term.inventory, record);
    return is_match ? &(*list.add_snapshots() = describe_snapshot(term.inventory, record)) : nullptr;
  });
  return list;
}

Task<Result<v1::Snapshot>> get_snapshot(LeadershipTerm& term, const v1::NameRequest& request) {
  co_await refresh_snapshot_usage(term, request.name());
  CO_ASSIGN_OR_RETURN(const Snapshot* const snapshot, resolve_snapshot(term.inventory, request.name()));
  co_return describe_snapshot(term.inventory, snapshot->record);
}

Result<wire::Empty> delete_snapshot(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Snapshot* const snapshot, resolve_snapshot(term.inventory, request.name()));
  // That command would otherwise be rejected.
  if (const auto command = term.inventory.commands.find(snapshot->record.command_id());
      command != term.inventory.commands.end() &&
      command->second.record.status().state() == v1::COMMAND_STATE_PENDING) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot {} is being created: see 'handoff command show {}'", request.name(),
                      command->first);
  }
  for (const stored::SnapshotDisk& disk : snapshot->record.disks()) {
    if (!term.inventory.layers.at(LayerId(disk.layer_id())).snapshot_pin.expired()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "snapshot {} is in use by an export; wait for that, or cancel it", request.name());
    }
  }
  term.inventory.erase_snapshot(request.name());
  return wire::Empty();
}

// Returns the snapshot's layer for `disk`: its own, or the one from which it was cloned.
Result<const Layer*> find_revert_layer(const Inventory& inventory, const stored::Disk& disk,
                                       const std::string& reference) {
  std::vector<const Layer*> candidates;
  if (reference.find('/') != std::string::npos) {
    ASSIGN_OR_RETURN(candidates.emplace_back(), resolve_snapshot_layer(inventory, reference));
  } else {
    ASSIGN_OR_RETURN(const Snapshot* const snapshot, resolve_snapshot(inventory, reference));
    for (const stored::SnapshotDisk& part : snapshot->record.disks()) {
      candidates.push_back(&inventory.layers.at(LayerId(part.layer_id())));
    }
  }
  const std::vector<const Layer*> chain = list_chain(inventory, disk);
  for (const Layer* layer : candidates) {
    if (layer->record.disk_id() == get_disk_id(disk) || contains_value(chain, layer)) {
      return layer;
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "snapshot {0} is not of disk {1}, nor is that a clone of it; 'handoff disk create NAME "
                    "--snapshot {0}' creates a disk with its data",
                    reference, disk.name());
}

Task<Result<>> check_disk_can_revert(LeadershipTerm& term, Group& group, const std::string& disk_name,
                                     const CommandAttempt& attempt) {
  CO_RETURN_IF_ERROR(check_group_has_disk(group, disk_name));
  CO_RETURN_IF_ERROR(check_vm_is_stopped(group, disk_name));
  CO_RETURN_IF_ERROR(co_await check_disk_is_detached(term, attempt, group));
  CO_RETURN_IF_ERROR(check_has_no_incoming_export(group));
  // No host may acquire the disk with its present volume afterwards.
  if (may_have_owner(group.record)) {
    CO_RETURN_IF_ERROR(co_await term.authority.force_detachment(group));
  }
  CO_RETURN_IF_ERROR(check_is_not_sealing(term.inventory, group));
  if (term.inventory.disks.at(disk_name).record.is_resizing()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is being resized", disk_name);
  }
  co_return {};
}

Task<Result<>> record_revert(LeadershipTerm& term, const v1::RevertDiskRequest& request,
                             CommandAttempt& attempt) {
  Inventory& inventory = term.inventory;
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await term.groups.lock_group(inventory.find_disk_group(request.name()), kShortLockTimeout));
  CO_RETURN_IF_ERROR(co_await check_disk_can_revert(term, *group, request.name(), attempt));
  Disk& disk = inventory.disks.at(request.name());
  CO_ASSIGN_OR_RETURN(const Layer* const layer,
                      find_revert_layer(inventory, disk.record, request.snapshot()));
  const uint64_t size = layer->record.volume().size();
  CO_RETURN_IF_ERROR(check_overcommit(term.context, size - std::min(size, disk.record.volume().size())));
  stored::Disk reverted = disk.record;
  replace_volume(reverted, layer->record.volume(), layer->get_id());
  if (const int64_t added_count =
          count_chain_logs(inventory, reverted) - count_chain_logs(inventory, disk.record);
      added_count > 0) {
    CO_RETURN_IF_ERROR(check_group_fits(inventory, group->record, added_count));
  }
  const auto batch = inventory.begin_batch();
  stored::Log prototype;
  prototype.set_disk(request.name());
  CO_ASSIGN_OR_RETURN(stored::Volume volume,
                      term.logs.allocate_volume(prototype, size, disk.record.volume().segment_size(),
                                                wire::kMaxLogsPerDisk, layer->record.volume()));
  attempt.claim_volume(VolumeId(volume.id()));
  term.logs.delete_disk_logs(disk);
  replace_volume(*inventory.edit_record(disk), std::move(volume),
                 is_guard_enabled("reverted_parent") ? layer->get_id() : LayerId());
  // This updates its demand.
  inventory.save_pending_changes(*group);
  log_info("reverted a disk: disk={} snapshot={}", request.name(), request.snapshot());
  co_return {};
}

Task<Result<v1::Disk>> revert_disk(LeadershipTerm& term, const v1::RevertDiskRequest& request,
                                   CommandAttempt& attempt) {
  if (!attempt.is_continuation()) {
    CO_RETURN_IF_ERROR(co_await record_revert(term, request, attempt));
  }
  const Disk* disk = term.inventory.find_disk(request.name()).value_or(nullptr);
  if (disk != nullptr && disk->record.volume().id() == attempt.get_claim().volume_id()) {
    if (const Result<> creation =
            co_await term.logs.create_logs(decode_ids<LogId>(disk->record.volume().log_ids()));
        !creation) {
      co_return make_pending_error(creation.error());
    }
  }
  // The revert has taken effect, even if a later command has deleted the disk.
  disk = term.inventory.find_disk(request.name()).value_or(nullptr);
  co_return disk != nullptr ? describe_disk(term.inventory, *disk) : v1::Disk();
}

bool has_unreleased_flattening(const Inventory& inventory, const stored::Disk& disk) {
  return std::ranges::any_of(list_chain(inventory, disk),
                             [](const Layer* layer) { return is_flattening(layer->record.replaced()); });
}

// It succeeds only once the base image can be deleted.
Task<Result<v1::Disk>> flatten_disk(LeadershipTerm& term, const v1::NameRequest& request,
                                    CommandAttempt& attempt) {
  Inventory& inventory = term.inventory;
  if (!attempt.is_continuation()) {
    CO_ASSIGN_OR_RETURN(const Disk* const disk, resolve_disk(inventory, request.name()));
    attempt.claim_volume(get_disk_id(disk->record));
  }
  CO_RETURN_IF_ERROR(
      co_await term.layer_copier.flatten_disk(request.name(), VolumeId(attempt.get_claim().volume_id())));
  for (const TimePoint deadline = get_time() + kChainReleaseTimeout; get_time() < deadline;) {
    CO_ASSIGN_OR_RETURN(const Disk* const disk, inventory.find_disk(request.name()));
    if (!has_unreleased_flattening(inventory, disk->record)) {
      co_return describe_disk(inventory, *disk);
    }
    co_await sleep_for(kChainReleasePollInterval);
  }
  co_return make_error(
      ErrorCode::kPending,
      "the data is copied, but an export or a host of disk {} or of a clone may still read the "
      "original",
      request.name());
}

}  // namespace

void add_snapshot_methods(ApiRouter& router) {
  router.add_method("CreateSnapshot", create_snapshot);
  router.add_method("ListSnapshots", list_snapshots);
  router.add_method("GetSnapshot", get_snapshot);
  router.add_method("DeleteSnapshot", delete_snapshot);
  router.add_method("RevertDisk", revert_disk);
  router.add_method("FlattenDisk", flatten_disk);
}

}  // namespace handoff::controller
