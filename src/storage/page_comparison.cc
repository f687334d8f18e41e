#include "storage/page_comparison.h"

#include <algorithm>

#include "common/ranges.h"
#include "storage/record_codec.h"

namespace handoff::storage {
namespace {

// What one replica has at an offset.
struct Version {
  uint64_t sequence = 0;
  ExtentKind kind = ExtentKind::kUnallocated;
  uint32_t checksum = 0;

  friend bool operator==(const Version&, const Version&) = default;
};

class PageCursor {
 public:
  explicit PageCursor(const ReplicaPage& page) : page_(page) {}

  // Returns the version at `offset`, and lowers end_offset to where it may change. Offsets must ascend.
  Version read_version(uint64_t offset, uint64_t& end_offset) {
    for (; index_ < page_.extents.size() && page_.extents[index_].range.end() <= offset; ++index_) {
      checksum_index_ += get_data_size({&page_.extents[index_], 1}) / kSectorSize;
    }
    if (index_ == page_.extents.size()) {
      return {};
    }
    const engine::VersionedExtent& extent = page_.extents[index_];
    if (offset < extent.range.offset) {
      end_offset = std::min(end_offset, extent.range.offset);
      return {};
    }
    if (extent.kind != ExtentKind::kData || page_.sector_checksums.empty()) {
      end_offset = std::min(end_offset, extent.range.end());
      return {extent.sequence, extent.kind};
    }
    end_offset = offset + kSectorSize;
    return {extent.sequence, extent.kind,
            page_.sector_checksums[checksum_index_ + (offset - extent.range.offset) / kSectorSize]};
  }

 private:
  const ReplicaPage& page_;
  size_t index_ = 0;
  size_t checksum_index_ = 0;
};

void add_difference(std::vector<Difference>& differences, const Difference& added, size_t page_count) {
  // The previous range has added at most one difference for each page, and one for all.
  for (Difference& other : std::span(differences).last(std::min(differences.size(), 2 * page_count))) {
    if (other.range.end() == added.range.offset && other.kind == added.kind &&
        other.page_index == added.page_index && other.source_index == added.source_index) {
      other.range.length += added.range.length;
      return;
    }
  }
  differences.push_back(added);
}

// Precondition: `sequence` is the highest in `versions`, and every replica has applied it.
void compare_versions(std::span<const Version> versions, uint64_t sequence, ByteRange range,
                      std::vector<Difference>& differences) {
  const auto add = [&](wire::FindingKind kind, size_t page_index = 0, size_t source_index = 0) {
    add_difference(differences, {kind, range, page_index, source_index}, versions.size());
  };
  const auto is_intact = [&](const Version& version) {
    return version.sequence == sequence && version.kind != ExtentKind::kLost;
  };
  const auto best = std::ranges::max_element(versions, {}, [&](const Version& version) {
    return std::tuple(version.sequence, is_intact(version), std::ranges::count(versions, version));
  });
  if (!is_intact(*best)) {
    add(wire::FINDING_KIND_LOST);
  } else if (2 * std::ranges::count(versions, *best) <= std::ranges::count_if(versions, is_intact)) {
    add(wire::FINDING_KIND_CONFLICT);
    return;
  }
  const auto source_index = static_cast<size_t>(best - versions.begin());
  for (size_t index = 0; index < versions.size(); ++index) {
    if (versions[index].sequence < sequence) {
      add(wire::FINDING_KIND_MISSING, index, source_index);
    } else if (versions[index] != *best) {
      add(is_intact(versions[index]) ? wire::FINDING_KIND_DIFFERENT : wire::FINDING_KIND_CORRUPT, index,
          source_index);
    }
  }
}

}  // namespace

bool AppliedHistory::includes_position(wire::Position other) const {
  const auto ends_later = [&](wire::Position end) {
    return end.epoch == other.epoch && end.sequence >= other.sequence;
  };
  return ends_later(position) || std::ranges::any_of(epoch_ends, ends_later);
}

bool AppliedHistory::excludes_position(wire::Position other) const {
  if (other.sequence == 0 || other.epoch >= position.epoch) {
    return false;
  }
  if (epoch_ends.empty() || other.epoch < epoch_ends.front().epoch) {
    return other.sequence >= (epoch_ends.empty() ? position : epoch_ends.front()).sequence;
  }
  const auto end = std::ranges::find(epoch_ends, other.epoch, &wire::Position::epoch);
  return end == epoch_ends.end() || end->sequence < other.sequence;
}

Result<ReplicaPage> decode_replica_page(wire::StorageServer server, const wire::ReadPageRequest& request,
                                        const wire::ExtentPage& message) {
  ReplicaPage page{
      .server = std::move(server),
      .history = {wire::decode_position(message.committed()), wire::decode_positions(message.epoch_ends())},
      .sector_checksums = {message.sector_crc32cs().begin(), message.sector_crc32cs().end()},
      .next_offset = message.next_offset(),
      .metadata_checksum = message.metadata_crc32c(),
      .is_verified = message.is_verified()};
  ASSIGN_OR_RETURN(page.extents, decode_page_extents(message));
  const uint64_t checksum_count =
      request.content() == wire::PAGE_CONTENT_CHECKSUMS ? get_data_size(page.extents) / kSectorSize : 0;
  if (page.next_offset <= request.offset() || page.next_offset % kSectorSize != 0 ||
      page.sector_checksums.size() != checksum_count) {
    return make_error(ErrorCode::kProtocolError,
                      "inconsistent page: offset={} next_offset={} checksum_count={}", request.offset(),
                      page.next_offset, page.sector_checksums.size());
  }
  return page;
}

PageDifferences find_differences(std::span<const ReplicaPage> pages, ByteRange range) {
  uint64_t common_sequence = UINT64_MAX;
  std::vector<PageCursor> cursors;
  for (const ReplicaPage& page : pages) {
    common_sequence = std::min(common_sequence, page.history.position.sequence);
    cursors.emplace_back(page);
  }
  PageDifferences result;
  std::vector<Version> versions(pages.size());
  for (uint64_t offset = range.offset; offset < range.end();) {
    uint64_t end_offset = range.end();
    for (size_t index = 0; index < pages.size(); ++index) {
      versions[index] = cursors[index].read_version(offset, end_offset);
    }
    const uint64_t sequence = std::ranges::max(versions, {}, &Version::sequence).sequence;
    if (sequence <= common_sequence) {
      compare_versions(versions, sequence, make_range(offset, end_offset), result.differences);
    } else if (versions.front().sequence < sequence) {
      // The record that is being replicated replaces whatever the replicas have there.
      result.is_first_page_overtaken = true;
    }
    offset = end_offset;
  }
  return result;
}

}  // namespace handoff::storage
