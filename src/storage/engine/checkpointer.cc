#include "storage/engine/checkpointer.h"

#include "base/common/threshold.h"
#include "storage/engine/format/checkpoint_format.h"

namespace handoff::engine {
namespace {

// Replay costs one or two reads for each batch.
constexpr Threshold kIntervalBatchCount{1024, 32};
constexpr uint64_t kIntervalSegmentCount = 4;
constexpr Duration kMaxChangeAge = 2s;
constexpr Duration kMaxChangeAgeOnLowSpace = 100ms;
constexpr Duration kNoSpaceRetryInterval = 250ms;

template <typename T>
Task<> destroy_on_worker(Runtime& runtime, std::shared_ptr<T> value) {
  return runtime.run_blocking([owned = std::move(value)]() mutable { owned.reset(); });
}

}  // namespace

void Checkpointer::start_checkpointing(SegmentUsage indexed_bytes) {
  live_byte_changes_ = std::move(indexed_bytes);
  started_mark_ = durable_mark_ = get_log_mark();
  is_forced_ = true;
  scope_.spawn(engine_.supervise_task(write_checkpoints()));
  scope_.spawn(engine_.supervise_task(engine_.store->monitor_integrity()));
}

void Checkpointer::notify_change() {
  if (compute_due_time() < wait_deadline_) {
    wait_deadline_ = TimePoint::min();
    engine_.progress.notify_all();
  }
}

Task<Result<>> Checkpointer::force_checkpoint() {
  is_forced_ = true;
  notify_change();
  return engine_.wait_until(
      [this, count = started_count_] { return engine_.statistics.checkpoint_count > count; });
}

Task<Result<>> Checkpointer::write_with_checkpoint(std::vector<KeyValueUpdate> updates) {
  std::ranges::move(updates, std::back_inserter(added_updates_));
  return force_checkpoint();
}

Task<Result<>> Checkpointer::write_checkpoints() {
  while (engine_.status) {
    const TimePoint due_time = compute_due_time();
    if (due_time > get_time()) {
      wait_deadline_ = due_time;
      co_await engine_.progress.wait_until(due_time);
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
  for (const auto& [segment_id, byte_count] : get_tail_usage(engine_.catalog)) {
    live_byte_changes[segment_id] += byte_count;
    live_byte_changes_[segment_id] = -byte_count;
  }
  auto input = std::make_shared<const CheckpointInput>(
      CheckpointInput{.head = engine_.writer.get_head(),
                      .last_map_id = engine_.catalog.get_last_map_id(),
                      .changed_logs = engine_.catalog.take_changed_logs(),
                      .view = engine_.index.begin_checkpoint(),
                      .live_byte_changes = std::move(live_byte_changes),
                      .map_usage_corrections = engine_.map_usage.take_corrections(),
                      .has_map_usage = engine_.map_usage.is_complete(),
                      .max_deleted_count = kBulkBacklogFactor * engine_.options.checkpoint_extent_count});
  const std::vector<KeyValueUpdate> added_updates = std::exchange(added_updates_, {});
  CheckpointUpdate update;
  while (true) {
    CO_ASSIGN_OR_RETURN(update, co_await run_on_worker(
                                    engine_.runtime, [input] { return compute_checkpoint_update(*input); }));
    std::ranges::copy(added_updates, std::back_inserter(update.updates));
    const Result<> written = co_await engine_.store->write_batch(std::move(update.updates));
    is_out_of_space_ = !written && written.error().code == ErrorCode::kNoSpace;
    if (!is_out_of_space_) {
      CO_RETURN_IF_ERROR(written);
      break;
    }
    engine_.segments.release_index_reserve();
    co_await sleep_for(kNoSpaceRetryInterval);
  }
  engine_.index.finish_checkpoint(engine_.store->get_snapshot(), std::move(update.deferred_extents));
  engine_.map_usage.apply_changes(update.map_usage_changes);
  co_await engine_.segments.update_references(std::move(update.live_byte_changes),
                                              get_segment_id(input->head.address));
  durable_mark_ = started_mark_;
  ++engine_.statistics.checkpoint_count;
  engine_.progress.notify_all();
  // Destroying a delta takes milliseconds, so no reader on the event loop may be its last owner.
  retired_deltas_.push_back(input->view.first_delta);
  co_await destroy_on_worker(engine_.runtime, std::move(input));
  while (!retired_deltas_.empty() && retired_deltas_.front().use_count() == 1) {
    std::shared_ptr<IndexDelta> delta = std::move(retired_deltas_.front());
    retired_deltas_.pop_front();
    co_await destroy_on_worker(engine_.runtime, std::move(delta));
  }
  co_return {};
}

TimePoint Checkpointer::compute_due_time() {
  const bool has_new_segments = engine_.segments.has_uncheckpointed_segments();
  const bool is_space_low = engine_.segments.is_space_below(SpaceLevel::kLow);
  if (is_forced_ || engine_.index.has_deferred_extents() || !engine_.is_index_backlog_below(1) ||
      !is_log_growth_below(started_mark_, 1) || (is_space_low && has_new_segments)) {
    return TimePoint::min();
  }
  if (!has_new_segments && !engine_.catalog.has_changed_logs() && engine_.index.get_changed_count() == 0) {
    return kNoDeadline;
  }
  first_change_time_ = std::min(first_change_time_, get_time());
  return first_change_time_ + (is_space_low ? kMaxChangeAgeOnLowSpace : kMaxChangeAge);
}

Checkpointer::LogMark Checkpointer::get_log_mark() const {
  return {engine_.writer.get_head().batch_count, engine_.statistics.device_written_bytes};
}

bool Checkpointer::is_log_growth_below(LogMark mark, size_t factor) const {
  const LogMark current = get_log_mark();
  return current.batch_count - mark.batch_count < factor * kIntervalBatchCount &&
         current.written_bytes - mark.written_bytes <
             factor * kIntervalSegmentCount * engine_.options.max_segment_size;
}

}  // namespace handoff::engine
