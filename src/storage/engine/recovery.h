#pragma once

#include "storage/engine/engine_state.h"

namespace handoff::engine {

// Loads or creates the checkpoint, replays the data log after it, and starts the segment pool and the
// writer. Returns the checkpoint's indexed bytes of each segment.
Task<Result<SegmentUsage>> recover_core(EngineState& engine);

}  // namespace handoff::engine
