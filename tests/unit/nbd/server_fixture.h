#pragma once

#include "base/common/scope_exit.h"
#include "host/nbd/client.h"
#include "host/nbd/server.h"
#include "host/nbd/uri.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/memory_block_device.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::nbd {

// A memory device whose writes can be delayed, failed and observed.
struct InstrumentedDevice final : sim::MemoryBlockDevice {
  using MemoryBlockDevice::MemoryBlockDevice;

  Task<Result<BufferList>> read(ByteRange range) override {
    ++read_count;
    return MemoryBlockDevice::read(range);
  }

  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override {
    ++in_flight_write_count;
    const ScopeExit finish([this] { --in_flight_write_count; });
    fua_write_count += force_unit_access ? 1 : 0;
    co_await sleep_for(write_delay);
    CO_RETURN_IF_ERROR(write_result);
    co_return co_await MemoryBlockDevice::write(offset, data, force_unit_access);
  }

  Task<Result<>> flush() override {
    ++flush_count;
    return MemoryBlockDevice::flush();
  }

  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope) override {
    ++block_status_count;
    return MemoryBlockDevice::get_block_status(range, scope);
  }

  Duration write_delay{};
  Result<> write_result;
  int read_count = 0;
  int in_flight_write_count = 0;
  int fua_write_count = 0;
  int flush_count = 0;
  int block_status_count = 0;
};

class ServerFixture : public testing::Test {
 protected:
  static constexpr uint64_t kDiskSize = 8 * kGiB;
  static constexpr ServerOptions kOptions{
      .max_connection_count = 3, .max_in_flight_requests = 4, .max_in_flight_bytes = 2 * kMiB};

  ServerFixture() { EXPECT_OK(server.add_export("disk", device)); }

  Result<std::unique_ptr<BlockDevice>> open_client(const std::string& export_name = "disk") {
    return simulation.run(connect_to_uri(network, format_uri({export_name, "/nbd.sock"})));
  }

  std::string read_bytes(BlockDevice& source, ByteRange range) {
    return std::string(concatenate_buffers(simulation.run(source.read(range)).value()).as_string_view());
  }

  sim::Simulation simulation;
  Network& network = simulation.get_default_node().get_runtime().get_network();
  std::shared_ptr<InstrumentedDevice> device = std::make_shared<InstrumentedDevice>(kDiskSize);
  Server server{network.listen("unix:/nbd.sock").value(), kOptions};
  const Buffer block = sim::generate_test_data(kBlockSize, 1);
};

}  // namespace handoff::nbd
