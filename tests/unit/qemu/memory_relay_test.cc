// The relay of QEMU's memory stream while its output is blocked.

#include "host/hypervisor/qemu/transfer/memory_transfer.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::qemu {
namespace {

class MemoryRelayTest : public testing::Test {
 protected:
  // Lets QEMU write `size` bytes, which nobody reads behind the relay.
  void start_blocked_write(size_t size) {
    data_ = sim::generate_test_data(size, 1);
    tasks_.spawn([this]() -> Task<> {
      relay_result_ = co_await copy_stream(*input_.server, *output_.client, busy_duration_,
                                           [this] { return is_frozen_; });
    });
    tasks_.spawn([this]() -> Task<> {
      is_written_ = (co_await input_.client->write_all(BufferList(1, data_))).has_value();
    });
    simulation_.run_for(1s);
  }

  sim::Simulation simulation_;
  sim::Node& node_ = simulation_.get_default_node();
  sim::StreamPair input_ = sim::connect_nodes(node_, node_);
  sim::StreamPair output_ = sim::connect_nodes(node_, node_);
  Buffer data_;
  Duration busy_duration_{};
  Result<> relay_result_;
  bool is_frozen_ = false;
  bool is_written_ = false;
  TaskScope tasks_;
};

TEST_F(MemoryRelayTest, BlockedWriteEndsOnlyIfItFreezesQemu) {
  start_blocked_write(4 * kMiB);
  EXPECT_FALSE(is_written_);
  is_frozen_ = true;
  simulation_.run_for(100ms);
  EXPECT_TRUE(is_written_);

  is_frozen_ = false;
  std::string received;
  tasks_.spawn([&]() -> Task<> {
    const Buffer buffer = Buffer::allocate(kMiB);
    while (const auto size = co_await output_.server->read_some(buffer)) {
      received += buffer.as_string_view().substr(0, *size);
    }
  });
  ASSERT_OK(simulation_.run(
      [this](Runtime& /*runtime*/) { return input_.client->write_all(BufferList(1, data_)); }));
  simulation_.run_for(1s);
  EXPECT_TRUE(received == std::string(data_.as_string_view()) + std::string(data_.as_string_view()));
}

TEST_F(MemoryRelayTest, FreezeThatOutlastsTheReadAheadEndsTheRelay) {
  is_frozen_ = true;
  start_blocked_write(32 * kMiB);
  EXPECT_ERROR(relay_result_, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace handoff::qemu
