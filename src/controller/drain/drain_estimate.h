#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// The key is the name of a source host.
using MeasuredLoads = std::map<std::string, wire::DrainMeasurement>;

// Returns the longer of two times: that of the bytes at the measured or configured bandwidths, and that of
// the migrations' fixed work in the available slots. Precondition: request.hosts exist.
Duration estimate_drain_duration(const Inventory& inventory, const v1::DrainRequest& request,
                                 const MeasuredLoads& loads);

}  // namespace handoff::controller
