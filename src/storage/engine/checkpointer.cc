#include "storage/engine/checkpointer.h"

#include "common/threshold.h"
#include "storage/engine/checkpoint_format.h"

namespace handoff::engine {
namespace {

// Replay costs one or two reads for each batch.
constexpr Threshold kIntervalBatchCount{1024, 32};
constexpr uint64_t kIntervalSegmentCount = 4;
constexpr Duration kMaxChangeAge = 2s;
constexpr Duration kMaxChangeAgeOnLowSpace = 100ms;
constexpr Duration kNoSpaceRetryInterval = 250ms;

}  // namespace

void Checkpointer::start_checkpointing(SegmentUsage indexed_bytes) {
  live_byte_changes_ = std::move(indexed_bytes);
  started_mark_ = durable_mark_ = get_log_mark();
  is_forced_ = true;
  scope_.spawn(core_.supervise_task(write_checkpoints()));
  scope_.spawn(core_.supervise_task(core_.store->monitor_integrity()));
}

void Checkpointer::notify_change() {
  if (compute_due_time() < wait_deadline_) {
    wait_deadline_ = TimePoint::min();
    core_.progress.notify_all();
  }
}

Task<Result<>> Checkpointer::force_checkpoint() {
  is_forced_ = true;
  notify_change();
  return core_.wait_until(
      [this, count = started_count_] { return core_.statistics.checkpoint_count > count; });
}

Task<Result<>> Checkpointer::write_with_checkpoint(std::vector<KeyValueUpdate> updates) {
  std::ranges::move(updates, std::back_inserter(added_updates_));
  return force_checkpoint();
}

Task<Result<>> Checkpointer::write_checkpoints() {
  while (core_.status) {
    const TimePoint due_time = compute_due_time();
    if (due_time > get_time()) {
      wait_deadline_ = due_time;
      co_await core_.progress.wait_until(due_time);
    } else {
      wait_deadline_ = TimePoint::min();
      CO_RETURN_IF_ERROR(co_await write_checkpoint());
    }
  }
  co_return {};
}

Task<Result<>> Checkpointer::write_checkpoint() {
  ++started_count_;
  is_forced_ = false;
  first_change_time_ = kNoDeadline;
  started_mark_ = get_log_mark();
  SegmentUsage live_byte_changes = std::exchange(live_byte_changes_, {});
  for (const auto& [segment_id, byte_count] : get_tail_usage(core_.catalog.get_logs())) {
    live_byte_changes[segment_id] += byte_count;
    live_byte_changes_[segment_id] = -byte_count;
  }
  auto input = std::make_shared<const CheckpointInput>(
      CheckpointInput{.head = core_.writer.get_head(),
                      .last_map_id = core_.catalog.get_last_map_id(),
                      .changed_logs = core_.catalog.take_changed_logs(),
                      .view = core_.index.begin_checkpoint(),
                      .live_byte_changes = std::move(live_byte_changes),
                      .map_usage_corrections = core_.map_usage.take_corrections(),
                      .has_map_usage = core_.map_usage.is_complete(),
                      .max_deleted_count = kBulkBacklogFactor * core_.options.checkpoint_extent_count});
  const std::vector<KeyValueUpdate> added_updates = std::exchange(added_updates_, {});
  CheckpointUpdate update;
  while (true) {
    CO_ASSIGN_OR_RETURN(
        update, co_await run_on_worker(core_.runtime, [input] { return compute_checkpoint_update(*input); }));
    std::ranges::copy(added_updates, std::back_inserter(update.updates));
    const Result<> written = co_await core_.store->write_batch(std::move(update.updates));
    is_out_of_space_ = !written && written.error().code == ErrorCode::kNoSpace;
    if (!is_out_of_space_) {
      CO_RETURN_IF_ERROR(written);
      break;
    }
    core_.segments.release_index_reserve();
    co_await sleep_for(kNoSpaceRetryInterval);
  }
  core_.index.finish_checkpoint(core_.store->get_snapshot(), std::move(update.deferred_extents));
  core_.map_usage.apply_changes(update.map_usage_changes);
  co_await core_.segments.update_references(std::move(update.live_byte_changes),
                                            get_segment_id(input->head.address));
  durable_mark_ = started_mark_;
  ++core_.statistics.checkpoint_count;
  core_.progress.notify_all();
  // Destroying the old delta takes milliseconds.
  co_await core_.runtime.run_blocking([owned = std::move(input)]() mutable { owned.reset(); });
  co_return {};
}

TimePoint Checkpointer::compute_due_time() {
  const bool has_new_segments = core_.segments.has_uncheckpointed_segments();
  const bool is_space_low = core_.segments.is_space_below(SpaceLevel::kLow);
  if (is_forced_ || core_.index.has_deferred_extents() || !core_.is_index_backlog_below(1) ||
      !is_log_growth_below(started_mark_, 1) || (is_space_low && has_new_segments)) {
    return TimePoint::min();
  }
  if (!has_new_segments && !core_.catalog.has_changed_logs() && core_.index.get_changed_count() == 0) {
    return kNoDeadline;
  }
  first_change_time_ = std::min(first_change_time_, get_time());
  return first_change_time_ + (is_space_low ? kMaxChangeAgeOnLowSpace : kMaxChangeAge);
}

Checkpointer::LogMark Checkpointer::get_log_mark() const {
  return {core_.writer.get_head().batch_count, core_.statistics.device_written_bytes};
}

bool Checkpointer::is_log_growth_below(LogMark mark, size_t factor) const {
  const LogMark current = get_log_mark();
  return current.batch_count - mark.batch_count < factor * kIntervalBatchCount &&
         current.written_bytes - mark.written_bytes <
             factor * kIntervalSegmentCount * core_.options.max_segment_size;
}

}  // namespace handoff::engine
