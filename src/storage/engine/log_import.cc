#include "storage/engine/log_import.h"

#include "storage/engine/record_format.h"

namespace handoff::engine {
namespace {

class LogImport final : public Import {
 public:
  LogImport(Core& core, Admission& admission, OpenLog& log)
      : core_(core),
        admission_(admission),
        log_(log),
        key_{core.runtime.generate_random() | 1, log.get_log_id()},
        initial_drop_count_(log.get_drop_count()) {}

  ~LogImport() override {
    if (has_staged_extents_ && !is_installed_) {
      format::Operation operation = make_operation(key_);
      operation.set_drop(true);
      submit_operation(std::move(operation), {});
    }
  }

  Task<Result<>> add_page(ExtentData page, wire::TrafficClass traffic_class) override {
    HANDOFF_CHECK(!is_installed_, "import_id={} is already installed", key_.import_id);
    ++incomplete_page_count_;
    const uint64_t data_size = get_total_size(page.payload);
    CO_RETURN_IF_ERROR(validate_payload(page.extents, data_size));
    if (!page.extents.empty()) {
      CO_RETURN_IF_ERROR(co_await admission_.wait_for_capacity(traffic_class));
      CO_RETURN_IF_ERROR(admission_.admit_data(data_size, SpaceLevel::kFull));
      format::Operation operation = make_operation(key_);
      *operation.mutable_stage() = encode_versioned_extents(page.extents);
      submit_operation(std::move(operation), page.payload);
      has_staged_extents_ = true;
      CO_RETURN_IF_ERROR(co_await core_.writer.wait_until_durable(key_.import_id, traffic_class));
    }
    --incomplete_page_count_;
    co_return {};
  }

  Result<> install(wire::Position applied, std::string metadata, std::vector<Record> tail) override {
    HANDOFF_CHECK(!is_installed_, "import_id={} is already installed", key_.import_id);
    const bool was_dropped = log_.get_drop_count() != initial_drop_count_;
    const uint64_t local_sequence = log_.get_state().applied.sequence;
    if (incomplete_page_count_ > 0 || was_dropped || local_sequence > applied.sequence) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "import cannot be installed: incomplete_page_count={} was_dropped={} sequence={} local_sequence={}",
          incomplete_page_count_, was_dropped, applied.sequence, local_sequence);
    }
    uint64_t sequence = applied.sequence;
    uint64_t data_size = 0;
    for (const Record& record : tail) {
      RETURN_IF_ERROR(validate_record(record, ++sequence));
      data_size += record.payload.size();
    }
    RETURN_IF_ERROR(admission_.admit_data(data_size, SpaceLevel::kExhausted));
    log_.install_import(key_.import_id, applied, std::move(metadata), std::move(tail));
    is_installed_ = true;
    return {};
  }

 private:
  void submit_operation(format::Operation operation, const BufferList& payload) {
    core_.writer.submit_operation(
        key_.import_id, std::move(operation), payload, wire::TRAFFIC_CLASS_REPAIR,
        [&core = core_](const format::Operation& written, Address payload_address) {
          core.fault_on_error(core.catalog.apply_operation(written, payload_address));
        });
  }

  Core& core_;
  Admission& admission_;
  OpenLog& log_;
  LogKey key_;
  uint64_t initial_drop_count_;
  size_t incomplete_page_count_ = 0;
  bool has_staged_extents_ = false;
  bool is_installed_ = false;
};

// Each step leaves the combination of the log's maps unchanged, so none needs to be logged.
Task<Result<>> merge_lowest_imported_map(Core& core, LogKey key) {
  const std::vector<MapId>& map_ids = core.catalog.find_log(key)->map_ids;
  const MapId base_map_id = map_ids[0];
  const MapId imported_map_id = map_ids[1];
  for (uint64_t offset = 0; offset < kMaxDiskSize;) {
    CO_RETURN_IF_ERROR(
        co_await core.wait_until([&] { return core.is_index_backlog_below(kBackgroundBacklogFactor); }));
    const ScanQuery query{.map_ids = {imported_map_id},
                          .range = {offset, kMaxDiskSize - offset},
                          .max_data_size = kMaxDiskSize};
    CO_ASSIGN_OR_RETURN(ScanResult scan, co_await scan_extents(core, core.index.get_view(), query));
    if (map_ids.front() != base_map_id) {
      co_return {};  // The log was dropped.
    }
    for (StoredExtent& extent : scan.extents) {
      core.index.assign_extent(base_map_id, std::move(extent));
    }
    core.index.clear_range(imported_map_id, {offset, scan.end_offset - offset});
    offset = scan.end_offset;
    core.progress.notify_all();
  }
  core.catalog.remove_map(key, imported_map_id);
  co_return {};
}

}  // namespace

std::unique_ptr<Import> create_import(Core& core, Admission& admission, OpenLog& log) {
  return std::make_unique<LogImport>(core, admission, log);
}

Task<Result<>> merge_imported_maps(Core& core) {
  const std::set<LogKey>& layered_logs = core.catalog.get_layered_logs();
  while (true) {
    CO_RETURN_IF_ERROR(co_await core.wait_until([&] { return !layered_logs.empty(); }));
    CO_RETURN_IF_ERROR(co_await merge_lowest_imported_map(core, *layered_logs.begin()));
  }
}

}  // namespace handoff::engine
