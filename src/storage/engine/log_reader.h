#pragma once

// Reads, scrub, repair and export of a log's durable state. engine.h states the contracts.

#include "storage/engine/core.h"
#include "storage/engine/engine.h"

namespace handoff::engine {

Task<Result<ExtentData>> read_range(Core& core, const StoredLog& log, ByteRange range);
Task<Result<std::vector<Extent>>> read_range_allocation(Core& core, const StoredLog& log, ByteRange range);
Task<Result<ScrubResult>> scrub_range(Core& core, const StoredLog& log, ByteRange range);
// The repair is durable only after the next checkpoint.
Task<Result<uint64_t>> repair_extents(Core& core, const StoredLog& log, ExtentData data);
std::unique_ptr<Export> create_export(Core& core, const StoredLog& log);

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
