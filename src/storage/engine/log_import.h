#pragma once

// Writes a peer's extents into a log. engine.h states the contracts.

#include "storage/engine/engine.h"
#include "storage/engine/open_log.h"
#include "storage/engine/reclamation/admission.h"

namespace handoff::engine {

struct ImportTarget {
  EngineState& engine;
  SpaceAdmission& admission;
  Checkpointer& checkpointer;
  OpenLog& log;
};

std::unique_ptr<Import> create_import(ImportTarget target);
Task<Result<>> repair_extents(ImportTarget target, ExtentData data, Sequence sequence);

// Moves the extents of maps that an Install operation has placed over a log into its base map. Returns only
// if the engine faults.
Task<Result<>> merge_imported_maps(EngineState& engine);

}  // namespace handoff::engine
