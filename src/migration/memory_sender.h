#pragma once

#include "io/runtime.h"
#include "protocol/migration.pb.h"

namespace handoff::migration {

class PausableStream : public Stream {
 public:
  // While the stream is paused, write_all waits.
  virtual void set_paused(bool is_paused) = 0;
};

// Returns a stream to the hypervisor of the incoming VM of handoff `id`. It uses a peer connection of its
// own, so it is authenticated like all others, and no switchover request queues behind guest memory.
std::shared_ptr<PausableStream> create_memory_sender(Runtime& runtime, Endpoint destination,
                                                     wire::HandoffId id);

}  // namespace handoff::migration
