#pragma once

// A leader that a partition has cut off from the catalog yields to a standby that reaches it.

#include "controller/catalog/catalog.h"

namespace handoff::controller {

// Fails unless a majority of the log's members votes. It changes nothing.
Task<Result<>> probe_catalog_quorum(rpc::ClientPool& clients, wire::LogLayout layout);

// Returns once `writer` has been read-only for several seconds, in which a standby has reached a quorum of
// the catalog's log and this controller has not. Without such a standby it never returns, because only the
// leader that has held the log until its loss can recover it without a loss.
Task<Error> wait_for_connected_standby(Catalog& catalog, const MetadataWriter& writer,
                                       LeaderElection& election);

}  // namespace handoff::controller
