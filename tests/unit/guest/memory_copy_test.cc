#include <gtest/gtest.h>

#include "base/memory/compression.h"
#include "host/hypervisor/workload/workload_spec.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tools/guest/memory_receiver.h"
#include "tools/guest/memory_sender.h"

namespace handoff::guest {
namespace {

using test::require_success;

TEST(MemoryCopyTest, OnlyCompressibleRamShrinks) {
  wire::WorkloadSpec spec;
  const auto compress_run = [&spec] {
    const Buffer run = GuestMemory(spec).get_contents(7, 3, 2, 1);
    const Buffer output = Buffer::allocate(run.size());
    return static_cast<double>(compress_block(run.as_span(), output.as_span()).value_or(run.size())) /
           run.size();
  };
  EXPECT_EQ(compress_run(), 1);
  spec.set_compressible_memory(true);
  EXPECT_NEAR(compress_run(), workload::kCompressedMemoryFraction, 0.02);
}

TEST(MemoryCopyTest, ReceiverAcceptsOnlyTheRamOfTheFinalPass) {
  constexpr uint64_t kBootId = 7;
  wire::WorkloadSpec spec;
  spec.set_populated_memory_bytes(30 * GuestMemory::kPageSize);
  spec.set_rewrite_memory_bytes(11 * GuestMemory::kPageSize);
  const GuestMemory memory(spec);
  for (uint64_t final_write_count = 9; final_write_count < 40; ++final_write_count) {
    sim::Simulation simulation;
    Network& network = simulation.get_default_node().get_runtime().get_network();
    uint64_t write_count = 9;
    MemorySender sender(
        memory, kBootId, [&] { return write_count; }, require_success(network.listen("unix:/source")), 1);
    MemoryReceiver receiver(memory, require_success(network.listen("unix:/destination")), 1);
    const auto input = require_success(simulation.run(network.connect("unix:/source")));
    const auto output = require_success(simulation.run(network.connect("unix:/destination")));
    TaskScope relay;
    relay.spawn([&]() -> Task<> {
      while (true) {
        const Buffer buffer = Buffer::allocate(10'000);
        const size_t size = require_success(co_await input->read_some(buffer));
        require_success(co_await output->write_all(BufferList(1, buffer.slice(0, size))));
      }
    });
    const auto status = require_success(simulation.run(sender.wait_until_converged(1ms, kNoDeadline)));
    EXPECT_EQ(status.sent_bytes(), spec.populated_memory_bytes());
    write_count = final_write_count;
    sender.start_final_pass();
    ASSERT_OK(simulation.run(receiver.wait_until_loaded(kBootId, write_count)));
    EXPECT_FALSE(simulation.run(receiver.wait_until_loaded(kBootId, write_count + 1)));
    EXPECT_FALSE(simulation.run(receiver.wait_until_loaded(kBootId + 1, write_count)));
  }
}

}  // namespace
}  // namespace handoff::guest
