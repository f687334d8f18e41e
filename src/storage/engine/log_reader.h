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

}  // namespace handoff::engine
