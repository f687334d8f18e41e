#pragma once

// The chains of sealed layers below disks and snapshots. docs/concepts/layers.md gives the rules.

#include "controller/state/inventory.h"

namespace handoff::controller {

// Leaves room in wire::kMaxLayerCount for the layers of merges and of a flattening.
inline constexpr int kMaxSnapshotDepth = 120;

// Returns the layer and its ancestors, newest first. It is empty for the ID 0.
std::vector<const Layer*> list_chain(const Inventory& inventory, LayerId layer_id);
inline std::vector<const Layer*> list_chain(const Inventory& inventory, const stored::Disk& disk) {
  return list_chain(inventory, LayerId(disk.parent_layer_id()));
}
// Returns the image at the end of the disk's chain, or an empty string.
const std::string& find_base_image(const Inventory& inventory, const stored::Disk& disk);
// Of the disk's volume and of its layers, without those of its base image.
std::vector<LogId> list_chain_log_ids(const Inventory& inventory, const stored::Disk& disk);

// Identifies the disk across seals and reverts.
inline VolumeId get_disk_id(const stored::Disk& disk) {
  return VolumeId(disk.initial_volume_id() != 0 ? disk.initial_volume_id() : disk.volume().id());
}
// Gives the disk an empty volume above parent_layer_id.
void replace_volume(stored::Disk& disk, stored::Volume volume, LayerId parent_layer_id);

// Returns the disk's previous volume if no acquisition is known to have sealed it, or nullptr.
const Layer* find_sealing_layer(const Inventory& inventory, const stored::Disk& disk);
bool is_sealing(const Inventory& inventory, const stored::Group& group);
// Fails while is_sealing holds.
Result<> check_is_not_sealing(const Inventory& inventory, const Group& group);
// `layout` is that of a holder after its acquisition. An incomplete snapshot is erased if unflushed writes
// were lost between the admission of its command and the seal of one of its layers.
void record_sealed_positions(Inventory& inventory, const wire::GroupLayout& layout);
// For a group whose unflushed writes may be lost. The layers are still sealed later.
void erase_incomplete_snapshots(Inventory& inventory, const stored::Group& group);
// Fails if a host that has the group would ignore layers.
Result<> check_hosts_support_layers(const Inventory& inventory, const Group& group);
// Such an export cannot follow a change of the disk's logs.
Result<> check_has_no_incoming_export(const Group& group);
// Returns the disk whose owner may append to the log, or nullptr.
const Disk* find_owning_disk(const Inventory& inventory, const stored::Log& log);

inline bool is_flattening(const stored::ReplacedChain& replaced) {
  return replaced.log_ids().empty() && get_chain_parent(replaced) != ChainParent();
}

// What reads a layer, directly or through other layers.
struct LayerReaders {
  // Includes the layer itself.
  std::vector<const Layer*> layers;
  std::set<std::string> disk_names;
};
// It includes those that may still read the layer through a stored::ReplacedChain.
LayerReaders list_readers(const Inventory& inventory, LayerId layer_id);
LayerReaders list_readers(const Inventory& inventory, const std::set<LayerId>& layer_ids);
// Returns "snapshot NAME" or "disk NAME" for one of the layer's readers, and prefers the nearest.
std::string describe_reader(const Inventory& inventory, LayerId layer_id);

// Whether all of its layers are sealed. Until then it only reserves its name.
bool is_complete(const Inventory& inventory, const stored::Snapshot& snapshot);
// Both fail for a snapshot that is incomplete or needs a confirmation. `reference` is "SNAPSHOT/DISK", or
// "SNAPSHOT" if that has one disk.
Result<const Snapshot*> resolve_snapshot(const Inventory& inventory, const std::string& name);
Result<const Layer*> resolve_snapshot_layer(const Inventory& inventory, const std::string& reference);

// While it exists, no log of a chain is deleted, and no merge of its layers starts. It may outlive the
// layers.
using ChainPin = std::vector<std::shared_ptr<void>>;
[[nodiscard]] ChainPin pin_layers(const Inventory& inventory, LayerId layer_id);
// For an export: the snapshot of layer_id cannot be deleted either.
[[nodiscard]] ChainPin pin_chain(const Inventory& inventory, LayerId layer_id);

}  // namespace handoff::controller
