#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using testing::Each;
using testing::HasSubstr;

class RebootCheckTest : public ControllerTest {
 protected:
  v1::StorageRebootCheck check_reboot(const std::string& name) {
    return call<v1::StorageRebootCheck>("CheckStorageReboot", "names: '" + name + "'");
  }
};

TEST_F(RebootCheckTest, RefusesAServerThatAHostNeedsBecauseItCannotReachAnother) {
  create_vm("idle", "host-0");
  Topology& topology = simulation.get_topology();
  topology.partition_nodes({&hosts[1].get_node()}, {&storage.get_node(2)});
  simulation.run_for(10s);
  EXPECT_TRUE(check_reboot("storage-0").is_safe()) << "host-1 uses no log";

  Node* const host = &hosts[0].get_node();
  Node* const server = &storage.get_node(2);
  for (const auto& [source, destination] : {std::pair(host, server), {server, host}}) {
    topology.block_link(*source, *destination);
    const v1::StorageRebootCheck check = check_reboot("storage-0");
    EXPECT_FALSE(check.is_safe());
    EXPECT_EQ(check.blocking_log_count(), check.reasons_size());
    EXPECT_THAT(check.reasons(), Each(HasSubstr("host host-0 cannot reach storage-2")));
    EXPECT_TRUE(check_reboot("storage-2").is_safe());
    topology.unblock_link(*source, *destination);
    EXPECT_TRUE(wait_until([&] { return check_reboot("storage-0").is_safe(); }));
  }
}

TEST_F(RebootCheckTest, RefusesWhileAHostWithAVmDoesNotAnswer) {
  create_vm("vm", "host-0");
  call("CreateDisk", "name: 'disk' size: 4096");
  call("AttachDisk", "name: 'disk' host: 'host-0'");
  hosts[0].get_node().kill();
  const v1::StorageRebootCheck check = check_reboot("storage-0");
  ASSERT_FALSE(check.is_safe());
  EXPECT_THAT(check.reasons(0), HasSubstr("unknown which servers"));
  EXPECT_TRUE(wait_until([&] { return check_reboot("storage-0").is_safe(); }, 3min));
}

}  // namespace
}  // namespace handoff::sim
