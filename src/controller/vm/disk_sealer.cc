#include "controller/vm/disk_sealer.h"

#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/layer_writer.h"
#include "controller/vm/command_runner.h"

namespace handoff::controller {
namespace {

// The host first writes back the group's dirty data.
constexpr Duration kSealTimeout = 2min;

}  // namespace

DiskSealer::DiskSealer(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
                       GroupManager& groups)
    : context_(context), inventory_(context.inventory), logs_(logs), authority_(authority), groups_(groups) {
  // A failover may have interrupted record_seal.
  for (const auto& [layer_id, layer] : inventory_.layers) {
    assign_logs_to_layer(inventory_, layer.record.volume(), layer_id);
  }
}

Result<> DiskSealer::check_disks_can_be_sealed(const Group& group, const std::vector<std::string>& disk_names,
                                               int max_layer_count) const {
  RETURN_IF_ERROR(check_has_no_incoming_export(group));
  for (const std::string& name : group.record.disks()) {
    const stored::Disk& disk = inventory_.disks.at(name).record;
    if (disk.is_resizing()) {
      return make_error(ErrorCode::kFailedPrecondition, "disk {} is being resized", name);
    }
    if (const auto layer_count = std::ssize(list_chain(inventory_, disk));
        layer_count >= max_layer_count && contains_value(disk_names, name)) {
      return make_error(
          ErrorCode::kLimitExceeded,
          "disk {} has {} layers, and the limit is {}; delete some of its snapshots, flatten or delete the "
          "clones of its deleted ones, or flatten it if it is a clone",
          name, layer_count, max_layer_count);
    }
  }
  return check_hosts_support_layers(inventory_, group);
}

Task<Result<>> DiskSealer::prepare_seal(Group& group, std::vector<std::string> disk_names,
                                        int max_layer_count) {
  CO_RETURN_IF_ERROR(co_await groups_.check_owner_answers(group));
  CO_RETURN_IF_ERROR(co_await apply_seal(group));
  CO_RETURN_IF_ERROR(check_disks_can_be_sealed(group, disk_names, max_layer_count));
  // An unanswered open has a layout with the present volumes.
  if (group.record.has_owner() &&
      (group.record.has_unanswered_open() || !group.record.opening_host().empty())) {
    CO_RETURN_IF_ERROR(co_await groups_.confirm_owner(group));
  } else if (!group.record.has_owner() && may_have_owner(group.record)) {
    CO_RETURN_IF_ERROR(co_await authority_.force_detachment(group));
  }
  // After the seal, a failure to create the group's own logs could only leave the command pending.
  CO_RETURN_IF_ERROR(co_await authority_.create_missing_logs(group));
  Result<> creation = co_await create_next_volumes(disk_names);
  if (!creation) {
    delete_next_volumes(disk_names);
  }
  co_return creation;
}

Task<Result<>> DiskSealer::create_next_volumes(const std::vector<std::string>& disk_names) {
  delete_next_volumes(disk_names);
  std::vector<LogId> log_ids;
  for (const std::string& name : disk_names) {
    const auto batch = inventory_.begin_batch();
    Disk& disk = inventory_.disks.at(name);
    stored::Log prototype;
    prototype.set_disk(name);
    const stored::Volume& current = disk.record.volume();
    CO_ASSIGN_OR_RETURN(stored::Volume next,
                        logs_.allocate_volume(prototype, current.size(), current.segment_size(),
                                              wire::kMaxLogsPerDisk, current));
    std::ranges::copy(decode_ids<LogId>(next.log_ids()), std::back_inserter(log_ids));
    *inventory_.edit_record(disk)->mutable_next_volume() = std::move(next);
  }
  co_return co_await logs_.create_logs(std::move(log_ids));
}

void DiskSealer::delete_next_volumes(const std::vector<std::string>& disk_names) {
  for (const std::string& name : disk_names) {
    logs_.delete_next_volume(inventory_.disks.at(name));
  }
}

// The edits of the logs of 16 disks do not fit in one transaction.
void DiskSealer::record_seal(Group& group, const std::vector<std::string>& disk_names,
                             const std::function<void(const std::vector<LayerId>&)>& on_recorded) {
  if (may_have_owner(group.record)) {
    for (const std::string& name : disk_names) {
      for (const LogId log_id : decode_ids<LogId>(inventory_.disks.at(name).record.next_volume().log_ids())) {
        forget_known_end(*inventory_.edit_record(inventory_.logs.at(log_id)));
      }
    }
  }
  std::vector<LayerId> layer_ids;
  {
    const auto batch = inventory_.begin_batch();
    for (const std::string& name : disk_names) {
      Disk& disk = inventory_.disks.at(name);
      const LayerId layer_id = layer_ids.emplace_back(disk.record.volume().id());
      {
        const auto layer = inventory_.edit_record(inventory_.layers[layer_id]);
        layer->set_id(layer_id);
        *layer->mutable_volume() = disk.record.volume();
        set_chain_parent(*layer, get_chain_parent(disk.record));
        layer->set_disk_id(get_disk_id(disk.record));
        layer->set_disk(name);
        layer->set_create_time_ns(context_.get_wall_time_ns());
        layer->set_is_sealing(true);
        layer->set_is_resized(disk.record.initial_size() != 0);
      }
      replace_volume(*inventory_.edit_record(disk), disk.record.next_volume(), layer_id);
    }
    // This updates its demand.
    inventory_.save_pending_changes(group);
    if (on_recorded) {
      on_recorded(layer_ids);
    }
  }
  for (const LayerId layer_id : layer_ids) {
    assign_logs_to_layer(inventory_, inventory_.layers.at(layer_id).record.volume(), layer_id);
  }
}

Task<Result<>> DiskSealer::send_seal(Group& group) {
  if (!group.record.has_owner()) {
    CO_RETURN_IF_ERROR(co_await groups_.check_owner_answers(group));
  }
  if (!group.record.has_owner()) {
    const Result<> detachment = co_await authority_.force_detachment(group);
    co_return detachment ? detachment : make_pending_error(detachment.error());
  }
  const std::string host_name = group.record.owner().host();
  wire::SealDisksRequest request;
  *request.mutable_layout() = build_group_layout(inventory_, group.record);
  const auto response = co_await groups_.call_owner(group, wire::kSealDisks, request, kSealTimeout);
  if (response) {
    record_sealed_positions(inventory_, response->layout());
  }
  // The owner has a new epoch, or has lost the group.
  co_await groups_.refresh_group(group);
  if (!response && inventory_.hosts.at(host_name)->is_timed_out) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} {} is owned by host {}, which is down",
                         group.get_kind(), group.get_name(), host_name);
  }
  CO_RETURN_IF_ERROR(response);
  co_return {};
}

Task<Result<>> DiskSealer::apply_seal(Group& group) {
  if (!is_sealing(inventory_, group.record)) {
    co_return {};
  }
  const Result<> result = co_await send_seal(group);
  if (!result && result.error().code != ErrorCode::kPending) {
    erase_incomplete_snapshots(inventory_, group.record);
  }
  co_return result ? check_is_not_sealing(inventory_, group) : result;
}

}  // namespace handoff::controller
