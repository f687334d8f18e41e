#pragma once

// The methods of a handoff's destination. Method IDs are part of the wire format.

#include "base/common/clock.h"
#include "base/common/identifiers.h"
#include "base/rpc/method.h"
#include "protocol/host.pb.h"
#include "protocol/migration.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<PrepareRequest, PrepareResponse> kPrepareHandoff{
    300, "PrepareHandoff", {Role::kHost}};
inline constexpr rpc::Method<UpdateCacheRequest, CacheUpdateResult> kUpdateCache{
    301, "UpdateCache", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, Empty> kCheckHandoff{302, "CheckHandoff", {Role::kHost}};
inline constexpr rpc::Method<AcquireRequest, Empty> kAcquireHandoff{303, "AcquireHandoff", {Role::kHost}};
inline constexpr rpc::Method<CommitRequest, GroupStatus> kCommitHandoff{304, "CommitHandoff", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, AbortResponse> kAbortHandoff{305, "AbortHandoff", {Role::kHost}};
inline constexpr rpc::Method<WriteMemoryStreamRequest, Empty> kWriteMemoryStream{
    306, "WriteMemoryStream", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, ReadMemoryStreamResponse> kReadMemoryStream{
    307, "ReadMemoryStream", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, RevokeCommitResponse> kRevokeCommit{
    308, "RevokeCommit", {Role::kHost}};
// The destination discards the request's payload.
inline constexpr rpc::Method<Empty, MeasureLinkResponse> kMeasureLink{309, "MeasureLink", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, CheckNetworkResponse> kCheckNetwork{
    570, "CheckNetwork", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, Empty> kAdmitHandoff{311, "AdmitHandoff", {Role::kHost}};
inline constexpr rpc::Method<ReserveSwitchoverRequest, ReserveSwitchoverResponse> kReserveSwitchover{
    310, "ReserveSwitchover", {Role::kHost}};
inline constexpr rpc::Method<ScheduleCopyRequest, ScheduleCopyResponse> kScheduleCopy{
    312, "ScheduleCopy", {Role::kHost}};

// Selects the shard that serves a group on every host. The multiplication spreads IDs of any stride.
constexpr uint64_t get_group_shard_key(GroupId group_id) { return group_id * 0x9e3779b97f4a7c15 >> 32; }

// The destination's limit, which includes the start of a hypervisor process. libvirt may first probe QEMU,
// compile a security profile and preallocate the RAM.
inline Duration get_prepare_timeout(const PrepareRequest& request) {
  return request.vm().qemu().has_domain() ? 60s : 12s;
}

}  // namespace handoff::wire
