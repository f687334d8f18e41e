#pragma once

// Reads of a log's durable state. engine.h states the contracts.

#include "storage/engine/core.h"
#include "storage/engine/engine.h"

namespace handoff::engine {

Task<Result<ExtentData>> read_range(Core& core, const StoredLog& log, ByteRange range);
Task<Result<std::vector<Extent>>> read_range_allocation(Core& core, const StoredLog& log, ByteRange range);
Task<Result<LogPage>> read_log_page(Core& core, const StoredLog& log, PageQuery query);
// Returns kNotFound unless `sequence` is in the tail. `log` is not used after the first suspension.
Task<Result<Record>> read_stored_record(Core& core, const StoredLog& log, uint64_t sequence);
Task<Result<LogExport>> export_stored_log(Core& core, StoredLog log);

// Repeats the task that `read` returns for as long as a segment is released between its lookup and its read.
template <typename Function>
std::invoke_result_t<Function&> retry_if_relocated(Core& core, Function read) {
  while (true) {
    const uint64_t released_count = core.segments.get_released_count();
    auto result = co_await read();
    if (result || result.error().code != ErrorCode::kUnavailable ||
        core.segments.get_released_count() == released_count) {
      co_return std::move(result);
    }
  }
}

}  // namespace handoff::engine
