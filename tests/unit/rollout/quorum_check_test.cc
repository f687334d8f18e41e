#include "cli/rollout/quorum_check.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <fstream>
#include <future>

#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::rollout {
namespace {

using test::require_success;
using testing::ElementsAre;
using testing::IsEmpty;

// Returns the daemons on the machine of a host at `host_address`, in a cluster with four storage servers.
std::vector<std::string> list_colocated_nodes(const std::string& host_address,
                                              const std::string& interface_address = "") {
  const auto client = require_success(client::ApiClient::create({.controller_addresses = {"127.0.0.1:1"}}));
  const std::string output_directory;
  v1::Rollout rollout;
  Observations observations;
  RolloutStep step{*client, output_directory, rollout, observations, 0s};
  step.storage_servers.emplace();
  step.cluster_status.emplace();
  for (const std::string name : {"near", "far", "localhost", "127.0.0.1"}) {
    v1::Node& node = *step.cluster_status->add_nodes();
    node.set_role("storage");
    node.set_name(name);
    node.set_address(name + ":7402");
    node.set_state(v1::NODE_STATE_UP);
  }
  v1::Host status;
  status.set_address(host_address);
  // Every machine has this address on a bridge.
  status.add_machine_addresses("192.168.122.1");
  status.add_machine_addresses(interface_address);
  v1::RolloutHost host;
  require_success(record_machine(step, status, host));
  return {host.colocated_nodes().begin(), host.colocated_nodes().end()};
}

TEST(QuorumCheckTest, NameThatResolvesToLoopbackIsTheRolloutsMachine) {
  const test::TemporaryDirectory directory;
  const std::string hosts_path = directory.get_path() + "/hosts";
  std::ofstream(hosts_path) << "127.0.0.1 localhost\n127.0.1.1 near\n127.0.1.2 alias\n192.0.2.2 far\n";
  // The namespaces end with their thread.
  std::async(std::launch::async, [&] {
    if (unshare(CLONE_NEWNS | CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "cannot create a mount and a network namespace";
    }
    const std::string command = fmt::format(
        "mount --make-rprivate / && mount --bind {} /etc/hosts && ip address add 192.0.2.1 dev lo && "
        "ip address add 192.168.122.1 dev lo",
        hosts_path);
    ASSERT_EQ(std::system(command.c_str()), 0);
    EXPECT_THAT(list_colocated_nodes("192.0.2.1:7401"), ElementsAre("storage/near"));
    EXPECT_THAT(list_colocated_nodes("192.0.2.2:7401"), ElementsAre("storage/far"));
    EXPECT_THAT(list_colocated_nodes("192.0.2.3:7401"), IsEmpty());
    EXPECT_THAT(list_colocated_nodes("alias:7401"), ElementsAre("storage/near"));
    EXPECT_THAT(list_colocated_nodes("192.0.2.3:7401", "192.0.2.1"), ElementsAre("storage/near"));
  }).get();
}

}  // namespace
}  // namespace handoff::rollout
