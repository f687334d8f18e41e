#pragma once

#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <deque>
#include <functional>

#include "replication/volume_store.h"

namespace handoff::cache {

// Identifies the contents of a sector. Version 0 is a sector of zeros.
using Version = uint64_t;

// The bytes depend on the version and the offset, so misplaced and torn data is detected.
Buffer encode_sectors(ByteRange range, Version version);
// Returns the version of each sector. Aborts on a sector that encode_sectors did not produce for its offset.
std::vector<Version> decode_sectors(uint64_t offset, const Buffer& data);

// The committed state of a volume, shared by the stores of all hosts.
class MemoryVolume {
 public:
  explicit MemoryVolume(const replication::VolumeGeometry& geometry)
      : geometry_(geometry), positions_(geometry.log_count) {}

  const replication::VolumeGeometry& get_geometry() const { return geometry_; }
  // Returns nullopt for an unallocated sector.
  std::optional<Version> get_version(uint64_t offset) const;
  std::vector<Extent> get_extents(ByteRange range, size_t max_count = SIZE_MAX) const;
  replication::VolumeContents get_contents(ByteRange range) const;
  void set_version(ByteRange range, Version version);
  void commit_record(size_t log_index, const std::vector<Extent>& extents, const Buffer& data);
  wire::DiskDelta take_delta();
  void stop_change_tracking() { delta_start_.reset(); }

 private:
  replication::VolumeGeometry geometry_;
  boost::icl::interval_map<uint64_t, Version, boost::icl::partial_enricher> versions_;
  std::vector<wire::Position> positions_;
  std::optional<std::vector<wire::Position>> delta_start_;
  boost::icl::interval_set<uint64_t> changed_;
};

// Controls when the operations of one kind complete.
class CompletionControl {
 public:
  void hold_completions() { is_held_ = true; }
  void release_completions();
  void set_latency(std::function<Duration()> get_latency) { get_latency_ = std::move(get_latency); }
  Task<> wait_for_completion();

 private:
  bool is_held_ = false;
  std::function<Duration()> get_latency_ = [] { return 500us; };
  Condition released_;
};

// One host's access to a MemoryVolume. It checks the preconditions of VolumeStore. A read returns the state
// at the time of its call, which is the oldest that the contract permits.
class MemoryVolumeStore final : public replication::VolumeStore {
 public:
  struct Append {
    std::vector<Extent> extents;
    wire::TrafficClass traffic_class;
  };

  explicit MemoryVolumeStore(MemoryVolume& volume);

  const replication::VolumeGeometry& get_geometry() const override { return volume_.get_geometry(); }
  Task<Result<replication::VolumeContents>> read(ByteRange range, wire::TrafficClass traffic_class) override;
  Task<Result<std::vector<Extent>>> read_allocation(ByteRange range) override;
  Task<Result<>> check_free_space(size_t log_index) override;
  Task<Result<>> wait_for_capacity(size_t log_index, uint64_t byte_count,
                                   wire::TrafficClass traffic_class) override;
  Future<Result<>> append(size_t log_index, std::vector<Extent> extents, BufferList data,
                          wire::TrafficClass traffic_class) override;
  void set_bulk_route(replication::PayloadRoute /*route*/) override {}
  void set_flush_route(replication::PayloadRoute /*route*/) override {}
  void raise_priority(size_t, wire::TrafficClass traffic_class) override {
    raised_classes.push_back(traffic_class);
  }
  uint64_t get_record_size(size_t, wire::TrafficClass traffic_class) const override {
    return traffic_class == wire::TRAFFIC_CLASS_WRITEBACK ? bulk_record_size : kMiB;
  }
  Duration estimate_flush_latency(size_t log_index) const override;
  wire::DiskDelta take_delta() override { return volume_.take_delta(); }
  void stop_change_tracking() override { volume_.stop_change_tracking(); }
  void raise_read_floor(size_t log_index, wire::Position floor) override {
    read_floors.at(log_index) = floor;
  }

  CompletionControl read_control;
  CompletionControl bulk_capacity_control;
  CompletionControl commit_control;
  // Applies between a commit and the completion of its future.
  CompletionControl acknowledgement_control;
  // 0 is unlimited.
  uint64_t bulk_bytes_per_second = 0;
  bool is_full = false;
  uint64_t bulk_record_size = 128 * kKiB;
  // Bulk appends wait while a log has this much in flight.
  uint64_t bulk_window_size = kMiB;
  bool is_owner = true;
  // A read that overlaps it fails with kCorruption.
  ByteRange corrupt_range{};
  // Reads of data fail with kNotFound.
  bool is_deleted = false;

  std::vector<ByteRange> reads;
  size_t allocation_read_count = 0;
  std::vector<Append> appends;
  std::vector<wire::TrafficClass> raised_classes;
  std::vector<wire::Position> read_floors;

 private:
  struct LogLoad {
    std::deque<TimePoint> append_times;
    uint64_t in_flight_bytes = 0;
    Duration last_latency{};
  };

  void check_read_range(ByteRange range) const;

  MemoryVolume& volume_;
  std::vector<Future<Result<>>> last_results_;
  std::vector<LogLoad> loads_{last_results_.size()};
  Condition committed_;
  TaskScope scope_;
};

}  // namespace handoff::cache
