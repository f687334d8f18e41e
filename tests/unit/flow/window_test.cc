#include "base/flow/window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/metrics/histogram.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::flow {
namespace {

struct PathOptions {
  size_t flow_count = 1;
  uint64_t bytes_per_second = 200 * kMiB;
  Duration round_trip_time = 2ms;
  Duration jitter = 1ms;
  // 1 in 100 replies is this much later.
  Duration outlier_delay = 10ms;
};

// Backlogged flows whose transfers share one FIFO queue.
class SharedBottleneck {
 public:
  explicit SharedBottleneck(PathOptions options, uint64_t seed = sim::get_seed())
      : options_(options), simulation_(seed) {
    for (size_t index = 0; index < options.flow_count; ++index) {
      add_flow(1.0 / static_cast<double>(options.flow_count));
    }
  }

  void add_flow(double share) {
    Flow& flow = flows_.emplace_back(share);
    flow.window.record_round_trip(options_.round_trip_time);
    flow.tasks.spawn(send_transfers(flow));
  }
  void stop_flows(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      flows_[index].tasks.cancel_all();
    }
  }
  PathOptions& get_options() { return options_; }

  // Returns the utilization during `duration`, which follows `warm_up`.
  double measure_utilization(Duration warm_up, Duration duration) {
    simulation_.run_for(warm_up);
    queueing_delays_ = {};
    for (Flow& flow : flows_) {
      flow.byte_count = 0;
    }
    simulation_.run_for(duration);
    return get_total_bytes() / to_seconds(duration) / static_cast<double>(options_.bytes_per_second);
  }
  double get_queueing_p99_milliseconds() const {
    return to_milliseconds(queueing_delays_.get_duration_quantile(0.99));
  }
  double get_byte_count(size_t index) const { return flows_[index].byte_count; }
  // The slowest flow's throughput over the mean.
  double get_min_share() const {
    return std::ranges::min_element(flows_, {}, &Flow::byte_count)->byte_count *
           static_cast<double>(flows_.size()) / get_total_bytes();
  }

 private:
  struct Flow {
    explicit Flow(double share) : window(share) {}

    Window window;
    double byte_count = 0;
    TaskScope tasks;
  };

  double get_total_bytes() const {
    return std::accumulate(flows_.begin(), flows_.end(), 0.0,
                           [](double sum, const Flow& flow) { return sum + flow.byte_count; });
  }

  Task<> send_transfers(Flow& flow) {
    while (true) {
      const uint64_t size = flow.window.get_transfer_size();
      flow.tasks.spawn(run_transfer(flow, co_await flow.window.acquire(size), size));
    }
  }

  Task<> run_transfer(Flow& flow, Window::Permit permit, uint64_t size) {
    sim::Scheduler& scheduler = simulation_.get_scheduler();
    const Duration now = simulation_.get_elapsed_time();
    queueing_delays_.record(queue_.reserve_transfer(now, 0, options_.bytes_per_second) - now);
    co_await sleep_for(queue_.reserve_transfer(now, size, options_.bytes_per_second) - now +
                       options_.round_trip_time + scheduler.generate_duration(options_.jitter) +
                       (scheduler.generate_bool(0.01) ? options_.outlier_delay : 0s));
    permit.complete();
    flow.byte_count += static_cast<double>(size);
  }

  PathOptions options_;
  sim::Simulation simulation_;
  sim::TransferQueue queue_;
  Histogram queueing_delays_;
  std::deque<Flow> flows_;
};

TEST(WindowTest, FillsABottleneckFairlyWithAShortQueue) {
  // MiB per second, and flows.
  constexpr std::pair<uint64_t, size_t> kPaths[] = {{10, 1},  {10, 4},   {50, 1},    {50, 24},  {200, 1},
                                                    {200, 4}, {200, 24}, {200, 160}, {3000, 1}, {3000, 24}};
  for (const auto& [mebibytes_per_second, flow_count] : kPaths) {
    for (const uint64_t seed : sim::list_seeds(8)) {
      SCOPED_TRACE(fmt::format("mebibytes_per_second={} flow_count={} seed={}", mebibytes_per_second,
                               flow_count, seed));
      const uint64_t bytes_per_second = mebibytes_per_second * kMiB;
      SharedBottleneck path({flow_count, bytes_per_second, seed % 2 == 0 ? Duration(100us) : 2ms}, seed);
      EXPECT_GE(path.measure_utilization(3s, 4s), 0.95);
      EXPECT_GE(path.get_min_share(), 0.75);
      EXPECT_LE(path.get_queueing_p99_milliseconds(),
                2 * (to_milliseconds(kTargetDelay) + 1e3 * kQueueBudget / bytes_per_second));
    }
  }
}

TEST(WindowTest, QueueDoesNotGrowInALongStorm) {
  for (const size_t flow_count : {1, 4, 24, 160}) {
    SCOPED_TRACE(fmt::format("flow_count={}", flow_count));
    SharedBottleneck path({.flow_count = flow_count});
    EXPECT_GE(path.measure_utilization(120s, 5s), 0.95);
    EXPECT_LE(path.get_queueing_p99_milliseconds(), 5);
    // The first base delay has then expired.
    EXPECT_GE(path.measure_utilization(2 * kBaseDelayPeriod, 5s), 0.95);
    EXPECT_LE(path.get_queueing_p99_milliseconds(), 10);
  }
}

TEST(WindowTest, JitterIsNotMistakenForAQueue) {
  SharedBottleneck path({.flow_count = 80, .jitter = 12ms});
  EXPECT_GE(path.measure_utilization(5s, 5s), 0.95);
}

TEST(WindowTest, SharesDivideTheBottleneck) {
  SharedBottleneck path({.flow_count = 1, .bytes_per_second = 50 * kMiB});
  path.add_flow(kRepairShare);
  path.add_flow(kBackgroundShare);
  EXPECT_GE(path.measure_utilization(4s, 4s), 0.95);
  EXPECT_NEAR(path.get_byte_count(1) / path.get_byte_count(0), kRepairShare, kRepairShare / 2);
  EXPECT_NEAR(path.get_byte_count(2) / path.get_byte_count(0), kBackgroundShare, kBackgroundShare / 2);
}

TEST(WindowTest, RemainingFlowsTakeOverFreedCapacity) {
  SharedBottleneck path({.flow_count = 40});
  path.measure_utilization(1s, 1s);
  path.stop_flows(36);
  EXPECT_GE(path.measure_utilization(500ms, 500ms), 0.95);
}

TEST(WindowTest, RecoversFromALongerRoute) {
  SharedBottleneck path({.flow_count = 4});
  path.measure_utilization(1s, 1s);
  path.get_options().round_trip_time = 12ms;
  EXPECT_GE(path.measure_utilization(2 * kBaseDelayPeriod + 1s, 1s), 0.95);
}

TEST(WindowTest, AbandonedPermitAdmitsTheNextCaller) {
  sim::Simulation simulation;
  Window window;
  std::optional<Window::Permit> permit = window.try_acquire(kMinTransferSize);
  ASSERT_TRUE(permit);
  EXPECT_FALSE(window.try_acquire(kMinTransferSize));
  bool is_admitted = false;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await window.acquire(kMinTransferSize);
    is_admitted = true;
  });
  simulation.run_for(1s);
  EXPECT_FALSE(is_admitted);
  permit.reset();
  simulation.run_for(1ms);
  EXPECT_TRUE(is_admitted);
  EXPECT_EQ(window.get_size(), kMinTransferSize);
  EXPECT_EQ(window.get_in_flight_bytes(), 0);
}

// Unlike the simulator's clock, it advances within a task.
struct SteppingClock final : Clock {
  TimePoint get_time() const override { return time += step; }

  mutable TimePoint time;
  Duration step{};
};

TEST(WindowTest, CallerIsAdmittedIfThePauseEndsBetweenTwoClockReads) {
  for (int read_count = 1; read_count <= 10; ++read_count) {
    SteppingClock clock;
    Executor executor(clock);
    const Executor::Activation activation(executor);
    Window window;
    window.record_round_trip(1ms);
    // The queueing delay shrinks the window below the size of the transfer, which starts a pause.
    Window::Permit permit = window.try_acquire(kMaxWindowSize).value();
    clock.time += 1s;
    permit.complete();
    int admitted_count = 0;
    const auto acquire_permit = [&]() -> Task<> {
      co_await window.acquire(kMinTransferSize);
      ++admitted_count;
    };
    TaskScope scope;
    scope.spawn(acquire_permit);
    executor.run_ready_tasks(10);
    const TimePoint resume_time = executor.get_next_deadline();
    ASSERT_NE(resume_time, kNoDeadline);
    scope.cancel_all();

    clock.step = 1ns;
    clock.time = resume_time - read_count * clock.step;
    scope.spawn(acquire_permit);
    executor.run_ready_tasks(10);
    clock.time += 1s;
    executor.run_ready_tasks(10);
    EXPECT_EQ(admitted_count, 1) << "read_count=" << read_count;
  }
}

}  // namespace
}  // namespace handoff::flow
