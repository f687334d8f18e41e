#pragma once

// The methods of handoff-controller that other daemons call. Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "protocol/host.pb.h"
#include "protocol/report.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<HostStatus, HostReportResponse> kReportHost{400, "ReportHost", {Role::kHost}};
inline constexpr rpc::Method<StorageStatus, StorageReportResponse> kReportStorage{
    401, "ReportStorage", {Role::kStorage}};
// For a report with a term_id, which a controller of version 0.2 would take for a complete one.
inline constexpr rpc::Method<HostStatus, HostReportResponse> kReportHostDifference{
    402, "ReportHostDifference", {Role::kHost}};
// A standby also answers it.
inline constexpr rpc::Method<Empty, ListControllersResponse> kListControllers{
    403, "ListControllers", {Role::kHost, Role::kStorage}};
inline constexpr rpc::Method<Empty, GetClusterIdResponse> kGetClusterId{410, "GetClusterId", {Role::kHost}};
// From a read-only leader to a standby, which fails unless it reaches a quorum of that log.
inline constexpr rpc::Method<LogLayout, Empty> kProbeCatalog{411, "ProbeCatalog", {Role::kController}};

}  // namespace handoff::wire
