#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

class PinTest : public AttachedGroupTest {
 protected:
  void commit_pin(Host& host, const wire::DomainPin& new_pin) {
    host.node.call([&] { host.group->set_pin(new_pin); });
    ASSERT_OK(host.run(host.group->wait_for_pin_commit()));
  }

  wire::DomainPin read_stored_pin() {
    simulation.run_for(10ms);
    return ownership::decode_pin(
        ownership::decode_ownership_record(get_replica_state(0, layout.ownership_log())));
  }

  const wire::DomainPin pin{.host_name = "host-1", .is_exclusive = true, .disk_digest = 7};
};

TEST_F(PinTest, TakeoverDetachmentAndAttachKeepThePin) {
  commit_pin(first_host, pin);
  crash_host(first_host);
  ASSERT_OK(acquire_group(second_host, wire::OPEN_MODE_TAKEOVER));
  EXPECT_EQ(read_stored_pin(), pin);
  ASSERT_OK(second_host.run(second_host.group->detach_disks()));
  ASSERT_OK(acquire_group(third_host));
  EXPECT_EQ(read_stored_pin(), pin);

  commit_pin(third_host, {});
  EXPECT_EQ(read_stored_pin(), wire::DomainPin());
}

TEST_F(PinTest, RestartedOwnerKeepsThePin) {
  commit_pin(first_host, pin);
  const Epoch epoch = first_host.group->get_epoch();
  const wire::LogCheckpoints checkpoints = first_host.group->list_checkpoints();
  crash_host(first_host);
  first_host.open_group(layout);
  ASSERT_OK(first_host.run(first_host.group->reacquire_after_restart(epoch, checkpoints)));
  EXPECT_EQ(read_stored_pin(), pin);
}

TEST(PinRecordTest, PinOfVersion03NamesTheWriterAndConfirmsNoDefinition) {
  wire::OwnershipRecord record;
  record.set_host_name("host-1");
  EXPECT_TRUE(ownership::decode_pin(record).confirms_digest(7));
  record.set_is_pinned(true);
  EXPECT_EQ(ownership::decode_pin(record).host_name, "host-1");
  EXPECT_FALSE(ownership::decode_pin(record).confirms_digest(7));
}

}  // namespace
}  // namespace handoff::replication
