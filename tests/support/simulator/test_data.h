#pragma once

#include "base/io/network.h"
#include "tests/support/simulator/node.h"

namespace handoff::sim {

// Returns `size` pseudorandom bytes at an address that is aligned for direct I/O.
Buffer generate_test_data(size_t size, uint64_t seed);

struct StreamPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

// Runs the simulation until the two nodes, which may be the same, are connected.
StreamPair connect_nodes(Node& client, Node& server);

}  // namespace handoff::sim
