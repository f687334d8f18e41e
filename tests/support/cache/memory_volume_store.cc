#include "tests/support/cache/memory_volume_store.h"

#include <array>
#include <cstring>

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/common/scope_exit.h"
#include "protocol/extents.h"
#include "protocol/limits.h"

namespace handoff::cache {
namespace {

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

SectorWords make_sector(uint64_t offset, Version version) {
  SectorWords words;
  words.fill(version == 0 ? 0 : version * 0x9e3779b97f4a7c15 + offset);
  words[0] = version;
  return words;
}

auto make_interval(ByteRange range) {
  return boost::icl::interval<uint64_t>::right_open(range.offset, range.end());
}

}  // namespace

Buffer encode_sectors(ByteRange range, Version version) {
  Buffer data = Buffer::allocate(range.length);
  for (uint64_t position = 0; position < range.length; position += kSectorSize) {
    std::memcpy(data.data() + position, make_sector(range.offset + position, version).data(), kSectorSize);
  }
  return data;
}

std::vector<Version> decode_sectors(uint64_t offset, const Buffer& data) {
  std::vector<Version> versions;
  for (uint64_t position = 0; position < data.size(); position += kSectorSize) {
    SectorWords words;
    std::memcpy(words.data(), data.data() + position, kSectorSize);
    HANDOFF_CHECK(words == make_sector(offset + position, words[0]), "corrupt sector: offset={}",
                  offset + position);
    versions.push_back(words[0]);
  }
  return versions;
}

std::optional<Version> MemoryVolume::get_version(uint64_t offset) const {
  const auto entry = versions_.find(offset);
  return entry != versions_.end() ? std::optional(entry->second) : std::nullopt;
}

std::vector<Extent> MemoryVolume::get_extents(ByteRange range, size_t max_count) const {
  std::vector<Extent> extents;
  uint64_t offset = range.offset;
  const auto extend_to = [&](uint64_t end, ExtentKind kind) {
    if (end > offset && extents.size() < max_count) {
      extents.push_back({{offset, end - offset}, kind});
      offset = end;
    }
  };
  for (auto [entry, last] = versions_.equal_range(make_interval(range));
       entry != last && extents.size() < max_count; ++entry) {
    extend_to(entry->first.lower(), ExtentKind::kUnallocated);
    extend_to(std::min(entry->first.upper(), range.end()),
              entry->second == 0 ? ExtentKind::kZero : ExtentKind::kData);
  }
  extend_to(range.end(), ExtentKind::kUnallocated);
  return extents;
}

replication::VolumeContents MemoryVolume::get_contents(ByteRange range) const {
  std::vector<Extent> extents = get_extents(range);
  BufferList data;
  for (const Extent& extent : extents) {
    if (extent.kind == ExtentKind::kData) {
      data.push_back(encode_sectors(extent.range, *get_version(extent.range.offset)));
    }
  }
  return {std::move(extents), concatenate_buffers(data)};
}

void MemoryVolume::set_version(ByteRange range, Version version) {
  versions_.set({make_interval(range), version});
  changed_.add(make_interval(range));
}

void MemoryVolume::commit_record(size_t log_index, const std::vector<Extent>& extents, const Buffer& data) {
  ++positions_[log_index].sequence;
  uint64_t position = 0;
  for (const auto& [range, kind] : extents) {
    if (kind == ExtentKind::kZero) {
      set_version(range, 0);
      continue;
    }
    const std::vector<Version> versions = decode_sectors(range.offset, data.slice(position, range.length));
    position += range.length;
    for (size_t first = 0, end = 1; end <= versions.size(); ++end) {
      if (end == versions.size() || versions[end] != versions[first]) {
        set_version({range.offset + first * kSectorSize, (end - first) * kSectorSize}, versions[first]);
        first = end;
      }
    }
  }
}

wire::DiskDelta MemoryVolume::take_delta() {
  wire::DiskDelta delta;
  delta.set_is_everything_changed(!delta_start_);
  for (size_t log_index = 0; log_index < positions_.size(); ++log_index) {
    *delta.add_from() = wire::encode_position(delta_start_.value_or(positions_)[log_index]);
    *delta.add_to() = wire::encode_position(positions_[log_index]);
  }
  if (delta_start_) {
    for (const auto& interval : changed_) {
      wire::add_extent(*delta.mutable_changed(), {{interval.lower(), interval.upper() - interval.lower()}});
    }
  }
  changed_.clear();
  delta_start_ = positions_;
  return delta;
}

void CompletionControl::release_completions() {
  is_held_ = false;
  released_.notify_all();
}

Task<> CompletionControl::wait_for_completion() {
  co_await sleep_for(get_latency_());
  while (is_held_) {
    co_await released_.wait();
  }
}

MemoryVolumeStore::MemoryVolumeStore(MemoryVolume& volume)
    : read_floors(volume.get_geometry().log_count), volume_(volume), last_results_(read_floors.size()) {
  for (const auto& result : last_results_) {
    result.set_value({});
  }
}

void MemoryVolumeStore::check_read_range(ByteRange range) const {
  const uint64_t segment_size = get_geometry().segment_size;
  HANDOFF_CHECK(wire::validate_range(range, get_geometry().size) &&
                    range.offset / segment_size == (range.end() - 1) / segment_size,
                "range is invalid or crosses a segment: offset={} length={}", range.offset, range.length);
}

Task<Result<replication::VolumeContents>> MemoryVolumeStore::read(ByteRange range, wire::TrafficClass) {
  check_read_range(range);
  HANDOFF_CHECK(range.length <= wire::kMaxReadSize, "length={}", range.length);
  reads.push_back(range);
  replication::VolumeContents contents = volume_.get_contents(range);
  co_await read_control.wait_for_completion();
  if (is_deleted) {
    co_return make_error(ErrorCode::kNotFound, "the volume was deleted");
  }
  if (intersect_ranges(range, corrupt_range).length > 0) {
    co_return make_error(ErrorCode::kCorruption, "no intact copy: offset={}", corrupt_range.offset);
  }
  co_return contents;
}

Task<Result<std::vector<Extent>>> MemoryVolumeStore::read_allocation(ByteRange range) {
  // Small, so that tests receive prefixes.
  constexpr size_t kMaxExtentCount = 16;
  HANDOFF_CHECK(wire::validate_range(range, get_geometry().size), "invalid range: offset={} length={}",
                range.offset, range.length);
  ++allocation_read_count;
  std::vector<Extent> extents = volume_.get_extents(range, kMaxExtentCount);
  co_await read_control.wait_for_completion();
  co_return extents;
}

Task<Result<>> MemoryVolumeStore::check_free_space(size_t) {
  if (is_full) {
    co_return make_error(ErrorCode::kNoSpace, "the pool is full");
  }
  co_return {};
}

Task<Result<>> MemoryVolumeStore::wait_for_capacity(size_t log_index, uint64_t byte_count,
                                                    wire::TrafficClass traffic_class) {
  if (traffic_class == wire::TRAFFIC_CLASS_WRITEBACK) {
    while (loads_[log_index].in_flight_bytes >= bulk_window_size && !is_full) {
      co_await committed_.wait_until(get_time() + 100ms);
    }
    co_await bulk_capacity_control.wait_for_completion();
    if (bulk_bytes_per_second > 0) {
      co_await sleep_for(Duration(1s) * byte_count / bulk_bytes_per_second);
    }
  }
  co_return byte_count > 0 ? co_await check_free_space(log_index) : Result<>();
}

Duration MemoryVolumeStore::estimate_flush_latency(size_t log_index) const {
  const LogLoad& load = loads_[log_index];
  return std::max(load.last_latency, load.append_times.empty() ? 0s : get_time() - load.append_times.front());
}

Future<Result<>> MemoryVolumeStore::append(size_t log_index, std::vector<Extent> extents, BufferList data,
                                           wire::TrafficClass traffic_class) {
  const uint64_t size = get_total_size(data);
  HANDOFF_CHECK(!extents.empty() && extents.size() <= wire::kMaxRecordExtentCount &&
                    wire::decode_extents(wire::encode_extents(extents), get_geometry().size) &&
                    size == wire::get_payload_size(extents) && size <= wire::kMaxRecordPayloadSize,
                "invalid record: extent_count={} size={}", extents.size(), size);
  for (const auto& [range, kind] : extents) {
    HANDOFF_CHECK(get_geometry().get_log_index(range.offset) == log_index &&
                      get_geometry().get_log_index(range.end() - 1) == log_index,
                  "extent belongs to another log: offset={} log_index={}", range.offset, log_index);
  }
  appends.push_back({extents, traffic_class});
  loads_[log_index].append_times.push_back(get_time());
  loads_[log_index].in_flight_bytes += size;
  Future<Result<>> result;
  scope_.spawn([=, this, previous = std::exchange(last_results_[log_index], result)]() -> Task<> {
    co_await commit_control.wait_for_completion();
    std::ignore = co_await previous.wait();
    const ScopeExit end_append([&] {
      LogLoad& load = loads_[log_index];
      load.in_flight_bytes -= size;
      load.append_times.pop_front();
      committed_.notify_all();
    });
    if (!is_owner) {
      result.set_value(make_error(ErrorCode::kNotOwner, "ownership is lost"));
      co_return;
    }
    volume_.commit_record(log_index, extents, concatenate_buffers(data));
    co_await acknowledgement_control.wait_for_completion();
    loads_[log_index].last_latency = get_time() - loads_[log_index].append_times.front();
    result.set_value({});
  });
  return result;
}

}  // namespace handoff::cache
