#include "storage/scrub/page_comparison.h"

#include <algorithm>
#include <array>

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/memory/checksum.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// The smallest value of LogState::kMaxEpochEndCount in any release.
constexpr size_t kMinTruncatedEpochEndCount = 32;

// What one replica has at an offset.
struct Version {
  Sequence sequence;
  ExtentKind kind = ExtentKind::kUnallocated;
  uint32_t checksum = 0;
  // Of a lost version: `checksum` is that of the sector before its corruption.
  bool is_identified = false;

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

// Adds a difference for each version other than versions[source_index], which must have the highest sequence.
void add_replacements(std::span<const Version> versions, size_t source_index, ByteRange range,
                      std::vector<Difference>& differences) {
  const Version& best = versions[source_index];
  if (best.kind == ExtentKind::kLost) {
    add_difference(differences, {wire::FINDING_KIND_LOST, range}, versions.size());
  }
  for (size_t index = 0; index < versions.size(); ++index) {
    if (versions[index] != best) {
      const wire::FindingKind kind = versions[index].sequence < best.sequence ? wire::FINDING_KIND_MISSING
                                     : versions[index].kind == ExtentKind::kLost
                                         ? wire::FINDING_KIND_CORRUPT
                                         : wire::FINDING_KIND_DIFFERENT;
      add_difference(differences, {kind, range, index, source_index}, versions.size());
    }
  }
}

// Precondition: `sequence` is the highest in `versions`, and every replica has applied it.
void compare_versions(std::span<const Version> versions, Sequence sequence, ByteRange range,
                      PageDifferences& result) {
  const auto is_intact = [&](const Version& version) {
    return version.sequence == sequence && version.kind != ExtentKind::kLost;
  };
  const auto best = std::ranges::max_element(versions, {}, [&](const Version& version) {
    return std::tuple(version.sequence, is_intact(version), std::ranges::count(versions, version));
  });
  if (is_intact(*best) &&
      2 * std::ranges::count(versions, *best) <= std::ranges::count_if(versions, is_intact)) {
    add_difference(result.differences, {wire::FINDING_KIND_CONFLICT, range}, versions.size());
    result.conflict_sequence = std::max(result.conflict_sequence, sequence);
  } else {
    add_replacements(versions, best - versions.begin(), range, result.differences);
  }
}

bool is_unverified_copy(const ReplicaPage& page, const Version& version) {
  return version.sequence > page.original_sequence && version.sequence <= page.copied_sequence;
}

// Returns the CRC32C of the kBlockSize bytes at `offset`, or nullopt unless the page has all of them as data.
std::optional<uint32_t> compute_block_checksum(const ReplicaPage& page, uint64_t offset) {
  if (page.sector_checksums.empty()) {
    return std::nullopt;
  }
  static constexpr std::array<std::byte, kSectorSize> kZeros{};
  PageCursor cursor(page);
  uint32_t checksum = 0;
  for (uint64_t index = 0; index < kBlockSize / kSectorSize; ++index) {
    uint64_t end_offset = kMaxDiskSize;
    const Version version = cursor.read_version(offset + index * kSectorSize, end_offset);
    if (version.kind != ExtentKind::kData) {
      return std::nullopt;
    }
    // A CRC is affine, so this extends `checksum` by the sector.
    checksum = compute_crc32c(kZeros, checksum) ^ compute_crc32c(kZeros) ^ version.checksum;
  }
  return checksum;
}

// Identifies each lost version at `offset` whose block another page has intact, by the stored checksum.
void identify_lost_versions(std::span<const ReplicaPage> pages, uint64_t offset,
                            std::span<Version> versions) {
  for (size_t index = 0; index < pages.size(); ++index) {
    const auto& blocks = pages[index].corrupt_block_checksums;
    const auto block = blocks.lower_bound(offset - std::min(offset, kBlockSize - 1));
    Version& lost = versions[index];
    if (lost.kind != ExtentKind::kLost || block == blocks.end() || block->first > offset) {
      continue;
    }
    for (size_t other_index = 0; other_index < pages.size(); ++other_index) {
      const Version& other = versions[other_index];
      if (other.kind == ExtentKind::kData && other.sequence == lost.sequence &&
          compute_block_checksum(pages[other_index], block->first) == block->second) {
        lost.checksum = other.checksum;
        lost.is_identified = true;
      }
    }
  }
}

// Returns the index of the version that may replace the others, or nullopt for a conflict. A version replaces
// another only if two replicas have it independently. A lost version that is not identified may be of another
// branch than an intact one with its sequence. Precondition: as for compare_versions.
std::optional<size_t> select_legacy_version(std::span<const ReplicaPage> pages,
                                            std::span<const Version> versions, Sequence sequence) {
  const auto supports = [](const Version& version, const Version& candidate) {
    return version == candidate ||
           (version.is_identified &&
            candidate == Version{version.sequence, ExtentKind::kData, version.checksum});
  };
  const auto count_votes = [&](const Version& candidate) {
    size_t vote_count = 0;
    for (size_t index = 0; index < versions.size(); ++index) {
      vote_count +=
          supports(versions[index], candidate) && !is_unverified_copy(pages[index], versions[index]);
    }
    return vote_count;
  };
  const auto best = std::ranges::max_element(versions, {}, [&](const Version& version) {
    return std::tuple(version.sequence, version.kind != ExtentKind::kLost, count_votes(version));
  });
  const auto is_competing_version = [&](const Version& version) {
    return version.sequence > 0 && !supports(version, *best);
  };
  const auto is_tied = [&](const Version& version) {
    return is_competing_version(version) && version.sequence == sequence &&
           version.kind != ExtentKind::kLost && count_votes(version) == count_votes(*best);
  };
  if (std::ranges::any_of(versions, is_competing_version) &&
      (best->kind == ExtentKind::kLost || count_votes(*best) < 2 || std::ranges::any_of(versions, is_tied))) {
    return std::nullopt;
  }
  return best - versions.begin();
}

// Precondition: as for compare_versions, and the sector is legacy.
void compare_legacy_versions(std::span<const ReplicaPage> pages, std::span<const Version> versions,
                             Sequence sequence, ByteRange range, LegacyScope legacy,
                             PageDifferences& result) {
  if (!legacy.has_all_replicas) {
    result.is_undecided = true;
    const auto intact = std::ranges::find_if(
        versions, [](const Version& version) { return version.kind != ExtentKind::kLost; });
    if (std::ranges::any_of(versions,
                            [&](const Version& version) {
                              return version.sequence != sequence ||
                                     (version.kind != ExtentKind::kLost && version != *intact);
                            }) ||
        !select_legacy_version(pages, versions, sequence)) {
      result.has_undecided_difference = true;
      if (versions.front().kind == ExtentKind::kLost) {
        result.deferred_lost_ranges.push_back(range);
      }
    } else {
      compare_versions(versions, sequence, range, result);
    }
    return;
  }
  if (const std::optional<size_t> source_index = select_legacy_version(pages, versions, sequence)) {
    add_replacements(versions, *source_index, range, result.differences);
    return;
  }
  result.has_legacy_conflict = true;
  add_difference(result.differences, {wire::FINDING_KIND_CONFLICT, range}, versions.size());
  const Version& local = versions.front();
  const Sequence marker_sequence = std::min(legacy.sequence, pages.front().history.position.sequence);
  if (local.kind == ExtentKind::kLost || (local.sequence > 0 && !is_unverified_copy(pages.front(), local))) {
    return;
  }
  auto& markers = result.conflict_markers;
  if (!markers.empty() && markers.back().range.end() == range.offset) {
    markers.back().range.length += range.length;
  } else {
    markers.push_back({range, ExtentKind::kLost, marker_sequence});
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

// A shorter list has dropped no epoch. It can only lack those of version 0.1, whose data LegacyScope covers.
bool AppliedHistory::has_truncated_position(wire::Position other) const {
  return other.sequence > 0 && epoch_ends.size() >= kMinTruncatedEpochEndCount &&
         other.epoch < epoch_ends.front().epoch;
}

Sequence AppliedHistory::find_common_sequence(const AppliedHistory& fork) const {
  Sequence sequence{};
  for (const wire::Position end : epoch_ends) {
    const auto listed = std::ranges::lower_bound(fork.epoch_ends, end.epoch, {}, &wire::Position::epoch);
    const wire::Position fork_end = listed == fork.epoch_ends.end() ? fork.position : *listed;
    if (fork_end.epoch == end.epoch) {
      sequence = std::max(sequence, std::min(fork_end.sequence, end.sequence));
    }
  }
  return sequence;
}

Result<ReplicaPage> decode_replica_page(wire::StorageServer server, const wire::ReadPageRequest& request,
                                        const wire::ExtentPage& message) {
  ReplicaPage page{
      .server = std::move(server),
      .history = {wire::decode_position(message.committed()), wire::decode_positions(message.epoch_ends())},
      .sector_checksums = {message.sector_crc32cs().begin(), message.sector_crc32cs().end()},
      .corrupt_block_checksums = {message.corrupt_block_crc32cs().begin(),
                                  message.corrupt_block_crc32cs().end()},
      .next_offset = message.next_offset(),
      .metadata_checksum = message.metadata_crc32c(),
      .is_verified = message.is_verified(),
      .legacy_sequence = Sequence(message.legacy_sequence()),
      .original_sequence = Sequence(message.original_sequence()),
      .copied_sequence = Sequence(message.copied_sequence()),
      .is_lagging = message.is_lagging()};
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

PageDifferences find_differences(std::span<const ReplicaPage> pages, ByteRange range, LegacyScope legacy) {
  HANDOFF_CHECK(!pages.front().is_lagging, "the first page is lagging: server={}",
                pages.front().server.name());
  Sequence common_sequence{UINT64_MAX};
  std::vector<PageCursor> cursors;
  for (const ReplicaPage& page : pages) {
    if (!page.is_lagging) {
      common_sequence = std::min(common_sequence, page.history.position.sequence);
    }
    cursors.emplace_back(page);
  }
  PageDifferences result;
  std::vector<Version> versions(pages.size());
  for (uint64_t offset = range.offset; offset < range.end();) {
    uint64_t end_offset = range.end();
    for (size_t index = 0; index < pages.size(); ++index) {
      versions[index] = cursors[index].read_version(offset, end_offset);
      // An unfinished catch-up has copied that version, possibly from a lost branch.
      if (pages[index].is_lagging && versions[index].sequence > pages[index].history.position.sequence) {
        versions[index] = {};
      }
    }
    const Sequence sequence = std::ranges::max(versions, {}, &Version::sequence).sequence;
    bool is_legacy = legacy.sequence > 0 && sequence <= legacy.sequence;
    for (size_t index = 0; index < pages.size(); ++index) {
      // The catch-up of a replica that has not reached `sequence` overwrites its version, which is thus no
      // competing version.
      if (pages[index].is_lagging && pages[index].history.position.sequence < sequence) {
        versions[index] = {};
      }
      is_legacy &= !pages[index].is_verified || versions[index].sequence < sequence ||
                   versions[index].kind == ExtentKind::kLost;
    }
    const ByteRange part = make_range(offset, end_offset);
    if (sequence <= common_sequence && is_legacy) {
      identify_lost_versions(pages, offset, versions);
      compare_legacy_versions(pages, versions, sequence, part, legacy, result);
    } else if (sequence <= common_sequence) {
      compare_versions(versions, sequence, part, result);
    } else if (versions.front().sequence < sequence) {
      // The record that is being replicated replaces whatever the replicas have there.
      result.is_first_page_outdated = true;
    } else if (versions.front().kind == ExtentKind::kLost) {
      result.deferred_lost_ranges.push_back(part);
    }
    // The replica that is behind may not apply the same record.
    result.is_undecided |= is_legacy && sequence > common_sequence;
    offset = end_offset;
  }
  return result;
}

}  // namespace handoff::storage
