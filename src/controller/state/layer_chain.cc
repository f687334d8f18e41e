#include "controller/state/layer_chain.h"

#include "base/common/names.h"
#include "controller/state/confirmation.h"
#include "controller/state/group_record.h"
#include "protocol/limits.h"

namespace handoff::controller {
namespace {

std::shared_ptr<void> share_pin(std::weak_ptr<void>& pin) {
  std::shared_ptr<void> shared = pin.expired() ? std::make_shared<bool>() : pin.lock();
  pin = shared;
  return shared;
}

void erase_snapshot_of_layer(Inventory& inventory, LayerId layer_id) {
  if (const std::string name = inventory.get_references(layer_id).snapshot_name; !name.empty()) {
    inventory.erase_snapshot(name);
  }
}

// Whether `layer` belongs to a snapshot, and unflushed writes were lost between its admission and its seal.
bool may_lack_writes(const Inventory& inventory, const stored::Group& group,
                     const wire::VolumeLayout& layer) {
  const auto snapshot =
      inventory.snapshots.find(inventory.get_references(LayerId(layer.volume_id())).snapshot_name);
  if (snapshot == inventory.snapshots.end()) {
    return false;
  }
  // A host of version 0.3.0 marks a seal without an epoch.
  const uint64_t loss_epoch =
      layer.is_sealed_after_takeover() ? kEpochWithoutOwner - 1 : group.last_loss_epoch();
  return loss_epoch > snapshot->second.record.admission_epoch();
}

}  // namespace

// The bound ends the cycle of a damaged record, which Inventory::finish_loading then reports.
std::vector<const Layer*> list_chain(const Inventory& inventory, LayerId layer_id) {
  std::vector<const Layer*> chain;
  for (auto entry = inventory.layers.find(layer_id);
       entry != inventory.layers.end() && std::ssize(chain) <= wire::kMaxLayerCount;
       entry = inventory.layers.find(LayerId(entry->second.record.parent_layer_id()))) {
    chain.push_back(&entry->second);
  }
  return chain;
}

const std::string& find_base_image(const Inventory& inventory, const stored::Disk& disk) {
  const std::vector<const Layer*> chain = list_chain(inventory, disk);
  return chain.empty() ? disk.base_image() : chain.back()->record.base_image();
}

std::vector<LogId> list_chain_log_ids(const Inventory& inventory, const stored::Disk& disk) {
  std::vector<LogId> log_ids = decode_ids<LogId>(disk.volume().log_ids());
  for (const Layer* layer : list_chain(inventory, disk)) {
    std::ranges::copy(decode_ids<LogId>(layer->record.volume().log_ids()), std::back_inserter(log_ids));
  }
  return log_ids;
}

void replace_volume(stored::Disk& disk, stored::Volume volume, LayerId parent_layer_id) {
  disk.set_initial_volume_id(get_disk_id(disk));
  disk.set_volume_generation(disk.volume_generation() + 1);
  *disk.mutable_volume() = std::move(volume);
  disk.set_parent_layer_id(parent_layer_id);
  disk.clear_base_image();
  disk.clear_initial_size();
  disk.clear_next_volume();
}

const Layer* find_sealing_layer(const Inventory& inventory, const stored::Disk& disk) {
  const auto entry = inventory.layers.find(LayerId(disk.parent_layer_id()));
  return entry != inventory.layers.end() && entry->second.record.is_sealing() ? &entry->second : nullptr;
}

bool is_sealing(const Inventory& inventory, const stored::Group& group) {
  return std::ranges::any_of(group.disks(), [&](const std::string& name) {
    return find_sealing_layer(inventory, inventory.disks.at(name).record) != nullptr;
  });
}

Result<> check_is_not_sealing(const Inventory& inventory, const Group& group) {
  if (is_sealing(inventory, group.record)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the creation or deletion of a snapshot is still switching {} {} to new logs; repeat the "
        "command later",
        group.get_kind(), group.get_name());
  }
  return {};
}

void record_sealed_positions(Inventory& inventory, const wire::GroupLayout& layout) {
  if (std::ranges::all_of(layout.disks(),
                          [](const wire::DiskLayout& disk) { return disk.layers().empty(); })) {
    return;
  }
  const auto batch = inventory.begin_batch();
  for (const wire::DiskLayout& disk : layout.disks()) {
    const auto entry = inventory.layers.find(LayerId(disk.layers().empty() ? 0 : disk.layers(0).volume_id()));
    if (entry == inventory.layers.end() || !entry->second.record.is_sealing()) {
      continue;
    }
    const wire::VolumeLayout& sealed = disk.layers(0);
    if (sealed.is_sealing() ||
        sealed.sealed_positions_size() != entry->second.record.volume().log_ids_size()) {
      continue;
    }
    Group& group = *inventory.groups.at(GroupId(layout.group_id()));
    if (sealed.last_loss_epoch() > group.record.last_loss_epoch()) {
      inventory.edit_record(group)->set_last_loss_epoch(sealed.last_loss_epoch());
    }
    if (may_lack_writes(inventory, group.record, sealed)) {
      erase_snapshot_of_layer(inventory, entry->first);
    }
    const auto record = inventory.edit_record(entry->second);
    *record->mutable_volume()->mutable_sealed_positions() = sealed.sealed_positions();
    record->clear_is_sealing();
    record->clear_is_resized();
  }
}

void erase_incomplete_snapshots(Inventory& inventory, const stored::Group& group) {
  for (const std::string& name : group.disks()) {
    if (const Layer* layer = find_sealing_layer(inventory, inventory.disks.at(name).record)) {
      erase_snapshot_of_layer(inventory, layer->get_id());
    }
  }
}

Result<> check_hosts_support_layers(const Inventory& inventory, const Group& group) {
  for (const std::string& name : group.hosts) {
    if (const Host& host = *inventory.hosts.at(name); !host.supports_layers()) {
      return make_error(ErrorCode::kFailedPrecondition, "{} {} is on host {}, which {}", group.get_kind(),
                        group.get_name(), name,
                        host.is_reporting() ? "runs version 0.2.0; upgrade it first" : "does not report");
    }
  }
  return {};
}

Result<> check_has_no_incoming_export(const Group& group) {
  const stored::Group& record = group.record;
  if (!record.incoming().empty() || !record.unanswered_incoming_hosts().empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} {} has an incoming export on host {}; transfer the disk or detach that export first",
        group.get_kind(), group.get_name(),
        record.incoming().empty() ? record.unanswered_incoming_hosts(0) : record.incoming(0).host());
  }
  return {};
}

const Disk* find_owning_disk(const Inventory& inventory, const stored::Log& log) {
  const auto layer = inventory.layers.find(LayerId(log.layer_id()));
  const bool is_sealing_log = layer != inventory.layers.end() && layer->second.record.is_sealing();
  const auto disk = inventory.disks.find(is_sealing_log ? layer->second.record.disk() : log.disk());
  return disk == inventory.disks.end() ? nullptr : &disk->second;
}

LayerReaders list_readers(const Inventory& inventory, LayerId layer_id) {
  return list_readers(inventory, std::set{layer_id});
}

// Visits the layers in the order of their distance.
LayerReaders list_readers(const Inventory& inventory, const std::set<LayerId>& layer_ids) {
  LayerReaders readers;
  std::set<LayerId> visited_ids;
  const auto add_layers = [&](const std::set<LayerId>& next_ids) {
    for (const LayerId layer_id : next_ids) {
      if (visited_ids.insert(layer_id).second) {
        readers.layers.push_back(&inventory.layers.at(layer_id));
      }
    }
  };
  add_layers(layer_ids);
  for (size_t index = 0; index < readers.layers.size(); ++index) {
    const LayerReferences& references = inventory.get_references(readers.layers[index]->get_id());
    readers.disk_names.insert(references.disk_names.begin(), references.disk_names.end());
    add_layers(references.child_ids);
    add_layers(references.replacement_ids);
  }
  return readers;
}

std::string describe_reader(const Inventory& inventory, LayerId layer_id) {
  if (!inventory.layers.contains(layer_id)) {
    return "a deleted snapshot";
  }
  for (const Layer* layer : list_readers(inventory, layer_id).layers) {
    const LayerReferences& references = inventory.get_references(layer->get_id());
    if (!references.snapshot_name.empty()) {
      return "snapshot " + references.snapshot_name;
    }
    if (!references.disk_names.empty()) {
      return "disk " + *references.disk_names.begin();
    }
  }
  return "a temporary layer of disk " + inventory.layers.at(layer_id).record.disk();
}

bool is_complete(const Inventory& inventory, const stored::Snapshot& snapshot) {
  return std::ranges::all_of(snapshot.disks(), [&](const stored::SnapshotDisk& disk) {
    return inventory.layers.at(LayerId(disk.layer_id())).is_sealed();
  });
}

Result<const Snapshot*> resolve_snapshot(const Inventory& inventory, const std::string& name) {
  const auto entry = inventory.snapshots.find(name);
  if (entry == inventory.snapshots.end()) {
    return make_error(ErrorCode::kNotFound, "snapshot {} does not exist", quote_text(name));
  }
  const stored::Snapshot& record = entry->second.record;
  RETURN_IF_ERROR(check_is_confirmed(record.needs_confirmation(), "snapshot", name));
  if (!is_complete(inventory, record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot {} is being created: see 'handoff command show {}'", name,
                      record.command_id());
  }
  return &entry->second;
}

Result<const Layer*> resolve_snapshot_layer(const Inventory& inventory, const std::string& reference) {
  const size_t separator = reference.find('/');
  ASSIGN_OR_RETURN(const Snapshot* const snapshot,
                   resolve_snapshot(inventory, reference.substr(0, separator)));
  const stored::Snapshot& record = snapshot->record;
  auto disk = record.disks().begin();
  if (separator != std::string::npos) {
    disk = std::ranges::find(record.disks(), reference.substr(separator + 1), &stored::SnapshotDisk::name);
    if (disk == record.disks().end()) {
      return make_error(ErrorCode::kNotFound, "snapshot {} has no disk {}", record.name(),
                        quote_text(reference.substr(separator + 1)));
    }
  } else if (record.disks_size() > 1) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot {0} has {1} disks; select one, such as {0}/{2}",
                      record.name(), record.disks_size(), disk->name());
  }
  return &inventory.layers.at(LayerId(disk->layer_id()));
}

ChainPin pin_layers(const Inventory& inventory, LayerId layer_id) {
  ChainPin pin;
  for (const Layer* layer : list_chain(inventory, layer_id)) {
    pin.push_back(share_pin(layer->chain_pin));
  }
  return pin;
}

ChainPin pin_chain(const Inventory& inventory, LayerId layer_id) {
  ChainPin pin = pin_layers(inventory, layer_id);
  if (!pin.empty()) {
    pin.push_back(share_pin(inventory.layers.at(layer_id).snapshot_pin));
  }
  return pin;
}

}  // namespace handoff::controller
