#include "protocol/layers.h"

#include <algorithm>

#include "protocol/limits.h"

namespace handoff::wire {
namespace {

// Returns how many layers lie above the chain of volume_id, or -1 unless that is the overlay or the first
// layer.
int count_layers_through(const DiskLayout& disk, uint64_t volume_id) {
  if (disk.overlay().volume_id() == volume_id) {
    return find_sealing_layer(disk) == nullptr ? 0 : -1;
  }
  return !disk.layers().empty() && disk.layers(0).volume_id() == volume_id ? 1 : -1;
}

}  // namespace

std::vector<const VolumeLayout*> list_chain(const DiskLayout& disk) {
  std::vector<const VolumeLayout*> chain;
  chain.reserve(disk.layers_size() + 1);
  for (const VolumeLayout& layer : disk.layers()) {
    chain.push_back(&layer);
  }
  if (disk.has_base()) {
    chain.push_back(&disk.base());
  }
  return chain;
}

const VolumeLayout* find_sealing_layer(const DiskLayout& disk) {
  return !disk.layers().empty() && disk.layers(0).is_sealing() ? &disk.layers(0) : nullptr;
}

bool has_sealing_layer(const GroupLayout& layout) {
  return std::ranges::any_of(layout.disks(),
                             [](const DiskLayout& disk) { return find_sealing_layer(disk) != nullptr; });
}

Result<> check_layers_are_sealed(const GroupLayout& layout) {
  if (has_sealing_layer(layout)) {
    return make_error(ErrorCode::kFailedPrecondition, "a snapshot of the disks is in progress: group_id={}",
                      layout.group_id());
  }
  return {};
}

uint64_t get_disk_id(const DiskLayout& disk) {
  return disk.disk_id() != 0 ? disk.disk_id() : disk.overlay().volume_id();
}

bool has_overlay_of(const DiskLayout& next, const DiskLayout& previous) {
  const VolumeLayout* sealing = find_sealing_layer(next);
  const uint64_t volume_id = previous.overlay().volume_id();
  return next.overlay().volume_id() == volume_id || (sealing != nullptr && sealing->volume_id() == volume_id);
}

bool has_newer_chain(const DiskLayout& other, const DiskLayout& disk) {
  return other.chain_version() > disk.chain_version() &&
         (has_overlay_of(other, disk) || has_overlay_of(disk, other));
}

bool adopt_newer_chain(const DiskLayout& other, DiskLayout& disk) {
  if (!has_newer_chain(other, disk)) {
    return false;
  }
  const VolumeLayout* sealing = find_sealing_layer(disk);
  sealing = sealing != nullptr ? sealing : find_sealing_layer(other);
  const uint64_t volume_id = (sealing != nullptr ? *sealing : disk.overlay()).volume_id();
  const int kept_count = count_layers_through(disk, volume_id);
  const int skipped_count = count_layers_through(other, volume_id);
  if (kept_count < 0 || skipped_count < 0 ||
      kept_count + other.layers_size() - skipped_count > kMaxLayerCount) {
    return false;
  }
  disk.mutable_layers()->DeleteSubrange(kept_count, disk.layers_size() - kept_count);
  disk.mutable_layers()->Add(other.layers().begin() + skipped_count, other.layers().end());
  disk.clear_base();
  if (other.has_base()) {
    *disk.mutable_base() = other.base();
  }
  disk.set_chain_version(other.chain_version());
  return true;
}

}  // namespace handoff::wire
