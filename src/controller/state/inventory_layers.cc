// The inventory's layers and snapshots, and the index of the references to layers.

#include "base/common/log.h"
#include "controller/state/layer_chain.h"
#include "protocol/limits.h"

namespace handoff::controller {

const LayerReferences& Inventory::get_references(LayerId layer_id) const {
  static const LayerReferences no_references;
  const auto entry = layer_references_.find(layer_id);
  return entry == layer_references_.end() ? no_references : entry->second;
}

void Inventory::edit_references(LayerId layer_id, const std::function<void(LayerReferences&)>& edit) {
  if (layer_id != 0) {
    edit(layer_references_[layer_id]);
    if (layer_references_.at(layer_id).is_empty()) {
      layer_references_.erase(layer_id);
    }
  }
}

void Inventory::notify_layer_changed(LayerId layer_id) {
  if (layer_id != 0 && layer_observer_) {
    layer_observer_(layer_id);
  }
}

void Inventory::set_disk_parent(Disk& disk, ChainParent parent) {
  if (parent == disk.indexed_parent) {
    return;
  }
  const std::string& name = disk.record.name();
  const ChainParent previous = std::exchange(disk.indexed_parent, parent);
  edit_references(previous.layer_id, [&](LayerReferences& references) { references.disk_names.erase(name); });
  edit_references(parent.layer_id, [&](LayerReferences& references) { references.disk_names.insert(name); });
  if (!previous.image_name.empty()) {
    images.at(previous.image_name).clone_names.erase(name);
  }
  if (!parent.image_name.empty()) {
    images.at(parent.image_name).clone_names.insert(name);
  }
  notify_layer_changed(previous.layer_id);
}

void Inventory::set_layer_parents(Layer& layer, ChainParent parent, ChainParent replaced_parent) {
  const LayerId id = layer.get_id();
  const ChainParent previous = std::exchange(layer.indexed_parent, parent);
  const ChainParent previous_replaced = std::exchange(layer.indexed_replaced_parent, replaced_parent);
  edit_references(previous.layer_id, [&](LayerReferences& references) { references.child_ids.erase(id); });
  edit_references(previous_replaced.layer_id,
                  [&](LayerReferences& references) { references.replacement_ids.erase(id); });
  edit_references(parent.layer_id, [&](LayerReferences& references) { references.child_ids.insert(id); });
  edit_references(replaced_parent.layer_id,
                  [&](LayerReferences& references) { references.replacement_ids.insert(id); });
  for (const std::string& name : {previous.image_name, previous_replaced.image_name}) {
    if (!name.empty()) {
      images.at(name).layer_ids.erase(id);
    }
  }
  for (const std::string& name : {parent.image_name, replaced_parent.image_name}) {
    if (!name.empty()) {
      images.at(name).layer_ids.insert(id);
    }
  }
  for (const LayerId changed_id : {id, previous.layer_id, previous_replaced.layer_id, parent.layer_id}) {
    notify_layer_changed(changed_id);
  }
}

void Inventory::save_entity(Layer& layer) {
  set_layer_parents(layer, get_chain_parent(layer.record), get_chain_parent(layer.record.replaced()));
  save_record(layer.record);
}

Result<> Inventory::insert_record(stored::Layer record) {
  RETURN_IF_ERROR(check_logs_exist(record.volume()));
  for (const std::string& name : {record.base_image(), record.replaced().base_image()}) {
    if (!name.empty()) {
      RETURN_IF_ERROR(find_image(name));
    }
  }
  Layer& layer = layers[LayerId(record.id())];
  layer.record_ = std::move(record);
  set_layer_parents(layer, get_chain_parent(layer.record), get_chain_parent(layer.record.replaced()));
  return {};
}

void Inventory::erase_layer(LayerId layer_id) {
  erase_record(layers.at(layer_id).record);
  remove_layer(layer_id);
}

void Inventory::remove_layer(LayerId layer_id) {
  set_layer_parents(layers.at(layer_id), {}, {});
  layers.erase(layer_id);
}

void Inventory::add_snapshot(stored::Snapshot record) {
  save_record(record);
  const Result<> insertion = insert_record(std::move(record));
  HANDOFF_CHECK(insertion, "{}", insertion.error().message);
}

Result<> Inventory::insert_record(stored::Snapshot record) {
  for (const stored::SnapshotDisk& disk : record.disks()) {
    edit_references(LayerId(disk.layer_id()),
                    [&](LayerReferences& references) { references.snapshot_name = record.name(); });
  }
  snapshots[record.name()].record_.Swap(&record);
  return {};
}

void Inventory::erase_snapshot(const std::string& name) {
  erase_record(snapshots.at(name).record);
  remove_snapshot(name);
}

void Inventory::remove_snapshot(const std::string& name) {
  const auto node = snapshots.extract(name);
  for (const stored::SnapshotDisk& disk : node.mapped().record.disks()) {
    edit_references(LayerId(disk.layer_id()),
                    [](LayerReferences& references) { references.snapshot_name.clear(); });
    notify_layer_changed(LayerId(disk.layer_id()));
  }
}

Result<> Inventory::check_chains() const {
  for (const auto& [layer_id, references] : layer_references_) {
    if (!layers.contains(layer_id)) {
      return make_error(ErrorCode::kCorruption, "a record refers to a layer without a record: layer_id={}",
                        layer_id);
    }
    if (!references.disk_names.empty() && std::ssize(list_chain(*this, layer_id)) > wire::kMaxLayerCount) {
      return make_error(ErrorCode::kCorruption, "a chain has more than {} layers: layer_id={}",
                        wire::kMaxLayerCount, layer_id);
    }
  }
  return {};
}

}  // namespace handoff::controller
