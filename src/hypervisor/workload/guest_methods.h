#pragma once

// The methods of handoff-guest. It listens only on Unix sockets that are private to the host's user.

#include "hypervisor/workload/guest.pb.h"
#include "rpc/method.h"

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

}  // namespace handoff::wire
