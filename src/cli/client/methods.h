#pragma once

// The unary methods of api/controller.proto, typed without the gRPC headers.

#include <string_view>

#include "api/controller.pb.h"
#include "base/common/clock.h"

namespace handoff::client {

// Whether a call is repeated if the leader fails while the call is in progress. kOnFailover is for
// queries. kIdempotentChange is repeated likewise, but its interrupted attempt may have had an effect.
enum class Retry { kNever, kOnFailover, kIdempotentChange };

struct MethodProperties {
  std::string_view name;
  Retry retry;
  // The default deadline of one attempt.
  Duration timeout = 1min;
};

template <typename Request, typename Response>
struct Method : MethodProperties {};

inline constexpr Method<wire::Empty, v1::ClusterStatus> kGetClusterStatus{
    {"GetClusterStatus", Retry::kOnFailover}};

inline constexpr Method<v1::OperationRequest, v1::Command> kGetCommand{{"GetCommand", Retry::kOnFailover}};
inline constexpr Method<v1::ListCommandsRequest, v1::CommandList> kListCommands{
    {"ListCommands", Retry::kOnFailover}};

inline constexpr Method<v1::ListRequest, v1::HostList> kListHosts{{"ListHosts", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Host> kGetHost{{"GetHost", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Host> kCordonHost{{"CordonHost", Retry::kIdempotentChange}};
inline constexpr Method<v1::NameRequest, v1::Host> kUncordonHost{{"UncordonHost", Retry::kIdempotentChange}};
inline constexpr Method<v1::NameRequest, wire::Empty> kDeleteHost{{"DeleteHost", Retry::kNever}};
inline constexpr Method<v1::HostRebalanceRequest, v1::HostRebalancePlan> kPlanHostRebalance{
    {"PlanHostRebalance", Retry::kOnFailover}};

inline constexpr Method<v1::ListRequest, v1::StorageServerList> kListStorageServers{
    {"ListStorageServers", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::StorageServer> kGetStorageServer{
    {"GetStorageServer", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::StorageServer> kDecommissionStorageServer{
    {"DecommissionStorageServer", Retry::kIdempotentChange}};
inline constexpr Method<v1::NameRequest, v1::StorageServer> kRecommissionStorageServer{
    {"RecommissionStorageServer", Retry::kIdempotentChange}};
inline constexpr Method<v1::DeclareLostRequest, v1::StorageServer> kDeclareStorageServerLost{
    {"DeclareStorageServerLost", Retry::kIdempotentChange}};
inline constexpr Method<v1::NameRequest, wire::Empty> kDeleteStorageServer{
    {"DeleteStorageServer", Retry::kNever}};
inline constexpr Method<v1::CheckStorageRebootRequest, v1::StorageRebootCheck> kCheckStorageReboot{
    {"CheckStorageReboot", Retry::kOnFailover, 5min}};
inline constexpr Method<wire::Empty, v1::RebalancePlan> kRebalanceStorage{
    {"RebalanceStorage", Retry::kNever}};
inline constexpr Method<v1::VerifyStorageRequest, v1::StorageVerification> kVerifyStorage{
    {"VerifyStorage", Retry::kOnFailover, 24h}};
inline constexpr Method<v1::RecoverStorageRequest, v1::StorageRecovery> kRecoverStorage{
    {"RecoverStorage", Retry::kNever, 24h}};
inline constexpr Method<wire::Empty, v1::StoredVolumeList> kListUnrecordedVolumes{
    {"ListUnrecordedVolumes", Retry::kOnFailover, 5min}};
inline constexpr Method<v1::VolumeRequest, v1::StoredVolume> kGetVolume{
    {"GetVolume", Retry::kOnFailover, 5min}};
inline constexpr Method<v1::DeleteUnrecordedRequest, v1::UnrecordedDeletion> kDeleteUnrecorded{
    {"DeleteUnrecorded", Retry::kNever, 1h}};

inline constexpr Method<wire::Empty, v1::Catalog> kGetCatalog{{"GetCatalog", Retry::kOnFailover}};
inline constexpr Method<v1::ConfirmRecordsRequest, v1::RecordConfirmation> kConfirmRecords{
    {"ConfirmRecords", Retry::kIdempotentChange, 1h}};

inline constexpr Method<v1::ListRequest, v1::ImageList> kListImages{{"ListImages", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Image> kGetImage{{"GetImage", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, wire::Empty> kDeleteImage{{"DeleteImage", Retry::kNever}};

inline constexpr Method<v1::CreateDiskRequest, v1::Disk> kCreateDisk{{"CreateDisk", Retry::kNever}};
inline constexpr Method<v1::ListRequest, v1::DiskList> kListDisks{{"ListDisks", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Disk> kGetDisk{{"GetDisk", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, wire::Empty> kDeleteDisk{{"DeleteDisk", Retry::kNever}};
inline constexpr Method<v1::ResizeDiskRequest, v1::Disk> kResizeDisk{
    {"ResizeDisk", Retry::kIdempotentChange, 5min}};
inline constexpr Method<v1::RevertDiskRequest, v1::Disk> kRevertDisk{{"RevertDisk", Retry::kNever, 5min}};
inline constexpr Method<v1::NameRequest, v1::Disk> kFlattenDisk{
    {"FlattenDisk", Retry::kIdempotentChange, 24h}};
inline constexpr Method<v1::SetDiskLimitsRequest, v1::Disk> kSetDiskLimits{
    {"SetDiskLimits", Retry::kIdempotentChange}};
inline constexpr Method<v1::DiskTrafficRequest, v1::DiskTrafficList> kGetDiskTraffic{
    {"GetDiskTraffic", Retry::kOnFailover}};
inline constexpr Method<v1::AttachDiskRequest, v1::Attachment> kAttachDisk{
    {"AttachDisk", Retry::kNever, 5min}};
inline constexpr Method<v1::MigrateRequest, v1::Migration> kTransferDisk{{"TransferDisk", Retry::kNever, 1h}};
inline constexpr Method<v1::DetachDiskRequest, v1::Disk> kDetachDisk{{"DetachDisk", Retry::kNever, 1h}};

inline constexpr Method<v1::CreateSnapshotRequest, v1::Snapshot> kCreateSnapshot{
    {"CreateSnapshot", Retry::kNever, 1h}};
inline constexpr Method<v1::ListSnapshotsRequest, v1::SnapshotList> kListSnapshots{
    {"ListSnapshots", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Snapshot> kGetSnapshot{{"GetSnapshot", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, wire::Empty> kDeleteSnapshot{{"DeleteSnapshot", Retry::kNever}};

inline constexpr Method<v1::CreateVmRequest, v1::Vm> kCreateVm{{"CreateVm", Retry::kNever, 5min}};
inline constexpr Method<v1::AdoptVmRequest, v1::Vm> kAdoptVm{{"AdoptVm", Retry::kNever, 5min}};
inline constexpr Method<v1::NameRequest, wire::Empty> kReleaseVm{{"ReleaseVm", Retry::kNever, 5min}};
inline constexpr Method<v1::VmDiskRequest, wire::ChangeDomainResponse> kAttachVmDisk{
    {"AttachVmDisk", Retry::kIdempotentChange, 5min}};
inline constexpr Method<v1::VmDiskRequest, wire::Empty> kDetachVmDisk{{"DetachVmDisk", Retry::kNever, 5min}};
inline constexpr Method<v1::ListRequest, v1::VmList> kListVms{{"ListVms", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Vm> kGetVm{{"GetVm", Retry::kOnFailover}};
inline constexpr Method<v1::VmHistoryRequest, v1::VmHistory> kGetVmHistory{
    {"GetVmHistory", Retry::kOnFailover}};
inline constexpr Method<v1::SetVmAntiAffinityRequest, v1::Vm> kSetVmAntiAffinity{
    {"SetVmAntiAffinity", Retry::kIdempotentChange}};
inline constexpr Method<v1::SetVmRestartPriorityRequest, v1::Vm> kSetVmRestartPriority{
    {"SetVmRestartPriority", Retry::kIdempotentChange}};
inline constexpr Method<v1::StartVmRequest, v1::Vm> kStartVm{{"StartVm", Retry::kNever, 5min}};
inline constexpr Method<v1::StopVmRequest, v1::Vm> kStopVm{{"StopVm", Retry::kIdempotentChange, 1h}};
inline constexpr Method<v1::NameRequest, v1::Vm> kShutDownVm{{"ShutDownVm", Retry::kIdempotentChange}};
inline constexpr Method<wire::Empty, wire::Empty> kMarkRunningVms{
    {"MarkRunningVms", Retry::kIdempotentChange, 5min}};
inline constexpr Method<v1::UnmarkVmsRequest, wire::Empty> kUnmarkVms{
    {"UnmarkVms", Retry::kIdempotentChange, 5min}};
inline constexpr Method<v1::DeleteVmRequest, wire::Empty> kDeleteVm{{"DeleteVm", Retry::kNever, 1h}};
inline constexpr Method<v1::ReadConsoleRequest, wire::ReadConsoleResponse> kReadConsole{
    {"ReadConsole", Retry::kOnFailover}};

inline constexpr Method<v1::MigrateRequest, v1::Migration> kMigrateVm{{"MigrateVm", Retry::kNever}};
inline constexpr Method<v1::ListMigrationsRequest, v1::MigrationList> kListMigrations{
    {"ListMigrations", Retry::kOnFailover}};
inline constexpr Method<v1::OperationRequest, v1::Migration> kGetMigration{
    {"GetMigration", Retry::kOnFailover}};
inline constexpr Method<v1::OperationRequest, v1::Migration> kCancelMigration{
    {"CancelMigration", Retry::kIdempotentChange}};
inline constexpr Method<v1::OperationRequest, wire::Empty> kDeleteMigration{
    {"DeleteMigration", Retry::kNever}};

inline constexpr Method<v1::DrainRequest, v1::Drain> kStartDrain{{"StartDrain", Retry::kIdempotentChange}};
inline constexpr Method<v1::DrainRequest, v1::DrainPlan> kPlanDrain{{"PlanDrain", Retry::kOnFailover}};
inline constexpr Method<wire::Empty, v1::DrainList> kListDrains{{"ListDrains", Retry::kOnFailover}};
inline constexpr Method<v1::OperationRequest, v1::Drain> kGetDrain{{"GetDrain", Retry::kOnFailover}};
inline constexpr Method<v1::OperationRequest, v1::Drain> kCancelDrain{
    {"CancelDrain", Retry::kIdempotentChange}};
inline constexpr Method<v1::OperationRequest, wire::Empty> kDeleteDrain{{"DeleteDrain", Retry::kNever}};

inline constexpr Method<v1::PutRolloutRequest, v1::Rollout> kPutRollout{{"PutRollout", Retry::kNever}};
inline constexpr Method<v1::ListRequest, v1::RolloutList> kListRollouts{{"ListRollouts", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, v1::Rollout> kGetRollout{{"GetRollout", Retry::kOnFailover}};
inline constexpr Method<v1::NameRequest, wire::Empty> kDeleteRollout{{"DeleteRollout", Retry::kNever}};

inline constexpr Method<v1::ListRequest, v1::AuditEventList> kListAuditEvents{
    {"ListAuditEvents", Retry::kOnFailover}};
inline constexpr Method<v1::LoadHistoryRequest, v1::LoadHistory> kGetLoadHistory{
    {"GetLoadHistory", Retry::kOnFailover}};

}  // namespace handoff::client
