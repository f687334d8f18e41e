#pragma once

// Reading the data of located extents.

#include "storage/engine/engine_state.h"

namespace handoff::engine {

// Reading a gap of this size costs as much as a second request.
inline constexpr uint64_t kMaxReadGap = 16 * kKiB;

// Splits `extent` at the block boundaries of the data log, where its checksums apply.
std::vector<StoredExtent> split_into_blocks(const StoredExtent& extent);

// Returns the verified data of each extent; an empty buffer for one without data. kUnavailable means that
// the location is outdated, and kCorruption that the data fails its checksum or is unreadable on a working
// device. A bulk class waits for its share of the device.
Task<std::vector<Result<Buffer>>> read_each_extent(
    EngineState& engine, std::span<const StoredExtent> extents,
    wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_GUEST);
// Like read_each_extent, but fails if any extent does or is lost. The device requests wait for `window`,
// which may be null.
Task<Result<ExtentData>> read_extent_data(EngineState& engine, std::span<const StoredExtent> extents,
                                          std::shared_ptr<flow::Window> window = nullptr);

}  // namespace handoff::engine
