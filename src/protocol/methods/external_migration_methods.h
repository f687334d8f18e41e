#pragma once

// Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "protocol/external_migration.pb.h"
#include "protocol/host.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<ExternalMigrationRequest, MigrationStatus> kRequestExternalMigration{
    420, "RequestExternalMigration", {Role::kHost}};
inline constexpr rpc::Method<DomainStartRequest, DomainStartResponse> kRequestDomainStart{
    421, "RequestDomainStart", {Role::kHost}};

// Served only on a host's hook socket.
inline constexpr rpc::Method<OfferVmRequest, OfferVmResponse> kOfferVm{320, "OfferVm", {}};
inline constexpr rpc::Method<AttachVmRequest, Empty> kAttachVm{321, "AttachVm", {}};
inline constexpr rpc::Method<PinVmRequest, Empty> kPinVm{322, "PinVm", {}};
inline constexpr rpc::Method<DomainStartRequest, DomainStartResponse> kAdmitStart{323, "AdmitStart", {}};
// The process of an admitted start exists. After a failure, it must be killed.
inline constexpr rpc::Method<DomainStartRequest, Empty> kCompleteStart{324, "CompleteStart", {}};
// The domain has no process, and libvirt is not starting one.
inline constexpr rpc::Method<DomainStartRequest, Empty> kAbandonStart{325, "AbandonStart", {}};

}  // namespace handoff::wire
