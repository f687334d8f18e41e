#include "controller/vm/chain_check.h"

#include "controller/storage/stored_volumes.h"
#include "protocol/size_record.h"

namespace handoff::controller {
namespace {

Task<Result<bool>> has_recorded_contents(const TermContext& context, LogManager& logs, stored::Layer layer) {
  const stored::Volume& volume = layer.volume();
  if (co_await has_tombstone(context, LogId(volume.log_ids(0)))) {
    co_return false;
  }
  // The label of a merged layer names its former parent until the ReplacedChain ends.
  if (!layer.has_replaced() &&
      co_await has_unrecorded_parent(context, LogId(volume.log_ids(0)), LayerId(layer.id()))) {
    co_return false;
  }
  // A merge writes only what the child hides, until it has deleted that child.
  const LayerReferences& references = context.inventory.get_references(LayerId(layer.id()));
  if (references.snapshot_name.empty() && references.count_children() == 1 && references.disk_names.empty()) {
    co_return true;
  }
  for (int index = 0; index < volume.sealed_positions_size(); ++index) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await logs.probe_log(LogId(volume.log_ids(index))));
    if (repair::get_most_advanced_position(replies) > wire::decode_position(volume.sealed_positions(index))) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace

UnrecordedChains index_unrecorded_chains(const LogSearch& search) {
  UnrecordedChains chains;
  for (const auto& [log_id, log] : search.logs) {
    if (const stored::Disk& disk = log.label.disk(); disk.volume_generation() > 0) {
      stored::Disk& latest = chains.latest_disks[get_disk_id(disk)];
      latest = disk.volume_generation() > latest.volume_generation() ? disk : latest;
    }
  }
  return chains;
}

Result<> check_has_no_later_volume(const UnrecordedChains& chains, const stored::Disk& disk) {
  const auto latest = chains.latest_disks.find(get_disk_id(disk));
  if (latest != chains.latest_disks.end() && latest->second.volume_generation() > disk.volume_generation()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a later snapshot or revert has given disk {} another volume; --force removes the record, and "
        "'handoff storage export --volume-id {:016x}' saves the data",
        disk.name(), latest->second.volume().id());
  }
  return {};
}

Task<VolumeId> find_successor_id(LogManager& logs, stored::Disk disk) {
  const auto replies = co_await logs.probe_log(LogId(disk.volume().log_ids(0)));
  for (const repair::ReplicaReply& reply : replies.value_or(repair::ReplicaReplies())) {
    if (const wire::SizeRecord record = wire::decode_size_record(reply.response->state().metadata());
        record.sealed_volume_id() == disk.volume().id()) {
      co_return VolumeId(record.successor_volume_id());
    }
  }
  co_return VolumeId();
}

Task<Result<>> check_chain_is_current(const TermContext& context, LogManager& logs, LayerId layer_id) {
  std::vector<stored::Layer> unconfirmed;
  for (const Layer* layer : list_chain(context.inventory, layer_id)) {
    if (layer->record.needs_confirmation()) {
      unconfirmed.push_back(layer->record);
    }
  }
  for (const stored::Layer& layer : unconfirmed) {
    CO_ASSIGN_OR_RETURN(const bool is_current, co_await has_recorded_contents(context, logs, layer));
    if (!is_current) {
      co_return make_error(
          ErrorCode::kNotFound,
          "storage has merged, flattened or deleted the layer {:016x}; --force removes the record",
          layer.id());
    }
  }
  co_return {};
}

Task<Result<>> check_disk_chain_is_current(const TermContext& context, LogManager& logs, stored::Disk disk) {
  const auto make_outdated_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kNotFound,
                      "{}, and 'handoff storage export --volume-id {:016x}' saves the data of disk {}", cause,
                      disk.volume().id(), disk.name());
  };
  if (const VolumeId successor_id = co_await find_successor_id(logs, disk);
      successor_id != 0 && successor_id != disk.next_volume().id()) {
    co_return make_outdated_error(
        "a later snapshot has sealed the disk, and no server that is up has its next volume; --force removes "
        "the record");
  }
  if (co_await has_unrecorded_parent(context, LogId(disk.volume().log_ids(0)),
                                     VolumeId(disk.volume().id()))) {
    co_return make_outdated_error("storage has flattened the disk; --force removes the record");
  }
  Result<> chain = co_await check_chain_is_current(context, logs, LayerId(disk.parent_layer_id()));
  if (!chain && chain.error().code == ErrorCode::kNotFound) {
    co_return make_outdated_error(chain.error().message);
  }
  co_return chain;
}

void confirm_chain(Inventory& inventory, LayerId layer_id) {
  for (const Layer* layer : list_chain(inventory, layer_id)) {
    if (layer->record.needs_confirmation()) {
      inventory.edit_record(inventory.layers.at(layer->get_id()))->clear_needs_confirmation();
    }
  }
}

}  // namespace handoff::controller
