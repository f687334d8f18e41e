#pragma once

#include <cstdint>

namespace handoff::verifier {

// The UDP datagram that the test guest sends to its client each time that it has written and read a block.
// The counters start at boot.
struct Heartbeat {
  // Of the verifier.
  uint64_t operation_count = 0;
  uint64_t rewritten_memory_bytes = 0;
};

}  // namespace handoff::verifier
