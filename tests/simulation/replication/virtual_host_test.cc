// The heartbeats with which a virtual host confirms its lease for each request.

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

Task<Result<>> confirm_request(OwnershipGroup& group) {
  co_return co_await group.wait_for_lease_confirmation(group.start_lease_confirmation().value());
}

class VirtualHostTest : public AttachedGroupTest {
 protected:
  VirtualHostTest() {
    first_host.platform = wire::PLATFORM_VIRTUAL;
    first_host.restart_process();
  }

  void take_over_during_pause() {
    first_host.node.freeze();
    first_host.node.get_clock().set_drift(-999'999);
    ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
    first_host.node.get_clock().set_drift(0);
    first_host.node.thaw();
  }
  uint64_t get_request_count() const { return first_host.pool->get_counters().request_count; }
};

TEST_F(VirtualHostTest, OwnerWhoseClocksAllStoppedConfirmsNoRequest) {
  take_over_during_pause();

  ASSERT_TRUE(first_host.can_serve());
  EXPECT_ERROR(first_host.run(confirm_request(*first_host.group)), ErrorCode::kNotOwner);
}

TEST_F(VirtualHostTest, AnswerToAHeartbeatFromBeforeThePauseConfirmsNoLaterRequest) {
  const uint64_t request_count = get_request_count();
  first_host.start(confirm_request(*first_host.group));
  ASSERT_TRUE(simulation.run_until([&] { return get_request_count() == request_count + 3; }, 1ms));
  take_over_during_pause();

  const uint64_t sequence =
      first_host.node.call([&] { return first_host.group->start_lease_confirmation().value(); });
  EXPECT_ERROR(first_host.run(first_host.group->wait_for_lease_confirmation(sequence)), ErrorCode::kNotOwner);
}

TEST_F(VirtualHostTest, RetainedLeaseConfirmsNoRequest) {
  ASSERT_OK(prepare_handoff(first_host, second_host));
  simulation.get_topology().isolate_node(first_host.node);
  first_host.start(first_host.group->get_source().abort_release());
  const Future<Result<>> request = first_host.start(confirm_request(*first_host.group));
  EXPECT_FALSE(simulation.run_until([&] { return request.is_ready(); }, 1s));
  ASSERT_TRUE(first_host.can_serve());

  heal_and_drop_traffic(first_host);
  EXPECT_OK(first_host.run(request.wait(), 2s));
}

TEST_F(VirtualHostTest, OneServerConfirmsNothing) {
  partition_servers(first_host, {2});
  EXPECT_OK(first_host.run(confirm_request(*first_host.group), 10ms));

  partition_servers(first_host, {1});
  const Future<Result<>> request = first_host.start(confirm_request(*first_host.group));
  EXPECT_FALSE(simulation.run_until([&] { return request.is_ready(); }, 10s));
  heal_and_drop_traffic(first_host);
  EXPECT_OK(first_host.run(request.wait(), 2s));
}

TEST_F(VirtualHostTest, OneRoundServesAllWaitingRequests) {
  const uint64_t request_count = get_request_count();
  std::vector<Future<Result<>>> requests;
  for (int index = 0; index < 100; ++index) {
    requests.push_back(first_host.start(confirm_request(*first_host.group)));
    simulation.run_for(100ns);
  }

  for (const Future<Result<>>& request : requests) {
    EXPECT_OK(first_host.run(request.wait(), 10ms));
  }
  // The round of the first request, and one for all that arrived during it.
  EXPECT_EQ(get_request_count() - request_count, 2 * 3);
}

TEST_F(VirtualHostTest, LeaseIsRenewedDuringContinuousRequests) {
  const Duration end_time = simulation.get_elapsed_time() + 2 * wire::kLeaseDuration;
  for (sim::Node* server : storage.get_nodes()) {
    simulation.get_topology().set_link_options(first_host.node, *server, sim::LinkOptions{.delay = 5ms});
  }
  while (simulation.get_elapsed_time() < end_time) {
    ASSERT_OK(first_host.run(confirm_request(*first_host.group), 30ms));
  }
}

TEST_F(VirtualHostTest, PhysicalHostSendsNothingForARequest) {
  ASSERT_OK(complete_handoff(first_host, second_host));

  EXPECT_EQ(second_host.node.call([&] { return second_host.group->start_lease_confirmation(); }),
            std::nullopt);
}

}  // namespace
}  // namespace handoff::replication
