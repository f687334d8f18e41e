// A stored report of a damaged shard may be older than the shard's rebuild.

#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class StaleDamageTest : public RepairTest {
 protected:
  StaleDamageTest() : RepairTest(3) {}
};

TEST_F(StaleDamageTest, TakeoverWaitsForAnAbsentMemberWhoseShardWasRebuilt) {
  const Indexes members = list_members("data");
  Node& rolled_back = storage.get_node(members[0]);
  Node& rebuilt = storage.get_node(members[1]);
  rebuilt.kill();
  ASSERT_OK(rebuilt.get_disk().corrupt_byte(get_shard_path(members[1]) + "/index/entries", 0));
  rebuilt.restart();
  simulation.run_for(3s);

  storage.get_node(members[2]).kill();
  const DiskSnapshot snapshot = rolled_back.get_disk().take_snapshot();
  write_block('b');
  hosts[0].get_node().cut_power();
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  rolled_back.get_disk().restore_snapshot(snapshot);
  for (Node* node : storage.get_nodes()) {
    if (node != &rebuilt) {
      node->restart();
    }
  }
  simulation.run_for(15s);
  const std::string takeover = "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER";
  EXPECT_FALSE(try_call("AttachDisk", takeover).has_value()) << "the takeover accepted older data";

  rebuilt.restart();
  simulation.run_for(1min);
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

}  // namespace
}  // namespace handoff::sim
