#include "tests/support/fleet/disk_oracle.h"

#include <array>
#include <cstring>
#include <utility>

namespace handoff::sim {
namespace {

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

constexpr size_t kVersionWordIndex = 2;
constexpr size_t kHeaderWordCount = 3;

// Version 0 is the base image, which is the same for every disk.
SectorWords encode_sector(uint64_t disk_id, uint64_t offset, uint64_t version) {
  SectorWords words{version == 0 ? 0 : disk_id, offset, version};
  const uint64_t step = (((words[0] << 56) ^ (version << 40) ^ offset) | 1) * 0x9e3779b97f4a7c15;
  for (size_t index = kHeaderWordCount; index < words.size(); ++index) {
    words[index] = step * index;
  }
  return words;
}

Buffer encode_sectors(uint64_t disk_id, uint64_t offset, const std::vector<uint32_t>& versions) {
  Buffer data = Buffer::allocate(versions.size() * kSectorSize);
  for (size_t index = 0; index < versions.size(); ++index) {
    const SectorWords words = encode_sector(disk_id, offset + index * kSectorSize, versions[index]);
    std::memcpy(data.data() + index * kSectorSize, words.data(), kSectorSize);
  }
  return data;
}

}  // namespace

Buffer generate_image_data(ByteRange range) {
  return encode_sectors(0, range.offset, std::vector<uint32_t>(range.length / kSectorSize));
}

uint64_t DiskOracle::generate_instant() {
  static thread_local uint64_t last_instant = 0;
  return ++last_instant;
}

void DiskOracle::record_boot() {
  ++boot_index_;
  acknowledgements_.clear();
  flushed_acknowledgement_count_ = 0;
  for (auto& [offset, sector] : sectors_) {
    for (const ByteRange range : lossy_ranges_) {
      if (offset >= range.offset && offset < range.end() &&
          sector.durable_version > sector.replicated_version) {
        sector.abandoned_version = std::exchange(sector.durable_version, sector.replicated_version);
      }
    }
    sector.acknowledged_version = sector.durable_version;
  }
  end_permitted_loss();
}

void DiskOracle::record_full_replication() {
  for (auto& [offset, sector] : sectors_) {
    sector.replicated_version = sector.durable_version;
  }
}

void DiskOracle::record_replacement() {
  replaced_boot_index_ = boot_index_;
  has_base_image_ = false;
  for (auto& [offset, sector] : sectors_) {
    replace_contents(sector, std::nullopt);
  }
}

void DiskOracle::record_restored_data(uint64_t offset, std::string_view data) {
  for (size_t position = 0; position < data.size(); position += kSectorSize) {
    replace_contents(get_sector(offset + position),
                     decode_contents(offset + position, data.data() + position).value());
  }
}

void DiskOracle::replace_contents(Sector& sector, Contents contents) const {
  sector.durable_version = sector.acknowledged_version = sector.versions.size();
  sector.versions.push_back({.boot_index = boot_index_, .contents = contents});
}

DiskOracle::Request DiskOracle::begin_write(ByteRange range, bool is_discard) {
  Request write{range};
  const InstantBounds bounds{.earliest = generate_instant()};
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
    Sector& sector = get_sector(offset);
    write.versions.push_back(sector.versions.size());
    sector.versions.push_back({.boot_index = boot_index_,
                               .contents = is_discard ? Contents() : Origin{disk_id_, write.versions.back()},
                               .is_excluded = replaced_boot_index_ == boot_index_,
                               .write_bounds = bounds});
  }
  return write;
}

Buffer DiskOracle::generate_data(const Request& write) const {
  return encode_sectors(disk_id_, write.range.offset, write.versions);
}

void DiskOracle::complete_write(const Request& write, bool force_unit_access) {
  for (size_t index = 0; index < write.versions.size(); ++index) {
    Sector& sector = get_sector(write.range.offset + index * kSectorSize);
    sector.acknowledged_version = write.versions[index];
    sector.versions[write.versions[index]].write_bounds.latest = generate_instant();
    if (force_unit_access) {
      sector.durable_version = write.versions[index];
    } else {
      acknowledgements_.emplace_back(&sector, write.versions[index]);
    }
  }
}

void DiskOracle::complete_flush(size_t acknowledgement_count) {
  for (; flushed_acknowledgement_count_ < acknowledgement_count; ++flushed_acknowledgement_count_) {
    const auto& [sector, version] = acknowledgements_[flushed_acknowledgement_count_];
    sector->durable_version = std::max(sector->durable_version, version);
  }
}

DiskOracle::Request DiskOracle::begin_read(ByteRange range) {
  Request read{range};
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
    read.versions.push_back(get_sector(offset).acknowledged_version);
  }
  return read;
}

Result<> DiskOracle::complete_read(const Request& read, const Buffer& data) {
  for (size_t index = 0; index < read.versions.size(); ++index) {
    const uint64_t offset = read.range.offset + index * kSectorSize;
    ASSIGN_OR_RETURN(const Contents observed, decode_contents(offset, data.data() + index * kSectorSize));
    RETURN_IF_ERROR(check_sector(offset, read.versions[index], observed));
  }
  return {};
}

Result<DiskOracle::Contents> DiskOracle::decode_contents(uint64_t offset, const void* data) const {
  SectorWords words{};
  std::memcpy(words.data(), data, kSectorSize);
  const Contents contents = words == SectorWords{} ? Contents() : Origin{words[0], words[kVersionWordIndex]};
  if (contents && words != encode_sector(contents->disk_id, offset, contents->version)) {
    return make_error(ErrorCode::kCorruption,
                      "read returned bytes that no owner wrote: disk_id={} offset={} header={:x},{:x},{:x}",
                      disk_id_, offset, words[0], words[1], words[2]);
  }
  return contents;
}

std::string DiskOracle::format_contents(Contents contents) {
  return contents ? fmt::format("{} origin_disk_id={}", contents->version, contents->disk_id) : "zeros";
}

DiskOracle::Request DiskOracle::begin_snapshot(ByteRange range) {
  Request snapshot{.range = range, .boot_index = boot_index_};
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
    snapshot.versions.push_back(get_sector(offset).durable_version);
  }
  return snapshot;
}

Result<> DiskOracle::complete_snapshot(const Request& snapshot, const Buffer& data, InstantBounds& bounds) {
  const uint64_t end_instant = bounds.latest;
  for (size_t index = 0; index < snapshot.versions.size(); ++index) {
    const uint64_t offset = snapshot.range.offset + index * kSectorSize;
    ASSIGN_OR_RETURN(const Contents observed, decode_contents(offset, data.data() + index * kSectorSize));
    const std::vector<Version>& versions = get_sector(offset).versions;
    // Several discards match zeros. The snapshot follows the first, and precedes the write after the last.
    std::optional<InstantBounds> sector_bounds;
    for (size_t number = snapshot.versions[index]; number < versions.size(); ++number) {
      const Version& version = versions[number];
      if (version.contents == observed && version.write_bounds.earliest < end_instant) {
        sector_bounds = {.earliest = sector_bounds.value_or(version.write_bounds).earliest};
      } else if (sector_bounds && version.boot_index == snapshot.boot_index) {
        sector_bounds->latest = std::min(sector_bounds->latest, version.write_bounds.latest);
      }
    }
    if (!sector_bounds) {
      return make_error(ErrorCode::kCorruption,
                        "a snapshot has a wrong version: disk_id={} offset={} version={} durable_version={}",
                        disk_id_, offset, format_contents(observed), snapshot.versions[index]);
    }
    bounds = {std::max(bounds.earliest, sector_bounds->earliest),
              std::min(bounds.latest, sector_bounds->latest)};
  }
  return {};
}

Result<> DiskOracle::complete_block_status(const Request& read, const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    const uint64_t end = std::min(extent.range.end(), read.range.end());
    for (uint64_t offset = extent.range.offset; extent.kind != ExtentKind::kData && offset < end;
         offset += kSectorSize) {
      RETURN_IF_ERROR(
          check_sector(offset, read.versions.at((offset - read.range.offset) / kSectorSize), std::nullopt));
    }
  }
  return {};
}

std::string DiskOracle::get_sector_pattern(uint64_t offset) {
  const SectorWords words = encode_sector(disk_id_, offset, get_sector(offset).versions.size() - 1);
  return {reinterpret_cast<const char*>(words.data()), (kHeaderWordCount + 1) * sizeof(uint64_t)};
}

DiskOracle::Sector& DiskOracle::get_sector(uint64_t offset) {
  Sector& sector = sectors_[offset];
  if (sector.versions.empty()) {
    const bool is_in_hole = offset >= kImageHole.offset && offset < kImageHole.end();
    const bool is_zero = !has_base_image_ || offset >= kImageSize || is_in_hole;
    sector.versions.push_back({.contents = is_zero ? Contents() : Origin()});
  }
  return sector;
}

Result<> DiskOracle::check_sector(uint64_t offset, uint32_t oldest_version, Contents observed) {
  Sector& sector = get_sector(offset);
  const auto is_match = [&](size_t number) { return sector.versions[number].contents == observed; };
  const Version* newest_match = nullptr;
  for (size_t number = oldest_version; number < sector.versions.size(); ++number) {
    if (is_match(number) && !sector.versions[number].is_excluded) {
      newest_match = &sector.versions[number];
    }
  }
  if (newest_match == nullptr) {
    return make_error(
        ErrorCode::kCorruption,
        "read returned a wrong version: disk_id={} offset={} version={} oldest_allowed_version={} "
        "durable_version={} latest_version={}",
        disk_id_, offset, format_contents(observed), oldest_version, sector.durable_version,
        sector.versions.size() - 1);
  }
  if (newest_match < &sector.versions[sector.abandoned_version]) {
    sector.abandoned_version = 0;
    ++lost_sector_count_;
  }
  if (newest_match->boot_index < boot_index_) {
    for (size_t number = oldest_version; number < sector.versions.size(); ++number) {
      Version& version = sector.versions[number];
      version.is_excluded |= version.boot_index < boot_index_ && !is_match(number);
    }
  }
  return {};
}

}  // namespace handoff::sim
