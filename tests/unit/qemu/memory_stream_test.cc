#include "common/checksum.h"
#include "migration/memory_receiver.h"
#include "migration/memory_sender.h"
#include "protocol/migration_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "tests/simulator/assertions.h"
#include "tests/simulator/simulation.h"
#include "tests/simulator/test_data.h"

namespace handoff::migration {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 1200 * kMiB;

class MemoryStreamTest : public testing::Test {
 protected:
  MemoryStreamTest() {
    server_.register_handler(
        wire::kWriteMemoryStream,
        [this](rpc::Call<wire::WriteMemoryStreamRequest> call) -> Task<Result<rpc::Reply<wire::Empty>>> {
          CO_RETURN_IF_ERROR(co_await receiver_.write_chunk(call.message, call.payload));
          co_return rpc::Reply<wire::Empty>{};
        });
    EXPECT_OK(server_.listen(endpoint_.address));
    tasks_.spawn([this]() -> Task<> {
      const Buffer buffer = Buffer::allocate(kMiB);
      while (const auto size = co_await hypervisor_streams_.server->read_some(buffer)) {
        received_bytes_ += *size;
      }
    });
  }

  Result<> write_chunk(uint64_t offset, uint32_t checksum) {
    wire::WriteMemoryStreamRequest request;
    request.set_offset(offset);
    request.set_payload_crc32c(checksum);
    return simulation_.run([&](Runtime& /*runtime*/) { return receiver_.write_chunk(request, chunk_); });
  }

  const Endpoint endpoint_{"default:7000"};
  const Buffer chunk_ = sim::generate_test_data(128 * kKiB, 1);
  sim::Simulation simulation_;
  sim::Node& destination_ = simulation_.get_default_node();
  sim::Node& source_ = simulation_.add_node("source", {.network_bytes_per_second = kLinkBytesPerSecond});
  sim::StreamPair hypervisor_streams_ = sim::connect_nodes(destination_, destination_);
  MemoryReceiver receiver_{std::move(hypervisor_streams_.client)};
  rpc::Server server_{destination_.get_runtime()};
  uint64_t received_bytes_ = 0;
  TaskScope tasks_;
};

TEST_F(MemoryStreamTest, RefusesARepeatedSkippedOrCorruptedChunk) {
  const uint32_t checksum = compute_crc32c(chunk_.as_span());
  EXPECT_OK(write_chunk(0, checksum));
  EXPECT_ERROR(write_chunk(0, checksum), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(write_chunk(2 * chunk_.size(), checksum), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(write_chunk(chunk_.size(), checksum + 1), ErrorCode::kInvalidArgument);
  simulation_.run_for(1s);
  EXPECT_EQ(received_bytes_, chunk_.size());
}

TEST_F(MemoryStreamTest, FillsTheLinkWithoutDelayingOtherRequests) {
  simulation_.get_topology().set_default_link_options({.delay = 1ms, .window_size = 64 * kMiB});
  source_.spawn([this](Runtime& runtime) -> Task<> {
    const auto sender = create_memory_sender(runtime, endpoint_, {});
    while (true) {
      CO_ASSERT_OK(co_await sender->write_all(BufferList(1, chunk_)));
    }
  });
  Duration max_round_trip_time{};
  source_.run([&](Runtime& runtime) -> Task<> {
    rpc::Client client(runtime, endpoint_);
    while (simulation_.get_elapsed_time() < 300ms) {
      const TimePoint start_time = get_time();
      EXPECT_ERROR(co_await client.call(wire::kWriteMemoryStream, {}, 1s, BufferList(1, chunk_.slice(0, 1))),
                   ErrorCode::kInvalidArgument);
      max_round_trip_time = std::max(max_round_trip_time, get_time() - start_time);
    }
  });
  const double utilization =
      received_bytes_ / to_seconds(simulation_.get_elapsed_time()) / kLinkBytesPerSecond;
  RecordProperty("figures", fmt::format("utilization={:.3f} max_round_trip_ms={:.2f}", utilization,
                                        to_milliseconds(max_round_trip_time)));
  EXPECT_GT(utilization, 0.9);
  EXPECT_LT(to_milliseconds(max_round_trip_time), 8);
}

}  // namespace
}  // namespace handoff::migration
