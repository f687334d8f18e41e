#pragma once

#include "storage/engine/admission.h"
#include "storage/engine/engine.h"
#include "storage/engine/open_log.h"

namespace handoff::engine {

std::unique_ptr<Import> create_import(Core& core, Admission& admission, OpenLog& log);

// Moves the extents of installed imports into their logs' base maps. Returns only if the engine faults.
Task<Result<>> merge_imported_maps(Core& core);

}  // namespace handoff::engine
