#include "storage_client/shard_client.h"
#include "tests/simulation/replication/replication_cluster.h"
#include "tests/support/simulator/network/socket_table.h"

namespace handoff::replication {
namespace {

TEST(ConnectionTest, OpeningGroupClosesOnlyConnectionsThatNoReplicaUses) {
  ReplicationCluster cluster(1, {.server_count = 6, .shard_count = 1});
  Host& host = cluster.first_host;
  wire::GroupLayout other_layout;
  *other_layout.mutable_ownership_log() = cluster.storage.create_log({3, 4, 5});
  const auto count_sockets_after_open = [&](Duration delay) {
    cluster.simulation.run_for(delay);
    host.node.call([&] { const OwnershipGroup unconnected_group(*host.pool, other_layout); });
    return host.node.get_sockets().get_socket_count();
  };

  ASSERT_OK(cluster.acquire_group(host));
  ASSERT_OK(host.write_block(0, 1));
  ASSERT_OK(host.run(host.group->detach_disks()));
  EXPECT_EQ(count_sockets_after_open(2min), 3 * storage_client::kChannelCount);
  host.node.call([&] { host.group.reset(); });
  EXPECT_EQ(count_sockets_after_open(2min), 0);

  ASSERT_OK(cluster.acquire_group(host));
  EXPECT_EQ(host.read_block(0), 1);
}

}  // namespace
}  // namespace handoff::replication
