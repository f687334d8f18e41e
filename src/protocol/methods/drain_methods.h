#pragma once

// The methods of handoff-host that prepare and plan its drain. Method IDs are part of the wire format.

#include "protocol/drain.pb.h"
#include "protocol/methods/host_methods.h"

namespace handoff::wire {

inline constexpr Duration kDrainPreparationDuration = 3s;

inline constexpr rpc::Method<PrepareDrainRequest, Empty> kPrepareDrain{
    240, "PrepareDrain", {Role::kController}};
inline constexpr rpc::Method<MeasureDrainRequest, DrainMeasurement> kMeasureDrain{
    241, "MeasureDrain", {Role::kController}};

}  // namespace handoff::wire
