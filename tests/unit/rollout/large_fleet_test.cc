#include "tests/unit/rollout/transitions_test.h"

namespace handoff::rollout {
namespace {

using LargeFleetTest = TransitionsTest;

TEST_F(LargeFleetTest, OnlyALargeWaveQuadruplesAndEachStartsWithOneHost) {
  add_hosts(1, v1::ROLLOUT_HOST_STATE_PENDING);
  rollout.set_wave_size(200);
  EXPECT_EQ(get_slot_count(rollout), 1);
  add_hosts(5, v1::ROLLOUT_HOST_STATE_DONE, true);
  EXPECT_EQ(get_slot_count(rollout), 16);
  rollout.set_wave_size(64);
  EXPECT_EQ(get_slot_count(rollout), 6);
}

TEST_F(LargeFleetTest, OnePlanAdmitsAWave) {
  add_hosts(100, v1::ROLLOUT_HOST_STATE_DONE, true);
  add_hosts(150, v1::ROLLOUT_HOST_STATE_PENDING);
  rollout.set_wave_size(100);
  run_steps(1);
  EXPECT_EQ(count_hosts(rollout, v1::ROLLOUT_HOST_STATE_DRAINING), 100);
  EXPECT_EQ(controller.plan_count, 1);
}

TEST_F(LargeFleetTest, AdmitsExactlyTheHostsThatFit) {
  add_hosts(100, v1::ROLLOUT_HOST_STATE_DONE, true);
  add_hosts(150, v1::ROLLOUT_HOST_STATE_PENDING);
  rollout.set_wave_size(100);
  controller.max_drained_host_count = 77;
  run_steps(1);
  EXPECT_EQ(count_hosts(rollout, v1::ROLLOUT_HOST_STATE_DRAINING), 77);
  EXPECT_THAT(rollout.reason(), HasSubstr("host-177 waits for capacity"));
  EXPECT_LE(controller.plan_count, 14);
}

TEST_F(LargeFleetTest, HostsThatLackedCapacityAreDrainedTogetherOnceAndThenAlone) {
  add_hosts(5, v1::ROLLOUT_HOST_STATE_DONE, true);
  add_hosts(3, v1::ROLLOUT_HOST_STATE_PENDING);
  rollout.set_wave_size(5);
  for (int index = 5; index < 8; ++index) {
    v1::RolloutHost& host = *rollout.mutable_hosts(index);
    host.set_is_deferred(true);
    host.set_attempt_count(index < 7 ? 1 : 2);
    host.set_reason("vm large: no destination host has capacity");
  }
  run_steps(1);
  EXPECT_EQ(count_hosts(rollout, v1::ROLLOUT_HOST_STATE_DRAINING), 2);
  EXPECT_EQ(rollout.reason(), "host-7 is drained alone");
}

TEST_F(LargeFleetTest, ASoakListsTheVmsOfFewHosts) {
  add_hosts(1, v1::ROLLOUT_HOST_STATE_SOAKING);
  add_hosts(200, v1::ROLLOUT_HOST_STATE_PENDING);
  for (int index = 0; index < 1000; ++index) {
    add_vm(fmt::format("host-{}", 1 + index % 200));
  }
  rollout.set_soak_duration_ns(Duration(5s).count());
  run_steps(8);
  EXPECT_EQ(list_states()[0], "done");
  EXPECT_FALSE(rollout.hosts(0).is_untested());
  EXPECT_LT(controller.listed_vm_count, 100);
}

}  // namespace
}  // namespace handoff::rollout
