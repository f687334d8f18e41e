#pragma once

// The methods of handoff-guest. It listens only on Unix sockets that are private to the host's user.

#include "base/rpc/method.h"
#include "host/hypervisor/workload/guest.pb.h"

namespace handoff::wire {

using GuestMethod = rpc::Method<GuestRequest, GuestResponse>;

inline constexpr rpc::Method<CreateGuestRequest, GuestResponse> kCreateGuest{
    900, "CreateGuest", {Role::kHost}};
inline constexpr GuestMethod kDestroyGuest{901, "DestroyGuest", {Role::kHost}};
inline constexpr GuestMethod kStopGuest{902, "StopGuest", {Role::kHost}};
inline constexpr GuestMethod kSaveGuestState{903, "SaveGuestState", {Role::kHost}};
inline constexpr GuestMethod kLoadGuestState{904, "LoadGuestState", {Role::kHost}};
inline constexpr GuestMethod kResumeGuest{905, "ResumeGuest", {Role::kHost}};
inline constexpr GuestMethod kWaitForGuestExit{906, "WaitForGuestExit", {Role::kHost}};
inline constexpr GuestMethod kGetGuestStatus{907, "GetGuestStatus", {Role::kHost}};
inline constexpr GuestMethod kListenForMemory{908, "ListenForMemory", {Role::kHost}};
inline constexpr GuestMethod kStartMemoryCopy{909, "StartMemoryCopy", {Role::kHost}};
// Returns when the copy has converged, or after 100 ms.
inline constexpr GuestMethod kWaitForMemoryCopy{910, "WaitForMemoryCopy", {Role::kHost}};

}  // namespace handoff::wire
