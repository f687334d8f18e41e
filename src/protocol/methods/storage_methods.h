#pragma once

// The methods of handoff-storage. Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "protocol/storage.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<ProbeRequest, LogResponse> kProbe{
    100, "Probe", {Role::kHost, Role::kController, Role::kStorage, Role::kOperator}};
inline constexpr rpc::Method<FenceRequest, LogResponse> kFence{
    101, "Fence", {Role::kHost, Role::kController}};
inline constexpr rpc::Method<AppendRequest, LogResponse> kAppend{
    102, "Append", {Role::kHost, Role::kController}};
inline constexpr rpc::Method<ReadRequest, ReadResponse> kRead{
    103, "Read", {Role::kHost, Role::kController, Role::kStorage, Role::kOperator}, rpc::TimeoutKind::kIdle};
inline constexpr rpc::Method<ReadTailRequest, ReadTailResponse> kReadTail{
    104, "ReadTail", {Role::kHost, Role::kController}, rpc::TimeoutKind::kIdle};
inline constexpr rpc::Method<CatchUpRequest, LogResponse> kCatchUp{
    105, "CatchUp", {Role::kHost, Role::kController}};
inline constexpr rpc::Method<HeartbeatRequest, HeartbeatResponse> kHeartbeat{
    106, "Heartbeat", {Role::kHost, Role::kController}};
inline constexpr rpc::Method<CreditRequest, CreditResponse> kRequestCredit{
    107, "RequestCredit", {Role::kHost, Role::kController, Role::kStorage}};
inline constexpr rpc::Method<CreateLogRequest, LogResponse> kCreateLog{108, "CreateLog", {Role::kController}};
inline constexpr rpc::Method<SetMembershipRequest, LogResponse> kSetMembership{
    109, "SetMembership", {Role::kController}};
inline constexpr rpc::Method<DeleteLogRequest, LogResponse> kDeleteLog{110, "DeleteLog", {Role::kController}};
inline constexpr rpc::Method<ListLogsRequest, ListLogsResponse> kListLogs{
    111, "ListLogs", {Role::kController, Role::kOperator}};
// 112 is retired.
inline constexpr rpc::Method<ForwardPayloadRequest, ForwardPayloadResponse> kForwardPayload{
    113, "ForwardPayload", {Role::kHost, Role::kController}};
inline constexpr rpc::Method<IdentifyRequest, IdentifyResponse> kIdentify{
    170, "Identify", {Role::kController}};

}  // namespace handoff::wire
