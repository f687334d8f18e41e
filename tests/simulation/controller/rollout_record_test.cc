#include "controller/state/record_keys.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

class RolloutRecordTest : public ControllerTest {
 protected:
  static v1::Rollout make_rollout(int host_count) {
    v1::Rollout rollout;
    rollout.set_name("night");
    for (int index = 0; index < host_count; ++index) {
      rollout.add_hosts()->set_name(fmt::format("host-{}", index));
    }
    return rollout;
  }

  static void set_reasons(v1::Rollout& rollout, const std::string& reason) {
    for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
      host.set_reason(reason);
    }
  }

  Task<Result<v1::Rollout>> start_put(const v1::Rollout& rollout) {
    v1::PutRolloutRequest request;
    *request.mutable_rollout() = rollout;
    return controllers.call_unary<v1::Rollout>("PutRollout", request);
  }
  v1::Rollout put_rollout(const v1::Rollout& rollout) {
    return get_value(simulation.run(start_put(rollout)));
  }
  v1::Rollout get_rollout() { return call<v1::Rollout>("GetRollout", "name: 'night'"); }

  size_t count_host_records() {
    return std::ranges::count_if(controllers.get_store().create_backup(), [](const auto& entry) {
      return entry.first.starts_with(controller::format_key_prefix<stored::RolloutHost>());
    });
  }
};

TEST_F(RolloutRecordTest, StoresMoreThanOneMebibyteAndWritesOnlyChangedHosts) {
  v1::Rollout rollout = make_rollout(5000);
  set_reasons(rollout, std::string(300, 'x'));
  rollout = put_rollout(rollout);
  const uint64_t written_bytes = controllers.get_store().get_written_bytes();
  rollout.mutable_hosts(4321)->set_state(v1::ROLLOUT_HOST_STATE_DONE);
  rollout = put_rollout(rollout);
  EXPECT_LT(controllers.get_store().get_written_bytes() - written_bytes, 8 * kKiB);
  restart_leader();
  EXPECT_TRUE(get_rollout().SerializeAsString() == rollout.SerializeAsString());
  EXPECT_EQ(count_host_records(), 5000);

  rollout.add_hosts()->set_name("other");
  EXPECT_ERROR(simulation.run(start_put(rollout)), ErrorCode::kInvalidArgument);
  call("DeleteRollout", "name: 'night'");
  EXPECT_EQ(count_host_records(), 0);
}

TEST_F(RolloutRecordTest, AFailoverAtAnyTransactionKeepsAllOfAChangeOrNone) {
  constexpr int kHostCount = 400;
  v1::Rollout rollout = put_rollout(make_rollout(kHostCount));
  std::set<bool> outcomes;
  for (Duration delay = 0s; delay < 40ms; delay += 1ms) {
    v1::Rollout next = rollout;
    set_reasons(next, std::to_string(delay / 1ms));
    simulation.get_default_node().spawn(
        [this, next](Runtime&) -> Task<> { std::ignore = co_await start_put(next); });
    simulation.run_for(delay);
    restart_leader();
    controllers.wait_for_catalog();
    // This write would commit the remains of the interrupted one.
    const v1::Rollout loaded = put_rollout(get_rollout());
    restart_leader();
    controllers.wait_for_catalog();
    const bool is_changed = loaded.revision() == rollout.revision() + 2;
    const std::string expected_reason = (is_changed ? next : rollout).hosts(0).reason();
    rollout = get_rollout();
    ASSERT_EQ(std::ranges::count(rollout.hosts(), expected_reason, &v1::RolloutHost::reason), kHostCount);
    ASSERT_EQ(count_host_records(), kHostCount);
    outcomes.insert(is_changed);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(RolloutRecordTest, ContinuesARecordOfVersion02) {
  v1::Rollout rollout = make_rollout(300);
  rollout.set_revision(7);
  rollout.mutable_hosts(1)->set_state(v1::ROLLOUT_HOST_STATE_EXECUTING);
  controllers.commit_records({{controller::format_key(rollout), rollout.SerializeAsString()}});
  EXPECT_EQ(get_rollout().SerializeAsString(), rollout.SerializeAsString());
  EXPECT_TRUE(get_host("host-1").is_cordoned());
  rollout.mutable_hosts(1)->set_state(v1::ROLLOUT_HOST_STATE_DONE);
  rollout = put_rollout(rollout);
  restart_leader();
  EXPECT_EQ(get_rollout().SerializeAsString(), rollout.SerializeAsString());
  EXPECT_FALSE(get_host("host-1").is_cordoned());
}

TEST_F(RolloutRecordTest, ARunningDrainPrefersTheHostThatHasJustBecomeDone) {
  create_vms("host-0", 4);
  guests.precopy_duration = 2s;
  v1::Rollout rollout = make_rollout(4);
  rollout.mutable_hosts(0)->set_state(v1::ROLLOUT_HOST_STATE_DRAINING);
  rollout.mutable_hosts(1)->set_state(v1::ROLLOUT_HOST_STATE_EXECUTING);
  rollout = put_rollout(rollout);
  const DrainId drain_id(
      call<v1::Drain>("StartDrain", "hosts: 'host-0' rollout: 'night' max_per_source: 1").id());
  simulation.run_for(1s);
  rollout.mutable_hosts(1)->set_state(v1::ROLLOUT_HOST_STATE_DONE);
  put_rollout(rollout);
  EXPECT_EQ(wait_for_drain(drain_id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(get_host("host-3").vm_count(), 1);
  EXPECT_EQ(get_host("host-1").vm_count(), 3);
}

}  // namespace
}  // namespace handoff::sim
