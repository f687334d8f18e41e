#pragma once

#include "tests/support/fleet/guest.h"
#include "tests/support/fleet/simulated_host.h"

namespace handoff::sim {

// The guests of one host shard that have outlived its process, by their first export name.
using SurvivingGuests = std::map<std::string, std::unique_ptr<Guest>>;

// Returns a driver whose guests run in the simulation. Like QEMU processes they survive a graceful stop or a
// crash of their host, in `survivors`. The next driver kills those that it has not adopted after one second.
std::unique_ptr<hypervisor::Hypervisor> create_simulated_hypervisor(Scheduler& scheduler,
                                                                    const SimulatedHost& host,
                                                                    Runtime& runtime, VmOracles& vms,
                                                                    SurvivingGuests& survivors);

}  // namespace handoff::sim
