#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

using InventoryTest = LeaderFixture;

// AddressSanitizer reports the use of an element that an edit has erased and inserted again.
TEST_F(InventoryTest, EditsKeepTheIteratorsOfUnchangedMembers) {
  constexpr ServerId kServerId{7};
  constexpr uint64_t kRecordCount = 100;
  simulation.run([&](Runtime&) -> Task<> {
    inventory.hosts["a"] = std::make_shared<Host>();
    inventory.servers[kServerId];
    co_return;
  });
  for (uint64_t id = 1; id <= kRecordCount; ++id) {
    const auto log = inventory.edit_record(inventory.logs[LogId(id)]);
    log->set_id(id);
    log->add_member_ids(kServerId);
    stored::Group group;
    group.set_id(id);
    group.mutable_vm()->set_name(fmt::format("vm-{}", id));
    group.mutable_owner()->set_host("a");
    inventory.add_group(group);
  }
  uint64_t edit_count = 0;
  for (const LogId& log_id : inventory.servers.at(kServerId).log_ids) {
    inventory.edit_record(inventory.logs.at(log_id))->set_is_created(true);
    EXPECT_EQ(log_id, ++edit_count);
  }
  const Host& host = *inventory.hosts.at("a");
  for (const GroupId& group_id : host.group_ids) {
    inventory.edit_record(*inventory.groups.at(group_id))->mutable_vm()->set_memory_bytes(kMiB);
    EXPECT_EQ(group_id, ++edit_count - kRecordCount);
  }
  EXPECT_EQ(edit_count, 2 * kRecordCount);
  EXPECT_EQ(host.load.vm_count, kRecordCount);
  EXPECT_EQ(host.load.memory_bytes, kRecordCount * kMiB);

  inventory.edit_record(inventory.logs.at(LogId(1)))->clear_member_ids();
  inventory.edit_record(*inventory.groups.at(GroupId(1)))->clear_owner();
  EXPECT_FALSE(inventory.servers.at(kServerId).log_ids.contains(LogId(1)));
  EXPECT_FALSE(host.group_ids.contains(GroupId(1)));
  EXPECT_EQ(host.load.vm_count, kRecordCount - 1);
}

}  // namespace
}  // namespace handoff::controller
