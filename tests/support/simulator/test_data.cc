#include "tests/support/simulator/test_data.h"

#include <cstring>

namespace handoff::sim {

Buffer generate_test_data(size_t size, uint64_t seed) {
  std::mt19937_64 random_engine(seed);
  Buffer data = Buffer::allocate_aligned(size);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t value = random_engine();
    std::memcpy(data.data() + offset, &value, std::min(sizeof(value), size - offset));
  }
  return data;
}

StreamPair connect_nodes(Node& client, Node& server) {
  const auto listener = server.get_runtime().get_network().listen("localhost:0").value();
  return {client.run(client.get_runtime().get_network().connect(listener->get_address())).value(),
          server.run(listener->accept()).value()};
}

}  // namespace handoff::sim
