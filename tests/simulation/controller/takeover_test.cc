#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// Each host has one VM, which is named after it.
class TakeoverTest : public ControllerTest {
 protected:
  TakeoverTest() : ControllerTest({.host_count = 6}) {
    for (const SimulatedHost& host : hosts) {
      create_vm(host.get_name(), host.get_name());
    }
  }

  void isolate_hosts(size_t host_count) {
    for (size_t index = 0; index < host_count; ++index) {
      topology.isolate_node(hosts[index].get_node());
    }
  }

  void expect_no_restart() {
    simulation.run_for(30s);
    for (const SimulatedHost& host : hosts) {
      EXPECT_EQ(guests.boot_counts[host.get_name()], 1) << host.get_name();
      EXPECT_EQ(get_vm(host.get_name()).restart_count(), 0) << host.get_name();
      EXPECT_TRUE(is_running_as_recorded(host.get_name())) << host.get_name();
    }
  }

  Topology& topology = simulation.get_topology();
};

TEST_F(TakeoverTest, NetworkOutageRestartsNoVm) {
  for (Duration outage = 4s; outage < 13s; outage += 700ms) {
    for (const Duration host_lag : {0s, 1s, 8s}) {
      isolate_hosts(hosts.size());
      std::ranges::for_each(storage.get_nodes(), [&](Node* node) { topology.isolate_node(*node); });
      simulation.run_for(outage);
      std::ranges::for_each(storage.get_nodes(), [&](Node* node) { topology.reconnect_node(*node); });
      topology.reconnect_node(hosts[0].get_node());
      simulation.run_for(host_lag);
      topology.heal_partitions();
      expect_no_restart();
    }
  }
}

TEST_F(TakeoverTest, HostGetsAGracePeriodAfterStorageReturns) {
  isolate_hosts(1);
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  simulation.run_for(1min);
  std::ranges::for_each(storage.get_nodes(), &Node::thaw);
  simulation.run_for(9s);
  EXPECT_EQ(guests.boot_counts["host-0"], 1);
  EXPECT_THAT(get_vm("host-0").reason(), HasSubstr("storage servers"));
  simulation.run_for(5s);
  EXPECT_EQ(guests.boot_counts["host-0"], 2);
}

TEST_F(TakeoverTest, HostGetsAGracePeriodAfterAnOutageThatIncludedEtcd) {
  controllers.get_store().is_available = false;
  isolate_hosts(1);
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  simulation.run_for(1min);
  std::ranges::for_each(storage.get_nodes(), &Node::thaw);
  controllers.get_store().is_available = true;
  simulation.run_for(9s);
  topology.heal_partitions();
  expect_no_restart();
}

TEST_F(TakeoverTest, SourceGetsAGracePeriodAfterItsDestinationHasGivenUp) {
  call("MigrateVm",
       "name: 'host-0' destination_host: 'host-1' options { pause_deadline_ns: "
       "2000000000 hold_phase: MIGRATION_PHASE_COMMIT hold_duration_ns: 1000000000 }");
  simulation.run_for(500ms);
  isolate_hosts(hosts.size());
  simulation.run_for(20s);
  for (size_t index = 1; index < hosts.size(); ++index) {
    topology.reconnect_node(hosts[index].get_node());
  }
  simulation.run_for(5s);
  topology.heal_partitions();
  expect_no_restart();
}

TEST_F(TakeoverTest, UnrecordedOwnerWithoutALeaseKeepsItsVm) {
  call("MigrateVm",
       "name: 'host-0' destination_host: 'host-1' options { converge_timeout_ns: 60000000000 hold_phase: "
       "MIGRATION_PHASE_CONVERGE hold_duration_ns: 10000000000 }");
  simulation.run_for(1s);
  // The controller gives up on the migration, which then completes.
  topology.partition_nodes({&hosts[0].get_node(), &hosts[1].get_node()}, controllers.get_nodes());
  simulation.run_for(12s);
  ASSERT_EQ(guests.running_guests.find("host-0")->second.host_name, "host-1");
  topology.partition_nodes({&hosts[1].get_node()}, storage.get_nodes());
  for (Node* controller : controllers.get_nodes()) {
    topology.unblock_link(*controller, hosts[0].get_node());
    topology.unblock_link(hosts[0].get_node(), *controller);
  }
  simulation.run_for(8s);
  topology.heal_partitions();
  expect_no_restart();
}

TEST_F(TakeoverTest, OutageOfARackForUnder15SecondsRestartsNoVm) {
  for (const size_t host_count : {2, 3}) {
    for (Duration outage = 5s; outage <= 15s; outage += 1250ms) {
      isolate_hosts(host_count);
      simulation.run_for(outage);
      topology.heal_partitions();
      expect_no_restart();
    }
  }
}

TEST_F(TakeoverTest, RackThatVanishesIsTakenOverMoreSlowly) {
  isolate_hosts(3);
  simulation.run_for(15s);
  EXPECT_THAT(get_vm("host-0").reason(), HasSubstr("3 hosts vanished"));
  EXPECT_EQ(guests.boot_counts["host-0"], 1);
  simulation.run_for(7s);
  EXPECT_EQ(guests.boot_counts["host-0"], 2);
  EXPECT_EQ(guests.boot_counts["host-2"], 2);
}

TEST_F(TakeoverTest, OutageThatHidesMostHostsRestartsNoVm) {
  isolate_hosts(4);
  simulation.run_for(5min);
  EXPECT_THAT(get_vm("host-0").reason(), HasSubstr("4 hosts vanished"));
  restart_leader();
  simulation.run_for(5min);
  topology.heal_partitions();
  expect_no_restart();
}

TEST_F(TakeoverTest, HostsThatRemainDownAfterAnOutageOfMostHostsAreTakenOver) {
  isolate_hosts(4);
  simulation.run_for(1min);
  topology.reconnect_node(hosts[2].get_node());
  topology.reconnect_node(hosts[3].get_node());
  simulation.run_for(20s);
  EXPECT_EQ(guests.boot_counts["host-0"], 2);
  EXPECT_EQ(guests.boot_counts["host-1"], 2);
  EXPECT_EQ(guests.boot_counts["host-2"], 1);
}

TEST_F(TakeoverTest, HostsThatFailedEarlierDoNotMakeAnOutageOfMostHosts) {
  for (size_t index = 0; index < 3; ++index) {
    hosts[index].get_node().cut_power();
    simulation.run_for(30s);
  }
  hosts[3].get_node().cut_power();
  restart_leader();
  simulation.run_for(30s);
  EXPECT_TRUE(is_running_as_recorded("host-3"));
}

TEST_F(TakeoverTest, FirstHostToReturnDoesNotReceiveTheVmsOfTheOthers) {
  isolate_hosts(hosts.size());
  simulation.run_for(5min);
  for (const SimulatedHost& host : hosts) {
    topology.reconnect_node(host.get_node());
    simulation.run_for(5s);
  }
  expect_no_restart();
}

TEST_F(TakeoverTest, DrainedHostsAndAFlappingServerDoNotDelayATakeover) {
  ASSERT_EQ(run_drain("hosts: ['host-4', 'host-5'] allowed_destinations: 'host-3'").state(),
            v1::DRAIN_STATE_COMPLETED);
  storage.get_node(0).freeze();
  simulation.run_for(10s);
  storage.get_node(0).thaw();
  for (const size_t index : {0, 4, 5}) {
    hosts[index].get_node().cut_power();
  }
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("host-0"); }, 7s));
}

TEST_F(TakeoverTest, OperatorDoesNotWaitForTheGracePeriod) {
  for (const size_t index : {0, 1, 2}) {
    hosts[index].get_node().cut_power();
  }
  simulation.run_for(7s);
  EXPECT_EQ(call<v1::Vm>("StartVm", "name: 'host-0' host: 'host-5'").state(), v1::VM_STATE_RUNNING);
  EXPECT_EQ(guests.boot_counts["host-1"], 1);
}

}  // namespace
}  // namespace handoff::sim
