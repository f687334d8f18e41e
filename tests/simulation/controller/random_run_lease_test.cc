#include <random>

#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

constexpr size_t kLeasedVmCount = 4;

// Combines the events that outdate the controller's knowledge of run leases. The fixture fails the test if
// two guests of a VM execute at once. The parameter is the seed.
class RandomRunLeaseTest : public testing::WithParamInterface<uint64_t>, public OwnershipTest {
 protected:
  RandomRunLeaseTest() : OwnershipTest({.seed = GetParam()}) {}

  size_t draw_index(size_t count) { return random_() % count; }

  void start_random_command() {
    static constexpr auto kMethodNames = std::to_array({"MigrateVm", "StopVm", "StartVm", "StartVm"});
    const char* method_name = kMethodNames[draw_index(kMethodNames.size())];
    start_call(method_name, fmt::format("name: 'vm-{}'", draw_index(kLeasedVmCount)));
  }

  void inject_random_fault() {
    SimulatedHost& host = hosts[draw_index(hosts.size())];
    Node& node = host.get_node();
    const std::vector<std::function<void()>> faults{
        [&] { node.call([&] { host.request_stop(); }); },
        [&] { node.freeze(); },
        [&] { topology.isolate_node(node); },
        [&] { topology.partition_nodes({&node}, storage.get_nodes()); },
        [&] { disconnect_from_controllers({&node}); },
        [&] { controllers.get_node(draw_index(2)).restart(); },
        [&] { backups_.push_back(create_backup()); },
        [&] { restore_backup(backups_[draw_index(backups_.size())]); },
        // Up to host_restart_timeout, which bounds the leases that a restore can lose.
        [&] { controllers.get_options().node_timeout = draw_index(2) == 0 ? 5s : 30s; },
        [&] { replace_stopped_hosts(); },
        [&] { end_faults(); },
    };
    faults[draw_index(faults.size())]();
  }

  void replace_stopped_hosts() {
    for (const SimulatedHost& host : hosts) {
      if (!host.get_node().is_running()) {
        host.get_node().get_disk().wipe();
        host.get_node().restart();
      }
    }
  }

  void end_faults() {
    topology.heal_partitions();
    for (const SimulatedHost& host : hosts) {
      host.get_node().thaw();
      if (!host.get_node().is_running()) {
        host.get_node().restart();
      }
    }
  }

  std::vector<Backup> backups_;

 private:
  std::mt19937_64 random_{GetParam()};
};

TEST_P(RandomRunLeaseTest, AtMostOneGuestOfAVmExecutes) {
  for (size_t index = 0; index < kLeasedVmCount; ++index) {
    create_vm(fmt::format("vm-{}", index), "");
  }
  backups_.push_back(create_backup());
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    start_random_command();
    simulation.run_for(1ms * draw_index(200));
    inject_random_fault();
    simulation.run_for(1ms * draw_index(6000));
  }
  for (int round = 0; round < 2; ++round) {
    end_faults();
    simulation.run_for(2min);
  }
  for (size_t index = 0; index < kLeasedVmCount; ++index) {
    const std::string name = fmt::format("vm-{}", index);
    call("StartVm", "name: '" + name + "'");
    EXPECT_TRUE(is_running_as_recorded(name)) << get_vm(name).DebugString();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRunLeaseTest, testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace handoff::sim
