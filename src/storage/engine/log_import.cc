#include "storage/engine/log_import.h"

#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

using AssignExtents = std::function<void(std::vector<StoredExtent>)>;

// Waits until the index has every record that the log has applied, and has a single map. Returns that map.
Task<Result<MapId>> wait_for_base_map(const ImportTarget& target) {
  CO_ASSIGN_OR_RETURN(const StoredLog* stored,
                      co_await target.log.wait_for_stored_log(target.log.get_state().applied.sequence));
  CO_RETURN_IF_ERROR(co_await target.engine.wait_until([&] { return stored->map_ids.size() == 1; }));
  co_return stored->map_ids.front();
}

// Appends the payload of `data` to the data log. Calls assign_extents when it is durable, also if the task
// was cancelled. Replay ignores the operation, so only a checkpoint makes the index entries durable.
Task<Result<>> write_extents(const ImportTarget& target, const ExtentData& data,
                             wire::TrafficClass traffic_class, SpaceLevel level,
                             AssignExtents assign_extents) {
  const uint64_t data_size = get_total_size(data.payload);
  CO_RETURN_IF_ERROR(target.admission.admit_data(target.log.get_log_id(), data_size, level));
  std::vector<VersionedExtent> data_extents = data.extents;
  std::erase_if(data_extents, [](const VersionedExtent& extent) { return extent.kind != ExtentKind::kData; });
  format::Operation operation = make_operation({.log_id = target.log.get_log_id()});
  *operation.mutable_rewrite() = encode_versioned_extents(data_extents);
  // A stream of its own, so that an urgent page does not wait for garbage collection or other transfers.
  const uint64_t stream_id = target.engine.runtime.generate_random() | 1;
  target.engine.writer.submit_operation(
      stream_id, std::move(operation), data.payload, traffic_class,
      [extents = data.extents, assign_extents = std::move(assign_extents)](const format::Operation& written,
                                                                           Address address) {
        assign_extents(locate_extents(extents, locate_payload(written, address)));
      });
  co_return co_await target.engine.writer.wait_until_durable(stream_id, traffic_class);
}

// The log's state when an import began. A record that is applied later may overwrite newer imported data.
struct ImportOrigin {
  const OpenLog& log;
  uint64_t drop_count = log.get_drop_count();
  Sequence sequence = log.get_state().applied.sequence;

  Result<> check_is_current() const {
    if (log.get_drop_count() == drop_count && log.get_state().applied.sequence == sequence) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "log has changed during an import: log_id={} sequence={} initial_sequence={}",
                      log.get_log_id(), log.get_state().applied.sequence, sequence);
  }
};

class LogImport final : public Import {
 public:
  explicit LogImport(ImportTarget target)
      : target_(target), origin_(std::make_shared<ImportOrigin>(ImportOrigin{target.log})) {}

  void allow_space_margin() override { space_level_ = SpaceLevel::kExhausted; }

  Task<Result<>> add_page(ExtentData page, wire::TrafficClass traffic_class) override {
    ++started_count_;
    CO_RETURN_IF_ERROR(validate_payload(page.extents, get_total_size(page.payload)));
    CO_RETURN_IF_ERROR(co_await target_.admission.wait_for_capacity(traffic_class));
    CO_ASSIGN_OR_RETURN(const MapId map_id, co_await wait_for_base_map(target_));
    const auto assign_extents = [&index = target_.engine.index, weak_origin = std::weak_ptr(origin_),
                                 map_id](std::vector<StoredExtent> extents) {
      if (const auto origin = weak_origin.lock(); origin && origin->check_is_current()) {
        for (StoredExtent& extent : extents) {
          index.assign_extent(map_id, std::move(extent));
        }
      }
    };
    CO_RETURN_IF_ERROR(co_await write_extents(target_, page, traffic_class, space_level_, assign_extents));
    ++written_count_;
    co_return origin_->check_is_current();
  }

  Task<Result<>> flush_pages() override {
    if (const size_t page_count = written_count_; flushed_count_ < page_count) {
      CO_RETURN_IF_ERROR(co_await target_.checkpointer.force_checkpoint());
      flushed_count_ = std::max(flushed_count_, page_count);
    }
    co_return origin_->check_is_current();
  }

  Result<> install_log(LogExport source) override {
    const wire::Position applied = source.state.applied;
    RETURN_IF_ERROR(origin_->check_is_current());
    if (flushed_count_ < started_count_ || origin_->sequence > applied.sequence) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "import cannot be installed: unflushed_page_count={} sequence={} local_sequence={}",
                        started_count_ - flushed_count_, applied.sequence, origin_->sequence);
    }
    Sequence sequence = applied.sequence;
    uint64_t data_size = 0;
    for (const Record& record : source.tail) {
      RETURN_IF_ERROR(validate_record(record, ++sequence));
      data_size += record.payload.size();
    }
    RETURN_IF_ERROR(
        target_.admission.admit_data(target_.log.get_log_id(), data_size, SpaceLevel::kExhausted));
    target_.log.install_import(target_.engine.runtime.generate_random() | 1, std::move(source));
    return {};
  }

 private:
  ImportTarget target_;
  // A page that outlives the import is dropped, because a later import may have written a newer version.
  std::shared_ptr<ImportOrigin> origin_;
  SpaceLevel space_level_ = SpaceLevel::kFull;
  // Of pages.
  size_t started_count_ = 0;
  size_t written_count_ = 0;
  size_t flushed_count_ = 0;
};

// Returns the parts of `extent` over which `local` has no version that is newer than it and than `sequence`.
std::vector<StoredExtent> subtract_newer_versions(const StoredExtent& extent, const ExtentMap& local,
                                                  Sequence sequence) {
  std::vector<StoredExtent> parts;
  uint64_t offset = extent.range.offset;
  const auto add_part = [&](uint64_t end_offset) {
    if (offset < end_offset) {
      parts.push_back(extent.clip_to(offset, end_offset));
    }
  };
  local.visit_extents(extent.range, [&](const StoredExtent& version) {
    if (version.sequence > std::max(sequence, extent.sequence)) {
      add_part(version.range.offset);
      offset = version.range.end();
    }
    return true;
  });
  add_part(extent.range.end());
  return parts;
}

// Each step leaves the combination of the log's maps unchanged, so none needs to be logged.
Task<Result<>> merge_lowest_imported_map(EngineState& engine, LogKey key) {
  const std::vector<MapId> map_ids = engine.catalog.find_log(key)->map_ids;
  const MapId base_map_id = map_ids[0];
  const MapId imported_map_id = map_ids[1];
  for (uint64_t offset = 0; offset < kMaxDiskSize;) {
    CO_RETURN_IF_ERROR(
        co_await engine.wait_until([&] { return engine.is_index_backlog_below(kBackgroundBacklogFactor); }));
    const ScanQuery query{.map_ids = {imported_map_id},
                          .range = {offset, kMaxDiskSize - offset},
                          .max_data_size = kMaxDiskSize};
    CO_ASSIGN_OR_RETURN(ScanResult scan, co_await scan_extents(engine, engine.index.get_view(), query));
    if (const StoredLog* log = engine.catalog.find_log(key);
        log == nullptr || log->map_ids.front() != base_map_id) {
      co_return {};  // The log was dropped.
    }
    for (StoredExtent& extent : scan.extents) {
      engine.index.assign_extent(base_map_id, std::move(extent));
    }
    engine.index.clear_range(imported_map_id, {offset, scan.end_offset - offset});
    offset = scan.end_offset;
    engine.progress.notify_all();
  }
  engine.catalog.remove_map(key, imported_map_id);
  co_return {};
}

}  // namespace

std::unique_ptr<Import> create_import(ImportTarget target) { return std::make_unique<LogImport>(target); }

Task<Result<>> repair_extents(ImportTarget target, ExtentData data, Sequence sequence) {
  CO_RETURN_IF_ERROR(validate_payload(data.extents, get_total_size(data.payload)));
  if (data.extents.empty()) {
    co_return {};
  }
  EngineState& engine = target.engine;
  const OpenLog& log = target.log;
  const uint64_t drop_count = log.get_drop_count();
  CO_RETURN_IF_ERROR(co_await target.admission.wait_for_capacity(wire::TRAFFIC_CLASS_REPAIR));
  CO_ASSIGN_OR_RETURN(const MapId map_id, co_await wait_for_base_map(target));

  // The view collects the changes that follow the scan.
  const IndexView view = engine.index.get_view();
  const ByteRange span = make_range(data.extents.front().range.offset, data.extents.back().range.end());
  ExtentMap local;
  for (ByteRange range = span; range.length > 0;) {
    const ScanQuery query{
        .map_ids = {map_id}, .range = range, .max_data_size = kMaxDiskSize, .min_sequence = sequence + 1};
    CO_ASSIGN_OR_RETURN(ScanResult scan, co_await scan_extents(engine, view, query));
    for (StoredExtent& extent : scan.extents) {
      local.assign(std::move(extent));
    }
    range = make_range(scan.end_offset, span.end());
  }
  auto assign_extents = [&engine, &log, drop_count, map_id, view, sequence,
                         local = std::move(local)](const std::vector<StoredExtent>& extents) mutable {
    if (log.get_drop_count() != drop_count) {
      return;
    }
    for (const StoredExtent& extent : extents) {
      view.apply_changes(map_id, extent.range, local);
      for (StoredExtent& part : subtract_newer_versions(extent, local, sequence)) {
        engine.index.assign_extent(map_id, std::move(part));
      }
    }
  };
  CO_RETURN_IF_ERROR(co_await write_extents(target, data, wire::TRAFFIC_CLASS_REPAIR, SpaceLevel::kExhausted,
                                            std::move(assign_extents)));
  if (log.get_drop_count() != drop_count) {
    co_return make_error(ErrorCode::kNotFound, "log was dropped during a repair: log_id={}",
                         log.get_log_id());
  }
  co_return co_await target.checkpointer.force_checkpoint();
}

Task<Result<>> merge_imported_maps(EngineState& engine) {
  const std::set<LogKey>& layered_logs = engine.catalog.get_layered_logs();
  while (true) {
    CO_RETURN_IF_ERROR(co_await engine.wait_until([&] { return !layered_logs.empty(); }));
    CO_RETURN_IF_ERROR(co_await merge_lowest_imported_map(engine, *layered_logs.begin()));
  }
}

}  // namespace handoff::engine
