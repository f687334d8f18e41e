// The controller erases the oldest records of each history, and a new leader has the same ones.

#include "controller/drain/drain_scheduler.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

TEST(HistoryLimitTest, KeepsTheLatestDrainsMigrationsAndAuditEvents) {
  constexpr uint64_t kKeptRecordCount = 10;
  TestFleet fleet({.controller = {.max_finished_migration_count = kKeptRecordCount,
                                  .max_audit_event_count = kKeptRecordCount}});
  VmOracle& vm = fleet.create_vm(0, kIdleGuest);
  std::vector<uint64_t> drain_ids;
  while (drain_ids.size() < controller::kMaxFinishedDrainCount + 5) {
    v1::DrainRequest request;
    request.add_hosts(vm.last_host_name);
    ASSERT_OK_AND_ASSIGN(auto drain, fleet.run(fleet.call_api<v1::Drain>("StartDrain", request)));
    v1::OperationRequest wait_request;
    wait_request.set_id(drain_ids.emplace_back(drain.id()));
    wait_request.set_wait_ns(Duration(10s).count());
    ASSERT_OK_AND_ASSIGN(drain, fleet.run(fleet.call_api<v1::Drain>("GetDrain", wait_request)));
    ASSERT_EQ(drain.state(), v1::DRAIN_STATE_COMPLETED);
    ASSERT_OK(fleet.run(fleet.call_with_name("UncordonHost", request.hosts(0))));
  }

  for (const bool has_restarted : {false, true}) {
    SCOPED_TRACE(testing::Message() << "has_restarted=" << has_restarted);
    ASSERT_OK_AND_ASSIGN(const auto drains, fleet.run(fleet.call_api<v1::DrainList>("ListDrains")));
    std::vector<uint64_t> listed_ids;
    std::ranges::transform(drains.drains(), std::back_inserter(listed_ids), &v1::Drain::id);
    EXPECT_THAT(listed_ids, testing::UnorderedElementsAreArray(
                                std::span(drain_ids).last(controller::kMaxFinishedDrainCount)));
    ASSERT_OK_AND_ASSIGN(const auto migrations,
                         fleet.run(fleet.call_api<v1::MigrationList>("ListMigrations")));
    EXPECT_THAT(migrations.migrations(), testing::SizeIs(kKeptRecordCount));
    ASSERT_OK_AND_ASSIGN(const auto events, fleet.run(fleet.call_api<v1::AuditEventList>("ListAuditEvents")));
    EXPECT_THAT(events.events(), testing::SizeIs(kKeptRecordCount));
    std::ranges::for_each(fleet.controllers.get_nodes(), &Node::restart);
    fleet.simulation.run_for(15s);
  }
  EXPECT_OK(check_recovery(fleet));
}

}  // namespace
}  // namespace handoff::sim
