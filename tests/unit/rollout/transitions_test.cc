#include "tests/unit/rollout/transitions_test.h"

namespace handoff::rollout {
namespace {

TEST_F(TransitionsTest, RetriesTakeSlotsAndCordonedHostsComeFirst) {
  add_hosts(2, v1::ROLLOUT_HOST_STATE_FAILED, true);
  add_hosts(1, v1::ROLLOUT_HOST_STATE_FAILED);
  rollout.set_command("true");
  retry_hosts({"host-0", "host-1", "host-2"});
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("failed", "failed", "draining"));
  run_to_end();
  EXPECT_TRUE(is_completed(rollout));
}

TEST_F(TransitionsTest, FailedRetryKeepsTheOtherHostsInService) {
  add_hosts(3, v1::ROLLOUT_HOST_STATE_FAILED, true);
  rollout.set_command("false");
  retry_hosts({"host-0", "host-1", "host-2"});
  run_to_end();
  EXPECT_EQ(controller.drains.size(), 1);
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("exited with code 1"));
  EXPECT_TRUE(rollout.hosts(2).has_soaked());
  EXPECT_THAT(rollout.hosts(2).reason(), HasSubstr("other hosts have failed"));
}

TEST_F(TransitionsTest, RetryWaitsForCapacityUntilItIsSkippedOrCancelled) {
  add_hosts(3, v1::ROLLOUT_HOST_STATE_FAILED, true);
  add_hosts(2, v1::ROLLOUT_HOST_STATE_DONE);
  rollout.set_wave_size(3);
  controller.lacks_capacity = true;
  retry_hosts({"host-0", "host-1", "host-2"});
  run_steps(5);
  ASSERT_THAT(list_states(), ElementsAre("draining", "failed", "failed", "done", "done"));
  EXPECT_THAT(rollout.reason(), HasSubstr("host-1 waits for capacity"));
  require_success(prepare_resumption(rollout, {.skipped_hosts = {"host-1"}}));
  rollout.set_is_cancelled(true);
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("failed", "skipped", "failed", "done", "done"));
  EXPECT_TRUE(is_closed(rollout));
}

TEST_F(TransitionsTest, EndTimeCancelsOnlyTheRolloutsOwnDrain) {
  add_hosts(2, v1::ROLLOUT_HOST_STATE_DRAINING);
  run_steps(2);
  controller.drains.at(0).mutable_request()->clear_rollout();
  rollout.set_is_expired(true);
  run_steps(3);
  EXPECT_THAT(list_states(), ElementsAre("pending", "pending"));
  EXPECT_EQ(controller.drains.at(0).state(), v1::DRAIN_STATE_RUNNING);
  EXPECT_EQ(controller.drains.at(1).state(), v1::DRAIN_STATE_CANCELLED);
}

TEST_F(TransitionsTest, ReadOnlyCatalogDoesNotBlockADrainedHost) {
  add_hosts(1, v1::ROLLOUT_HOST_STATE_DRAINING);
  rollout.set_command("true");
  run_steps(1);
  controller.completes_drains = true;
  v1::Host& status = controller.hosts.at("host-0");
  const v1::Host fresh_status = status;
  status.set_is_fresh(false);
  status.set_is_safe_to_reboot(false);
  status.set_reason("its status was not requested, because the catalog is read-only: no quorum");
  EXPECT_FALSE(run_step());
  EXPECT_THAT(list_states(), ElementsAre("draining"));
  status = fresh_status;
  run_to_end();
  EXPECT_TRUE(is_completed(rollout));
}

TEST_F(TransitionsTest, DeletedHostHoldsNoSlot) {
  add_hosts(2, v1::ROLLOUT_HOST_STATE_PENDING);
  controller.hosts.erase("host-0");
  run_steps(5);
  EXPECT_THAT(list_states(), ElementsAre("blocked", "draining"));
}

TEST_F(TransitionsTest, ExitCode124IsNotATimeout) {
  add_hosts(1, v1::ROLLOUT_HOST_STATE_DRAINING);
  rollout.set_command("exit 124");
  run_to_end();
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("exited with code 124"));
  rollout.set_command("trap 'exit 124' TERM; sleep 600");
  rollout.set_command_timeout_ns(Duration(100ms).count());
  retry_hosts({"host-0"});
  run_to_end();
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("timed out after"));
}

TEST_F(TransitionsTest, CanaryThatIsDrainedDuringItsSoakDoesNotWidenTheWave) {
  add_soaking_canary();
  add_vm("host-0");
  run_steps(3);
  controller.hosts["host-0"].set_is_cordoned(true);
  controller.vms[0].set_host("host-2");
  run_steps(30);
  EXPECT_THAT(list_states(), ElementsAre("done", "draining", "pending"));
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("only a part of its soak"));
}

TEST_F(TransitionsTest, TimeWithoutAVmDoesNotCountOnceAVmReturns) {
  add_soaking_canary();
  add_vm("host-0");
  run_steps(3);
  controller.hosts["host-0"].set_is_cordoned(true);
  controller.vms[0].set_host("host-2");
  run_steps(15);
  controller.hosts["host-0"].set_is_cordoned(false);
  run_steps(10);
  EXPECT_THAT(list_states(), ElementsAre("soaking", "pending", "pending"));
  run_steps(15);
  EXPECT_THAT(list_states(), ElementsAre("done", "draining", "draining"));
}

TEST_F(TransitionsTest, HostWhoseOnlyVmHadPanickedReceivesAnother) {
  add_soaking_canary();
  add_vm("host-0", v1::VM_STATE_PANICKED);
  add_vm("host-2");
  run_steps(30);
  EXPECT_THAT(list_states(), ElementsAre("done", "draining", "draining"));
}

TEST_F(TransitionsTest, HostThatHaltsItsGuestsReceivesOnlyOneAndFails) {
  add_soaking_canary();
  add_vm("host-0", v1::VM_STATE_PAUSED);
  add_vm("host-2");
  add_vm("host-2");
  controller.state_after_migration = v1::VM_STATE_PAUSED;
  run_steps(70);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending", "pending"));
  EXPECT_EQ(std::ranges::count(controller.vms, "host-2", &v1::Vm::host), 1);
}

class BridgeGateTest : public TransitionsTest {
 protected:
  // host-0 is about to run its command, and host-1 has a small VM without a network and one on br0.
  BridgeGateTest() {
    add_hosts(1, v1::ROLLOUT_HOST_STATE_DRAINING);
    add_hosts(1, v1::ROLLOUT_HOST_STATE_PENDING);
    controller.completes_drains = true;
    rollout.set_command("true");
    rollout.set_soak_duration_ns(Duration(5s).count());
    add_vm("host-1");
    add_vm("host-1");
    controller.vms[0].mutable_spec()->mutable_qemu();
    controller.vms[1].mutable_spec()->set_memory_bytes(1 << 30);
    controller.vms[1].mutable_spec()->mutable_qemu()->add_network_devices()->set_bridge("br0");
  }

  wire::BridgeList& get_bridges() {
    return *controller.hosts["host-0"].mutable_qemu()->mutable_bridge_list();
  }

  void run_command() {
    do {
      run_steps(1, 1ms);
      std::this_thread::sleep_for(10ms);
    } while (list_states()[0] == "draining" || list_states()[0] == "executing");
    EXPECT_EQ(list_states()[0], "waiting_for_health");
  }
};

TEST_F(BridgeGateTest, SoakTestsAGuestWithANetworkAndIgnoresAnUnusedBridge) {
  get_bridges().add_bridges()->set_name("br0");
  get_bridges().add_bridges()->set_name("unused");
  run_command();
  get_bridges().mutable_bridges()->RemoveLast();
  run_steps(12);
  EXPECT_EQ(list_states()[0], "done");
  EXPECT_EQ(controller.vms[1].host(), "host-0");

  get_bridges().clear_bridges();
  run_steps(1);
  EXPECT_EQ(list_states()[0], "unhealthy");
}

TEST_F(BridgeGateTest, HostThatLosesABridgeFailsInEachAttemptAlthoughItRunsAVm) {
  get_bridges().add_bridges()->set_name("br0");
  for (int attempt = 0; attempt < 2; ++attempt) {
    run_command();
    get_bridges().mutable_bridges(0)->set_helper_error("access denied");
    controller.vms[0].set_host("host-0");
    run_steps(30);
    EXPECT_THAT(list_states(), ElementsAre("failed", "pending"));
    EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("access denied"));
    retry_hosts({"host-0"});
  }
}

TEST_F(BridgeGateTest, HostThatNeverHadTheBridgeIsOfferedNoGuestThatNeedsIt) {
  get_bridges();
  run_command();
  run_steps(12);
  EXPECT_EQ(list_states()[0], "done");
  EXPECT_EQ(controller.vms[1].host(), "host-1");
}

TEST_F(BridgeGateTest, HostThatReportedNoBridgesMustServeItsFormerGuests) {
  controller.drain_migrations.add_migrations()->set_vm(controller.vms[1].name());
  run_command();
  get_bridges();
  run_steps(30);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending"));
  EXPECT_THAT(rollout.hosts(0).reason(), HasSubstr("there is no bridge"));
}

TEST_F(BridgeGateTest, SoakStartsOnlyWhenTheUplinkForwards) {
  wire::Bridge& bridge = *get_bridges().add_bridges();
  bridge.set_name("br0");
  run_command();
  bridge.set_error("its uplink waits");
  bridge.set_is_pending(true);
  run_steps(40);
  EXPECT_EQ(list_states()[0], "waiting_for_health");
  bridge.clear_error();
  run_steps(12);
  EXPECT_EQ(list_states()[0], "done");
}

TEST_F(TransitionsTest, DisconnectedGuestFailsASoakingHostBesideARunningOne) {
  add_soaking_canary();
  add_vm("host-0");
  add_vm("host-0", v1::VM_STATE_DISCONNECTED);
  run_steps(70);
  EXPECT_THAT(list_states(), ElementsAre("failed", "pending", "pending"));
}

}  // namespace
}  // namespace handoff::rollout
