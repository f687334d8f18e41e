#pragma once

#include "base/rpc/client.h"
#include "controller/metadata/metadata_writer.h"

namespace handoff::controller {

// Returns a gate that delays every request which could change a node while `writer` is read-only. To the
// caller, that is a slow network.
rpc::CallGate create_effect_gate(MetadataWriter& writer);

}  // namespace handoff::controller
