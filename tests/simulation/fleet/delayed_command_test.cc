// A command whose request is delayed is pending. Once it has an outcome, that request has no effect.

#include "protocol/limits.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class DelayedCommandTest : public testing::Test, protected TestFleet {
 protected:
  DiskClient attach_and_write() {
    create_disk(kDiskName, kMiB, /*has_base_image=*/false);
    // The controller then has a connection to each host, on which a command can wait.
    attach_disk(destination);
    EXPECT_OK(run(call_with_name("DetachDisk", kDiskName)));
    DiskClient client = connect(attach_disk(source));
    EXPECT_OK(client.write_blocks(0, 'a'));
    return client;
  }

  void expect_undisturbed_owner(DiskClient& client) {
    end_faults();
    simulation.run_for(20s);
    EXPECT_OK(client.flush());
    EXPECT_EQ(client.read_block(0), 'a');
    EXPECT_EQ(fetch_status(destination).groups_size(), 0);
  }

  Task<Result<v1::Attachment>> start_takeover() {
    return start_attach(kDiskName, destination.get_name(), v1::ATTACH_MODE_TAKEOVER);
  }

  v1::CommandState wait_for_state(const std::string& method_name) {
    return controllers.wait_for_command(method_name).state();
  }

  void expect_completed_takeover(DiskClient& client) {
    EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_SUCCEEDED);
    end_faults();
    simulation.run_for(20s);
    EXPECT_EQ(fetch_status(destination).groups_size(), 1);
    EXPECT_FALSE(client.flush());
  }

  void set_request_delay(SimulatedHost& host, std::optional<Duration> delay) {
    for (Node* controller : controllers.get_nodes()) {
      topology.set_link_options(*controller, host.get_node(),
                                delay ? std::optional(LinkOptions{.delay = *delay}) : std::nullopt);
    }
  }

  v1::StartVmRequest make_start_request(const VmOracle& vm) {
    v1::StartVmRequest request;
    request.set_name(vm.name);
    request.set_host(source.get_name());
    return request;
  }

  void cordon_other_hosts() {
    for (size_t index = 1; index < hosts.size(); ++index) {
      ASSERT_OK(run(call_with_name("CordonHost", hosts[index].get_name())));
    }
  }

  void restart_controllers() {
    for (Node* controller : controllers.get_nodes()) {
      controller->kill();
      controller->restart();
    }
    controllers.wait_for_catalog();
  }
};

TEST_F(DelayedCommandTest, RejectedTakeoverThatWaitedInAFrozenHostDisplacesNoOwner) {
  DiskClient client = attach_and_write();
  destination.get_node().freeze();
  EXPECT_ERROR(run(start_takeover()), ErrorCode::kFailedPrecondition);
  expect_undisturbed_owner(client);
}

TEST_F(DelayedCommandTest, RejectedTakeoverWhoseHostFrozeBeforeTheFenceDisplacesNoOwner) {
  DiskClient client = attach_and_write();
  for (Node* server : storage.get_nodes()) {
    topology.set_link_options(*server, destination.get_node(), LinkOptions{.delay = 100ms});
  }
  get_operator_node().spawn([&](Runtime&) -> Task<> {
    while ((co_await call_host(destination, wire::kGetHostStatus))->groups().empty()) {
      co_await sleep_for(1ms);
    }
    destination.get_node().freeze();
  });
  EXPECT_ERROR(run(start_takeover()), ErrorCode::kFailedPrecondition);
  expect_undisturbed_owner(client);
}

using PendingTakeoverTest = DelayedCommandTest;

TEST_F(PendingTakeoverTest, IsRejectedOnceTheOwnerHasReacquired) {
  DiskClient client = attach_and_write();
  get_operator_node().spawn([&](Runtime&) -> Task<> {
    co_await sleep_for(1500ms);
    destination.get_node().freeze();
  });
  EXPECT_FALSE(run(start_takeover()));
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_REJECTED);
  expect_undisturbed_owner(client);
}

TEST_F(PendingTakeoverTest, CompletesAfterItsHostCrashedBehindItsOwnershipRecord) {
  DiskClient client = attach_and_write();
  ASSERT_OK(client.flush());
  for (Node* server : storage.get_nodes()) {
    topology.set_link_options(*server, destination.get_node(), LinkOptions{.delay = 100ms});
  }
  get_operator_node().spawn([&](Runtime&) -> Task<> {
    for (bool has_sent_record = false; !has_sent_record; co_await sleep_for(10ms)) {
      const auto status = co_await call_host(destination, wire::kGetHostStatus);
      has_sent_record = !status->groups().empty() && status->groups(0).epoch() > 0;
    }
    destination.get_node().kill();
  });
  EXPECT_ERROR(run(start_takeover()), ErrorCode::kPending);
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_PENDING);
  EXPECT_EQ(fetch_status(source).groups_size(), 0);
  destination.get_node().restart();
  expect_completed_takeover(client);
  EXPECT_EQ(connect(attach_disk(destination)).read_block(0), 'a');
}

class StoppedClockCommandTest : public DelayedCommandTest {
 protected:
  // The command's request waits in the socket of `host`, whose clocks stand still. The host stays frozen.
  auto call_during_pause(Node& host, auto start_command) {
    host.freeze();
    host.get_clock().set_drift(-999'999);
    paused_hosts_.push_back(&host);
    return run(start_command());
  }

  void take_over_during_pause(ErrorCode expected_code) {
    EXPECT_ERROR(call_during_pause(destination.get_node(), [this] { return start_takeover(); }),
                 expected_code);
  }

  void end_pause() {
    for (Node* host : paused_hosts_) {
      host->get_clock().set_drift(0);
      host->thaw();
    }
  }

 private:
  std::vector<Node*> paused_hosts_;
};

TEST_F(StoppedClockCommandTest, TakeoverOfASilentOwnerCompletes) {
  DiskClient client = attach_and_write();
  source.get_node().freeze();
  take_over_during_pause(ErrorCode::kPending);
  end_pause();
  expect_completed_takeover(client);
}

TEST_F(StoppedClockCommandTest, NextLeaderCompletesATakeover) {
  DiskClient client = attach_and_write();
  source.get_node().freeze();
  take_over_during_pause(ErrorCode::kPending);
  restart_controllers();
  end_pause();
  expect_completed_takeover(client);
}

TEST_F(StoppedClockCommandTest, RejectedTakeoverWithoutAControllerDisplacesNoOwner) {
  DiskClient client = attach_and_write();
  take_over_during_pause(ErrorCode::kFailedPrecondition);
  restart_controllers();
  topology.partition_nodes({&destination.get_node()}, controllers.get_nodes());
  end_pause();
  simulation.run_for(20s);
  expect_undisturbed_owner(client);
}

TEST_F(StoppedClockCommandTest, RejectedTakeoverDisplacesNoOwnerWhoseLeaseHasExpired) {
  DiskClient client = attach_and_write();
  take_over_during_pause(ErrorCode::kFailedPrecondition);
  source.get_node().freeze();
  simulation.run_for(5s);
  end_pause();
  simulation.run_for(2s);
  expect_undisturbed_owner(client);
}

TEST_F(StoppedClockCommandTest, AttachmentDoesNotFollowALaterDetachment) {
  attach_and_write();
  ASSERT_OK(run(call_with_name("DetachDisk", kDiskName)));
  const auto attach = [this] {
    return start_attach(kDiskName, destination.get_name(), v1::ATTACH_MODE_ACQUIRE);
  };
  EXPECT_ERROR(call_during_pause(destination.get_node(), attach), ErrorCode::kPending);
  ASSERT_OK(run(call_with_name("DetachDisk", kDiskName)));
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_SUPERSEDED);
  end_pause();
  simulation.run_for(20s);
  EXPECT_EQ(fetch_status(destination).groups_size(), 0);
}

TEST_F(StoppedClockCommandTest, StopCompletes) {
  const VmOracle& vm = create_vm(0, kIdleGuest);
  std::ignore = call_during_pause(source.get_node(), [&] { return call_with_name("StopVm", vm.name); });
  end_pause();
  EXPECT_EQ(wait_for_state("StopVm"), v1::COMMAND_STATE_SUCCEEDED);
  simulation.run_for(30s);
  EXPECT_EQ(fetch_status(source).groups_size(), 0);
  EXPECT_EQ(vm.get_boot_count(), 1);
}

TEST_F(StoppedClockCommandTest, StartBootsNoGuestAfterALaterStop) {
  const VmOracle& vm = create_vm(0, kIdleGuest);
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  cordon_other_hosts();
  std::ignore =
      call_during_pause(source.get_node(), [&] { return call_api("StartVm", make_start_request(vm)); });
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  EXPECT_EQ(wait_for_state("StartVm"), v1::COMMAND_STATE_SUPERSEDED);
  end_pause();
  simulation.run_for(30s);
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_EQ(fetch_status(source).groups_size(), 0);
}

TEST_F(StoppedClockCommandTest, StartOnAnotherHostBootsOneGuest) {
  const VmOracle& vm = create_vm(0, kIdleGuest);
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  std::ignore =
      call_during_pause(source.get_node(), [&] { return call_api("StartVm", make_start_request(vm)); });
  EXPECT_EQ(wait_for_state("StartVm"), v1::COMMAND_STATE_SUCCEEDED);
  end_pause();
  simulation.run_for(30s);
  EXPECT_EQ(vm.get_boot_count(), 2);
  EXPECT_EQ(fetch_status(source).groups_size(), 0);
  EXPECT_OK(get_verdict());
}

TEST_F(DelayedCommandTest, WallClockStepDoesNotExpireLaterCommands) {
  DiskClient client = attach_and_write();
  for (const Duration step : {Duration(24h), Duration(-48h)}) {
    destination.get_node().get_clock().step_wall_time(step);
    source.get_node().get_clock().step_wall_time(step);
    simulation.run_for(wire::kReportInterval + 100ms);
    EXPECT_OK(run(call_with_name("DetachDisk", kDiskName)));
    attach_disk(destination);
  }
}

class ClockStepTest : public DelayedCommandTest, public testing::WithParamInterface<int> {};

TEST_P(ClockStepTest, TakeoverSucceedsOrDisplacesNoOwner) {
  DiskClient client = attach_and_write();
  for (Node* server : storage.get_nodes()) {
    topology.set_link_options(*server, destination.get_node(), LinkOptions{.delay = 100ms});
  }
  get_operator_node().spawn([&](Runtime&) -> Task<> {
    co_await sleep_for(GetParam() * 1ms);
    destination.get_node().get_clock().step_wall_time(1h);
  });
  if (run(start_takeover())) {
    EXPECT_EQ(fetch_status(destination).groups_size(), 1);
  } else {
    expect_undisturbed_owner(client);
  }
}

INSTANTIATE_TEST_SUITE_P(DelayMs, ClockStepTest, testing::Range(2800, 4400, 200));

TEST_F(DelayedCommandTest, DetachThatWaitedInTheNetworkFlushesAndCompletes) {
  attach_and_write();
  set_request_delay(source, 8s);
  EXPECT_ERROR(run(call_with_name("DetachDisk", kDiskName)), ErrorCode::kPending);
  set_request_delay(source, std::nullopt);
  EXPECT_EQ(wait_for_state("DetachDisk"), v1::COMMAND_STATE_SUCCEEDED);
  DiskClient client = connect(attach_disk(source));
  expect_undisturbed_owner(client);
}

TEST_F(DelayedCommandTest, HostRefusesACloseOfAnEarlierGenerationOrForAnotherProcess) {
  DiskClient client = attach_and_write();
  const wire::HostStatus status = fetch_status(source);
  wire::CloseGroupRequest request;
  request.set_group_id(status.groups(0).group_id());
  request.set_discard_if_full(true);
  request.mutable_generation()->set_incarnation(status.incarnation());
  request.mutable_generation()->set_number(1);
  EXPECT_ERROR(run(call_host(source, wire::kCloseGroup, request)), ErrorCode::kStaleEpoch);
  request.mutable_generation()->set_incarnation(status.incarnation() + 1);
  request.mutable_generation()->set_number(UINT64_MAX);
  EXPECT_ERROR(run(call_host(source, wire::kCloseGroup, request)), ErrorCode::kStaleEpoch);
  expect_undisturbed_owner(client);
}

TEST_F(DelayedCommandTest, UnansweredStopOrDeletionCompletesWithoutAReboot) {
  for (const char* method_name : {"StopVm", "DeleteVm"}) {
    const VmOracle& vm = create_vm(0, kIdleGuest);
    topology.partition_nodes(controllers.get_nodes(), {&source.get_node()});
    EXPECT_ERROR(run(call_with_name(method_name, vm.name)), ErrorCode::kPending);
    EXPECT_EQ(wait_for_state(method_name), v1::COMMAND_STATE_PENDING);
    end_faults();
    EXPECT_EQ(wait_for_state(method_name), v1::COMMAND_STATE_SUCCEEDED);
    simulation.run_for(30s);
    EXPECT_EQ(fetch_status(source).groups_size(), 0);
    EXPECT_EQ(vm.get_boot_count(), 1);
  }
}

TEST_F(DelayedCommandTest, RejectedStopOrDeletionLeavesTheVmRunning) {
  const VmOracle& vm = create_vm(0, kIdleGuest);
  topology.partition_nodes(controllers.get_nodes(), {&source.get_node()});
  simulation.run_for(10s);
  EXPECT_ERROR(run(call_with_name("StopVm", vm.name)), ErrorCode::kFailedPrecondition);
  EXPECT_ERROR(run(call_with_name("DeleteVm", vm.name)), ErrorCode::kFailedPrecondition);
  end_faults();
  simulation.run_for(30s);
  EXPECT_TRUE(is_served_on(vm, source));
  EXPECT_EQ(vm.get_boot_count(), 1);
}

TEST_F(DelayedCommandTest, StartBesideAClockStepAndAGracefulRestartIsReportedTruly) {
  const VmOracle& vm = create_vm(0, kIdleGuest);
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  get_operator_node().spawn([&](Runtime&) -> Task<> {
    while (true) {
      const auto status = co_await call_host(source, wire::kGetHostStatus);
      if (!status->groups().empty() && status->groups(0).epoch() > 0) {
        break;
      }
    }
    source.get_node().get_clock().step_wall_time(10s);
    while (vm.get_boot_count() < 2) {
      co_await sleep_for(1ms);
    }
    co_await source.request_stop().wait();
    source.get_node().restart();
  });
  std::ignore = run(call_api("StartVm", make_start_request(vm)));
  simulation.run_for(30s);
  EXPECT_EQ(is_served_on(vm, source), wait_for_state("StartVm") == v1::COMMAND_STATE_SUCCEEDED);
}

TEST_F(DelayedCommandTest, UnansweredStartBootsOneGuest) {
  const VmOracle& vm = create_vm(0, kIdleGuest);
  ASSERT_OK(run(call_with_name("StopVm", vm.name)));
  cordon_other_hosts();
  for (Node* controller : controllers.get_nodes()) {
    topology.block_link(*controller, source.get_node());
  }
  EXPECT_ERROR(run(call_api("StartVm", make_start_request(vm))), ErrorCode::kPending);
  end_faults();
  EXPECT_EQ(wait_for_state("StartVm"), v1::COMMAND_STATE_SUCCEEDED);
  simulation.run_for(30s);
  EXPECT_EQ(vm.get_boot_count(), 2);
}

}  // namespace
}  // namespace handoff::sim
