#pragma once

// Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "protocol/external_migration.pb.h"
#include "protocol/host.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<ExternalMigrationRequest, MigrationStatus> kRequestExternalMigration{
    420, "RequestExternalMigration", {Role::kHost}};

// Served only on a host's hook socket.
inline constexpr rpc::Method<OfferVmRequest, OfferVmResponse> kOfferVm{320, "OfferVm", {}};
inline constexpr rpc::Method<AttachVmRequest, Empty> kAttachVm{321, "AttachVm", {}};
inline constexpr rpc::Method<PinVmRequest, Empty> kPinVm{322, "PinVm", {}};

}  // namespace handoff::wire
