#include <deque>
#include <numeric>

#include "base/io/combinators.h"
#include "base/metrics/histogram.h"
#include "protocol/limits.h"
#include "storage_client/flow_control.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

using wire::kReplicaCount;
constexpr Duration kWarmUpDuration = 500ms;
constexpr Duration kMeasurementDuration = 2s;

struct StormOptions {
  size_t host_count = 40;
  size_t server_count = 3;
  uint64_t device_bytes_per_second = 200 * kMiB;
  Duration write_latency = sim::DiskOptions().write_latency;
  Duration sync_latency = 200us;
  uint64_t record_size = 256 * kKiB;
  // Applies to the last hosts. The others send writeback.
  std::vector<wire::TrafficClass> other_classes{};
  bool uses_windows = true;
};

// Hosts that write back as fast as their windows allow, and one host that measures urgent appends.
class FlushStorm {
 public:
  explicit FlushStorm(StormOptions options)
      : options_(std::move(options)),
        storage_(simulation_,
                 {.server_count = options_.server_count,
                  .device_bytes_per_second = options_.device_bytes_per_second,
                  .disk = {.write_latency = options_.write_latency, .sync_latency = options_.sync_latency}}) {
    std::vector<wire::TrafficClass> classes(options_.host_count - options_.other_classes.size(),
                                            wire::TRAFFIC_CLASS_WRITEBACK);
    classes.insert(classes.end(), options_.other_classes.begin(), options_.other_classes.end());
    for (size_t index = 0; index <= options_.host_count; ++index) {
      hosts_.emplace_back(simulation_, storage_, fmt::format("host-{}", index)).log = storage_.create_log();
    }
    host_bytes.resize(options_.host_count);
    for (size_t index = 0; index < options_.host_count; ++index) {
      hosts_[index].node.spawn([this, index, traffic_class = classes[index]](Runtime&) {
        return write_bulk(index, traffic_class);
      });
    }
    hosts_.back().node.spawn([this](Runtime&) { return write_urgent(hosts_.back()); });
    simulation_.run_for(kWarmUpDuration);
    std::ranges::fill(host_bytes, 0);
    bulk_latencies = {};
    max_onset_latency = Duration(std::exchange(urgent_latencies, {}).get_max());
    simulation_.run_for(kMeasurementDuration);
    fmt::print(
        "utilization={:.3f} min_share={:.2f} urgent_p99_ms={:.1f} bulk_p99_ms={:.1f} onset_ms={:.1f}\n",
        get_utilization(), get_min_share(), get_p99_milliseconds(urgent_latencies),
        get_p99_milliseconds(bulk_latencies), to_milliseconds(max_onset_latency));
  }

  static double get_p99_milliseconds(const Histogram& histogram) {
    return to_milliseconds(histogram.get_duration_quantile(0.99));
  }
  double get_total_bytes() const { return std::accumulate(host_bytes.begin(), host_bytes.end(), 0.0); }
  // Counts only the payload of bulk records.
  double get_utilization() const {
    return get_total_bytes() * kReplicaCount / to_seconds(kMeasurementDuration) /
           static_cast<double>(options_.device_bytes_per_second * options_.server_count);
  }
  // The slowest host's throughput over the mean.
  double get_min_share() const {
    return std::ranges::min(host_bytes) * static_cast<double>(host_bytes.size()) / get_total_bytes();
  }

  std::vector<double> host_bytes;
  // Of urgent appends during the warm-up, while the batch size and the grant rate adapt.
  Duration max_onset_latency;
  Histogram urgent_latencies;
  // From sending a record until all replicas have it: the wait of a release for its predecessors.
  Histogram bulk_latencies;

 private:
  using Transfer = storage_client::FlowControl::Transfer;

  Task<Result<>> append_to_replica(TestHost& host, int replica_index, wire::AppendRequest request,
                                   BufferList payload, Transfer* transfer) {
    request.set_is_window_used(transfer != nullptr && transfer->is_window_used());
    const size_t server_index = storage_.get_server_index(host.log.membership().members(replica_index));
    if (transfer != nullptr) {
      transfer->set_payload_size(get_total_size(payload));
    }
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await host.start_call(server_index, wire::kAppend, request, payload));
    EXPECT_EQ(reply.message.status(), wire::LOG_STATUS_OK);
    if (transfer != nullptr) {
      transfer->complete(reply.message.feedback());
    }
    co_return {};
  }

  // `transfers` is empty, or has one element for each replica.
  Task<> append_to_replicas(TestHost& host, wire::AppendRequest request, BufferList payload,
                            std::vector<Transfer> transfers = {}) {
    std::vector<Task<Result<>>> calls;
    calls.reserve(kReplicaCount);
    for (int index = 0; index < host.log.membership().members_size(); ++index) {
      calls.push_back(
          append_to_replica(host, index, request, payload, transfers.empty() ? nullptr : &transfers[index]));
    }
    EXPECT_OK(co_await run_all(std::move(calls)));
  }

  Task<> write_bulk(size_t host_index, wire::TrafficClass traffic_class) {
    TestHost& host = hosts_[host_index];
    const TestWrite write{
        .seed = host_index + 1, .range = {0, options_.record_size}, .traffic_class = traffic_class};
    const BufferList payload{write.get_data()};
    wire::AppendRequest append = TestHost::make_append(write);
    storage_client::PoolLoad load;
    std::deque<storage_client::FlowControl> paths;
    while (options_.uses_windows && paths.size() < kReplicaCount) {
      paths.emplace_back(load, paths.size(), host.log.membership().members(0).shard_count());
    }
    Semaphore window(4 * kMiB);
    TaskScope scope;
    while (true) {
      Semaphore::Permit permit = co_await window.acquire(options_.record_size);
      // The transfers start together, so that their delays exclude the wait for the other windows.
      std::vector<Transfer> transfers;
      while (transfers.size() < paths.size()) {
        storage_client::FlowControl& path = paths[transfers.size()];
        flow::Window& path_window = path.get_window(storage_client::kBulkFlow);
        if (auto path_permit = path_window.try_acquire(options_.record_size)) {
          transfers.emplace_back(path, storage_client::kBulkFlow, std::move(path_permit));
        } else {
          transfers.clear();
          std::ignore = co_await path_window.acquire(options_.record_size);
        }
      }
      scope.spawn([&, request = append, owned_permit = std::move(permit),
                   owned_transfers = std::move(transfers)]() mutable -> Task<> {
        const TimePoint start_time = get_time();
        co_await append_to_replicas(host, request, payload, std::move(owned_transfers));
        bulk_latencies.record(get_time() - start_time);
        host_bytes[host_index] += static_cast<double>(options_.record_size);
        append.set_commit_sequence(request.records(0).position().sequence());
      });
      wire::LogRecord& record = *append.mutable_records(0);
      *append.mutable_previous() = record.position();
      record.mutable_extents()->set_offsets(0, record.position().sequence() * options_.record_size);
      record.mutable_position()->set_sequence(record.position().sequence() + 1);
    }
  }

  Task<> write_urgent(TestHost& host) {
    for (TestWrite write;; write.previous = write.get_position()) {
      co_await sleep_for(10ms);
      write.commit_sequence = write.previous.sequence;
      write.traffic_class =
          write.commit_sequence % 2 == 0 ? wire::TRAFFIC_CLASS_GUEST : wire::TRAFFIC_CLASS_SWITCHOVER;
      const TimePoint start_time = get_time();
      co_await append_to_replicas(host, TestHost::make_append(write), BufferList(1, write.get_data()));
      urgent_latencies.record(get_time() - start_time);
    }
  }

  StormOptions options_;
  sim::Simulation simulation_;
  sim::SimulatedStorage storage_;
  std::deque<TestHost> hosts_;
};

TEST(FlushStormTest, FillsDeviceFairlyWithoutDelayingUrgentAppends) {
  const FlushStorm storm({});
  EXPECT_GE(storm.get_utilization(), 0.85);
  EXPECT_GE(storm.get_min_share(), 0.85);
  EXPECT_LT(FlushStorm::get_p99_milliseconds(storm.urgent_latencies), 10);
  EXPECT_LT(to_milliseconds(storm.max_onset_latency), 10);
  EXPECT_LT(FlushStorm::get_p99_milliseconds(storm.bulk_latencies), 100);
}

TEST(FlushStormTest, WithoutWindowsBulkRecordsQueueOnTheServers) {
  const FlushStorm storm({.uses_windows = false});
  EXPECT_GT(FlushStorm::get_p99_milliseconds(storm.bulk_latencies), 500);
}

TEST(FlushStormTest, OverlappingReplicaSetsDoNotBlockEachOther) {
  const FlushStorm storm({.server_count = 5, .device_bytes_per_second = 100 * kMiB, .record_size = kMiB});
  EXPECT_GE(storm.get_utilization(), 0.85);
  EXPECT_GE(storm.get_min_share(), 0.7);
}

TEST(FlushStormTest, WritebackStarvesNeitherRepairNorPrefetch) {
  const FlushStorm storm({.other_classes = {wire::TRAFFIC_CLASS_REPAIR, wire::TRAFFIC_CLASS_WRITEBACK,
                                            wire::TRAFFIC_CLASS_PREFETCH}});
  // Both are on the same shard, which has half of the device.
  EXPECT_NEAR(storm.host_bytes[37] / storm.get_total_bytes(), 0.5 * 16 / 81, 0.03);
  EXPECT_NEAR(storm.host_bytes[39] / storm.get_total_bytes(), 0.5 * 1 / 81, 0.0026);
}

TEST(FlushStormTest, SlowSyncIsNotMistakenForCongestion) {
  const double unpaced_utilization =
      FlushStorm({.host_count = 8, .sync_latency = 10ms, .uses_windows = false}).get_utilization();
  EXPECT_GE(FlushStorm({.host_count = 8, .sync_latency = 10ms}).get_utilization(), 0.9 * unpaced_utilization);
}

TEST(FlushStormTest, BatchesAmortizeAHighWriteLatency) {
  const FlushStorm storm({.host_count = 8, .write_latency = 1ms, .record_size = 64 * kKiB});
  EXPECT_GE(storm.get_utilization(), 0.85);
  EXPECT_LT(FlushStorm::get_p99_milliseconds(storm.urgent_latencies), 10);
}

TEST(FlushStormTest, WindowsDoNotSlowASingleHost) {
  const double unpaced_utilization = FlushStorm({.host_count = 1, .uses_windows = false}).get_utilization();
  EXPECT_GE(FlushStorm({.host_count = 1}).get_utilization(), 0.99 * unpaced_utilization);
}

}  // namespace
}  // namespace handoff::storage
