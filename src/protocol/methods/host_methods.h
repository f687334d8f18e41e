#pragma once

// The methods of handoff-host that the controller calls. Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "protocol/disk_traffic.pb.h"
#include "protocol/host.pb.h"
#include "protocol/log_end.pb.h"
#include "protocol/storage_check.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<OpenGroupRequest, GroupStatus> kOpenGroup{200, "OpenGroup", {Role::kController}};
inline constexpr rpc::Method<CloseGroupRequest, CloseGroupResponse> kCloseGroup{
    201, "CloseGroup", {Role::kController}};
inline constexpr rpc::Method<UpdateLayoutRequest, Empty> kUpdateLayout{
    202, "UpdateLayout", {Role::kController}};
inline constexpr rpc::Method<StartMigrationRequest, MigrationStatus> kStartMigration{
    203, "StartMigration", {Role::kController}};
inline constexpr rpc::Method<GetMigrationRequest, MigrationStatus> kGetMigration{
    204, "GetMigration", {Role::kController}};
inline constexpr rpc::Method<CancelMigrationRequest, Empty> kCancelMigration{
    205, "CancelMigration", {Role::kController}};
inline constexpr rpc::Method<Empty, HostStatus> kGetHostStatus{
    206, "GetHostStatus", {Role::kController, Role::kOperator}};
inline constexpr rpc::Method<ReadConsoleRequest, ReadConsoleResponse> kReadConsole{
    207, "ReadConsole", {Role::kController}};
inline constexpr rpc::Method<DescribeGroupRequest, OpenGroupRequest> kDescribeGroup{
    208, "DescribeGroup", {Role::kController}};
inline constexpr rpc::Method<PressPowerButtonRequest, Empty> kPressPowerButton{
    209, "PressPowerButton", {Role::kController}};
inline constexpr rpc::Method<GetResponseDelayRequest, GetResponseDelayResponse> kGetResponseDelay{
    220, "GetResponseDelay", {Role::kController}};
// Like kGetHostStatus. From then on, the host refuses a new group whose request knew only an earlier status,
// so a delayed command cannot reach a host that was reported safe to reboot.
inline constexpr rpc::Method<Empty, HostStatus> kFenceCommands{210, "FenceCommands", {Role::kController}};
inline constexpr rpc::Method<ReplaceDisksRequest, ReplaceDisksResponse> kReplaceDisks{
    260, "ReplaceDisks", {Role::kController}};
inline constexpr rpc::Method<InspectDomainRequest, InspectDomainResponse> kInspectDomain{
    261, "InspectDomain", {Role::kController}};
inline constexpr rpc::Method<ChangeDomainRequest, ChangeDomainResponse> kChangeDomain{
    262, "ChangeDomain", {Role::kController}};
inline constexpr rpc::Method<BindDomainRequest, Empty> kBindDomain{263, "BindDomain", {Role::kController}};
inline constexpr rpc::Method<ResizeDiskRequest, Empty> kResizeDisk{275, "ResizeDisk", {Role::kController}};
inline constexpr rpc::Method<SealDisksRequest, SealDisksResponse> kSealDisks{
    285, "SealDisks", {Role::kController}};
inline constexpr rpc::Method<PingServersRequest, PingServersResponse> kPingServers{
    230, "PingServers", {Role::kController}};
inline constexpr rpc::Method<SampleDiskTrafficRequest, DiskTrafficSample> kSampleDiskTraffic{
    280, "SampleDiskTraffic", {Role::kController}};
inline constexpr rpc::Method<ReadLogEndRequest, LogEnd> kReadLogEnd{540, "ReadLogEnd", {Role::kController}};
inline constexpr rpc::Method<FenceGroupRequest, Empty> kFenceGroup{550, "FenceGroup", {Role::kController}};
// Tells a source in doubt that storage has committed the RESUMED record of its destination.
inline constexpr rpc::Method<GetMigrationRequest, Empty> kReportResumption{
    551, "ReportResumption", {Role::kController}};

inline HostStatusId get_status_id(const HostStatus& status) {
  HostStatusId id;
  id.set_incarnation(status.incarnation());
  id.set_status_sequence(status.status_sequence());
  return id;
}

}  // namespace handoff::wire
