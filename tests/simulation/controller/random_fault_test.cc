#include <random>

#include "tests/simulation/controller/controller_test.h"
#include "tests/support/simulator/seeds.h"

namespace handoff::sim {
namespace {

constexpr size_t kHostCount = 5;
constexpr size_t kServerCount = 5;
constexpr size_t kVmCount = 8;

// Issues overlapping commands while nodes fail, and then requires the records to converge with reality.
class RandomFaultTest : public testing::WithParamInterface<uint64_t>, public ControllerTest {
 protected:
  RandomFaultTest()
      : ControllerTest({.host_count = kHostCount, .server_count = kServerCount, .seed = GetParam()}) {
    guests.simulation = &simulation;
  }

  void run_commands_and_verify(bool should_resize_disks);

  size_t draw_index(size_t count) { return random_() % count; }

  void start_random_command() {
    static constexpr auto kCommands = std::to_array<std::pair<const char*, const char*>>({
        {"MigrateVm", "name: '{vm}'"},
        {"MigrateVm", "name: '{vm}' destination_host: '{host}'"},
        {"StopVm", "name: '{vm}'"},
        {"StartVm", "name: '{vm}'"},
        {"StartVm", "name: '{vm}' host: '{host}'"},
        {"DeleteVm", "name: '{vm}'"},
        {"CreateVm", "spec {{ name: '{vm}' workload {{}} }} disks: '{vm}'"},
        {"CreateVm", "spec {{ name: '{vm}' workload {{}} }} disks: '{vm}' host: '{host}'"},
        {"AttachDisk", "name: '{vm}' host: '{host}' mode: {mode}"},
        {"TransferDisk", "name: '{vm}' destination_host: '{host}'"},
        {"DetachDisk", "name: '{vm}'"},
        {"CreateDisk", "name: 'extra' size: 107374182400"},
        {"DeleteDisk", "name: 'extra'"},
        {"StartDrain", "hosts: '{host}'"},
        {"CancelDrain", "id: {mode}"},
        {"UncordonHost", "name: '{host}'"},
        {"UncordonHost", "name: '{host}'"},
        {"DeleteHost", "name: '{host}'"},
        {"DecommissionStorageServer", "name: '{server}'"},
        {"RecommissionStorageServer", "name: '{server}'"},
        {"RebalanceStorage", ""},
    });
    const auto& [method_name, format] = kCommands[draw_index(kCommands.size())];
    const std::string vm = fmt::format("vm-{}", draw_index(kVmCount));
    const std::string host = fmt::format("host-{}", draw_index(kHostCount));
    const std::string server = fmt::format("storage-{}", draw_index(kServerCount));
    start_call(method_name, fmt::format(fmt::runtime(format), fmt::arg("vm", vm), fmt::arg("host", host),
                                        fmt::arg("server", server), fmt::arg("mode", draw_index(3))));
  }

  std::vector<Node*> list_nodes() {
    std::vector<Node*> nodes = storage.get_nodes();
    std::ranges::copy(controllers.get_nodes(), std::back_inserter(nodes));
    std::ranges::transform(hosts, std::back_inserter(nodes),
                           [](const SimulatedHost& host) { return &host.get_node(); });
    return nodes;
  }

  void inject_random_fault() {
    const std::vector<Node*> nodes = list_nodes();
    Node& node = *nodes[draw_index(nodes.size())];
    Node& other = *nodes[draw_index(nodes.size())];
    Topology& topology = simulation.get_topology();
    const std::vector<std::function<void()>> faults{
        [&] { node.restart(); },
        [&] { node.cut_power(); },
        [&] { node.freeze(); },
        [&] { topology.block_link(node, other); },
        [&] { topology.reset_connections(node, controllers.get_node(draw_index(2))); },
        [&] { topology.partition_nodes({&node}, controllers.get_nodes()); },
        [&] { controllers.get_node(draw_index(2)).restart(); },
        [&] { controllers.get_store().lost_response_count = 3; },
        [&] { end_faults(); },
        [&] { end_faults(); },
        [&] { end_faults(); },
    };
    faults[draw_index(faults.size())]();
  }

  void end_faults() {
    simulation.get_topology().heal_partitions();
    for (Node* node : list_nodes()) {
      node->thaw();
      if (!node->is_running()) {
        node->restart();
      }
    }
  }

 private:
  std::mt19937_64 random_{GetParam()};
};

void RandomFaultTest::run_commands_and_verify(bool should_resize_disks) {
  const Chunks data{{0, std::string(512, 'x')}};
  for (size_t index = 0; index < kVmCount; ++index) {
    const std::string name = create_vm(fmt::format("vm-{}", index), "").name();
    ASSERT_OK(write_disk(call<v1::Disk>("GetDisk", "name: '" + name + "'").owner(), 0, data.at(0)));
  }
  for (int step = 0; step < 400; ++step) {
    start_random_command();
    if (should_resize_disks && draw_index(3) == 0) {
      start_call("ResizeDisk",
                 fmt::format("name: 'vm-{}' size: {}", draw_index(kVmCount), (step + 2) * kGiB));
    }
    simulation.run_for(1us * draw_index(10'000));
    if (draw_index(6) == 0) {
      inject_random_fault();
      simulation.run_for(1ms * draw_index(4000));
    }
  }
  end_faults();
  simulation.run_for(5min);

  for (size_t index = 0; index < kHostCount; ++index) {
    call("UncordonHost", fmt::format("name: 'host-{}'", index));
  }
  for (size_t index = 0; index < kVmCount; ++index) {
    const std::string name = fmt::format("vm-{}", index);
    const std::string request = "name: '" + name + "'";
    const auto vm = try_call<v1::Vm>("GetVm", request);
    if (vm && vm->state() != v1::VM_STATE_STOPPED) {
      EXPECT_TRUE(is_running_as_recorded(name)) << vm->DebugString();
    } else {
      EXPECT_FALSE(guests.running_guests.contains(name)) << name;
    }
    EXPECT_EQ(export_volume("disk: '" + name + "'"), data) << name;
    const auto disk = should_resize_disks ? call<v1::Disk>("GetDisk", request) : v1::Disk();
    if (!disk.owner().nbd_uri().empty()) {
      EXPECT_OK(write_disk(disk.owner(), disk.size() - kSectorSize, data.at(0))) << name;
    }
    call(vm ? "DeleteVm" : "DetachDisk", request);
    call("DeleteDisk", request);
  }
  std::ignore = try_call("DeleteDisk", "name: 'extra'");
  const v1::Drain drain = run_drain("hosts: ['host-0', 'host-1', 'host-2', 'host-3', 'host-4']");
  EXPECT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED) << drain.DebugString();
  for (size_t index = 0; index < kServerCount; ++index) {
    EXPECT_TRUE(wait_until([&] { return count_replicas(index) == 0; })) << index;
  }
}

TEST_P(RandomFaultTest, ConvergesWithoutLosingDataOrLeakingReplicas) {
  run_commands_and_verify(/*should_resize_disks=*/false);
}

TEST_P(RandomFaultTest, OwnersReachTheRecordedSizesOfResizedDisks) {
  run_commands_and_verify(/*should_resize_disks=*/true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::ValuesIn(list_seeds(10)));

}  // namespace
}  // namespace handoff::sim
