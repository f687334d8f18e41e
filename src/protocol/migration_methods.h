#pragma once

// The methods of a handoff's destination. Method IDs are part of the wire format.

#include "protocol/host.pb.h"
#include "protocol/migration.pb.h"
#include "rpc/method.h"

namespace handoff::wire {

inline constexpr rpc::Method<PrepareRequest, PrepareResponse> kPrepareHandoff{
    300, "PrepareHandoff", {Role::kHost}};
inline constexpr rpc::Method<UpdateCacheRequest, Empty> kUpdateCache{301, "UpdateCache", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, Empty> kPingHandoff{302, "PingHandoff", {Role::kHost}};
inline constexpr rpc::Method<AcquireRequest, Empty> kAcquireHandoff{303, "AcquireHandoff", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, GroupStatus> kCommitHandoff{304, "CommitHandoff", {Role::kHost}};
inline constexpr rpc::Method<HandoffId, Empty> kAbortHandoff{305, "AbortHandoff", {Role::kHost}};

}  // namespace handoff::wire
