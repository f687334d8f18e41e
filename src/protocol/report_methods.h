#pragma once

// The methods of handoff-controller that other daemons call. Method IDs are part of the wire format.

#include "protocol/host.pb.h"
#include "protocol/report.pb.h"
#include "rpc/method.h"

namespace handoff::wire {

inline constexpr rpc::Method<HostStatus, HostReportResponse> kReportHost{400, "ReportHost", {Role::kHost}};
inline constexpr rpc::Method<StorageStatus, StorageReportResponse> kReportStorage{
    401, "ReportStorage", {Role::kStorage}};
inline constexpr rpc::Method<Empty, ClusterId> kGetClusterId{410, "GetClusterId", {Role::kHost}};

}  // namespace handoff::wire
