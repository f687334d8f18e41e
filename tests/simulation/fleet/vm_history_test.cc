#include "controller/state/record_keys.h"
#include "protocol/enum_names.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class VmHistoryTest : public testing::Test, protected TestFleet {
 protected:
  v1::VmHistory get_history(int64_t start_time_ns = 0, int64_t end_time_ns = 0) {
    v1::VmHistoryRequest request;
    request.set_name(vm.name);
    request.set_start_time_ns(start_time_ns);
    request.set_end_time_ns(end_time_ns);
    return get_value(run(call_api<v1::VmHistory>("GetVmHistory", request)));
  }

  std::vector<std::string> list_states() {
    std::vector<std::string> states;
    for (const v1::VmHistory history = get_history(); const v1::VmEvent& event : history.events()) {
      if (event.has_state()) {
        states.push_back(wire::get_enum_name(event.state()));
      }
    }
    return states;
  }

  std::vector<wire::IoWaitPeriod> list_waits(Duration min_duration) {
    std::vector<wire::IoWaitPeriod> periods;
    for (const v1::VmHistory history = get_history(); const v1::VmEvent& event : history.events()) {
      if (Duration(event.io_wait().longest().duration_ns()) >= min_duration) {
        periods.push_back(event.io_wait());
      }
    }
    return periods;
  }

  void freeze_nodes(const std::vector<Node*>& nodes, Duration duration) {
    std::ranges::for_each(nodes, &Node::freeze);
    simulation.run_for(duration);
    std::ranges::for_each(nodes, &Node::thaw);
    simulation.run_for(4s);
  }

  void replace_leader() {
    controllers.get_node(controllers.find_leader().value()).restart();
    simulation.run_for(15s);
  }

  size_t count_event_keys() {
    return std::ranges::count_if(controllers.get_store().create_backup(), [](const auto& entry) {
      return entry.first.starts_with("/handoff/vm-event");
    });
  }

  VmOracle& vm = create_vm(0, {.queue_depth = 1, .flush_share = 0.5});
};

TEST_F(VmHistoryTest, HasTheLongestWaitThatTheGuestMeasured) {
  simulation.run_for(3s);
  EXPECT_EQ(get_history().longest_io_wait_ns(), 0);
  freeze_nodes(storage.get_nodes(), 6s);
  freeze_nodes(storage.get_nodes(), 1500ms);

  auto waits = list_waits(1s);
  // A cached read waits only once the lease has expired.
  EXPECT_EQ(std::erase_if(waits, [](const auto& wait) { return wait.cause() == wire::IO_WAIT_CAUSE_LEASE; }),
            1);
  ASSERT_EQ(waits.size(), 2);
  EXPECT_EQ(waits[0].cause(), wire::IO_WAIT_CAUSE_STORAGE);
  EXPECT_EQ(waits[0].longest().disk(), get_disk_name(vm, 0));
  EXPECT_NEAR(get_history().longest_io_wait_ns(), vm.max_request_latency.count(), Duration(10ms).count());
  EXPECT_THAT(list_states(), testing::Contains("stalled"));
  EXPECT_EQ(get_history(waits[1].start_time_ns()).longest_io_wait_ns(), waits[1].longest().duration_ns());
  EXPECT_EQ(get_history(0, waits[0].start_time_ns() - 1).longest_io_wait_ns(), 0);
}

TEST_F(VmHistoryTest, MergesShortWaits) {
  for (int index = 0; index < 5; ++index) {
    freeze_nodes(storage.get_nodes(), 500ms);
  }
  const auto waits = list_waits(100ms);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_GT(Duration(waits[0].end_time_ns() - waits[0].start_time_ns()), 15s);
  EXPECT_THAT(fetch_status(source).io_waits(), IsEmpty());
}

TEST_F(VmHistoryTest, HasARequestThatNeverEnds) {
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  simulation.run_for(10s);
  source.get_node().kill();
  EXPECT_GT(Duration(get_history().longest_io_wait_ns()), 8s);
}

TEST_F(VmHistoryTest, DoesNotAttributeAStoppedHostToStorage) {
  freeze_nodes({&source.get_node()}, 1500ms);
  const auto waits = list_waits(1s);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_EQ(waits[0].cause(), wire::IO_WAIT_CAUSE_HOST_STALL);
}

TEST_F(VmHistoryTest, HasARestartOfTheDaemon) {
  stop_gracefully(source);
  simulation.run_for(2s);
  source.get_node().restart();
  simulation.run_for(4s);
  const auto waits = list_waits(2s);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_EQ(waits[0].cause(), wire::IO_WAIT_CAUSE_HOST_RESTART);
}

TEST_F(VmHistoryTest, KeepsTheWaitsOfAControllerOutage) {
  simulation.run_for(1s);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  freeze_nodes(storage.get_nodes(), 1500ms);
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  simulation.run_for(15s);
  EXPECT_EQ(list_waits(1s).size(), 1);
  EXPECT_THAT(list_states(), ElementsAre("starting", "running"));
}

TEST_F(VmHistoryTest, HasMigrationsAndRestarts) {
  const wire::MigrationStatus status = migrate_to(vm, destination);
  const v1::VmHistory history = get_history();
  EXPECT_EQ(history.longest_pause_ns(), status.pause_ns());
  EXPECT_EQ(history.events().rbegin()->description(), "to host host-1: completed");
  destination.get_node().cut_power();
  simulation.run_for(30s);
  EXPECT_OK(run(call_with_name<v1::Vm>("StopVm", vm.name)));
  EXPECT_THAT(list_states(), ElementsAre("starting", "running", "unknown", "starting", "running", "stopped"));
}

TEST_F(VmHistoryTest, IsBoundedSurvivesAFailoverAndIsDeletedWithItsVm) {
  vm.options = kIdleGuest;
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(run(call_with_name<v1::Vm>("StopVm", vm.name)));
    ASSERT_OK(run(call_with_name<v1::Vm>("StartVm", vm.name)));
  }
  simulation.run_for(1s);
  const v1::VmHistory history = get_history();
  EXPECT_THAT(history.events_size(), testing::AllOf(testing::Ge(264), testing::Lt(272)));
  EXPECT_EQ(history.retention_start_time_ns(), history.events(0).start_time_ns());
  replace_leader();
  EXPECT_EQ(get_history().DebugString(), history.DebugString());

  EXPECT_EQ(count_event_keys(), controller::kVmEventChunkCount + 1);
  ASSERT_OK(run(call_with_name("DeleteVm", vm.name)));
  replace_leader();
  EXPECT_EQ(count_event_keys(), 0);
}

}  // namespace
}  // namespace handoff::sim
