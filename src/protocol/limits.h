#pragma once

// Constants on which hosts, storage servers and controllers must agree.

#include "base/common/clock.h"
#include "base/common/sizes.h"

namespace handoff::wire {

// Of each log.
inline constexpr size_t kReplicaCount = 3;

inline constexpr Duration kLeaseDuration = 3s;
inline constexpr Duration kHeartbeatInterval = 500ms;
// A holder stops serving this long before its lease ends, which covers a clock rate difference of 10%.
inline constexpr Duration kLeaseDriftMargin = 300ms;
inline constexpr Duration kReportInterval = 1s;
// After a report that no controller has accepted.
inline constexpr Duration kReportRetryInterval = 250ms;
// A command takes effect only within this time after the host status that it names.
inline constexpr Duration kCommandLifetime = 5s;

// The part of another machine's `duration` that has certainly not elapsed there, when it has elapsed here.
constexpr Duration subtract_drift_margin(Duration duration) { return duration - duration / 10; }

// Larger than a jumbo frame.
inline constexpr uint64_t kPathCheckSize = 10 * kKiB;

inline constexpr uint64_t kMaxRecordPayloadSize = 1 * kMiB;
inline constexpr uint64_t kMaxRecordExtentCount = 2048;
inline constexpr uint64_t kMaxMetadataSize = 16 * kKiB;
inline constexpr uint64_t kMaxLabelSize = 32 * kKiB;
inline constexpr uint64_t kMaxReadSize = 4 * kMiB;

inline constexpr uint64_t kSegmentAlignment = 4 * kMiB;
// Of a disk's overlay, and of each of its layers.
inline constexpr int kMaxLogsPerDisk = 8;
inline constexpr int kMaxLogsPerImage = 32;
inline constexpr int kMaxDisksPerGroup = 16;
// Of one disk's chain, without its base image.
inline constexpr int kMaxLayerCount = 128;
// Of the overlays and layers of one group's disks.
inline constexpr int kMaxGroupLogCount = 8192;
// An encoded StorageServer with the longest name and zone, and a DNS name of 253 characters.
inline constexpr uint64_t kMaxServerDescriptorSize = 432;
// Each log has a joint membership, its positions and its lost members. Beside the counted logs, a disk has
// those of its base image, and the new overlay of a seal that frees space.
inline constexpr uint64_t kMaxGroupLayoutSize =
    (kMaxGroupLogCount + kMaxDisksPerGroup * (kMaxLogsPerImage + kMaxLogsPerDisk) + 1) *
    (2 * kReplicaCount * kMaxServerDescriptorSize + 192);

// The load of a transfer in bytes, including the record header and index entry of each extent.
constexpr uint64_t compute_transfer_cost(uint64_t byte_count, uint64_t extent_count) {
  return kBlockSize + byte_count + extent_count * 256;
}

}  // namespace handoff::wire
