#include "base/memory/checksum.h"
#include "base/rpc/client.h"
#include "base/rpc/server.h"
#include "host/migration/memory_listener.h"
#include "host/migration/memory_receiver.h"
#include "host/migration/memory_sender.h"
#include "protocol/methods/migration_methods.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::migration {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 1200 * kMiB;

class MemoryStreamTest : public testing::Test {
 protected:
  MemoryStreamTest() {
    server_.register_handler(
        wire::kWriteMemoryStream,
        [](rpc::Call<wire::WriteMemoryStreamRequest> /*call*/) -> Task<Result<rpc::Reply<wire::Empty>>> {
          co_return rpc::Reply<wire::Empty>{};
        });
    server_.accept_from(
        create_memory_listener(network_.listen_for_peers(endpoint_.address).value(),
                               [this](const wire::HandoffId& /*id*/, std::unique_ptr<Stream> stream) {
                                 return receiver_.add_channel(std::move(stream));
                               }));
  }

  void start_receiver(uint32_t max_channel_count) {
    simulation_.run([&](Runtime& /*runtime*/) -> Task<> {
      tasks_.spawn([this]() -> Task<> {
        const std::unique_ptr<Stream> stream = (co_await hypervisor_listener_->accept()).value();
        const Buffer buffer = Buffer::allocate(chunk_.size());
        for (size_t offset = 0;
             const auto size = co_await stream->read_some(buffer.slice(0, chunk_.size() - offset));) {
          EXPECT_TRUE(buffer.as_string_view().substr(0, *size) ==
                      chunk_.as_string_view().substr(offset, *size));
          received_bytes_ += *size;
          offset = received_bytes_ % chunk_.size();
        }
      });
      EXPECT_OK(co_await receiver_.set_listener({hypervisor_listener_->get_address(), 1}, max_channel_count));
    });
  }

  // Sends chunk_ repeatedly until the channel fails.
  void start_copy(uint64_t max_bytes_per_second = 0) {
    start_receiver(1);
    source_.run([&](Runtime& runtime) -> Task<> {
      sender_ = std::make_unique<MemorySender>(
          MemoryEnvironment{runtime.get_network(), runner_, *source_priority_},
          MemoryDestination{endpoint_, {}, 1}, std::make_shared<BandwidthLimiter>(max_bytes_per_second));
      tasks_.spawn([this]() -> Task<> {
        sender_->add_channel(std::move(source_streams_.server));
        while (co_await source_streams_.client->write_all(BufferList(1, chunk_))) {
          written_bytes_ += chunk_.size();
        }
      });
      co_return;
    });
  }

  Result<> write_chunk(uint64_t offset, uint32_t checksum) {
    wire::WriteMemoryStreamRequest request;
    request.set_offset(offset);
    request.set_payload_crc32c(checksum);
    return simulation_.run(
        [&](Runtime& /*runtime*/) { return receiver_.get_tunnel().value()->write_chunk(request, chunk_); });
  }

  uint64_t count_received_bytes(Duration duration) {
    const uint64_t initial_bytes = received_bytes_;
    simulation_.run_for(duration);
    return received_bytes_ - initial_bytes;
  }

  const Endpoint endpoint_{"default:7000"};
  const Buffer chunk_ = sim::generate_test_data(128 * kKiB, 1);
  sim::Simulation simulation_;
  sim::Node& source_ = simulation_.add_node("source", {.network_bytes_per_second = kLinkBytesPerSecond});
  Network& network_ = simulation_.get_default_node().get_runtime().get_network();
  std::unique_ptr<Listener> hypervisor_listener_ = network_.listen("unix:/memory").value();
  sim::StreamPair source_streams_ = sim::connect_nodes(source_, source_);
  TaskRunner runner_;
  std::shared_ptr<LinkPriority> source_priority_ = std::make_shared<LinkPriority>();
  std::shared_ptr<LinkPriority> destination_priority_ = std::make_shared<LinkPriority>();
  MemoryReceiver receiver_{{network_, runner_, *destination_priority_}};
  rpc::Server server_{simulation_.get_default_node().get_runtime()};
  std::unique_ptr<MemorySender> sender_;
  uint64_t written_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  TaskScope tasks_;
};

TEST_F(MemoryStreamTest, RefusesARepeatedSkippedOrCorruptedChunk) {
  start_receiver(0);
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
  start_copy();
  Duration max_round_trip_time{};
  source_.run([&](Runtime& runtime) -> Task<> {
    rpc::Client client(runtime, endpoint_);
    while (simulation_.get_elapsed_time() < 300ms) {
      const TimePoint start_time = get_time();
      EXPECT_OK(co_await client.call(wire::kWriteMemoryStream, {}, 1s, BufferList(1, chunk_.slice(0, 1))));
      max_round_trip_time = std::max(max_round_trip_time, get_time() - start_time);
    }
  });
  const double utilization =
      received_bytes_ / to_seconds(simulation_.get_elapsed_time()) / kLinkBytesPerSecond;
  RecordProperty("metrics", fmt::format("utilization={:.3f} max_round_trip_ms={:.2f}", utilization,
                                        to_milliseconds(max_round_trip_time)));
  EXPECT_GT(utilization, 0.9);
  EXPECT_LT(to_milliseconds(max_round_trip_time), 8);
}

TEST_F(MemoryStreamTest, WaitsForAFinalPassOnEitherHost) {
  start_copy();
  for (const auto& priority : {source_priority_, destination_priority_}) {
    EXPECT_GT(count_received_bytes(30ms), kMiB);
    // Each node has its own clock.
    sim::Node& node = priority == source_priority_ ? source_ : simulation_.get_default_node();
    const LinkPriority::Claim claim = node.run([&](Runtime& /*runtime*/) -> Task<LinkPriority::Claim> {
      co_return priority->claim_for_final_pass(get_time());
    });
    simulation_.run_for(20ms);
    EXPECT_EQ(count_received_bytes(70ms), 0);
    // The claim expires.
    EXPECT_GT(count_received_bytes(100ms), kMiB);
  }
}

TEST_F(MemoryStreamTest, AFinalPassIgnoresAnEarlierClaimOnTheDestination) {
  start_copy();
  const LinkPriority::Claim claim = simulation_.run([&](Runtime& /*runtime*/) -> Task<LinkPriority::Claim> {
    co_return destination_priority_->claim_for_final_pass(get_time());
  });
  simulation_.run_for(20ms);
  source_.run([&](Runtime& /*runtime*/) -> Task<> {
    co_return sender_->set_priority(hypervisor::MemoryPriority::kFinalPass);
  });
  EXPECT_GT(count_received_bytes(10ms), 4 * kMiB);
}

TEST_F(MemoryStreamTest, GrantsASwitchoverAfterAnotherFinalPassAndWhileNotPaused) {
  start_copy();
  simulation_.run_for(20ms);
  source_.run([&](Runtime& /*runtime*/) -> Task<> {
    LinkPriority::Claim claim = source_priority_->claim_for_final_pass(get_time());
    sender_->request_switchover();
    EXPECT_FALSE(sender_->can_switch_over());
    claim.reset();
    sender_->set_paused(true);
    EXPECT_FALSE(sender_->can_switch_over());
    sender_->set_paused(false);
    EXPECT_TRUE(sender_->can_switch_over());
    EXPECT_EQ(source_priority_->try_claim_for_final_pass(get_time()), nullptr);
    co_return;
  });
  // The VM does not wait for its own claim.
  EXPECT_GT(count_received_bytes(30ms), 10 * kMiB);
}

TEST_F(MemoryStreamTest, WaitsAtTheByteLimitWithoutATimeout) {
  start_copy(20 * kMiB);
  sender_->set_byte_limit(4 * kMiB);
  EXPECT_NEAR(count_received_bytes(10s), 4 * kMiB, 2 * kMiB);
  sender_->set_byte_limit(UINT64_MAX);
  EXPECT_GT(count_received_bytes(1s), 16 * kMiB);
}

TEST_F(MemoryStreamTest, BlockedWriteEndsOnlyIfItFreezesQemu) {
  start_copy();
  sender_->set_paused(true);
  simulation_.run_for(1s);
  const uint64_t blocked_bytes = written_bytes_;
  simulation_.run_for(1s);
  EXPECT_EQ(written_bytes_, blocked_bytes);

  sender_->set_read_ahead(true);
  EXPECT_EQ(count_received_bytes(100ms), 0);
  EXPECT_GE(written_bytes_, blocked_bytes + 4 * kMiB);

  // The receiver checks the order of the bytes.
  sender_->set_read_ahead(false);
  sender_->set_paused(false);
  const uint64_t buffered_bytes = written_bytes_;
  EXPECT_GT(count_received_bytes(100ms), 2 * buffered_bytes);
  EXPECT_FALSE(sender_->get_error());
}

TEST_F(MemoryStreamTest, FreezeThatOutlastsTheReadAheadEndsTheCopy) {
  start_copy();
  sender_->set_paused(true);
  sender_->set_read_ahead(true);
  simulation_.run_for(1s);
  EXPECT_EQ(sender_->get_error().value_or(Error()).code, ErrorCode::kTimeout);
  EXPECT_LT(written_bytes_, 32 * kMiB);
}

TEST_F(MemoryStreamTest, OnlyTheFinalPassExceedsTheBandwidthLimit) {
  start_copy(20 * kMiB);
  EXPECT_NEAR(count_received_bytes(2s), 40 * kMiB, 4 * kMiB);
  // The convergence policy derives the link's rate from this duration.
  EXPECT_GT(source_.run([&](Runtime& /*runtime*/) -> Task<Duration> {
    co_return sender_->get_statistics().send_duration;
  }),
            1900ms);
  source_.run([&](Runtime& /*runtime*/) -> Task<> {
    sender_->set_priority(hypervisor::MemoryPriority::kFinalPass);
    EXPECT_TRUE(source_priority_->has_final_pass(get_time()));
    co_return;
  });
  EXPECT_GT(count_received_bytes(50ms), 10 * kMiB);
  simulation_.run([&](Runtime& /*runtime*/) -> Task<> {
    EXPECT_TRUE(destination_priority_->has_final_pass(get_time()));
    co_return;
  });
}

}  // namespace
}  // namespace handoff::migration
