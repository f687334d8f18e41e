#include "host/migration/chunk_compressor.h"
#include "host/migration/memory_listener.h"
#include "host/migration/memory_receiver.h"
#include "host/migration/memory_sender.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::migration {
namespace {

constexpr uint64_t kSlowLinkBytesPerSecond = 50 * kMiB;

// Every other 512 bytes are zeros, so LZ4 halves it.
Buffer generate_compressible_data(size_t size) {
  Buffer data = sim::generate_test_data(size, 1);
  for (size_t offset = 0; offset < size; offset += kKiB) {
    std::fill_n(data.data() + offset, kKiB / 2, std::byte{0});
  }
  return data;
}

// One channel over a slow link. The simulation gives compression no duration.
class MemoryCompressionTest : public testing::Test {
 protected:
  // Copies data_ repeatedly for a second. Returns the rate of the verified bytes over that of the link.
  double measure_copy() {
    simulation_.run([&](Runtime& /*runtime*/) -> Task<> {
      tasks_.spawn(accept_channel());
      tasks_.spawn(verify_output());
      EXPECT_OK(co_await receiver_.set_listener({hypervisor_listener_->get_address(), 1}, 1));
    });
    source_.run([&](Runtime& runtime) -> Task<> {
      const auto read_idle_time = [this] {
        return std::chrono::duration_cast<Duration>(idle_cpu_count_ * simulation_.get_elapsed_time());
      };
      budget_ = std::make_shared<CompressionBudget>(
          CompressionBudget::Options{.read_idle_time = read_idle_time, .is_forced = is_forced_}, get_time());
      co_await sleep_for(CompressionBudget::kSampleInterval);
      sender_ = std::make_unique<MemorySender>(
          MemoryEnvironment{runtime.get_network(), runner_, *source_priority_, budget_},
          MemoryDestination{endpoint_, {}, 1}, std::make_shared<BandwidthLimiter>(max_bytes_per_second_));
      sender_->add_channel(std::move(source_streams_.server));
      tasks_.spawn([this]() -> Task<> {
        while (co_await source_streams_.client->write_all(BufferList(1, data_))) {
        }
      });
    });
    simulation_.run_for(1s);
    EXPECT_FALSE(sender_->get_error());
    return static_cast<double>(received_bytes_) / kSlowLinkBytesPerSecond;
  }

  Task<> accept_channel() {
    const auto listener =
        create_memory_listener(network_.listen_for_peers(endpoint_.address).value(),
                               [this](const wire::HandoffId& /*id*/, std::unique_ptr<Stream> stream) {
                                 return receiver_.add_channel(std::move(stream));
                               });
    const std::unique_ptr<Stream> stream = (co_await listener->accept()).value();
    std::ignore = co_await stream->read_some(Buffer::allocate(1));
  }

  Task<> verify_output() {
    const std::unique_ptr<Stream> stream = (co_await hypervisor_listener_->accept()).value();
    const Buffer buffer = Buffer::allocate(data_.size());
    for (size_t offset = 0;
         const auto size = co_await stream->read_some(buffer.slice(0, data_.size() - offset));
         offset = received_bytes_ % data_.size()) {
      EXPECT_TRUE(buffer.as_string_view().substr(0, *size) == data_.as_string_view().substr(offset, *size));
      received_bytes_ += *size;
      co_await sleep_for(load_duration_per_byte_ * *size);
    }
  }

  Buffer data_ = generate_compressible_data(512 * kKiB);
  double idle_cpu_count_ = 4;
  bool is_forced_ = false;
  uint64_t max_bytes_per_second_ = 0;
  Duration load_duration_per_byte_{};

  const Endpoint endpoint_{"default:7000"};
  sim::Simulation simulation_;
  sim::Node& source_ = simulation_.add_node("source", {.network_bytes_per_second = kSlowLinkBytesPerSecond});
  Network& network_ = simulation_.get_default_node().get_runtime().get_network();
  std::unique_ptr<Listener> hypervisor_listener_ = network_.listen("unix:/memory").value();
  sim::StreamPair source_streams_ = sim::connect_nodes(source_, source_);
  TaskRunner runner_;
  std::shared_ptr<LinkPriority> source_priority_ = std::make_shared<LinkPriority>();
  std::shared_ptr<LinkPriority> destination_priority_ = std::make_shared<LinkPriority>();
  MemoryReceiver receiver_{{network_, runner_, *destination_priority_}};
  std::shared_ptr<CompressionBudget> budget_;
  std::unique_ptr<MemorySender> sender_;
  uint64_t received_bytes_ = 0;
  TaskScope tasks_;
};

TEST_F(MemoryCompressionTest, OutrunsAFullLinkAndCountsUncompressedBytes) {
  EXPECT_GT(measure_copy(), 1.8);
  source_.run([&](Runtime& /*runtime*/) -> Task<> {
    EXPECT_NEAR(sender_->get_statistics().sent_bytes, received_bytes_, kMiB);
    co_return;
  });
}

TEST_F(MemoryCompressionTest, ABandwidthLimitCountsCompressedBytes) {
  max_bytes_per_second_ = kSlowLinkBytesPerSecond / 4;
  EXPECT_NEAR(measure_copy(), 0.48, 0.05);
}

TEST_F(MemoryCompressionTest, RandomDataStillFillsTheLink) {
  data_ = sim::generate_test_data(data_.size(), 2);
  EXPECT_GT(measure_copy(), 0.97);
  EXPECT_EQ(budget_->get_saved_bytes(), 0);
}

TEST_F(MemoryCompressionTest, TakesNoTimeFromBusyCpus) {
  idle_cpu_count_ = 0.4;
  EXPECT_GT(measure_copy(), 0.97);
  EXPECT_EQ(budget_->get_saved_bytes(), 0);
}

TEST_F(MemoryCompressionTest, ForcedCompressionIgnoresBusyCpus) {
  idle_cpu_count_ = 0;
  is_forced_ = true;
  EXPECT_GT(measure_copy(), 1.8);
}

TEST_F(MemoryCompressionTest, StopsWhenTheDestinationIsTheBottleneck) {
  // Half of the link's rate.
  load_duration_per_byte_ = 38ns;
  EXPECT_NEAR(measure_copy(), 0.5, 0.05);
  // The link is the bottleneck until the hypervisor's socket is full.
  const uint64_t saved_bytes = budget_->get_saved_bytes();
  simulation_.run_for(1s);
  EXPECT_LT(budget_->get_saved_bytes() - saved_bytes, kMiB);
}

TEST(ChunkCompressorTest, CompressesTheFinalPassOnlyWhileTheLinkStaysBusy) {
  sim::Simulation().run([](Runtime& /*runtime*/) -> Task<> {
    const Buffer chunk = generate_compressible_data(64 * kKiB);
    const auto budget = std::make_shared<CompressionBudget>(
        CompressionBudget::Options{.read_idle_time = [] { return Duration(); }, .is_forced = true},
        get_time());
    ChunkCompressor compressor(budget);
    const auto is_compressed = [&](uint64_t queued_bytes, bool has_bandwidth_limit = false) {
      return compressor.compress_final_chunk(chunk, queued_bytes, 2ms, has_bandwidth_limit).size() <
             chunk.size();
    };
    EXPECT_LT(compressor.compress_live_chunk(chunk).size(), chunk.size());
    // The rate of the link is unknown.
    EXPECT_FALSE(is_compressed(kGiB));
    budget->record_sent_bytes(100'000'000, get_time());
    budget->record_sent_bytes(0, get_time() + 1s);
    // 200,000 bytes are in flight without a queue.
    EXPECT_FALSE(is_compressed(190'000));
    EXPECT_TRUE(is_compressed(210'000));
    EXPECT_FALSE(is_compressed(210'000, /*has_bandwidth_limit=*/true));
    co_return;
  });
}

TEST(CompressionBudgetTest, SpendsTheIdleTimeAndYieldsToOtherThreads) {
  Duration idle_time{};
  TimePoint now;
  CompressionBudget budget({.read_idle_time = [&] { return idle_time; }}, now);
  // Eight channels try to compress in each millisecond. Returns the CPUs that they use in the last second.
  const auto count_used_cpus = [&](int free_cpu_count) {
    int total_count = 0;
    for (int step = 0; step < 2000; ++step) {
      now += 1ms;
      int count = 0;
      for (; count < 8 && budget.has_idle_cpu(now); ++count) {
        budget.record_compression(1ms, 0);
      }
      idle_time += std::max(free_cpu_count - count, 0) * 1ms;
      total_count += step >= 1000 ? count : 0;
    }
    return total_count / 1000.0;
  };
  EXPECT_NEAR(count_used_cpus(16), 8, 0.1);
  EXPECT_NEAR(count_used_cpus(3), 2.5, 0.5);
  EXPECT_EQ(count_used_cpus(0), 0);
}

}  // namespace
}  // namespace handoff::migration
