#include <deque>

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

constexpr uint64_t kLinkRate = 200 * kMiB;
constexpr uint64_t kRecordSize = 256 * kKiB;
constexpr uint64_t kBytesPerHost = 32 * kMiB;
constexpr size_t kWindowRecordCount = 16;
constexpr Duration kOneCopyDuration = Duration(1s) * kBytesPerHost / kLinkRate;

// Returns the bytes whose two other copies a server has sent.
double count_forwarded_bytes(sim::SimulatedStorage& storage) {
  double byte_count = 0;
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    const MetricsSnapshot metrics = storage.collect_metrics(index);
    byte_count += metrics.get_families().at("handoff_storage_forwarded_bytes_total").samples.at({}).value;
  }
  return byte_count / 2;
}

// Hosts that write back at once. All nodes have links of kLinkRate.
class WritebackStorm {
 public:
  WritebackStorm(size_t host_count, size_t server_count, PayloadRoute route)
      : storage(simulation, {.server_count = server_count, .network_bytes_per_second = kLinkRate}) {
    while (hosts_.size() < host_count) {
      Host& host = hosts_.emplace_back(simulation.add_node(fmt::format("host-{}", hosts_.size()),
                                                           {.network_bytes_per_second = kLinkRate}));
      host.open_group(storage.create_group(1, {.log_count = kLogCount}));
      EXPECT_OK(host.run(host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
      host.group->get_disk(0).set_bulk_route(route);
    }
    simulation.run_for(100ms);
    start_time_ = last_commit_time_ = simulation.get_elapsed_time();
    for (Host& host : hosts_) {
      host.node.spawn([&](Runtime&) { return write_back(host.group->get_disk(0)); });
    }
  }

  // Returns the time from the start to the last commit, and checks the data.
  Duration finish_writeback() {
    simulation.run_for(10s);
    EXPECT_EQ(committed_bytes_, hosts_.size() * kBytesPerHost);
    for (uint64_t offset = 0; offset < kBytesPerHost; offset += kRecordSize) {
      EXPECT_EQ(hosts_.front().read_block(offset / kBlockSize).value_or(0), offset + 1);
    }
    return last_commit_time_ - start_time_;
  }

  Duration measure_guest_write() {
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_OK(hosts_.front().write_block(kBytesPerHost / kBlockSize, 1));
    return simulation.get_elapsed_time() - start_time;
  }

  sim::Simulation simulation;
  sim::SimulatedStorage storage;
  Duration longest_commit_gap = 0s;

 private:
  static constexpr size_t kLogCount = 4;

  Task<> write_back(VolumeStore& disk) {
    const uint64_t segment_size = disk.get_geometry().segment_size;
    Semaphore window(kWindowRecordCount);
    TaskScope commits;
    for (uint64_t segment_offset = 0; segment_offset < segment_size; segment_offset += kRecordSize) {
      for (uint64_t offset = segment_offset; offset < kBytesPerHost; offset += segment_size) {
        commits.spawn(commit_record(disk, offset, co_await window.acquire()));
      }
    }
    std::ignore = co_await window.acquire(kWindowRecordCount);
  }

  Task<> commit_record(VolumeStore& disk, uint64_t offset, Semaphore::Permit permit) {
    EXPECT_OK(co_await disk.wait_for_capacity(disk.get_geometry().get_log_index(offset), kRecordSize,
                                              wire::TRAFFIC_CLASS_WRITEBACK));
    EXPECT_OK(co_await append_blocks(disk, offset / kBlockSize, offset + 1, wire::TRAFFIC_CLASS_WRITEBACK,
                                     kRecordSize / kBlockSize)
                  .wait());
    const Duration now = simulation.get_elapsed_time();
    longest_commit_gap = std::max(longest_commit_gap, now - std::exchange(last_commit_time_, now));
    committed_bytes_ += kRecordSize;
    permit.reset();
  }

  std::deque<Host> hosts_;
  Duration start_time_;
  Duration last_commit_time_;
  uint64_t committed_bytes_ = 0;
};

// Returns the drain time in units of the time to send one copy.
double measure_drain(size_t host_count, size_t server_count, PayloadRoute route) {
  const double copy_count = to_seconds(WritebackStorm(host_count, server_count, route).finish_writeback()) /
                            to_seconds(kOneCopyDuration);
  fmt::print("host_count={} server_count={} route={} copy_count={:.2f}\n", host_count, server_count,
             static_cast<int>(route), copy_count);
  return copy_count;
}

TEST(ForwardingTest, ShortensADrainThatHostLinksLimit) {
  EXPECT_GT(measure_drain(1, 3, PayloadRoute::kFanOut), 2.5);
  EXPECT_LT(measure_drain(1, 3, PayloadRoute::kForwarded), 1.4);
  EXPECT_GT(measure_drain(4, 12, PayloadRoute::kFanOut), 2.5);
  EXPECT_LT(measure_drain(4, 12, PayloadRoute::kForwarded), 1.8);
}

TEST(ForwardingTest, AddsLittleToADrainThatStorageLinksLimit) {
  EXPECT_LT(measure_drain(6, 6, PayloadRoute::kForwarded), 1.1 * measure_drain(6, 6, PayloadRoute::kFanOut));
  // Here the first copies time out in the queues, so one window of records is sent twice.
  EXPECT_LT(measure_drain(12, 3, PayloadRoute::kForwarded),
            1.2 * measure_drain(12, 3, PayloadRoute::kFanOut));
}

TEST(ForwardingTest, IsAutomaticOnlyWhileHostLinksLimitTheDrain) {
  EXPECT_LT(measure_drain(1, 3, PayloadRoute::kAutomatic), 1.6);
  EXPECT_LT(measure_drain(4, 12, PayloadRoute::kAutomatic), 2.0);
  // The first records are forwarded before the servers have counted their flows.
  const double max_copy_count = 1.05 * measure_drain(12, 3, PayloadRoute::kFanOut);
  WritebackStorm storm(12, 3, PayloadRoute::kAutomatic);
  EXPECT_LT(to_seconds(storm.finish_writeback()) / to_seconds(kOneCopyDuration), max_copy_count);
  EXPECT_LT(count_forwarded_bytes(storm.storage) / (12 * kBytesPerHost), 0.25);
}

// One host that flushes over a link of link_rate.
class FlushingHost {
 public:
  FlushingHost(uint64_t link_rate, PayloadRoute route)
      : host(simulation.add_node("host", {.network_bytes_per_second = link_rate})), link_rate_(link_rate) {
    host.open_group(storage.create_group(1));
    EXPECT_OK(host.run(host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
    host.group->get_disk(0).set_flush_route(route);
  }

  // Returns the latency of a flush of 1 MiB, in units of the time to send one copy.
  double measure_flush() {
    simulation.run_for(2s);
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_OK(host.run(append_records()));
    return to_seconds(simulation.get_elapsed_time() - start_time) * static_cast<double>(link_rate_) / kMiB;
  }

  sim::Simulation simulation;
  sim::SimulatedStorage storage{simulation};
  Host host;

 private:
  Task<Result<>> append_records() const {
    Future<Result<>> commit;
    for (uint64_t offset = 0; offset < kMiB; offset += kRecordSize) {
      commit = append_blocks(host.group->get_disk(0), offset / kBlockSize, 1, wire::TRAFFIC_CLASS_GUEST,
                             kRecordSize / kBlockSize);
    }
    co_return co_await commit.wait();
  }

  uint64_t link_rate_;
};

TEST(ForwardingTest, EveryLargeFlushIsForwardedOverASlowLink) {
  EXPECT_GT(FlushingHost(40 * kMiB, PayloadRoute::kFanOut).measure_flush(), 2.5);
  FlushingHost flusher(40 * kMiB, PayloadRoute::kAutomatic);
  for (int index = 0; index < 20; ++index) {
    EXPECT_LT(flusher.measure_flush(), 1.3) << "index=" << index;
  }
}

// Eight logs have 8 MiB each to flush, which takes the link 5 s. A small flush waits only for the bytes in
// flight on six paths.
TEST(ForwardingTest, SmallFlushDoesNotWaitForTheFlushesOfOtherLogs) {
  constexpr size_t kBusyLogCount = 8;
  sim::Simulation simulation;
  sim::SimulatedStorage storage(simulation);
  Host host(simulation.add_node("host", {.network_bytes_per_second = 12 * kMiB}));
  host.open_group(storage.create_group(1, {.log_count = kBusyLogCount + 1}));
  ASSERT_OK(host.run(host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
  VolumeStore& disk = host.group->get_disk(0);
  host.node.call([&] {
    disk.set_flush_route(PayloadRoute::kForwarded);
    for (uint64_t offset = 0; offset < kBusyLogCount * 8 * kMiB; offset += flow::kMinTransferSize) {
      const uint64_t block_index =
          kBlocksPerSegment + offset / kBlockSize % (kBusyLogCount * kBlocksPerSegment);
      append_blocks(disk, block_index, 1, wire::TRAFFIC_CLASS_GUEST, flow::kMinTransferSize / kBlockSize);
    }
    disk.set_flush_route(PayloadRoute::kFanOut);
  });
  simulation.run_for(2s);

  for (uint64_t version = 1; version <= 5; ++version) {
    const Duration start_time = simulation.get_elapsed_time();
    ASSERT_OK(host.write_block(0, version));
    EXPECT_LT(to_milliseconds(simulation.get_elapsed_time() - start_time), 250) << "version=" << version;
  }
}

TEST(ForwardingTest, OnlyTheFirstLargeFlushIsForwardedOverAFastLink) {
  FlushingHost flusher(10 * kGiB, PayloadRoute::kAutomatic);
  for (int index = 0; index < 20; ++index) {
    flusher.measure_flush();
  }
  EXPECT_EQ(count_forwarded_bytes(flusher.storage), kMiB);
}

TEST(ForwardingTest, LargeReadsOverASlowLinkCompleteOneAfterAnother) {
  FlushingHost flusher(40 * kMiB, PayloadRoute::kAutomatic);
  flusher.measure_flush();
  flusher.simulation.get_topology().set_default_link_options({.window_size = 64 * kKiB});
  std::vector<Duration> end_times{flusher.simulation.get_elapsed_time()};
  for (int index = 0; index < 12; ++index) {
    flusher.host.node.spawn([&](Runtime&) -> Task<> {
      EXPECT_OK(co_await flusher.host.group->get_disk(0).read({0, kMiB}, wire::TRAFFIC_CLASS_GUEST));
      end_times.push_back(flusher.simulation.get_elapsed_time());
    });
  }
  flusher.simulation.run_for(1s);

  // Each takes 25 ms of the link.
  ASSERT_EQ(end_times.size(), 13);
  EXPECT_LT(end_times[1] - end_times[0], 40ms);
  EXPECT_LT(end_times[12] - end_times[0], 12 * 28ms);
}

TEST(ForwardingTest, CommitsContinueWhenAForwarderFails) {
  const std::function<void(sim::Node&)> faults[] = {&sim::Node::kill, &sim::Node::freeze,
                                                    [](sim::Node& node) { node.cut_power(); }};
  for (const auto& inject_fault : faults) {
    WritebackStorm storm(1, 3, PayloadRoute::kForwarded);
    storm.simulation.run_for(kOneCopyDuration / 3);
    inject_fault(storm.storage.get_node(0));
    EXPECT_LT(storm.finish_writeback(), 2 * kOneCopyDuration);
    fmt::print("longest_commit_gap_ms={:.1f}\n", to_milliseconds(storm.longest_commit_gap));
    EXPECT_LT(storm.longest_commit_gap, 60ms);
  }
}

TEST(ForwardingTest, GuestWriteDoesNotWaitForServersThatCannotReachEachOther) {
  WritebackStorm storm(1, 3, PayloadRoute::kForwarded);
  const std::vector<sim::Node*> servers = storm.storage.get_nodes();
  storm.simulation.get_topology().partition_nodes({servers[0]}, {servers[1], servers[2]});
  storm.simulation.run_for(30ms);
  EXPECT_LT(storm.measure_guest_write(), 25ms);
  storm.finish_writeback();
  EXPECT_LT(storm.longest_commit_gap, 120ms);
}

}  // namespace
}  // namespace handoff::replication
