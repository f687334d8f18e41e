#include "tests/unit/engine/engine_fixture.h"
#include "tests/unit/engine/serial_sync_runtime.h"

namespace handoff::engine {
namespace {

constexpr LogId kFlushedLogId{1};
constexpr LogId kWritebackLogId{2};
constexpr uint64_t kContendedRecordSize = 64 * kKiB;
constexpr uint64_t kContendedBandwidth = 200 * kMiB;
constexpr size_t kContendingShardCount = 12;
// The flushes of all shards need half of the bandwidth.
constexpr Duration kFlushInterval =
    Duration(2s) * kContendingShardCount * kContendedRecordSize / kContendedBandwidth;

// Shards with periodic guest flushes and a backlog of writeback, on a device that runs one sync at a time. It
// cannot sync each flush separately. The parameter is the number of servers among which the shards are divided.
class ContendedSyncTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    std::vector<std::shared_ptr<DeviceActivity>> servers(GetParam());
    std::ranges::generate(servers, [] { return std::make_shared<DeviceActivity>(); });
    for (size_t index = 0; index < kContendingShardCount; ++index) {
      const EngineOptions options{.directory = fmt::format("/data-{}", index),
                                  .device_activity = servers.at(index % servers.size())};
      engines_.push_back(test::require_success(node_.run(open_test_engine(runtime_, options))));
    }
    node_.get_disk().get_options().bytes_per_second = kContendedBandwidth;
    node_.get_disk().get_options().sync_latency = 600us;
    for (const auto& engine : engines_) {
      engine->set_attributes(kFlushedLogId, "");
      engine->set_attributes(kWritebackLogId, "");
    }
    simulation_.run_for(1s);
    for (const auto& engine : engines_) {
      node_.spawn([&engine, this](Runtime&) { return flush_periodically(*engine); });
      node_.spawn([&engine, this](Runtime&) { return write_backlog(*engine); });
    }
  }
  void TearDown() override { node_.kill(); }

  void run_for(Duration duration) {
    flush_latencies = {};
    durable_bytes = 0;
    simulation_.run_for(duration);
  }

  Histogram flush_latencies;
  uint64_t durable_bytes = 0;

 private:
  Task<> write_records(Engine& engine, LogId log_id, wire::TrafficClass traffic_class, uint64_t record_count) {
    Sequence sequence = engine.find_log(log_id)->get_last_position().sequence;
    for (uint64_t index = 0; index < record_count; ++index) {
      sequence = sequence + 1;
      CO_ASSERT_OK(engine.append_record(
          log_id, {{{Epoch(1), sequence}, {{{0, kContendedRecordSize}}}}, payload_}, traffic_class));
    }
    CO_ASSERT_OK(co_await engine.wait_until_durable(log_id, traffic_class));
    engine.advance_commit(log_id, sequence);
    durable_bytes += record_count * kContendedRecordSize;
  }

  Task<> measure_flush(Engine& engine) {
    const TimePoint start_time = get_time();
    co_await write_records(engine, kFlushedLogId, wire::TRAFFIC_CLASS_GUEST, 1);
    flush_latencies.record(get_time() - start_time);
  }

  Task<> flush_periodically(Engine& engine) {
    TaskScope flushes;
    while (true) {
      flushes.spawn(measure_flush(engine));
      co_await sleep_for(kFlushInterval);
    }
  }

  // As a host does, it keeps two batches queued.
  Task<> write_backlog(Engine& engine) {
    while (true) {
      co_await write_records(engine, kWritebackLogId, wire::TRAFFIC_CLASS_WRITEBACK,
                             2 * engine.get_batch_target_size() / kContendedRecordSize);
    }
  }

  const Buffer payload_ = sim::generate_test_data(kContendedRecordSize, 1);
  sim::Simulation simulation_;
  sim::Node& node_ = simulation_.get_default_node();
  SerialSyncRuntime runtime_{node_.get_runtime()};
  std::vector<std::unique_ptr<Engine>> engines_;
};

TEST_P(ContendedSyncTest, FlushesKeepUpAndTheDeviceStaysBusy) {
  run_for(1s);
  run_for(2s);
  const double utilization = static_cast<double>(durable_bytes) / (2 * kContendedBandwidth);
  const Duration latency = flush_latencies.get_duration_quantile(0.99);
  fmt::print("server_count={} utilization={:.2f} flush_p50_ms={:.1f} flush_p99_ms={:.1f}\n", GetParam(),
             utilization, to_milliseconds(flush_latencies.get_duration_quantile(0.5)),
             to_milliseconds(latency));
  EXPECT_GE(utilization, 0.8);
  EXPECT_LT(latency, 80ms);
}

INSTANTIATE_TEST_SUITE_P(Servers, ContendedSyncTest, testing::Values(1, 3));

}  // namespace
}  // namespace handoff::engine
