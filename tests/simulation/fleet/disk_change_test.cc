// ReplaceDisks swaps the caches and the ownership under a running guest, which must not notice it.

#include "tests/simulation/fleet/test_fleet.h"
#include "tests/support/simulator/seeds.h"

namespace handoff::sim {
namespace {

class DiskChangeTest : public testing::TestWithParam<uint64_t>, protected TestFleet {
 protected:
  DiskChangeTest() : TestFleet({.seed = GetParam()}) {
    get_operator_node().spawn([this](Runtime& /*runtime*/) { return replace_disks_repeatedly(); });
    EXPECT_TRUE(wait_until([&] { return change_count >= 3; }, 1min));
    simulation.run_for(simulation.get_scheduler().generate_duration(20ms));
  }

  Task<Result<>> replace_disks() {
    CO_ASSIGN_OR_RETURN(const auto disk, co_await call_with_name<v1::Disk>("GetDisk", get_disk_name(vm, 0)));
    wire::ReplaceDisksRequest request;
    *request.mutable_layout() = disk.layout();
    CO_RETURN_IF_ERROR(co_await call_host(source, wire::kReplaceDisks, request));
    ++change_count;
    co_return {};
  }

  Task<> replace_disks_repeatedly() {
    while (!has_ended) {
      co_await sleep_for(co_await replace_disks() ? 1ms : 100ms);
    }
  }

  void expect_recovery(VmRestarts restarts) {
    if (restarts == VmRestarts::kForbidden) {
      const int expected_count = change_count + 3;
      EXPECT_TRUE(wait_until([&] { return change_count >= expected_count; }, 2min));
    }
    has_ended = true;
    simulation.run_for(1s);
    EXPECT_OK(check_recovery(*this, restarts));
  }

  VmOracle& vm = create_vm(0, {.disk_count = 2, .max_request_interval = 2ms});
  int change_count = 0;
  bool has_ended = false;
};

TEST_P(DiskChangeTest, SurvivesAStorageOutage) {
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  simulation.run_for(simulation.get_scheduler().generate_duration(20s));
  end_faults();
  expect_recovery(VmRestarts::kForbidden);
}

TEST_P(DiskChangeTest, SurvivesAGracefulRestart) {
  stop_gracefully(source);
  end_faults();
  expect_recovery(VmRestarts::kForbidden);
}

TEST_P(DiskChangeTest, DoesNotServeBesideATakeover) {
  std::ignore = run(take_over_vm(vm, destination));
  expect_recovery(VmRestarts::kAllowed);
}

TEST_P(DiskChangeTest, DoesNotServeBesideAReplacement) {
  topology.isolate_node(source.get_node());
  ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 2min));
  expect_recovery(VmRestarts::kAllowed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskChangeTest, testing::ValuesIn(list_seeds(4)));

}  // namespace
}  // namespace handoff::sim
