#pragma once

#include "controller/metadata/leader_election.h"
#include "controller/state/inventory.h"
#include "tests/support/controller/memory_metadata_store.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::controller {

// An elected leader named "a" with an empty inventory. Nothing commits the writer's mutations.
class LeaderFixture : public testing::Test {
 protected:
  LeaderFixture() { EXPECT_OK(simulation.run(election.acquire_leadership(false))); }

  sim::Simulation simulation;
  sim::MemoryMetadataStore store{simulation};
  LeaderElection election{store, "a", "a:1"};
  MetadataWriter writer;
  Inventory inventory{writer};
};

}  // namespace handoff::controller
