#include "tools/bench/faults/node_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace handoff::bench {
namespace {

TEST(NodeSelectionTest, EtcdMembersOnTheMinoritySideOfAPartitionHaveNoQuorum) {
  Fleet fleet;
  fleet.node_counts[cluster::NodeRole::kEtcd] = 3;
  const NodeNames zone{"controller-0", "etcd-0"};
  const NodeNames other_zones{"controller-1", "controller-2", "etcd-1", "etcd-2"};
  EXPECT_THAT(list_etcd_members_without_quorum(fleet, zone, other_zones), testing::ElementsAre("etcd-0"));
  EXPECT_THAT(list_etcd_members_without_quorum(fleet, other_zones, zone), testing::ElementsAre("etcd-0"));
  EXPECT_THAT(list_etcd_members_without_quorum(fleet, zone, {"etcd-1"}), testing::IsEmpty());
  EXPECT_THAT(list_etcd_members_without_quorum(fleet, {"controller-0"}, {"etcd-0", "etcd-1", "etcd-2"}),
              testing::IsEmpty());
}

}  // namespace
}  // namespace handoff::bench
