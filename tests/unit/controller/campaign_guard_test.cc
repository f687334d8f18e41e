#include <gmock/gmock.h>

#include "base/io/combinators.h"
#include "controller/metadata/leader_election.h"
#include "tests/support/controller/memory_metadata_store.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::controller {
namespace {

// A controller of version 0.2 is registered, and nobody leads.
class CampaignGuardTest : public testing::Test {
 protected:
  CampaignGuardTest() { put_key("/handoff/controllers/old", old_lease_id); }

  void put_key(const std::string& key, int64_t lease_id) {
    ASSERT_OK(simulation.run(store.commit({"/absent", std::nullopt, {{key, "value", lease_id}}})));
  }

  Result<> campaign(const std::string& name) {
    LeaderElection election(store, name, name + ":1");
    return simulation.run(run_with_timeout(election.acquire_leadership(true), 1min, "the campaign"));
  }

  sim::Simulation simulation;
  sim::MemoryMetadataStore store{simulation};
  int64_t old_lease_id = simulation.run(store.grant_lease(1h)).value();
};

TEST_F(CampaignGuardTest, NewControllerLeadsOnlyOnceTheOldOneHasStopped) {
  EXPECT_ERROR(campaign("new"), ErrorCode::kTimeout);
  ASSERT_OK(simulation.run(store.revoke_lease(old_lease_id)));
  EXPECT_OK(campaign("new"));
}

TEST_F(CampaignGuardTest, UpgradedControllerDoesNotWaitForItsOwnEarlierRegistration) {
  EXPECT_OK(campaign("old"));
}

TEST_F(CampaignGuardTest, OldControllerBlocksNothingOnceThereIsACatalog) {
  put_key("/handoff/catalog", 0);
  EXPECT_OK(campaign("new"));
}

}  // namespace
}  // namespace handoff::controller
