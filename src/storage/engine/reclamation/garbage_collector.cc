#include "storage/engine/reclamation/garbage_collector.h"

#include <bit>
#include <cmath>

#include "base/flow/constants.h"
#include "base/io/backoff.h"

namespace handoff::engine {
namespace {

// With enough free space, garbage may grow to the size of the live data, which keeps copying cheap.
constexpr double kMaxLiveFraction = 0.5;
constexpr double kMaxLiveFractionForHeadroom = 0.8;
constexpr size_t kMaxVictimCount = 16;
constexpr Duration kCollectionRetryInterval = 10s;
constexpr Duration kMaxUselessPassInterval = 1min;

}  // namespace

int64_t GarbageCollector::get_duplicated_bytes() const {
  return get_own_duplicated_bytes() + duplicated_bytes_.get_other_terms();
}

bool GarbageCollector::can_reclaim_space() const {
  return !checkpointer_.is_out_of_space() && (space_.pass_count > 0 || space_.reclaiming_count > 0);
}

bool GarbageCollector::is_behind_appends(int64_t target_free_bytes, int64_t slack_bytes) const {
  if (checkpointer_.is_out_of_space()) {
    return false;
  }
  if (space_.pass_count == 0) {
    return space_.reclaiming_count > 0 || engine_.segments.has_uncheckpointed_segments() ||
           examined_checkpoint_count_ < engine_.statistics.checkpoint_count;
  }
  return get_spendable_bytes() + slack_bytes <=
         std::min<int64_t>(target_free_bytes, space_.required_free_bytes) +
             static_cast<int64_t>(engine_.writer.get_pending_bytes());
}

Task<Result<>> GarbageCollector::run_passes() {
  Backoff backoff(flow::kCollectionPollInterval, kMaxUselessPassInterval);
  TimePoint poll_time = kNoDeadline;
  while (true) {
    const bool was_space_low = engine_.segments.is_space_below(SpaceLevel::kLow);
    while (engine_.status && engine_.statistics.checkpoint_count == examined_checkpoint_count_ &&
           get_time() < poll_time && (was_space_low || !engine_.segments.is_space_below(SpaceLevel::kLow))) {
      co_await engine_.progress.wait_until(poll_time);
    }
    CO_RETURN_IF_ERROR(engine_.status);
    if (examined_checkpoint_count_ == 0 && engine_.statistics.checkpoint_count > 0) {
      reclaiming_count_.set_value(find_victims(kMaxLiveFractionOnLowSpace, 1).empty() ? 0 : 1);
      engine_.segments.mark_as_examined();
    }
    // Padding can keep a pass from freeing any space.
    bool has_made_progress = true;
    for (set_pass(plan_pass()); pass_; set_pass(has_made_progress ? plan_pass() : std::nullopt)) {
      CO_ASSIGN_OR_RETURN(has_made_progress, co_await run_pass());
    }
    const bool has_victim = !find_victims(kMaxLiveFractionOnLowSpace, 1).empty();
    reclaiming_count_.set_value(has_made_progress && has_victim ? 1 : 0);
    if (has_made_progress) {
      backoff.reset_delay();
    }
    const bool may_need_space =
        engine_.segments.is_space_below(SpaceLevel::kHeadroom) || space_.engine_count > 1;
    poll_time =
        may_need_space && (has_victim || !retries_.empty()) ? get_time() + backoff.take_delay() : kNoDeadline;
    examined_checkpoint_count_ = engine_.statistics.checkpoint_count;
    // A pass may have started during the first checkpoint.
    if (examined_checkpoint_count_ > 0) {
      engine_.segments.mark_as_examined();
    }
    engine_.progress.notify_all();
  }
}

// Returns true if the pass freed space, or found a segment to skip.
Task<Result<bool>> GarbageCollector::run_pass() {
  const uint64_t initial_used_bytes = engine_.segments.get_used_bytes();
  const uint64_t initial_pending_bytes = engine_.writer.get_pending_bytes();
  TaskScope publisher;
  publisher.spawn([this]() -> Task<> {
    while (true) {
      co_await engine_.progress.wait();
      publish_progress();
    }
  });
  CO_RETURN_IF_ERROR(co_await relocate_victims());
  CO_RETURN_IF_ERROR(co_await checkpointer_.force_checkpoint());

  const uint64_t appended_bytes =
      initial_pending_bytes + engine_.statistics.appended_bytes - pass_->initial_statistics.appended_bytes;
  // A record that does not fit into a segment leaves up to its own size unused there.
  bool has_made_progress = engine_.segments.get_used_bytes() < initial_used_bytes + 2 * appended_bytes;
  for (const Victim& victim : pass_->victims) {
    if (engine_.segments.find_segment(victim.segment_id) != nullptr) {
      Retry& retry = retries_[victim.segment_id];
      retry.time = get_time() + kCollectionRetryInterval;
      has_made_progress |= ++retry.failure_count == 1;
    }
  }
  co_return has_made_progress;
}

Task<Result<>> GarbageCollector::relocate_victims() {
  SegmentRelocator relocator(engine_);
  for (const Victim& victim : pass_->victims) {
    if (engine_.segments.find_segment(victim.segment_id) != nullptr) {
      Task<Result<>> relocation = needs_index_scan(victim.segment_id)
                                      ? relocator.relocate_by_index_scan(victim.segment_id)
                                      : relocator.relocate_segment(victim.segment_id);
      CO_RETURN_IF_ERROR(co_await relocation);
    }
  }
  co_return co_await relocator.wait_until_durable();
}

// One failure may be a race with an import. A scan is expensive, so the interval between scans doubles.
bool GarbageCollector::needs_index_scan(SegmentId segment_id) const {
  const auto retry = retries_.find(segment_id);
  return retry != retries_.end() && retry->second.failure_count > 1 &&
         std::has_single_bit(retry->second.failure_count);
}

// Returns the segments with the least live data.
std::vector<GarbageCollector::Victim> GarbageCollector::find_victims(double max_live_fraction,
                                                                     size_t max_count) const {
  std::vector<Victim> victims;
  for (const auto& [live_fraction, segment_id] : engine_.segments.get_collectable_segments()) {
    if (live_fraction >= max_live_fraction || victims.size() == max_count) {
      break;
    }
    if (const auto retry = retries_.find(segment_id);
        retry == retries_.end() || retry->second.time <= get_time()) {
      const Segment& segment = *engine_.segments.find_segment(segment_id);
      victims.push_back({segment_id, segment.live_bytes, segment.size});
    }
  }
  return victims;
}

std::vector<GarbageCollector::Victim> GarbageCollector::select_victims() {
  const SegmentPool& segments = engine_.segments;
  std::erase_if(retries_, [&](const auto& entry) { return segments.find_segment(entry.first) == nullptr; });
  if (segments.is_space_below(SpaceLevel::kLow)) {
    return find_victims(kMaxLiveFractionOnLowSpace, kMaxVictimCount);
  }
  if (segments.is_space_below(SpaceLevel::kHeadroom)) {
    return find_victims(kMaxLiveFractionForHeadroom, kMaxVictimCount);
  }
  const bool has_excess_garbage =
      segments.get_garbage_bytes() >=
      std::max(engine_.statistics.live_bytes, 2 * segments.get_new_segment_size());
  return find_victims(kMaxLiveFraction, has_excess_garbage ? kMaxVictimCount : 0);
}

std::optional<GarbageCollector::Pass> GarbageCollector::plan_pass() {
  const uint64_t engine_count = space_.engine_count;
  const uint64_t max_live_bytes = engine_.segments.get_free_bytes() / 4 / engine_count;
  const uint64_t max_garbage_bytes = engine_.segments.get_reserve_bytes() / engine_count;
  Pass pass{.initial_statistics = engine_.statistics};
  for (const Victim& victim : select_victims()) {
    if (!pass.victims.empty() &&
        (pass.live_bytes + victim.live_bytes > max_live_bytes || pass.garbage_bytes >= max_garbage_bytes)) {
      break;
    }
    pass.victims.push_back(victim);
    pass.live_bytes += victim.live_bytes;
    pass.garbage_bytes += victim.size - victim.live_bytes;
  }
  return pass.victims.empty() ? std::nullopt : std::optional(pass);
}

void GarbageCollector::set_pass(std::optional<Pass> pass) {
  const auto collected_bytes = static_cast<int64_t>(pass_ ? pass_->garbage_bytes : 0);
  pass_ = std::move(pass);
  publish_progress();
  if (pass_) {
    // Appends exceed their share of a pass by up to a record. If the next pass ignored that excess, the free
    // space would shrink until the pool is full.
    const int64_t spendable_bytes = get_spendable_bytes();
    const auto max_debt_bytes =
        static_cast<int64_t>(space_.pass_count > 0 ? engine_.segments.get_reserve_bytes() / 4 : 0);
    space_.required_free_bytes = std::clamp(space_.required_free_bytes + collected_bytes / 8, spendable_bytes,
                                            spendable_bytes + max_debt_bytes);
  }
  pass_count_.set_value(pass_ ? 1 : 0);
}

void GarbageCollector::publish_progress() {
  duplicated_bytes_.set_value(get_own_duplicated_bytes());
  advance_bytes_.set_value(get_own_advance_bytes());
}

int64_t GarbageCollector::get_own_duplicated_bytes() const {
  if (!pass_) {
    return 0;
  }
  auto duplicated_bytes = static_cast<int64_t>(get_relocated_bytes());
  for (const Victim& victim : pass_->victims) {
    if (engine_.segments.find_segment(victim.segment_id) == nullptr) {
      duplicated_bytes -= static_cast<int64_t>(victim.size);
    }
  }
  return duplicated_bytes;
}

// A pass frees space in large steps. Appends get part of it in advance, so that they do not stall.
int64_t GarbageCollector::get_own_advance_bytes() const {
  if (!pass_) {
    return 0;
  }
  const double completed_fraction =
      std::min(1.0, static_cast<double>(get_relocated_bytes()) / pass_->live_bytes);
  return std::llround(flow::kReclaimedSpaceShare * completed_fraction *
                      std::min(pass_->garbage_bytes, engine_.segments.get_reserve_bytes()));
}

// The free space as if the running passes had made no copies, and had freed their advance.
int64_t GarbageCollector::get_spendable_bytes() const {
  return static_cast<int64_t>(engine_.segments.get_free_bytes()) + get_duplicated_bytes() +
         get_own_advance_bytes() + advance_bytes_.get_other_terms();
}

uint64_t GarbageCollector::get_relocated_bytes() const {
  return engine_.statistics.relocated_bytes - pass_->initial_statistics.relocated_bytes;
}

}  // namespace handoff::engine
