#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {
namespace {

constexpr LogId kUrgentLogId{9};
constexpr uint64_t kRecordSize = 64 * kKiB;

struct Device {
  std::string name;
  uint64_t bytes_per_second = 0;
  Duration write_latency = 20us;
  Duration sync_latency = 200us;
  size_t shard_count = 2;

  // The simulated disk adds up to half of each latency.
  Duration get_max_fixed_cost() const { return (write_latency + sync_latency) * 3 / 2; }
  Duration get_transfer_time(uint64_t size) const { return Duration(1s) * size / bytes_per_second; }
};

// The shards of one server, each with a backlog of writeback and an occasional switchover commit.
class SaturatedDevice {
 public:
  explicit SaturatedDevice(const Device& device) {
    set_device(device);
    const auto activity = std::make_shared<DeviceActivity>();
    for (size_t index = 0; index < device.shard_count; ++index) {
      const EngineOptions options{.directory = fmt::format("/data-{}", index), .device_activity = activity};
      Engine& engine = *engines_.emplace_back(
          test::require_success(node_.run(open_test_engine(node_.get_runtime(), options))));
      start_bulk_writer(engine, wire::TRAFFIC_CLASS_WRITEBACK);
      node_.spawn([&engine, this](Runtime&) { return write_urgent(engine); });
    }
  }
  ~SaturatedDevice() { node_.kill(); }

  Engine& get_engine() { return *engines_.front(); }

  void set_device(const Device& device) {
    device_ = device;
    sim::DiskOptions& options = node_.get_disk().get_options();
    options.bytes_per_second = device.bytes_per_second;
    options.write_latency = device.write_latency;
    options.sync_latency = device.sync_latency;
  }

  // The log ID is the class.
  void start_bulk_writer(Engine& engine, wire::TrafficClass traffic_class) {
    engine.set_attributes(LogId(traffic_class), "");
    node_.spawn([&engine, traffic_class, this](Runtime&) { return write_bulk(engine, traffic_class); });
  }

  void start_bulk_reader(Engine& engine, wire::TrafficClass traffic_class) {
    node_.spawn([&engine, traffic_class, this](Runtime&) -> Task<> {
      while (true) {
        const Result<LogPage> page =
            co_await engine.read_page(LogId(wire::TRAFFIC_CLASS_WRITEBACK),
                                      {.max_data_size = kRecordSize, .traffic_class = traffic_class});
        CO_ASSERT_OK(page);
        transferred_bytes[traffic_class] += static_cast<double>(get_total_size(page->data.payload));
      }
    });
  }

  // Returns the share of the device's bandwidth that carried bulk data.
  double measure_utilization(Duration duration) {
    transferred_bytes = {};
    urgent_latencies = {};
    simulation_.run_for(duration);
    double total_bytes = 0;
    for (const double byte_count : transferred_bytes) {
      total_bytes += byte_count;
    }
    return total_bytes / to_seconds(duration) / static_cast<double>(device_.bytes_per_second);
  }

  std::array<double, wire::TrafficClass_ARRAYSIZE> transferred_bytes{};
  Histogram urgent_latencies;

 private:
  Task<> write_bulk(Engine& engine, wire::TrafficClass traffic_class) {
    const LogId log_id(traffic_class);
    const Buffer payload = sim::generate_test_data(kRecordSize, 1);
    for (Sequence durable_sequence;; co_await sleep_for(250us)) {
      const LogState* durable_log = engine.find_durable_log(log_id);
      const Sequence sequence =
          durable_log != nullptr ? durable_log->get_last_position().sequence : Sequence();
      transferred_bytes[traffic_class] +=
          static_cast<double>((sequence - std::exchange(durable_sequence, sequence)) * kRecordSize);
      engine.advance_commit(log_id, sequence);
      const uint64_t window_count = 4 + 3 * engine.get_batch_target_size() / kRecordSize;
      for (uint64_t next = engine.find_log(log_id)->get_last_position().sequence + 1;
           next <= sequence + window_count; ++next) {
        CO_ASSERT_OK(engine.append_record(
            log_id, {{{Epoch(1), Sequence(next)}, {{{0, kRecordSize}}}}, payload}, traffic_class));
      }
    }
  }

  Task<> write_urgent(Engine& engine) {
    while (true) {
      co_await sleep_for(7ms);
      const TimePoint start_time = get_time();
      engine.set_attributes(kUrgentLogId, "");
      CO_ASSERT_OK(co_await engine.wait_until_durable(kUrgentLogId, wire::TRAFFIC_CLASS_SWITCHOVER));
      urgent_latencies.record(get_time() - start_time);
    }
  }

  Device device_;
  sim::Simulation simulation_;
  sim::Node& node_ = simulation_.get_default_node();
  std::vector<std::unique_ptr<Engine>> engines_;
};

// An urgent commit waits for one bulk batch of each shard, and for one fixed cost.
void expect_full_device_and_short_wait(SaturatedDevice& server, const Device& device) {
  const Duration duration = std::max<Duration>(500ms, 150 * device.get_max_fixed_cost());
  server.measure_utilization(2 * duration);
  const double utilization = server.measure_utilization(duration);
  const Duration latency = server.urgent_latencies.get_duration_quantile(0.99);
  fmt::print("device={} utilization={:.2f} urgent_p99_ms={:.1f} batch_kib={}\n", device.name, utilization,
             to_milliseconds(latency), server.get_engine().get_batch_target_size() / kKiB);
  EXPECT_GE(utilization, 0.85);
  const Duration transfer_time =
      std::max<Duration>({1ms, 2 * device.get_max_fixed_cost(),
                          device.get_transfer_time(device.shard_count * (kRecordSize + 2 * kBlockSize))});
  EXPECT_LT(latency, transfer_time * 3 / 2 + device.get_max_fixed_cost());
}

using DeviceSharingTest = testing::TestWithParam<Device>;

TEST_P(DeviceSharingTest, FillsTheDeviceAndBoundsUrgentCommits) {
  SaturatedDevice server(GetParam());
  expect_full_device_and_short_wait(server, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Devices, DeviceSharingTest,
                         testing::Values(Device{"Narrow", 20 * kMiB}, Device{"Capped", 80 * kMiB},
                                         Device{"Fast", 400 * kMiB},
                                         Device{"ManyShards", 400 * kMiB, 20us, 200us, 8},
                                         Device{"SlowWrite", 400 * kMiB, 1ms, 100us},
                                         Device{"SlowSync", 100 * kMiB, 20us, 5ms}),
                         [](const auto& info) { return info.param.name; });

TEST(DeviceChangeTest, FollowsASaturatedDeviceThatChanges) {
  const Device fast{"Fast", 200 * kMiB};
  SaturatedDevice server(fast);
  for (const Device& device :
       {fast, Device{"SlowWrite", 200 * kMiB, 2ms}, Device{"Narrow", 20 * kMiB}, fast}) {
    SCOPED_TRACE(device.name);
    server.set_device(device);
    expect_full_device_and_short_wait(server, device);
  }
}

TEST(ClassSharesTest, ReadsAndWritesOfLowerClassesGetTheirShares) {
  SaturatedDevice server({.name = "Capped", .bytes_per_second = 80 * kMiB, .shard_count = 1});
  server.measure_utilization(100ms);
  server.start_bulk_writer(server.get_engine(), wire::TRAFFIC_CLASS_REPAIR);
  server.start_bulk_reader(server.get_engine(), wire::TRAFFIC_CLASS_PREFETCH);
  server.measure_utilization(3s);
  const double writeback_bytes = server.transferred_bytes[wire::TRAFFIC_CLASS_WRITEBACK];
  EXPECT_NEAR(server.transferred_bytes[wire::TRAFFIC_CLASS_REPAIR] / writeback_bytes, 1.0 / 4, 0.01);
  EXPECT_NEAR(server.transferred_bytes[wire::TRAFFIC_CLASS_PREFETCH] / writeback_bytes, 1.0 / 64, 0.002);
}

}  // namespace
}  // namespace handoff::engine
