#include "controller/term/record_follower.h"

#include "base/common/log.h"

namespace handoff::controller {
namespace {

constexpr char kWatchedPrefix[] = "/handoff/";
constexpr Duration kFollowRetryInterval = 1s;
// Bounds the cost of records that cannot be preloaded.
constexpr Duration kPreloadRetryInterval = 10s;
// A new leader reads all records if the watch has been silent for this long before it has reached the marker.
constexpr Duration kWatchLagTimeout = 500ms;

Result<> check_nothing_is_erased(const MetadataWriter& writer) {
  if (writer.has_mutations()) {
    return make_error(ErrorCode::kCorruption, "a history record is unusable");
  }
  return {};
}

}  // namespace

Task<Result<>> UnusedInventory::preload_records(const RecordMap& records) {
  CO_RETURN_IF_ERROR(co_await inventory.preload_records(records));
  co_return check_nothing_is_erased(writer);
}

Task<Result<>> UnusedInventory::update_records(const RecordMap& records, std::set<std::string> changed_keys) {
  CO_RETURN_IF_ERROR(co_await inventory.update_preloaded_records(records, std::move(changed_keys)));
  co_return check_nothing_is_erased(writer);
}

RecordFollower::RecordFollower(MetadataStore& store) : store_(store) { tasks_.spawn(follow_forever()); }

Task<Result<std::optional<RecordFollower::State>>> RecordFollower::take_state() {
  const ScopeExit stop_following([this] { tasks_.cancel_all(); });
  CO_ASSIGN_OR_RETURN(stored::CatalogMarker marker, co_await read_catalog_marker(store_));
  const TimePoint start_time = get_time();
  while (marker.has_head() && phase_ != Phase::kFailed) {
    if (phase_ == Phase::kLoading) {
      co_await phase_changed_.wait();
      continue;
    }
    if (state_.contents.records.get_hash() == marker.head().content_hash() &&
        state_.contents.is_consistent()) {
      state_.contents.marker = std::move(marker);
      co_return std::move(state_);
    }
    const TimePoint deadline = std::max(start_time, change_time_) + kWatchLagTimeout;
    if (get_time() >= deadline) {
      break;
    }
    co_await phase_changed_.wait_until(deadline);
  }
  co_return std::nullopt;
}

void RecordFollower::set_phase(Phase phase) {
  phase_ = phase;
  phase_changed_.notify_all();
}

Task<> RecordFollower::follow_forever() {
  while (true) {
    const Result<> result = co_await follow_until_failure();
    log_debug("the standby has lost its copy of the records: error={}", result.error().message);
    set_phase(Phase::kFailed);
    state_ = {};
    changed_keys_.clear();
    co_await sleep_for(kFollowRetryInterval);
    set_phase(Phase::kLoading);
  }
}

// The watch starts before the read, so it repeats the changes that only some pages have.
Task<Result<>> RecordFollower::follow_until_failure() {
  CO_ASSIGN_OR_RETURN(const auto stream,
                      co_await store_.watch_range(kWatchedPrefix, get_prefix_end(kWatchedPrefix)));
  CO_ASSIGN_OR_RETURN(state_.contents, co_await read_cached_records(store_, key_prefixes_));
  change_time_ = get_time();
  while (true) {
    co_await update_inventory();
    set_phase(Phase::kWaitingForChanges);
    CO_ASSIGN_OR_RETURN(std::vector<Mutation> changes,
                        co_await stream->read_changes(get_time() + kPreloadRetryInterval));
    set_phase(Phase::kLoading);
    RecordPacer pacer;
    for (Mutation& change : changes) {
      const auto has_prefix = [&](const std::string& prefix) { return change.key.starts_with(prefix); };
      if (change.key == kCatalogMarkerKey) {
        state_.contents.marker = parse_catalog_marker(change.value);
        change_time_ = get_time();
      } else if (std::ranges::any_of(key_prefixes_, has_prefix)) {
        changed_keys_.insert(change.key);
        state_.contents.records.apply_mutation(std::move(change));
      }
      co_await pacer.count_record();
    }
  }
}

// Only the records of a whole transaction refer to each other correctly.
Task<> RecordFollower::update_inventory() {
  if (!state_.contents.marker.has_head() || !state_.contents.is_consistent()) {
    co_return;
  }
  const RecordMap& records = state_.contents.records.get_values();
  std::set<std::string> changed_keys = std::exchange(changed_keys_, {});
  if (state_.preloaded) {
    const Result<> update = co_await state_.preloaded->update_records(records, std::move(changed_keys));
    if (update) {
      co_return;
    }
    log_info("the standby loads its records again: cause={:?}", update.error().message);
    state_.preloaded.reset();
  }
  if (get_time() >= next_preload_time_) {
    auto preloaded = std::make_unique<UnusedInventory>();
    if (co_await preloaded->preload_records(records)) {
      log_info("loaded the records: record_count={}", records.size());
      state_.preloaded = std::move(preloaded);
    }
    change_time_ = get_time();
    next_preload_time_ = get_time() + kPreloadRetryInterval;
  }
}

}  // namespace handoff::controller
