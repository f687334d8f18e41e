#pragma once

// The value types of engine.h.

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/common/clock.h"
#include "base/common/extent.h"
#include "base/memory/buffer.h"
#include "base/metrics/histogram.h"
#include "protocol/position.h"
#include "protocol/storage.pb.h"
#include "storage/engine/data_log/device_model.h"
#include "storage/engine/data_log/device_space.h"
#include "storage/engine/data_log/device_users.h"

namespace handoff::engine {

// What the engines on one device know of each other.
struct DeviceActivity {
  DeviceModel model;
  DeviceSpace space;
  DeviceUsers users;
  // The batches, except for copies of local data, with a write that found more than the target queueing
  // delay.
  std::atomic<uint64_t> delayed_batch_count = 0;
};

struct EngineOptions {
  // Holds the data log's files, and nothing else. Created if it is missing.
  std::string directory;
  // The limit for the data logs of all engines that share device_activity. With 0, only the file system's
  // free space limits them.
  uint64_t capacity_bytes = 0;
  // A multiple of kBlockSize, at most 1 GiB. Segments start at 4 MiB and grow with the stored data.
  uint64_t max_segment_size = 64 * kMiB;
  // The sealed segments whose files stay open; at least 1. A read of another segment opens its file.
  size_t max_open_segment_count = 256;
  // The number of changed extents that starts an index update. A multiple of it causes backpressure.
  size_t checkpoint_extent_count = 16384;
  // Whether Engine::list_refused_logs names any log.
  bool limits_growth = true;
  std::shared_ptr<DeviceActivity> device_activity = std::make_shared<DeviceActivity>();
};

struct RecordHeader {
  wire::Position position;
  // Sorted, disjoint data and zero extents.
  std::vector<Extent> extents;
  std::optional<std::string> metadata;

  friend bool operator==(const RecordHeader&, const RecordHeader&) = default;
};

struct Record {
  RecordHeader header;
  // The concatenation of the data extents.
  Buffer payload;
};

struct LogState {
  static constexpr size_t kMaxEpochEndCount = 4096;

  std::string attributes;
  wire::Position applied;
  // The metadata value as of `applied`.
  std::string metadata;
  // tail[index] has the sequence applied.sequence + 1 + index.
  std::deque<std::shared_ptr<const RecordHeader>> tail;
  // The last applied position of each recent epoch before applied.epoch, in ascending order.
  std::vector<wire::Position> epoch_ends;

  wire::Position get_last_position() const { return tail.empty() ? applied : tail.back()->position; }
  // Returns the metadata value as of the last record.
  const std::string& get_last_metadata() const;
  // Returns null unless `sequence` is in the tail.
  const RecordHeader* find_record(Sequence sequence) const;
  // Moves `applied` and `metadata` past the first tail record. Precondition: the tail is not empty.
  void apply_first_record();
};

struct VersionedExtent {
  // The `epoch` of an extent whose sequence a forced recovery has lowered, so that no record has its data.
  static constexpr Epoch kNoRecordEpoch{UINT64_MAX};

  ByteRange range;
  ExtentKind kind = ExtentKind::kData;
  // The sequence of the record that wrote the extent; 0 if it is unallocated.
  Sequence sequence;
  // That record's epoch, which tells it from another branch's record with the same sequence. 0 if unknown.
  Epoch epoch{};

  // Ignores `epoch`, which an earlier release neither stores nor sends.
  friend bool operator==(const VersionedExtent& left, const VersionedExtent& right) {
    return left.range == right.range && left.kind == right.kind && left.sequence == right.sequence;
  }
};

struct ExtentData {
  // Sorted and disjoint.
  std::vector<VersionedExtent> extents;
  // The concatenation of the data extents.
  BufferList payload;
};

struct PageQuery {
  ByteRange range{0, kMaxDiskSize};
  // Extents up to this sequence are left out.
  Sequence after_sequence;
  // Kept between one block and kMaxRecordPayloadSize. With 0, only the index is read, and there is no
  // payload.
  uint64_t max_data_size = 0;
  // A bulk class waits for its share of the device.
  wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_REPAIR;
};

struct CorruptBlock {
  uint64_t offset = 0;
  // The CRC32C of the bytes that were written.
  uint32_t checksum = 0;
};

struct LogPage {
  // At most kMaxRecordExtentCount allocated extents. Data that fails its checksum is a lost extent.
  ExtentData data;
  // The end of the prefix of the range that the page covers. The prefix is not empty, but the page may be.
  uint64_t next_offset = 0;
  // The ranges of kBlockSize bytes that have failed their checksum, if no other extent shares that checksum.
  std::vector<CorruptBlock> corrupt_blocks;
};

struct LogExport {
  LogState state;
  // The records that follow state.applied.
  std::vector<Record> tail;
};

struct EngineStatistics {
  // Of the whole device: the configured capacity, or less if the file system has less.
  uint64_t capacity_bytes = 0;
  // Includes garbage that is not yet collected.
  uint64_t used_bytes = 0;
  // Referenced data, as of the last checkpoint.
  uint64_t live_bytes = 0;
  uint64_t log_count = 0;
  // In the index, as of the last checkpoint.
  uint64_t data_extent_count = 0;
  // For how long the device has not completed the current write to the data log, or 0.
  Duration pending_write_duration{};
  // The remaining fields are counters since the engine was opened.
  uint64_t appended_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t device_written_bytes = 0;
  uint64_t relocated_bytes = 0;
  uint64_t defragmented_bytes = 0;
  uint64_t checkpoint_count = 0;
  uint64_t checksum_error_count = 0;
  // That of DeviceActivity.
  uint64_t delayed_batch_count = 0;
  // Of the operations of each class: until the write of their batch starts, and from then until it completes.
  std::array<Histogram, wire::TrafficClass_ARRAYSIZE> queue_latencies{};
  std::array<Histogram, wire::TrafficClass_ARRAYSIZE> write_latencies{};
};

}  // namespace handoff::engine
