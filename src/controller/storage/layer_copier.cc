#include "controller/storage/layer_copier.h"

#include "base/common/guards.h"
#include "base/common/log.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/volume_export.h"
#include "controller/storage/volume_usage.h"

namespace handoff::controller {

// A flattening can give the child another parent, and a forced recovery can truncate either layer.
Result<> LayerCopier::check_parent_is_unchanged(const Layer& child, LayerId parent_id) const {
  if (child.record.parent_layer_id() != parent_id || child.record.has_replaced() ||
      inventory_.layers.at(parent_id).record.has_replaced()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the layer or its parent changed during their merge: layer_id={}", child.get_id());
  }
  return {};
}

// Precondition: the caller is inside a batch.
void LayerCopier::replace_layer_volume(Layer& child, const stored::Volume& volume,
                                       LayerId replaced_parent_id) {
  const Layer& parent = inventory_.layers.at(LayerId(child.record.parent_layer_id()));
  const uint64_t version = issue_chain_version(context_);
  assign_logs_to_layer(inventory_, volume, child.get_id());
  logs_.delete_log(LogId(child.record.writer_log_id()));
  const auto record = inventory_.edit_record(child);
  *record->mutable_replaced()->mutable_log_ids() = record->volume().log_ids();
  record->mutable_replaced()->set_parent_layer_id(replaced_parent_id);
  *record->mutable_volume() = volume;
  set_chain_parent(*record, get_chain_parent(parent.record));
  record->set_chain_version(version);
  record->clear_writer_log_id();
}

Task<Result<>> LayerCopier::check_merge_fits(const Layer& child, const Layer& parent, bool is_in_place) {
  const auto child_log_ids = decode_ids<LogId>(child.record.volume().log_ids());
  const auto parent_log_ids = decode_ids<LogId>(parent.record.volume().log_ids());
  std::vector<LogId> copied_log_ids = child_log_ids;
  if (!is_in_place) {
    std::ranges::copy(parent_log_ids, std::back_inserter(copied_log_ids));
  }
  co_await refresh_used_bytes(context_, copied_log_ids);
  co_return check_copy_fits(copied_log_ids, parent_log_ids);
}

// A merge may take half of a server's free space. The parent's servers stand in for those of new logs.
Result<> LayerCopier::check_copy_fits(const std::vector<LogId>& copied_log_ids,
                                      const std::vector<LogId>& parent_log_ids) const {
  std::map<ServerId, uint64_t> added_bytes;
  for (size_t index = 0; index < copied_log_ids.size(); ++index) {
    for (const ServerId server_id :
         inventory_.logs.at(parent_log_ids[index % parent_log_ids.size()]).indexed_server_ids) {
      added_bytes[server_id] += sum_used_bytes(inventory_, {copied_log_ids[index]});
    }
  }
  for (const auto& [server_id, byte_count] : added_bytes) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (const wire::StorageStatus& status = server.record.status();
        server.is_up() && byte_count > 0 &&
        (status.is_full() || server.get_live_bytes() + 2 * byte_count > status.capacity_bytes())) {
      return make_error(ErrorCode::kNoSpace, "storage server {} lacks the space for a merge: added_bytes={}",
                        server.get_name(), byte_count);
    }
  }
  return {};
}

// After the seal, the first overwrite of each block of disk_volume needs new space, which a full server
// refuses. The merge frees at most the parent's data.
Task<Result<>> LayerCopier::check_seal_frees_space(stored::Volume disk_volume, stored::Volume parent) {
  const auto disk_log_ids = decode_ids<LogId>(disk_volume.log_ids());
  const auto parent_log_ids = decode_ids<LogId>(parent.log_ids());
  std::vector<LogId> log_ids = disk_log_ids;
  std::ranges::copy(parent_log_ids, std::back_inserter(log_ids));
  co_await refresh_used_bytes(context_, log_ids);
  if (!std::ranges::all_of(log_ids, [&](LogId log_id) { return inventory_.logs.contains(log_id); })) {
    co_return make_error(ErrorCode::kUnavailable, "the disk was reverted or deleted: volume_id={}",
                         disk_volume.id());
  }
  if (2 * sum_used_bytes(inventory_, parent_log_ids) >= sum_used_bytes(inventory_, disk_log_ids)) {
    co_return {};
  }
  co_return check_copy_fits(disk_log_ids, parent_log_ids);
}

// That frees as much as the merge would, and a full server accepts it. No reader sees a difference, so the
// parent keeps its volume ID.
Task<Result<>> LayerCopier::discard_hidden_data(const wire::VolumeLayout& child, Layer& parent) {
  if (discarded_volume_ids_.contains(VolumeId(child.volume_id()))) {
    co_return {};
  }
  const uint64_t size = parent.record.volume().size();
  CO_ASSIGN_OR_RETURN(const stored::Volume volume,
                      co_await writer_.append_to_layer(
                          parent, size, read_allocation_as_zeros(context_.storage_pool, child, size)));
  discarded_volume_ids_.emplace(child.volume_id());
  const auto record = inventory_.edit_record(parent);
  *record->mutable_volume()->mutable_sealed_positions() = volume.sealed_positions();
  record->clear_writer_log_id();
  co_return {};
}

Task<Result<>> LayerCopier::merge_with_parent(Layer& child) {
  const LayerId parent_id{child.record.parent_layer_id()};
  Layer& parent = inventory_.layers.at(parent_id);
  const ChainPin pin = pin_layers(inventory_, child.get_id());
  const wire::DiskLayout source = build_layer_layout(inventory_, child);
  co_await inventory_.sync();
  TaskScope layout_updates;
  layout_updates.spawn(update_chain_layout(context_, logs_, source));
  const uint64_t size = source.overlay().size();
  // The usual case copies only the child. After a resize, the parent may lack logs for it.
  const bool is_in_place = source.overlay().logs_size() == parent.record.volume().log_ids_size();
  if (const Result<> space = co_await check_merge_fits(child, parent, is_in_place); !space) {
    CO_RETURN_IF_ERROR(co_await discard_hidden_data(source.overlay(), parent));
    co_return space;
  }
  discarded_volume_ids_.erase(VolumeId(source.overlay().volume_id()));
  if (is_in_place) {
    CO_ASSIGN_OR_RETURN(
        const stored::Volume volume,
        co_await writer_.append_to_layer(parent, size,
                                         read_merged_extents(context_.storage_pool, read_slots_, source, 1)));
    CO_RETURN_IF_ERROR(check_parent_is_unchanged(child, parent_id));
    const auto batch = inventory_.begin_batch();
    replace_layer_volume(child, volume, LayerId());
    inventory_.erase_layer(parent_id);
  } else {
    stored::Layer prototype;
    prototype.set_disk(child.record.disk());
    *prototype.mutable_volume() = child.record.volume();
    const auto take_volume = [&](Layer& copy) -> Result<> {
      RETURN_IF_ERROR(check_parent_is_unchanged(child, parent_id));
      replace_layer_volume(child, copy.record.volume(), parent_id);
      inventory_.erase_layer(copy.get_id());
      return {};
    };
    CO_RETURN_IF_ERROR(co_await writer_.write_layer(
        std::move(prototype), size, read_merged_extents(context_.storage_pool, read_slots_, source, 2),
        take_volume));
  }
  log_info("merged a layer with its parent: disk={} layer_id={} parent_id={}", child.record.disk(),
           child.get_id(), parent_id);
  co_return {};
}

Result<LayerCopier::ChainRoot> LayerCopier::find_chain_root(const std::string& disk_name, VolumeId disk_id) {
  ChainRoot root{.disk = inventory_.find_disk(disk_name).value_or(nullptr)};
  if (root.disk == nullptr || get_disk_id(root.disk->record) != disk_id) {
    return make_error(ErrorCode::kNotFound, "disk {} was deleted during its flattening", disk_name);
  }
  root.parent = get_chain_parent(root.disk->record);
  for (const Layer* layer : list_chain(inventory_, root.disk->record)) {
    if (layer->record.disk_id() != disk_id) {
      break;
    }
    root.layer = &inventory_.layers.at(layer->get_id());
    root.parent = get_chain_parent(layer->record);
  }
  if (root.parent != ChainParent()) {
    RETURN_IF_ERROR(check_hosts_support_layers(inventory_, *inventory_.groups.at(root.disk->group_id)));
  }
  return root;
}

Task<Result<>> LayerCopier::flatten_disk(std::string disk_name, VolumeId disk_id) {
  CO_ASSIGN_OR_RETURN(const ChainRoot initial, find_chain_root(disk_name, disk_id));
  const ChainParent& parent = initial.parent;
  if (parent == ChainParent()) {
    co_return {};
  }
  const ChainPin pin = pin_layers(inventory_, LayerId(initial.disk->record.parent_layer_id()));
  wire::DiskLayout source;
  if (parent.layer_id != 0) {
    source = build_layer_layout(inventory_, inventory_.layers.at(parent.layer_id));
  } else {
    *source.mutable_overlay() =
        build_volume_layout(inventory_, inventory_.images.at(parent.image_name).record.volume());
  }
  co_await inventory_.sync();
  TaskScope layout_updates;
  layout_updates.spawn(update_chain_layout(context_, logs_, source));
  const auto insert_copy = [&](Layer& copy) -> Result<> {
    ASSIGN_OR_RETURN(const ChainRoot root, find_chain_root(disk_name, disk_id));
    if (root.parent != parent) {
      return make_error(ErrorCode::kPending, "the layers of disk {} changed during the copy", disk_name);
    }
    {
      const uint64_t version = issue_chain_version(context_);
      const auto record = inventory_.edit_record(copy);
      record->set_chain_version(version);
      set_chain_parent(*record->mutable_replaced(), parent);
    }
    if (root.layer != nullptr) {
      set_chain_parent(*inventory_.edit_record(*root.layer), {.layer_id = copy.get_id()});
    } else {
      set_chain_parent(*inventory_.edit_record(*root.disk), {.layer_id = copy.get_id()});
    }
    // This updates its demand.
    inventory_.save_pending_changes(*inventory_.groups.at(root.disk->group_id));
    log_info("flattened a disk: disk={} layer_id={}", disk_name, copy.get_id());
    return {};
  };
  stored::Layer prototype;
  prototype.set_disk(disk_name);
  prototype.set_disk_id(disk_id);
  const uint64_t size = source.overlay().size();
  co_return co_await writer_.write_layer(
      std::move(prototype), size,
      read_ranges(context_.storage_pool, read_slots_, source,
                  {{0, is_guard_enabled("flattened_data") ? size : kSectorSize}}),
      insert_copy);
}

}  // namespace handoff::controller
