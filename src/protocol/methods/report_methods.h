#pragma once

// The methods of handoff-controller that other daemons call. Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "protocol/host.pb.h"
#include "protocol/report.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<HostStatus, HostReportResponse> kReportHost{400, "ReportHost", {Role::kHost}};
inline constexpr rpc::Method<StorageStatus, StorageReportResponse> kReportStorage{
    401, "ReportStorage", {Role::kStorage}};
inline constexpr rpc::Method<Empty, GetClusterIdResponse> kGetClusterId{410, "GetClusterId", {Role::kHost}};

}  // namespace handoff::wire
