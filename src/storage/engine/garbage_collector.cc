#include "storage/engine/garbage_collector.h"

#include <bit>

namespace handoff::engine {
namespace {

// With enough free space, garbage may grow to the size of the live data, which keeps copying cheap.
constexpr double kMaxLiveFraction = 0.5;
constexpr double kMaxLiveFractionOnLowSpace = 0.9;
constexpr size_t kMaxVictimCount = 16;
// The share of the reclaimed space that throttled appends get. The rest makes the free space grow.
constexpr double kAdvanceFraction = 0.75;
constexpr Duration kRetryInterval = 10s;
// A snapshot's relocated extents are in memory. Beyond this count it loses data, and its export fails.
constexpr size_t kMaxSnapshotExtentCount = 1 << 20;

}  // namespace

int64_t GarbageCollector::get_duplicated_bytes() const {
  if (!pass_) {
    return 0;
  }
  auto duplicated_bytes = static_cast<int64_t>(get_relocated_bytes());
  for (const Victim& victim : pass_->victims) {
    if (core_.segments.find_segment(victim.segment_id) == nullptr) {
      duplicated_bytes -= static_cast<int64_t>(victim.size);
    }
  }
  return duplicated_bytes;
}

bool GarbageCollector::is_behind_appends(uint64_t target_free_bytes) const {
  if (checkpointer_.is_out_of_space()) {
    return false;
  }
  if (!pass_) {
    return core_.segments.has_uncheckpointed_segments() ||
           examined_checkpoint_count_ < core_.statistics.checkpoint_count;
  }
  // A pass frees space in large steps. Appends get part of it in advance, so that they do not stall.
  const double completed_fraction =
      std::min(1.0, static_cast<double>(get_relocated_bytes()) / pass_->live_bytes);
  const double advance_bytes = kAdvanceFraction * completed_fraction *
                               std::min(pass_->garbage_bytes, core_.segments.get_reserve_bytes());
  return advance_bytes + core_.segments.get_free_bytes() + get_duplicated_bytes() <=
         std::min(target_free_bytes, pass_->required_free_bytes) + core_.writer.get_pending_bytes();
}

Task<Result<>> GarbageCollector::run_passes() {
  while (true) {
    CO_RETURN_IF_ERROR(co_await core_.wait_until(
        [this] { return core_.statistics.checkpoint_count > examined_checkpoint_count_; }));
    // An export or padding can make a pass useless. The next one then waits for other changes.
    for (bool was_useful = true; was_useful && (pass_ = plan_pass());) {
      CO_ASSIGN_OR_RETURN(was_useful, co_await run_pass());
    }
    pass_.reset();
    if (core_.segments.is_space_below(SpaceLevel::kFull)) {
      // An export can be repeated, so it must not keep the pool full.
      for (const std::shared_ptr<LogSnapshot>& snapshot : core_.snapshots) {
        snapshot->segments.clear();
      }
    }
    examined_checkpoint_count_ = core_.statistics.checkpoint_count;
    core_.progress.notify_all();
  }
}

// Returns true if the pass freed space, or found a segment to skip.
Task<Result<bool>> GarbageCollector::run_pass() {
  const uint64_t initial_used_bytes = core_.segments.get_used_bytes();
  const uint64_t initial_pending_bytes = core_.writer.get_pending_bytes();
  CO_RETURN_IF_ERROR(co_await relocate_victims(nullptr));
  if (core_.segments.is_space_below(SpaceLevel::kLow)) {
    for (const std::shared_ptr<LogSnapshot>& snapshot : std::vector(core_.snapshots)) {
      CO_RETURN_IF_ERROR(co_await relocate_victims(snapshot));
    }
  }
  CO_RETURN_IF_ERROR(co_await checkpointer_.force_checkpoint());

  const uint64_t appended_bytes =
      initial_pending_bytes + core_.statistics.appended_bytes - pass_->initial_statistics.appended_bytes;
  // A record that does not fit into a segment leaves up to its own size unused there.
  bool was_useful = core_.segments.get_used_bytes() < initial_used_bytes + 2 * appended_bytes;
  const SegmentUsage& live_bytes = core_.segments.get_live_bytes();
  std::erase_if(retries_, [&](const auto& entry) { return !live_bytes.contains(entry.first); });
  for (const Victim& victim : pass_->victims) {
    if (live_bytes.contains(victim.segment_id)) {
      Retry& retry = retries_[victim.segment_id];
      retry.time = get_time() + kRetryInterval;
      was_useful |= ++retry.failure_count == 1;
    }
  }
  co_return was_useful;
}

Task<Result<>> GarbageCollector::relocate_victims(std::shared_ptr<LogSnapshot> snapshot) {
  SegmentRelocator relocator(core_, snapshot);
  for (const Victim& victim : pass_->victims) {
    if (snapshot ? snapshot->segments.contains(victim.segment_id) &&
                       snapshot->index.get_changed_count() < kMaxSnapshotExtentCount
                 : core_.segments.get_live_bytes().contains(victim.segment_id)) {
      Task<Result<>> relocation = needs_index_scan(victim.segment_id)
                                      ? relocator.relocate_by_index_scan(victim.segment_id)
                                      : relocator.relocate_segment(victim.segment_id);
      CO_RETURN_IF_ERROR(co_await relocation);
    }
  }
  CO_RETURN_IF_ERROR(co_await relocator.wait_until_durable());
  if (snapshot) {
    for (const Victim& victim : pass_->victims) {
      snapshot->segments.erase(victim.segment_id);
    }
  }
  co_return {};
}

// One failure may be a race with an import. A scan is expensive, so the interval between scans doubles.
bool GarbageCollector::needs_index_scan(SegmentId segment_id) const {
  const auto retry = retries_.find(segment_id);
  return retry != retries_.end() && retry->second.failure_count > 1 &&
         std::has_single_bit(retry->second.failure_count);
}

// On low space this includes the segments that snapshots retain, whose byte counts are lower bounds.
SegmentUsage GarbageCollector::get_referenced_bytes() const {
  SegmentUsage usage = core_.segments.get_live_bytes();
  if (core_.segments.is_space_below(SpaceLevel::kLow)) {
    for (const std::shared_ptr<LogSnapshot>& snapshot : core_.snapshots) {
      for (const auto& [segment_id, segment] : snapshot->segments) {
        if (core_.segments.find_segment(segment_id) != nullptr) {
          usage[segment_id] += std::max(segment.copied_bytes, kSectorSize);
        }
      }
    }
  }
  return usage;
}

// Returns the segments that are worth relocating, the best first.
std::vector<GarbageCollector::Victim> GarbageCollector::find_victims() const {
  const SegmentPool& segments = core_.segments;
  const bool is_space_low = segments.is_space_below(SpaceLevel::kLow);
  std::vector<Victim> victims;
  uint64_t garbage_bytes = 0;
  for (const auto& [segment_id, live_bytes] : get_referenced_bytes()) {
    const auto retry = retries_.find(segment_id);
    if (segment_id >= segments.get_replay_segment_id() ||
        (retry != retries_.end() && retry->second.time > get_time())) {
      continue;
    }
    const uint64_t size = segments.find_segment(segment_id)->size;
    const double live_fraction = static_cast<double>(live_bytes) / size;
    // While an import is being merged, two maps can refer to the same bytes.
    garbage_bytes += size - std::min(size, live_bytes);
    if (live_fraction < (is_space_low ? kMaxLiveFractionOnLowSpace : kMaxLiveFraction)) {
      victims.push_back({live_fraction, segment_id, live_bytes, size});
    }
  }
  if (!is_space_low &&
      garbage_bytes < std::max(core_.statistics.live_bytes, 2 * segments.get_new_segment_size())) {
    return {};
  }
  std::vector<Victim> best_victims(std::min(victims.size(), kMaxVictimCount));
  std::ranges::partial_sort_copy(victims, best_victims);
  return best_victims;
}

std::optional<GarbageCollector::Pass> GarbageCollector::plan_pass() const {
  const SegmentPool& segments = core_.segments;
  const uint64_t free_bytes = segments.get_free_bytes();
  Pass pass{.required_free_bytes = free_bytes, .initial_statistics = core_.statistics};
  if (pass_) {
    // Appends exceed their share of a pass by up to a record. If the next pass forgot that, the free space
    // would shrink until the pool is full.
    pass.required_free_bytes = std::clamp(pass_->required_free_bytes + pass_->garbage_bytes / 8, free_bytes,
                                          free_bytes + segments.get_reserve_bytes() / 4);
  }
  // Some of the garbage may be in use by a snapshot, so appends must not get much of it in advance.
  const uint64_t max_garbage_bytes = segments.get_reserve_bytes() / (core_.snapshots.empty() ? 1 : 4);
  for (const Victim& victim : find_victims()) {
    if (!pass.victims.empty() &&
        (pass.live_bytes + victim.live_bytes > free_bytes / 4 || pass.garbage_bytes >= max_garbage_bytes)) {
      break;
    }
    pass.victims.push_back(victim);
    pass.live_bytes += victim.live_bytes;
    pass.garbage_bytes += victim.size - victim.live_bytes;
  }
  return pass.victims.empty() ? std::nullopt : std::optional(pass);
}

uint64_t GarbageCollector::get_relocated_bytes() const {
  return core_.statistics.relocated_bytes - pass_->initial_statistics.relocated_bytes;
}

}  // namespace handoff::engine
