#include "base/common/scope_exit.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {
namespace {

// Forwards everything from the previous node of a ring to the next one, after sending one random value.
Task<> forward_messages(Runtime& runtime, std::string next_address) {
  CO_ASSERT_OK_AND_ASSIGN(const auto listener, runtime.get_network().listen("localhost:1"));
  CO_ASSERT_OK_AND_ASSIGN(const auto output, co_await runtime.get_network().connect(next_address));
  CO_ASSERT_OK_AND_ASSIGN(const auto input, co_await listener->accept());
  Buffer message = Buffer::copy_from(std::to_string(runtime.generate_random()));
  while (true) {
    CO_ASSERT_OK(co_await output->write_all({message}));
    message = Buffer::allocate(64);
    CO_ASSERT_OK_AND_ASSIGN(const size_t size, co_await input->read_some(message));
    message = message.slice(0, size);
  }
}

uint64_t compute_ring_trace_hash(uint64_t seed) {
  constexpr size_t kNodeCount = 2500;
  Simulation simulation(seed);
  for (size_t index = 0; index < kNodeCount; ++index) {
    simulation.add_node(fmt::format("node{}", index)).start_process([index](Runtime& runtime) {
      return forward_messages(runtime, fmt::format("node{}:1", (index + 1) % kNodeCount));
    });
  }
  simulation.run_for(1ms);
  return simulation.get_trace_hash();
}

TEST(SimulationTest, TraceDependsOnlyOnTheSeed) {
  const uint64_t trace_hash = compute_ring_trace_hash(1);
  EXPECT_EQ(compute_ring_trace_hash(1), trace_hash);
  EXPECT_NE(compute_ring_trace_hash(2), trace_hash);
}

TEST(SimulationTest, RunThrowsAtTheVirtualDeadlineEvenIfTheTaskPolls) {
  Simulation simulation;
  const auto poll_forever = []() -> Task<> {
    while (true) {
      co_await sleep_for(0s);
    }
  };
  EXPECT_THROW(simulation.run(poll_forever, {.timeout = 1ms}), std::runtime_error);
}

class NodeTest : public testing::Test {
 protected:
  NodeTest() {
    node.start_process([this](Runtime&) { return count_ticks(); }, /*shard_index=*/1);
  }

  Task<> count_ticks() {
    const ScopeExit count_exit([this] { ++exit_count; });
    while (true) {
      co_await sleep_for(1s);
      ++tick_count;
    }
  }

  int tick_count = 0;
  int exit_count = 0;
  Simulation simulation;
  Node& node = simulation.add_node("node", {.shard_count = 2});
};

TEST_F(NodeTest, KillCancelsTasksAndPostedFunctionsAndRestartRunsTheFactory) {
  simulation.run_for(3s);
  node.get_runtime().post([&] { tick_count += 100; });
  node.kill();
  EXPECT_EQ(exit_count, 1);
  simulation.run_for(10s);
  node.restart();
  simulation.run_for(2s);
  EXPECT_EQ(tick_count, 5);
}

TEST_F(NodeTest, FrozenNodeRunsOverdueWorkAfterThaw) {
  simulation.run_for(1s);
  node.freeze();
  node.get_runtime().post([&] { tick_count += 100; });
  simulation.run_for(10s);
  EXPECT_EQ(tick_count, 1);
  node.thaw();
  simulation.run_for(1ms);
  EXPECT_EQ(tick_count, 102);
}

TEST_F(NodeTest, DriftAffectsTimersAndAWallClockStepDoesNot) {
  const auto initial_wall_time = node.get_runtime().get_wall_time();
  node.get_clock().set_drift(250'000);
  node.get_clock().step_wall_time(-1h);
  simulation.run_for(8s);
  EXPECT_EQ(tick_count, 10);
  EXPECT_EQ(node.get_runtime().get_wall_time() - initial_wall_time, 10s - 1h);
}

}  // namespace
}  // namespace handoff::sim
