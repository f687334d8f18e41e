#pragma once

// Reads of a log's durable state. engine.h states the contracts.

#include "storage/engine/engine.h"
#include "storage/engine/engine_state.h"

namespace handoff::engine {

Task<Result<ExtentData>> read_range(EngineState& engine, const StoredLog& log, ByteRange range);
Task<Result<std::vector<Extent>>> read_range_allocation(EngineState& engine, const StoredLog& log,
                                                        ByteRange range);
Task<Result<LogPage>> read_log_page(EngineState& engine, const StoredLog& log, PageQuery query);
// Returns kNotFound unless `sequence` is in the tail. `log` is not used after the first suspension.
Task<Result<Record>> read_stored_record(EngineState& engine, const StoredLog& log, Sequence sequence);
Task<Result<LogExport>> export_stored_log(EngineState& engine, StoredLog log);

// Repeats the task that `read` returns for as long as a segment is released between its lookup and its read.
template <typename Function>
std::invoke_result_t<Function&> retry_if_relocated(EngineState& engine, Function read) {
  while (true) {
    const uint64_t released_count = engine.segments.get_released_count();
    auto result = co_await read();
    if (result || result.error().code != ErrorCode::kUnavailable ||
        engine.segments.get_released_count() == released_count) {
      co_return std::move(result);
    }
  }
}

}  // namespace handoff::engine
