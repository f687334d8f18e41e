#include "storage/engine/engine.h"

#include "storage/engine/archive.h"
#include "storage/engine/extent_io.h"
#include "storage/engine/extent_reader.h"
#include "storage/engine/format/record_format.h"
#include "storage/engine/log_import.h"
#include "storage/engine/reclamation/defragmenter.h"
#include "storage/engine/reclamation/growth_limiter.h"
#include "storage/engine/recovery.h"

namespace handoff::engine {
namespace {

Failure make_unknown_log_error(LogId log_id) {
  return make_error(ErrorCode::kNotFound, "log is unknown or was dropped: log_id={}", log_id);
}

class LogStructuredEngine final : public Engine {
 public:
  LogStructuredEngine(Runtime& runtime, FileSystem& file_system, std::unique_ptr<KeyValueStore> index,
                      EngineOptions options)
      : state_(runtime, file_system, std::move(index), std::move(options)) {}

  Task<Result<>> recover_state() {
    CO_ASSIGN_OR_RETURN(SegmentUsage indexed_bytes, co_await recover_core(state_));
    for (const auto& [key, log] : state_.catalog.get_logs()) {
      logs_.try_emplace(key.log_id, state_, key.log_id, log.state);
    }
    const auto snapshot = state_.index.get_view().snapshot;
    CO_RETURN_IF_ERROR(co_await state_.map_usage.load_usage(state_.runtime, snapshot));
    scope_.spawn(state_.supervise_task(complete_map_usage(snapshot)));
    checkpointer_.start_checkpointing(std::move(indexed_bytes));
    collector_.start_collecting();
    defragmenter_.start_defragmenting();
    scope_.spawn(state_.supervise_task(merge_imported_maps(state_)));
    // From the first checkpoint on, the index refers to a segment, so that a lost data log is detected.
    co_return logs_.empty() ? co_await checkpointer_.force_checkpoint() : Result<>();
  }

  const LogState* find_log(LogId log_id) const override {
    const auto entry = logs_.find(log_id);
    return entry == logs_.end() ? nullptr : &entry->second.get_state();
  }

  const LogState* find_durable_log(LogId log_id) const override {
    const StoredLog* log = state_.catalog.find_log({.log_id = log_id});
    return log == nullptr ? nullptr : &log->state;
  }

  std::vector<LogId> list_logs(LogId after_log_id, size_t max_count) const override {
    std::vector<LogId> log_ids;
    for (auto entry = logs_.upper_bound(after_log_id); entry != logs_.end() && log_ids.size() < max_count;
         ++entry) {
      log_ids.push_back(entry->first);
    }
    return log_ids;
  }

  bool has_dropped_mutation(LogId log_id) const override { return state_.torn_log_ids.contains(log_id); }

  void set_attributes(LogId log_id, std::string attributes) override {
    HANDOFF_CHECK(log_id != kBackgroundStreamId, "log_id={} is reserved", log_id);
    logs_.try_emplace(log_id, state_, log_id).first->second.set_attributes(std::move(attributes));
  }

  Result<> append_record(LogId log_id, Record record, wire::TrafficClass traffic_class) override {
    OpenLog& log = get_log(log_id);
    RETURN_IF_ERROR(state_.status);
    RETURN_IF_ERROR(validate_record(record, Sequence(log.get_state().get_last_position().sequence + 1)));
    RETURN_IF_ERROR(admission_.admit_data(log_id, record.payload.size(), SpaceLevel::kExhausted));
    if (!record.payload.empty()) {
      growth_limiter_.record_append(log_id);
    }
    if (!is_bulk(traffic_class)) {
      state_.options.device_activity->users.record_request(log_id, get_time());
    }
    defragmenter_.record_writes(log_id, record.header.extents);
    log.append_record(std::move(record), traffic_class);
    return {};
  }

  void truncate_tail(LogId log_id, Sequence last_sequence) override {
    get_log(log_id).truncate_tail(last_sequence);
  }

  void advance_commit(LogId log_id, Sequence sequence) override {
    get_log(log_id).advance_commit(sequence);
    checkpointer_.notify_change();
  }

  void drop_data(LogId log_id) override {
    get_log(log_id).drop_data();
    defragmenter_.erase_log_regions(log_id);
  }

  Task<Result<>> archive_attributes(std::map<LogId, std::string> attributes) override {
    CO_RETURN_IF_ERROR(co_await state_.writer.wait_for_all_streams());
    co_return co_await checkpointer_.write_with_checkpoint(make_archive_updates(std::move(attributes)));
  }

  Task<Result<std::optional<std::string>>> read_archived_attributes(LogId log_id) override {
    auto attributes = co_await read_archive_entry(state_.runtime, state_.index.get_view().snapshot, log_id);
    if (!attributes) {
      state_.fault_on_error(Failure(attributes.error()));
    }
    co_return std::move(attributes);
  }

  void remove_log(LogId log_id) override {
    logs_.erase(log_id);
    state_.catalog.remove_log({.log_id = log_id});
    checkpointer_.notify_change();
  }

  Task<Result<>> wait_until_durable(LogId log_id, wire::TrafficClass traffic_class) override {
    return state_.writer.wait_until_durable(log_id, traffic_class);
  }

  Task<Result<>> test_write() override { return state_.writer.test_write(); }

  bool has_capacity(wire::TrafficClass traffic_class) const override {
    return admission_.has_capacity(traffic_class);
  }

  Task<Result<>> wait_for_capacity(wire::TrafficClass traffic_class) override {
    return admission_.wait_for_capacity(traffic_class);
  }

  Task<Result<ExtentData>> read(LogId log_id, ByteRange range) override {
    return access_log(log_id, read_range, range);
  }

  Task<Result<std::vector<Extent>>> read_allocation(LogId log_id, ByteRange range) override {
    return access_log(log_id, read_range_allocation, range);
  }

  Task<Result<Record>> read_tail_record(LogId log_id, Sequence sequence) override {
    CO_ASSIGN_OR_RETURN(Record record, co_await access_log(log_id, read_stored_record, sequence, sequence));
    const RecordHeader* current = find_log(log_id)->find_record(sequence);
    if (current == nullptr || current->position != record.header.position) {
      co_return make_error(ErrorCode::kNotFound, "record has left the tail: log_id={} sequence={}", log_id,
                           sequence);
    }
    co_return record;
  }

  Task<Result<LogPage>> read_page(LogId log_id, PageQuery query) override {
    return access_log(log_id, read_log_page, query);
  }

  Task<Result<LogExport>> export_log(LogId log_id) override {
    const StoredLog* log = state_.catalog.find_log({.log_id = log_id});
    if (log == nullptr) {
      co_return make_unknown_log_error(log_id);
    }
    co_return co_await retry_if_relocated(state_, [&] { return export_stored_log(state_, *log); });
  }

  Result<std::unique_ptr<Import>> begin_import(LogId log_id) override {
    if (!logs_.contains(log_id)) {
      return make_unknown_log_error(log_id);
    }
    return create_import({state_, admission_, checkpointer_, get_log(log_id)});
  }

  Task<Result<>> repair_extents(LogId log_id, ExtentData data, Sequence sequence) override {
    if (!logs_.contains(log_id)) {
      co_return make_unknown_log_error(log_id);
    }
    co_return co_await engine::repair_extents({state_, admission_, checkpointer_, get_log(log_id)},
                                              std::move(data), sequence);
  }

  void set_corruption_handler(std::function<void(LogId, ByteRange)> handler) override {
    state_.on_corruption = std::move(handler);
  }

  uint64_t get_durable_counter() const override { return state_.writer.get_head().durable_counter; }
  bool is_full() const override { return admission_.is_full(); }
  bool is_space_short() const override { return growth_limiter_.get_growth_allowance().has_value(); }
  std::vector<LogId> list_refused_logs() override { return growth_limiter_.list_refused_logs(); }
  uint64_t get_batch_target_size() const override { return state_.writer.get_target_size(); }
  uint64_t get_max_urgent_batch_size() const override { return state_.writer.get_max_urgent_size(); }

  std::optional<uint64_t> get_live_bytes(LogId log_id) const override {
    return state_.get_live_bytes(log_id);
  }

  EngineStatistics get_statistics() const override {
    EngineStatistics statistics = state_.statistics;
    statistics.capacity_bytes = state_.segments.get_capacity_bytes();
    statistics.used_bytes = state_.segments.get_used_bytes();
    statistics.delayed_batch_count = state_.options.device_activity->delayed_batch_count;
    statistics.log_count = logs_.size();
    statistics.data_extent_count = state_.map_usage.get_extent_count();
    statistics.pending_write_duration = state_.writer.get_pending_write_duration();
    return statistics;
  }

  const Result<>& get_status() const override { return state_.status; }

  Task<Error> wait_for_fault() override {
    co_return (co_await state_.wait_until([] { return false; })).error();
  }

 private:
  Task<Result<>> complete_map_usage(std::shared_ptr<const KeyValueSnapshot> snapshot) {
    CO_RETURN_IF_ERROR(co_await state_.map_usage.complete_usage(state_.runtime, std::move(snapshot)));
    co_return state_.map_usage.has_corrections() ? co_await checkpointer_.force_checkpoint() : Result<>();
  }

  OpenLog& get_log(LogId log_id) {
    const auto entry = logs_.find(log_id);
    HANDOFF_CHECK(entry != logs_.end(), "log_id={} is unknown", log_id);
    return entry->second;
  }

  // Calls `function` with the log's durable state, once that includes the applied position and min_sequence.
  template <typename T, typename Argument>
  Task<Result<T>> access_log(LogId log_id,
                             Task<Result<T>> (*function)(EngineState&, const StoredLog&, Argument),
                             Argument argument, Sequence min_sequence = Sequence()) {
    const auto entry = logs_.find(log_id);
    if (entry == logs_.end()) {
      co_return make_unknown_log_error(log_id);
    }
    OpenLog& log = entry->second;
    const uint64_t drop_count = log.get_drop_count();
    CO_ASSIGN_OR_RETURN(const StoredLog* stored_log, co_await log.wait_for_stored_log(std::max(
                                                         min_sequence, log.get_state().applied.sequence)));
    Result<T> result =
        co_await retry_if_relocated(state_, [&] { return function(state_, *stored_log, argument); });
    if (log.get_drop_count() != drop_count) {
      co_return make_unknown_log_error(log_id);
    }
    co_return std::move(result);
  }

  EngineState state_;
  Checkpointer checkpointer_{state_};
  GarbageCollector collector_{state_, checkpointer_};
  Defragmenter defragmenter_{state_};
  SpaceAdmission admission_{state_, checkpointer_, collector_};
  GrowthLimiter growth_limiter_{state_, collector_};
  std::map<LogId, OpenLog> logs_;
  TaskScope scope_;
};

}  // namespace

Task<Result<std::unique_ptr<Engine>>> open_engine(Runtime& runtime, FileSystem& file_system,
                                                  std::unique_ptr<KeyValueStore> index,
                                                  EngineOptions options) {
  if (options.max_segment_size == 0 || options.max_segment_size % kBlockSize != 0 ||
      options.max_segment_size > kGiB || options.checkpoint_extent_count == 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "invalid engine options: max_segment_size={} checkpoint_extent_count={}",
                         options.max_segment_size, options.checkpoint_extent_count);
  }
  auto engine =
      std::make_unique<LogStructuredEngine>(runtime, file_system, std::move(index), std::move(options));
  CO_RETURN_IF_ERROR(co_await engine->recover_state());
  co_return std::move(engine);
}

}  // namespace handoff::engine
