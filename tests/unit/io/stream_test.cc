#include "base/io/stream_reader.h"
#include "base/io/stream_writer.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff {
namespace {

// Forwards to another stream and records the calls.
struct RecordingStream final : Stream {
  explicit RecordingStream(Stream& stream) : target(stream) {}

  Task<Result<size_t>> read_some(Buffer destination) override {
    read_capacities.push_back(destination.size());
    return target.read_some(std::move(destination));
  }
  Task<Result<>> write_all(BufferList buffers) override {
    ++write_count;
    return target.write_all(std::move(buffers));
  }
  void close() override { target.close(); }

  Stream& target;
  std::vector<size_t> read_capacities;
  size_t write_count = 0;
};

class BufferedStreamTest : public testing::Test {
 protected:
  void transfer_messages(const std::vector<size_t>& sizes) {
    BufferList messages;
    for (const size_t size : sizes) {
      messages.push_back(sim::generate_test_data(size, messages.size()));
    }
    writer.enqueue(messages);
    BufferList received;
    for (const size_t size : sizes) {
      ASSERT_OK_AND_ASSIGN(received.emplace_back(), simulation.run(reader.read_exact(size)));
    }
    EXPECT_TRUE(concatenate_buffers(received).as_string_view() ==
                concatenate_buffers(messages).as_string_view());
  }

  sim::Simulation simulation;
  sim::StreamPair streams = sim::connect_nodes(simulation.get_default_node(), simulation.add_node("server"));
  RecordingStream input{*streams.server};
  RecordingStream output{*streams.client};
  StreamReader reader{input};
  StreamWriter writer{output};
};

TEST_F(BufferedStreamTest, TransfersMessagesOfAnySize) {
  std::vector<size_t> sizes(500);
  for (size_t& size : sizes) {
    size =
        simulation.get_scheduler().generate_below(size_t{1} << simulation.get_scheduler().generate_below(20));
  }
  transfer_messages(sizes);
}

TEST_F(BufferedStreamTest, BatchesWhenBusyAndShrinksTheBufferWhenIdle) {
  transfer_messages(std::vector<size_t>(1000, 4000));
  EXPECT_EQ(output.write_count, 1);
  EXPECT_LT(input.read_capacities.size(), 100);
  output.close();
  EXPECT_ERROR(simulation.run(reader.read_exact(16)), ErrorCode::kUnavailable);
  EXPECT_LE(input.read_capacities.back(), 16 * kKiB);
}

TEST_F(BufferedStreamTest, WriterBlocksOnAStalledPeerAndReportsItsDisconnection) {
  writer.enqueue(Buffer::allocate_zeroed(4 * kMiB));
  std::optional<Result<>> result;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { result = co_await writer.wait_for_capacity(kMiB); });
  simulation.run_for(1s);
  EXPECT_FALSE(result);
  EXPECT_EQ(writer.get_queued_bytes(), 4 * kMiB);

  input.close();
  ASSERT_TRUE(simulation.run_until([&] { return result.has_value(); }));
  EXPECT_ERROR(*result, ErrorCode::kUnavailable);
  writer.enqueue(Buffer::copy_from("discarded"));
  EXPECT_EQ(writer.get_queued_bytes(), 0);
  EXPECT_ERROR(simulation.run(writer.flush()), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace handoff
