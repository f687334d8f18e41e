#pragma once

// The chains of sealed volumes below disks. docs/internals/protocol.md has the rules.

#include <vector>

#include "base/common/result.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

// Returns the layers, newest first, and then the base image.
std::vector<const VolumeLayout*> list_chain(const DiskLayout& disk);

// Returns nullptr unless an acquisition must seal the first layer.
const VolumeLayout* find_sealing_layer(const DiskLayout& disk);
bool has_sealing_layer(const GroupLayout& layout);
// Fails if it has one. Its blocks may still change, so only an owner may open such a layout.
Result<> check_layers_are_sealed(const GroupLayout& layout);

// Applies the default of DiskLayout.disk_id.
uint64_t get_disk_id(const DiskLayout& disk);

// Whether `next` has the overlay of `previous`, as its overlay or as its sealing layer. An owner that changes
// from one to the other then serves the same contents.
bool has_overlay_of(const DiskLayout& next, const DiskLayout& previous);

// Returns whether `other` describes the same disk with a higher chain_version, at most one seal apart.
bool has_newer_chain(const DiskLayout& other, const DiskLayout& disk);
// If so, replaces the volumes below the last one that either layout has as an overlay or a sealing layer, and
// returns true. It returns false if the other layout lacks that volume, or if the result would be too deep.
bool adopt_newer_chain(const DiskLayout& other, DiskLayout& disk);

}  // namespace handoff::wire
