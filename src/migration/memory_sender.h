#pragma once

#include "io/runtime.h"
#include "protocol/migration.pb.h"

namespace handoff::migration {

// Returns a stream to the hypervisor of the incoming VM of handoff `id`. It uses a peer connection of its
// own, so it is authenticated like all others, and no switchover request queues behind guest memory.
std::shared_ptr<Stream> create_memory_sender(Runtime& runtime, Endpoint destination, wire::HandoffId id);

}  // namespace handoff::migration
