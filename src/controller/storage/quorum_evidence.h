#pragma once

#include "controller/context/context.h"
#include "protocol/trust.h"

namespace handoff::controller {

// A repair::ReadEvidence. The end of the log is from the catalog, or else from the host that owns it.
Task<wire::QuorumEvidence> read_quorum_evidence(const TermContext& context, wire::LogLayout log);

}  // namespace handoff::controller
