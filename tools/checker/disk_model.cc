#include "tools/checker/disk_model.h"

#include <fmt/core.h>

namespace handoff::checker {
namespace {

constexpr int kCounterBits = 40;

uint64_t make_version(size_t boot_index, uint64_t counter = 0) {
  return ((boot_index + 1) << kCounterBits) + counter;
}
// Precondition of both: version != 0.
size_t get_boot_index(uint64_t version) { return (version >> kCounterBits) - 1; }
uint64_t get_counter(uint64_t version) { return version - make_version(get_boot_index(version)); }

SectorRange get_range(const Request& request) { return {request.first_sector, request.get_end_sector()}; }

std::string format_write(uint64_t boot_id, uint64_t counter) {
  return fmt::format("{:016x}.{}", boot_id, counter);
}

std::string format_contents(const SectorRun& contents, uint64_t sector, uint64_t volume_id) {
  switch (contents.kind) {
    case ContentKind::kZero:
      return "zeros";
    case ContentKind::kCorrupt:
      return "corrupt";
    case ContentKind::kUnrecognized:
      return "unrecognized";
    case ContentKind::kImageData:
      return fmt::format("image:{}/sector:{}", contents.owner_id, sector + contents.displacement);
    case ContentKind::kGuestData:
      break;
  }
  std::string version = format_write(contents.boot_id, contents.counter);
  if (contents.owner_id == volume_id && contents.displacement == 0) {
    return version;
  }
  return fmt::format("volume:{}/sector:{}/{}", contents.owner_id, sector + contents.displacement, version);
}

}  // namespace

DiskModel::Version DiskModel::SectorState::get_expected_version(size_t boot_index) const {
  return acknowledged >= make_version(boot_index) ? acknowledged : durable;
}

// A version after the expected one was in flight, failed, or was unflushed at a crash.
bool DiskModel::SectorState::is_permitted(Version version, size_t boot_index) const {
  const Version expected = get_expected_version(boot_index);
  return version == expected || (version > expected && version >= lost_end);
}

DiskModel::DiskModel(DiskInfo disk, const std::vector<const CopyInfo*>& boots,
                     std::optional<uint64_t> base_image_id)
    : disk_(std::move(disk)),
      base_image_id_(base_image_id),
      states_{{0, {}}, {disk_.base_size / kSectorBytes, {}}, {UINT64_MAX, {}}} {
  for (const CopyInfo* boot : boots) {
    boot_indexes_[boot->boot_id] = boots_.size();
    boots_.push_back({boot->boot_id, boot->vm_name});
  }
}

// Calls visit(first_sector, state) for each part of `range` that has one state.
template <typename Function>
void DiskModel::visit_range(SectorRange range, Function visit) const {
  for (auto entry = std::prev(states_.upper_bound(range.first)); entry->first < range.end; ++entry) {
    visit(std::max(entry->first, range.first), entry->second);
  }
}

template <typename Function>
void DiskModel::update_range(SectorRange range, Function update) {
  for (auto entry = split_at(range.first); entry->first < range.end; ++entry) {
    if (const auto next = std::next(entry); next->first > range.end) {
      entry = std::prev(states_.insert(next, {range.end, entry->second}));
    }
    update(entry->first, entry->second);
  }
}

absl::btree_map<uint64_t, DiskModel::SectorState>::iterator DiskModel::split_at(uint64_t sector) {
  const auto next = states_.lower_bound(sector);
  return next->first == sector ? next : states_.insert(next, {sector, std::prev(next)->second});
}

std::vector<SectorRange> DiskModel::get_written_ranges() const {
  std::vector<SectorRange> ranges;
  bool is_in_range = false;
  for (const auto& [sector, state] : states_) {
    if (is_in_range) {
      ranges.back().end = sector;
    } else if (state.is_written) {
      ranges.push_back({sector, sector});
    }
    is_in_range = state.is_written;
  }
  return ranges;
}

void DiskModel::mark_submitted(size_t boot_index, uint64_t counter, const Request& request) {
  boots_[boot_index].end_counter = counter + 1;
  update_range(get_range(request), [&](uint64_t /*sector*/, SectorState& state) {
    state.is_written = true;
    if (request.operation == Operation::kDiscard) {
      state.last_discard = make_version(boot_index, counter);
    }
  });
}

void DiskModel::mark_acknowledged(size_t boot_index, uint64_t counter, const Request& request) {
  update_range(get_range(request), [&](uint64_t /*sector*/, SectorState& state) {
    state.acknowledged = make_version(boot_index, counter);
  });
}

void DiskModel::mark_durable(size_t boot_index, uint64_t counter, const Request& request) {
  update_range(get_range(request), [&](uint64_t /*sector*/, SectorState& state) {
    state.durable = std::max(state.durable, make_version(boot_index, counter));
  });
}

void DiskModel::check_contents(SectorRange range, const SectorRun& contents, const Observer& observer,
                               ViolationList& violations) const {
  visit_range(range, [&](uint64_t sector, const SectorState& state) {
    const std::optional<Version> found = find_version(contents, sector, state, observer);
    if (found && state.is_permitted(*found, observer.boot_index)) {
      return;
    }
    const bool has_wrong_identity =
        contents.displacement != 0 || (contents.kind == ContentKind::kGuestData && !is_own_data(contents));
    violations.add_violation(
        {.kind = found && !has_wrong_identity ? classify_old_version(*found, state, observer)
                                              : classify_unknown_contents(contents, observer),
         .vm_name = boots_[std::min(observer.boot_index, boots_.size() - 1)].vm_name,
         .disk_name = disk_.name,
         .sector = sector,
         .expected = format_version(state.get_expected_version(observer.boot_index)),
         .found = format_contents(contents, sector, disk_.volume_id),
         .detail = observer.counter ? fmt::format("read {} on {}", *observer.counter, observer.host_name)
                                    : "final audit"});
  });
}

void DiskModel::record_recovered_contents(SectorRange range, const SectorRun& contents,
                                          const Observer& observer) {
  if (observer.boot_index == 0) {
    return;
  }
  const Version boot_start = make_version(observer.boot_index);
  update_range(range, [&](uint64_t sector, SectorState& state) {
    const std::optional<Version> found = find_version(contents, sector, state, observer);
    if (found && *found < boot_start && state.is_permitted(*found, observer.boot_index)) {
      state.durable = *found;
      state.lost_end = boot_start;
    }
  });
}

bool DiskModel::is_own_data(const SectorRun& contents) const {
  return contents.kind == ContentKind::kGuestData && contents.owner_id == disk_.volume_id;
}

bool DiskModel::can_be_initial(const SectorRun& contents, uint64_t sector) const {
  if (!base_image_id_) {
    return contents.kind != ContentKind::kCorrupt;
  }
  if (sector >= disk_.base_size / kSectorBytes) {
    return contents.kind == ContentKind::kZero;
  }
  return contents.kind == ContentKind::kImageData && contents.owner_id == *base_image_id_ &&
         contents.displacement == 0;
}

std::optional<DiskModel::Version> DiskModel::find_version(const SectorRun& contents, uint64_t sector,
                                                          const SectorState& state,
                                                          const Observer& observer) const {
  // Zeros have no identity. If any of their possible origins is permitted, the latest one is.
  if (contents.kind == ContentKind::kZero && state.last_discard != 0) {
    return state.last_discard;
  }
  const auto boot = is_own_data(contents) ? boot_indexes_.find(contents.boot_id) : boot_indexes_.end();
  if (boot == boot_indexes_.end()) {
    return can_be_initial(contents, sector) ? std::optional<Version>(0) : std::nullopt;
  }
  const size_t boot_index = boot->second;
  const uint64_t end_counter = std::max(boots_[boot_index].end_counter,
                                        boot_index == observer.boot_index ? observer.submitted_count : 0);
  if (contents.displacement != 0 || contents.counter >= end_counter) {
    return std::nullopt;
  }
  return make_version(boot_index, contents.counter);
}

ViolationKind DiskModel::classify_unknown_contents(const SectorRun& contents,
                                                   const Observer& observer) const {
  if (contents.kind != ContentKind::kGuestData && contents.kind != ContentKind::kImageData) {
    return ViolationKind::kCorruptSector;
  }
  const bool is_own_image = contents.kind == ContentKind::kImageData &&
                            contents.owner_id == base_image_id_.value_or(contents.owner_id);
  if (contents.displacement != 0 && (is_own_image || is_own_data(contents))) {
    return ViolationKind::kMisdirectedSector;
  }
  if (!is_own_data(contents)) {
    return ViolationKind::kForeignSector;
  }
  const auto boot = boot_indexes_.find(contents.boot_id);
  const bool is_from_later_boot = boot != boot_indexes_.end() && boot->second > observer.boot_index;
  return is_from_later_boot ? ViolationKind::kTwoCopiesServed : ViolationKind::kIncompleteHistory;
}

ViolationKind DiskModel::classify_old_version(Version found, const SectorState& state,
                                              const Observer& observer) {
  const Version expected = state.get_expected_version(observer.boot_index);
  if (found > expected ||
      (found != 0 && found != state.durable && get_boot_index(found) < get_boot_index(expected))) {
    return ViolationKind::kStaleEpochWrite;
  }
  const bool is_audit = !observer.counter;
  if (expected == state.durable) {
    const bool is_after_crash = expected < make_version(observer.boot_index);
    return is_audit || is_after_crash ? ViolationKind::kLostFlushedWrite : ViolationKind::kStaleRead;
  }
  const bool is_after_migration = expected < make_version(observer.boot_index, observer.first_counter);
  return is_audit || is_after_migration ? ViolationKind::kLostAcknowledgedWrite : ViolationKind::kStaleRead;
}

std::string DiskModel::format_version(Version version) const {
  return version == 0 ? "initial"
                      : format_write(boots_[get_boot_index(version)].boot_id, get_counter(version));
}

}  // namespace handoff::checker
