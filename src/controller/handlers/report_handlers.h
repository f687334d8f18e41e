#pragma once

// Passes the report of a node to the components of the term.

#include "controller/term/term.h"

namespace handoff::controller {

Task<Result<wire::HostReportResponse>> handle_host_report(LeadershipTerm& term, wire::HostStatus status);
Task<Result<wire::StorageReportResponse>> handle_storage_report(LeadershipTerm& term,
                                                                wire::StorageStatus status);

}  // namespace handoff::controller
